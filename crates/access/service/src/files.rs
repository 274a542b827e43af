//! Looks for the folder and the programs that a service needs, as this process's user.

use fatewire_wire::service::{Launch, Workload};
use rustix::fs::{Access, access};
use std::ffi::{OsStr, OsString};
use std::fmt;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// How much of a script the kernel reads.
const FIRST_LINE_BYTES: u64 = 256;
/// The most files that are looked for on behalf of one command, since a script may name itself.
const FILES_MAX: usize = 8;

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
    /// The program of this command, or an interpreter that it needs, cannot be found or run.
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
    let may_run = |path: &PathBuf| is_on_volume(path) || (path.is_file() && access(path, Access::EXEC_OK).is_ok());
    let missing = |name: &OsStr| {
        let mut wanted = vec![name.to_owned()];
        for _ in 0..FILES_MAX {
            let name = wanted.pop()?;
            let places = path.filter(|_| !name.as_encoded_bytes().contains(&b'/')).unwrap_or_default();
            match std::env::split_paths(places).map(|place| folder.join(place).join(&name)).find(may_run) {
                Some(file) if is_on_volume(&file) => {}
                Some(file) => wanted.extend(interpreters(&file)),
                None => return Some(name),
            }
        }
        None
    };
    let checks =
        launch.declared().into_iter().flat_map(|it| [(Key::Ready, &it.ready), (Key::BeforeStop, &it.before_stop)]);
    let checks = checks.filter_map(|(key, words)| Some((key, OsStr::new(words.first()?))));
    let mut programs = program.command.first().map(|it| (Key::Command, &**it)).into_iter().chain(checks);
    programs.find_map(|(key, name)| Some(Lack::Program(key, missing(name)?)))
}

/// The interpreter that a script names, and the program that it has `env` look up.
fn interpreters(script: &Path) -> Vec<OsString> {
    let mut head = Vec::new();
    // A program need not be readable.
    let _ = std::fs::File::open(script).and_then(|file| file.take(FIRST_LINE_BYTES).read_to_end(&mut head));
    let line = head.strip_prefix(b"#!").unwrap_or_default().split(|byte| *byte == b'\n').next().unwrap_or_default();
    let words = line.split(|byte| b" \t".contains(byte)).filter(|word| !word.is_empty());
    let mut words = Vec::from_iter(words.map(|word| OsStr::from_bytes(word).to_owned()));
    let is_lookup =
        matches!(&words[..], [env, name] if Path::new(env).ends_with("env") && !name.as_bytes().starts_with(b"-"));
    words.truncate(if is_lookup { 2 } else { 1 });
    words
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::service::Program;
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn a_script_needs_its_interpreter() {
        let folder = tempfile::TempDir::new().unwrap();
        let launch = Launch {
            workload: Workload::Run(<_>::default(), Program { command: vec!["./serve".into()], ..<_>::default() }),
            environment: vec![("PATH".into(), "/usr/bin:/bin".into())],
            folder: folder.path().into(),
            ..Launch::default()
        };
        for (script, missing) in [
            ("echo", None),
            ("#!/bin/sh -e\necho", None),
            ("#!/usr/bin/env sh\n", None),
            ("#!/usr/bin/env -S sh -e\n", None),
            ("#!./serve\n", None),
            ("#! /no/such/shell -e\n", Some("/no/such/shell")),
            ("#!/usr/bin/env no-such-shell\n", Some("no-such-shell")),
        ] {
            std::fs::write(folder.path().join("serve"), script).unwrap();
            std::fs::set_permissions(folder.path().join("serve"), PermissionsExt::from_mode(0o755)).unwrap();
            let wanted = missing.map(|name| format!("there is no program {name:?}"));
            assert_eq!(lack(&launch).map(|it| it.to_string()), wanted, "{script}");
        }
    }
}
