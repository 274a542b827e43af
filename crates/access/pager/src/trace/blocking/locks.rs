//! Keeps the end of an [alias](super::alias) from releasing POSIX locks, as closing any descriptor of a file does.
//!
//! | The process takes the lock | Remedy |
//! | --- | --- |
//! | Before the tracer looks | The alias is *kept*, until the process closes another descriptor of that file. |
//! | Between that look and the close | The lookout stops the thread on its way out of `fcntl`. It waits for the close, and calls again. |

use fatewire_sys::proc;
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;
use foldhash::{HashMap, HashSet};

use super::state::KeptAlias;
use crate::calls::descriptor::{Closable, FileId, file_id, has_posix_lock};
use crate::calls::outcome::Unhandled;
use crate::calls::registers::int;
use crate::trace::census::Census;
use crate::trace::control::Control;

#[derive(Default)]
pub struct Locks {
    /// The threads that are closing an alias of a regular file, each with its process and that file.
    closers: HashMap<Tid, (Tid, FileId)>,
    /// The threads that were in a call on such a file when its alias had been closed, until their next stop.
    bystanders: HashSet<Tid>,
}

impl Locks {
    /// Returns whether the thread may close its alias `fd`, which is otherwise kept. If so, [`Locks::end_close`] must follow.
    pub(super) fn begin_close(&mut self, census: &mut Census, control: &Control, id: Tid, fd: u64) -> bool {
        let Some(file) = file_id(id, fd).filter(|_| Closable::of(id, fd).is_none()) else { return true };
        let process = census.thread(id).process;
        // In this order, a lock either shows or has its thread stopped.
        control.watch_locks(true);
        if has_posix_lock(id, fd) {
            control.watch_locks(!self.closers.is_empty());
            let kept = KeptAlias { process, fd: int(fd).cast_unsigned(), file };
            census.image(id).into_iter().for_each(|image| image.kept_aliases.push(kept));
            return false;
        }
        self.closers.insert(id, (process, file));
        true
    }

    /// Call it when a thread has made a call of the tracer's, or has gone.
    pub(super) fn end_close(&mut self, census: &Census, control: &Control, id: Tid) {
        let Some((process, file)) = self.closers.remove(&id) else { return };
        let is_bystander = |other: &Tid| {
            let is_of_file = |fd: u32| file_id(*other, fd.into()) == Some(file);
            control.unfinished_call(*other).is_some_and(|call| call.descriptors().any(is_of_file))
        };
        // One of them may leave its call only once the lookout has ceased to watch.
        let others = proc::threads(process).into_iter().filter(|other| *other != id).filter(is_bystander);
        self.bystanders.retain(|other| census.threads.contains_key(other));
        self.bystanders.extend(others.filter(|other| super::interrupt(census, *other).is_ok()));
        control.watch_locks(!self.closers.is_empty());
    }

    /// Whether a thread that has stopped with these registers must repeat the call from which it is returning.
    pub(super) fn must_repeat(&mut self, census: &Census, id: Tid, call: &Registers) -> Result<bool, Unhandled> {
        let has_locked = (call.orig_rax.cast_signed(), call.rax, call.rcx) == (libc::SYS_fcntl, 0, call.rip)
            && matches!(int(call.rsi), libc::F_SETLK | libc::F_SETLKW);
        let is_its = |(process, file): &(Tid, FileId)| {
            *process == census.threads[&id].process && file_id(id, call.rdi) == Some(*file)
        };
        if has_locked && self.closers.values().any(is_its) {
            return Err(Unhandled::Wait);
        }
        Ok(self.bystanders.remove(&id) && has_locked)
    }
}
