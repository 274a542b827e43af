//! Has a [borrowed](super::loans) thread do what it was borrowed for.

use std::time::Instant;

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;

use super::Errand;
use crate::calls::filter;
use crate::calls::inspect::memory_owner;
use crate::calls::outcome::Handled;
use crate::calls::registers::{again, has, is_restarting};
use crate::calls::signals::SignalSets;
use crate::trace::Tracer;
use crate::trace::attach::state::ForcedAttach;
use crate::trace::control::Way;
use crate::trace::thread::Phase;

impl Tracer {
    /// Handles the exit from an untraced call that the usual handlers have not asked to see.
    pub(in crate::trace) fn exit_unfollowed_call(&mut self, id: Tid) -> Handled {
        let call = id.registers()?;
        let (number, followed) = (call.orig_rax.cast_signed(), self.control.gate().waits.followed(id));
        if followed.is_none() && number >= 0 && call.rax.cast_signed() == -i64::from(libc::ENOSYS) {
            if self.borrow(id, Errand::Repeat) {
                return Ok(());
            } else if filter::may_rewrite(number, &self.mapped) && !proc::is_dying(id) {
                let subject = format!("system call {number} of {} (pid {}) fails with ENOSYS: ", proc::name(id), id.0);
                self.notices.say_once(
                    "the pager must change that call, and cannot while a debugger has its thread".into(),
                    &subject,
                );
            }
        } else if matches!(followed, Some(libc::SYS_setrlimit | libc::SYS_prlimit64))
            && self.census.needs_tracer(id)
            && self.borrow(id, Errand::None)
        {
            return Ok(());
        }
        self.exit_arrival(id)
    }

    /// Handles a stop of a thread that has been seized, whether or not it will be given back. Returns `None` if the usual handler must.
    pub(in crate::trace) fn follow_loan(&mut self, id: Tid, stop: Stop) -> Option<Handled> {
        match stop {
            Stop::CallEntry if self.control.way(&self.census, id) == Way::Borrowed => self.hand_over_before_call(id),
            Stop::CallExit if self.control.way(&self.census, id) == Way::Borrowed => {
                id.is_entering_call().then(|| self.resume(id, Resume::UntilCallExit))
            }
            Stop::Paused | Stop::GroupStop(_) => match self.control.gate().errands.remove(&id)? {
                Errand::None => None,
                errand => Some(self.run_errand(id, errand, stop != Stop::Paused).inspect_err(|_| {
                    self.control.gate().errands.insert(id, errand);
                })),
            },
            _ => None,
        }
    }

    pub(in crate::trace) fn run_errand(&mut self, id: Tid, errand: Errand, group_stopped: bool) -> Handled {
        let call = id.registers()?;
        match errand {
            Errand::Repeat => {
                id.set_registers(&again(call))?;
                self.resume(id, Resume::UntilCallExit)
            }
            Errand::MoveInPieces => {
                self.census.wait_for_owner(id).and_then(|()| self.finish_move(id, call, group_stopped))
            }
            Errand::Restart => self.restart_call(id, call),
            Errand::ReplaceMapping | Errand::MapAgain | Errand::FailMapping(_) => self.amend_mapping(id, errand, call),
            Errand::FailClone(error) if is_restarting(&call) => self.answer(id, call, -error),
            Errand::CloneAgain if is_restarting(&call) && self.hand_over(id, again(call))? => Ok(()),
            Errand::Attach => self.attach_after(id, call, group_stopped),
            // Nothing else may ever ask for the evictor again, so this must not give way to another thread's call.
            Errand::GoOn => self.census.wait_for_owner(id).and_then(|()| self.go_on(id, group_stopped)),
            _ => self.go_on(id, group_stopped),
        }
    }

    pub(in crate::trace) fn attach_after(&mut self, id: Tid, call: Registers, group_stopped: bool) -> Handled {
        let has_failed_with = |error: i32| call.rax.cast_signed() == -i64::from(error);
        // The call has run with the borrowing's interrupt pending.
        let mut must_repeat = is_restarting(&call) || has_failed_with(libc::EINTR);
        match call.orig_rax.cast_signed() {
            libc::SYS_open | libc::SYS_openat | libc::SYS_openat2 | libc::SYS_open_by_handle_at | libc::SYS_fcntl => {
                self.scans.check_all_descriptors(&mut self.census, &self.pager, id)?;
            }
            // It may have missed a remote page of another process. See [`crate::trace::memory::memory_file`].
            _ => must_repeat |= has_failed_with(libc::EIO) && memory_owner(id, call.rdi).is_some(),
        }
        // Another thread may have had the process paged meanwhile, or have failed to.
        let is_settled =
            self.census.image(id).is_some() || (self.census.thread(id).small.is_none() && !SignalSets::of(id).is_alone);
        if !is_settled && self.begin_attaching(id, if must_repeat { again(call) } else { call })? {
            return Ok(());
        } else if must_repeat && !is_restarting(&call) {
            id.set_registers(&again(call))?;
        }
        if is_settled { self.go_on(id, group_stopped) } else { self.resume(id, Resume::Run(0)) }
    }

    /// Takes the next step of an errand for the mapping that `call` has made.
    pub(in crate::trace) fn amend_mapping(&mut self, id: Tid, errand: Errand, call: Registers) -> Handled {
        if let Errand::FailMapping(error) = errand
            && call.rax.cast_signed() >= 0
            && self.census.thread(id).is_unpaged()
        {
            // It has no stub to run.
            let removal = Registers { orig_rax: libc::SYS_munmap.cast_unsigned(), rdi: call.rax, ..call };
            let after = Registers { rax: i64::from(-error).cast_unsigned(), ..call };
            return self.insert_call(id, Stop::Paused, removal, after);
        } else if call.rax.cast_signed() < 0 || self.census.thread(id).is_unpaged() {
            return self.resume(id, Resume::Run(0));
        }
        self.census.wait_for_owner(id)?;
        let is_preparing = match errand {
            _ if self.census.thread(id).small.is_some() => self.begin_attaching(id, call)?,
            Errand::MapAgain if self.control.way(&self.census, id) == Way::Borrowed => self.hand_over(id, call)?,
            // Another thread could take addresses that were free for a moment.
            Errand::MapAgain if has(call.r10, libc::MAP_FIXED) => {
                id.set_registers(&again(call))?;
                false
            }
            Errand::MapAgain => return self.remove_mapping(id, call, again(call)),
            Errand::FailMapping(error) => {
                return self.remove_mapping(id, call, Registers { rax: i64::from(-error).cast_unsigned(), ..call });
            }
            _ => return self.replace_mapping(id, call),
        };
        if !is_preparing {
            return self.resume(id, Resume::Run(0));
        }
        // It stops again after the stub.
        self.census.thread(id).forced_attach = Some(ForcedAttach::Taken(call.into(), Instant::now()));
        self.control.gate().errands.insert(id, errand);
        Ok(())
    }

    /// Gives a borrowed thread back at the start of the call that it has just made.
    pub(in crate::trace) fn restart_call(&mut self, id: Tid, mut registers: Registers) -> Handled {
        if let Some(space) = self.census.space(id)
            && let Phase::Calling(call) = &self.census.thread(id).phase
        {
            call.record(id, &space.update()?, &mut registers);
        }
        self.release(id);
        id.set_registers(&again(registers))?;
        self.resume(id, Resume::Run(0))
    }
}
