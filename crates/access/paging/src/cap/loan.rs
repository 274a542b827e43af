//! A cap that a host's pool lends: the [`Grant`] that the pager obeys, and the [`Demand`] that it answers with.
//!
//! A cut is obeyed only as far as the task can bear it. It waits while the rack refuses to take more pages, and until enough
//! processes have become pageable. [`Demand::held`] says what has really been given back.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use super::budget::RESERVE_MAX;
use super::departed::Departed;
use super::worth::{Refaults, Worth, fading};
use crate::fault::readahead::Plan;
use crate::ledger::ring;
use crate::memory::table::Entry;
use crate::pager::Pager;
use crate::threads::lock;

/// A task wants room for this much of its present growth, which is about the time that a new grant takes.
const LEAD: Duration = Duration::from_millis(12);
const LEAD_PAGES_MIN: i64 = 256;
/// The time over which its growth is averaged.
const GROWTH_MEMORY: Duration = Duration::from_millis(30);
/// The watcher hears of changes of this many pages, and after this many remote faults.
const NOTABLE_PAGES: i64 = 128;
const NOTABLE_FAULTS: u64 = 64;
/// How often a task whose cuts have to wait asks the rack for room again.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A request for slots that takes longer than this, as it does without a majority, counts as refused meanwhile.
const ANSWER_WAIT: Duration = Duration::from_millis(250);
/// A task that can store no more pages asks for its use and `1 / RELIEF_SHARE` more.
const RELIEF_SHARE: i64 = 4;

/// What a pool gives a task, in pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The most that it may occupy, with its pager and the memory that cannot be evicted.
    pub cap: i64,
    /// What it could have without taking from others: its use and the pool's spare room, and at least its floor.
    pub reach: i64,
    /// Whether it has much less than its share until its turn comes.
    pub awaits_turn: bool,
}

/// What a task has of its pool and wants from it, in pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demand {
    /// The cap of the last [`Grant`], or zero.
    pub granted: i64,
    /// What it occupies, or may come to occupy without another grant. This is what counts against the pool.
    pub held: i64,
    /// What it occupies outside a fixed cap, and cannot give back. No other figure has it.
    pub outside: i64,
    /// What it occupies.
    pub used: i64,
    /// What it cannot do without at present.
    pub least: i64,
    /// The cap under which it would evict nothing until the next grant.
    pub wanted: i64,
    /// The pages that it has on the rack. Some of them may be local too.
    pub remote: i64,
    /// Whether it is at its cap, so that it evicts or waits.
    pub is_waiting: bool,
    /// Whether its faults go unanswered until its turn.
    pub is_yielding: bool,
    /// The nanoseconds a second that one more page would save.
    pub gain: u32,
    /// The nanoseconds a second that one page less would cost.
    pub loss: u32,
}

type Watcher = Box<dyn Fn(Demand) + Send + Sync>;

#[derive(Default)]
pub struct Loan {
    terms: Mutex<Terms>,
    refaults: Refaults,
    pub departed: Departed,
    /// See [`Pager::hurry`].
    is_hurried: AtomicBool,
    watcher: OnceLock<Watcher>,
    /// The use, the holding, the count of remote faults and the waiting of which the watcher last heard.
    told: (AtomicI64, AtomicI64, AtomicU64, AtomicBool),
}

struct Terms {
    grant: Option<Grant>,
    /// The most that it has been granted and has yet to give back.
    lent: i64,
    /// See [`Pager::set_unevictable`].
    unevictable: i64,
    /// When the rack last refused slots, unless it has had room since.
    refused: Option<Instant>,
    /// Whether writes that a blade has refused are still waiting.
    has_refused_writes: bool,
    /// When the request for slots that is under way began.
    asked: Option<Instant>,
    worth: Worth,
    is_yielding: bool,
    /// The pages a second by which the task has grown lately, and [`crate::Budget::filled`] at the last look.
    growth: f64,
    filled: (i64, Instant),
}

impl Default for Terms {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            grant: None,
            lent: i64::MAX,
            unevictable: 0,
            asked: None,
            refused: None,
            has_refused_writes: false,
            worth: Worth::new(now),
            is_yielding: false,
            growth: 0.0,
            filled: (0, now),
        }
    }
}

impl Terms {
    /// Whether cuts have to wait for the rack.
    fn must_wait(&self) -> bool {
        self.refused.is_some() || self.has_refused_writes
    }
}

