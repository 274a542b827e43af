//! The sleep of a task that [dozes](crate::trace).

use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use fatewire_client::pipelined::now;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::ProcessTree;
use super::waker::Waker;
use crate::guard::Guard;

/// How often the [`Waker`] is put off. If SIGSTOP reaches the pager, its program may have to wait about this long.
const PERIOD: Duration = Duration::from_secs(5);
const LEEWAY: Duration = Duration::from_millis(500);
/// A shorter doze would save nothing.
pub const SHORTEST: Duration = Duration::from_secs(1);

/// Sleeps until one of `fds` is ready or `limit` has passed, unless the task is held or over. The program must be frozen.
pub fn sleep(fds: &mut [PollFd<'_>], guard: &Guard, waker: &mut Waker, mut limit: Duration) {
    let mut goes_on = guard.set_dozing(true);
    while goes_on {
        waker.set(now() + PERIOD + LEEWAY);
        goes_on = poll(fds, Timespec::try_from(limit.min(PERIOD)).ok().as_ref()) == Ok(0) && limit > PERIOD;
        limit = limit.saturating_sub(PERIOD);
    }
    guard.set_dozing(false);
}

impl ProcessTree {
    /// Whether the program has ended a doze. It stays frozen, and the caller must then call [`ProcessTree::rise`].
    pub(crate) fn is_waking(&self) -> bool {
        self.is_waking
    }

    /// Sleeps until `also` is readable, for at most `limit`. Returns false if the pager has had a signal or an alarm.
    pub(crate) fn doze_on(&mut self, also: BorrowedFd<'_>, limit: Duration) -> bool {
        self.waker.set(now() + limit + LEEWAY);
        let mut fds =
            [also, self.pager.alarm(), self.signals.as_fd()].map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        let _ = poll(&mut fds, Timespec::try_from(limit).ok().as_ref());
        fds[1..].iter().all(|fd| fd.revents().is_empty())
    }

    /// Serves faults again after a doze, and returns their number so far.
    pub(crate) fn rise(&mut self) -> Option<u64> {
        let faults = self.pager.faults_if_calm();
        self.is_waking = false;
        self.tracer.end_rest();
        faults
    }

    /// The processor time of the pager and the first process.
    pub(crate) fn spent(&self) -> Duration {
        [Tid::own_process(), self.first.id()].into_iter().filter_map(|id| id.process_time().ok()).sum()
    }

    /// The number of faults so far, unless a thread waits for a page, or the first one for a core or for the pager.
    pub(crate) fn faults_if_asleep(&self) -> Option<u64> {
        let is_asleep = |_: &u64| !self.pager.has_fault() && !matches!(proc::state(self.first.id()), Some('R' | 'D'));
        self.pager.faults_if_calm().filter(is_asleep)
    }
}
