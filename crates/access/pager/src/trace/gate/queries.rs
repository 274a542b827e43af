//! What the [`Control`] knows through the gate, and the requests to it that change no record of a thread.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use fatewire_gate::{Place, SentSignal, Steering};
use fatewire_paging::{Failure, Pager};
use fatewire_sys::proc;
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;

use super::Gate;
use crate::trace::census::Census;
use crate::trace::control::Control;

impl Control {
    /// When this is readable, there are stops to take.
    pub fn gate_socket(&self) -> Option<BorrowedFd<'_>> {
        self.gate.as_ref().filter(|gate| !gate.is_closed).map(|gate| gate.waits.pass.as_fd())
    }

    /// See `Pass::poll_for`.
    pub fn poll_gate_for(&self, window: Duration) {
        self.gate.iter().for_each(|gate| gate.waits.pass.poll_for(window));
    }

    /// The last signal that was sent to an untraced first process, unless that has been taken already.
    pub fn take_sent_signal(&mut self, census: &Census, first: Tid) -> Option<SentSignal> {
        let is_traced = census.threads.get(&first).is_some_and(|it| it.confinement.is_handed_over);
        let gate = self.gate.as_mut()?;
        let sent = gate.waits.pass.steering().last_signal()?;
        (gate.last_signal.replace(sent) != Some(sent) && !is_traced).then_some(sent)
    }

    pub fn steering(&self) -> Option<Arc<Steering>> {
        self.gate.as_ref().map(|gate| Arc::clone(gate.waits.pass.steering()))
    }

    pub fn is_overdue(&self, id: Tid) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.overdue.calls.contains_key(&id))
    }

    /// Drops what was to be done with a thread that has ended, however that was reported. Another may get its id.
    pub fn forget_in_gate(&mut self, id: Tid) {
        if let Some(gate) = &mut self.gate {
            gate.errands.remove(&id);
            gate.overdue.forget(id);
        }
    }

    /// Holds the untraced threads of a process whose launcher is about to copy its descriptors, since their closes are not seen.
    pub fn summon_beside_launcher(&self, starter: Tid) {
        if self.gate.is_some() {
            proc::threads(starter).into_iter().filter(|id| self.is_untraced(*id)).for_each(|id| drop(id.interrupt()));
        }
    }

    /// Whether a thread of a frozen program waits at the entry to a call, or may yet come to one. Its call would become
    /// [overdue](super::overdue) if the pager were suspended now.
    pub fn may_have_entries(&self) -> bool {
        let Some(Gate { waits, .. }) = &self.gate else { return false };
        waits.all().into_iter().any(|id| match waits.place(id) {
            Some(place) => place == Place::Entry,
            None => waits.followed(id).is_none() && matches!(proc::state(id), Some('R' | 'D')),
        })
    }

    /// Whether a paged thread of a frozen program is still busy in the kernel, and not in a wait for the pager.
    pub fn may_fault_in_call(&self, census: &Census) -> bool {
        let waits = |id: Tid| self.gate.as_ref().is_some_and(|gate| gate.waits.place(id).is_some());
        let mut paged = census.program_threads().filter(|(_, thread)| thread.image.is_some());
        paged.any(|(id, _)| !waits(*id) && !census.is_execing(*id) && proc::is_busy(*id))
    }

    /// The paged, untraced processes that this thread's process has made.
    pub fn untraced_children(&self, census: &Census, id: Tid) -> impl Iterator<Item = Tid> {
        let paged = self.gate.iter().flat_map(|_| &census.threads).filter(|(_, thread)| thread.image.is_some());
        paged.filter_map(move |(child, thread)| {
            let creator = thread.creator.filter(|_| self.is_untraced(*child))?;
            proc::is_thread_of(creator, id).then_some(*child)
        })
    }

    pub fn are_all_untraced(&self, census: &Census) -> bool {
        self.gate_socket().is_some()
            && census.program_threads().all(|(id, _)| self.is_untraced(*id) && !self.is_seized(census, *id))
    }

    /// Keeps a thread in its present wait for as long as it is detained. Only an errand needs that. At another wait, the thread
    /// could hold up the exec.
    pub fn hold_if_detained(&mut self, id: Tid) {
        if self.gate().execs.detained.contains(&id) {
            self.gate().waits.detain(id);
        }
    }

    pub fn close_gate(&mut self, pager: &Pager, why: String) {
        self.gate().is_closed = true;
        pager.fail(Failure::LostGate(why));
    }

    /// Fails the task if a thread that has been killed may have been so for the loss of the gate.
    pub fn check_gate(&mut self, pager: &Pager) {
        if let Some(why) = self.gate.as_ref().filter(|gate| !gate.is_closed).and_then(|gate| gate.waits.pass.closure())
        {
            self.close_gate(pager, why);
        }
    }
}
