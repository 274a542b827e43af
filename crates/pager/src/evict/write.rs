//! A reclaimer's writes and discards, and going on without the answers when those are late.
//!
//! A write to a stripe waits for every copy, so it waits for a second or so if a blade has gone silent. The reclaimer
//! then leaves its link to a thread that waits in its place, and opens another. Meanwhile [`Slots`] keeps the pages, so
//! that faults can have them, and hands out slots on other stripes.
//!
//! [`Slots`]: crate::slots::Slots

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::crew::lock;
use crate::pager::Pager;
use crate::remote::{Link, Request};
use crate::slots::Slot;
use crate::{Failure, growth};

/// Answers are late once none has come for this long.
const PATIENCE: Duration = Duration::from_millis(20);
/// The most links that wait for late answers. Each takes one of the task's ports, and holds a batch of pages twice.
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

impl Writer {
    pub fn open(pager: &Pager) -> Result<Self, Failure> {
        Ok(Self { link: pager.remote.link().map_err(Failure::Remote)?, unanswered: 0 })
    }

    /// Writes pages to their slots. When it returns, a fault can have each of them.
    pub fn write(&mut self, pager: &Arc<Pager>, pages: &[(Slot, &[u8])]) -> Result<(), Failure> {
        for (slot, data) in pages {
            self.submit(slot.page(), 0, Request::Write(data))?;
        }
        self.finish(pager, pages)
    }

    pub fn discard(&mut self, pager: &Arc<Pager>, ranges: &[Range<u32>]) -> Result<(), Failure> {
        for Range { start, end } in ranges {
            self.submit(*start, end - start, Request::Discard(end - start))?;
        }
        self.finish(pager, &[])
    }

    /// The token holds the first page and, above it, the number of pages that are discarded.
    fn submit(&mut self, page: u32, discarded: u32, request: Request<'_>) -> Result<(), Failure> {
        self.unanswered += 1;
        self.link.submit(u64::from(discarded) << 32 | u64::from(page), page, request).map_err(Failure::Remote)
    }

    /// Records the answers that come, until all have or the rest are late. Returns whether all have.
    fn collect(&mut self, pager: &Pager, mut answered: impl FnMut(u32)) -> Result<bool, Failure> {
        let mut last_answer = Instant::now();
        while self.unanswered > 0 {
            let before = self.unanswered;
            let mut record = |token: u64, _: &[u8]| {
                let page = u32::try_from(token & u64::from(u32::MAX)).expect("it has been masked");
                match u32::try_from(token >> 32).expect("it has been shifted") {
                    0 => lock(&pager.slots).written(Slot::at(page)),
                    discarded => lock(&pager.slots).discarded(page..page + discarded),
                }
                self.unanswered -= 1;
                answered(page);
            };
            // The time is read first, so that this thread's own wait for a core is not taken for lateness.
            let now = Instant::now();
            self.link.poll(&mut record).map_err(Failure::Remote)?;
            if self.unanswered < before {
                last_answer = Instant::now();
            } else if now - last_answer >= PATIENCE {
                return Ok(false);
            } else {
                self.link.wait(None, PATIENCE - (now - last_answer));
            }
        }
        Ok(true)
    }

    /// Waits for every answer, or leaves those that are late to another thread.
    fn finish(&mut self, pager: &Arc<Pager>, pages: &[(Slot, &[u8])]) -> Result<(), Failure> {
        // A slot whose write has been answered may be another reclaimer's by now.
        let mut answered = Vec::with_capacity(pages.len());
        if self.collect(pager, |page| answered.push(page))? {
            return Ok(());
        }
        for (slot, data) in pages.iter().filter(|(slot, _)| !answered.contains(&slot.page())) {
            lock(&pager.slots).keep_late(*slot, data);
        }
        while !reserve_late_link(pager) {
            if self.collect(pager, drop)? || pager.reclaimers.is_disbanded() {
                return Ok(());
            }
        }
        let (late, owner) = (std::mem::replace(self, Self::open(pager)?), Arc::clone(pager));
        let wait = move || {
            late.outwait(&owner).unwrap_or_else(|failure| owner.fail(failure));
            lock(&owner.slots).late_links -= 1;
        };
        std::thread::Builder::new().name("late writes".into()).spawn(wait).map_err(Failure::step("start a thread"))?;
        Ok(())
    }

    /// Waits for the late answers. The other stripes fill up meanwhile, so this thread sees that they have room.
    fn outwait(mut self, pager: &Pager) -> Result<(), Failure> {
        while !pager.reclaimers.is_disbanded() {
            growth::grow_around_stall(pager);
            if self.collect(pager, drop)? {
                break;
            }
        }
        Ok(())
    }
}
