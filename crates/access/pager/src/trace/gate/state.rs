//! The records of errands, execs, overdue calls and paces.

use std::collections::VecDeque;
use std::thread::JoinHandle;
use std::time::Instant;

use fatewire_gate::Notice;
use fatewire_sys::ptrace::Stop;
use fatewire_sys::thread::Tid;
use foldhash::{HashMap, HashSet};

/// What a thread is borrowed for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Errand {
    /// Its first stop is handled as any traced thread's.
    None,
    /// Its small process is to be paged. The call at whose entry it waited has run by then, or is to be restarted.
    Attach,
    /// It is to start an evictor, or to copy tables.
    GoOn,
    /// It is mapping /dev/zero, whose pages cannot be filled, or populating. Empty anonymous memory is to take that place.
    ReplaceMapping,
    /// It is making a shared mapping of /dev/zero, which it is to make again once it has been handed over.
    MapAgain,
    /// It is making a mapping that is to fail with this error.
    FailMapping(i32),
    /// It is at the entry to a `fork` or a `clone`, which is to fail with this error.
    FailClone(i32),
    /// It is at the entry to a `clone3`, which it is to make once it has been handed over.
    CloneAgain,
    /// It is to make in [pieces](crate::trace::memory::pieces) the `mremap` that has just failed.
    MoveInPieces,
    /// It is to repeat the call that has just failed.
    Repeat,
    /// It is to make an [overdue](super::overdue) call anew, through the gate.
    Restart,
}

#[derive(Default)]
pub struct Execs {
    pub(super) detained: Vec<Tid>,
    pub(super) early_reports: Vec<(Tid, Stop)>,
}

impl Execs {
    /// Keeps a report under an untraced thread's id if it is that thread's successor's, and returns whether it is.
    pub fn put_off(&mut self, id: Tid, stop: Stop) -> bool {
        let is_early = stop == Stop::Exec || self.early_reports.iter().any(|(other, _)| *other == id);
        self.early_reports.extend(is_early.then_some((id, stop)));
        is_early
    }
}

#[derive(Default)]
pub struct Overdue {
    /// Each stays until its exit is handled.
    pub(super) calls: HashMap<Tid, OverdueCall>,
    /// Notices that have been read, and not handled.
    pub(super) put_off: VecDeque<Notice>,
}

pub struct OverdueCall {
    pub(super) number: i64,
    /// Whether it is a fork or an `mremap`.
    pub(super) reshapes: bool,
}

impl Overdue {
    pub fn forget(&mut self, id: Tid) {
        self.calls.remove(&id);
    }

    /// Takes the first notice that neither concerns one of the `unhandled` entries, nor follows another that does. A thread
    /// that has ended in its call needs that entry no longer.
    pub(super) fn take_due(&mut self, unhandled: &HashSet<Tid>) -> Option<Notice> {
        let mut behind = HashSet::default();
        let index = self.put_off.iter().position(|notice| {
            let (threads, is_end) = (notice.threads().map(Tid), matches!(notice, Notice::Ended(..)));
            let waits = threads.iter().any(|id| behind.contains(id) || (unhandled.contains(id) && !is_end));
            behind.extend(threads.into_iter().filter(|_| waits));
            !waits
        })?;
        self.put_off.remove(index)
    }
}

#[derive(Default)]
pub struct Paces {
    /// The pages that were drawn at the last look, which are charged to the cap.
    pub(super) drawn: i64,
    pub(super) last_look: Option<Instant>,
    /// The signals that have lately been sent to every process, and when.
    pub(super) broadcasts: Vec<(i32, Instant)>,
}

/// The releases that are under way, each with its space's place.
pub type Releases = Vec<(u32, JoinHandle<Option<()>>)>;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::fixtures::thread;

    #[test]
    fn notices_wait_behind_an_unhandled_entry_and_behind_each_other_except_for_an_end() {
        let [parent, child, other, killed] = [0, 1, 2, 3].map(|n| thread(n).0);
        let notices = [
            Notice::Spawned(parent, child),
            Notice::MayDump(child),
            Notice::MayDump(other),
            Notice::Ended(killed, None),
        ];
        let mut overdue = Overdue { put_off: notices.into(), ..Overdue::default() };
        let mut due = |unhandled: &[i32]| {
            let unhandled = unhandled.iter().copied().map(Tid).collect();
            std::iter::from_fn(|| overdue.take_due(&unhandled)).map(|notice| notice.threads()[0]).collect::<Vec<_>>()
        };
        assert_eq!(due(&[parent, killed]), [other, killed]);
        assert_eq!(due(&[]), [parent, child]);
    }

    #[test]
    fn a_successors_reports_are_put_off_from_its_exec_on() {
        let mut execs = Execs::default();
        let reports = [(0, Stop::Paused), (0, Stop::Exec), (0, Stop::Paused), (1, Stop::Paused)];
        assert_eq!(reports.map(|(n, stop)| execs.put_off(thread(n), stop)), [false, true, true, false]);
    }
}
