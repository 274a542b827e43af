//! Opens the paths of a program that gives up root, in a process that keeps it.
//!
//! Root has chosen those paths, but the program's user may since have put links into them. So root goes only as far as links that it
//! alone could have placed, and any other path is opened with that user's rights.

use crate::{Error, folder};
use fatewire_sys::child::without_signals;
use fatewire_wire::service::Account;
use rustix::fs::{Access, AtFlags, FileType, Gid, Mode, OFlags, Uid, accessat, fstat, open, openat};
use rustix::io::Errno;
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

const PLACE: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);
const NEW_FILE: Mode = Mode::RUSR.union(Mode::WUSR).union(Mode::RGRP).union(Mode::ROTH);

/// Opens the folder in which a program of `user` is to work.
pub fn open_folder_for(user: &Account, path: &Path) -> Result<OwnedFd, Error> {
    let failed = |error| Error::Path(path.into(), error);
    match folder::open(&std::path::absolute(path).map_err(failed)?) {
        Err(Error::Link(_)) => as_user(user, || open(path.join("."), PLACE, Mode::empty())).map_err(failed),
        opened => opened,
    }
}

/// Opens the file that a mapped one is to cover for a program of `user`, and makes it if need be. Beyond another's link, it must be
/// one that the user could replace or write, since root goes on to run programs in that namespace.
pub(crate) fn open_file_for(user: &Account, path: &Path) -> Result<OwnedFd, Error> {
    let failed = |error| Error::Path(path.into(), error);
    let kind =
        |file: &OwnedFd| fstat(file).map(|it| FileType::from_raw_mode(it.st_mode)).map_err(|it| failed(it.into()));
    let whole = std::path::absolute(path).map_err(failed)?;
    let (parent, name) = whole.parent().zip(whole.file_name()).ok_or_else(|| Error::NotAFile(path.into()))?;
    let open_in =
        |folder: &OwnedFd| match openat(folder, name, OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC, NEW_FILE) {
            Err(Errno::EXIST) => openat(folder, name, PLACE | OFlags::NOFOLLOW, Mode::empty()),
            made => made,
        };
    let in_own_folder = || {
        let folder = open(parent, PLACE, Mode::empty())?;
        accessat(&folder, ".", Access::WRITE_OK, AtFlags::EACCESS).and_then(|()| open_in(&folder))
    };
    let mut file = match folder::open(parent) {
        Err(Error::Link(_)) => as_user(user, in_own_folder),
        folder => open_in(&folder?).map_err(Into::into),
    }
    .map_err(failed)?;
    if kind(&file)? == FileType::Symlink {
        let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        file = as_user(user, || open(path, flags, Mode::empty())).map_err(failed)?;
    }
    if kind(&file)? == FileType::RegularFile { Ok(file) } else { Err(Error::NotAFile(path.into())) }
}

/// Runs `work` on a thread of its own, which has the rights of `user`.
pub(crate) fn as_user<T: Send>(user: &Account, work: impl FnOnce() -> rustix::io::Result<T> + Send) -> io::Result<T> {
    let (uid, gid) = (Uid::from_raw(user.uid), Gid::from_raw(user.gid));
    let attempt = || {
        set_thread_groups(&Vec::from_iter(user.groups.iter().copied().map(Gid::from_raw)))?;
        set_thread_res_gid(gid, gid, gid)?;
        // With root as its real and saved id, the user can neither signal nor trace this process through the thread.
        set_thread_res_uid(Uid::ROOT, uid, Uid::ROOT)?;
        Ok(work()?)
    };
    std::thread::scope(|scope| {
        without_signals(|| std::thread::Builder::new().spawn_scoped(scope, attempt))?
            .join()
            .expect("a panic ends the process")
    })
}