impl Pager {
    /// Obeys a grant, until the next one or a [`Pager::resize`]. Any thread may call it, every few milliseconds.
    pub fn grant(self: &Arc<Self>, grant: Grant) {
        let mut terms = lock(&self.loan.terms);
        let last = terms.grant.replace(grant);
        self.ledger.budget.set_reach(Some(grant.reach));
        self.afford_threads();
        self.obey(&mut terms);
        if last.is_none_or(|last| last.cap != grant.cap) {
            self.tell(&mut terms);
        }
        drop(terms);
        self.retry_faults();
        self.make_room();
        // The front end makes processes pageable.
        if self.ledger.budget.cap() > grant.cap {
            ring(&self.ledger.alarm);
        }
    }

    /// The task's demand at this moment.
    pub fn demand(&self) -> Demand {
        self.measure_demand(&mut lock(&self.loan.terms))
    }

    /// Has `watcher` called with each notable change of the demand, in order. An idle task has none. The watcher runs on the
    /// paths of faults, so it must be brief, and must not call the pager.
    pub fn watch_demand(&self, watcher: impl Fn(Demand) + Send + Sync + 'static) {
        let _ = self.loan.watcher.set(Box::new(watcher));
        self.tell(&mut lock(&self.loan.terms));
    }

    /// Reports the pages that processes without an evictor may have. If they keep the task from obeying its grant, it returns
    /// the grant's cap, and the front end must make them pageable.
    pub fn set_unevictable(self: &Arc<Self>, pages: i64) -> Option<i64> {
        let mut terms = lock(&self.loan.terms);
        let (last, cap) = (std::mem::replace(&mut terms.unevictable, pages), terms.grant?.cap);
        if pages != last {
            self.obey(&mut terms);
            drop(terms);
            self.make_room();
        }
        (pages > 0 && self.ledger.budget.least() + pages > cap).then_some(cap)
    }

    /// Counts a fault on the page that had this `entry` towards the task's bid. A refill's pages are not known to be wanted.
    pub(crate) fn count_refault(&self, entry: Entry, plan: &Plan) {
        let budget = &self.ledger.budget;
        if entry.slot.is_some() && budget.is_lent() {
            self.loan.refaults.count(budget.evicted_since(entry.recency.evicted), plan.pages.len() - plan.refilled);
        }
    }

    /// Keeps the task from ever waiting for its turn again, since it has been told to end.
    pub fn hurry(&self) {
        self.loan.is_hurried.store(true, Relaxed);
    }

    /// The cores that the task's paging takes, if its turn has yet to come.
    pub(crate) fn load_out_of_turn(&self) -> Option<f64> {
        let terms = lock(&self.loan.terms);
        terms.grant.filter(|it| it.awaits_turn && !self.loan.is_hurried.load(Relaxed)).map(|_| terms.worth.load())
    }

    /// Records whether the task has a process that may not wait.
    pub(crate) fn set_is_server(&self, is_server: bool) {
        lock(&self.loan.terms).worth.is_server = is_server;
    }

    /// Records that the task has begun or ceased to wait for its turn.
    pub(crate) fn set_yielding(&self, is_yielding: bool) {
        let mut terms = lock(&self.loan.terms);
        self.measure_demand(&mut terms);
        terms.is_yielding = is_yielding;
        self.tell(&mut terms);
    }

    /// Makes the cap the task's own again.
    pub(crate) fn end_loan(&self, cap: i64) {
        let mut terms = lock(&self.loan.terms);
        (terms.grant, terms.lent) = (None, i64::MAX);
        self.ledger.budget.set_reach(None);
        self.ledger.budget.set_cap(cap);
    }

    pub(crate) fn has_refused_writes(&self) -> bool {
        lock(&self.loan.terms).has_refused_writes
    }

    /// Records whether refused writes are waiting. Free slots are of no use meanwhile.
    pub(crate) fn set_has_refused_writes(&self, has_any: bool) {
        let mut terms = lock(&self.loan.terms);
        if std::mem::replace(&mut terms.has_refused_writes, has_any) != has_any {
            self.obey(&mut terms);
            self.tell(&mut terms);
        }
    }

    /// Records whether the rack has just failed to give slots that are needed soon.
    pub(crate) fn set_refused(&self, is_refused: bool) {
        let mut terms = lock(&self.loan.terms);
        if std::mem::replace(&mut terms.refused, is_refused.then(Instant::now)).is_some() || is_refused {
            self.obey(&mut terms);
            self.tell(&mut terms);
        }
    }

