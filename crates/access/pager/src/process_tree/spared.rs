//! Ends a container's init that the kernel has *spared*, as it does pid 1 from any signal that it does not handle.
//!
//! A script would go on from the steps that the rack's signal has killed, and its death would leave the others no time to save their
//! work. So it runs until one of its children ends, is then *halted*, and is killed once it is the last process. It may have been
//! relaying their output, which the pager then discards so that none of them blocks.

use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use fatewire_sys::ptrace::Stop;
use fatewire_sys::thread::Tid;
use fatewire_sys::{peer, proc};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::FileType;

use crate::calls::inspect::descriptors;
use crate::calls::passing::take_descriptor;

/// How often a halted init's input is discarded, and the most reads of one descriptor each time.
pub const DISCARD_PERIOD: Duration = Duration::from_millis(10);
const READS_MAX: usize = 64;

#[derive(Default)]
pub struct Spared {
    /// A bit for each signal that the rack has sent to all the processes, and that init has yet to take.
    asked: u128,
    /// The one of those that would have killed init, if it were not pid 1.
    pub from: Option<i32>,
    /// Whether a child of init has ended since the first of them.
    has_lost_child: bool,
}

impl Spared {
    pub fn ask(&mut self, signal: i32) {
        self.asked |= 1 << signal;
    }

    pub fn is_halted(&self) -> bool {
        self.from.is_some() && self.has_lost_child
    }

    /// Takes note of a stop of any thread, and halts init before it can act on a child's end.
    pub fn observe(&mut self, init: Tid, thread: Tid, stop: Stop) {
        match stop {
            _ if self.asked == 0 && self.from.is_none() => return,
            Stop::Signal(signal) if thread.belongs_to(init) => {
                // Only the rack's own copy counts, and not one that a handler raises later.
                if self.asked >> signal & 1 == 1
                    && proc::leaves_to_default(thread, signal)
                    && proc::leads_namespace(thread)
                {
                    self.from.get_or_insert(signal);
                }
                self.asked &= !(1 << signal);
            }
            Stop::Exiting if thread.leads_process() && proc::parent(thread) == Some(init) => self.has_lost_child = true,
            _ => return,
        }
        if self.is_halted() {
            let _ = init.signal_process(libc::SIGSTOP);
        }
    }
}

/// The name of a descriptor's file, and whether it is open for reading.
fn file_of(id: Tid, fd: &str) -> Option<(PathBuf, bool)> {
    let link = format!("/proc/{}/fd/{fd}", id.0);
    Some((fs::read_link(&link).ok()?, fs::symlink_metadata(&link).ok()?.permissions().mode() & libc::S_IRUSR != 0))
}

fn is_readable(file: &OwnedFd) -> bool {
    let mut fds = [PollFd::new(file, PollFlags::IN)];
    poll(&mut fds, Some(&Timespec::default())).is_ok() && fds[0].revents() == PollFlags::IN
}

/// Discards what the `others` have written to a halted init through a pipe, a socket pair or a terminal that nobody else reads.
pub fn discard_input(init: Tid, others: &[Tid]) {
    const TERMINAL_MASTER: (u32, u32) = (5, 2);
    // Once init has stopped, and with no other reader, a read of a readable file cannot block.
    if !proc::threads(init).into_iter().all(|id| matches!(proc::state(id), Some('t' | 'Z'))) {
        return;
    }
    let reader = proc::live_thread(init);
    let theirs = std::cell::LazyCell::new(|| {
        let tables = others.iter().map(|id| proc::live_thread(*id));
        Vec::from_iter(tables.flat_map(|id| descriptors(id).filter_map(move |fd| file_of(id, &fd))))
    });
    let relayed = descriptors(reader).filter_map(|fd| {
        let (number, (name, _)) = (fd.parse().ok()?, file_of(reader, &fd).filter(|(_, reads)| *reads)?);
        let (kind, major, minor) = proc::file_kind(reader, number)?;
        let is_master = kind == FileType::CharacterDevice && (major, minor) == TERMINAL_MASTER;
        let is_stream = is_master || matches!(kind, FileType::Fifo | FileType::Socket);
        let file = is_stream.then(|| take_descriptor(reader, number).ok())?.filter(is_readable)?;
        let is_from_inside = match kind {
            FileType::Fifo => theirs.contains(&(name.clone(), false)),
            FileType::Socket => peer::of(&file).is_ok_and(|maker| maker.pid.as_raw_pid() == init.0),
            _ => true,
        };
        (is_from_inside && !theirs.contains(&(name, true))).then_some(file)
    });
    let mut discarded = vec![0_u8; 1 << 16];
    for file in relayed {
        for _ in 0..READS_MAX {
            if !is_readable(&file) || rustix::io::read(&file, &mut discarded[..]).is_err() {
                break;
            }
        }
    }
}
