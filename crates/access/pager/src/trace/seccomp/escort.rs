//! Watches every call of a stub that handles descriptors which its program's filter would not let the program have.
//!
//! Another process of the program can overwrite the stub, and so make it keep `/dev/userfaultfd` or send it away. So
//! the thread must have its table of descriptors to itself, may use only those that it makes during the job, and must have
//! closed them by the end. A process that breaks these rules is killed.

use fatewire_sys::ptrace::{Resume, Stop, Tracee};
use fatewire_sys::thread::Tid;
use fatewire_sys::{proc, ring};

use super::Escort;
use crate::calls::inspect::descriptors;
use crate::calls::outcome::Handled;
use crate::calls::passing::take_descriptor;
use crate::trace::Tracer;
use crate::trace::thread::Phase;

impl Tracer {
    /// Begins or ends a thread's escort as it is about to go on, and returns how it must do so.
    pub(in crate::trace) fn escort(&mut self, id: Tid, how: Resume) -> Resume {
        let Some(thread) = self.census.threads.get_mut(&id).filter(|thread| thread.confinement.has_permits) else {
            return how;
        };
        if matches!(&thread.phase, Phase::InStub(injection) if injection.gets_device) {
            thread.escort.get_or_insert_with(|| Escort { former: descriptors(id).collect() });
            // A signal cannot be passed on with a request for the next call, so the thread must stop again first.
            return if how == Resume::Run(0) || id.interrupt().is_err() { Resume::UntilCallExit } else { how };
        }
        if thread.escort.take().is_some_and(|escort| descriptors(id).any(|fd| !escort.former.contains(&fd))) {
            let _ = self.punish(id);
        }
        how
    }

    /// Checks a stop of an escorted thread. Returns `None` if it is to be handled as usual.
    pub(super) fn check_escorted(&mut self, id: Tid, stop: Stop) -> Option<Handled> {
        let escort = self.census.threads.get(&id)?.escort.as_ref().filter(|_| stop == Stop::CallExit)?;
        let call = id.registers().ok()?;
        let is_right = if id.is_entering_call() {
            escort.allows(&call)
        } else {
            // The kernel restricts only a ring that is disabled.
            let is_disabled = || take_descriptor(id, call.rax).and_then(|it| ring::forbid(&it, &[])).is_ok();
            call.orig_rax.cast_signed() != libc::SYS_io_uring_setup || call.rax.cast_signed() < 0 || is_disabled()
        };
        (!is_right).then(|| self.punish(id))
    }

    /// Kills a process whose stub has done what the real one never does.
    pub(in crate::trace) fn punish(&mut self, id: Tid) -> Handled {
        if !proc::is_dying(id) {
            let subject = format!("{} (pid {}) is killed: ", proc::name(id), id.0);
            self.notices.say_once("the pager's code in it was overwritten".into(), &subject);
        }
        Ok(id.signal_process(libc::SIGKILL)?)
    }
}
