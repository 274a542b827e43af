//! The task's side of its host's pool of local memory: publishes the pager's demand, and has it obey each grant.
//!
//! The pager's own threads publish the demand as it changes. A task that may borrow has one more thread, which sleeps until a
//! grant comes. The thread that follows the program could take too long, and cannot wait on a futex.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use fatewire_client::Task;
use fatewire_paging::abi::PAGE;
use fatewire_paging::{self as paging, Pager};
use fatewire_sys::control_page::{await_ring, ring};
use fatewire_wire::cap::{CAP_BYTES_MIN, Cap};
use fatewire_wire::pool::{BYTES_MAX, Bound, Demand, GAIN_MIN, REPORT_PERIOD, Seat};

/// A task is busy for this long after it has grown, or has had to evict.
const BUSY: Duration = Duration::from_millis(300);
/// A task with a fixed cap does not report that it holds less than this beyond it.
const FIXED_SLACK_BYTES: u64 = 1 << 20;
/// Nor does it report the pages outside its cap while they are less than this part of it. Each thread pins one or two.
const CAP_PER_OUTSIDE: u64 = 16;
/// It reports its use in steps of this part of its cap, and of at least [`FIXED_SLACK_BYTES`].
const CAP_PER_STEP: u64 = 64;
const IDLE_SLEEP: Duration = Duration::from_secs(3600);

/// What the task will take of its grants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Terms {
    pub cap: Cap,
    /// The most that it will take now, apart from what [a fixed cap leaves out](Reporter::uncapped).
    pub limit: u64,
    /// Whether it puts off cuts, because an eviction could take more of a short host than it frees.
    pub keeps_loan: bool,
}

pub struct Borrower {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    pager: Arc<Pager>,
    /// Held while the pager is told of a grant, and so taken before the reporter's lock.
    loan: Mutex<Loan>,
    reporter: Arc<Reporter>,
}

struct Loan {
    terms: Terms,
    /// What the pager was last told, unless its cap is fixed.
    obeyed: Option<paging::Grant>,
    is_over: bool,
}

/// Writes demands in the task's seat. The pager calls it, so it never calls the pager.
struct Reporter {
    task: Task,
    state: Mutex<Report>,
}

struct Report {
    terms: Terms,
    /// See [`Demand::expected`].
    expected: u64,
    /// Whether the terms are only those with which it starts. They must not make a queued task count for less than it expects.
    is_provisional: bool,
    /// The serial of the last grant that the pager has been told of.
    obeyed: u64,
    last: Demand,
    busy_until: Instant,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn pages(bytes: u64) -> i64 {
    (bytes.clamp(CAP_BYTES_MIN, BYTES_MAX) / PAGE).cast_signed()
}

fn is_fixed(terms: Terms) -> bool {
    matches!(terms.cap, Cap::Fixed(_))
}

impl Borrower {
    pub fn new(task: &Task, pager: Arc<Pager>, terms: Terms, expected: u64) -> Self {
        let state = Report {
            terms,
            expected,
            is_provisional: true,
            obeyed: 0,
            last: Demand::default(),
            busy_until: Instant::now() + BUSY,
        }
        .into();
        let reporter = Arc::new(Reporter { task: task.clone(), state });
        let watcher = Arc::downgrade(&reporter);
        pager.watch_demand(move |demand| watcher.upgrade().into_iter().for_each(|it| it.report(demand, true)));
        let loan = Loan { terms, obeyed: None, is_over: false }.into();
        Self { shared: Arc::new(Shared { pager, loan, reporter }), thread: None }
    }

    /// Changes the terms. Once this has returned with a fixed cap, no grant reaches the pager.
    pub fn set_terms(&mut self, terms: Terms) {
        let is_new = std::mem::replace(&mut lock(&self.shared.loan).terms, terms) != terms;
        let lacks_thread = !is_fixed(terms) && self.thread.is_none();
        if is_new || lacks_thread {
            let mut report = lock(&self.shared.reporter.state);
            (report.terms, report.is_provisional) = (terms, false);
            drop(report);
            self.shared.obey();
            ring(self.shared.reporter.seat().bell());
        }
        if lacks_thread {
            // Until a thread can be had, each call here obeys in its place.
            let shared = Arc::clone(&self.shared);
            self.thread = thread::Builder::new().name("pool".into()).spawn(move || shared.follow()).ok();
        }
    }

    /// Confirms the grant of this serial, after the caller has applied a fixed cap that takes account of it.
    pub fn confirm(&self, serial: u64) {
        let mut report = lock(&self.shared.reporter.state);
        (report.obeyed, report.is_provisional) = (serial, false);
        drop(report);
        self.shared.reporter.report(self.shared.pager.demand(), false);
    }

