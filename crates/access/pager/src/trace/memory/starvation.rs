//! Pauses threads that discard or unmap memory so continuously that they starve the pager.
//!
//! The kernel refuses every fill while a mapping change is in progress, and the change ends only when its thread runs
//! again. A thread that starts the next change at once leaves a gap of about a microsecond, which a pager on the same
//! core never sees.

use std::time::{Duration, Instant};

use fatewire_paging::Pager;
use fatewire_sys::proc;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;
use foldhash::HashMap;

use crate::trace::census::Census;
use crate::trace::thread::Phase;

/// The longest that threads are paused at a time. The step that the pager deferred may no longer be needed, and then
/// nothing else would end the pause.
const PAUSE_MAX: Duration = Duration::from_millis(50);

/// The starved spaces, whose unmapping threads are paused, and since when.
#[derive(Default)]
pub struct Starvation {
    starved: HashMap<u32, Instant>,
}

impl Starvation {
    pub fn is_any(&self) -> bool {
        !self.starved.is_empty()
    }

    /// Interrupts the threads that are changing the mappings of each starved space, and ends the pauses of spaces that
    /// are no longer starved. Returns whether any pause has ended.
    pub fn relieve_starvation(&mut self, census: &Census, pager: &Pager) -> bool {
        let before = self.starved.len();
        self.starved.retain(|place, since| {
            let Some(image) = census.images.get(place) else { return false };
            if since.elapsed() > PAUSE_MAX {
                image.space.set_deferred(false);
            }
            image.space.is_starved()
        });
        let has_eased = self.starved.len() < before;
        // The responsible threads can be identified only while they are inside such a call, so keep looking for as long
        // as any space is starved.
        if !pager.take_starvation() && self.starved.is_empty() {
            return has_eased;
        }
        for (place, _) in census.images.iter().filter(|(_, image)| image.space.is_starved()) {
            self.starved.entry(*place).or_insert_with(Instant::now);
            for (id, thread) in &census.threads {
                if thread.image == Some(*place)
                    && matches!(thread.phase, Phase::Running)
                    && !census.is_execing(*id)
                    && proc::is_changing_mappings(*id)
                {
                    // That fails only for a thread that has gone.
                    let _ = id.interrupt();
                }
            }
        }
        has_eased
    }

    /// Whether this interrupted thread must stay stopped because its space is starved.
    pub fn is_throttled(&self, census: &Census, id: Tid) -> bool {
        census.threads.get(&id).and_then(|thread| thread.image).is_some_and(|place| self.starved.contains_key(&place))
    }
}
