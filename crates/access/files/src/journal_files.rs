//! The files that SQLite keeps beside a mapped database, which tasks that map other volumes at the same path would share.
//!
//! Such tasks take turns, by shared locks on bytes of the folder. The bytes name the file, the kind of use and the volume, so they
//! work across racks and clusters, and end with their process. What a killed writer leaves is known by its *label*, a symbolic link that names
//! its volume. SQLite's own sync of the folder makes that durable with the journal.

use crate::on_behalf::as_user;
use fatewire_wire::service::Account;
use nix::fcntl::{FcntlArg, fcntl};
use rustix::fs::{AtFlags, Mode, OFlags, openat, readlinkat, symlinkat, unlinkat};
use rustix::io::Errno;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

/// The bits of a byte's offset that name the volume. The next says whether it writes, and the rest name the file.
const VOLUME_BITS: u32 = 40;

/// What the name of a label adds to that of the mapped file.
const LABEL: &str = "-fatewire";

/// Ends a label's text until the database itself is changed.
const BEGUN: &str = "-begun";

struct Label {
    is_own: bool,
    is_needed: bool,
}

/// The surroundings of one mapped file.
pub(crate) struct JournalFiles {
    folder: OwnedFd,
    name: OsString,
    volume: i64,
    /// The program's user, if that is not this process's.
    user: Option<Account>,
}

/// Keeps the databases of other volumes from the path until it is dropped: all of them if it `writes`, and else their writers.
pub(crate) struct Turn {
    _locked: Option<File>,
    pub writes: bool,
}

impl JournalFiles {
    /// `volume` tells the mapped volume from every other, on whichever host.
    pub fn new(folder: &Path, name: OsString, volume: &[u8], user: Option<Account>) -> io::Result<Self> {
        let volume = (xxh3_64(volume) >> (64 - VOLUME_BITS)).cast_signed();
        Ok(Self { folder: crate::namespace::open_path(folder)?, name, volume, user })
    }

