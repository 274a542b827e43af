//! The scheduling class of threads that run only when a core has nothing else to do.

use std::io;

use rustix::process::{Pid, Resource, geteuid, getrlimit};

/// Whether a thread of this process that enters the class may leave it again.
pub fn is_reversible() -> bool {
    // SAFETY: the call takes no pointers.
    let is_ordinary = unsafe { libc::sched_getscheduler(0) } == libc::SCHED_OTHER;
    is_ordinary && (geteuid().is_root() || getrlimit(Resource::Nice).current.is_none_or(|limit| limit >= 20))
}

/// Moves a thread of this process, or the calling one, into the class or back into the ordinary one.
pub fn set(thread: Option<Pid>, idle: bool) -> io::Result<()> {
    let policy = if idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` is only read.
    crate::raw::check(unsafe { libc::sched_setscheduler(Pid::as_raw(thread), policy, &raw const parameters) }).map(drop)
}
