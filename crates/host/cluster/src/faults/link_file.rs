//! The file through which a host's parts learn of delays and cuts.
//!
//! It counts only while its writer has it locked. So the faults also reach a part that starts later, and they end the
//! moment that the writer does, however it dies.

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

/// It lies among the locks. No part's name starts with a dot.
const NAME: &str = ".link-faults";

/// This tells a part that there is a new file. A process that has yet to handle it ignores it.
pub const SIGNAL: Signal = Signal::URG;

/// Replaces the file. Its faults last until the result is dropped.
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

/// The file and its faults, if it is in force.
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
        // It may be unlocked only because a newer one has just replaced it.
        if file.metadata()?.nlink() > 0 {
            return Ok(None);
        }
    }
}

/// Gives `emulator` the faults that are in force now, and keeps it up to date from a thread that otherwise sleeps.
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
                // An error only ends the wait early.
                Some(file) => drop(file.lock_shared()),
                None => drop(signals.wait()),
            }
            file = load();
        }
    };
    std::thread::Builder::new().name("link-faults".into()).spawn(watch).map(drop)
}
