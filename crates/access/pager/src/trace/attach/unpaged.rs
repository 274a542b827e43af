//! Processes that cannot be paged. They run with local memory, which is counted, and they share the task's fate.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_paging::Space;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashSet;

use crate::calls::filter::{ARCHITECTURE_X86_64, X32_CALLS};
use crate::calls::obstacle::Obstacle;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{ALL, has, int, refuse};
use crate::trace::Tracer;
use crate::trace::gate::Errand;

/// How often the memory of unpaged processes is measured.
const COUNT_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Unpaged {
    /// The reasons that have been reported. Each is reported once, because a build may hit the same one in thousands of
    /// processes.
    given: HashSet<String>,
    /// Lines for the user.
    pub notices: Vec<String>,
    /// When to measure the unpaged processes next. It is `None` until there has been one.
    due: Option<Instant>,
}

impl Tracer {
    /// Tells the user why a process keeps its memory local.
    pub(in crate::trace) fn explain(&mut self, id: Tid, obstacle: &Obstacle) {
        if !proc::is_dying(id) {
            let subject = format!("{} (pid {}) keeps its memory local, past the cap: ", proc::name(id), id.0);
            self.say_once(obstacle.to_string(), &subject);
        }
    }

    pub(in crate::trace) fn say_once(&mut self, reason: String, subject: &str) {
        let notice = format!("{subject}{reason}");
        if self.unpaged.given.insert(reason) {
            self.unpaged.notices.push(notice);
        }
    }

    /// Gives up on paging the thread's process, and any process that it forks, and tells the user why.
    pub(in crate::trace) fn leave_unpaged(&mut self, id: Tid, obstacle: &Obstacle) {
        self.explain(id, obstacle);
        let sharers = self.census.thread(id).small.take().map_or(Vec::new(), |small| self.census.sharers(&small));
        // The parent of a `vfork` gets another chance, unless there are threads that could have it paged beside its child.
        if sharers.iter().chain([&id]).any(|sharer| !self.census.threads[sharer].leads_process) {
            sharers.into_iter().for_each(|sharer| self.census.thread(sharer).small = None);
        }
        self.unpaged.due.get_or_insert_with(Instant::now);
        self.control.started = true;
    }

    /// Measures the memory of unpaged processes and counts it as pinned, if that is due.
    pub(in crate::trace) fn count_unpaged(&mut self) {
        if self.unpaged.due.is_none_or(|due| due > Instant::now()) {
            return;
        }
        let processes = self.census.program_threads().filter(|(_, thread)| thread.leads_process && thread.is_unpaged());
        self.pager.count_unpaged_processes(processes.map(|(id, _)| proc::anonymous_pages(*id)).sum());
        self.unpaged.due = Some(Instant::now() + COUNT_PERIOD);
    }

    /// Looks at a thread that is exiting, for what no later measurement could find.
    pub(in crate::trace) fn note_last_state(&mut self, id: Tid) {
        let Some(thread) = self.census.threads.get(&id).filter(|thread| !thread.has_finished) else { return };
        if thread.is_unpaged() && thread.leads_process && self.unpaged.due.is_some() && !self.is_helper(id) {
            let others = self.census.program_threads().filter(|(it, thread)| **it != id && thread.leads_process);
            let others = others.filter(|(_, thread)| thread.is_unpaged()).map(|(id, _)| proc::anonymous_pages(*id));
            self.pager.note_unpaged_peak(others.sum::<i64>() + proc::most_anonymous_pages(id));
        }
        self.check_dump(id);
    }

    /// Handles a traced call of an unpaged process. It only prevents untraced children, which would escape the task's
    /// fate.
    pub(in crate::trace) fn enter_unpaged_call(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        match call.orig_rax.cast_signed() & !i64::from(X32_CALLS) {
            // The flags of `clone3` are in memory, where they cannot be checked safely. C libraries fall back to
            // `clone`.
            libc::SYS_clone3 => return self.answer(id, call, -libc::ENOSYS),
            libc::SYS_clone if has(call.rdi, libc::CLONE_UNTRACED) => {
                return self.enter_untraced_clone(id, call, |tracer| tracer.resume(id, Resume::UntilCallExit));
            }
            _ => {}
        }
        self.resume(id, Resume::Run(0))
    }

