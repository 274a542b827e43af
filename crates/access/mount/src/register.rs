//! The host's list of this cluster's mounted file systems, by which one is shut down after its guard has been killed.
//!
//! Each guard keeps an entry locked. Nothing is ever learnt by probing a mount, which may be another cluster's, and stuck.
//!
//! An entry has a second name, in a folder for its volume, which stays for as long as anything keeps its file system.

use anyhow::bail;
use fatewire_config::Folder;
use fatewire_files::{FileSystem, Holding};
use fatewire_wire::RackId;
use fatewire_wire::command::RegionName;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long a new mount waits for its predecessor's file system to be shut down and replaced.
const PREDECESSOR_WAIT: Duration = Duration::from_secs(5);
/// How long a volume's next user waits for the processes that are dying with its last mount.
const HOLDER_WAIT: Duration = Duration::from_secs(2);
const REMAINS: &str = "remains";
const POLL: Duration = Duration::from_millis(5);

/// What a mount is of, and where it goes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Site {
    /// The volume's rack, tenant and name.
    pub volume: String,
    /// The real path of its folder on the host, or as much of that as is text.
    pub folder: Option<String>,
}

impl Site {
    /// Names one of a rack's volumes.
    pub fn volume_of(rack: RackId, (tenant, name): (&str, &str)) -> String {
        format!("{rack}/{tenant}/{name}")
    }

    fn parts(&self) -> Option<(RackId, (&str, &str))> {
        let (rack, rest) = self.volume.split_once('/')?;
        Some((RackId(rack.parse().ok()?), rest.split_once('/')?))
    }
}

#[derive(Serialize, Deserialize)]
struct Record {
    origin: Origin,
    site: Site,
    /// The process that serves the device.
    server: u32,
    file_system: FileSystem,
}

/// Tells an entry from a copy of it, as in a backup, and from one of an earlier boot, whose device numbers mean others now.
#[derive(PartialEq, Serialize, Deserialize)]
struct Origin {
    boot: String,
    device: u64,
    inode: u64,
}

impl Origin {
    fn of(entry: &File) -> io::Result<Self> {
        let (boot, found) = (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, entry.metadata()?);
        Ok(Self { boot, device: found.dev(), inode: found.ino() })
    }
}

impl Record {
    /// The cluster's owner need not be root, so only what root has written is believed.
    fn read(entry: &File) -> Option<Self> {
        let record: Self = serde_json::from_reader(io::BufReader::new(entry)).ok()?;
        (entry.metadata().ok()?.uid() == 0 && record.origin == Origin::of(entry).ok()?).then_some(record)
    }
}

/// A guard's entry. Dropping it says that its file system has been dealt with.
pub struct Entry {
    path: PathBuf,
    _lock: File,
}

