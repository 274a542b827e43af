//! Looks at a process through `/proc`, without waiting for any file system.

use std::fs::{self, File};
use std::path::Path;

use fatewire_paging::abi::PAGE;
use fatewire_paging::inhibit::UNPINNED;
use fatewire_sys::page_map;
use fatewire_sys::proc::{self, descriptor_field};
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;

use super::registers::span;

pub fn may_inspect(id: Tid) -> bool {
    File::open(format!("/proc/{}/smaps", id.0)).is_ok()
}

/// Reads a word from a process that is not paged, unless the read could block on a file system.
pub fn read_if_present(id: Tid, address: u64) -> Option<u64> {
    span(address, 8).all(|page| page_map::has_local(id, page * PAGE)).then(|| id.read_word(address).ok())?
}

/// The id in the path of a descriptor's file, if that is a `/proc/PID/mem`.
pub fn memory_owner(id: Tid, fd: u64) -> Option<Tid> {
    owner_of(id, fd, "mem")
}

/// The same for a `/proc/PID/pagemap`.
pub fn page_map_owner(id: Tid, fd: u64) -> Option<Tid> {
    owner_of(id, fd, "pagemap")
}

/// The owners of the page maps that a thread has open, and could read from some offset other than zero.
pub fn sought_page_maps(id: Tid) -> impl Iterator<Item = Tid> {
    let is_sought = move |fd: &str| descriptor_field(id, fd, "pos:", 10) != Some(0);
    descriptors(id).filter_map(move |fd| page_map_owner(id, fd.parse().ok()?).filter(|_| is_sought(&fd)))
}

/// Whether a thread knows processes by the pager's ids.
pub fn shares_ids(id: Tid) -> bool {
    fs::read_link(format!("/proc/{}/ns/pid", id.0)).ok() == fs::read_link("/proc/self/ns/pid").ok()
}

fn owner_of(id: Tid, fd: u64, name: &str) -> Option<Tid> {
    let path = fs::read_link(format!("/proc/{}/fd/{fd}", id.0)).ok().filter(|path| path.ends_with(name))?;
    path.parent()?.file_name()?.to_str()?.parse().ok().map(Tid)
}

pub fn descriptors(id: Tid) -> impl Iterator<Item = String> {
    let entries = fs::read_dir(format!("/proc/{}/fdinfo", id.0)).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok())
}

/// The type of the file system that a descriptor is on, if that is mounted where its process can see it.
pub fn file_system_of(id: Tid, fd: &str) -> Option<String> {
    let mount = descriptor_field(id, fd, "mnt_id:", 10)?;
    let mounts = fs::read(format!("/proc/{}/mountinfo", id.0)).ok()?;
    file_system(&String::from_utf8_lossy(&mounts), mount).map(String::from)
}

/// The type of a mount's file system, without its subtype.
fn file_system(mount_info: &str, mount: u64) -> Option<&str> {
    let line = mount_info.lines().find(|line| line.split(' ').next().and_then(|id| id.parse().ok()) == Some(mount))?;
    kind_of(line)
}

fn kind_of(mount: &str) -> Option<&str> {
    mount.split_once(" - ")?.1.split([' ', '.']).next()
}

/// The mounts that a thread or the pager can see, as lines of `mountinfo`.
pub struct Mounts(String);

impl Mounts {
    pub fn around(id: Tid) -> Self {
        let read = |path: &str| fs::read(path).unwrap_or_default();
        let lines = [read("/proc/self/mountinfo"), read(&format!("/proc/{}/mountinfo", id.0))].concat();
        Self(String::from_utf8_lossy(&lines).into())
    }

    /// Whether a regular file on this device, and in this mount, may be on an [`UNPINNED`] file system. One from a mount that
    /// cannot be seen is, unless its device is a disk.
    pub fn may_be_unpinned(&self, device: u64, mount: u64) -> bool {
        let number = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        let on_device = self.0.lines().filter(|line| line.split(' ').nth(2) == Some(&number)).filter_map(kind_of);
        let kinds: Vec<_> = on_device.chain(file_system(&self.0, mount)).collect();
        kinds.iter().any(|kind| UNPINNED.contains(kind)) || (kinds.is_empty() && rustix::fs::major(device) == 0)
    }
}

/// Whether the process has a descriptor of any ring.
pub fn has_ring(id: Tid) -> bool {
    fs::read_dir(format!("/proc/{}/fd", id.0)).into_iter().flatten().flatten().any(|entry| is_ring(entry.path()))
}

pub fn is_ring(link: impl AsRef<Path>) -> bool {
    fs::read_link(link).is_ok_and(|name| name.as_os_str() == "anon_inode:[io_uring]")
}

/// Parses `/proc/PID/syscall`.
pub fn parse_call(text: &str) -> Option<[u64; 9]> {
    let mut words = text.split_whitespace();
    let number = words.next()?.parse().ok();
    let others = words.map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    std::iter::once(number).chain(others).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// Whether another tracer has a thread of this one's process.
pub fn is_debugged_elsewhere(id: Tid) -> bool {
    let own = rustix::thread::gettid().as_raw_pid();
    proc::threads(id).into_iter().any(|other| proc::tracer(other).is_some_and(|tracer| ![0, own].contains(&tracer)))
}

#[cfg(test)]
mod tests {
    use rustix::fs::makedev;

    use super::{Mounts, file_system};

    #[test]
    fn a_mount_is_found_by_its_whole_number() {
        let mounts = "31 1 8:1 / / rw shared:1 - ext4 /dev/vda rw\n\
                      3 31 0:50 / /a\\040-\\040b rw - nfs4 server:/ rw\n\
                      310 31 0:51 / /c rw master:2 - fuse.sshfs host: rw\n";
        let found = [31, 3, 310, 1].map(|mount| file_system(mounts, mount));
        assert_eq!(found, [Some("ext4"), Some("nfs4"), Some("fuse"), None]);
        let files = [(8, 1, 31), (0, 50, 9), (0, 51, 9), (0, 60, 31), (0, 60, 9), (8, 2, 9)];
        let found =
            files.map(|(major, minor, mount)| Mounts(mounts.into()).may_be_unpinned(makedev(major, minor), mount));
        assert_eq!(found, [false, true, false, false, true, false]);
    }
}
