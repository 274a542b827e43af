//! The parent process of one run of a service's `ready` or `before_stop` command.
//!
//! Whatever the check starts ends with it. A helper that stayed would keep the service's [reaper](crate::reaper) waiting, and so
//! the service from starting again.

use fatewire_wire::checks::KILLED;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitOptions};
use std::io;
use std::os::fd::AsFd;
use std::process::{Command, Stdio};
use std::time::Duration;

/// Runs `check` until it exits, its time is up, or this process's parent ends or closes its standard input. Returns its exit status.
pub fn run(check: &[String], timeout: Duration) -> io::Result<u8> {
    let parent = process::pidfd_open(process::getppid().ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
    process::set_child_subreaper(Some(process::getpid()))?;
    // `env` unblocks the signals, which this process has all blocked.
    let limited = ["--default-signal", "/usr/bin/timeout", "--signal=KILL", &timeout.as_secs_f64().to_string()];
    let mut child = Command::new("/usr/bin/env").args(limited).args(check).stdin(Stdio::null()).spawn()?;
    let mut await_end = || {
        let end = process::pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
        let mut ends =
            [end.as_fd(), parent.as_fd(), rustix::stdio::stdin()].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        retry_on_intr(|| poll(&mut ends, None))?;
        child.try_wait()
    };
    let status = await_end();
    kill_descendants()?;
    Ok(status?.and_then(|it| it.code()?.try_into().ok()).unwrap_or(KILLED))
}

/// The children of a killed child become this process's own.
fn kill_descendants() -> io::Result<()> {
    loop {
        let children = std::fs::read_to_string("/proc/thread-self/children")?;
        let children = children.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?));
        let killed: Vec<_> = children.filter(|it| process::kill_process(*it, Signal::KILL).is_ok()).collect();
        if killed.is_empty() {
            return Ok(());
        }
        for child in killed {
            retry_on_intr(|| process::waitpid(Some(child), WaitOptions::empty()))?;
        }
    }
}
