//! Follows an exec in a process of which some threads are traced and some are not.
//!
//! An exec kills the other threads, and its own takes the id of the first. `journal/bugs/pager/an-exec-beside-borrowed-threads.md` has the evidence.
//!
//! | Trap | Remedy |
//! | --- | --- |
//! | Seizing any thread waits for the exec, which waits for the tracer to reap those that it has. | The thread is *detained*: it is seized later, if the exec leaves it alive. |
//! | Nothing reports the end of a traced first thread. | The notice of its successor's new id stands for that report. |
//! | A traced successor's stops can overtake the porter's notice that the first thread has ended. | They are put off until then. |

use fatewire_sys::ptrace::{Stop, Tracee};
use fatewire_sys::thread::Tid;

use crate::trace::Tracer;

impl Tracer {
    /// Seizes the detained threads whose processes are out of their execs. One that cannot be seized goes on as it would have.
    pub(super) fn seize_detained(&mut self) {
        let Some(gate) = &mut self.control.gate else { return };
        for id in std::mem::take(&mut gate.execs.detained) {
            if !self.control.gate().errands.contains_key(&id) {
                continue;
            } else if self.is_beside_exec(id) {
                self.control.gate().execs.detained.push(id);
                continue;
            } else if id.seize_and_interrupt().is_err() {
                self.control.gate().errands.remove(&id);
            }
            self.control.gate().waits.end_detention(id);
        }
    }

    /// Gives the records of an untraced thread the id that it has after its exec.
    pub(super) fn succeed_first_thread(&mut self, former: Tid, id: Tid) {
        if self.census.threads.contains_key(&id) {
            self.handle(id, Stop::Killed(libc::SIGKILL));
        }
        let gate = self.control.gate();
        gate.waits.rename(former, id);
        gate.errands.remove(&id);
        if let Some(errand) = gate.errands.remove(&former) {
            gate.errands.insert(id, errand);
        }
        gate.execs.detained.retain(|other| *other != id);
        gate.execs.detained.iter_mut().filter(|other| **other == former).for_each(|other| *other = id);
        gate.overdue.forget(former);
        gate.leaving.retain(|(other, ..)| *other != id);
        self.census.execing.remove(&former);
        self.control.guard.iter().for_each(|guard| guard.set_running(former, false));
        if let Some(thread) = self.census.threads.remove(&former) {
            self.census.threads.insert(id, thread);
        }
    }

    /// Handles what `Execs::put_off` has kept for the id of a thread that has ended.
    pub(super) fn take_successors_reports(&mut self, id: Tid) {
        let due: Vec<_> = self.control.gate().execs.early_reports.extract_if(.., |(other, _)| *other == id).collect();
        for (id, stop) in due {
            if self.accept_report(id, stop) {
                self.handle(id, stop);
            }
        }
    }
}
