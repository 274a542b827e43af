//! Finds the files in a tmpfs that a process is writing. They take memory, but count towards no process.

use crate::proc;
use crate::thread::Tid;
use rustix::fs::{AtFlags, CWD, FileType, Mode, StatxFlags, lstat, statvfs, statx};

/// How many of a process's descriptors are looked at, since a server may have tens of thousands.
const DESCRIPTORS_MAX: usize = 1024;

/// A file in a tmpfs that is open for writing.
#[derive(Clone, Copy, Debug)]
pub struct Written {
    /// The device numbers of its file system.
    pub device: (u32, u32),
    /// Its inode.
    pub inode: u64,
    /// The memory that it takes.
    pub bytes: u64,
    /// The memory that its whole file system takes.
    pub total_bytes: u64,
}

/// Those of `process`. No file system's server is asked.
pub fn written_by(process: Tid) -> Vec<Written> {
    let folder = format!("/proc/{}", proc::live_thread(process).0);
    let mounts = proc::mounts(&format!("{folder}/mountinfo"));
    let devices = Vec::from_iter(mounts.into_iter().filter(|it| it.fs_type == "tmpfs").map(|it| it.majmin));
    let look = |link: std::path::PathBuf| {
        // The mode of a descriptor's link says how it was opened.
        lstat(&link).ok().filter(|it| Mode::from_raw_mode(it.st_mode).contains(Mode::WUSR))?;
        let file = statx(CWD, &link, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).ok()?;
        let device @ (major, minor) = (file.stx_dev_major, file.stx_dev_minor);
        let is_regular = FileType::from_raw_mode(file.stx_mode.into()) == FileType::RegularFile;
        let whole = (is_regular && devices.contains(&format!("{major}:{minor}"))).then(|| statvfs(&link))?.ok()?;
        let total_bytes = (whole.f_blocks - whole.f_bfree) * whole.f_frsize;
        Some(Written { device, inode: file.stx_ino, bytes: file.stx_blocks * 512, total_bytes })
    };
    let links = std::fs::read_dir(format!("{folder}/fd")).into_iter().flatten().flatten();
    links.take(DESCRIPTORS_MAX).filter_map(|entry| look(entry.path())).collect()
}
