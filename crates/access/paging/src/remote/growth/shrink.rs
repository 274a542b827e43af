//! Shrinks the private region after the program has freed memory, which returns the space to the tenant's quota and to
//! the blades.
//!
//! The remaining pages are scattered over the region. So the last stripes are closed to new pages, their pages are
//! copied to lower slots, and the stripes that end up empty are dropped. A slot that still has a reference is never
//! dropped, so if the copy misses a page, its stripe simply stays.
//!
//! A blade whose host is short may refuse a copy, and that page then stays too. Copies count against the task's share of
//! such a blade, so the slots that they leave are discarded at once, which gives the share back.

use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::GRAIN_PAGES;
use super::state::GROWTH_PAGES_MIN;
use crate::memory::table::{Entry, State, Table};
use crate::pager::Pager;
use crate::remote::slots::{Slot, Stored};
use crate::remote::{Link, Request};
use crate::threads::lock;
use crate::{Failure, PAGE_BYTES};

/// How long memory must stay free before it is given back.
const DELAY_MIN: Duration = Duration::from_millis(500);
/// The delay doubles, up to this, each time that the region has had to grow again soon after it shrank.
const DELAY_MAX: Duration = Duration::from_secs(16);
const SOON: Duration = Duration::from_secs(60);
/// How many times a shrink that fell short of its target is retried. A late write, or a page that cannot be moved,
/// makes one fall short.
const RETRIES_MAX: u8 = 4;
/// The most passes that copy pages out of the stripes to be dropped. Each pass skips pages that are being fetched or
/// written.
const PASSES_MAX: usize = 8;
const PASS_PAUSE: Duration = Duration::from_millis(20);
const PAGES_AT_ONCE: usize = 32;
/// A pass over the closed stripes stops to point the pager's page tables at the new copies each time that it has copied
/// the slots in use divided by this. Each stop searches every table, and empties [`Mover::moved`].
const REDIRECTS_PER_PASS: u32 = 16;
const RETRY: Duration = Duration::from_millis(500);
/// The token of every discard.
const DISCARD: u64 = u64::MAX;

/// Decides when the region should shrink.
pub struct Shrinker {
    looked: Instant,
    delay: Duration,
    /// The most slots that have been in use since the last attempt.
    peak: u32,
    /// When the last attempt began, and the capacity that it aimed for.
    last: Option<(Instant, u32)>,
    retries_left: u8,
    /// The most slots that were in use between the last two looks, if the second found nothing to do.
    content_with: Option<u32>,
    worker: Option<JoinHandle<()>>,
}

impl Default for Shrinker {
    fn default() -> Self {
        let (peak, last, retries_left, content_with, worker) = Default::default();
        Self { looked: Instant::now(), delay: DELAY_MIN, peak, last, retries_left, content_with, worker }
    }
}

impl Shrinker {
    /// Whether ticks would do nothing until the use of the region changes.
    pub fn is_settled(&self, pager: &Pager) -> bool {
        self.worker.is_none() && self.content_with == Some(lock(&pager.ledger.slots).used())
    }

    /// Starts a thread that shrinks the region, if its use has stayed well below its peak.
    pub fn tick(&mut self, pager: &Arc<Pager>) {
        if self.looked.elapsed() < self.delay || self.worker.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        self.looked = Instant::now();
        let mut slots = lock(&pager.ledger.slots);
        let recent = slots.take_peak();
        if self.worker.take().is_some() {
            // The peak just taken includes the last attempt's temporary copies, so ignore it.
            return;
        }
        (self.peak, self.content_with) = (self.peak.max(recent), Some(recent));
        // This leaves more free room than the threshold at which the region grows, so that it does not oscillate.
        let wanted = recent.saturating_add(recent / 4).saturating_add(GROWTH_PAGES_MIN);
        if recent <= self.peak - self.peak / 8 {
            self.retries_left = RETRIES_MAX;
        } else if self.retries_left > 0 && self.last.is_some_and(|(_, end)| recent < end && end < slots.capacity()) {
            self.retries_left -= 1;
        } else {
            return;
        }
        let Some(end) = slots.end_for(wanted) else { return };
        drop(slots);
        let has_regrown = self.last.is_some_and(|(at, end)| at.elapsed() < SOON && self.peak > end);
        self.delay = if has_regrown { (self.delay * 2).min(DELAY_MAX) } else { DELAY_MIN };
        (self.peak, self.content_with) = (recent, None);
        self.last = Some((self.looked, end));
        let owner = Arc::clone(pager);
        let work = move || shrink(&owner, wanted).unwrap_or_else(|failure| owner.fail(failure));
        match std::thread::Builder::new().name("shrink".into()).spawn(work) {
            Ok(worker) => self.worker = Some(worker),
            Err(_) => lock(&pager.ledger.slots).reopen(),
        }
    }
}

