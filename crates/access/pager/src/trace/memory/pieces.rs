//! Makes an `mremap` piece by piece, if the kernel has refused it because its range is several mappings.
//!
//! Natively a new mapping merges with its neighbours at once. A paged one can do so only when it has been registered, and never
//! does if a page of it was touched first: by another thread, by the kernel for a locked mapping, or by a fill or an eviction that
//! was meant for the mapping before it. See `journal/bugs/pager/an-mremap-that-failed-once.md`.

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::plan::{Piecing, Plan, Step};
use crate::calls::outcome::{Handled, to};
use crate::calls::registers::{again, int};
use crate::trace::Tracer;
use crate::trace::gate::Errand;
use crate::trace::thread::Phase;

impl Tracer {
    /// Lets a thread go on that returns from an `mremap` with `call`, unless it must make that in pieces.
    pub(in crate::trace) fn finish_move(&mut self, id: Tid, call: Registers, group_stopped: bool) -> Handled {
        let plan = self.census.image(id).and_then(|image| Plan::of(id, &image.space, call));
        let Some(plan) = plan.filter(|plan| plan.is_allowed(&self.census.threads[&id].confinement)) else {
            return self.go_on(id, group_stopped);
        };
        if self.control.is_untraced(id) {
            return if self.borrow(id, Errand::MoveInPieces) { Ok(()) } else { self.go_on(id, group_stopped) };
        }
        let (step, signal_mask) = (plan.first(), id.swap_signal_mask(u64::MAX)?);
        id.set_registers(&again(plan.registers(step)))?;
        self.census.own(id);
        let piecing = Piecing { plan, step, announced: None, signal_mask, group_stopped };
        self.census.thread(id).phase = Phase::Piecing(piecing.into());
        self.resume(id, Resume::UntilCallExit)
    }

    pub(in crate::trace) fn follow_pieces(&mut self, id: Tid, stop: Stop) -> Handled {
        let Some(space) = self.census.space(id) else { return Ok(()) };
        let mut now = id.registers()?;
        let is_entry = stop == Stop::CallExit && id.is_entering_call();
        let is_moving = is_entry && now.orig_rax.cast_signed() == libc::SYS_mremap;
        let announced = is_moving.then(|| self.enter_mremap(id, &space, &now)).transpose()?;
        if is_moving {
            self.require_sole_reshaper(id);
        }
        let Phase::Piecing(piecing) = &mut self.census.thread(id).phase else { return Ok(()) };
        match stop {
            _ if is_entry => piecing.announced = announced,
            Stop::CallExit => {
                let update = space.update()?;
                piecing.announced.take().inspect(|call| call.record(id, &update, &mut now));
                drop(update);
                let error = || to("move a mapping in pieces")(std::io::Error::from_raw_os_error(-int(now.rax)));
                piecing.step = piecing.plan.after(piecing.step, &now).ok_or_else(error)?;
                let next = piecing.plan.registers(piecing.step);
                if let Step::Return(_) = piecing.step {
                    id.set_registers(&next)?;
                    id.swap_signal_mask(piecing.signal_mask)?;
                    if piecing.group_stopped {
                        id.interrupt()?;
                    }
                    self.release(id);
                    return self.go_on(id, false);
                }
                id.set_registers(&again(next))?;
            }
            Stop::GroupStop(_) => piecing.group_stopped = true,
            // A signal cannot be passed on with a request for the next call, so the thread must stop again first.
            Stop::Signal(signal) => {
                id.interrupt()?;
                return self.resume(id, Resume::Run(signal));
            }
            _ => {}
        }
        self.resume(id, Resume::UntilCallExit)
    }
}
