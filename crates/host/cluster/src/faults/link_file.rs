//! The file through which a host's parts learn of delays and cuts.
//!
//! The file is in force only while its writer holds a lock on it. So a part that starts later also sees the faults, and
//! the faults end as soon as the writer exits, even if it is killed.

use anyhow::Context;
use fatewire_config::Folder;
use fatewire_net::emulation::{Emulator, LinkFault};
use rustix::process::Signal;
use signal_hook::iterator::Signals;
use std::fs::{File, TryLockError};
use std::io::{self, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

/// The file's name in the folder of locks. The leading dot keeps it apart from the parts' names.
const NAME: &str = ".link-faults";

/// The signal that tells a part to read the file again. SIGURG is ignored by default, so it cannot kill a part that has
/// not installed its handler yet.
pub const SIGNAL: Signal = Signal::URG;

/// Replaces the file atomically. The faults last until the returned `File` is dropped.
pub fn write(folder: &Folder, faults: &[&LinkFault]) -> anyhow::Result<File> {
    let path = folder.lock(NAME);
    let write = || -> io::Result<File> {
        let mut file = tempfile::NamedTempFile::new_in(folder.lock(""))?;
        file.write_all(&serde_json::to_vec(faults)?)?;
        file.as_file().lock()?;
        Ok(file.persist(&path)?)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}

/// Returns the open file and its faults, if a writer has it locked.
fn read(path: &Path) -> io::Result<Option<(File, Vec<LinkFault>)>> {
    loop {
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        match file.try_lock_shared() {
            Err(TryLockError::WouldBlock) => {
                let faults = serde_json::from_reader(BufReader::new(&file))?;
                return Ok(Some((file, faults)));
            }
            other => other?,
        }
        // The file is not locked. If it has also been unlinked, a newer file has just replaced it, so the loop reads
        // that one.
        if file.metadata()?.nlink() > 0 {
            return Ok(None);
        }
    }
}

/// Loads the current faults into `emulator`, and starts a thread that reloads them whenever they change.
pub fn follow(folder: &Folder, emulator: Arc<Emulator>) -> io::Result<()> {
    let (path, mut signals) = (folder.lock(NAME), Signals::new([SIGNAL.as_raw()])?);
    let load = move || {
        let found = read(&path).inspect_err(|error| tracing::warn!("cannot read {path:?}: {error}"));
        let (file, faults) = found.ok().flatten().unzip();
        emulator.set_faults(faults.unwrap_or_default());
        file
    };
    let mut file = load();
    let watch = move || {
        loop {
            match file {
                // The lock is granted when the writer releases the file. An error is harmless, since it only causes an
                // early reload.
                Some(file) => drop(file.lock_shared()),
                None => drop(signals.wait()),
            }
            file = load();
        }
    };
    std::thread::Builder::new().name("link-faults".into()).spawn(watch).map(drop)
}
