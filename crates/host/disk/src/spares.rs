//! Spare blocks, which replace blocks that the disk cannot write.
//!
//! The spare for block 7 of `pages` is the file `pages.7`, so the directory listing is the only table of spares. A new
//! spare reads as zeros, which the store treats like any other damaged block. The bad block stays allocated, so that no
//! other file gets it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// A disk with more bad blocks than this in one file needs to be replaced.
pub const SPARES_MAX: usize = 64;

/// The file that is the spare for `block`.
pub fn path_of(file: &Path, block: u32) -> PathBuf {
    file.with_extension(block.to_string())
}

fn folder_of(file: &Path) -> &Path {
    file.parent().expect("a store's files are in its folder")
}

/// Opens the spares of a file.
pub fn open(file: &Path) -> io::Result<BTreeMap<u32, File>> {
    let mut spares = BTreeMap::new();
    for entry in fs::read_dir(folder_of(file))? {
        let path = entry?.path();
        let block = path.extension().and_then(|extension| extension.to_str()?.parse().ok());
        if let Some(block) = block.filter(|&block| path == path_of(file, block)) {
            spares.insert(block, File::options().read(true).write(true).open(path)?);
        }
    }
    Ok(spares)
}

/// Gives a block a spare, which is used from the next time that the file is opened.
pub fn add(file: &Path, block: u32) -> io::Result<()> {
    File::options().write(true).create_new(true).mode(0o600).open(path_of(file, block))?.sync_all()?;
    File::open(folder_of(file))?.sync_all()
}
