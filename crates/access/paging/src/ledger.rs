//! [`Ledger`]: the accounts that all of a task's address spaces draw on, and the means by which they call for help.
//!
//! It knows of no address space, thread or policy, so a table can settle its accounts without the [`Pager`](crate::Pager).

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Mutex, OnceLock};

use fatewire_sys::spin_wait::SpinTable;
use rustix::event::{EventfdFlags, eventfd};

use crate::PAGE_BYTES;
use crate::cache::Cache;
use crate::cap::budget::Budget;
use crate::remote::release::Backlog;
use crate::remote::slots::{DigestKey, Slots};

/// What a task has of local memory and of remote slots.
pub struct Ledger {
    /// The cap, and what counts against it.
    pub budget: Budget,
    pub(crate) slots: Mutex<Slots>,
    /// The local pages that also have a slot. It follows fetches and evictions, and each [sweep](crate::remote::lapse) counts anew.
    pub(crate) copied_pages: AtomicI64,
    pub(crate) backlog: Mutex<Backlog>,
    pub(crate) cache: Cache,
    pub(crate) key: DigestKey,
    /// The table through which spinning threads post their faults. It holds `None` if the kernel refused to create it.
    pub(crate) spin_table: OnceLock<Option<SpinTable>>,
    /// The position of the slowest space's clock, in fractions of a turn.
    pub(crate) clock: AtomicU64,
    /// Set when a space becomes starved (see [`Space::is_starved`]), and cleared when the front end notices.
    pub(crate) has_starved: AtomicBool,
    /// Wakes the front end.
    pub(crate) alarm: OwnedFd,
}

impl Ledger {
    /// Begins with a cap of `cap` pages, and with a region whose stripes have these `ends`.
    pub(crate) fn new(cap: i64, ends: Vec<u32>) -> io::Result<Self> {
        let mut slots = Slots::default();
        slots.extend(ends);
        Ok(Self {
            budget: Budget::new(cap),
            slots: Mutex::new(slots),
            copied_pages: 0.into(),
            backlog: Mutex::default(),
            cache: Cache::new(usize::try_from(cap).unwrap_or(0).saturating_mul(PAGE_BYTES)),
            key: DigestKey::random(),
            spin_table: OnceLock::new(),
            clock: 0.into(),
            has_starved: false.into(),
            alarm: doorbell()?,
        })
    }

    /// No thread begins to spin while all cores are busy, and one that has begun soon stops by itself.
    pub(crate) fn spin_table(&self) -> Option<&SpinTable> {
        self.spin_table.get()?.as_ref().filter(|_| !fatewire_sys::cores::are_all_busy())
    }

    pub(crate) fn clock(&self) -> u64 {
        self.clock.load(Relaxed)
    }
}

/// An eventfd for [`ring`] and [`silence`].
pub fn doorbell() -> io::Result<OwnedFd> {
    Ok(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)
}

pub fn ring(doorbell: &OwnedFd) {
    // The write fails only if the eventfd is already readable.
    let _ = rustix::io::write(doorbell, &1_u64.to_ne_bytes());
}

pub fn silence(doorbell: &OwnedFd) {
    // The read fails only if the eventfd is already clear.
    let _ = rustix::io::read(doorbell, &mut [0; 8]);
}