    /// Returns `None` if it is another volume's turn. That is not asked if the caller `has_as_much` already.
    pub fn take_turn(&self, writes: bool, has_as_much: bool) -> io::Result<Option<Turn>> {
        let folder = match self.open_folder() {
            // Such a user still cannot read a journal that the rack does not know.
            Err(error) if error.kind() == ErrorKind::PermissionDenied && !writes => {
                return Ok(Some(Turn { _locked: None, writes }));
            }
            other => other?,
        };
        let readers = (xxh3_64(self.name.as_encoded_bytes()) >> (VOLUME_BITS + 3) << (VOLUME_BITS + 1)).cast_signed();
        let writers = readers + (1 << VOLUME_BITS);
        let own = self.volume + if writes { writers } else { readers };
        fcntl(&folder, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK, own..own + 1)))?;
        for first in [Some(writers), writes.then_some(readers)].into_iter().flatten().filter(|_| !has_as_much) {
            for others in [first..first + self.volume, first + self.volume + 1..first + (1 << VOLUME_BITS)] {
                let mut found = lock(libc::F_WRLCK, others);
                if found.l_len > 0 {
                    fcntl(&folder, FcntlArg::F_OFD_GETLK(&mut found))?;
                    if i32::from(found.l_type) != libc::F_UNLCK {
                        return Ok(None);
                    }
                }
            }
        }
        Ok(Some(Turn { _locked: Some(folder), writes }))
    }

    /// Whether SQLite would play a journal or a log into the database. It has finished with one that it has removed or emptied, or
    /// whose first byte is zero.
    pub fn are_hot(&self) -> bool {
        ["-journal", "-wal"].into_iter().any(|suffix| {
            let mut first = [0];
            let read = self.open(suffix).and_then(|file| file.map(|mut it| it.read(&mut first)).transpose());
            read.is_err() || first != [0]
        })
    }

    /// Whether the label names another volume. Earlier releases left none.
    pub fn are_foreign(&self) -> bool {
        self.read_label().is_ok_and(|it| !it.is_own)
    }

    /// Removes a journal whose label says that another volume had only begun it, as a restored backup may have. Nobody needs that.
    pub fn drop_unneeded(&self) {
        if self.read_label().is_ok_and(|it| !it.is_own && !it.is_needed) {
            // If it stays, it is refused.
            let _ = self.as_user(|| unlinkat(&self.folder, self.beside("-journal"), AtFlags::empty()));
        }
    }

    /// Says that what SQLite is about to write here is this volume's, and whether that `is_needed` to make it whole from now on.
    /// Nothing may be hot that is foreign.
    pub fn label(&self, is_needed: bool) -> io::Result<()> {
        let is_stale = match self.read_label() {
            Ok(it) if it.is_own && it.is_needed >= is_needed => return Ok(()),
            Err(Errno::NOENT) => false,
            other => other.map(|_| true)?,
        };
        let text = self.own_label() + if is_needed { "" } else { BEGUN };
        let replace = || {
            if is_stale {
                unlinkat(&self.folder, self.beside(LABEL), AtFlags::empty()).or_else(unless(&[Errno::NOENT]))?;
            }
            // Another task of this volume has been quicker, the user can make no journal either, or the file system has no links.
            let harmless = [Errno::EXIST, Errno::ACCESS, Errno::ROFS, Errno::PERM];
            symlinkat(&text, &self.folder, self.beside(LABEL)).or_else(unless(&harmless))
        };
        self.as_user(replace)
    }

    fn own_label(&self) -> String {
        format!("volume-{:x}", self.volume)
    }

    fn read_label(&self) -> rustix::io::Result<Label> {
        let text = readlinkat(&self.folder, self.beside(LABEL), Vec::new())?.into_bytes();
        let volume = text.strip_suffix(BEGUN.as_bytes());
        Ok(Label { is_own: volume.unwrap_or(&text) == self.own_label().as_bytes(), is_needed: volume.is_none() })
    }

    fn as_user(&self, work: impl FnOnce() -> rustix::io::Result<()> + Send) -> io::Result<()> {
        match &self.user {
            Some(user) => as_user(user, work),
            None => Ok(work()?),
        }
    }

    fn beside(&self, suffix: &str) -> OsString {
        [self.name.as_os_str(), suffix.as_ref()].join("".as_ref())
    }

    /// Whether SQLite has finished with its journal and has no log, even after a crash of their file system. The label then goes too.
    pub fn are_gone(&self) -> bool {
        let sync = || {
            self.open("-journal")?.iter().try_for_each(File::sync_all)?;
            self.open_folder()?.sync_all()
        };
        let are_gone = !self.are_hot() && matches!(self.open("-wal"), Ok(None)) && sync().is_ok();
        if are_gone && self.read_label().is_ok_and(|it| it.is_own) {
            let _ = unlinkat(&self.folder, self.beside(LABEL), AtFlags::empty());
        }
        are_gone
    }

    /// Whether there is a journal or a log, even an empty one.
    pub fn exist(&self) -> bool {
        ["-journal", "-wal"].into_iter().any(|suffix| matches!(self.open(suffix), Ok(Some(_))))
    }

    fn open_folder(&self) -> io::Result<File> {
        Ok(openat(&self.folder, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    fn open(&self, suffix: &str) -> io::Result<Option<File>> {
        match openat(
            &self.folder,
            self.beside(suffix),
            OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC,
            Mode::empty(),
        ) {
            Err(Errno::NOENT) => Ok(None),
            file => Ok(Some(file?.into())),
        }
    }
}

fn unless(harmless: &[Errno]) -> impl Fn(Errno) -> rustix::io::Result<()> {
    |error| if harmless.contains(&error) { Ok(()) } else { Err(error) }
}

#[expect(clippy::cast_possible_truncation, reason = "the kinds of lock are small numbers")]
fn lock(kind: i32, bytes: Range<i64>) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: 0, l_start: bytes.start, l_len: bytes.end - bytes.start, l_pid: 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_shares_its_path_only_with_its_own_volume() {
        let folder = tempfile::tempdir().unwrap();
        let take = |name: &str, volume: &[u8], writes| {
            JournalFiles::new(folder.path(), name.into(), volume, None).unwrap().take_turn(writes, false).unwrap()
        };
        let reader = take("db", b"a", false).unwrap();
        assert!(take("db", b"b", false).is_some() && take("db", b"b", true).is_none());
        let writer = take("db", b"a", true).unwrap();
        assert!(take("db", b"b", false).is_none() && take("other", b"b", true).is_some());
        drop((reader, writer));
        assert!(take("db", b"b", true).is_some());
    }
}
