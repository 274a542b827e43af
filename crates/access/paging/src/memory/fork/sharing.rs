//! Measures how many pages are charged more than once because forked processes share them.
//!
//! The kernel copies a shared page on the first write, and does not report it. The proportional set size in
//! `smaps_rollup` shows what is still shared, but reading it walks the process's page tables. So a background thread
//! does that, and only while the task would be over its cap without sharing.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::{Duration, Instant};

use fatewire_sys::{priority, proc};

use super::overrun::Overrun;
use crate::cap::budget::Budget;
use crate::memory::space::Space;
use crate::pager::Pager;
use crate::threads::lock;

/// The shortest time between measurements. Most forks are followed by an exec within this time, and are never measured.
const PERIOD_MIN: Duration = Duration::from_millis(20);
const PERIOD_MAX: Duration = Duration::from_secs(1);
/// The period is at least this many times the duration of a measurement. While the count is steady, it may grow
/// tenfold, or to [`PERIOD_MAX`].
const PERIOD_PER_COST: u32 = 10;
/// Measurements become more frequent when the count is off by about `cap / ERROR_SHARE`.
const ERROR_SHARE: i64 = 64;

#[derive(Default)]
pub struct Sharing {
    /// [`Budget::shared`] as it was after the last measurement.
    count: AtomicI64,
    /// How many pages forks had ever shared when a measurement last found none to be shared.
    unshared_at: AtomicI64,
    /// Whether the thread is about to measure, so that nobody needs to wake it.
    is_called: AtomicBool,
    /// Whether the thread is parked with no timeout.
    is_resting: AtomicBool,
    thread: Mutex<Option<Thread>>,
    /// See [`Pager::is_overrun`].
    pub(super) held_until: Mutex<Option<Instant>>,
}

impl Sharing {
    /// Starts or wakes the measuring thread, if sharing affects the cap and either the thread is idle or forks and
    /// exits have changed the count a lot.
    pub fn keep_up(&self, pager: &Arc<Pager>) {
        let has_moved =
            (pager.ledger.budget.shared() - self.count.load(Relaxed)).abs() > error_max(&pager.ledger.budget);
        let may_be_lost = pager.ledger.budget.shared() == 0 && self.has_forked(&pager.ledger.budget);
        let is_due = (has_moved || may_be_lost || self.is_resting.load(Relaxed)) && self.matters(&pager.ledger.budget);
        if !is_due || self.is_called.load(Relaxed) || self.is_called.swap(true, Relaxed) {
            return;
        }
        let mut thread = lock(&self.thread);
        if let Some(thread) = &*thread {
            return thread.unpark();
        }
        let pager = Arc::clone(pager);
        let started = std::thread::Builder::new().name("sharing".into()).spawn(move || pager.sharing.follow(&pager));
        *thread = started.ok().map(|started| started.thread().clone());
        // If the thread could not be spawned, the next call tries again.
        self.is_called.fetch_and(thread.is_some(), Relaxed);
    }

    /// Wakes the measuring thread, which exits once the servers have been shut down.
    pub fn shut_down(&self) {
        if let Some(thread) = lock(&self.thread).as_ref() {
            thread.unpark();
        }
    }

    fn matters(&self, budget: &Budget) -> bool {
        (budget.shared() > 0 || self.count.load(Relaxed) > 0 || self.has_forked(budget)) && budget.relies_on_sharing()
    }

    /// Whether many pages may be shared, whatever the count says. Every page that is freed is taken off that.
    fn has_forked(&self, budget: &Budget) -> bool {
        budget.sharing_changes()[0] - self.unshared_at.load(Relaxed) > error_max(budget)
    }

