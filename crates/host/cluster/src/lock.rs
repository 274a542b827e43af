//! The lock that makes a process the only one of its part, and tells others which process that is.
//!
//! It is a POSIX record lock: the kernel drops it when the process ends, keeps it across `exec`, passes it to no
//! child, and names its holder. The pid that the file holds is only for the next holder, which waits for that process
//! if it is still exiting.

use anyhow::{Context, bail};
use fatewire_config::Folder;
use rustix::fs::FlockOperation;
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, Pid};
use std::fs::File;

/// Takes the part's lock for the rest of this process's incarnation.
pub fn take(folder: &Folder, part: &str) -> anyhow::Result<()> {
    let path = folder.lock(part);
    let file = File::options().read(true).append(true).create(true).open(&path);
    // As stdin, the file stays open across `exec`. The first descriptor is closed before the lock is
    // taken, because closing any descriptor of a file drops the process's lock on it.
    rustix::stdio::dup2_stdin(file.with_context(|| format!("cannot open {path:?}"))?)?;
    match rustix::fs::fcntl_lock(std::io::stdin(), FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::AGAIN | Errno::ACCESS) => bail!("{part} is already running"),
        other => other.with_context(|| format!("cannot lock {path:?}"))?,
    }
    // The kernel drops a dying process's lock before it closes that process's sockets, so its ports may still be taken.
    if let Some(last) = replace_pid() {
        crate::process::outlast_if_exiting(last);
    }
    Ok(())
}

/// Writes this process's pid to the lock file, and returns the one that was there.
fn replace_pid() -> Option<Pid> {
    let (file, mut last) = (std::io::stdin(), [0; 16]);
    let length = rustix::io::pread(&file, &mut last, 0).unwrap_or(0);
    // A full disk must not keep the part from starting. Its successor then does not wait.
    let pid = std::process::id().to_string();
    let _ = rustix::fs::ftruncate(&file, 0).and_then(|()| rustix::io::write(&file, pid.as_bytes()));
    Pid::from_raw(str::from_utf8(&last[..length]).ok()?.parse::<u32>().ok()?.try_into().ok()?)
}

/// The process that runs the part, if any does. The part itself must not ask.
pub fn holder(folder: &Folder, part: &str) -> anyhow::Result<Option<Pid>> {
    let path = folder.lock(part);
    let file = match File::open(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        other => {
            other.with_context(|| format!("cannot open {path:?}, which takes the user who started the cluster"))?
        }
    };
    let lock = rustix::process::fcntl_getlk(file, &Flock::from(FlockType::WriteLock))?;
    lock.map(|lock| lock.pid.with_context(|| format!("{part} runs in another container; act on it there"))).transpose()
}

/// Every part that has ever run in the folder. This needs no description, so it works when that is damaged.
pub fn names(folder: &Folder) -> anyhow::Result<Vec<String>> {
    let path = folder.lock("");
    let entries = match path.read_dir() {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(Vec::new()),
        other => {
            other.with_context(|| format!("cannot read {path:?}, which takes the user who started the cluster"))?
        }
    };
    let names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    Ok(names.filter(|name| fatewire_config::check_name(name).is_ok()).collect())
}
