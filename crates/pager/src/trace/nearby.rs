//! Running small processes on the tracer's own core, while they run one at a time.
//!
//! A stop across cores has to wake an idle one, which costs several times the rest. So a small process is woken on the
//! tracer's core, and the tracer then sleeps there. The process is pinned only while it is being woken. The calls that
//! read, set or pass on its cores all stop, so it cannot tell.

use std::io;
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::{Resume, Tracee};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::proc;

/// With more threads than this that are not waiting for a child, none is woken on the tracer's core.
pub const ACTIVE_MAX: usize = 4;
/// A process that still wants a core this long after it was woken here runs in parallel with the one that has stopped.
const PARALLEL_AFTER: Duration = Duration::from_millis(1);
/// Processes are then woken on cores of their own for a while. That doubles for as long as they run in parallel.
const APART_MIN: Duration = Duration::from_millis(2);
const APART_MAX: Duration = Duration::from_millis(500);
/// The longest that the tracer sleeps on the shared core before it may wake on any.
const SLEEP_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Nearby {
    /// The processes that were woken here and may still be running, each with the time.
    guests: Vec<(Tracee, Instant)>,
    /// Until when processes stay on cores of their own, and for how long that was.
    apart: Option<(Instant, Duration)>,
    /// Whether a process may be running on the tracer's core, so that the tracer must not poll.
    pub shares_core: bool,
    /// Whether the last thread to go on was woken here, so that its next stop is best awaited here.
    stays: bool,
}

impl Nearby {
    /// Lets a thread go on, on the tracer's core if `may_join` and no other process is busy there.
    pub fn resume(&mut self, id: Tracee, how: Resume, may_join: bool) -> io::Result<()> {
        let (now, thread) = (Instant::now(), Pid::from_raw(id.0));
        self.guests.retain(|(guest, _)| *guest != id);
        let former = (may_join && self.is_core_free(now)).then(|| pin_here(thread)).flatten();
        let resumed = id.resume(how);
        self.stays = former.is_some();
        if let Some(former) = former {
            // It fails only for a thread that has gone.
            let _ = sched_setaffinity(thread, &former);
            self.guests.push((id, now));
            self.shares_core = true;
        }
        resumed
    }

    /// Takes note that a thread has ended, or has begun to wait for a child.
    pub fn forget(&mut self, id: Tracee) {
        self.guests.retain(|(guest, _)| *guest != id);
    }

    fn is_core_free(&mut self, now: Instant) -> bool {
        if self.apart.is_some_and(|(until, _)| now < until) {
            return false;
        }
        let mut overdue = self.guests.extract_if(.., |(_, woken)| now - *woken > PARALLEL_AFTER);
        if !overdue.any(|(guest, _)| proc::state(guest) == Some('R')) {
            return true;
        }
        drop(overdue);
        let recent = self.apart.filter(|(until, _)| now - *until < 4 * PARALLEL_AFTER);
        let length = recent.map_or(APART_MIN, |(_, length)| (2 * length).min(APART_MAX));
        self.apart = Some((now + length, length));
        self.guests.clear();
        false
    }

    /// Has the tracer `sleep` for up to `limit`, and wake on the same core if its next stop is likely to come there.
    pub fn sleep(&mut self, limit: Duration, sleep: impl FnOnce(Duration) -> bool) {
        let Some(former) = (self.stays && !limit.is_zero()).then(|| pin_here(None)).flatten() else {
            sleep(limit);
            self.shares_core &= limit.is_zero();
            return;
        };
        self.stays = sleep(limit.min(SLEEP_MAX)) || limit < SLEEP_MAX;
        // It cannot fail, since the tracer has just had these cores.
        let _ = sched_setaffinity(None, &former);
    }
}

/// Gives a new child its parent's cores, since the parent may have forked while it was pinned.
pub(super) fn pass_on_cores(parent: Tracee, child: Tracee) {
    if let Ok(cores) = sched_getaffinity(Pid::from_raw(parent.0)) {
        // It fails only for a child that has gone.
        let _ = sched_setaffinity(Pid::from_raw(child.0), &cores);
    }
}

/// Pins a thread, or else the caller, to the caller's core if it may run there. Returns the cores that it had.
fn pin_here(thread: Option<Pid>) -> Option<CpuSet> {
    let (core, mut only) = (sched_getcpu(), CpuSet::new());
    let former = sched_getaffinity(thread).ok().filter(|former| core < CpuSet::MAX_CPU && former.is_set(core))?;
    only.set(core);
    sched_setaffinity(thread, &only).ok().map(|()| former)
}
