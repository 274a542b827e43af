//! Processes that cannot be paged. They run with local memory, which is counted, and they share the task's fate.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_paging::{Pager, Space};
use fatewire_sys::proc;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;

use super::state::Attaching;
use crate::calls::obstacle::Obstacle;
use crate::calls::outcome::Unhandled;
use crate::calls::registers::{ALL, refuse};
use crate::trace::Tracer;
use crate::trace::census::Census;
use crate::trace::gate::Errand;
use crate::trace::shmem::remote_shared_pages;

/// How often the memory of unpaged processes is measured.
const COUNT_PERIOD: Duration = Duration::from_millis(500);

impl Tracer {
    /// Gives up on paging the thread's process, and any process that it forks, and tells the user why.
    pub(in crate::trace) fn leave_unpaged(&mut self, id: Tid, obstacle: &Obstacle) {
        self.notices.explain(id, obstacle);
        let sharers = self.census.thread(id).small.take().map_or(Vec::new(), |small| self.census.sharers(&small));
        // The parent of a `vfork` gets another chance, unless there are threads that could have it paged beside its child.
        if sharers.iter().chain([&id]).any(|sharer| !self.census.threads[sharer].leads_process) {
            sharers.into_iter().for_each(|sharer| self.census.thread(sharer).small = None);
        }
        self.attaching.count_due.get_or_insert_with(Instant::now);
        self.control.started = true;
    }

    /// Looks at a thread that is exiting, for what no later measurement could find.
    pub(in crate::trace) fn note_last_state(&mut self, id: Tid) {
        let Some(thread) = self.census.threads.get(&id).filter(|thread| !thread.has_finished) else { return };
        if thread.is_unpaged()
            && thread.leads_process
            && self.attaching.count_due.is_some()
            && !self.helpers.is_helper(&self.census, id)
        {
            let others = self.census.program_threads().filter(|(it, thread)| **it != id && thread.leads_process);
            let others = others.filter(|(_, thread)| thread.is_unpaged()).map(|(id, _)| proc::anonymous_pages(*id));
            self.pager.note_unpaged_peak(others.sum::<i64>() + proc::most_anonymous_pages(id));
        }
        self.check_dump(id);
    }

    /// Makes every page of a space local before a fork whose child cannot be paged. Returns false, and refuses the
    /// fork, if more than the cap would have to be fetched. Eviction must be paused.
    pub(in crate::trace) fn prepare_unpaged_fork(&mut self, id: Tid, space: &Arc<Space>) -> Result<bool, Unhandled> {
        let (cap, obstacle) =
            (self.pager.ledger.budget.cap().cast_unsigned(), Obstacle::TooManyProcesses(self.pager.places));
        let room = usize::try_from(cap).unwrap_or(0).checked_sub(remote_shared_pages(&self.census, &self.pager, id));
        let is_untraced = self.control.is_untraced(id);
        if room.is_none_or(|room| space.remote_pages(ALL, room + 1) > room)
            && (!is_untraced || self.reserve(id, Errand::FailClone(libc::EAGAIN)))
        {
            self.notices.say_once(format!("{obstacle}, so a large process's `fork` fails with EAGAIN"), "");
            if !is_untraced {
                refuse(id, &id.registers()?, libc::EAGAIN)?;
            }
            return Ok(false);
        }
        self.shared.share_with_unpaged_child(&self.census, &self.pager, id)?;
        space.gather(&mut self.census.thread(id).gathering)?;
        self.notices.say_once(obstacle.to_string(), "a new child keeps its memory local, past the cap: ");
        self.attaching.count_due.get_or_insert_with(Instant::now);
        Ok(true)
    }
}

impl Attaching {
    /// Measures the memory of unpaged processes and counts it as pinned, if that is due.
    pub fn count_unpaged(&mut self, census: &Census, pager: &Pager) {
        if self.count_due.is_none_or(|due| due > Instant::now()) {
            return;
        }
        let processes = census.program_threads().filter(|(_, thread)| thread.leads_process && thread.is_unpaged());
        pager.count_unpaged_processes(processes.map(|(id, _)| proc::anonymous_pages(*id)).sum());
        self.count_due = Some(Instant::now() + COUNT_PERIOD);
    }
}
