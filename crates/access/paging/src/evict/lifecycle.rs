//! What a front end tells a [`Space`] about its evictor.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use fatewire_sys::thread::Tid;

use super::evictor::Evictor;
use crate::memory::space::Space;
use crate::pager::Pager;
use crate::{NotYet, threads};

impl Space {
    /// Says whether a seccomp filter of the program would keep the evictor from starting threads.
    pub fn forbid_evictor_threads(&self, is_forbidden: bool) {
        self.forbids_threads.store(is_forbidden, SeqCst);
    }

    /// Takes the channel that an evictor's launcher has made.
    pub fn connect_evictor(&self, channel: OwnedFd) {
        *threads::write(&self.evictor) =
            Some(Evictor::new(channel.into(), self.origin.stub, Arc::clone(&self.reach)).into());
    }

    /// Reports that the launcher has started the evictor as `process`.
    pub fn evictor_started(&self, process: Tid) {
        self.evictor().iter().for_each(|evictor| evictor.set_process(process));
    }

    /// Whether a launcher has handed over a channel, and its evictor has not been forgotten.
    pub fn has_evictor(&self) -> bool {
        self.evictor().is_some()
    }

    /// Ends an attempt to start an evictor, and puts the space under the clock. If the attempt failed, its cold pages then
    /// become `Pinned`, and stop counting against the cap.
    pub fn begin_evicting(&self, pager: &Arc<Pager>) {
        // The launcher may have failed after handing over its channel, on which nobody would ever answer.
        threads::write(&self.evictor).take_if(|evictor| !evictor.has_process());
        self.under_clock.store(true, SeqCst);
        pager.make_room();
    }

    /// Takes the space from under the clock, before its evictor is killed.
    pub fn stop_evicting(&self) {
        self.under_clock.store(false, SeqCst);
    }

    /// Forgets an evictor that has exited, so that pages stay local from now on. Returns false if it exited with pages
    /// still `Moving`.
    pub fn forget_evictor(&self) -> bool {
        *threads::write(&self.evictor) = None;
        self.table().counts().moving == 0
    }

    /// Stops eviction from this space until [`Space::allow_eviction`], and waits for the evictions that are under way. Its
    /// cold pages then become `Pinned`.
    pub fn keep_local(&self) -> Result<(), NotYet> {
        self.stays_local.store(true, SeqCst);
        NotYet::unless(self.table().counts().moving == 0)
    }

    /// Whether [`Space::keep_local`] is in force.
    pub fn stays_local(&self) -> bool {
        self.stays_local.load(SeqCst)
    }

    /// Ends [`Space::keep_local`].
    pub fn allow_eviction(&self) {
        self.stays_local.store(false, SeqCst);
    }

    /// Has the evictor map `file`, with the first four `arguments` of `mmap`. With `device`, it first makes a userfaultfd
    /// from that. Returns the userfaultfd, and what `mmap` does. Unlike the other methods, this blocks.
    pub fn map_by_evictor(
        &self,
        device: Option<BorrowedFd<'_>>,
        file: BorrowedFd<'_>,
        arguments: [u64; 4],
    ) -> io::Result<(Option<OwnedFd>, u64)> {
        let evictor = self.evictor().clone().ok_or(io::ErrorKind::NotConnected)?;
        let channel = evictor.lock_any_channel(|| false);
        let uffd = device.map(|device| channel.make_userfaultfd(device)).transpose()?.flatten();
        Ok((uffd, channel.map(file, arguments)?))
    }

    /// When the evictor began a command that may wait for a fault or a pin, if it is in one.
    pub fn evictor_busy_since(&self) -> Option<Instant> {
        self.table().overcommit.command.as_ref().map(|(since, _)| *since)
    }

    /// Announces a call that pins pages in a way that `VmPin` in `/proc` does not count. Read-only pages then stay local.
    pub fn begin_pinning(&self) -> Result<(), NotYet> {
        self.has_uncounted_pins.store(true, SeqCst);
        self.pause_eviction()
    }
}