    /// Runs a request for slots, which [`Pager::watch_request`] times.
    pub(crate) fn while_asking<T>(&self, request: impl FnOnce() -> T) -> T {
        lock(&self.loan.terms).asked = Some(Instant::now());
        let answer = request();
        lock(&self.loan.terms).asked = None;
        answer
    }

    /// Puts off any cut if a request for slots is overdue. Its reclaimer makes no room meanwhile.
    pub(crate) fn watch_request(&self) {
        if lock(&self.loan.terms).asked.is_some_and(|asked| asked.elapsed() >= ANSWER_WAIT) {
            self.set_refused(true);
            self.retry_faults();
        }
    }

    /// If cuts have to wait for slots, the time until the rack should be asked for them again.
    pub(crate) fn cut_waits_for(&self) -> Option<Duration> {
        let terms = lock(&self.loan.terms);
        let refused = terms.refused.filter(|_| terms.grant.is_some())?;
        Some(ASK_AGAIN.saturating_sub(refused.elapsed()))
    }

    /// Tells the watcher of the demand, if that has changed notably.
    pub(crate) fn note_demand(&self) {
        let (budget, (used, held, faults, is_waiting)) = (&self.ledger.budget, &self.loan.told);
        if self.loan.watcher.get().is_some()
            && ((budget.used() - used.load(Relaxed)).abs() >= NOTABLE_PAGES
                || self.held() + budget.outside() != held.load(Relaxed)
                || self.totals.remote_faults.load(Relaxed) >= faults.load(Relaxed) + NOTABLE_FAULTS
                || (budget.excess() > 0) != is_waiting.load(Relaxed))
        {
            self.tell(&mut lock(&self.loan.terms));
        }
    }

    /// See [`Demand::held`].
    fn held(&self) -> i64 {
        self.ledger.budget.held().max(self.ledger.budget.used() + self.loan.departed.pages())
    }

    /// Sets the cap to the grant, or as near to it as the task can bear. It never takes more than the task holds already.
    fn obey(&self, terms: &mut Terms) {
        let (budget, Some(grant)) = (&self.ledger.budget, terms.grant) else { return };
        // With a smaller margin, each eviction would lower the cap and so cause another.
        let margin = RESERVE_MAX + budget.used() / 8;
        // What it holds includes the copies of refused writes, which must not make room for more pages.
        terms.lent = terms.lent.min(budget.held()).max(grant.cap);
        let kept = if terms.must_wait() { terms.lent.min(budget.used() + margin) } else { 0 };
        let needed = kept.max(budget.least() + terms.unevictable);
        let cap = grant.cap.max(needed.min(budget.held()));
        budget.is_put_off.store(terms.must_wait(), Relaxed);
        if cap != budget.cap() {
            budget.set_cap(cap);
            if self.ledger.cache.is_on() {
                self.ledger.cache.follow_cap(budget);
            }
        }
    }

    fn tell(&self, terms: &mut Terms) {
        let (Some(watcher), (used, held, faults, is_waiting)) = (self.loan.watcher.get(), &self.loan.told) else {
            return;
        };
        let demand = self.measure_demand(terms);
        used.store(demand.used, Relaxed);
        held.store(demand.held + demand.outside, Relaxed);
        faults.store(self.totals.remote_faults.load(Relaxed), Relaxed);
        is_waiting.store(demand.is_waiting, Relaxed);
        watcher(demand);
    }

