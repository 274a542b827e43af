//! The stores of memory blades.

mod disk;
mod gauge;
mod heat;
mod packer;
mod pages;
mod window;

pub use disk::{DiskMemoryPages, DiskMemoryStore};
pub use packer::{pack_cold_pages, start_packer};
pub use pages::MemoryPages;
pub use window::PipelineEnd;

use fatewire_blade::window::Window;
use fatewire_blade::{Store, StoreError};
use fatewire_wire::GroupId;
use fatewire_wire::blade::{MemoryUse, Supply};
use gauge::Gauge;
use heat::Heat;
use std::sync::Arc;

/// Keeps pages in this process's memory, and nothing across a restart.
pub struct MemoryStore(Arc<Shared>);

/// What a store's replicas, its windows and its packer share.
struct Shared {
    gauge: Arc<Gauge>,
    heat: Heat,
}

impl MemoryStore {
    /// An empty store, which starts to follow its host's memory.
    pub fn new() -> std::io::Result<Self> {
        Ok(Self(Arc::new(Shared { gauge: Gauge::start()?, heat: Heat::default() })))
    }
}

impl Store for MemoryStore {
    type Pages = MemoryPages;

    fn open(&self, group: GroupId, _: u32) -> Result<MemoryPages, StoreError> {
        Ok(MemoryPages::new(self.0.clone(), group))
    }

    fn remove(&self, _: GroupId) -> Result<(), StoreError> {
        Ok(())
    }

    fn groups(&self) -> Vec<GroupId> {
        Vec::new()
    }

    fn memory_use(&self) -> Option<MemoryUse> {
        Some(self.0.gauge.memory_use())
    }

    fn supply(&self) -> Option<Supply> {
        Some(self.0.gauge.supply())
    }

    fn window(&self) -> Option<Box<dyn Window<MemoryPages>>> {
        Some(Box::new(window::BladeEnd::new(self.0.clone()).ok()?))
    }

    fn keeps_seeds(&self) -> bool {
        true
    }

    fn expect_copy(&self) {
        fatewire_sys::frames::expect_copy();
    }
}
