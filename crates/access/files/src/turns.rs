//! Keeps a volume from being mounted while a task relies on the mounts as they are.
//!
//! A task does that while it puts its mapped files in place, and in its grace. Each side first [marks](crate::marks) its
//! process and then looks for the other's marks, so at least one finds the other.

use crate::marks::{Mark, Role};
use rustix::process::{Signal, kill_process};
use std::io;
use std::time::{Duration, Instant};

/// How long a mount waits for tasks. It then kills those that are left, since any user can set a mark.
const MOUNT_WAIT: Duration = Duration::from_secs(10);

/// For the same reason a task goes ahead after this long. If a mount then hides its file, the task fails.
const TASK_WAIT: Duration = Duration::from_secs(15);

const POLL: Duration = Duration::from_millis(2);

/// A turn, which ends when this is dropped. A process has one at a time.
pub struct Turn {
    _mark: Mark,
}

impl Turn {
    /// Waits until this process may mount a volume.
    pub fn for_mount() -> io::Result<Self> {
        let (turn, deadline) = (Self { _mark: Role::Mounting.mark()? }, Instant::now() + MOUNT_WAIT);
        while !Role::Relying.list()?.is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL);
        }
        if Instant::now() >= deadline {
            Role::Relying.list()?.into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
        }
        Ok(turn)
    }

    /// Keeps the mounts as they are, unless a volume is being mounted.
    pub fn try_for_task() -> io::Result<Option<Self>> {
        let turn = Self { _mark: Role::Relying.mark()? };
        Ok(Role::Mounting.list()?.is_empty().then_some(turn))
    }

    /// Waits until no volume is being mounted, and keeps it so.
    pub fn for_task() -> io::Result<Option<Self>> {
        let deadline = Instant::now() + TASK_WAIT;
        loop {
            match Self::try_for_task()? {
                None if Instant::now() < deadline => std::thread::sleep(POLL),
                turn => return Ok(turn),
            }
        }
    }
}
