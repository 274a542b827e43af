//! Serving a thread's faults from its own core, which saves the interrupt that would wake it from another.
//!
//! The kernel wakes a thread on an idle core in preference to a busy one, but counts a core as idle if all that runs
//! there is in the idle class. So an escort pins itself to the thread's core, and drops into that class just before
//! each wake-up. The thread takes the core over, and gives it back at its next fault.
//!
//! Any other work can starve an escort in that class. It holds no lock and no fault there, and the listening server
//! relieves one that leaves a fault unread.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use fatewire_sys::idle_class;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

use crate::crew::lock;
use crate::pager::Pager;
use crate::space::Space;
use crate::trace::proc;
use crate::{count, tune};

/// An escort whose fault takes longer than this goes back to being a server that can sleep.
pub const WAIT_MAX: Duration = Duration::from_millis(3);
/// How often the listening server looks for escorts that are being starved.
const CHECK_INTERVAL: Duration = Duration::from_micros(400);
/// After this many checks without a fault, the thread has no more need of its escort.
const QUIET_CHECKS_MAX: u32 = 64;
/// Polls for a next fault before an escort takes its thread to be waiting for something else.
const POLLS_MAX: u32 = 256;
/// Faults in a row from one thread that earn it an escort. It doubles after each escort that did not pay.
const STREAK_MIN: u32 = 8;
const DOUBLINGS_MAX: u32 = 10;
/// The faults that an escort must serve to be worth its move between cores.
const TENURE_MIN: u64 = 32;
/// Every address at which a thread can be waiting, unless it has mapped page zero or uses five-level page tables.
const ADDRESSES: std::ops::Range<u64> = 0x1_0000..0x7FFF_FFFF_F000;

/// The cores that the pager may use, or `None` if it may not escort.
static CORES: LazyLock<Option<CpuSet>> = LazyLock::new(|| {
    let cores = sched_getaffinity(Some(rustix::process::getpid())).ok();
    cores.filter(|cores| cores.count() > 1 && idle_class::is_reversible() && tune!("ESCORT", 1) == 1)
});

/// Who has been faulting in one address space.
#[derive(Default)]
pub struct Habit {
    thread: i32,
    streak: u32,
    doublings: u32,
    escorted: bool,
}

impl Habit {
    pub fn record(&mut self, thread: i32) {
        self.streak = if thread == self.thread { self.streak.saturating_add(1) } else { 0 };
        self.thread = thread;
    }

    pub fn wants_escort(&self) -> bool {
        !self.escorted && self.streak >= STREAK_MIN << self.doublings && CORES.is_some()
    }
}

/// The escorts at work.
#[derive(Default)]
pub struct Escorts(Mutex<Vec<Watch>>);

struct Watch {
    post: Arc<Post>,
    checked: Instant,
    /// The escort's count of turns at the last check, and at how many checks before it had been the same.
    turns: u64,
    quiet_checks: u32,
    was_readable: bool,
}

struct Post {
    space: Arc<Space>,
    thread: Pid,
    turns: AtomicU64,
    waking: AtomicBool,
    relieved: AtomicBool,
}

impl Escorts {
    pub fn any(&self) -> bool {
        !lock(&self.0).is_empty()
    }

    /// Takes back each space whose escort has left a fault unread from one check to the next, or is not needed.
    pub fn relieve_stuck(&self, pager: &Pager) {
        let mut watches = lock(&self.0);
        for watch in watches.iter_mut().filter(|watch| watch.checked.elapsed() >= CHECK_INTERVAL) {
            let post = &watch.post;
            let turns = post.turns.load(Relaxed);
            let is_quiet = std::mem::replace(&mut watch.turns, turns) == turns;
            let is_readable = is_quiet && is_readable(&post.space);
            let is_stuck = std::mem::replace(&mut watch.was_readable, is_readable) && is_readable;
            (watch.checked, watch.quiet_checks) = (Instant::now(), if is_quiet { watch.quiet_checks + 1 } else { 0 });
            if is_stuck || watch.quiet_checks > QUIET_CHECKS_MAX {
                count!("relieved", is_stuck);
                post.relieved.store(true, Relaxed);
                pager.listen_to(&post.space, true);
                release_from_core(Some(post.thread));
            }
            // It may have lost the core between dropping into the idle class and waking its thread.
            if is_quiet && post.waking.load(Relaxed) {
                post.space.uffd.wake(ADDRESSES);
            }
        }
    }
}

