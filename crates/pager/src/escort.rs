//! Serving a thread's faults from its own core, which saves the interrupt that would wake it from another.
//!
//! The kernel wakes a thread on an idle core in preference to its waker's. So a server that hears fault after fault
//! from one thread pins both of them to that thread's core, where they take turns. The pin is short-lived, so that the
//! scheduler still balances the load, and the tracer lifts it for any call that would show it or pass it on.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::Tracee;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::crew::lock;
use crate::pager::Pager;
use crate::space::Space;
use crate::trace::proc;

/// An escort whose fault takes longer than this goes back to being a server that can sleep.
pub const WAIT_MAX: Duration = Duration::from_millis(5);
/// How long an escort waits for a next fault. It is above a timer tick, so the wait does not reprogram the timer.
const QUIET_MAX: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
/// How long a thread stays pinned at a stretch.
const TENURE: Duration = Duration::from_millis(50);
/// An escort leaves when more than about a fifth of the faults come from other threads.
const STRANGERS_MAX: u32 = 16;
/// Faults in a row from one thread that earn it an escort. It doubles after each escort that did not pay.
const STREAK_MIN: u32 = 4;
const DOUBLINGS_MAX: u32 = 6;
/// The faults that an escort must serve to be worth its move between cores.
const TURNS_MIN: u32 = 8;
/// Every address at which a thread can be waiting, unless it has mapped page zero or uses five-level page tables.
const ADDRESSES: std::ops::Range<u64> = 0x1_0000..0x7FFF_FFFF_F000;

/// The cores that the pager may use.
static CORES: LazyLock<Option<CpuSet>> = LazyLock::new(|| sched_getaffinity(Some(getpid())).ok());

/// Who has been faulting in one address space, and who is pinned.
#[derive(Default)]
pub struct Company {
    /// The space's threads, as the tracer knows them. A fault's own id may be from another pid namespace.
    members: BTreeSet<i32>,
    last: i32,
    streak: u32,
    doublings: u32,
    has_escort: bool,
    pin: Option<Pin>,
    /// The threads that are inside calls to which a pin would matter.
    onlookers: BTreeSet<i32>,
}

struct Pin {
    thread: Pid,
    core: CpuSet,
    former: CpuSet,
}

impl Company {
    pub fn join(&mut self, thread: Tracee) {
        self.members.insert(thread.0);
    }

    pub fn leave(&mut self, thread: Tracee) {
        self.unpin();
        self.members.remove(&thread.0);
        self.onlookers.remove(&thread.0);
    }

    /// Lifts any pin until [`Company::look_away`].
    pub fn look(&mut self, thread: Tracee) {
        self.unpin();
        self.onlookers.insert(thread.0);
    }

    pub fn look_away(&mut self, thread: Tracee) {
        self.onlookers.remove(&thread.0);
    }

    pub fn record_fault(&mut self, thread: i32) {
        self.streak = if thread == self.last { self.streak.saturating_add(1) } else { 0 };
        self.last = thread;
    }

    pub fn wants_escort(&self) -> bool {
        !self.has_escort && self.streak >= STREAK_MIN << self.doublings
    }

    /// Pins the thread that faulted last to its core, unless that core is `taken`, and returns the core.
    fn pin(&mut self, taken: &mut BTreeSet<usize>) -> Option<usize> {
        let thread =
            Pid::from_raw(self.last).filter(|_| self.members.contains(&self.last) && self.onlookers.is_empty())?;
        let former = sched_getaffinity(Some(thread)).ok()?;
        let is_free = |core: &usize| *core < CpuSet::MAX_CPU && former.is_set(*core) && !taken.contains(core);
        let number = proc::last_core(self.last).ok().filter(is_free)?;
        let core = only(number);
        sched_setaffinity(Some(thread), &core).ok()?;
        self.pin = Some(Pin { thread, core, former });
        taken.insert(number);
        Some(number)
    }

    fn unpin(&mut self) {
        // Someone outside may have chosen the thread's cores since.
        let pin = self.pin.take().filter(|pin| sched_getaffinity(Some(pin.thread)).is_ok_and(|now| now == pin.core));
        // It fails only for a thread that has gone, or has changed its user.
        pin.inspect(|pin| _ = sched_setaffinity(Some(pin.thread), &pin.former));
    }
}

/// The calling server's time as an escort.
pub struct Escort<'a> {
    pager: &'a Pager,
    space: &'a Space,
    thread: i32,
    core: Option<usize>,
    began: Instant,
    turns: u32,
    /// A running count of the faults that came from other threads.
    strangers: u32,
}

impl<'a> Escort<'a> {
    pub fn begin(pager: &'a Arc<Pager>, space: &'a Space) -> Option<Self> {
        let mut company = lock(&space.company);
        let is_wanted = company.wants_escort();
        company.streak = 0;
        if !is_wanted || CORES.is_none_or(|cores| cores.count() == 1) || !pager.servers.step_out() {
            return None;
        }
        company.has_escort = true;
        let (thread, core) = (company.last, company.pin(&mut lock(&pager.escorted_cores)));
        drop(company);
        let escort = Self { pager, space, thread, core, began: Instant::now(), turns: 0, strangers: 0 };
        pager.listen_to(space, false);
        pager.recruit_server(1);
        sched_setaffinity(None, &only(core?)).is_ok().then_some(escort)
    }

    /// May `wake` the thread, and sleeps until its next fault. Returns whether to go on escorting it.
    ///
    /// The thread may take the core at once, so the caller must hold no lock and have no fault in hand.
    pub fn hand_over_core(&mut self, wake: bool) -> bool {
        let company = lock(&self.space.company);
        self.strangers = if company.last == self.thread {
            self.strangers.saturating_sub(1)
        } else {
            self.strangers + STRANGERS_MAX / 4
        };
        let is_pinned = company.pin.is_some();
        drop(company);
        self.turns += 1;
        if wake {
            self.space.uffd.wake(ADDRESSES);
        }
        let goes_on = is_pinned && self.strangers < STRANGERS_MAX && self.began.elapsed() < TENURE;
        goes_on
            && poll(&mut [PollFd::new(&self.space.uffd, PollFlags::IN)], Some(&QUIET_MAX)).is_ok_and(|ready| ready > 0)
    }
}

impl Drop for Escort<'_> {
    fn drop(&mut self) {
        let mut company = lock(&self.space.company);
        company.unpin();
        company.doublings = if self.turns >= TURNS_MIN { 0 } else { (company.doublings + 1).min(DOUBLINGS_MAX) };
        (company.has_escort, company.streak) = (false, 0);
        drop(company);
        self.core.inspect(|core| _ = lock(&self.pager.escorted_cores).remove(core));
        self.pager.listen_to(self.space, true);
        self.pager.servers.step_in();
        use_all_cores();
        self.space.uffd.wake(ADDRESSES);
    }
}

/// Unpins the calling thread of the pager's. One that an escort has started needs this too.
pub fn use_all_cores() {
    // The thread has no better course if this fails.
    CORES.inspect(|cores| _ = sched_setaffinity(None, cores));
}

fn only(core: usize) -> CpuSet {
    let mut set = CpuSet::new();
    set.set(core);
    set
}
