//! The memory that a processor blade shares with its tasks: control pages and watermarks.
//!
//! A mapping does not outlast `exec`, so the blade keeps each one's file open for a handover.

use fatewire_sys::shared::SharedWords;
use fatewire_wire::control_page::Words;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The files of the mappings that are in use, by each mapping's address.
#[derive(Clone)]
pub(super) struct SharedFiles {
    files: Arc<Mutex<BTreeMap<usize, Arc<OwnedFd>>>>,
    /// Beyond this many, files are not kept. A task is then still admitted, and only a handover is refused.
    most: usize,
}

/// A mapping that closes its file when it ends.
struct Mapping {
    words: SharedWords,
    owner: SharedFiles,
}

fn address(words: &(impl AsRef<[AtomicU64]> + ?Sized)) -> usize {
    words.as_ref().as_ptr().addr()
}

impl SharedFiles {
    pub fn new(most: usize) -> Self {
        Self { files: Arc::default(), most }
    }

    fn files(&self) -> MutexGuard<'_, BTreeMap<usize, Arc<OwnedFd>>> {
        self.files.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn has_room(&self) -> bool {
        self.files().len() < self.most
    }

    /// Makes `words` zeroed words, and returns them with the file to send to a task.
    pub fn create(&self, name: &str, words: usize) -> io::Result<(Words, Arc<OwnedFd>)> {
        let (words, file) = SharedWords::create(name, words)?;
        let file = Arc::new(file);
        Ok((self.keep(words, file.clone()), file))
    }

    /// Maps a file that has been handed over.
    pub fn reopen(&self, file: OwnedFd) -> io::Result<Words> {
        let bytes = usize::try_from(rustix::fs::fstat(&file)?.st_size).map_err(io::Error::other)?;
        Ok(self.keep(SharedWords::open(&file, bytes / size_of::<AtomicU64>())?, file.into()))
    }

    fn keep(&self, words: SharedWords, file: Arc<OwnedFd>) -> Words {
        let mut files = self.files();
        if files.len() < self.most {
            files.insert(address(&words), file);
        }
        Arc::new(Mapping { words, owner: self.clone() })
    }

    pub fn file_of(&self, words: &Words) -> Option<Arc<OwnedFd>> {
        self.files().get(&address(&**words)).cloned()
    }
}

impl AsRef<[AtomicU64]> for Mapping {
    fn as_ref(&self) -> &[AtomicU64] {
        self.words.as_ref()
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        self.owner.files().remove(&address(&self.words));
    }
}
