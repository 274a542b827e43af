//! Registers each new thread or process, and handles its first stop.

use std::sync::Arc;

use fatewire_sys::ptrace::{Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::Tracer;
use super::attach::share::small_child;
use super::memory::call::Call;
use super::memory::kept::join_image;
use super::thread::{Phase, Thread};
use crate::calls::inspect::may_inspect;
use crate::calls::outcome::{Handled, to};
use crate::calls::registers::ALL;

impl Tracer {
    /// Registers the thread or process that `id` has just created.
    pub(in crate::trace) fn claim_child(&mut self, id: Tid) -> Handled {
        let child = id.other()?;
        let (mut place, mut forked) = (self.census.thread(id).image, false);
        let (small, small_exit_word) = small_child(&self.census, &self.pager, id).unzip();
        let exit_word = match self.census.thread(id).phase {
            Phase::Calling(Call::Clone { exit_word }) => exit_word,
            Phase::Calling(Call::Fork) => {
                place = self.adopt_forked_space(id);
                forked = true;
                self.census.thread(id).exit_word
            }
            _ => small_exit_word.unwrap_or(0),
        };
        let phase = Phase::Starting { forked };
        // The child may have been killed and reaped already.
        let exists = child.exists();
        let confinement = self.census.thread(id).confinement.clone();
        let mut new = Thread::new(child, phase);
        if !new.leads_process {
            new.process = self.census.thread(id).process;
            self.note_runtimes_thread(id);
        }
        let &mut Thread { clone_flags, runtime, .. } = self.census.thread(id);
        let signalled = std::mem::take(&mut self.census.thread(id).signalled);
        self.census.threads.insert(child, Thread { confinement, small, runtime, clone_flags, ..new });
        if self.census.thread(child).leads_process {
            self.census.thread(child).creator = Some(id);
            let [own, parents] = [child, id].map(|it| self.census.threads[&it].small.as_ref().map(Arc::as_ptr));
            let shares = if own.is_some() { own == parents } else { place.is_some() && !forked };
            let is_guest = shares && self.control.is_untraced(id);
            self.census.thread(child).is_guest = is_guest;
            self.helpers.add_process(child);
            // Its parent's process is exiting, and the evictor may have gone. So it is as if that had exited a moment sooner.
            if exists && is_guest && place.is_some() && self.census.thread(id).has_finished {
                let _ = child.signal_process(libc::SIGKILL);
            }
            for signal in signalled.iter().filter(|_| exists) {
                let _ = child.signal_process(*signal);
            }
        }
        if let Some(place) = place.filter(|_| forked && exists) {
            self.shared.inherit_shared(&mut self.census, &self.pager, id, child, place)?;
        }
        if let Some(place) = place {
            join_image(&mut self.census, &self.control, child, place);
        }
        self.set_exit_word(child, exit_word);
        if !exists {
            self.dispatch(child, Stop::Killed(libc::SIGKILL))?;
        }
        self.release(id);
        self.restore_clone_flags(id)?;
        self.resume(id, Resume::Run(0))
    }

    /// Deals with a new thread's first stop.
    pub(in crate::trace) fn admit(&mut self, id: Tid, stop: Stop, forked: bool) -> Handled {
        let group_stopped = matches!(stop, Stop::GroupStop(_));
        self.census.thread(id).phase = Phase::Running;
        let Some(image) = self.census.image(id).filter(|_| forked) else {
            return self.resume(id, if group_stopped { Resume::Listen } else { Resume::Run(0) });
        };
        // The fork of a process that forbids inspection has made every page local.
        let may_lack_memory = image.hides_from_forks && (may_inspect(id) || image.space.remote_pages(ALL, 1) > 0);
        image.space.born(id, may_lack_memory).map_err(to("read a child's mappings"))?;
        self.go_on(id, group_stopped)
    }

    /// Creates an `Image` for the address space that this thread's fork has made, and returns its place.
    pub(in crate::trace) fn adopt_forked_space(&mut self, id: Tid) -> Option<u32> {
        let parent = self.census.image(id)?;
        let (heap_end, hides_from_forks) = (parent.heap_end, parent.hides_from_forks);
        let space = parent.space.take_child()?;
        let title = parent.title.iter().map(|kept| kept.copy_to(&space)).collect();
        let (parent, place) = (Arc::clone(&parent.space), space.place);
        let image = self.census.add_image(space, heap_end);
        (image.hides_from_forks, image.title) = (hides_from_forks, title);
        self.scans.inherit_writers(&self.census, &parent, place);
        Some(place)
    }
}
