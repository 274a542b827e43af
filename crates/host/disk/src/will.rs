//! The file in which a blade's will waits for its next incarnation. Having none is always safe, so no failure here is fatal.

use fatewire_blade::Will;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const FILE: &str = "will";

/// Saves a will in the blade's folder, where it outlasts a power cut.
pub fn leave_will(data_dir: &Path, will: &Will) {
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(data_dir.join(FILE));
    let save = |mut file: File| {
        file.write_all(&will.to_bytes())?;
        file.sync_all()?;
        File::open(data_dir)?.sync_all()
    };
    if let Err(error) = file.and_then(save) {
        tracing::warn!(%error, "cannot leave a will; if the switch is lost too, the volumes' tasks will fail");
    }
}

/// Takes the will out of the blade's folder, so that only one incarnation inherits it.
pub fn take_will(data_dir: &Path) -> Will {
    let path = data_dir.join(FILE);
    let bytes = fs::read(&path);
    // The removal is synced, or else a power cut could bring the will back.
    let removed = fs::remove_file(&path).and_then(|()| File::open(data_dir)?.sync_all());
    removed.and(bytes).ok().and_then(|bytes| Will::from_bytes(&bytes)).unwrap_or_default()
}
