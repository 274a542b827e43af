//! Direct I/O on file systems that do not pin their buffers, such as NFS and CephFS.
//!
//! They hold a buffer's pages by plain references, which `UFFDIO_MOVE` cannot see, so a read could land in a page that
//! has been evicted. Nothing is evicted while any process of the task has such a descriptor.

use std::fs;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use fatewire_sys::kernel;
use fatewire_sys::ptrace::Tracee;

use super::calls::has;
use super::{Handled, Hitch, Tracer};

/// The file systems that are known to pin the buffers of direct I/O, and to mark them dirty after a read. Any other is assumed not to.
pub(super) const PINNING: &[&str] = &[
    "bcachefs", "btrfs", "devtmpfs", "erofs", "exfat", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "vfat",
    "xfs",
];
/// These pin from Linux 6.9.
const FUSE: &[&str] = &["fuse", "fuseblk", "virtiofs"];
/// The least time between two looks at all of the task's descriptors.
const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// Eviction goes on after this many scans in a row have found nothing. One scan can miss a descriptor that is being
/// passed from one process to another.
const CLEAN_SCANS: u8 = 2;

/// The scans that notice when such a descriptor has been closed, or has come by a way that is not watched.
#[derive(Default)]
pub(super) struct Scans {
    /// The scan under way, which says whether it found any and how long it took.
    running: Option<JoinHandle<(bool, Duration)>>,
    due: Option<Instant>,
    clean_in_a_row: u8,
    /// Whether a ring has registered files. They stay open without a descriptor, so no scan can show that none is left.
    pub may_miss_files: bool,
}

impl Tracer {
    /// Stops eviction if the descriptor, which has or is about to get `O_DIRECT`, is on such a file system.
    pub(super) fn check_direct_descriptor(&mut self, id: Tracee, fd: u64) -> Handled {
        self.bar_shared(super::shmem::Reason::DirectIo)?;
        if pins_buffers(id, &fd.to_string()) { Ok(()) } else { self.bar_and_await_evictions() }
    }

    /// The same for every descriptor of a thread that may have just received some.
    pub(super) fn check_all_descriptors(&mut self, id: Tracee) -> Handled {
        if has_unpinned_direct_descriptor(id) { self.bar_and_await_evictions() } else { Ok(()) }
    }

    fn bar_and_await_evictions(&mut self) -> Handled {
        self.bar_eviction();
        if self.images.values().any(|image| image.space.table().census().moving > 0) {
            Err(Hitch::Wait)
        } else {
            Ok(())
        }
    }

    /// The same for a descriptor that has just been opened, perhaps without that flag.
    pub(super) fn check_opened_descriptor(&mut self, id: Tracee, fd: u64) -> Handled {
        if is_direct(id, &fd.to_string()) { self.check_direct_descriptor(id, fd) } else { Ok(()) }
    }

    /// Looks at the descriptors of a process that has had no page evicted yet.
    pub(super) fn check_inherited_descriptors(&mut self, id: Tracee) {
        if has_unpinned_direct_descriptor(id) {
            self.bar_eviction();
        }
    }

    fn bar_eviction(&mut self) {
        self.pager.eviction_barred.store(true, SeqCst);
        self.direct_scans.clean_in_a_row = 0;
    }

    /// Starts or collects a scan. It runs on a thread of its own, since a task may have a million descriptors.
    pub(super) fn scan_descriptors(&mut self) {
        let scans = &mut self.direct_scans;
        if let Some(scan) = scans.running.take_if(|scan| scan.is_finished()) {
            let (found, took) = scan.join().unwrap_or((true, Duration::ZERO));
            scans.due = Some(Instant::now() + SCAN_INTERVAL.max(200 * took));
            scans.clean_in_a_row = scans.clean_in_a_row.saturating_add(1);
            if found {
                self.bar_eviction();
            } else if scans.clean_in_a_row > CLEAN_SCANS && !scans.may_miss_files {
                self.pager.eviction_barred.store(false, SeqCst);
            }
        } else if scans.running.is_none()
            && (self.pager.eviction_barred.load(SeqCst) || self.pager.budget.has_evicted())
            && scans.due.is_none_or(|due| due <= Instant::now())
        {
            let leaders = self.tenant_threads().filter(|(_, thread)| thread.leads_process);
            let processes: Vec<Tracee> = leaders.map(|(id, _)| *id).collect();
            let scan = move || {
                let began = Instant::now();
                (processes.into_iter().any(has_unpinned_direct_descriptor), began.elapsed())
            };
            self.direct_scans.due = Some(Instant::now() + SCAN_INTERVAL);
            self.direct_scans.running = std::thread::Builder::new().name("descriptors".into()).spawn(scan).ok();
        }
    }
}

/// A number in a descriptor's `fdinfo`, which the kernel answers without asking the file system.
fn descriptor_field(id: Tracee, fd: &str, label: &str, radix: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{}/fdinfo/{fd}", id.0)).ok()?;
    u64::from_str_radix(text.lines().find_map(|line| line.strip_prefix(label))?.trim(), radix).ok()
}

pub(super) fn is_direct(id: Tracee, fd: &str) -> bool {
    descriptor_field(id, fd, "flags:", 8).is_some_and(|flags| has(flags, libc::O_DIRECT))
}

fn has_unpinned_direct_descriptor(id: Tracee) -> bool {
    let entries = fs::read_dir(format!("/proc/{}/fdinfo", id.0)).into_iter().flatten().flatten();
    entries
        .filter_map(|entry| entry.file_name().into_string().ok())
        .any(|fd| is_direct(id, &fd) && !pins_buffers(id, &fd))
}

fn pins_buffers(id: Tracee, fd: &str) -> bool {
    // On a pipe the flag only keeps packets apart. A descriptor that is not open does no I/O.
    match fs::read_link(format!("/proc/{}/fd/{fd}", id.0)) {
        Ok(path) if path.is_relative() => return true,
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return true,
        _ => {}
    }
    let Some(kind) = file_system_of(id, fd) else { return false };
    PINNING.contains(&&*kind) || (FUSE.contains(&&*kind) && kernel::is_at_least((6, 9)))
}

/// The type of the file system that a descriptor is on, if that is mounted where its process can see it.
pub(super) fn file_system_of(id: Tracee, fd: &str) -> Option<String> {
    let mount = descriptor_field(id, fd, "mnt_id:", 10)?;
    let mounts = fs::read(format!("/proc/{}/mountinfo", id.0)).ok()?;
    file_system(&String::from_utf8_lossy(&mounts), mount).map(String::from)
}

/// The type of a mount's file system, without its subtype.
fn file_system(mount_info: &str, mount: u64) -> Option<&str> {
    let line = mount_info.lines().find(|line| line.split(' ').next().and_then(|id| id.parse().ok()) == Some(mount))?;
    line.split_once(" - ")?.1.split([' ', '.']).next()
}

#[cfg(test)]
mod tests {
    use super::file_system;

    #[test]
    fn a_mount_is_found_by_its_whole_number() {
        let mounts = "31 1 8:1 / / rw shared:1 - ext4 /dev/vda rw\n\
                      3 31 0:50 / /a\\040-\\040b rw - nfs4 server:/ rw\n\
                      310 31 0:51 / /c rw master:2 - fuse.sshfs host: rw\n";
        let found = [31, 3, 310, 1].map(|mount| file_system(mounts, mount));
        assert_eq!(found, [Some("ext4"), Some("nfs4"), Some("fuse"), None]);
    }
}
