//! Holding back threads that discard or unmap memory without a pause.
//!
//! The kernel refuses every fill while such a change is under way, and it ends only when its thread runs again. A
//! thread that begins the next at once leaves a gap of a microsecond, which a pager that shares its core never sees.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::Tracee;

use crate::proc;
use crate::trace::{Phase, Tracer};

/// The longest that threads are held at a time, since what the pager waited for may no longer be wanted.
const PAUSE_MAX: Duration = Duration::from_millis(50);

impl Tracer {
    /// Interrupts the threads that change the mappings of each space that has starved, and ends the holds that have done their work.
    pub(in crate::trace) fn relieve_starvation(&mut self) {
        let before = self.starved.len();
        self.starved.retain(|place, since| {
            let Some(image) = self.images.get(place) else { return false };
            if since.elapsed() > PAUSE_MAX {
                image.space.set_deferred(false);
            }
            image.space.is_starved()
        });
        self.progressed |= self.starved.len() < before;
        // Only a thread that is caught in the act can be told from others, so this looks for as long as a space starves.
        if !self.pager.has_starved.swap(false, SeqCst) && self.starved.is_empty() {
            return;
        }
        for (place, _) in self.images.iter().filter(|(_, image)| image.space.is_starved()) {
            self.starved.entry(*place).or_insert_with(Instant::now);
            for (id, thread) in &self.threads {
                if thread.image == Some(*place)
                    && matches!(thread.phase, Phase::Running)
                    && !self.is_execing(*id)
                    && proc::is_changing_mappings(*id)
                {
                    // That fails only for a thread that has gone.
                    let _ = id.interrupt();
                }
            }
        }
    }

    /// Whether this thread, which has been interrupted, must stay stopped for now.
    pub(in crate::trace) fn is_throttled(&self, id: Tracee) -> bool {
        self.threads.get(&id).and_then(|thread| thread.image).is_some_and(|place| self.starved.contains_key(&place))
    }
}