    /// Like [`Tracer::enter_unpaged_call`], for an i386 or x32 system call.
    pub(in crate::trace) fn enter_foreign_call(&mut self, id: Tid, architecture: u32) -> Handled {
        const CLONE: i32 = 120;
        const PRCTL: i32 = 172;
        const SECCOMP: i32 = 354;
        const CLONE3: i32 = 435;
        const SETS_ACTION: [i32; 3] = [48, 67, 174];
        if architecture == ARCHITECTURE_X86_64 {
            return self.enter_unpaged_call(id);
        }
        let call = id.registers()?;
        match (int(call.orig_rax), int(call.rbx)) {
            (CLONE3, _) => return self.answer(id, call, -libc::ENOSYS),
            (number, signal) if SETS_ACTION.contains(&number) => return self.enter_new_action(id, signal),
            (CLONE, _) => {
                id.set_registers(&Registers {
                    rbx: call.rbx & !u64::from(libc::CLONE_UNTRACED.cast_unsigned()),
                    ..call
                })?;
            }
            (SECCOMP, _) | (PRCTL, libc::PR_SET_SECCOMP) => self.confine_unknown(id),
            _ => {}
        }
        self.resume(id, Resume::Run(0))
    }

    /// Resumes a 32-bit thread after a signal or a freeze. A call that was interrupted is restarted, unless a signal
    /// handler runs.
    pub(in crate::trace) fn resume_32_bit(&mut self, id: Tid, signal: i32) -> Handled {
        const CLOSE: i32 = 6;
        const RESTART_UNLESS_HANDLED: i64 = -514;
        let now = id.registers()?;
        if int(now.rax) == -libc::EINTR && int(now.orig_rax) >= 0 && int(now.orig_rax) != CLOSE {
            id.set_registers(&Registers { rax: RESTART_UNLESS_HANDLED.cast_unsigned(), ..now })?;
        }
        self.resume(id, Resume::Run(signal))
    }

    /// Makes every page of a space local before a fork whose child cannot be paged. Returns false, and refuses the
    /// fork, if more than the cap would have to be fetched. Eviction must be paused.
    pub(in crate::trace) fn prepare_unpaged_fork(&mut self, id: Tid, space: &Arc<Space>) -> Result<bool, Unhandled> {
        let (cap, obstacle) = (self.pager.budget.cap().cast_unsigned(), Obstacle::TooManyProcesses(self.pager.places));
        let room = usize::try_from(cap).unwrap_or(0).checked_sub(self.remote_shared_pages(id));
        let is_untraced = self.control.is_untraced(id);
        if room.is_none_or(|room| space.remote_pages(ALL, room + 1) > room)
            && (!is_untraced || self.reserve(id, Errand::FailClone(libc::EAGAIN)))
        {
            self.say_once(format!("{obstacle}, so a large process's `fork` fails with EAGAIN"), "");
            if !is_untraced {
                refuse(id, &id.registers()?, libc::EAGAIN)?;
            }
            return Ok(false);
        }
        self.share_with_unpaged_child(id)?;
        space.gather(&mut self.census.thread(id).gathering)?;
        self.say_once(obstacle.to_string(), "a new child keeps its memory local, past the cap: ");
        self.unpaged.due.get_or_insert_with(Instant::now);
        Ok(true)
    }

    /// Whether the task may have no place for another address space. It assumes that every space with a call in
    /// progress is forking.
    pub(in crate::trace) fn is_full(&self) -> bool {
        // A space with shared memory has two more descriptors, so it counts as one and a half.
        let spaces = self.census.images.len() + self.pager.objects.mapper_count().div_ceil(2);
        let places = self.pager.places as usize;
        2 * spaces >= places
            && spaces + self.census.images.values().filter(|image| image.owner.is_some()).count() >= places
    }
}
