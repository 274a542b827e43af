//! Keeps a task's local memory from exhausting a host that its processor blade has found to be short.
//!
//! The kernel would kill the largest process, which is a memory blade or another tenant. So the cap stops a little above
//! what the task had when the shortage began, and further growth goes remote. Memory that cannot be paged passes any cap,
//! so a task that goes on adding that is ended. Files in a tmpfs are such memory.
//!
//! A task within its floor first waits for the host to recover, since loans may be coming back, or their pages being packed.

use std::time::{Duration, Instant};

use fatewire_paging::Failure;
use fatewire_paging::abi::PAGE;
use fatewire_sys::host_memory::{Ceiling, HostMemory, Resident};
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use fatewire_sys::tmpfs::{self, Written};
use fatewire_wire::control_page::Shortage;
use foldhash::HashMap;

use crate::ProcessTree;

/// A task's paged memory may grow by what is available beyond the slack, divided by this.
const LEFT_PER_SHARE: u64 = 4;
/// The cap stays above the memory in use by that divided by this, within the bounds below. Reclaimers keep some of a cap
/// free, so a tighter one would make a steady task evict.
const USED_PER_MARGIN: u64 = 8;
const MARGIN_MIN: u64 = 4 << 20;
const MARGIN_MAX: u64 = 20 << 20;

/// A task within its floor waits until the host's memory has not risen for this long.
const PATIENCE: Duration = Duration::from_secs(3);
const FILLING_PERIOD: Duration = Duration::from_millis(4);

/// While nothing is left before the slack, a task that has written this much between two figures has its descriptors watched for
/// `WATCH`. A file that fills fast is open for a good part of the time, however briefly each time.
const WRITTEN_MIN: u64 = 1 << 20;
const WATCH: Duration = Duration::from_millis(200);
const WATCH_PERIOD: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct Restraint {
    /// The figures that were last acted on.
    seen: Option<Shortage>,
    /// Whether they are of a ceiling that this task is under. A `run` may be outside its processor blade's cgroup.
    applies: bool,
    /// The bytes that counted against the cap when the shortage began, and the highest cap since.
    first_used: u64,
    cap_max: u64,
    /// For a task that waits for its floor, the most that has been available since it began to, and when that was.
    wait: Option<(u64, Instant)>,
    growth: Growth,
    files: FileGrowth,
    /// The bytes that its processes had written to anything at the last figures, and until when its descriptors are watched.
    written: Option<u64>,
    watched_until: Option<Instant>,
}

impl Restraint {
    /// Acts on the processor blade's figures, and returns how soon to call again. The pool keeps `floor` bytes for the task.
    pub fn follow(&mut self, shortage: Option<Shortage>, floor: u64, program: &ProcessTree) -> Duration {
        let (last, now) = (std::mem::replace(&mut self.seen, shortage), Instant::now());
        let Some(Shortage { total, available, .. }) = shortage else { return Duration::MAX };
        let ceiling = Ceiling { total, available };
        // The figures stand still if the host recovers as fast as a task fills its floor, whose cap must still follow it.
        let is_filling = self.applies && floor > 0 && {
            let used = program.reading().used_bytes;
            self.may_wait(used, floor) && used > self.first_used + MARGIN_MIN / 4
        };
        if last != shortage || is_filling {
            self.restrain(last, ceiling, floor, program);
        }
        let is_watched = self.watched_until.is_some_and(|end| now < end);
        if self.applies && ceiling.left() == 0 && (last != shortage || is_watched) {
            let files = Vec::from_iter(program.processes().flat_map(tmpfs::written_by));
            // A file that it opens again is not a new one.
            if !files.is_empty() || !is_watched {
                end_if_grown(self.files.measure(files.into_iter()), ceiling, program);
            }
        }
        if is_watched {
            WATCH_PERIOD.max(now.elapsed())
        } else if is_filling {
            FILLING_PERIOD
        } else {
            Duration::MAX
        }
    }

    /// Acts on figures that differ from the `last`.
    fn restrain(&mut self, last: Option<Shortage>, ceiling: Ceiling, floor: u64, program: &ProcessTree) {
        let Ceiling { total, available } = ceiling;
        let used = program.reading().used_bytes;
        if last.is_none_or(|last| last.total != total) {
            let applies = HostMemory::find().ceilings().iter().any(|it| it.total == total);
            *self = Self { seen: self.seen, applies, first_used: used, cap_max: u64::MAX, ..Self::default() };
        }
        if !self.applies {
            return;
        }
        let may_wait = self.may_wait(used, floor);
        if may_wait {
            (self.first_used, self.cap_max, self.growth.added) = (used, u64::MAX, 0);
        }
        let share = if may_wait { ceiling.left() / 2 } else { ceiling.left() / LEFT_PER_SHARE };
        let allowed = used.max(self.first_used + share);
        self.cap_max = self.cap_max.min(allowed + (used / USED_PER_MARGIN).clamp(MARGIN_MIN, MARGIN_MAX));
        let added = self.growth.measure(program.processes().map(|id| (id, Resident::of(id))));
        if may_wait {
            let best = self.wait.filter(|(best, _)| *best >= available).unwrap_or((available, Instant::now()));
            let must_wait = ceiling.left() < ceiling.slack() / 4 * 3 && (self.wait.is_some() || added.is_some());
            self.wait = must_wait.then_some(best);
        } else {
            end_if_grown(added.map(|pages| pages * PAGE), ceiling, program);
        }
        let written = program.processes().filter_map(proc::written_bytes).sum();
        if self.written.replace(written).is_some_and(|last| written >= last + WRITTEN_MIN) && ceiling.left() == 0 {
            self.watched_until = Some(Instant::now() + WATCH);
        }
    }

