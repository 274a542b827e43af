//! Tells a cluster's folder from a copy of it.
//!
//! A copy has the original's addresses and secret, so its commands and parts would act on the original cluster.

use crate::{Error, Folder};
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// The folder in which a description was last brought up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    path: String,
    device: u64,
    inode: u64,
}

impl Home {
    /// The home that `folder` is.
    pub fn of(folder: &Folder) -> Result<Self, Error> {
        let failed = |error| Error::Io(folder.root().to_owned(), error);
        let path = folder.root().canonicalize().map_err(failed)?;
        let metadata = path.metadata().map_err(failed)?;
        Ok(Self { path: path.to_string_lossy().into_owned(), device: metadata.dev(), inode: metadata.ino() })
    }

    /// Whether this is `folder`. A rename or a bind mount changes only the path, and a reboot at most the device.
    pub fn is(&self, folder: &Folder) -> bool {
        Self::of(folder).is_ok_and(|it| it.inode == self.inode && (it.device == self.device || it.path == self.path))
    }

    /// The cluster other than `folder` that lies at this home's path, if there is one.
    pub fn other_cluster(&self, folder: &Folder) -> Option<Folder> {
        let there = Folder::at(&PathBuf::from(&self.path)).ok().filter(|it| it.description().exists());
        there.filter(|it| Self::of(it).is_ok_and(|home| !home.is(folder)))
    }

    /// The folder itself, if it is still in its place on this machine.
    pub fn find(&self) -> Option<Folder> {
        Folder::at(&PathBuf::from(&self.path)).ok().filter(|folder| self.is(folder))
    }
}
