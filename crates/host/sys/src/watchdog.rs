//! A watchdog that ends priority inversions, in which a real-time thread waits for a lock whose holder is not getting a
//! core.
//!
//! A part's control thread shares locks with its ordinary threads: the allocator's, the kernel's `mmap` lock, and a few
//! of the part's own. On a busy host the holder can wait seconds for a core, and the part then looks dead. The first
//! two kinds of lock have no priority inheritance, and do not reveal their holder. So while the control thread is
//! blocked, the watchdog briefly boosts every ordinary thread of the process to real-time priority. The watchdog's
//! thread never allocates or takes a lock.

use crate::priority::{self, Priority};
use rustix::fs::{RawDir, SeekFrom};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

/// How often the watchdog checks the watched thread. It is shorter than the slack in a switch's lease.
const PERIOD: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
const NEVER: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

/// How long one boost lasts. At a tenth of [`PERIOD`], it limits the time that boosted polling threads take from other
/// processes.
const BOOST: Duration = Duration::from_millis(1);

const STACK_BYTES: usize = 64 << 10;

/// A scheduling policy and its priority. [`BOOSTED`] is lower than the priority of control threads.
type Policy = (libc::c_int, libc::c_int);
const ORDINARY: Policy = (libc::SCHED_OTHER, 0);
const BOOSTED: Policy = (libc::SCHED_RR, 1);

/// Watches one thread for being blocked. It does no work while that thread is inside [`Watchdog::rest`].
pub struct Watchdog {
    timer: Arc<OwnedFd>,
}

impl Watchdog {
    /// Starts watching the calling thread. The watchdog's own thread ends only with the process.
    ///
    /// No thread of this process may use [`Priority::Notice`], because the watchdog would mistake it for a boosted
    /// thread and demote it.
    pub fn start() -> io::Result<Self> {
        let timer = Arc::new(rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?);
        let (stat, threads) = (File::open("/proc/thread-self/stat")?, File::open("/proc/self/task")?);
        let ticks = timer.clone();
        let watch = move || {
            // Without the privilege no thread is real-time, and none can be boosted.
            if priority::set(Priority::RealTime).is_err() {
                return;
            }
            while rustix::io::retry_on_intr(|| rustix::io::read(&ticks, &mut [0; 8])).is_ok() {
                if is_blocked(&stat) {
                    change_all(&threads, ORDINARY, BOOSTED);
                    thread::sleep(BOOST);
                    change_all(&threads, BOOSTED, ORDINARY);
                }
            }
        };
        thread::Builder::new().name("watchdog".into()).stack_size(STACK_BYTES).spawn(watch)?;
        let watchdog = Self { timer };
        watchdog.set_timer(PERIOD);
        Ok(watchdog)
    }

    /// Runs `wait`, during which the watched thread is expected to sleep and so is not watched.
    pub fn rest(&self, wait: impl FnOnce()) {
        self.set_timer(NEVER);
        wait();
        self.set_timer(PERIOD);
    }

    fn set_timer(&self, period: Timespec) {
        let times = Itimerspec { it_interval: period, it_value: period };
        // A refusal leaves the thread unwatched.
        let _ = rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &times);
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.set_timer(NEVER);
    }
}

/// Whether the thread with this `stat` file is asleep. Its state follows its name, which is in parentheses.
fn is_blocked(stat: &File) -> bool {
    let mut text = [0; 64];
    let length = stat.read_at(&mut text, 0).unwrap_or(0);
    matches!(text[..length].rsplit(|byte| *byte == b')').next(), Some([b' ', b'S' | b'D', ..]))
}

/// Changes the scheduling policy of each thread that has the policy `old`. Nice values and time slices are unchanged.
fn change_all(threads: &File, old: Policy, (policy, priority): Policy) {
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let _ = rustix::fs::seek(threads, SeekFrom::Start(0));
    let mut entries = RawDir::new(threads, &mut buffer);
    while let Some(Ok(entry)) = entries.next() {
        let thread = entry.file_name().to_str().ok().and_then(|name| name.parse::<libc::pid_t>().ok());
        if let Some(thread) = thread.filter(|thread| policy_of(*thread) == Some(old)) {
            let policy = policy | libc::SCHED_RESET_ON_FORK;
            // SAFETY: the call only reads the priority, which is all of the kernel's `sched_param`.
            unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &raw const priority) };
        }
    }
}

/// The scheduling policy of `thread`, or of the calling thread if that is zero. It uses raw system calls because the C
/// library's wrappers may refuse a thread id.
fn policy_of(thread: libc::pid_t) -> Option<Policy> {
    let mut priority: libc::c_int = 0;
    // SAFETY: the first call takes no pointer. The second writes the kernel's `sched_param`, which is one integer.
    let (policy, read) = unsafe {
        (
            libc::syscall(libc::SYS_sched_getscheduler, thread),
            libc::syscall(libc::SYS_sched_getparam, thread, &raw mut priority),
        )
    };
    let policy = libc::c_int::try_from(policy).ok().filter(|policy| *policy >= 0 && read == 0)?;
    Some((policy & !libc::SCHED_RESET_ON_FORK, priority))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, Mutex};
    use std::time::Instant;

    /// Whether the calling thread comes to have this policy within `patience`.
    fn becomes(wanted: Policy, patience: Duration) -> bool {
        let end = Instant::now() + patience;
        while policy_of(0) != Some(wanted) {
            if Instant::now() > end {
                return false;
            }
            thread::sleep(BOOST / 4);
        }
        true
    }

    #[test]
    fn a_lock_holder_is_boosted_only_while_the_watched_thread_is_blocked() {
        if priority::set(Priority::RealTime).is_err() {
            return eprintln!("skipped: this needs real-time priority");
        }
        let (lock, step, patience) = (Mutex::new(()), Barrier::new(2), Duration::from_secs(30));
        thread::scope(|scope| {
            let holder = scope.spawn(|| {
                priority::set(Priority::Nice(3)).unwrap();
                let held = lock.lock().unwrap();
                step.wait();
                let boosted = becomes(BOOSTED, patience);
                drop(held);
                step.wait();
                let restored = becomes(ORDINARY, patience);
                // A boost that was already under way has ended after this.
                thread::sleep(Duration::from_millis(500));
                let again = becomes(BOOSTED, Duration::from_millis(200));
                (boosted, restored, again, rustix::process::getpriority_process(None).unwrap())
            });
            step.wait();
            let watchdog = Watchdog::start().unwrap();
            drop(lock.lock().unwrap());
            watchdog.rest(|| {
                step.wait();
                assert_eq!(holder.join().unwrap(), (true, true, false, 3));
            });
        });
    }
}