    fn follow(&self, pager: &Arc<Pager>) {
        let (budget, mut least, mut period) = (&pager.ledger.budget, PERIOD_MIN, PERIOD_MIN);
        let mut overrun = Overrun::new();
        // The processes that copy may have every core. If this fails, they are only held later.
        let _ = priority::shorten_slices(Duration::from_micros(100));
        while !pager.servers.is_shut_down() {
            self.is_resting.store(false, Relaxed);
            self.is_called.store(true, Relaxed);
            pause(pager, &mut overrun, least, || false);
            if self.matters(budget) {
                let (began, changes) = (Instant::now(), budget.sharing_changes());
                let suspected = overrun.suspected;
                let measured = measure(pager, &mut overrun);
                if measured == Some(0) {
                    self.unshared_at.store(changes[0], Relaxed);
                }
                let error = measured.map(|count| budget.correct_shared(count, changes, error_max(budget)));
                // One that a fork has overtaken finds only some of the copies.
                let is_whole = budget.sharing_changes()[0] == changes[0];
                let found = |copies: i64| if is_whole { suspected } else { copies.clamp(0, suspected) };
                error.into_iter().for_each(|copies| overrun.settle(pager, found(copies), copies));
                least = (began.elapsed() * PERIOD_PER_COST).max(PERIOD_MIN);
                let is_steady = error.is_some_and(|error| error.abs() <= error_max(budget) / 2);
                period = if is_steady { (period * 3 / 2).clamp(least, PERIOD_MAX.max(least * 10)) } else { least };
            }
            self.count.store(budget.shared(), Relaxed);
            pager.make_room();
            let rests = !self.matters(budget) && !overrun.is_on();
            self.is_resting.store(rests, Relaxed);
            self.is_called.store(false, Relaxed);
            if rests && !pager.servers.is_shut_down() {
                overrun = Overrun::new();
                std::thread::park();
            } else if period > least && !overrun.is_urgent(budget) {
                pause(pager, &mut overrun, period.saturating_sub(least), || self.is_called.load(Relaxed));
            }
        }
    }
}

/// Watches for an overrun until `span` has passed, a measurement is urgent, or the thread `is_called`.
fn pause(pager: &Pager, overrun: &mut Overrun, span: Duration, is_called: impl Fn() -> bool) {
    let began = Instant::now();
    while !pager.servers.is_shut_down() {
        let left = span.checked_sub(began.elapsed()).filter(|it| !it.is_zero());
        let look = overrun.look(pager);
        std::thread::park_timeout(left.map_or(look.min(PERIOD_MIN), |left| left.min(look)));
        overrun.look(pager);
        let (budget, is_due) = (&pager.ledger.budget, began.elapsed() >= span || is_called());
        if (is_due && !overrun.forbids_measurement(budget)) || overrun.is_urgent(budget) {
            return;
        }
    }
}

fn error_max(budget: &Budget) -> i64 {
    budget.cap() / ERROR_SHARE
}

/// Counts each shared page once for every sharer after the first. Returns `None` if a large process could not be read
/// because it is starting or exiting.
fn measure(pager: &Pager, overrun: &mut Overrun) -> Option<i64> {
    let mut kib = 0;
    for space in pager.all_spaces() {
        let Some(family) = space.family.get().filter(|family| family.has_several()) else { continue };
        overrun.look(pager);
        let sizes = match sizes(&space) {
            Ok(sizes) => sizes,
            // A non-dumpable process cannot be measured, so its pages are charged in full.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => continue,
            Err(_) if space.local_pages.load(Relaxed) <= error_max(&pager.ledger.budget) => continue,
            Err(_) => return None,
        };
        let size = |label| proc::word_after(&sizes, label).and_then(|kib| kib.parse::<i64>().ok()).unwrap_or(0);
        kib += size("Anonymous:") - size("Pss_Anon:");
        family.set_shared(&space, size("Shared_Dirty:") / 4);
    }
    // The shared pages may include pinned ones, which were never charged and so must not be subtracted.
    Some((kib / 4 - pager.ledger.budget.pinned()).max(0))
}

/// Reads the space's `smaps_rollup`. It falls back to another thread if the process's main thread has exited.
fn sizes(space: &Space) -> io::Result<String> {
    let process = *space.process.get().ok_or(ErrorKind::NotFound)?;
    let read = |thread| space.reach.call(|| proc::read(thread, "smaps_rollup")).ok_or(ErrorKind::NotFound)?;
    read(process).or_else(|_| read(proc::threads(process).pop().ok_or(ErrorKind::NotFound)?))
}