    fn may_wait(&self, used: u64, floor: u64) -> bool {
        used < floor && (self.wait.is_none() || self.is_waiting())
    }

    /// Whether the program must stand still until the host has room for more of its floor.
    pub fn is_waiting(&self) -> bool {
        self.seen.is_some() && self.wait.is_some_and(|(_, since)| since.elapsed() < PATIENCE)
    }

    /// The most that the cap may be.
    pub fn cap_max(&self) -> u64 {
        if self.applies && self.seen.is_some() { self.cap_max } else { u64::MAX }
    }

    /// Whether an eviction could take more of a short host than it frees.
    pub fn eviction_costs(&self) -> bool {
        self.seen.is_some_and(|it| it.holds_remote_memory)
    }
}

/// Ends a task that has just added to these bytes, if they are too many. A lone grower so ends before blades refuse everyone, and many
/// small ones before nothing is left.
fn end_if_grown(added: Option<u64>, ceiling: Ceiling, program: &ProcessTree) {
    if added.is_some_and(|bytes| bytes > ceiling.available - ceiling.available.min(ceiling.slack()) / 2) {
        program.fail(Failure::HostIsFull);
    }
}

/// The pages that a task's processes have added, by the kernel's count.
#[derive(Default)]
struct Growth {
    last: HashMap<Tid, Resident>,
    added: u64,
}

impl Growth {
    /// Returns the pages that have been added in all, if that figure has just risen. A new process's pages may be its
    /// parent's, and shared ones may be in every process, so neither counts twice.
    fn measure(&mut self, processes: impl Iterator<Item = (Tid, Resident)>) -> Option<u64> {
        let last = std::mem::replace(&mut self.last, processes.collect());
        let private = last.iter().map(|(id, then)| self.last.get(id).map_or(0, |now| now.private) - then.private);
        let shared = |all: &HashMap<_, Resident>| all.values().map(|it| it.shared).max();
        let change = private.sum::<i64>() + shared(&self.last)? - shared(&last)?;
        self.added = self.added.saturating_add_signed(change);
        (change > 0).then_some(self.added)
    }
}

/// The bytes that a task has added to files in a tmpfs.
#[derive(Default)]
struct FileGrowth {
    /// The last sizes of the files that it had open, by device and inode, and of the file systems that it has written.
    files: HashMap<((u32, u32), u64), u64>,
    systems: HashMap<(u32, u32), u64>,
    added: u64,
}

impl FileGrowth {
    /// Returns the bytes that have been added in all, if that figure has just risen. Files may come and go between two
    /// looks, so a task that has a new one is charged with all that its file system has gained.
    fn measure(&mut self, written: impl Iterator<Item = Written>) -> Option<u64> {
        let mut written = Vec::from_iter(written);
        written.sort_by_key(|it| (it.device, it.inode));
        written.dedup_by_key(|it| (it.device, it.inode));
        let last =
            std::mem::replace(&mut self.files, written.iter().map(|it| ((it.device, it.inode), it.bytes)).collect());
        let before = self.added;
        for files in written.chunk_by(|one, other| one.device == other.device) {
            let Written { device, total_bytes, .. } = files[0];
            let gained = self.systems.insert(device, total_bytes).map_or(0, |then| total_bytes.saturating_sub(then));
            let grown = files.iter().map(|it| Some(it.bytes.saturating_sub(*last.get(&(device, it.inode))?)));
            self.added += grown.sum::<Option<u64>>().unwrap_or(gained);
        }
        (self.added > before).then_some(self.added)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_fork_nor_a_second_mapping_is_growth() {
        let mut growth = Growth::default();
        let mut measure = |all: &[(i64, i64)]| {
            growth.measure((1..).zip(all).map(|(id, &(private, shared))| (Tid(id), Resident { private, shared })))
        };
        assert_eq!(measure(&[(1000, 500)]), None);
        assert_eq!(measure(&[(1000, 500), (1000, 0)]), None);
        assert_eq!(measure(&[(1000, 500), (1000, 500)]), None);
        assert_eq!(measure(&[(1010, 500), (1020, 540)]), Some(70));
        assert_eq!(measure(&[(1010, 500), (1020, 540)]), None);
        assert_eq!(measure(&[(1011, 500), (1020, 540)]), Some(71));
    }
}
