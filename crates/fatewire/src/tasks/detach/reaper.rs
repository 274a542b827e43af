//! The parent of a detached task's processes, which keeps them apart from those of its next start on the same host.
//!
//! The rack starts a task again as soon as it has declared it dead. The old processes can hold its ports and files for
//! much longer: a large one takes seconds to exit, and one whose processor blade is paused never gets its notice. So a
//! reaper holds a lock for the task's name until the last of its descendants has gone, and the next reaper waits for it.
//!
//! The lock's file is the reaper's stdin. It holds the number of the newest start that has asked for the lock. A reaper
//! that finds a newer number than its own there knows that its task has ended, and kills what is left of it.

use crate::cli;
use anyhow::{Context, bail};
use rustix::fs::FlockOperation;
use rustix::io::Errno;
use rustix::process::{self, FlockType, Pid, PidfdFlags, Signal, WaitOptions};
use signal_hook::iterator::Signals;
use std::io::stdin;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

/// Tells the holder of the lock to read the number in its file.
const LOOK: Signal = Signal::USR1;

/// The time that a task has to leave by itself, after its class's grace.
const LEAVE_WAIT: Duration = Duration::from_secs(1);

/// How often a waiting reaper tries the lock.
const LOCK_POLL: Duration = Duration::from_millis(10);

/// A wait that lasts this long is explained.
const PATIENCE: Duration = Duration::from_millis(500);

/// One start of a detached task. Later starts are greater.
#[derive(Clone, Copy)]
pub struct Start(u128);

impl Start {
    pub fn new(service: u64, attempt: u32) -> Self {
        Self(u128::from(service) << u32::BITS | u128::from(attempt))
    }

    fn announce(self) -> rustix::io::Result<usize> {
        rustix::io::pwrite(stdin(), &self.0.to_le_bytes(), 0)
    }

    fn is_superseded(self) -> bool {
        let mut newest = [0; size_of::<u128>()];
        rustix::io::pread(stdin(), &mut newest, 0).is_ok() && u128::from_le_bytes(newest) > self.0
    }
}

/// Runs `command` once the processes of earlier starts have gone, and returns its status once its own have too.
pub fn run(name: &str, start: Start, grace: Duration, command: &mut Command) -> anyhow::Result<u8> {
    let mut looks = Signals::new([LOOK.as_raw()])?;
    take_lock(name, start)?;
    process::set_child_subreaper(Some(process::getpid()))?;
    let child = command.stdin(Stdio::null()).process_group(0).spawn().context("cannot start a process")?;
    let child = Pid::from_child(&child);
    // This process must not keep a file system busy.
    std::env::set_current_dir("/")?;

    let (target, name) = (process::pidfd_open(child, PidfdFlags::empty())?, name.to_owned());
    std::thread::Builder::new().spawn(move || {
        looks.forever().find(|_| start.is_superseded());
        std::thread::sleep(grace + LEAVE_WAIT);
        // A program dies with the `run` that traces it.
        if process::pidfd_send_signal(target, Signal::KILL).is_ok() {
            cli::complain(&format!("task {name} was killed, because it has failed and is starting again"));
        }
    })?;

    let mut status = None;
    loop {
        match process::wait(WaitOptions::empty()) {
            Ok(Some((pid, end))) if pid == child => {
                status = end.exit_status().or(end.terminating_signal().map(|signal| 128 + signal));
            }
            Ok(_) | Err(Errno::INTR) => {}
            Err(_) => return Ok(status.and_then(|status| status.try_into().ok()).unwrap_or(cli::CANNOT_START)),
        }
    }
}

fn take_lock(name: &str, start: Start) -> anyhow::Result<()> {
    let (began, mut explained) = (Instant::now(), false);
    loop {
        match rustix::fs::fcntl_lock(stdin(), FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => {
                // A full disk must not keep the task from starting.
                let _ = start.announce();
                return Ok(());
            }
            Err(Errno::AGAIN | Errno::ACCESS) if start.is_superseded() => bail!("{name} has already started again"),
            Err(Errno::AGAIN | Errno::ACCESS) => {}
            Err(error) => return Err(error).context("cannot lock the task's name on this host"),
        }
        start.announce().context("cannot tell the task's last start to end")?;
        if let Some(holder) = process::fcntl_getlk(stdin(), &FlockType::WriteLock.into())?.and_then(|lock| lock.pid) {
            // The holder may have just gone, or be another user's. It then ends at its own notice.
            let _ = process::kill_process(holder, LOOK);
        }
        if began.elapsed() >= PATIENCE && !std::mem::replace(&mut explained, true) {
            cli::complain(&format!("task {name} is waiting for the processes of its last start to end"));
        }
        std::thread::sleep(LOCK_POLL);
    }
}