impl Entry {
    pub fn add(cluster: &Folder, site: Site, file_system: FileSystem) -> io::Result<Self> {
        fatewire_sys::folder::create(&cluster.mounts(), 0o700)?;
        let list =
            File::options().read(true).custom_flags(OFlags::NOFOLLOW.bits().cast_signed()).open(cluster.mounts())?;
        rustix::fs::fchmod(list, 0o711.into())?;
        let (rack, volume) = site.parts().ok_or(io::ErrorKind::InvalidInput)?;
        let remains = cluster.mount_remains(rack, volume);
        let mut draft = tempfile::NamedTempFile::new_in(cluster.mounts())?;
        let (origin, server) = (Origin::of(draft.as_file())?, std::os::unix::process::parent_id());
        draft.write_all(&serde_json::to_vec(&Record { origin, site, server, file_system })?)?;
        draft.as_file().lock()?;
        let path = cluster.mount_entry(rand::random());
        let entry = Self { _lock: draft.persist(&path)?, path };
        fatewire_sys::folder::create(&remains, 0o700)?;
        let second_name = remains.join(entry.path.file_name().unwrap_or_default()).with_extension(REMAINS);
        fs::hard_link(&entry.path, second_name).map(|()| entry)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// Shuts down the file system of an entry whose guard has gone, and removes the entry. The caller has locked it.
pub fn fail_orphan(path: &Path) -> io::Result<()> {
    let failed = Record::read(&File::open(path)?).map_or(Ok(()), |record| record.file_system.fail());
    fs::remove_file(path).and(failed.map_err(io::Error::other))
}

/// The volume of this cluster whose file system is on `device`, with its rack. Only root can tell.
pub fn volume_on(cluster: &Folder, device: u64) -> io::Result<Option<(RackId, RegionName)>> {
    if !rustix::process::geteuid().is_root() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let mut records = cluster.mount_entries().into_iter().filter_map(|it| Record::read(&File::open(it).ok()?));
    Ok(records.find(|it| it.file_system.is_on(device)).and_then(|record| {
        let (rack, (tenant, name)) = record.site.parts()?;
        Some((rack, RegionName { tenant: tenant.into(), name: name.into() }))
    }))
}

/// Gives the dead mounts of a volume, and those on a folder, a few seconds to stop answering. The caller's task must have
/// been admitted, which shows that no earlier mount of the volume is alive.
pub fn await_predecessors(cluster: &Folder, site: &Site) {
    let deadline = Instant::now() + PREDECESSOR_WAIT;
    for path in cluster.mount_entries() {
        let Some((record, entry)) = File::open(&path).ok().and_then(|it| Some((Record::read(&it)?, it))) else {
            continue;
        };
        let is_gone = fs::read_link(format!("/proc/{}/exe", record.server)).is_err();
        if record.site.volume != site.volume && !(is_gone && record.site.folder == site.folder) {
            continue;
        }
        let mut helper = None;
        while path.exists() && Instant::now() < deadline {
            if helper.is_none() && entry.try_lock().is_ok() {
                let (mut command, lock) = (crate::guard::command("fail-orphan"), entry.try_clone());
                helper = Some(lock.and_then(|lock| command.arg(&path).stdin(lock).spawn()));
            }
            std::thread::sleep(POLL);
        }
        if let Some(Ok(mut helper)) = helper {
            let _ = std::thread::Builder::new().spawn(move || helper.wait());
        }
    }
}

/// The file systems that earlier mounts of a volume have left in its `folder`, each with its entry. Only root sees any.
fn remains(folder: &Path) -> Vec<(PathBuf, Record)> {
    let paths = folder.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let read = |path: PathBuf| match Record::read(&File::open(&path).ok()?).filter(|it| it.file_system.exists()) {
        Some(record) => Some((path, record)),
        None => fs::remove_file(path).ok().and(None),
    };
    let found = paths.filter(|it| it.extension().is_some_and(|it| it == REMAINS)).filter_map(read).collect();
    // It fails unless the folder is empty.
    let _ = fs::remove_dir(folder);
    found
}

/// Names the processes of this host that are `holding` something of a volume's dead mounts.
pub fn holders(cluster: &Folder, rack: RackId, volume: (&str, &str), holding: Holding) -> Vec<String> {
    let remains = remains(&cluster.mount_remains(rack, volume));
    remains
        .iter()
        .flat_map(|(_, it)| it.file_system.holders(it.site.folder.as_deref().map(Path::new), holding))
        .collect()
}

/// Fails if a change to a volume would make the answers stale that a dead mount of it gives to a process of this host.
pub fn refuse_held(cluster: &Folder, rack: RackId, volume: (&str, &str)) -> anyhow::Result<()> {
    let deadline = Instant::now() + HOLDER_WAIT;
    loop {
        let holders = holders(cluster, rack, volume, Holding::PagesOrFolders);
        if holders.is_empty() {
            return Ok(());
        }
        if Instant::now() > deadline {
            bail!(
                "these processes have a folder open or a file mapped on the last mount of {}, which would give them old \
                 data: {}; end them, or accept that with `fatewire volume mount --force`",
                volume.1,
                holders.join(", ")
            );
        }
        std::thread::sleep(HOLDER_WAIT / 40);
    }
}

/// Has [`refuse_held`] pass over the dead mounts of a volume from now on.
pub fn forget_held(cluster: &Folder, rack: RackId, volume: (&str, &str)) {
    remains(&cluster.mount_remains(rack, volume)).into_iter().for_each(|(path, _)| drop(fs::remove_file(path)));
}
