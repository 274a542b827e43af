//! Hiding ptrace stops from blocking system calls, which a stop would otherwise end early.

mod alias;
pub mod closed;
pub mod closing;
pub mod dumps;
pub mod finish;
pub mod ignored;
mod locks;
pub mod shield;
pub mod signals;
pub mod sleep;
pub mod sleepers;
pub mod state;

use std::collections::BTreeSet;
use std::time::Instant;

use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashMap;
use rustix::event::{PollFd, Timespec, poll};

use self::state::{Argument, Close, Descriptors};
use super::census::Census;
use super::thread::Phase;
use crate::calls::descriptor::Awaited;

/// The calls that wait for a time, a socket or other threads.
#[derive(Default)]
pub struct Blocking {
    /// The deadlines of the blocking calls that are being resumed, each with its thread's id.
    deadlines: BTreeSet<(Instant, i32)>,
    /// The sockets for which resumed calls are waiting, by thread.
    awaited: HashMap<Tid, Awaited>,
    /// The closes that are waiting for other threads, by thread.
    closes: HashMap<Tid, Close>,
    /// Whether any thread has made a call that can block on a pipe or a socket while it holds a regular file.
    has_copied: bool,
    locks: locks::Locks,
}

impl Blocking {
    /// Forgets the close for which a thread was waiting, if any.
    pub fn forget_close(&mut self, id: Tid) {
        self.closes.remove(&id);
    }

    /// The argument of a thread's call that a waiting close is about to take away, and all that it takes.
    pub fn threatened(&self, id: Tid, call: &Registers) -> Option<(Argument, Descriptors)> {
        let mut closes = self.closes.values().filter(|close| close.awaited.contains(&id));
        closes.find_map(|close| Some((Argument::among(call, &close.descriptors)?, close.descriptors.clone())))
    }

    /// Tells the waiting closes that this stopped thread is in no call that will go on.
    pub fn clear_for_closes(&mut self, id: Tid) {
        for close in self.closes.values_mut() {
            close.awaited.retain(|other| *other != id);
        }
    }

    /// The sockets for which threads are waiting. `Tracer::keep_time` must be called when one has an event.
    pub fn awaited_sockets(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.awaited.values().map(Awaited::poll_fd)
    }

    pub fn wake_for_sockets(&mut self) {
        let mut fds: Vec<_> = self.awaited_sockets().collect();
        if !fds.is_empty() && poll(&mut fds, Some(&Timespec::default())).is_ok() {
            let ready = self.awaited.keys().zip(fds).filter(|(_, fd)| !fd.revents().is_empty());
            for id in ready.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.awaited.remove(&id);
                // It fails only for a thread that has gone.
                let _ = id.interrupt();
            }
        }
    }
}

/// Interrupts a thread that may be in a remainder, some of whose results do not show an interruption.
pub fn interrupt(census: &Census, id: Tid) -> std::io::Result<()> {
    if let Some(Phase::Finishing(rest)) = census.threads.get(&id).map(|thread| &thread.phase) {
        rest.is_interrupted.set(true);
    }
    id.interrupt()
}
