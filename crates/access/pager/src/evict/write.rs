//! A reclaimer's writes and discards, and going on without the answers when those are late.
//!
//! A write to a stripe waits for every copy, so it waits for a second or so if a blade has gone silent. The reclaimer
//! then leaves its link to a thread that waits in its place, and opens another. Meanwhile [`Slots`] keeps the pages, so
//! that faults can have them, and hands out slots on other stripes.
//!
//! [`Slots`]: crate::remote::slots::Slots

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::Failure;
use crate::pager::Pager;
use crate::remote::growth;
use crate::remote::slots::Slot;
use crate::remote::{Link, Request};
use crate::threads::lock;

/// Answers are late once none has come for this long.
const PATIENCE: Duration = Duration::from_millis(20);
/// The most links that wait for late answers. Each takes one of the task's ports, and holds its window of pages twice.
const LATE_LINKS_MAX: usize = 24;

/// A link, and the number of its requests that have no answer.
pub struct Writer {
    link: Box<dyn Link>,
    unanswered: usize,
}

fn reserve_late_link(pager: &Pager) -> bool {
    let mut slots = lock(&pager.slots);
    let has_room = slots.late_links < LATE_LINKS_MAX;
    slots.late_links += usize::from(has_room);
    has_room
}

/// The first page of a request with this token, and the number of pages that it discards.
fn split(token: u64) -> (u32, u32) {
    [token, token >> 32].map(|half| u32::try_from(half & u64::from(u32::MAX)).expect("it has been masked")).into()
}

impl Writer {
    pub fn open(pager: &Pager) -> Result<Self, Failure> {
        Ok(Self { link: pager.remote.link().map_err(Failure::Remote)?, unanswered: 0 })
    }

    /// Writes pages to their slots. When it returns, a fault can have each of them.
    pub fn write(&mut self, pager: &Arc<Pager>, pages: &[(Slot, &[u8])]) -> Result<(), Failure> {
        self.send(pager, pages)?;
        self.finish(pager)
    }

    /// Begins such writes, and waits only while too many are in flight. [`Writer::finish`] must follow.
    pub fn send(&mut self, pager: &Arc<Pager>, pages: &[(Slot, &[u8])]) -> Result<(), Failure> {
        for (slot, data) in pages {
            self.drain(pager, pager.budget.window() - 1)?;
            self.submit(slot.page(), 0, Request::Write(data))?;
        }
        self.poll(pager, Duration::ZERO)
    }

    pub fn finish(&mut self, pager: &Arc<Pager>) -> Result<(), Failure> {
        self.drain(pager, 0)
    }

    pub fn discard(&mut self, pager: &Arc<Pager>, ranges: &[Range<u32>]) -> Result<(), Failure> {
        for Range { start, end } in ranges {
            self.submit(*start, end - start, Request::Discard(end - start))?;
        }
        self.finish(pager)
    }

    /// The token holds the first page and, above it, the number of pages that are discarded.
    fn submit(&mut self, page: u32, discarded: u32, request: Request<'_>) -> Result<(), Failure> {
        self.unanswered += 1;
        self.link.submit(u64::from(discarded) << 32 | u64::from(page), page, request).map_err(Failure::Remote)
    }

    /// Sends what is queued, and records the answers that have come or that come first within `limit`.
    fn poll(&mut self, pager: &Pager, limit: Duration) -> Result<(), Failure> {
        let mut record = |token: u64, _: &[u8]| {
            match split(token) {
                (page, 0) => lock(&pager.slots).written(Slot::at(page)),
                (page, discarded) => lock(&pager.slots).discarded(page..page + discarded),
            }
            self.unanswered -= 1;
        };
        self.link.poll(limit, &mut record).map_err(Failure::Remote)
    }

    /// Records answers until at most `most` are missing, or the rest are late. Returns false if they are late.
    fn collect(&mut self, pager: &Pager, most: usize) -> Result<bool, Failure> {
        let mut last_answer = None;
        while self.unanswered > most {
            // The time is read first, so that this thread's own wait for a core is not taken for lateness.
            let (before, waited) = (self.unanswered, last_answer.get_or_insert_with(Instant::now).elapsed());
            self.poll(pager, PATIENCE.saturating_sub(waited))?;
            if self.unanswered < before {
                last_answer = None;
            } else if waited >= PATIENCE {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Waits until at most `most` answers are missing, or leaves those that are late to another thread.
    fn drain(&mut self, pager: &Arc<Pager>, most: usize) -> Result<(), Failure> {
        if self.collect(pager, most)? {
            return Ok(());
        }
        self.link.visit_writes(&mut |token, data| lock(&pager.slots).keep_late(Slot::at(split(token).0), data));
        while !reserve_late_link(pager) {
            if self.collect(pager, most)? || pager.reclaimers.is_shut_down() {
                return Ok(());
            }
        }
        let (late, owner) = (std::mem::replace(self, Self::open(pager)?), Arc::clone(pager));
        let wait = move || {
            late.await_late_answers(&owner).unwrap_or_else(|failure| owner.fail(failure));
            lock(&owner.slots).late_links -= 1;
        };
        std::thread::Builder::new().name("late writes".into()).spawn(wait).map_err(Failure::step("start a thread"))?;
        Ok(())
    }

    /// Waits for the late answers. The other stripes fill up meanwhile, so this thread sees that they have room.
    fn await_late_answers(mut self, pager: &Pager) -> Result<(), Failure> {
        while !pager.reclaimers.is_shut_down() {
            growth::grow_around_stall(pager);
            if self.collect(pager, 0)? {
                break;
            }
        }
        Ok(())
    }
}
