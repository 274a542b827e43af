//! Checks a file system in which ext4 has found an error, before it is mounted again.

use crate::{Device, Error, Image, run_accepting};
use std::process::Command;
use std::sync::Arc;

/// The byte of the superblock's state, and its bit for an error.
const HAS_ERROR: (u64, u8) = (1024 + 0x3A, 0x2);

/// Where the superblock counts the errors since the last check.
const ERROR_COUNT: u64 = 1024 + 0x194;

/// If the file system has recorded an error, makes those repairs that lose nothing, and refuses it if they are not enough.
pub fn repair(device: &Arc<impl Device>) -> Result<(), Error> {
    let (mut state, mut count) = ([0], [0; 4]);
    device.read(HAS_ERROR.0, &mut state).and_then(|()| device.read(ERROR_COUNT, &mut count)).map_err(Error::Device)?;
    if state[0] & HAS_ERROR.1 == 0 && count == [0; 4] {
        return Ok(());
    }
    match Image::serve(device.clone(), preen)?.1 {
        Err(Error::Tool(..)) => Err(Error::Damaged),
        other => other.and_then(|()| device.flush().map_err(Error::Device)),
    }
}

/// Checks the file system in a file, and makes the repairs that need no question.
pub(crate) fn preen(image: &std::path::Path) -> Result<(), Error> {
    // The status 1 means that it has repaired something.
    run_accepting(Command::new("e2fsck").args(["-f", "-p"]).arg(image), 1)
}
