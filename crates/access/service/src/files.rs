//! Looks for the folder and the programs that a service needs, as this process's user.

use fatewire_wire::service::{Launch, Workload};
use rustix::fs::{Access, access};
use std::ffi::{OsStr, OsString};
use std::fmt;
use std::path::{Path, PathBuf};

/// The key of a tenant's file that names a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are named for their keys")]
pub enum Key {
    Command,
    Ready,
    BeforeStop,
}

/// What a service lacks.
#[derive(Debug)]
pub enum Lack {
    /// Its working folder cannot be entered.
    Folder(PathBuf, std::io::Error),
    /// The program of this command cannot be found or run.
    Program(Key, OsString),
}

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(folder, error) if error.kind() == std::io::ErrorKind::NotFound => {
                write!(f, "there is no folder {folder:?}")
            }
            Self::Folder(folder, error) => write!(f, "the folder {folder:?} cannot be entered: {error}"),
            Self::Program(_, program) => write!(f, "there is no program {program:?}"),
        }
    }
}

/// The first thing that `launch` lacks. Its secrets must be in place. What lies on its own volumes is taken to be there.
pub fn lack(launch: &Launch) -> Option<Lack> {
    let Workload::Run(_, program) = &launch.workload else { return None };
    let folder = Path::new(&launch.folder);
    let is_on_volume = |path: &Path| program.volumes.iter().any(|mount| path.starts_with(folder.join(&mount.path)));
    if !is_on_volume(folder)
        && let Err(error) = access(folder.join("."), Access::EXEC_OK)
    {
        return Some(Lack::Folder(folder.into(), error.into()));
    }
    let path = launch.environment.iter().find(|(name, _)| name == "PATH").map(|(_, value)| &**value);
    let may_run = |path: &Path| is_on_volume(path) || (path.is_file() && access(path, Access::EXEC_OK).is_ok());
    let is_found = |name: &OsStr| {
        let places = path.filter(|_| !name.as_encoded_bytes().contains(&b'/')).unwrap_or_default();
        std::env::split_paths(places).any(|place| may_run(&folder.join(place).join(name)))
    };
    let checks =
        launch.declared().into_iter().flat_map(|it| [(Key::Ready, &it.ready), (Key::BeforeStop, &it.before_stop)]);
    let checks = checks.filter_map(|(key, words)| Some((key, OsStr::new(words.first()?))));
    let mut programs = program.command.first().map(|it| (Key::Command, &**it)).into_iter().chain(checks);
    programs.find(|(_, name)| !is_found(name)).map(|(key, name)| Lack::Program(key, name.into()))
}
