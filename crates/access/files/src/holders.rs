//! Finds the processes that a file system still answers from its cache after it has been shut down.

use crate::mount_table::Mount;
use fatewire_sys::mount::device_number;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use rustix::fs::{AtFlags, CWD, FileType, OFlags, StatxFlags, major, minor, statx};
use std::collections::{BTreeSet, HashMap};
use std::path::Path;

/// What makes a process a holder.
#[derive(Clone, Copy, PartialEq)]
pub enum Holding {
    /// It has mapped a file.
    Pages,
    /// It has mapped a file, works in a folder, or has one open or as its root.
    PagesOrFolders,
}

/// Names each process or overlay that is `holding` something of `device`, which was mounted on `folder`.
pub(crate) fn of(device: u64, folder: Option<&Path>, holding: Holding) -> Vec<String> {
    let mut overlays = HashMap::new();
    let mut in_the_way = BTreeSet::new();
    let holds = |id: &Tid| {
        // An overlay's files have a device number of its own.
        let view = ["ns/mnt", "root"].map(|entry| std::fs::read_link(format!("/proc/{}/{entry}", id.0)).ok());
        let overlays = overlays.entry(view).or_insert_with(|| overlays_on(*id, folder));
        in_the_way.extend(overlays.iter().map(|it| format!("the overlay on {:?}", it.path)));
        let devices = Vec::from_iter(overlays.iter().map(|it| it.device).chain([device]));
        holding == Holding::PagesOrFolders && has_folder(*id, device) || has_mapping(*id, &devices)
    };
    let holders = proc::processes().map(proc::live_thread).filter(holds);
    let holders = Vec::from_iter(holders.map(|id| format!("{} ({})", id.0, proc::name(id))));
    holders.into_iter().chain(in_the_way.into_iter().filter(|_| holding == Holding::PagesOrFolders)).collect()
}

/// A thread's overlays that name a layer in `folder`.
fn overlays_on(id: Tid, folder: Option<&Path>) -> Vec<Mount> {
    let is_on_it = |it: &Mount| it.layers.iter().any(|layer| folder.is_some_and(|folder| layer.starts_with(folder)));
    Mount::list_of(id.0).unwrap_or_default().into_iter().filter(is_on_it).collect()
}

fn has_mapping(id: Tid, devices: &[u64]) -> bool {
    let names = Vec::from_iter(devices.iter().map(|it| format!("{:02x}:{:02x}", major(*it), minor(*it))));
    let maps = std::fs::read(format!("/proc/{}/maps", id.0)).unwrap_or_default();
    String::from_utf8_lossy(&maps)
        .lines()
        .any(|line| line.split(' ').nth(3).is_some_and(|it| names.iter().any(|name| name == it)))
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