/// The calling server's time as an escort.
pub struct Escort<'a> {
    pager: &'a Arc<Pager>,
    post: Arc<Post>,
    thread: i32,
    /// A running count of faults that came from another core or another thread.
    misses: u32,
}

impl<'a> Escort<'a> {
    pub fn begin(pager: &'a Arc<Pager>, space: &Arc<Space>) -> Option<Self> {
        let thread = {
            let habit = &mut space.exclusive().habit;
            habit.wants_escort().then_some(())?;
            habit.streak = 0;
            habit.escorted = pager.servers.step_out();
            habit.escorted.then_some(habit.thread)?
        };
        count!("escorts", 1);
        let post = Arc::new(Post {
            space: Arc::clone(space),
            thread: gettid(),
            turns: 0.into(),
            waking: false.into(),
            relieved: false.into(),
        });
        lock(&pager.escorts.0).push(Watch {
            post: Arc::clone(&post),
            checked: Instant::now(),
            turns: 0,
            quiet_checks: 0,
            was_readable: false,
        });
        pager.recruit_server(1);
        // The listening server may be asleep with no deadline.
        crate::pager::ring(&pager.request_bell);
        pager.listen_to(space, false);
        let escort = Self { pager, post, thread, misses: 0 };
        escort.move_to_thread().then_some(escort)
    }

    fn move_to_thread(&self) -> bool {
        let core = proc::last_core(self.thread).ok().filter(|core| *core < CpuSet::MAX_CPU);
        let Some(core) = core.filter(|core| CORES.is_some_and(|cores| cores.is_set(*core))) else { return false };
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only).is_ok()
    }

    /// Wakes the thread and waits for its next fault. Returns whether to go on escorting it.
    pub fn hand_over_core(&mut self) -> bool {
        let post = &*self.post;
        post.waking.store(true, Relaxed);
        if post.relieved.load(Relaxed) || idle_class::set(None, true).is_err() {
            return false;
        }
        post.space.uffd.wake(ADDRESSES);
        let polls = (0..POLLS_MAX).find(|_| {
            is_readable(&post.space) || {
                std::thread::yield_now();
                false
            }
        });
        let is_ordinary = idle_class::set(None, false).is_ok();
        post.waking.store(false, Relaxed);
        post.turns.fetch_add(1, Relaxed);
        count!("escorted", 1);
        // A thread on this core has faulted again by the time that its escort runs.
        let is_beside = polls.is_some_and(|polls| polls <= 1) && post.space.steady().habit.thread == self.thread;
        if !is_beside {
            count!("escort_misses", 1);
        }
        self.misses = if is_beside { self.misses.saturating_sub(1) } else { self.misses + 4 };
        is_ordinary && polls.is_some() && self.misses < 16
    }
}

impl Drop for Escort<'_> {
    fn drop(&mut self) {
        let (pager, post) = (self.pager, &self.post);
        pager.listen_to(&post.space, true);
        lock(&pager.escorts.0).retain(|watch| !Arc::ptr_eq(&watch.post, post));
        release_from_core(None);
        pager.servers.step_in();
        post.space.uffd.wake(ADDRESSES);
        let habit = &mut post.space.exclusive().habit;
        let paid = post.turns.load(Relaxed) >= TENURE_MIN;
        habit.doublings =
            if paid { habit.doublings.saturating_sub(1) } else { (habit.doublings + 1).min(DOUBLINGS_MAX) };
        (habit.escorted, habit.streak) = (false, 0);
    }
}

/// Gives a thread of the pager its ordinary class and all its cores. A thread that an escort starts needs this too.
pub fn release_from_core(thread: Option<Pid>) {
    if let Some(cores) = &*CORES {
        // Both succeeded when the escort began, and the thread has no better course if they do not now.
        let _ = idle_class::set(thread, false);
        let _ = sched_setaffinity(thread, cores);
    }
}

fn is_readable(space: &Space) -> bool {
    poll(&mut [PollFd::new(&space.uffd, PollFlags::IN)], Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}
