//! Handles the program's `wait4` and `waitid`, which must not see a helper.

use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Resume, Tracee};
use fatewire_sys::thread::Tid;

use super::{HelperState, children};
use crate::calls::outcome::{Handled, Unhandled};
use crate::calls::registers::{again, has, int};
use crate::trace::Tracer;

/// Which children a wait is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    Any,
    Process(u32),
    /// A process group or a pidfd. Neither can match a helper, which has its own session.
    Other,
}

pub fn is_wait4(registers: &Registers) -> bool {
    registers.orig_rax.cast_signed() == libc::SYS_wait4
}

/// A wait's options and target.
pub fn read_wait(registers: &Registers) -> (u64, Target) {
    let [first, second] = [registers.rdi, registers.rsi].map(int);
    match (is_wait4(registers), first) {
        (true, -1) => (registers.rdx, Target::Any),
        (true, 1..) => (registers.rdx, Target::Process(first.cast_unsigned())),
        (true, _) => (registers.rdx, Target::Other),
        (false, _) if first.cast_unsigned() == libc::P_ALL => (registers.r10, Target::Any),
        (false, _) if first.cast_unsigned() == libc::P_PID => (registers.r10, Target::Process(second.cast_unsigned())),
        (false, _) => (registers.r10, Target::Other),
    }
}

/// Rewrites a wait so that it reaps `child`. It keeps the same system call, which the program's own seccomp filter
/// evidently allows.
pub fn reaping(wait: Registers, child: u32) -> Registers {
    let options = |more: i32| u64::from((libc::__WALL | libc::WNOHANG | more).cast_unsigned());
    if is_wait4(&wait) {
        Registers { rdi: child.into(), rsi: 0, rdx: options(0), r10: 0, ..wait }
    } else {
        Registers { rdi: libc::P_PID.into(), rsi: child.into(), rdx: 0, r10: options(libc::WEXITED), r8: 0, ..wait }
    }
}

impl Tracer {
    /// Deals with the entry to `wait4` or `waitid`.
    pub(in crate::trace) fn enter_wait(&mut self, id: Tid) -> Handled {
        // A parent cannot reap a child until the tracer has, though the child's pidfd is already readable. A wait that
        // can block is not held up, since the child's SIGCHLD would then wake another thread.
        let may_not_block = |(options, target)| has(options, libc::WNOHANG) || target == Target::Other;
        if self.census.threads.iter().any(|(id, thread)| thread.has_finished && thread.leads_process && id.has_ended())
            && may_not_block(read_wait(&id.registers()?))
        {
            return Err(Unhandled::Wait);
        }
        let usual = if self.control.untraced_children(&self.census, id).next().is_some() {
            Resume::UntilCallExit
        } else {
            Resume::Run(0)
        };
        if self.helpers.children.is_empty() {
            self.helpers.waiters.insert(id, None);
            return self.resume(id, usual);
        }
        let registers = id.registers()?;
        let (options, target) = read_wait(&registers);
        let children = children(id, options);
        let helpers: Vec<_> =
            children.iter().copied().filter(|child| self.helpers.is_helper(&self.census, *child)).collect();
        let first_that_is = |state| helpers.iter().find(|helper| self.helpers.children.get(helper) == Some(&state));
        if first_that_is(HelperState::Exiting).is_some() {
            return Err(Unhandled::Wait);
        }
        if let Some(zombie) = first_that_is(HelperState::Zombie) {
            // Wait while the stub is starting an evictor. It must reap the launcher itself, because it needs the exit
            // status.
            if self.census.is_launching(id) {
                return Err(Unhandled::Wait);
            }
            if let Some(known_as) = proc::namespace_ids(*zombie).pop() {
                return self.substitute(id, reaping(registers, known_as), again(registers));
            }
        }
        let is_hopeless = match target {
            Target::Any => !helpers.is_empty() && !self.helpers.has_own_child(&self.census, &children, options),
            Target::Process(pid) => helpers.iter().any(|helper| proc::namespace_ids(*helper).pop() == Some(pid)),
            Target::Other => false,
        };
        if is_hopeless {
            return self.answer(id, registers, -libc::ECHILD);
        }
        let is_followed = target == Target::Any && !helpers.is_empty();
        self.helpers.waiters.insert(id, is_followed.then_some(options));
        self.resume(id, if is_followed { Resume::UntilCallExit } else { usual })
    }
}
