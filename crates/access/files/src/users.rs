//! Finding the programs that use a mounted file system.
//!
//! With fanotify's permission events, the kernel asks this process before each `open` on the file system. A program
//! under `fatewire run` is recognised by its tracer, which is the `run` process. Its first `open` waits until the
//! caller has recorded that the task depends on the mount. Every other `open` is allowed at once.

use crate::{Error, MountPoint};
use nix::errno::Errno;
use nix::sys::fanotify::{EventFFlags, Fanotify, FanotifyEvent, InitFlags, MarkFlags, MaskFlags, Response};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, PoisonError};

/// Receives and answers the fanotify permission events of one file system.
///
/// For each event the kernel also opens the file for the watching process, which may read from the device. To avoid a
/// deadlock, the watcher must not live in the process that serves the device.
#[derive(Debug)]
pub struct OpenWatcher {
    group: Fanotify,
    /// The tracers seen so far, keyed by the `TracerPid` of the programs that they trace.
    tracers: Mutex<HashMap<u32, Tracer>>,
}

#[derive(Debug)]
struct Tracer {
    pid: u32,
    /// A pidfd, which tells this tracer apart from a later process with the same id.
    process: OwnedFd,
    /// The opens that wait for [`OpenWatcher::answer`]. It is `None` once the tracer has been accepted.
    waiting: Option<Vec<FanotifyEvent>>,
}

impl Tracer {
    fn find(thread: u32) -> Option<Self> {
        let pid = status_field(thread, "Tgid:")?;
        let process = pidfd_open(Pid::from_raw(pid.cast_signed())?, PidfdFlags::empty()).ok()?;
        Some(Self { pid, process, waiting: Some(Vec::new()) })
    }

    /// Whether the entry must be kept: the tracer is still running, or some opens still wait for its answer.
    fn is_current(&self) -> bool {
        self.waiting.is_some()
            || poll(&mut [PollFd::new(&self.process, PollFlags::IN)], Some(&Timespec::default())) != Ok(1)
    }
}

fn status_field(pid: u32, name: &str) -> Option<u32> {
    let status = std::fs::read(format!("/proc/{pid}/status")).ok()?;
    String::from_utf8_lossy(&status).lines().find_map(|line| line.strip_prefix(name))?.trim().parse().ok()
}

impl OpenWatcher {
    /// Makes every open on the file system wait for [`OpenWatcher::serve`].
    pub fn watch(place: &MountPoint) -> Result<Self, Error> {
        let watch = || {
            let flags = InitFlags::FAN_CLASS_CONTENT | InitFlags::FAN_CLOEXEC | InitFlags::FAN_UNLIMITED_QUEUE;
            let group = Fanotify::init(flags, EventFFlags::O_CLOEXEC | EventFFlags::O_NONBLOCK)?;
            let (how, what) = (
                MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_FILESYSTEM,
                MaskFlags::FAN_OPEN_PERM | MaskFlags::FAN_ONDIR,
            );
            group.mark(how, what, rustix::fs::CWD, Some(&place.path))?;
            Ok(Self { group, tracers: Mutex::default() })
        };
        watch().map_err(|error: Errno| Error::Watch(error.into()))
    }

    /// Handles permission events for ever. `report` is called with the process id of each new tracer, and the caller
    /// must then call [`OpenWatcher::answer`] with that id.
    pub fn serve(&self, report: impl Fn(u32)) -> ! {
        loop {
            // An error here means that the kernel could not open an event's file for this process. It has then denied
            // that one `open` itself.
            let opens = self.group.read_events().unwrap_or_default();
            for open in opens {
                if let Some(new_tracer) = self.screen(open) {
                    report(new_tracer);
                }
            }
        }
    }

    /// Allows an `open`, or queues it until its tracer is accepted. Returns the tracer's process id if it has not been
    /// seen before.
    fn screen(&self, open: FanotifyEvent) -> Option<u32> {
        let thread = status_field(open.pid().cast_unsigned(), "TracerPid:").filter(|thread| *thread != 0);
        let mut tracers = self.tracers.lock().unwrap_or_else(PoisonError::into_inner);
        let mut new = None;
        if let Some(thread) = thread.filter(|thread| !tracers.get(thread).is_some_and(Tracer::is_current)) {
            tracers.retain(|_, tracer| tracer.is_current());
            if let Some(tracer) = Tracer::find(thread) {
                new = Some(tracer.pid);
                tracers.insert(thread, tracer);
            }
        }
        match thread.and_then(|thread| tracers.get_mut(&thread)?.waiting.as_mut()) {
            Some(waiting) => waiting.push(open),
            None => self.respond(open, Response::FAN_ALLOW),
        }
        new
    }

    /// Allows or denies the queued opens of the programs that process `pid` traces. A denied tracer is forgotten, so
    /// its next `open` is reported again.
    pub fn answer(&self, pid: u32, accepted: bool) {
        let response = if accepted { Response::FAN_ALLOW } else { Response::FAN_DENY };
        self.tracers.lock().unwrap_or_else(PoisonError::into_inner).retain(|_, tracer| {
            let Some(waiting) = tracer.waiting.take_if(|_| tracer.pid == pid) else { return true };
            for open in waiting {
                self.respond(open, response);
            }
            accepted
        });
    }

    fn respond(&self, open: FanotifyEvent, response: Response) {
        let Some(number) = open.fd().map(|file| file.as_raw_fd()) else { return };
        // The event's descriptor is closed before the response is sent, since it could otherwise make the opener's next
        // `umount` fail as busy. If a newer event reuses the descriptor's number meanwhile, the kernel applies the
        // response to the older event, which is the right one.
        drop(open);
        let _ = rustix::io::write(&self.group, [number.to_ne_bytes(), response.bits().to_ne_bytes()].as_flattened());
    }
}
