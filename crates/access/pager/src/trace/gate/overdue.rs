//! *Overdue* calls: those that the porter has let run, because the pager was stopped or was waiting for the rack.
//!
//! Such a call's thread waits at its exit, and any child of it waits too, for as long as it takes. So the entry is handled late, as
//! if the call were still to come, and what the thread did next is put off until then. That gives the same result as being in time, except:
//!
//! | Call | What being late can do | Remedy |
//! | --- | --- | --- |
//! | A discard | A fetch that was under way brings back a page's old contents. | It is made again. |
//! | A `futex`, or an access to `/proc/PID/mem` | It fails on a remote page. | It is made again. |
//! | An `mremap` that grows locked memory | It waits for fills that the kernel refuses. | The new part is unregistered meanwhile. |
//! | Two forks or `mremap`s in one paged address space | Their events do not show which came first. | The task is ended. |

use std::time::Instant;

use fatewire_gate::Notice;
use fatewire_gate::calls::CLONES;
use fatewire_gate::porter::ENTRY_WAIT_MAX;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::Errand;
use super::state::OverdueCall;
use crate::calls::inspect::read_if_present;
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::has;
use crate::trace::Tracer;
use crate::trace::memory::call::Call;
use crate::trace::thread::Phase;

impl Tracer {
    /// The next notice that can be handled.
    pub(super) fn next_notice(&mut self) -> Option<Notice> {
        let gate = self.control.gate.as_mut().filter(|gate| !gate.is_closed)?;
        let overdue = &mut gate.overdue;
        if overdue.calls.is_empty() && overdue.put_off.is_empty() {
            return gate.waits.pass.next_notice();
        }
        overdue.put_off.extend(std::iter::from_fn(|| gate.waits.pass.next_notice()));
        let entries =
            self.waiting.iter().filter(|(id, stop)| *stop == Stop::CallEntry && overdue.calls.contains_key(id));
        match overdue.take_due(&entries.map(|(id, _)| *id).collect())? {
            Notice::Ended(id, unseen) => {
                Some(Notice::Ended(id, overdue.calls.remove(&Tid(id)).map(|it| it.number).or(unseen)))
            }
            notice => Some(notice),
        }
    }

    /// Has a thread wait at the entry to its call while another owns their space. A clone that would soon be overdue is put
    /// off instead: its thread waits in a ptrace stop, which has no limit, and then calls again. That also shortens the queue.
    pub(in crate::trace) fn wait_for_turn(&mut self, id: Tid) -> Handled {
        let since = *self.census.thread(id).keeping.queues_since.get_or_insert_with(Instant::now);
        let is_put_off = since.elapsed() > ENTRY_WAIT_MAX / 4
            && self.control.is_untraced(id)
            && !self.control.is_overdue(id)
            && CLONES.contains(&id.registers()?.orig_rax.cast_signed())
            && self.reserve(id, Errand::GoOn);
        if is_put_off { self.resume(id, Resume::Run(0)) } else { Err(Unhandled::Wait) }
    }

    /// Records that the call with these registers is overdue.
    pub(super) fn take_overdue(&mut self, id: Tid, call: &Registers) {
        let number = call.orig_rax.cast_signed();
        let reshapes = match number {
            libc::SYS_clone => !has(call.rdi, libc::CLONE_VM),
            libc::SYS_clone3 => read_if_present(id, call.rdi).is_none_or(|flags| !has(flags, libc::CLONE_VM)),
            _ => matches!(number, libc::SYS_fork | libc::SYS_mremap),
        };
        self.control.gate().overdue.calls.insert(id, OverdueCall { number, reshapes });
        if reshapes {
            self.require_sole_reshaper(id);
        }
    }

    /// Ends the task if this thread's fork or `mremap` overlaps another in its address space.
    pub(in crate::trace) fn require_sole_reshaper(&mut self, id: Tid) {
        let Some(overdue) = self.control.gate.as_ref().map(|gate| &gate.overdue.calls).filter(|it| !it.is_empty())
        else {
            return;
        };
        let Some(place) = self.census.threads.get(&id).and_then(|thread| thread.image) else { return };
        let mut others =
            self.census.threads.iter().filter(|(other, thread)| **other != id && thread.image == Some(place));
        if others.any(|(other, thread)| {
            matches!(thread.phase.call(), Some(Call::Fork | Call::Remap(_)))
                || overdue.get(other).is_some_and(|call| call.reshapes)
        }) {
            self.give_up("two threads of one process forked or moved memory, in an order that is not known");
        }
    }

    /// Ends the task if an overdue call has made a child whose memory the pager does not know. Call it before the child is claimed.
    pub(super) fn require_known_child(&mut self, parent: Tid) {
        if !self.control.gate().overdue.calls.contains_key(&parent) {
            return;
        }
        let Some(has_copy) = self.census.image(parent).map(|image| image.space.has_child()) else { return };
        match self.census.thread(parent).phase {
            Phase::Calling(Call::Clone { .. }) => {}
            Phase::Calling(Call::Fork) if has_copy => {}
            _ => self.give_up("a process made a child that cannot be paged"),
        }
    }

    /// Handles the exit from an overdue call that must be made again. Returns `None` for any other exit.
    pub(super) fn exit_overdue_call(&mut self, id: Tid) -> Option<Handled> {
        let number = self.control.gate().overdue.calls.remove(&id)?.number;
        let has_missed =
            number == libc::SYS_futex && id.registers().ok()?.rax.cast_signed() == -i64::from(libc::EFAULT);
        let must_repeat = match self.census.thread(id).phase {
            Phase::Calling(Call::Discard(_) | Call::MemoryFile) => true,
            // A scan may also have protected pages, and would not find them again.
            Phase::Calling(Call::Inquiry) => number != libc::SYS_ioctl,
            _ => has_missed,
        };
        if !must_repeat {
            return None;
        }
        if !self.borrow(id, Errand::Restart) && !proc::is_dying(id) {
            self.give_up("a thread made a call that must be repeated, and a debugger has that thread");
        }
        Some(Ok(()))
    }

    /// No thread that waits is answered after this.
    fn give_up(&mut self, what: &str) {
        self.control
            .close_gate(&self.pager, format!("its pager did not answer for {ENTRY_WAIT_MAX:?}, and meanwhile {what}"));
        self.signal_all(libc::SIGKILL);
    }
}
