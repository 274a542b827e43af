//! Stops eviction while the task could be doing direct I/O on a file system that does not pin its buffers, such as NFS
//! or CephFS.
//!
//! Those file systems hold a buffer's pages by plain references, which `UFFDIO_MOVE` does not notice. A read could then
//! land in a page that has been evicted, and be lost. So nothing is evicted while any process of the task has such a
//! descriptor, could get one without the tracer seeing it, or may still have a read in progress on one that it has
//! closed.

use std::fs;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use fatewire_paging::Pager;
use fatewire_sys::kernel;
use fatewire_sys::proc::{self, descriptor_field};
use fatewire_sys::thread::Tid;
use foldhash::HashSet;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, makedev, statx};
use rustix::time::{ClockId, clock_gettime};

use super::references::{Held, Holders};
use crate::calls::inspect::{Mounts, descriptors, file_system_of, may_inspect};
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::passing::may_pass_descriptors;
use crate::calls::registers::has;
use crate::trace::census::Census;
use crate::trace::notices::Notices;

/// The file systems that are known to pin the buffers of direct I/O, and to mark them dirty after a read. Any other is assumed not to.
const PINNING: &[&str] = &[
    "bcachefs", "btrfs", "devtmpfs", "erofs", "exfat", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "vfat",
    "xfs",
];
/// The FUSE file systems, which pin their buffers from Linux 6.9 on.
const FUSE: &[&str] = &["fuse", "fuseblk", "virtiofs"];
/// The shortest time between two scans of all the task's descriptors.
const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A pager rests only if a scan takes less processor time than this, since the program waits for one when it wakes.
const QUICK_SCAN: Duration = Duration::from_millis(5);
/// Eviction resumes after more than this many consecutive scans have found nothing. A single scan can miss a descriptor
/// that is in transit between two processes.
pub(super) const CLEAN_SCANS: u8 = 2;

/// A file's device and inode numbers.
type FileId = (u64, u64);

/// Why a page could be written without a pin.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Risk {
    /// A descriptor could arrive unseen.
    Arrival,
    /// A direct read could begin, or may be under way.
    Read,
}

/// The state of the periodic descriptor scans. They detect that a risk has ended, or that one has arisen by a route
/// that is not traced.
#[derive(Default)]
pub struct Scans {
    /// Whether received descriptors are checked. See [`super::arrivals`].
    pub watches_arrivals: bool,
    /// The scan in progress, if there is one.
    running: Option<JoinHandle<Findings>>,
    due: Option<Instant>,
    is_slow: bool,
    clean_in_a_row: u8,
    /// [`fatewire_paging::inhibit::Inhibitor::times_set`] when the current run of clean scans began.
    times_set: u64,
    /// Files whose open file description a process outside the task may share. That process could set `O_DIRECT` on it
    /// unseen.
    shared: HashSet<FileId>,
    may_have_read: bool,
    /// Whether the task has created an AIO context. No scan can show that asynchronous reads have finished.
    pub has_aio: bool,
    /// Whether the task has created an io_uring, which can also open and receive descriptors unseen.
    pub has_ring: bool,
    /// Whether a process has sought in the `pagemap` of a paged one.
    pub has_sought: bool,
    /// Whether a non-dumpable process, which scans cannot inspect, may have a risky descriptor.
    has_hidden: bool,
    pub(super) held: Held,
}

/// The result of a scan.
#[derive(Default)]
struct Findings {
    risk: Option<Risk>,
    holders: Holders,
    took: Duration,
}

impl Risk {
    fn explanation(self) -> &'static str {
        match self {
            Self::Arrival => {
                "a network file system was loaded after it began, and it has a Unix socket by which a descriptor for \
                 direct I/O could arrive; start the task again"
            }
            Self::Read => {
                "a direct read on a network file system could be lost; do without O_DIRECT there, and have the program \
                 open such files itself"
            }
        }
    }
}

/// What a scan needs to know, apart from a descriptor's own flags, to decide whether it is a risk.
struct Search {
    shared: HashSet<FileId>,
    /// Whether the kernel has loaded such a file system since the task started, so that its sends have not been watched.
    is_late: bool,
}

impl Search {
    fn in_process(&self, id: Tid) -> Option<Risk> {
        let is_reading = self.is_late && network_files(id).next().is_some();
        descriptors(id).filter_map(|fd| self.in_descriptor(id, &fd)).chain(is_reading.then_some(Risk::Read)).max()
    }

    fn in_descriptor(&self, id: Tid, fd: &str) -> Option<Risk> {
        // The flag is read again, because the mount of a descriptor that has gone meanwhile cannot be found.
        if (is_direct(id, fd) && !pins_buffers(id, fd) && is_direct(id, fd))
            || (!self.shared.is_empty() && readable_file(id, fd).is_some_and(|file| self.shared.contains(&file)))
        {
            return Some(Risk::Read);
        }
        let link = self.is_late.then(|| fs::read_link(format!("/proc/{}/fd/{fd}", id.0)).ok())??;
        (link.to_str()?.starts_with("socket:") && may_pass_descriptors(id, fd.parse().ok()?)).then_some(Risk::Arrival)
    }
}

