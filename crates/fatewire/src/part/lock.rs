//! The lock that makes a process the only one of its part, and tells others which process that is.
//!
//! It is a POSIX record lock: the kernel drops it when the process ends, keeps it across `exec`, passes it to no
//! child, and names its holder. No pid is ever stored, so none can be stale.

use anyhow::{Context, bail};
use fatewire_config::Folder;
use rustix::fs::FlockOperation;
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, Pid};
use std::fs::File;

/// Takes the part's lock for the rest of this process's life.
pub fn take(folder: &Folder, part: &str) -> anyhow::Result<()> {
    let path = folder.lock(part);
    let file = File::options().read(true).append(true).create(true).open(&path);
    // As stdin, the empty file stays open across `exec`. The first descriptor is closed before the lock is
    // taken, because closing any descriptor of a file drops the process's lock on it.
    rustix::stdio::dup2_stdin(file.with_context(|| format!("cannot open {path:?}"))?)?;
    match rustix::fs::fcntl_lock(std::io::stdin(), FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::AGAIN | Errno::ACCESS) => bail!("{part} is already running"),
        other => other.with_context(|| format!("cannot lock {path:?}")),
    }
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
