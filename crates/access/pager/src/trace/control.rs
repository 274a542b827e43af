//! The *control*: by which mechanism each thread is followed, and whether the program may run.

use fatewire_gate::{Lookout, Unfinished};
use fatewire_sys::ptrace::Tracee;
use fatewire_sys::thread::Tid;

use super::attach::widening::LightFilter;
use super::census::Census;
use super::clock::Clock;
use super::gate::Gate;
use super::thread::Thread;
use crate::calls::inspect::may_inspect;
use crate::calls::registers::CODE_SEGMENT_64_BIT;
use crate::guard::Guard;

#[derive(Default)]
pub struct Control {
    /// It is `None` if every thread is traced for life.
    pub gate: Option<Gate>,
    /// It is `None` if the user has accepted a host without BPF.
    pub lookout: Option<Lookout>,
    pub guard: Option<Guard>,
    pub light: Option<LightFilter>,
    pub frozen: bool,
    /// Whether the rack has kept the task waiting for some time.
    pub waits_for_rack: bool,
    pub dying: bool,
    /// Whether the first process has begun its command.
    pub started: bool,
    pub clock: Clock,
}

/// How a thread is followed. See [`super::gate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It waits in the gate, and its registers cannot be changed.
    Untraced,
    /// It is traced only for the moment, and runs none of its own code.
    Borrowed,
    /// It is traced for life.
    Traced,
}

impl Control {
    /// Whether its [`Way`] is [`Way::Untraced`]. This makes no system call.
    pub fn is_untraced(&self, id: Tid) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.follows(id))
    }

    pub fn way(&self, census: &Census, id: Tid) -> Way {
        // Every call of a 32-bit program needs the tracer, and one that forbids inspection could not be borrowed again.
        let must_stay = || id.registers().is_ok_and(|now| now.cs != CODE_SEGMENT_64_BIT || !may_inspect(id));
        let is_kept = |it: &Thread| it.confinement.is_handed_over || (it.is_unpaged() && must_stay());
        if self.is_untraced(id) {
            Way::Untraced
        } else if self.gate.is_some() && self.started && census.threads.get(&id).is_some_and(|it| !is_kept(it)) {
            Way::Borrowed
        } else {
            Way::Traced
        }
    }

    /// What the lookout knows of a traced thread's call.
    pub fn unfinished_call(&self, id: Tid) -> Option<Unfinished> {
        self.lookout.as_ref()?.unfinished_call(id.0)
    }

    /// Whether [`Control::unfinished_call`] misses none. A call that began untraced has no note.
    pub fn notes_every_call(&self) -> bool {
        self.gate.is_none() && self.lookout.is_some()
    }

    /// Whether the thread may be in a call that the tracer would have to resume.
    pub fn may_need_resuming(&self, id: Tid) -> bool {
        !self.notes_every_call() || self.unfinished_call(id).is_some()
    }

    /// See [`Lookout::watch_locks`].
    pub fn watch_locks(&self, is_wanted: bool) {
        self.lookout.iter().for_each(|lookout| lookout.watch_locks(is_wanted));
    }

    pub fn gate(&mut self) -> &mut Gate {
        self.gate.as_mut().expect("only a task that uses the gate has untraced threads")
    }

    /// Whether ptrace reports what happens to a thread of the program.
    pub fn is_seized(&self, census: &Census, id: Tid) -> bool {
        let is_asked = self.gate.as_ref().is_none_or(|gate| gate.has_errand(id));
        is_asked || (census.threads.contains_key(&id) && !self.is_untraced(id))
    }

    /// Whether a thread that has just begun a program could not be borrowed again once it had been given back.
    pub fn would_be_out_of_reach(&self, census: &Census, id: Tid) -> bool {
        self.gate.is_some() && !census.threads[&id].confinement.is_handed_over && !may_inspect(id)
    }
}