/// The files that a thread can read, and that may be on a file system which does not pin.
fn network_files(id: Tid) -> impl Iterator<Item = FileId> {
    let mounts = Mounts::around(id);
    descriptors(id).filter_map(move |fd| {
        let file = readable_file(id, &fd)?;
        // The kernel's own mounts are never listed. They have namespaces and memfds.
        let path = fs::read_link(format!("/proc/{}/fd/{fd}", id.0)).ok()?;
        let is_internal = path.is_relative() || path.to_string_lossy().starts_with("/memfd:");
        (!is_internal && mounts.may_be_unpinned(file.0, descriptor_field(id, &fd, "mnt_id:", 10)?)).then_some(file)
    })
}

/// The regular file that a descriptor can read.
fn readable_file(id: Tid, fd: &str) -> Option<FileId> {
    descriptor_field(id, fd, "flags:", 8).filter(|flags| !has(*flags, libc::O_WRONLY | libc::O_PATH))?;
    let wanted = StatxFlags::TYPE | StatxFlags::INO;
    let file = statx(CWD, format!("/proc/{}/fd/{fd}", id.0), AtFlags::STATX_DONT_SYNC, wanted).ok()?;
    let is_regular = FileType::from_raw_mode(file.stx_mode.into()) == FileType::RegularFile;
    is_regular.then(|| (makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino))
}

/// Whether any thread of the process is blocked on storage in a read. Another thread may have closed that read's
/// descriptor, which hides it from a scan.
fn waits_in_read(process: Tid) -> bool {
    const READS: [i64; 5] = [libc::SYS_read, libc::SYS_readv, libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2];
    let call = |id| proc::read(id, "syscall").ok()?.split(' ').next()?.parse().ok();
    proc::threads(process)
        .into_iter()
        .any(|id| proc::state(id) == Some('D') && call(id).is_some_and(|it| READS.contains(&it)))
}

fn is_direct(id: Tid, fd: &str) -> bool {
    descriptor_field(id, fd, "flags:", 8).is_some_and(|flags| has(flags, libc::O_DIRECT))
}

fn pins_buffers(id: Tid, fd: &str) -> bool {
    // A relative link is a pipe or the like, on which `O_DIRECT` only selects packet mode. A descriptor that is not
    // open does no I/O.
    match fs::read_link(format!("/proc/{}/fd/{fd}", id.0)) {
        Ok(path) if path.is_relative() => return true,
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return true,
        _ => {}
    }
    let Some(kind) = file_system_of(id, fd) else { return false };
    PINNING.contains(&&*kind) || (FUSE.contains(&&*kind) && kernel::is_at_least((6, 9)))
}

impl Scans {
    pub fn new(watches_arrivals: bool) -> Self {
        Self { watches_arrivals, ..Self::default() }
    }

    /// Stops eviction if `fd`, which has or is about to get `O_DIRECT`, is on a file system that does not pin its
    /// buffers.
    pub fn check_direct_descriptor(&mut self, pager: &Pager, id: Tid, fd: u64) -> Handled {
        if pins_buffers(id, &fd.to_string()) { Ok(()) } else { self.inhibit_and_await_evictions(pager, Risk::Read) }
    }

    /// Checks a descriptor that has just been opened, with or without `O_DIRECT`.
    pub fn check_opened_descriptor(&mut self, census: &mut Census, pager: &Pager, id: Tid, fd: u64) -> Handled {
        self.check_new_writers(census, id, &[fd])?;
        if is_direct(id, &fd.to_string()) {
            self.check_direct_descriptor(pager, id, fd)
        } else {
            self.check_hidden(census, pager, id)
        }
    }

    /// Checks every descriptor of a thread that may just have got some from outside the task.
    pub fn check_foreign_descriptors(&mut self, census: &mut Census, pager: &Pager, id: Tid) -> Handled {
        if self.watches_arrivals {
            self.shared.extend(network_files(id));
        }
        self.check_writers(census, id)?;
        self.check_all_descriptors(census, pager, id)
    }

    /// Checks every descriptor of a thread that may have opened some without being traced.
    pub fn check_all_descriptors(&mut self, census: &mut Census, pager: &Pager, id: Tid) -> Handled {
        match self.search(pager).in_process(id) {
            Some(risk) => self.inhibit_and_await_evictions(pager, risk),
            None => self.check_hidden(census, pager, id),
        }
    }

    /// Deals with the entry to a call that makes a Unix socket.
    pub fn check_new_socket(&mut self, pager: &Pager) -> Handled {
        if pager.inhibitor.has_late_load() { self.inhibit_and_await_evictions(pager, Risk::Arrival) } else { Ok(()) }
    }

    /// Takes note that the task is about to make a ring.
    pub fn check_new_ring(&mut self, pager: &Pager) -> Handled {
        self.has_ring = true;
        self.check_new_socket(pager)
    }