    #[allow(
        clippy::cast_possible_truncation,
        clippy::cast_precision_loss,
        clippy::cast_sign_loss,
        reason = "estimates"
    )]
    fn measure_demand(&self, terms: &mut Terms) -> Demand {
        let (budget, now) = (&self.ledger.budget, Instant::now());
        let (filled, then) = std::mem::replace(&mut terms.filled, (budget.filled(), now));
        let added = (terms.filled.0 - filled).max(0) as f64;
        terms.growth = terms.growth * fading(now - then, GROWTH_MEMORY) + added / GROWTH_MEMORY.as_secs_f64();
        let (used, remote) = (budget.used(), self.gauges.remote_pages.load(Relaxed));
        if terms.is_yielding {
            terms.worth.skip_to(now);
        }
        let [gain, loss] = terms.worth.update(&self.loan.refaults, remote, now).map(|it| it as u32);
        let least = if self.awaits_slots.load(Relaxed) {
            used + used / RELIEF_SHARE
        } else if terms.must_wait() {
            used + budget.reserve()
        } else {
            0
        };
        let (least, lead) = (least.max(budget.least()), (terms.growth * LEAD.as_secs_f64()) as i64);
        let wanted = (used + budget.reserve()).max(budget.least() + terms.unevictable) + lead.max(LEAD_PAGES_MIN);
        Demand {
            granted: terms.grant.map_or(0, |it| it.cap),
            held: self.held(),
            outside: budget.outside(),
            used,
            least,
            wanted: wanted.max(least),
            remote,
            is_waiting: budget.excess() > 0,
            is_yielding: terms.is_yielding,
            gain,
            loss,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PAGE_BYTES;
    use crate::evict::Writer;
    use crate::memory::table::PageCounts;
    use crate::pager::Workers;
    use crate::remote::heap::Heap;
    use crate::remote::slots::{Digest, Stored};
    use crate::remote::{Link, NoRoom, Remote, growth};

    /// A pager with a grant of 100,000 pages and 60,000 in use, whose threads do nothing.
    fn pager() -> Arc<Pager> {
        pager_on(Arc::new(Heap::new(Duration::ZERO)))
    }

    fn pager_on(remote: Arc<dyn Remote>) -> Arc<Pager> {
        let work = Workers { server: |_| Ok(()), reclaimer: |_| Ok(()) };
        let pager = Pager::with_work(remote, 4096, 64, 32, Box::new(|_, _| Ok(Vec::new())), work).unwrap();
        grant(&pager, 100_000);
        charge(&pager, 60_000);
        pager
    }

    fn grant(pager: &Arc<Pager>, cap: i64) {
        pager.grant(Grant { cap, reach: cap, awaits_turn: false });
    }

    fn charge(pager: &Pager, charged: i64) {
        pager.ledger.budget.record(PageCounts::default(), PageCounts { charged, ..PageCounts::default() });
        pager.report();
    }

    #[test]
    fn the_watcher_hears_that_memory_is_back_only_once_the_task_cannot_take_it_again() {
        let (pager, heard) = (pager(), Arc::new(Mutex::new(Demand::default())));
        let (budget, ear) = (&pager.ledger.budget, Arc::clone(&heard));
        pager.watch_demand(move |demand| *lock(&ear) = demand);
        assert_eq!(lock(&heard).held, 100_000);
        grant(&pager, 20_000);
        let mut last = 100_000;
        while budget.excess() > 0 {
            let Demand { granted, held, is_waiting, .. } = *lock(&heard);
            assert!(granted == 20_000 && is_waiting && (budget.used() + budget.free()..=last).contains(&held));
            last = held;
            charge(&pager, budget.free());
            charge(&pager, -1000);
        }
        assert_eq!(lock(&heard).held, 20_000);
    }

    #[test]
    fn a_cut_waits_while_the_rack_refuses_slots() {
        let pager = pager();
        grant(&pager, 20_000);
        pager.set_refused(true);
        let cap = pager.ledger.budget.cap();
        assert!(cap >= 60_000 && pager.demand().least >= 60_000 && pager.cut_waits_for().is_some());
        charge(&pager, -1000);
        grant(&pager, 19_000);
        assert_eq!((pager.ledger.budget.cap(), pager.demand().held), (cap, cap));
        pager.set_refused(false);
        assert_eq!((pager.ledger.budget.cap(), pager.cut_waits_for()), (19_000, None));
    }

    #[test]
    fn a_task_whose_cut_waits_grows_no_further_than_it_was_granted() {
        let pager = pager();
        grant(&pager, 62_000);
        for overhead in (0..200).map(|it| 1000 + it % 2 * 500) {
            pager.ledger.budget.set_overhead(overhead);
            pager.set_refused(true);
            charge(&pager, pager.ledger.budget.free());
        }
        assert!(pager.demand().held <= 62_500, "{:?}", pager.demand());
    }

    /// A rack that answers each request to grow with this, if there is anything.
    struct Grudging(Heap, Mutex<Option<NoRoom>>);

    impl Remote for Grudging {
        fn link(&self, room_wait: Duration) -> Result<Box<dyn Link>, String> {
            self.0.link(room_wait)
        }

        fn stripes(&self) -> Vec<u32> {
            self.0.stripes()
        }

        fn grow(&self, pages: u32, lanes: u16) -> Result<(), NoRoom> {
            lock(&self.1).clone().map_or_else(|| self.0.grow(pages, lanes), Err)
        }

        fn shrink(&self, pages: u32) -> bool {
            self.0.shrink(pages)
        }

        fn report(&self, _: &fatewire_wire::usage::Paging) {}

        fn set_waiting(&self, reason: &str) {
            assert_eq!(reason, "", "a cut must not make its task wait");
        }
    }

    #[test]
    fn a_cut_stops_with_slots_to_spare_and_goes_on_once_the_region_can_grow() {
        for answer in [NoRoom::Refused("the quota is full".into()), NoRoom::Later("there is no majority".into())] {
            let rack = Arc::new(Grudging(Heap::new(Duration::ZERO), Mutex::new(Some(answer))));
            rack.0.grow(2560, 1).unwrap();
            let pager = pager_on(rack.clone());
            pager.ledger.budget.count_evictions(10_000);
            grant(&pager, 20_000);
            assert!(!growth::grow_ahead(&pager) && pager.ledger.budget.excess() <= 0);
            growth::ask_again(&pager);
            assert!(pager.ledger.budget.cap() > 60_000);
            *lock(&rack.1) = None;
            growth::ask_again(&pager);
            assert!(pager.ledger.budget.cap() == 20_000 && growth::grow_ahead(&pager));
        }
    }

    #[test]
    fn a_cut_waits_for_a_short_blade_however_long_ago_it_was_made() {
        let rack = Arc::new(Heap::new(Duration::from_millis(1)));
        rack.grow(1 << 16, 1).unwrap();
        let pager = pager_on(rack.clone());
        grant(&pager, 20_000);
        rack.set_short(true);
        std::thread::sleep(growth::ROOM_WAIT);
        let stored = lock(&pager.ledger.slots).store(None, Digest::of_number(1));
        let Some(Stored::Write(slot)) = stored else { panic!("there is a free slot") };
        Writer::open(&pager).unwrap().write(&pager, &[(slot, &[1; PAGE_BYTES])]).unwrap();
        let began = Instant::now();
        while pager.ledger.budget.cap() < 60_000 {
            assert!(began.elapsed() < Duration::from_secs(60), "the cut goes on");
            std::thread::yield_now();
        }
        // The region has slots to spare.
        growth::ask_again(&pager);
        assert!(pager.reading().is_out_of_room, "an automatic cap would go on falling");
        let cap = pager.ledger.budget.cap();
        std::thread::sleep(growth::ROOM_WAIT + Duration::from_millis(500));
        assert!(pager.failure().is_none() && cap >= 60_000, "{:?} under a cap of {cap}", pager.failure());
        rack.set_short(false);
        while pager.ledger.budget.cap() > 20_000 {
            assert!(began.elapsed() < Duration::from_secs(60), "the cut is never obeyed");
            std::thread::yield_now();
        }
        assert!(lock(&pager.ledger.slots).is_readable(slot));
    }

    #[test]
    fn a_cut_whose_refused_writes_have_taken_every_link_ends_no_task_that_waits_for_nothing() {
        let rack = Arc::new(Heap::new(Duration::from_millis(1)));
        rack.grow(1 << 16, 1).unwrap();
        let pager = pager_on(rack.clone());
        grant(&pager, 20_000);
        rack.set_short(true);
        lock(&pager.late_writers).count = usize::MAX;
        let stored = lock(&pager.ledger.slots).store(None, Digest::of_number(1));
        let Some(Stored::Write(slot)) = stored else { panic!("there is a free slot") };
        std::thread::scope(|scope| {
            let write = scope.spawn(|| Writer::open(&pager)?.write(&pager, &[(slot, &[1; PAGE_BYTES])]));
            std::thread::sleep(growth::ROOM_WAIT + Duration::from_millis(500));
            rack.set_short(false);
            write.join().unwrap().unwrap();
        });
        assert!(lock(&pager.ledger.slots).is_readable(slot));
    }

    #[test]
    fn a_cut_leaves_room_beside_processes_that_are_not_pageable_yet() {
        let pager = pager();
        assert_eq!(pager.set_unevictable(30_000), None);
        grant(&pager, 20_000);
        assert!(pager.ledger.budget.cap() > 30_000 && pager.set_unevictable(30_000) == Some(20_000));
        assert_eq!((pager.set_unevictable(1000), pager.ledger.budget.cap()), (None, 20_000));
    }

    #[test]
    fn a_lent_cap_covers_the_whole_overhead_and_pinned_pages() {
        let (pager, pinned) = (pager(), PageCounts { pinned: 5000, ..PageCounts::default() });
        pager.ledger.budget.set_overhead(700);
        pager.ledger.budget.record(PageCounts::default(), pinned);
        assert_eq!((pager.demand().used, pager.ledger.budget.free()), (65_956, 34_044));
    }
}
