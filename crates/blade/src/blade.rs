//! What the lanes of one blade share: its copies, and which switch may speak.

use crate::replica::{Fault, Replica};
use crate::store::{Store, StoreError};
use fatewire_wire::blade::ToBlade;
use fatewire_wire::{Boot, GroupId, LinkId, Malformed, PipelineId, SwitchEpoch, Version, decode};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};

/// The one link that a copy listens to.
pub(crate) type Owner = (PipelineId, LinkId);

/// A group's place on the blade.
pub(crate) struct Shelf<P> {
    /// Absent until the first `Open`, and again once dropped.
    pub replica: Option<Replica<P>>,
    pub owner: Option<Owner>,
    /// The reign and rows of the latest `Open`.
    opened: (SwitchEpoch, Version),
}

pub(crate) type SharedShelf<S> = Arc<Mutex<Shelf<<S as Store>::Pages>>>;

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// One life of one blade.
pub struct Blade<S: Store> {
    store: S,
    boot: Boot,
    reign: AtomicU32,
    last_flushed: AtomicU64,
    shelves: Mutex<BTreeMap<GroupId, SharedShelf<S>>>,
    /// Held to open or remove a copy, so that the store never sees the two at once. Pages never wait for it.
    housekeeping: Mutex<()>,
}

impl<S: Store> Blade<S> {
    /// A blade over `store`, in the process that joins as `boot`.
    pub fn new(store: S, boot: Boot) -> Arc<Self> {
        let shelves = Mutex::new(store.groups().into_iter().map(|group| (group, Self::empty_shelf())).collect());
        Arc::new(Self {
            store,
            boot,
            reign: AtomicU32::new(0),
            last_flushed: AtomicU64::new(0),
            shelves,
            housekeeping: Mutex::new(()),
        })
    }

    fn empty_shelf() -> SharedShelf<S> {
        Arc::new(Mutex::new(Shelf { replica: None, owner: None, opened: Default::default() }))
    }

    /// Takes the first frame of a link, and returns the reign that it speaks for.
    pub(crate) fn claim(&self, frame: &[u8]) -> Result<SwitchEpoch, Malformed> {
        match decode(frame)? {
            ToBlade::Claim { boot, switch } if boot == self.boot => {
                self.reign.fetch_max(switch.0, SeqCst);
                Ok(switch)
            }
            _ => Err(Malformed),
        }
    }

    /// Whether an active switch has ever reached this life of the blade.
    pub(crate) fn is_claimed(&self) -> bool {
        self.reign.load(SeqCst) != 0
    }

    /// Refuses a standby, and any switch that a later one has replaced.
    pub(crate) fn obeys(&self, reign: SwitchEpoch) -> Result<(), Malformed> {
        if reign.0 != 0 && reign.0 >= self.reign.load(SeqCst) { Ok(()) } else { Err(Malformed) }
    }

    /// Notes a flush, and says whether the last one was of the same group.
    pub(crate) fn flushed_again(&self, group: GroupId) -> bool {
        self.last_flushed.swap(group.0, SeqCst) == group.0
    }

    pub(crate) fn is_ready_to_grow(&self) -> bool {
        self.store.is_ready_to_grow()
    }

    pub(crate) fn shelf(&self, group: GroupId) -> Option<SharedShelf<S>> {
        lock(&self.shelves).get(&group).cloned()
    }

    pub(crate) fn groups(&self) -> Vec<GroupId> {
        lock(&self.shelves).keys().copied().collect()
    }

    /// Hands a copy to `owner`. No frame from its earlier owner takes effect once this has returned.
    pub(crate) fn open(
        &self,
        group: GroupId,
        pages: u32,
        owner: Owner,
        at: (SwitchEpoch, Version),
    ) -> Result<(), Fault> {
        let housekeeping = lock(&self.housekeeping);
        let shelf = lock(&self.shelves).entry(group).or_insert_with(Self::empty_shelf).clone();
        let mut shelf = lock(&shelf);
        drop(housekeeping);
        if at < shelf.opened {
            return Err(Malformed.into());
        }
        (shelf.opened, shelf.owner) = (at, Some(owner));
        if shelf.replica.is_none() {
            shelf.replica = Some(Replica::new(self.store.open(group, pages)?, pages));
        }
        Ok(())
    }

    /// Frees a copy that had no place on this blade at `version`, unless it has been given one since.
    pub(crate) fn drop_copy(&self, group: GroupId, version: Version) -> Result<(), StoreError> {
        let _housekeeping = lock(&self.housekeeping);
        let Some(shelf) = self.shelf(group) else { return Ok(()) };
        let mut shelf = lock(&shelf);
        if shelf.opened.1 > version {
            return Ok(());
        }
        shelf.replica = None;
        lock(&self.shelves).remove(&group);
        self.store.remove(group)
    }
}
