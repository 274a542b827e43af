//! Finding the programs that use a mounted file system, and making them wait.
//!
//! With fanotify's permission events, the kernel asks this process before each `open` on the file system. A program
//! under `fatewire run` is recognised by its pager, which is the `run` process. Its first `open` waits until the
//! caller has recorded that the task depends on the mount. Every other `open` is allowed at once, unless
//! the watcher is paused.

use crate::{Error, mount_table};
use fatewire_gate::Pagers;
use fatewire_sys::fanotify::{self, Event};
use fatewire_sys::mount::device_number;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags, Response};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use std::collections::HashMap;
use std::ffi::CStr;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io, thread};

/// Adds or removes the exemption of reads. The kernel decides when a file is opened whether its reads can be watched, so
/// they always are, and are exempt except during a pause.
const EXEMPTION: MarkFlags = MarkFlags::FAN_MARK_FILESYSTEM
    .union(MarkFlags::FAN_MARK_IGNORED_MASK)
    .union(MarkFlags::FAN_MARK_IGNORED_SURV_MODIFY);

/// If events wait this long without any being read, another thread starts to read them.
const STALL: Duration = Duration::from_millis(10);

/// A `run` process has this name while it opens a file on its program's behalf.
const USER_NAME: &CStr = c"fatewire-user";

/// Makes the task of this `run` process depend on the mounts of the files that its program will inherit, and on
/// those of `folders`. Call it on the main thread. `before_open` must get the process ready for a mount's note.
pub fn use_inherited(
    folders: impl Iterator<Item = std::path::PathBuf>,
    before_open: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let name = rustix::thread::name()?;
    rustix::thread::set_name(USER_NAME)?;
    let descriptors: Vec<_> = fs::read_dir("/proc/self/fd")?.flatten().map(|it| it.path()).collect();
    // `run` has no file of its own on a volume.
    let files = descriptors.into_iter().filter(|path| device_number(path).is_ok_and(mount_table::is_volume));
    for path in files.chain(folders) {
        // The file is opened again only to be seen. One that its user may neither read nor write is not recorded.
        if fs::metadata(&path).is_ok_and(|it| it.is_file() || it.is_dir()) {
            before_open()?;
            let open = |access| rustix::fs::open(&path, access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
            let _ = open(OFlags::RDONLY).or_else(|_| open(OFlags::WRONLY));
        }
    }
    Ok(rustix::thread::set_name(&name)?)
}

/// Receives and answers the fanotify permission events of one file system.
///
/// For each event the kernel also opens the file for the watching process, which may read from the device. To avoid a
/// deadlock, the watcher must not live in the process that serves the device.
#[derive(Debug)]
pub struct OpenWatcher {
    group: Fanotify,
    device: u64,
    report: fn(u32, u64),
    /// The calls that wait for the end of a pause. It is `None` while there is no pause.
    held: Mutex<Option<Vec<Event>>>,
    /// The pagers seen so far, keyed by the ids of the threads that follow their programs.
    pagers: Mutex<HashMap<u32, Pager>>,
    gates: Mutex<Pagers>,
}

#[derive(Debug)]
struct Pager {
    pid: u32,
    /// A pidfd, which tells this pager apart from a later process with the same id.
    process: OwnedFd,
    /// The opens that wait for [`OpenWatcher::answer`]. It is `None` once the pager has been accepted.
    waiting: Option<Vec<Event>>,
}

impl Pager {
    fn find(thread: u32) -> Option<Self> {
        let pid = status_field(&status(thread), "Tgid:")?;
        let process = pidfd_open(Pid::from_raw(pid.cast_signed())?, PidfdFlags::empty()).ok()?;
        Some(Self { pid, process, waiting: Some(Vec::new()) })
    }

    /// Whether the entry must be kept: the pager is still running, or some opens still wait for its answer.
    fn is_current(&self) -> bool {
        self.waiting.is_some()
            || poll(&mut [PollFd::new(&self.process, PollFlags::IN)], Some(&Timespec::default())) != Ok(1)
    }
}

fn status(pid: u32) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/status")).unwrap_or_default()).into_owned()
}

fn status_field(status: &str, name: &str) -> Option<u32> {
    status.lines().find_map(|line| line.strip_prefix(name))?.trim().parse().ok()
}

impl OpenWatcher {
    /// Makes every open on the file system of `root` wait for [`OpenWatcher::serve`]. `report` is called with the process
    /// id of each new pager and the device number. The caller must then call [`OpenWatcher::answer`] with that id.
    pub fn watch(root: BorrowedFd<'_>, report: fn(u32, u64)) -> Result<Self, Error> {
        let watch = || {
            let flags = InitFlags::FAN_CLASS_CONTENT | InitFlags::FAN_CLOEXEC | InitFlags::FAN_UNLIMITED_QUEUE;
            let group = Fanotify::init(flags | InitFlags::FAN_REPORT_TID, EventFFlags::O_CLOEXEC)?;
            let calls = MaskFlags::FAN_OPEN_PERM | MaskFlags::FAN_ACCESS_PERM | MaskFlags::FAN_ONDIR;
            group.mark(MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_FILESYSTEM, calls, root, Some("."))?;
            group.mark(MarkFlags::FAN_MARK_ADD | EXEMPTION, MaskFlags::FAN_ACCESS_PERM, root, Some("."))?;
            let device = rustix::fs::fstat(root)?.st_dev;
            let (held, pagers, gates) = Default::default();
            Ok(Self { group, device, report, held, pagers, gates })
        };
        watch().map_err(Error::Watch)
    }

