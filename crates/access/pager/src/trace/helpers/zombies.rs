//! Has a reaper collect the evictors that have ended, even if it never waits for a child. Each would keep a process id for good.
//!
//! An evictor's end [interrupts all of its reaper's threads](super::reapers). One that was asleep in a call makes a `wait4` before it
//! goes back to that. If none was, the next end brings another chance.

use fatewire_sys::proc;
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;

use super::HelperState;
use super::waits::reaping;
use crate::trace::Tracer;
use crate::trace::control::Way;

impl Tracer {
    /// The call with which this thread, which is in the call `own`, is to reap an evictor. No evictor is offered twice.
    pub(in crate::trace) fn next_reaping(&mut self, id: Tid, own: Registers) -> Option<Registers> {
        let helpers = &mut self.helpers;
        if helpers.unreaped.is_empty() || helpers.reaper_pause.is_some() || self.control.frozen {
            return None;
        }
        helpers.forget_reaped_helpers();
        helpers.unreaped.retain(|(_, zombie)| helpers.children.get(zombie) == Some(&HelperState::Zombie));
        let thread = self.census.threads.get(&id)?;
        let index = helpers.unreaped.iter().position(|(reaper, _)| *reaper == thread.process)?;
        if self.control.way(&self.census, id) != Way::Traced || self.debugging.session.is_some() {
            return None;
        }
        let known_as = proc::namespace_ids(helpers.unreaped.swap_remove(index).1).pop()?;
        let call = reaping(Registers { orig_rax: libc::SYS_wait4.cast_unsigned(), ..own }, known_as);
        thread.confinement.allows_instead(&call, &own).then_some(call)
    }
}