/// Has the stale slots discarded, unless the blades would take no new page in their place. It blocks.
pub fn give_up_stale(pager: &Arc<Pager>) {
    let may_add = |link| Mover::new(pager, link).may_add().unwrap_or(false);
    if pager.remote.link(Duration::ZERO).map_or(true, may_add) {
        lock(&pager.ledger.slots).give_up_stale();
        pager.activate_reclaimer(1);
    }
}

fn shrink(pager: &Pager, wanted: u32) -> Result<(), Failure> {
    // If the task has no port to spare, nothing is copied, but stripes that are already empty are still dropped.
    let mut mover = pager.remote.link(Duration::ZERO).ok().map(|link| Mover::new(pager, link));
    if !mover.as_mut().map_or(Ok(true), Mover::may_add)? || lock(&pager.ledger.slots).close_beyond(wanted).is_none() {
        return Ok(());
    }
    if let Some(mut mover) = mover {
        for _ in 0..PASSES_MAX {
            mover.pass()?;
            if lock(&pager.ledger.slots).next_closed(0).is_none() || pager.reclaimers.is_shut_down() {
                break;
            }
            std::thread::sleep(PASS_PAUSE);
        }
    }
    while !pager.reclaimers.is_shut_down() {
        let growth = lock(&pager.growth);
        let capacity = lock(&pager.ledger.slots).drop_closed(GROWTH_PAGES_MIN / 2);
        let is_done = pager.remote.shrink(capacity);
        drop(growth);
        if is_done {
            break;
        }
        std::thread::sleep(RETRY);
    }
    pager.report();
    Ok(())
}

/// Copies pages out of the closed stripes.
struct Mover<'a> {
    pager: &'a Pager,
    link: Box<dyn Link>,
    /// Maps each copied slot to its copy. The mover holds a reference to both, so neither can be overwritten.
    moved: HashMap<Slot, Slot>,
    /// The link's room while nothing is in flight.
    idle_room: usize,
    /// Slots that were copied, and to which only the mover refers: before their discard is sent, and after.
    vacated: Vec<Range<u32>>,
    discarding: Vec<Range<u32>>,
}

impl<'a> Mover<'a> {
    fn new(pager: &'a Pager, mut link: Box<dyn Link>) -> Self {
        let (moved, vacated, discarding) = Default::default();
        Self { pager, idle_room: link.room(), link, moved, vacated, discarding }
    }

    /// Whether the blades take a new page. If they do not, the task needs its stale slots for its own evictions.
    fn may_add(&mut self) -> Result<bool, Failure> {
        let Some(page) = lock(&self.pager.ledger.slots).take_hole() else { return Ok(true) };
        let mut answers = 0;
        for request in [Request::Write(&[1; PAGE_BYTES]), Request::Discard(1)] {
            self.link.submit(0, page, request).map_err(Failure::Remote)?;
            if !self.finish(|_, _| answers += 1)? {
                return Ok(false);
            }
        }
        let mut slots = lock(&self.pager.ledger.slots);
        slots.discarded(page..page + 1);
        slots.are_holes_refused = answers < 2;
        Ok(answers == 2)
    }

    fn pass(&mut self) -> Result<(), Failure> {
        let (pager, mut next) = (self.pager, 0);
        let most = (lock(&pager.ledger.slots).used() / REDIRECTS_PER_PASS).max(GROWTH_PAGES_MIN) as usize;
        while !pager.reclaimers.is_shut_down() {
            let (mut slots, mut batch) = (lock(&pager.ledger.slots), Vec::new());
            while batch.len() < PAGES_AT_ONCE
                && let Some(page) = slots.next_closed(next)
            {
                batch.extend(slots.share_if_readable(page));
                next = page + 1;
            }
            drop(slots);
            if batch.is_empty() {
                break;
            }
            if !self.copy(&batch)? {
                break;
            }
            if self.moved.len() >= most {
                self.redirect();
            }
        }
        self.redirect();
        self.finish(|_, _| ()).map(drop)
    }

