//! Tells when forked processes copy their shared pages so much faster than eviction makes room that the program must be held.
//!
//! The kernel makes those copies by itself, at a GiB a second for each core, so no fault of theirs can be made to wait. But each
//! is one of its process's minor faults, which are cheap to count. They are *suspected* until the next
//! [measurement](super::sharing), and the copies that it finds are a *debt* until as many pages have left.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;

use crate::cap::budget::Budget;
use crate::ledger::ring;
use crate::pager::Pager;
use crate::threads::lock;

/// Copies may pass the cap by this part of it, or by `TOLERANCE_MIN` pages if that is more.
const CAP_PER_TOLERANCE: i64 = 4;
const TOLERANCE_MIN: i64 = 4096;
/// The time between two counts while a process runs, and while none does. It is also `REST_PER_COUNT` times that of a count.
const PERIOD_BUSY: Duration = Duration::from_millis(4);
const PERIOD_IDLE: Duration = Duration::from_millis(16);
const REST_PER_COUNT: u32 = 10;
/// All the faults of a process count if it is this young when it is first seen.
const YOUTH: Duration = Duration::from_secs(1);
/// If no page leaves for this long and the rack is not the cause, eviction may need the program to run. The debt is then forgiven.
const PATIENCE: Duration = Duration::from_millis(500);
/// A hold ends by itself unless it is renewed, since a read of `/proc` can wait for a held process.
const HOLD: Duration = Duration::from_secs(5);

fn tolerance(budget: &Budget) -> i64 {
    (budget.cap() / CAP_PER_TOLERANCE).max(TOLERANCE_MIN)
}

pub struct Overrun {
    /// Each process's processor time and minor faults at the last count, and the pager's own faults then.
    counts: HashMap<Tid, (Duration, u64)>,
    faults: u64,
    due: Instant,
    pub suspected: i64,
    /// The part of that which the last count has added.
    added: i64,
    debt: i64,
    /// The charged pages at the last look, and when a held program last came nearer to running again.
    charged: i64,
    progressed: Option<Instant>,
}

impl Overrun {
    pub fn new() -> Self {
        let (counts, faults, suspected, added, debt, charged, progressed) = Default::default();
        Self { counts, faults, due: Instant::now(), suspected, added, debt, charged, progressed }
    }

    /// Holds or releases the program if a look is due, and returns the time until the next.
    pub fn look(&mut self, pager: &Pager) -> Duration {
        let (budget, now) = (&pager.ledger.budget, Instant::now());
        if budget.shared() + self.debt <= tolerance(budget) && self.progressed.is_none() {
            self.counts.clear();
            self.added = 0;
            return Duration::MAX;
        }
        if now >= self.due {
            let period = if self.count(pager) || self.progressed.is_some() { PERIOD_BUSY } else { PERIOD_IDLE };
            self.due = now + period.max(now.elapsed() * REST_PER_COUNT);
            self.judge(pager);
        }
        self.due.saturating_duration_since(now)
    }

    /// Whether only a measurement can avert or end a hold.
    pub fn is_urgent(&self, budget: &Budget) -> bool {
        self.suspected > tolerance(budget) / 4 && !self.forbids_measurement(budget)
    }

    /// Whether the program copies so fast that it could go far past its cap while the thread measures, and so must be held first.
    pub fn forbids_measurement(&self, budget: &Budget) -> bool {
        !self.is_on() && self.added > tolerance(budget) / 16
    }

    /// Whether the program is held.
    pub fn is_on(&self) -> bool {
        self.progressed.is_some()
    }

    /// Records that a measurement, which accounts for so many `suspected` pages, has found so many `copies`.
    pub fn settle(&mut self, pager: &Pager, suspected: i64, copies: i64) {
        self.suspected = (self.suspected - suspected).max(0);
        (self.debt, self.charged) = (self.debt + copies, self.charged + copies);
        self.judge(pager);
    }

    /// Adds the minor faults since the last count to the suspected pages, and returns whether any process has run.
    fn count(&mut self, pager: &Pager) -> bool {
        let (last, mut added, mut has_run) = (std::mem::take(&mut self.counts), 0, false);
        for space in pager.all_spaces().iter().filter(|it| it.family.get().is_some_and(|it| it.has_several())) {
            let Some((&process, Ok(spent))) = space.process.get().map(|it| (it, it.process_time())) else { continue };
            let read = || Some((spent, proc::minor_faults(process)?));
            let before = last.get(&process).copied();
            let Some(now) = before.filter(|it| it.0 == spent).or_else(read) else { continue };
            let first = if space.began.elapsed() < YOUTH { 0 } else { now.1 };
            added += now.1.saturating_sub(before.map_or(first, |it| it.1));
            has_run |= before != Some(now);
            self.counts.insert(process, now);
        }
        let served = pager.totals.faults.load(Relaxed);
        let added = added.saturating_sub(served - std::mem::replace(&mut self.faults, served));
        self.added = added.cast_signed().min(pager.ledger.budget.shared() - self.suspected);
        self.suspected += self.added;
        has_run
    }

    fn judge(&mut self, pager: &Pager) {
        let (budget, now) = (&pager.ledger.budget, Instant::now());
        let gone = (std::mem::replace(&mut self.charged, budget.charged()) - self.charged).max(0);
        self.debt = (self.debt - gone).min(budget.excess()).max(0);
        // A borrower has its pool's spare room for the asking.
        let room = (budget.reach() - budget.used()).max(0);
        let since = self.progressed.filter(|_| gone == 0 && !pager.is_eviction_waiting()).unwrap_or(now);
        if now - since >= PATIENCE {
            (self.debt, self.suspected) = (0, 0);
        }
        let most = if self.is_on() { tolerance(budget) / 2 } else { tolerance(budget) };
        let progressed = Some(since).filter(|_| self.debt + self.suspected - room > most);
        *lock(&pager.sharing.held_until) = progressed.map(|_| now + HOLD);
        if std::mem::replace(&mut self.progressed, progressed).is_some() != self.is_on() {
            ring(&pager.ledger.alarm);
        }
    }
}

impl Pager {
    /// Whether the front end must freeze the program, until eviction has made room for the pages that its processes have copied.
    pub fn is_overrun(&self) -> bool {
        lock(&self.sharing.held_until).is_some_and(|end| Instant::now() < end)
    }

    /// Whether eviction waits for the rack.
    fn is_eviction_waiting(&self) -> bool {
        lock(&self.late_writers).count > 0 || self.growth.try_lock().is_err()
    }
}
