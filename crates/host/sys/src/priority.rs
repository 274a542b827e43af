//! How the kernel schedules a thread. Threads and processes that it starts inherit none of it.

use rustix::process::Pid;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// A thread's claim on its core.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Runs ahead of every ordinary thread. Needs `CAP_SYS_NICE` or `RLIMIT_RTPRIO`.
    RealTime,
    /// Real-time, but lower than `RealTime`. Thousands of tasks may use it at once, and they must not delay a part.
    Notice,
    /// An ordinary thread with this nice value. A negative one needs privilege.
    Nice(i32),
    /// An ordinary thread that asks for time slices this short, so that it runs soon after it wakes. Zero selects the
    /// kernel's default.
    Prompt(Duration),
}

/// Applies `priority` to the calling thread.
pub fn set(priority: Priority) -> io::Result<()> {
    set_for(rustix::thread::gettid(), priority)
}

/// Applies [`Priority::Prompt`] to the calling thread, unless that would take a chosen policy or a negative nice value from it or
/// from the threads that it starts.
pub fn shorten_slices(slice: Duration) -> io::Result<()> {
    // SAFETY: the call has no pointers.
    let is_ordinary = unsafe { libc::sched_getscheduler(0) } == libc::SCHED_OTHER;
    if is_ordinary && rustix::process::getpriority_process(None)? >= 0 { set(Priority::Prompt(slice)) } else { Ok(()) }
}

/// Applies `priority` to a thread of this process.
pub fn set_for(thread: Pid, priority: Priority) -> io::Result<()> {
    let (policy, sched_priority, sched_nice, slice) = match priority {
        Priority::RealTime => (libc::SCHED_RR, 2, 0, Duration::ZERO),
        Priority::Notice => (libc::SCHED_RR, 1, 0, Duration::ZERO),
        Priority::Nice(nice) => (libc::SCHED_OTHER, 0, nice, Duration::ZERO),
        Priority::Prompt(slice) => (libc::SCHED_OTHER, 0, rustix::process::getpriority_process(Some(thread))?, slice),
    };
    let attributes = libc::sched_attr {
        size: u32::try_from(size_of::<libc::sched_attr>()).expect("a small struct"),
        sched_policy: policy.cast_unsigned(),
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK.cast_unsigned().into(),
        sched_nice,
        sched_priority,
        sched_runtime: u64::try_from(slice.as_nanos()).unwrap_or(u64::MAX),
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: neither libc nor rustix wraps this call. It only reads `attributes`, whose size it is told.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, thread.as_raw_pid(), &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Measures how long a thread has spent on the run queue: ready to run, but without a core.
pub struct CoreWaits {
    statistics: Option<File>,
    nanos: u64,
}

impl CoreWaits {
    /// Follows the calling thread, from its start.
    pub fn of_this_thread() -> Self {
        Self { statistics: File::open("/proc/thread-self/schedstat").ok(), nanos: 0 }
    }

    /// The run-queue time since the last call, or zero on a kernel that does not count it.
    pub fn take(&mut self) -> Duration {
        let mut text = [0; 64];
        let length = self.statistics.as_ref().and_then(|file| file.read_at(&mut text, 0).ok()).unwrap_or(0);
        let total = String::from_utf8_lossy(&text[..length]).split(' ').nth(1).and_then(|nanos| nanos.parse().ok());
        let before = std::mem::replace(&mut self.nanos, total.unwrap_or(0));
        Duration::from_nanos(self.nanos.saturating_sub(before))
    }
}
