//! Opens a folder as root, without following a symbolic link that another user could have placed.

use crate::Error;
use rustix::fs::{CWD, FileType, Mode, OFlags, fstat, mkdirat, mknodat, openat, readlinkat};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

/// The most links that one path may lead through, as in the kernel.
const LINKS_MAX: usize = 40;

/// Opens the folder at an absolute path, and returns its real path, itself and its parent. Missing folders are made.
pub fn open_with_parent(path: &Path) -> Result<(PathBuf, OwnedFd, Option<OwnedFd>), Error> {
    let mut walk = Walk { whole: path, steps: Vec::new(), links: 0, makes: true };
    walk.follow(path)?;
    let Step { folder, path, .. } = walk.steps.pop().expect("the path is absolute");
    Ok((path, folder, walk.steps.pop().map(|step| step.folder)))
}

/// Opens an existing folder at an absolute path.
pub(crate) fn open(path: &Path) -> Result<OwnedFd, Error> {
    let mut walk = Walk { whole: path, steps: Vec::new(), links: 0, makes: false };
    walk.follow(path)?;
    Ok(walk.steps.pop().expect("the path is absolute").folder)
}

/// Opens the folder at `path` as if `top` were at `top_path`. Missing folders are made, and no link is followed.
fn open_below(top: &OwnedFd, top_path: &Path, path: &Path) -> Result<OwnedFd, Error> {
    let folder = top.try_clone().map_err(|error| Error::Path(path.into(), error))?;
    let mut walk = Walk {
        whole: path,
        steps: vec![Step { folder, path: top_path.into(), is_guarded: false }],
        links: 0,
        makes: true,
    };
    walk.follow(&path.components().skip(top_path.components().count()).collect::<PathBuf>())?;
    Ok(walk.steps.pop().expect("the first step stays").folder)
}

/// Like [`open_below`], for a file of any kind. If it is missing, one of the kind `make` is made.
pub fn open_entry_below(top: &OwnedFd, top_path: &Path, path: &Path, make: Option<FileType>) -> Result<OwnedFd, Error> {
    let Some((parent, name)) =
        path.parent().zip(path.file_name()).filter(|_| path != top_path && make != Some(FileType::Directory))
    else {
        return open_below(top, top_path, path);
    };
    let parent = open_below(top, top_path, parent)?;
    // If that fails, the file is there already, or cannot be opened.
    let _ = make.map(|kind| mknodat(&parent, name, kind, Mode::RUSR, 0));
    let entry = openat(parent, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty());
    entry.map_err(|error| Error::Path(path.into(), error.into()))
}

struct Walk<'a> {
    whole: &'a Path,
    /// The folders from `/` to where the walk stands.
    steps: Vec<Step>,
    links: usize,
    /// Whether missing folders are made.
    makes: bool,
}

struct Step {
    folder: OwnedFd,
    path: PathBuf,
    /// Whether only root can move or replace root's files, here and in every folder above.
    is_guarded: bool,
}

impl Walk<'_> {
    fn follow(&mut self, path: &Path) -> Result<(), Error> {
        for component in path.components() {
            match component {
                Component::RootDir => {
                    self.steps.clear();
                    self.enter(component.as_os_str())?;
                }
                Component::Normal(name) => self.enter(name)?,
                Component::ParentDir if self.steps.len() > 1 => drop(self.steps.pop()),
                _ => {}
            }
        }
        Ok(())
    }

    fn enter(&mut self, name: &OsStr) -> Result<(), Error> {
        let failed = |error: Errno| Error::Path(self.whole.into(), error.into());
        let here = self.steps.last();
        let (parent, path) = here.map_or((CWD, name.into()), |here| (here.folder.as_fd(), here.path.join(name)));
        let open = || openat(parent, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty());
        let entry = match open() {
            Err(Errno::NOENT) if self.makes => match mkdirat(parent, name, Mode::RWXU | Mode::RWXG | Mode::RWXO) {
                Ok(()) | Err(Errno::EXIST) => open(),
                Err(error) => Err(error),
            },
            other => other,
        };
        let entry = entry.map_err(failed)?;
        let found = fstat(&entry).map_err(failed)?;
        let is_roots = found.st_uid == 0 && here.is_none_or(|here| here.is_guarded);
        match FileType::from_raw_mode(found.st_mode) {
            FileType::Directory => {
                let mode = Mode::from_raw_mode(found.st_mode);
                let is_guarded = is_roots && (mode.contains(Mode::SVTX) || !mode.intersects(Mode::WGRP | Mode::WOTH));
                self.steps.push(Step { folder: entry, path, is_guarded });
                Ok(())
            }
            // A link with a second name may have been given that name by anybody.
            FileType::Symlink if !is_roots || found.st_nlink > 1 => Err(Error::Link(path)),
            FileType::Symlink if self.links == LINKS_MAX => Err(failed(Errno::LOOP)),
            FileType::Symlink => {
                let target = readlinkat(&entry, "", Vec::new()).map_err(failed)?;
                self.links += 1;
                self.follow(OsStr::from_bytes(target.as_bytes()).as_ref())
            }
            _ => Err(Error::NotAFolder(path)),
        }
    }
}