    /// Handles permission events for ever.
    ///
    /// If a process holds a lease on an event's file, reading the event waits until that is given up. The holder may
    /// first need to open other files, so further threads take over meanwhile.
    pub fn serve(&self) -> ! {
        let handled = AtomicU64::new(0);
        let handle_next = || {
            // After an error the kernel has denied that one call itself.
            let _ = fanotify::read(&self.group).map(|call| self.admit(call));
            handled.fetch_add(1, Relaxed);
        };
        let has_events = || rustix::io::ioctl_fionread(&self.group).is_ok_and(|bytes| bytes > 0);
        thread::scope(|scope| {
            scope.spawn(|| {
                loop {
                    handle_next();
                }
            });
            loop {
                let _ = poll(&mut [PollFd::new(&self.group, PollFlags::IN)], None);
                let before = handled.load(Relaxed);
                thread::sleep(STALL);
                if has_events() && handled.load(Relaxed) == before {
                    let _ = thread::Builder::new().spawn_scoped(scope, || {
                        while has_events() {
                            handle_next();
                        }
                    });
                }
            }
        })
    }

    /// Begins or ends a pause, in which the opens and reads of other processes wait.
    pub fn set_paused(&self, paused: bool) {
        let mut held = self.held.lock().unwrap_or_else(PoisonError::into_inner);
        if held.is_some() == paused {
            return;
        }
        let released = std::mem::replace(&mut *held, paused.then(Vec::new));
        drop(held);
        // The mark can be named only through a path. If none leads to the file system, only opens wait.
        if let Some(root) = mount_table::find_root(self.device) {
            let change = if paused { MarkFlags::FAN_MARK_REMOVE } else { MarkFlags::FAN_MARK_ADD };
            let _ = self.group.mark(change | EXEMPTION, MaskFlags::FAN_ACCESS_PERM, root, Some("."));
        }
        for call in released.into_iter().flatten() {
            self.admit(call);
        }
    }

    fn admit(&self, call: Event) {
        if proc::is_thread_of(Tid(call.thread.cast_signed()), Tid(std::process::id().cast_signed())) {
            return self.respond(call, Response::FAN_ALLOW);
        }
        if let Some(held) = &mut *self.held.lock().unwrap_or_else(PoisonError::into_inner) {
            return held.push(call);
        }
        if !call.is_open {
            self.respond(call, Response::FAN_ALLOW);
        } else if let Some(new_pager) = self.screen(call) {
            (self.report)(new_pager, self.device);
        }
    }

    /// The thread that follows an opener, if any does.
    fn pager_of(&self, opener: u32) -> Option<u32> {
        let status = status(opener);
        if status.strip_prefix("Name:\t").is_some_and(|rest| rest.as_bytes().starts_with(USER_NAME.to_bytes())) {
            return Some(opener);
        }
        // The gate comes first, since the tracer of one of its threads may be a debugger.
        let follower = |thread, status: &str| {
            let gated = self.gates.lock().unwrap_or_else(PoisonError::into_inner).of(thread);
            gated.or_else(|| status_field(status, "TracerPid:").filter(|it| *it != 0))
        };
        // Nothing follows an io_uring's worker, so its process's first thread stands for it.
        let first = status_field(&status, "Tgid:").filter(|first| *first != opener);
        follower(opener, &status).or_else(|| follower(first?, &self::status(first?)))
    }

    /// Allows an `open`, or queues it until its pager is accepted. Returns the pager's process id if it has not been
    /// seen before.
    fn screen(&self, open: Event) -> Option<u32> {
        let thread = self.pager_of(open.thread);
        let mut pagers = self.pagers.lock().unwrap_or_else(PoisonError::into_inner);
        let mut new = None;
        if let Some(thread) = thread.filter(|thread| !pagers.get(thread).is_some_and(Pager::is_current)) {
            pagers.retain(|_, pager| pager.is_current());
            if let Some(pager) = Pager::find(thread) {
                new = Some(pager.pid);
                pagers.insert(thread, pager);
            }
        }
        match thread.and_then(|thread| pagers.get_mut(&thread)?.waiting.as_mut()) {
            Some(waiting) => waiting.push(open),
            None => self.respond(open, Response::FAN_ALLOW),
        }
        new
    }

    /// Allows or denies the queued opens of the programs whose pager is process `pid`. A denied pager is forgotten, so
    /// its next `open` is reported again.
    pub fn answer(&self, pid: u32, accepted: bool) {
        let response = if accepted { Response::FAN_ALLOW } else { Response::FAN_DENY };
        self.pagers.lock().unwrap_or_else(PoisonError::into_inner).retain(|_, pager| {
            let Some(waiting) = pager.waiting.take_if(|_| pager.pid == pid) else { return true };
            for open in waiting {
                self.respond(open, response);
            }
            accepted
        });
    }

    fn respond(&self, open: Event, response: Response) {
        let number = open.file.as_raw_fd();
        // The event's descriptor is closed before the response is sent, since it could otherwise make the opener's next
        // `umount` fail as busy. If a newer event reuses the descriptor's number meanwhile, the kernel applies the
        // response to the older event, which is the right one.
        drop(open);
        let _ = rustix::io::write(&self.group, [number.to_ne_bytes(), response.bits().to_ne_bytes()].as_flattened());
    }
}
