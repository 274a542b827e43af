//! Brings every thread to a stop at which it is in no call and no job.

use std::time::{Duration, Instant};

use fatewire_paging::Failure;
use fatewire_sys::ptrace::Stop;
use fatewire_sys::thread::Tid;
use foldhash::HashSet;

use crate::trace::Tracer;
use crate::trace::blocking::interrupt;
use crate::trace::thread::{Phase, Thread};

/// An interruption is lost if its thread was about to stop for another reason, so it is repeated.
const PERIOD: Duration = Duration::from_millis(1);

/// Whether a process is a child of `vfork`. A hold lets it run to its `exec`, since its parent cannot stop until then.
fn is_awaited_child(process: Tid) -> bool {
    fatewire_sys::proc::parent(process).is_some_and(|parent| fatewire_sys::carry::share_memory(process, parent))
}

impl Tracer {
    /// Whether a thread that is at a [`Stop::Paused`] must stay there.
    pub(in crate::trace) fn is_held(&self, id: Tid) -> bool {
        // Only a process's first thread can be such a child, and an heir has none.
        let may_be_child = |it: &Thread| it.process == id && it.creator.is_some() && !self.moving.is_arriving();
        self.moving.is_holding() && !(self.census.threads.get(&id).is_some_and(may_be_child) && is_awaited_child(id))
    }

    /// Begins a hold or goes on with it, and returns whether every thread is held.
    pub fn hold(&mut self) -> bool {
        self.end_rest();
        let paused =
            HashSet::from_iter(self.waiting.iter().filter(|(_, stop)| *stop == Stop::Paused).map(|(id, _)| *id));
        let is_due = self.moving.hold.is_none_or(|due| due <= Instant::now());
        let mut are_all_held = self.moving.is_holding();
        for (id, thread) in self.census.program_threads() {
            let is_plain = matches!(thread.phase, Phase::Running) && thread.forced_attach.is_none();
            if !self.is_held(*id) && self.moving.is_holding() {
                are_all_held = false;
            } else if !(is_plain && paused.contains(id)) {
                are_all_held = false;
                if is_due && (is_plain || matches!(thread.phase, Phase::Finishing(_))) {
                    // It fails only for a thread that has gone.
                    let _ = interrupt(&self.census, *id);
                }
            }
        }
        if is_due {
            self.moving.hold = Some(Instant::now() + PERIOD);
        }
        are_all_held
    }

    /// Lets the held threads go on, and their pages be evicted.
    pub fn end_hold(&mut self) {
        if self.moving.hold.take().is_some() {
            let has_lists = std::mem::take(&mut self.moving.has_lists);
            for image in self.census.images.values().filter(|it| has_lists && it.owner.is_none()) {
                // The space of a program that has been killed refuses.
                if let Some(error) = image.space.mark_remote().err().filter(|it| it.raw_os_error() != Some(libc::ESRCH))
                {
                    self.pager.fail(Failure::step("mark its remote pages")(error));
                }
                image.space.settle();
            }
            self.pager.make_room();
            self.progressed = true;
        }
    }
}
