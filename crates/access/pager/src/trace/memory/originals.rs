//! The files behind [relocated tables](super::tables).

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Weak};

use fatewire_sys::proc::{self, RelocatedTable};
use fatewire_sys::thread::Tid;
use foldhash::HashMap;
use rustix::fs::{Mode, OFlags, ResolveFlags, open, openat2};

/// The most files that the pager keeps open for copies.
const FILES_MAX: usize = 48;

/// The file systems that a fault server may read, since they wait for no process and no network.
const LOCAL: [&str; 10] = ["ext4", "ext3", "xfs", "btrfs", "f2fs", "zfs", "erofs", "squashfs", "tmpfs", "overlay"];

/// The files behind the task's copies, by device and inode.
#[derive(Default)]
pub struct Originals(HashMap<(u64, u64), Weak<File>>);

/// A table that is to be copied.
#[derive(Clone)]
pub struct Wanted {
    pub table: RelocatedTable,
    pub(super) file: Arc<File>,
}

impl Originals {
    pub(super) fn of(&mut self, id: Tid, table: &RelocatedTable) -> Option<Arc<File>> {
        self.0.retain(|_, file| file.strong_count() > 0);
        let file = open_original(id, table)?;
        // The numbers in `maps` are not unique across a btrfs's subvolumes or an overlay's layers. Those of `stat` are.
        let key = file.metadata().map(|it| (it.dev(), it.ino())).ok()?;
        self.0.get(&key).and_then(Weak::upgrade).or_else(|| {
            let file = Arc::new((self.0.len() < FILES_MAX).then_some(file)?);
            self.0.insert(key, Arc::downgrade(&file));
            Some(file)
        })
    }
}

/// Opens a table's file by its path, without waiting for any file system on the way.
pub fn open_original(id: Tid, table: &RelocatedTable) -> Option<File> {
    let root = open(format!("/proc/{}/root", id.0), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let how = ResolveFlags::CACHED | ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS;
    // A mount anywhere on the host makes such a look-up give up.
    let found =
        (0..4).find_map(|_| openat2(&root, &table.path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), how).ok())?;
    let (device, kind) = proc::mount_of(id, &found)?;
    let found = (device == table.file.0 && LOCAL.contains(&&*kind)).then(|| File::from(found))?;
    found.metadata().ok().filter(|it| it.is_file() && it.ino() == table.file.1)?;
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&found));
    open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok().map(File::from)
}
