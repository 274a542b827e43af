//! Finding the programs that use a mounted file system.
//!
//! The kernel asks before each open there. A program under `fatewire run` is traced, so its first open is held back
//! until its tracer has been reported and accepted. Every other open goes ahead at once.

use crate::{Error, Place};
use nix::errno::Errno;
use nix::sys::fanotify::{EventFFlags, Fanotify, FanotifyEvent, InitFlags, MarkFlags, MaskFlags, Response};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, PoisonError};

/// The opens on one file system.
///
/// The kernel opens each file for this process too, which may need the device. So the process that serves the device
/// must not be the one that has this.
#[derive(Debug)]
pub struct OpenWatcher {
    group: Fanotify,
    /// By the id of the thread that traces.
    tracers: Mutex<HashMap<u32, Tracer>>,
}

#[derive(Debug)]
struct Tracer {
    pid: u32,
    /// Tells it from a later process with the same id.
    process: OwnedFd,
    /// The opens that are held back, until it has been accepted.
    waiting: Option<Vec<FanotifyEvent>>,
}

impl Tracer {
    fn find(thread: u32) -> Option<Self> {
        let pid = status_field(thread, "Tgid:")?;
        let process = pidfd_open(Pid::from_raw(pid.cast_signed())?, PidfdFlags::empty()).ok()?;
        Some(Self { pid, process, waiting: Some(Vec::new()) })
    }

    /// Whether it still runs, or is still owed an answer.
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
    pub fn watch(place: &Place) -> Result<Self, Error> {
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

    /// Answers opens for ever. `report` gets the process id of each new tracer,
    /// and [`OpenWatcher::answer`] must follow.
    pub fn serve(&self, report: impl Fn(u32)) -> ! {
        loop {
            // An error means that the kernel has refused one open, whose file it could not open for this process.
            let opens = self.group.read_events().unwrap_or_default();
            opens.into_iter().filter_map(|open| self.screen(open)).for_each(&report);
        }
    }

    /// Answers an open or holds it back, and returns its tracer if that is new.
    fn screen(&self, open: FanotifyEvent) -> Option<u32> {
        let thread = status_field(open.pid().cast_unsigned(), "TracerPid:").filter(|thread| *thread != 0);
        let mut tracers = self.tracers.lock().unwrap_or_else(PoisonError::into_inner);
        let mut new = None;
        if let Some(thread) = thread.filter(|thread| !tracers.get(thread).is_some_and(Tracer::is_current)) {
            tracers.retain(|_, tracer| tracer.is_current());
            tracers.extend(Tracer::find(thread).inspect(|tracer| new = Some(tracer.pid)).map(|it| (thread, it)));
        }
        match thread.and_then(|thread| tracers.get_mut(&thread)?.waiting.as_mut()) {
            Some(waiting) => waiting.push(open),
            None => self.respond(open, Response::FAN_ALLOW),
        }
        new
    }

    /// Lets the opens of a reported tracer's program go ahead, or fails those that wait.
    pub fn answer(&self, pid: u32, accepted: bool) {
        let response = if accepted { Response::FAN_ALLOW } else { Response::FAN_DENY };
        self.tracers.lock().unwrap_or_else(PoisonError::into_inner).retain(|_, tracer| {
            let Some(waiting) = tracer.waiting.take_if(|_| tracer.pid == pid) else { return true };
            waiting.into_iter().for_each(|open| self.respond(open, response));
            accepted
        });
    }

    fn respond(&self, open: FanotifyEvent, response: Response) {
        let Some(number) = open.fd().map(|file| file.as_raw_fd()) else { return };
        // This process's copy of the file is closed first, or it could make the opener's next `umount` fail.
        // If the number is reused meanwhile, the kernel takes the answer for the older open.
        drop(open);
        let _ = rustix::io::write(&self.group, [number.to_ne_bytes(), response.bits().to_ne_bytes()].as_flattened());
    }
}
