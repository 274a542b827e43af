//! Runs CRIU, which saves and restores all of a program's state but its remote pages.

use crate::files;
use anyhow::{Context, bail, ensure};
use fatewire_sys::carry;
use fatewire_sys::thread::Tid;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::ffi::OsString;
use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// The variable that names CRIU for a processor blade, if that is not `criu`.
pub const CRIU_VARIABLE: &str = "FATEWIRE_CRIU";

const PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
/// Every dump and restore has this option.
pub(crate) const FOLDER_OPTION: &str = "--images-dir";
/// A file of an image begins with two magic numbers. Its entries follow, each after its length.
pub(crate) const MAGIC_BYTES: usize = 8;
/// Without this file, CRIU restores a program in its own time namespace.
const CLOCKS: &str = "timens-0.img";
const LOG: &str = "log";
const TIMEOUT: Duration = Duration::from_secs(120);

/// The program CRIU.
#[derive(Clone, Debug)]
pub struct Criu(pub OsString);

/// What CRIU has saved.
#[derive(Serialize, Deserialize)]
pub struct Images {
    files: Vec<(String, ByteBuf)>,
    /// The inode of the pipe to the service's log, which the heir replaces with its own.
    log_pipe: u64,
}

/// A dump or a restore that is under way. Dropping it kills CRIU.
pub struct Run {
    child: Child,
    folder: Folder,
    began: Instant,
}

/// A file system in memory that is mounted nowhere, and so goes with this process.
struct Folder(OwnedFd);

impl Folder {
    fn new() -> std::io::Result<Self> {
        let context = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(&context, "mode", "700")?;
        fsconfig_create(&context)?;
        Ok(Self(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?))
    }

    fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }
}

impl Criu {
    /// The one that this process's environment names.
    pub fn of_this_process() -> Self {
        Self(std::env::var_os(CRIU_VARIABLE).unwrap_or_else(|| "criu".into()))
    }

    fn command(&self, action: &str) -> Command {
        // `env` unblocks the signals, which a pager has all blocked.
        let mut command = Command::new("/usr/bin/env");
        command.arg("--default-signal").arg(&self.0).args([action, "--no-default-config"]);
        command.env_clear().env("PATH", PATH).current_dir("/").stdin(Stdio::null());
        command
    }

    /// Fails unless it works on this kernel. That also fills its cache of the kernel's features, which a move would wait for.
    pub fn check(&self) -> anyhow::Result<()> {
        let output = self.command("check").output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let why = first_error(&said).unwrap_or(said.trim());
        ensure!(output.status.success(), "CRIU does not work ({why}); install 4.2 or later, or set {CRIU_VARIABLE}");
        Ok(())
    }

    fn start(mut command: Command, folder: Folder, options: &[&str]) -> anyhow::Result<Run> {
        command.args(["--file-locks", "--manage-cgroups=ignore", "--log-file", LOG]).args(options);
        let began = Instant::now();
        Ok(Run {
            child: command.arg(FOLDER_OPTION).arg(folder.path()).spawn().context("cannot start CRIU")?,
            folder,
            began,
        })
    }

    /// Begins to save the untraced process `first` and its descendants, which stay as they are.
    pub fn dump(&self, first: Tid) -> anyhow::Result<Run> {
        let mut command = self.command("dump");
        carry::join_clocks(&mut command, fs::File::open(format!("/proc/{}/ns/time", first.0))?.into());
        Self::start(command, Folder::new()?, &["--leave-running", "--tree", &first.0.to_string()])
    }

    /// Begins to restore a program as a child of the calling thread. Its log becomes this process's standard error.
    /// Its clocks get these [`offsets`](crate::clocks::Clocks::offsets).
    pub fn restore(&self, Images { files, log_pipe }: Images, offsets: String) -> anyhow::Result<Run> {
        let folder = Folder::new()?;
        for (name, bytes) in files {
            let bytes = match &*name {
                CLOCKS => continue,
                files::FILE => files::unchecked(&bytes)?,
                _ => bytes.into_vec(),
            };
            fs::write(folder.path().join(name), bytes)?;
        }
        let log = format!("fd[2]:pipe:[{log_pipe}]");
        let mut command = self.command("restore");
        carry::shift_clocks(&mut command, offsets);
        Self::start(command, folder, &["--restore-detached", "--restore-sibling", "--inherit-fd", &log])
    }
}

impl Run {
    /// Whether CRIU has ended. One that takes too long is killed.
    pub fn has_ended(&mut self) -> bool {
        if self.began.elapsed() > TIMEOUT {
            let _ = self.child.kill();
        }
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// Whether CRIU has exited by itself, and so has undone what it did to the processes.
    pub fn has_tidied_up(&mut self) -> bool {
        self.child.try_wait().is_ok_and(|status| status.and_then(|it| it.code()).is_some())
    }

    /// Fails with CRIU's first complaint, unless it has succeeded. Call it once it has ended.
    pub fn outcome(&mut self) -> anyhow::Result<()> {
        let status = self.child.wait()?;
        if !status.success() {
            let log = fs::read_to_string(self.folder.path().join(LOG)).unwrap_or_default();
            bail!(
                "CRIU failed: {}",
                first_error(&log).filter(|_| status.code().is_some()).unwrap_or(&status.to_string())
            );
        }
        Ok(())
    }

    /// What a dump has saved. Call it once that has ended.
    pub fn images(mut self) -> anyhow::Result<Images> {
        self.outcome()?;
        let mut files = Vec::new();
        for entry in fs::read_dir(self.folder.path())? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().filter(|name| name.ends_with(".img")) {
                files.push((name.to_owned(), fs::read(entry.path())?.into()));
            }
        }
        Ok(Images { files, log_pipe: rustix::fs::fstat(std::io::stderr())?.st_ino })
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// The text of the first line such as `Error (criu/sk-unix.c:881): unix: External socket is used`. CRIU goes on if it cannot raise
/// its own limit on open files.
fn first_error(log: &str) -> Option<&str> {
    let mut errors = log.lines().filter_map(|line| Some(line.split_once("Error (")?.1.split_once("): ")?.1.trim()));
    errors.find(|it| !it.ends_with("RLIMIT_NOFILE for self: Operation not permitted"))
}
