//! Lets processes find each other through the mount namespace in which they began, whatever their user or cluster.
//!
//! A *mark* is a shared lock on one byte of that namespace's file, and ends with its process.

use nix::fcntl::{FcntlArg, fcntl};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk, getpid};
use std::fs::File;
use std::io;
use std::sync::OnceLock;

/// Process ids are below this.
const PIDS: u64 = 1 << 22;

/// The namespace that this process was in at the first call. Closing any descriptor of it would end the process's marks.
pub(crate) fn namespace() -> io::Result<&'static File> {
    static FIRST: OnceLock<File> = OnceLock::new();
    FIRST.get().map_or_else(|| File::open("/proc/self/ns/mnt").map(|file| FIRST.get_or_init(|| file)), Ok)
}

/// What a mark says of its process.
#[derive(Clone, Copy)]
pub(crate) enum Role {
    /// It has left the namespace, and [follows](crate::followers) its mounts.
    Following,
    /// It has a task's [turn](crate::turns).
    Relying,
    /// It has a mount's turn.
    Mounting,
}

/// A mark that ends when this is dropped.
pub(crate) struct Mark(Role);

impl Drop for Mark {
    fn drop(&mut self) {
        let _ = self.0.set(FlockType::Unlocked);
    }
}

impl Role {
    fn set(self, kind: FlockType) -> io::Result<()> {
        let l_start = (self as u64 * PIDS).cast_signed() + i64::from(getpid().as_raw_pid());
        let lock = libc::flock { l_type: kind as _, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
        Ok(fcntl(namespace()?, FcntlArg::F_SETLK(&lock)).map(drop)?)
    }

    /// Marks this process, for as long as this thread's descriptor table lasts.
    pub fn mark_for_good(self) -> io::Result<()> {
        self.set(FlockType::ReadLock)
    }

    pub fn mark(self) -> io::Result<Mark> {
        self.mark_for_good().map(|()| Mark(self))
    }

    /// The other processes that have this mark.
    pub fn list(self) -> io::Result<Vec<Pid>> {
        let first = self as u64 * PIDS;
        let (mut unsearched, mut found) = (vec![(first, first + PIDS)], Vec::new());
        while let Some((start, end)) = unsearched.pop() {
            let wanted = Flock { start, length: end - start, ..FlockType::WriteLock.into() };
            if let Some(lock) = fcntl_getlk(namespace()?, &wanted)? {
                found.extend(lock.pid);
                let after = if lock.length == 0 { end } else { lock.start + lock.length };
                unsearched.extend([(start, lock.start), (after, end)].into_iter().filter(|(start, end)| start < end));
            }
        }
        Ok(found)
    }
}
