//! Keeps a parent from learning of its child's death while the child's evictor is still there.
//!
//! The evictor keeps the child's mapped files open, with their locks. An untraced child has no exit stop at which to
//! [outlast it](crate::trace::helpers), so its parent is held at the end of its `wait` instead.

use std::sync::Arc;

use fatewire_sys::proc;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;

use crate::calls::outcome::{Handled, Unhandled};
use crate::trace::Tracer;

impl Tracer {
    /// Gives each untraced process of a frozen program an exit stop, as a traced one has. It then keeps its memory when it is
    /// killed, until the tracer next takes stops. Call it just before killing them.
    pub fn delay_exits(&mut self) {
        // Seizing a thread would wait for an exec in its process, and that may wait for the tracer.
        if !self.control.frozen || !self.census.execing.is_empty() {
            return;
        }
        for id in self.census.processes().filter(|id| !self.control.is_seized(&self.census, *id)).collect::<Vec<_>>() {
            // A small process begins an exec unseen. One that cannot be seized only exits sooner.
            if self.census.thread(id).small.is_none() || self.set_pace(id).is_some_and(|it| !it.is_in_call) {
                let _ = id.seize();
            }
        }
    }

    /// Kills the evictor of an untraced thread that has ended, if no other is left in its address space.
    pub(super) fn dismiss_evictor(&mut self, id: Tid) {
        if let Some(image) = self.census.image(id).filter(|image| image.users == 1) {
            image.space.stop_evicting();
            let (place, reach) = (image.space.place, Arc::clone(&image.space.reach));
            let (killed, outliving) =
                (self.helpers.kill_evictor(&mut self.census, place), &mut self.control.gate().outliving);
            outliving.retain(|evictor| evictor.exists());
            outliving.extend(killed);
            self.control.gate().reached.push(reach);
            self.control.gate().reached.retain(|reach| !reach.give_up());
        }
    }

    /// If the thread is returning from a wait for a child, waits until the evictors of all dead processes have gone.
    pub(super) fn outlast_dead_children(&mut self, id: Tid) -> Handled {
        if !matches!(id.registers()?.orig_rax.cast_signed(), libc::SYS_wait4 | libc::SYS_waitid) {
            return Ok(());
        }
        // A traced thread's stop can overtake the porter's notice of the end.
        let is_early = !self.control.is_untraced(id)
            && self.control.untraced_children(&self.census, id).any(|child| proc::state(child).is_none());
        self.control.gate().reached.retain(|reach| !reach.give_up());
        let is_early = is_early || !self.control.gate().reached.is_empty();
        let outliving = &mut self.control.gate().outliving;
        outliving.retain(|evictor| evictor.exists() && proc::is_dying(*evictor));
        if is_early || !outliving.is_empty() || !self.releases.is_empty() { Err(Unhandled::Wait) } else { Ok(()) }
    }
}
