//! Where things are in a cluster folder.
//!
//! ```text
//! cluster.json     the description; anyone may read it
//! sockets/NAME     each processor blade's socket; anyone may connect, and must then prove who they are
//! secrets/         credentials
//! parts/NAME/      what each part stores
//! locks/NAME       held by the part's process, and kept apart so that wiping parts/NAME frees no lock
//! logs/NAME.log    what each part logs
//! logs/tasks/      what detached tasks print
//! services/NAME/   credentials for each processor blade's detached tasks, each readable by its own user
//! mounts/          an entry for each mounted volume, locked by its guard, and for each dead one that is still in use
//! ```

use crate::Error;
use fatewire_sys::folder;
use fatewire_wire::RackId;
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

/// The subfolders that [`Folder::create`] makes, with their modes.
const LAYOUT: [(&str, u32); 5] =
    [("sockets", 0o755), ("secrets", 0o700), ("parts", 0o700), ("locks", 0o700), ("logs", 0o700)];

const MOUNT_EXTENSION: &str = "fatewire-mount";

/// A cluster folder, by its absolute path.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Folder(PathBuf);

impl Folder {
    /// The folder at `dir`, which need not exist.
    pub fn at(dir: &Path) -> Result<Self, Error> {
        std::path::absolute(dir).map(Self).map_err(|error| Error::Io(dir.to_owned(), error))
    }

    /// The folder that `FATEWIRE_DIR` names, or else `fatewire` in this user's XDG state folder.
    pub fn default_dir() -> PathBuf {
        let variable = |name| std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
        let home = || std::env::home_dir().unwrap_or_default().join(".local/state");
        variable("FATEWIRE_DIR").unwrap_or_else(|| variable("XDG_STATE_HOME").unwrap_or_else(home).join("fatewire"))
    }

    /// Creates the folder and its subfolders if they are missing, and sets the subfolders' modes.
    pub fn create(&self) -> Result<(), Error> {
        // An existing root folder keeps its mode, because that is the user's choice of who may reach the cluster.
        let made = folder::create(&self.0, 0o755);
        made.map_err(|error| Error::Io(self.0.clone(), error))?;
        for (name, mode) in LAYOUT {
            let path = self.0.join(name);
            let made = folder::create(&path, mode);
            made.and_then(|()| std::fs::set_permissions(&path, Permissions::from_mode(mode)))
                .map_err(|error| Error::Io(path, error))?;
        }
        Ok(())
    }

    /// Checks that a new cluster here would not take over an earlier cluster's data or the user's own files.
    pub fn check_unused(&self) -> Result<(), Error> {
        let filled = |path: &PathBuf| path.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        let taken = ["parts", "logs", "sockets"].map(|name| self.0.join(name)).into_iter().find(filled);
        taken.map_or(Ok(()), |path| Err(Error::Taken(path)))
    }

    /// The folder itself.
    pub fn root(&self) -> &Path {
        &self.0
    }

    /// The file with the cluster's description.
    pub fn description(&self) -> PathBuf {
        self.0.join("cluster.json")
    }

    /// The folder of credentials, which only the cluster's owner may enter.
    pub fn secrets(&self) -> PathBuf {
        self.0.join("secrets")
    }

    /// The cluster's secret.
    pub fn authority(&self) -> PathBuf {
        self.secrets().join("authority")
    }

    /// The keys under which the environments of services are encrypted.
    pub fn environment_keys(&self) -> PathBuf {
        self.secrets().join("environments")
    }

    /// A processor blade's socket. The path may be too long for anything but [`socket::shortened`].
    pub fn socket(&self, part: &str) -> PathBuf {
        self.0.join("sockets").join(part)
    }

    /// The file that a running part has locked.
    pub fn lock(&self, part: &str) -> PathBuf {
        self.0.join("locks").join(part)
    }

    /// The file that a storage blade creates when it starts, and removes after its last sync. The leading dot keeps it
    /// apart from the parts' locks.
    pub fn unsynced_marker(&self, part: &str) -> PathBuf {
        self.lock(&format!(".{part}.unsynced"))
    }

    /// A part's log.
    pub fn log(&self, part: &str) -> PathBuf {
        self.0.join("logs").join(format!("{part}.log"))
    }

    /// The folder of detached tasks' output.
    pub fn task_logs(&self) -> PathBuf {
        self.0.join("logs").join("tasks")
    }

    /// The folder that lists this host's mounted volumes.
    pub fn mounts(&self) -> PathBuf {
        self.0.join("mounts")
    }

    /// An entry of that list.
    pub fn mount_entry(&self, id: u64) -> PathBuf {
        self.mounts().join(format!("{id:x}.{MOUNT_EXTENSION}"))
    }

    /// The folder that lists the file systems of one volume for as long as anything keeps them. Any user can see whether it exists.
    pub fn mount_remains(&self, rack: RackId, (tenant, volume): (&str, &str)) -> PathBuf {
        self.mounts().join(format!("{rack}+{tenant}+{volume}").replace('/', "+"))
    }

    /// The entries of that list.
    pub fn mount_entries(&self) -> Vec<PathBuf> {
        let paths = self.mounts().read_dir().into_iter().flatten().flatten().map(|it| it.path());
        paths.filter(|it| it.extension().is_some_and(|it| it == MOUNT_EXTENSION)).collect()
    }

    pub(crate) fn data(&self, part: &str) -> PathBuf {
        self.0.join("parts").join(part)
    }
}

/// Unix sockets at paths of any length. A socket address holds 107 bytes, which a deep folder exceeds.
pub mod socket {
    use super::*;
    use rustix::fs::{Mode, OFlags};
    use std::os::fd::AsRawFd;

    /// Calls `act` with a short path that leads to the same file as `path`. The short path is valid only during the
    /// call.
    pub fn shortened<T>(path: &Path, act: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
        let parent = rustix::fs::open(parent, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        act(&Path::new(&format!("/proc/self/fd/{}", parent.as_raw_fd())).join(name))
    }
}