    /// Copies slots to which the caller has taken a reference. Returns false if the pass should end.
    fn copy(&mut self, batch: &[Slot]) -> Result<bool, Failure> {
        let pager = self.pager;
        let mut contents = vec![Vec::new(); batch.len()];
        for (token, slot) in (0..).zip(batch) {
            self.link.submit(token, slot.page(), Request::Read).map_err(Failure::Remote)?;
        }
        if !self.finish(|index, data| contents[index] = data.to_vec())? {
            return Ok(false);
        }
        let mut copies = Vec::new();
        for (old, data) in batch.iter().zip(&contents) {
            let digest = pager.ledger.key.digest(data);
            if data.len() != PAGE_BYTES || digest != lock(&pager.ledger.slots).digest(*old) {
                return Err(Failure::WrongPage(old.page()));
            }
            let stored = lock(&pager.ledger.slots).store_copy(digest, GROWTH_PAGES_MIN / 2);
            if let Some(Stored::Write(new)) = stored {
                self.link.submit(copies.len() as u64, new.page(), Request::Write(data)).map_err(Failure::Remote)?;
                copies.push((*old, new));
            } else {
                self.release(*old);
            }
        }
        let mut is_written = vec![false; copies.len()];
        if !self.finish(|index, _| is_written[index] = true)? {
            return Ok(false);
        }
        for (&(old, new), &is_written) in copies.iter().zip(&is_written) {
            lock(&pager.ledger.slots).written(new);
            if is_written {
                self.moved.insert(old, new);
            } else {
                self.release(old);
                self.release(new);
            }
        }
        Ok(!is_written.contains(&false))
    }

    /// Waits until no request is in flight, and passes each answer to `answered` with its token. A refused write has none.
    /// Returns false if the task ends first.
    fn finish(&mut self, mut answered: impl FnMut(usize, &[u8])) -> Result<bool, Failure> {
        while !self.pager.reclaimers.is_shut_down() {
            while self.link.room() > 0
                && let Some(Range { start, end }) = self.vacated.pop()
            {
                self.link.submit(DISCARD, start, Request::Discard(end - start)).map_err(Failure::Remote)?;
                self.discarding.push(start..end);
            }
            if self.link.room() == self.idle_room {
                std::mem::take(&mut self.discarding)
                    .into_iter()
                    .flatten()
                    .for_each(|page| self.release(Slot::at(page)));
                return Ok(true);
            }
            let mut take = |token: u64, data: &[u8]| {
                if token != DISCARD {
                    answered(usize::try_from(token).expect("a token is a place in a batch"), data);
                }
            };
            match self.link.poll(RETRY, &mut take) {
                Ok(()) | Err(Failure::Quota(_)) => {}
                Err(failure) => return Err(failure),
            }
        }
        Ok(false)
    }

    /// Points the page tables at the copies. A page that another thread is working on keeps its slot.
    fn redirect(&mut self) {
        if self.moved.is_empty() {
            return;
        }
        for space in self.pager.all_spaces() {
            let mut next = 0;
            while self.redirect_chunk(&mut space.table(), &mut next) {}
        }
        for object in self.pager.objects.all() {
            let mut next = 0;
            while object.with_table(|table| self.redirect_chunk(table, &mut next)) {}
        }
        let mut moved: Vec<_> = self.moved.drain().collect();
        moved.sort_unstable();
        for (old, new) in moved {
            self.release(new);
            let page = old.page();
            if !lock(&self.pager.ledger.slots).retire(old) {
                self.release(old);
            } else if let Some(run) = self.vacated.last_mut().filter(|run| run.end == page && page % GRAIN_PAGES != 0) {
                run.end += 1;
            } else {
                self.vacated.push(page..page + 1);
            }
        }
    }

    /// Redirects the entries of the first chunk at or after `next`, and advances `next` past it. Returns false if no
    /// chunk is left.
    fn redirect_chunk(&self, table: &mut Table, next: &mut u64) -> bool {
        let Some(number) = table.next_chunk(*next) else { return false };
        let is_moved = |entry: &Entry| entry.slot.is_some_and(|slot| self.moved.contains_key(&slot));
        let (has_any, mut replaced) =
            (table.chunk(number).is_some_and(|it| it.entries.iter().any(is_moved)), Vec::new());
        for entry in has_any.then(|| table.chunk_mut(number)).flatten().into_iter().flat_map(|chunk| &mut chunk.entries)
        {
            if (entry.state() == State::Absent || entry.is_local())
                && let Some(new) = entry.slot.and_then(|old| self.moved.get(&old))
            {
                lock(&self.pager.ledger.slots).share(*new);
                replaced.extend(entry.slot.replace(*new));
            }
        }
        table.released.extend(replaced);
        *next = number + 1;
        true
    }

    fn release(&self, slot: Slot) {
        self.pager.ledger.release_slot(slot);
    }
}