    /// Stops eviction for good if a paged process is non-dumpable, so that its descriptors cannot be checked, and the
    /// host has a file system that does not pin.
    fn check_hidden(&mut self, census: &mut Census, pager: &Pager, id: Tid) -> Handled {
        let may_be_mounted = self.watches_arrivals || pager.inhibitor.has_late_load();
        if !may_be_mounted || census.image(id).is_none() || may_inspect(id) || proc::is_dying(id) {
            return Ok(());
        }
        self.has_hidden = true;
        self.inhibit_and_await_evictions(pager, Risk::Read)
    }

    fn inhibit_and_await_evictions(&mut self, pager: &Pager, risk: Risk) -> Handled {
        pager.inhibitor.set();
        self.may_have_read |= risk == Risk::Read;
        if pager.is_evicting() { Err(Unhandled::Wait) } else { Ok(()) }
    }

    fn search(&self, pager: &Pager) -> Search {
        Search { shared: self.shared.clone(), is_late: pager.inhibitor.has_late_load() }
    }

    /// Starts a descriptor scan if one is due, or collects its result. Scans run on their own thread, because a task
    /// may have a million descriptors.
    pub fn scan_descriptors(&mut self, census: &Census, pager: &Pager, notices: &mut Notices) {
        let times_set = pager.inhibitor.times_set();
        if let Some(scan) = self.running.take_if(|scan| scan.is_finished()) {
            self.follow_findings(
                census,
                pager,
                notices,
                scan.join().unwrap_or(Findings { risk: Some(Risk::Read), ..Findings::default() }),
            );
        } else if self.running.is_none()
            && (times_set > 0 || !self.held.is_empty() || (pager.ledger.budget.has_evicted() && !pager.is_resting()))
            && self.due.is_none_or(|due| due <= Instant::now())
        {
            if std::mem::replace(&mut self.times_set, times_set) != times_set {
                self.clean_in_a_row = 0;
            }
            let may_be_reading = times_set > 0 && self.may_have_read;
            let scan = self.prepare_scan(census, pager, may_be_reading);
            self.due = Some(Instant::now() + SCAN_INTERVAL);
            self.running = std::thread::Builder::new().name("descriptors".into()).spawn(scan).ok();
        }
    }

    /// Whether scans may cease for as long as nothing is evicted.
    pub fn are_scans_settled(&self, pager: &Pager) -> bool {
        self.running.is_none() && !self.is_slow && self.held.is_empty() && pager.inhibitor.times_set() == 0
    }

    /// Makes up for the scans that have been left out since [`Scans::are_scans_settled`].
    pub fn scan_at_once(&mut self, census: &Census, pager: &Pager, notices: &mut Notices) {
        if pager.ledger.budget.has_evicted() && self.are_scans_settled(pager) {
            self.follow_findings(census, pager, notices, self.prepare_scan(census, pager, false)());
        }
    }

    fn prepare_scan(&self, census: &Census, pager: &Pager, may_be_reading: bool) -> impl FnOnce() -> Findings + use<> {
        let (processes, search): (Vec<Tid>, _) = (census.processes().collect(), self.search(pager));
        let has_sought = self.has_sought;
        move || {
            let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            let reading = |id| (may_be_reading && waits_in_read(id)).then_some(Risk::Read);
            let (before, mut found) = (spent(), Findings::default());
            for (id, thread) in processes.into_iter().map(|id| (id, proc::live_thread(id))) {
                found.risk = found.risk.max(search.in_process(thread)).max(reading(id));
                found.holders.look_at(id, thread, has_sought);
            }
            Findings { took: spent() - before, ..found }
        }
    }

    fn follow_findings(
        &mut self,
        census: &Census,
        pager: &Pager,
        notices: &mut Notices,
        Findings { risk, holders, took }: Findings,
    ) {
        self.due = Some(Instant::now() + SCAN_INTERVAL.max(200 * took));
        self.is_slow = took > QUICK_SCAN;
        self.follow_scan(pager, notices, risk);
        self.follow_writers(census, pager, notices, &holders);
    }

    fn follow_scan(&mut self, pager: &Pager, notices: &mut Notices, found: Option<Risk>) {
        let inhibitor = &pager.inhibitor;
        // A ring may have opened such a file and closed it again between two scans.
        self.may_have_read |= self.has_ring && inhibitor.has_late_load();
        let lasts = self.has_hidden || (self.may_have_read && (self.has_aio || self.has_ring));
        let Some(risk) = found.or((lasts && inhibitor.times_set() > 0).then_some(Risk::Read)) else {
            self.clean_in_a_row = self.clean_in_a_row.saturating_add(1);
            if self.clean_in_a_row > CLEAN_SCANS && inhibitor.clear(self.times_set) {
                self.may_have_read = false;
                self.times_set = 0;
                self.clean_in_a_row = 0;
            }
            return;
        };
        // No system call is waiting here, so there is no need to wait for the evictions in progress.
        let _ = self.inhibit_and_await_evictions(pager, risk);
        if pager.ledger.budget.pinned() > 0 {
            notices.say_once(risk.explanation().into(), "its memory stays local, past the cap, since ");
        }
    }
}