    /// Whether the task has been bringing pages in lately.
    pub fn is_busy(&self) -> bool {
        lock(&self.shared.reporter.state).last.is_busy
    }

    /// Whether grants are obeyed without further calls.
    pub fn has_thread(&self) -> bool {
        self.thread.is_some()
    }
}

impl Drop for Borrower {
    fn drop(&mut self) {
        if let Some(thread) = self.thread.take() {
            lock(&self.shared.loan).is_over = true;
            ring(self.shared.reporter.seat().bell());
            let _ = thread.join();
        }
    }
}

impl Shared {
    fn follow(&self) {
        let bell = self.reporter.seat().bell();
        while let rings = bell.load(SeqCst)
            && !lock(&self.loan).is_over
        {
            self.obey();
            // Bids fade by the clock, so they are reported until they have gone.
            let Demand { is_busy, loss, .. } = lock(&self.reporter.state).last;
            await_ring(bell, rings, if is_busy || loss >= GAIN_MIN { REPORT_PERIOD } else { IDLE_SLEEP });
        }
    }

    fn obey(&self) {
        let (mut loan, seat) = (lock(&self.loan), self.reporter.seat());
        let (terms, grant) = (loan.terms, seat.grant());
        if is_fixed(terms) {
            loan.obeyed = None;
            return;
        }
        let limit = terms.limit.saturating_add(self.reporter.uncapped());
        let floor = if seat.awaits_floor() { 0 } else { terms.cap.floor_bytes() };
        let kept = loan.obeyed.filter(|_| terms.keeps_loan).map_or(0, |it| it.cap);
        let cap = pages(grant.cap.max(floor)).max(kept).min(pages(limit));
        let reach = pages(grant.reach.min(limit)).max(cap);
        let new = paging::Grant { cap, reach, awaits_turn: grant.bound == Bound::Turn };
        if loan.obeyed.replace(new) != Some(new) {
            self.pager.grant(new);
        }
        lock(&self.reporter.state).obeyed = grant.serial;
        self.reporter.report(self.pager.demand(), false);
    }
}

impl Reporter {
    fn seat(&self) -> Seat<'_> {
        self.task.control_page().seat()
    }

    /// The whole MiB of locked pages and of processes that cannot be paged. The pool must count them, but as with a fixed cap, they
    /// take nothing of the task's own floor or limit.
    fn uncapped(&self) -> u64 {
        let local = self.task.control_page().paging().local;
        (local.locked_bytes + local.unpaged_process_bytes) >> 20 << 20
    }

    /// Publishes the pager's demand. With `is_news`, the pager has found that it has changed.
    fn report(&self, demand: paging::Demand, is_news: bool) {
        let (mut report, now) = (lock(&self.state), Instant::now());
        let Report { terms, expected, obeyed, last, .. } = *report;
        let [least, used, wanted, held, outside] =
            [demand.least, demand.used, demand.wanted, demand.held, demand.outside]
                .map(|pages| pages.max(0).cast_unsigned() * PAGE);
        let max = terms.cap.max_bytes().unwrap_or(BYTES_MAX).max(if report.is_provisional { expected } else { 0 });
        let own = Demand { obeyed, max, limit: terms.limit, expected, ..Demand::default() };
        let new = if is_fixed(terms) {
            let step = (terms.limit / CAP_PER_STEP).max(FIXED_SLACK_BYTES);
            // A use that wavers around a step must not keep the arbiter awake.
            let used = if (used + outside).abs_diff(last.used) < step { last.used } else { used + outside };
            let outside = if outside < terms.limit / CAP_PER_OUTSIDE { 0 } else { outside >> 20 << 20 };
            let held = if held + outside > terms.limit + FIXED_SLACK_BYTES { held + outside } else { 0 };
            Demand { used, held, least: if outside > 0 { terms.limit + outside } else { 0 }, ..own }
        } else {
            if is_news && (demand.is_waiting || used > last.used) {
                report.busy_until = now + BUSY;
            }
            let paging::Demand { gain, loss, is_yielding, .. } = demand;
            let stall_budget = terms.cap.stall_budget().unwrap_or_default();
            let is_busy = now < report.busy_until || gain >= GAIN_MIN;
            let uncapped = self.uncapped();
            let (least, limit) = (least.max(terms.cap.floor_bytes() + uncapped), terms.limit.saturating_add(uncapped));
            Demand { limit, least, used, wanted, held, gain, loss, is_busy, is_yielding, stall_budget, ..own }
        };
        report.last = new;
        if (new != last || new.is_busy) && self.seat().set_demand(&new) {
            self.task.wake_arbiter();
        }
        if new.is_busy && !last.is_busy {
            ring(self.seat().bell());
        }
    }
}
