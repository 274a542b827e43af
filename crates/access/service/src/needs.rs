//! Keeps a service from starting on a bare folder where it has used a mounted volume. The controller keeps those folders.

use crate::reaper::Start;
use anyhow::{bail, ensure};
use fatewire_cluster::cli::complain;
use fatewire_files::has_live_volume;
use rustix::process::getppid;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, stdin};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long one attempt waits. The rack counts no attempt that lasts this long towards giving the service up.
const WAIT_MAX: Duration = Duration::from_secs(12);
const POLL: Duration = Duration::from_millis(20);

/// Where a host's own record lies in the reaper's lock file, and the most bytes that it has.
const RECORD_OFFSET: u64 = 16;
const RECORD_BYTES_MAX: usize = 1 << 18;

/// The folders that this host has recorded for a service, as hosts did up to controller state 6. The record is in the
/// reaper's lock file, which is its stdin.
pub fn stored_on_host(service: u64) -> io::Result<Option<Vec<PathBuf>>> {
    let mut record = vec![0; RECORD_BYTES_MAX];
    let bytes = rustix::io::pread(stdin(), &mut record[..], RECORD_OFFSET)?;
    let record = fatewire_wire::decode::<(u64, BTreeSet<OsString>, bool)>(&record[..bytes]).ok();
    let own = record.filter(|(owner, _, has_started)| *owner == service && *has_started);
    Ok(own.map(|(_, folders, _)| folders.into_iter().map(Into::into).collect()))
}

/// Waits until each of `folders` has a live volume, unless this user is shut out of it.
pub fn wait(name: &str, start: Start, folders: &[PathBuf]) -> anyhow::Result<()> {
    let (began, processor, mut explained) = (Instant::now(), getppid(), None);
    while let Some(folder) = first_bare(folders)? {
        ensure!(!start.is_superseded(), "{name} has already started again");
        if began.elapsed() > WAIT_MAX || getppid() != processor {
            bail!("no volume is mounted on {folder:?}; mount it, or stop {name} and start it again without");
        }
        if explained.replace(folder) != Some(folder) {
            complain(&format!("task {name} is waiting for a volume to be mounted on {folder:?}"));
        }
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// Fails unless each of `folders` has a live volume now.
pub fn check(folders: &[PathBuf]) -> anyhow::Result<()> {
    first_bare(folders)?.map_or(Ok(()), |folder| bail!("the volume on {folder:?} is no longer mounted"))
}

fn first_bare(folders: &[PathBuf]) -> io::Result<Option<&Path>> {
    for folder in folders {
        match folder.canonicalize() {
            Ok(real) if has_live_volume(&real)? => {}
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            _ => return Ok(Some(folder)),
        }
    }
    Ok(None)
}
