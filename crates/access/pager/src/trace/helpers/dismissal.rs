//! Ends an evictor before the last thread of the program leaves their address space.
//!
//! The evictor keeps that space alive, and with it every mapped file and its locks. They must be gone by the time that
//! the parent's wait returns, or that an exec's new program runs.

use fatewire_sys::thread::Tid;

use crate::calls::outcome::{Handled, Unhandled};
use crate::trace::Tracer;
use crate::trace::thread::{Phase, Thread};

impl Tracer {
    /// Handles a thread that is stopped at its exit or after an exec. If it is the last in its address space, this kills
    /// the evictor, and returns [`Unhandled::Wait`] until that has gone.
    pub(in crate::trace) fn outlast_evictor(&mut self, id: Tid) -> Handled {
        self.census.note_finished(id);
        let place = self.census.threads.get(&id).and_then(|thread| thread.image);
        if self.releases.iter().any(|(its, _)| Some(*its) == place) {
            return Err(Unhandled::Wait);
        }
        if let Some(image) =
            self.census.image(id).filter(|image| image.has_had_evictor && image.finished == image.users)
        {
            image.space.stop_evicting();
            let place = image.space.place;
            let killed = self.kill_evictor(place);
            self.census.thread(id).outlasts.extend(killed);
        }
        // The evictor's SIGCHLD must have been removed too, or the one for this process would merge with it.
        let is_there = |evictor: &Tid| evictor.exists() || self.is_pausing_for(*evictor, id);
        let waits = !self.control.dying
            && self.census.threads.get(&id).is_some_and(|thread| thread.outlasts.iter().any(is_there));
        if waits { Err(Unhandled::Wait) } else { Ok(()) }
    }

    /// Kills and forgets the evictor of the space with this place, and returns its threads.
    pub(in crate::trace) fn kill_evictor(&mut self, place: u32) -> Vec<Tid> {
        self.lost_evictors.retain(|(lost, _)| *lost != place);
        let is_its = |_: &Tid, thread: &mut Thread| matches!(thread.phase, Phase::Evictor(its) if its == place);
        let threads: Vec<Tid> = self.census.threads.extract_if(is_its).map(|(id, _)| id).collect();
        for id in &threads {
            // It fails only for a thread that has gone.
            let _ = id.signal_process(libc::SIGKILL);
        }
        threads
    }
}
