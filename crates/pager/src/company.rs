//! The threads of one address space: which of them fault often enough for an escort, and which are pinned for one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::Tracee;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::proc;

/// Faults in a row from one thread that earn it an escort. It doubles after each escort that did not pay.
const STREAK_MIN: u32 = 4;
const DOUBLINGS_MAX: u32 = 6;
/// The same for a thread whose faults are mixed with others'. They must follow each other within [`GAP_MAX`].
const PACE_MIN: u32 = 16;
pub const GAP_MAX: Duration = Duration::from_millis(1);
/// With more threads than this waiting for pages, the tracer stops some of them.
pub const CROWD: usize = 128;

#[derive(Default)]
pub struct Company {
    /// The members that have faulted since the tracer last asked, if there are enough members for a crowd.
    faulters: BTreeSet<i32>,
    /// The space's threads, as the tracer knows them. A fault's own id may be from another pid namespace.
    members: BTreeMap<i32, Pace>,
    /// The thread that faulted last, and how many times in a row.
    last: i32,
    streak: u32,
    doublings: u32,
    /// Whether an escort is reading the space's userfaultfd, in place of the listening server.
    has_sole_escort: bool,
    pins: Vec<Pin>,
    /// The threads that are inside calls to which a pin would matter.
    onlookers: BTreeSet<i32>,
}

/// A thread's present run of faults.
struct Pace {
    faults: u32,
    last: Instant,
}

struct Pin {
    thread: Pid,
    core: CpuSet,
    former: CpuSet,
    mailbox: Option<Arc<Mailbox>>,
}

/// Where the listening server leaves a thread's fault for its escort. A later fault makes an earlier one moot.
#[derive(Default)]
pub struct Mailbox(AtomicU64);

impl Mailbox {
    const FULL: u64 = 1 << 63;
    const WRITE: u64 = 1 << 62;

    fn put(&self, address: u64, write: bool) {
        self.0.store(Self::FULL | if write { Self::WRITE } else { 0 } | address, Relaxed);
    }

    /// The address that the thread wants, and whether to write.
    pub fn take(&self) -> Option<(u64, bool)> {
        let word = (self.0.load(Relaxed) != 0).then(|| self.0.swap(0, Relaxed))?;
        Some((word & (Self::WRITE - 1), word & Self::WRITE != 0))
    }
}

/// A thread that has been pinned for an escort.
pub struct Engagement {
    pub thread: i32,
    pub core: usize,
    /// `None` if the thread faults alone, so that its escort is to read the userfaultfd itself.
    pub mailbox: Option<Arc<Mailbox>>,
}

impl Company {
    pub fn join(&mut self, thread: Tracee) {
        self.members.insert(thread.0, Pace { faults: 0, last: Instant::now() });
    }

    pub fn leave(&mut self, thread: Tracee) {
        self.unpin(|pinned| pinned == thread.0);
        self.members.remove(&thread.0);
        self.faulters.remove(&thread.0);
        self.onlookers.remove(&thread.0);
    }

    /// Lifts every pin until [`Company::look_away`].
    pub fn look(&mut self, thread: Tracee) {
        self.unpin(|_| true);
        self.onlookers.insert(thread.0);
    }

    pub fn look_away(&mut self, thread: Tracee) {
        self.onlookers.remove(&thread.0);
    }

    /// Takes note of a fault, and says whether it has been left for the thread's escort.
    pub fn record_fault(&mut self, thread: i32, address: u64, write: bool) -> bool {
        self.streak = if thread == self.last { self.streak.saturating_add(1) } else { 0 };
        self.last = thread;
        if self.members.len() > CROWD && self.members.contains_key(&thread) {
            self.faulters.insert(thread);
        }
        if let Some(pin) = self.pin_of(thread) {
            return pin.mailbox.as_ref().inspect(|mailbox| mailbox.put(address, write)).is_some();
        }
        if let Some(pace) = self.members.get_mut(&thread) {
            let now = Instant::now();
            *pace =
                Pace { faults: if now - pace.last < GAP_MAX { pace.faults.saturating_add(1) } else { 0 }, last: now };
        }
        false
    }

    pub fn take_faulters(&mut self) -> BTreeSet<i32> {
        std::mem::take(&mut self.faulters)
    }

    pub fn last(&self) -> i32 {
        self.last
    }

    pub fn is_pinned(&self, thread: i32) -> bool {
        self.pin_of(thread).is_some()
    }

    fn pin_of(&self, thread: i32) -> Option<&Pin> {
        self.pins.iter().find(|pin| pin.thread.as_raw_pid() == thread)
    }

    /// Whether the thread that faulted last has earned an escort.
    pub fn wants_escort(&self) -> bool {
        let is_busy = |pace: &Pace| pace.faults >= PACE_MIN << self.doublings;
        !self.has_sole_escort && (self.faults_alone() || self.members.get(&self.last).is_some_and(is_busy))
    }

    fn faults_alone(&self) -> bool {
        self.streak >= STREAK_MIN << self.doublings && self.pins.is_empty()
    }

    /// Pins the thread that faulted last to its core, if it has earned that and the core is not `taken`.
    pub fn engage(&mut self, taken: &mut BTreeSet<usize>) -> Option<Engagement> {
        let (is_wanted, is_alone) = (self.wants_escort(), self.faults_alone());
        self.streak = 0;
        self.members.get_mut(&self.last)?.faults = 0;
        let thread = Pid::from_raw(self.last).filter(|_| is_wanted && self.onlookers.is_empty())?;
        let former = sched_getaffinity(Some(thread)).ok()?;
        let is_free = |core: &usize| *core < CpuSet::MAX_CPU && former.is_set(*core) && !taken.contains(core);
        let Some(core) = proc::last_core(self.last).ok().filter(is_free) else {
            self.judge(false);
            return None;
        };
        sched_setaffinity(Some(thread), &only(core)).ok()?;
        let mailbox = (!is_alone).then(Arc::default);
        self.pins.push(Pin { thread, core: only(core), former, mailbox: mailbox.clone() });
        self.has_sole_escort = is_alone;
        taken.insert(core);
        Some(Engagement { thread: self.last, core, mailbox })
    }

    /// Ends an engagement, which `paid` for its moves between cores or did not. A fault may be left in its mailbox.
    pub fn dismiss(&mut self, engagement: &Engagement, paid: bool) {
        self.unpin(|pinned| pinned == engagement.thread);
        self.has_sole_escort &= engagement.mailbox.is_some();
        self.streak = 0;
        self.judge(paid);
    }

    fn judge(&mut self, paid: bool) {
        self.doublings = if paid { 0 } else { (self.doublings + 1).min(DOUBLINGS_MAX) };
    }

    fn unpin(&mut self, is_chosen: impl Fn(i32) -> bool) {
        for pin in self.pins.extract_if(.., |pin| is_chosen(pin.thread.as_raw_pid())) {
            // Someone outside may have chosen the thread's cores since.
            if sched_getaffinity(Some(pin.thread)).is_ok_and(|now| now == pin.core) {
                // It fails only for a thread that has gone, or has changed its user.
                let _ = sched_setaffinity(Some(pin.thread), &pin.former);
            }
        }
    }
}

pub fn only(core: usize) -> CpuSet {
    let mut set = CpuSet::new();
    set.set(core);
    set
}
