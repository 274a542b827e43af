//! Growing the private region ahead of need, and shrinking it when the need has passed.

pub mod shrink;

use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::Failure;
use crate::abi::BATCH_PAGES;
use crate::pager::{Pager, RECLAIMERS_MAX};
use crate::remote::{LANES_MAX, NoRoom};
use crate::threads::lock;

/// The region's first size, and the least that it grows by while it may.
pub const GROWTH_PAGES_MIN: u32 = 4096;
/// The region grows by multiples of this, so a discard that stays within one stays within one extent.
pub const GRAIN_PAGES: u32 = 256;
/// With less room than this, reclaimers wait for more. Each may be about to store a batch when the last of them looks.
const SPARE_PAGES_MIN: usize = RECLAIMERS_MAX * BATCH_PAGES;
const _: () = assert!(SPARE_PAGES_MIN <= GROWTH_PAGES_MIN as usize / 2, "growth is due before it is urgent");
/// The lanes for a lone thread's faults: enough to halve the wait behind writes, and few enough to stay warm.
const LANES_MIN: u16 = 2;
/// A lane in use polls on up to three cores, so most cores must be left to the tenant.
const CORES_PER_LANE: usize = 16;
/// How long a refusal is believed. The tenant's other tasks may give room back.
const REFUSAL_STANDS: Duration = Duration::from_millis(100);
/// How long a task that is refused room at its last slots waits for the tenant's other tasks to give freed memory back.
const ROOM_WAIT: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(50);

/// What is known of the region's limit.
#[derive(Default)]
pub struct Growth {
    /// The last refusal, and when it came.
    refusal: Option<(String, Instant)>,
    /// When it last failed to grow around a stall, which says nothing of a smaller step.
    stall_refusal: Option<Instant>,
    /// Since when it has been nearly full, and has been refused more.
    full_since: Option<Instant>,
}

/// How much the faults of different threads have been mixed since the region last grew.
#[derive(Default)]
pub struct Parallelism {
    faults: AtomicU64,
    changes: AtomicU64,
    last_thread: AtomicI32,
}

impl Parallelism {
    pub fn record_fault(&self, thread: i32) {
        self.faults.fetch_add(1, Relaxed);
        self.changes.fetch_add((self.last_thread.swap(thread, Relaxed) != thread).into(), Relaxed);
    }

    fn take_lanes(&self, cores: usize) -> u16 {
        let is_mixed = self.changes.swap(0, Relaxed) * 8 > self.faults.swap(0, Relaxed);
        let lanes = if is_mixed { u16::try_from(cores / CORES_PER_LANE).unwrap_or(u16::MAX) } else { 0 };
        lanes.clamp(LANES_MIN, LANES_MAX)
    }
}

/// Grows the region well before it is full. One thread asks, and the others wait only if they are nearly out of room.
pub fn grow_ahead(pager: &Pager) {
    let capacity = || lock(&pager.slots).capacity();
    let spare = || {
        let slots = lock(&pager.slots);
        slots.capacity() - slots.used()
    };
    let is_urgent = || (spare() as usize) < SPARE_PAGES_MIN;
    let is_due = || spare() < (capacity() / 8).max(GROWTH_PAGES_MIN / 2);
    if !is_due() {
        return;
    }
    let turn = if is_urgent() { Some(lock(&pager.growth)) } else { pager.growth.try_lock().ok() };
    let Some(mut growth) = turn else { return };
    let (mut step, lanes, mut waited) =
        ((capacity() / 2).max(GROWTH_PAGES_MIN), pager.parallelism.take_lanes(pager.cores), false);
    while is_due() {
        if let Some((cause, _)) = growth.refusal.clone().filter(|(_, when)| when.elapsed() <= REFUSAL_STANDS) {
            if !is_urgent() || growth.full_since.get_or_insert_with(Instant::now).elapsed() >= ROOM_WAIT {
                break;
            }
            pager.remote.set_waiting(&format!("its private region cannot grow: {cause}"));
            std::thread::sleep(RETRY);
            waited = true;
            continue;
        }
        match pager.remote.grow(capacity().saturating_add(step.next_multiple_of(GRAIN_PAGES)), lanes) {
            Ok(()) => {
                lock(&pager.slots).extend(pager.remote.stripes());
                growth.full_since = None;
            }
            Err(NoRoom::Refused(_)) if step > GRAIN_PAGES => step /= 2,
            Err(NoRoom::Refused(cause)) => growth.refusal = Some((cause, Instant::now())),
            Err(NoRoom::Later(reason)) if is_urgent() => {
                pager.remote.set_waiting(&format!("its private region cannot grow: {reason}"));
                std::thread::sleep(RETRY);
                waited = true;
            }
            Err(NoRoom::Later(_)) => break,
        }
    }
    if waited {
        pager.remote.set_waiting("");
    }
}

/// Grows the region if the stripes that are not stalled are about to be full. New stripes may stall too, so this stops
/// once half of the region is free. It is for a thread that no fault waits for, since the controller may be slow too.
pub fn grow_around_stall(pager: &Pager) {
    let Ok(mut growth) = pager.growth.try_lock() else { return };
    let slots = lock(&pager.slots);
    let (capacity, most) = (slots.capacity(), slots.used().saturating_add(GROWTH_PAGES_MIN).saturating_mul(2));
    let step = (capacity / 2).max(GROWTH_PAGES_MIN).next_multiple_of(GRAIN_PAGES);
    let is_due = capacity < most && slots.lacks_unstalled_room((capacity / 32).max(GROWTH_PAGES_MIN / 2));
    drop(slots);
    if is_due && growth.stall_refusal.is_none_or(|when| when.elapsed() > REFUSAL_STANDS) {
        match pager.remote.grow(capacity.saturating_add(step), LANES_MIN) {
            Ok(()) => lock(&pager.slots).extend(pager.remote.stripes()),
            Err(_) => growth.stall_refusal = Some(Instant::now()),
        }
    }
}

/// The failure of a task that has found no slot for a page.
pub fn out_of_room(pager: &Pager) -> Failure {
    let refusal = lock(&pager.growth).refusal.clone();
    Failure::Quota(refusal.map_or_else(|| "its private region is full".into(), |(cause, _)| cause))
}

/// Whether so many freed slots still take up the blades' memory that they should be discarded.
pub fn has_stale_slots(pager: &Pager) -> bool {
    let slots = lock(&pager.slots);
    slots.stale() > GROWTH_PAGES_MIN.max(slots.used())
}
