//! The output of detached tasks on this host. Each log is the file `logs/tasks/RACK/TENANT/NAME/SERVICE`, and all the
//! host's processors share them.
//!
//! The reaper of each attempt writes and trims the file, so a task's last output is kept even if its processor has died.

use fatewire_config::Folder;
use fatewire_wire::processor::LogRange;
use fatewire_wire::service::{LOG_BYTES_KEPT, Output, ServiceRow};
use fatewire_wire::{RackId, ServiceId};
use rustix::process::{FlockType, fcntl_getlk};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};

/// The most logs that one tenant keeps in one rack. Beyond this, the oldest logs of tasks that do not run are deleted.
const LOGS_PER_TENANT_MAX: usize = 2048;

/// The most bytes of a log in one answer.
const ANSWER_BYTES_MAX: u64 = 256 << 10;

const LOCK: &str = "lock";

pub(super) struct Logs(PathBuf);

impl Logs {
    pub fn new(folder: &Folder, rack: RackId) -> Self {
        Self(folder.task_logs().join(rack.to_string()))
    }

    pub fn make_folder(&self, row: &ServiceRow) -> io::Result<PathBuf> {
        let folder = self.folder(&row.tenant, &row.name)?;
        fs::create_dir_all(&folder).map(|()| folder)
    }

    /// Opens a service's log for appending, and deletes the log of any earlier service with the same name.
    pub fn open(&self, service: ServiceId, row: &ServiceRow) -> io::Result<File> {
        let folder = self.make_folder(row)?;
        for earlier in services_in(&folder).filter(|other| *other != service) {
            fs::remove_file(folder.join(earlier.to_string()))?;
        }
        let log = File::options().append(true).create(true).mode(0o600).open(folder.join(service.to_string()))?;
        self.keep(row);
        let siblings = self.0.join(&row.tenant).read_dir()?.flatten();
        let mut siblings: Vec<_> =
            siblings.filter_map(|it| Some((it.metadata().ok()?.modified().ok()?, it.path()))).collect();
        siblings.sort_unstable();
        for (_, path) in siblings.iter().rev().skip(LOGS_PER_TENANT_MAX) {
            let holder = File::open(path.join(LOCK))
                .ok()
                .and_then(|lock| fcntl_getlk(lock, &FlockType::WriteLock.into()).ok()?);
            let _ = if holder.is_some() { touch(path) } else { fs::remove_dir_all(path) };
        }
        Ok(log)
    }

    /// Makes a service's log the newest, so that it is kept until the next attempt.
    pub fn keep(&self, row: &ServiceRow) {
        let _ = self.folder(&row.tenant, &row.name).and_then(|folder| touch(&folder));
    }

    /// Opens the lock file that keeps an attempt from starting while processes of the previous attempt remain. It is in
    /// the log's folder.
    pub fn open_lock(&self, row: &ServiceRow) -> io::Result<File> {
        let path = self.folder(&row.tenant, &row.name)?.join(LOCK);
        File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
    }

    /// Reads the requested part of a log. Returns `None` if this host has no log of that name.
    pub fn read(&self, wanted: &LogRange) -> io::Result<Option<Output>> {
        let folder = self.folder(&wanted.tenant, &wanted.name)?;
        let Some(service) = services_in(&folder).max() else { return Ok(None) };
        let mut log = File::open(folder.join(service.to_string()))?;
        let length = log.metadata()?.len();
        // An offset beyond the end belongs to the log of an earlier service.
        let from = if wanted.from > length { 0 } else { wanted.from }.max(length.saturating_sub(LOG_BYTES_KEPT));
        // What the reaper has trimmed is a hole.
        let from = rustix::fs::seek(&log, rustix::fs::SeekFrom::Data(from)).unwrap_or(length);
        let mut bytes = Vec::new();
        log.seek(SeekFrom::Start(from))?;
        log.take(ANSWER_BYTES_MAX).read_to_end(&mut bytes)?;
        Ok(Some(Output { service, from, bytes }))
    }

    fn folder(&self, tenant: &str, name: &str) -> io::Result<PathBuf> {
        let plain = |text: &str| Path::new(text).components().eq([Component::Normal(text.as_ref())]);
        if plain(tenant) && plain(name) {
            Ok(self.0.join(tenant).join(name))
        } else {
            Err(io::Error::other("bad name"))
        }
    }
}

fn touch(folder: &Path) -> io::Result<()> {
    File::open(folder)?.set_modified(std::time::SystemTime::now())
}

fn services_in(folder: &Path) -> impl Iterator<Item = ServiceId> + use<> {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok().map(ServiceId))
}
