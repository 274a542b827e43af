//! Finds the processes that a file system still answers from its cache after it has been shut down.

use fatewire_sys::mount::device_number;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use rustix::fs::{AtFlags, CWD, FileType, OFlags, StatxFlags, major, minor, statx};

/// What makes a process a holder.
#[derive(Clone, Copy, PartialEq)]
pub enum Holding {
    /// It has mapped a file.
    Pages,
    /// It has mapped a file, works in a folder, or has one open or as its root.
    PagesOrFolders,
}

/// Names each process that is `holding` something of `device`.
pub(crate) fn of(device: u64, holding: Holding) -> Vec<String> {
    let holds = |id: &Tid| holding == Holding::PagesOrFolders && has_folder(*id, device) || has_mapping(*id, device);
    let holders = proc::processes().map(proc::live_thread).filter(holds);
    holders.map(|id| format!("{} ({})", id.0, proc::name(id))).collect()
}

fn has_mapping(id: Tid, device: u64) -> bool {
    let name = format!("{:02x}:{:02x}", major(device), minor(device));
    let maps = std::fs::read(format!("/proc/{}/maps", id.0)).unwrap_or_default();
    String::from_utf8_lossy(&maps).lines().any(|line| line.split(' ').nth(3) == Some(&name))
}

fn has_folder(id: Tid, device: u64) -> bool {
    let is_folder = |entry: &str| {
        let path = format!("/proc/{}/{entry}", id.0);
        device_number(&path).is_ok_and(|it| it == device)
            && statx(CWD, &path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)
                .is_ok_and(|it| FileType::from_raw_mode(it.stx_mode.into()).is_dir())
    };
    // A `run` process and a mount's guard have descriptors that they look nothing up through.
    let is_open = |fd: &str| {
        proc::descriptor_field(id, fd, "flags:", 8).is_some_and(|it| it & u64::from(OFlags::PATH.bits()) == 0)
    };
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", id.0)).into_iter().flatten().flatten();
    let mut descriptors = descriptors.filter_map(|it| it.file_name().into_string().ok());
    is_folder("cwd") || is_folder("root") || descriptors.any(|fd| is_folder(&format!("fd/{fd}")) && is_open(&fd))
}
