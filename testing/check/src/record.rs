//! What clients sent and got back, and which deaths the rack declared, on one clock.

use crate::oracle::Class;
use crate::{Promise, Tally};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::fmt;

/// Nanoseconds on the recorder's monotonic clock.
pub type Nanos = u64;

/// The time of something that has not happened.
pub const NEVER: Nanos = Nanos::MAX;

/// An index into [`Record::tasks`].
pub type TaskIndex = usize;

/// An index into [`Record::regions`].
pub type RegionIndex = usize;

/// Something that happened at an unknown moment between two times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Span {
    /// Not before this.
    pub start: Nanos,
    /// Not after this. [`NEVER`] if it may not have happened at all.
    pub end: Nanos,
}

impl Span {
    /// It was never begun.
    pub const NEVER: Self = Self { start: NEVER, end: NEVER };

    /// It happened at exactly this time.
    pub fn at(time: Nanos) -> Self {
        Self { start: time, end: time }
    }

    /// It was begun at this time, and has not been answered.
    pub fn open(start: Nanos) -> Self {
        Self { start, end: NEVER }
    }

    /// Whether the two share a moment.
    pub fn overlaps(self, other: Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }
}

/// What an operation asks of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Action {
    /// Returned this value, if it was acknowledged. Zero is a hole.
    Read(u64),
    /// Stores a value that no other write to the page stores, and that is not zero.
    Write(u64),
    /// Makes the page a hole. One that covers several pages is recorded once for each.
    Discard,
    /// Makes the page durable. One that covers several pages is recorded once for each.
    Flush,
}

/// How an operation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Outcome {
    /// It was acknowledged.
    Done,
    /// The answer was that the region is broken.
    Broken,
    /// The client gave up at its deadline, so the request may still be on its way.
    TimedOut,
    /// Any other error.
    Failed,
    /// There was no answer.
    Unanswered,
}

/// One request about one page, or about a part of a page that is always written as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Op {
    /// Who asked.
    pub task: TaskIndex,
    /// The region or volume.
    pub region: RegionIndex,
    /// The page.
    pub page: u64,
    /// What was asked.
    pub action: Action,
    /// How it ended.
    pub outcome: Outcome,
    /// Read before the request left.
    pub start: Nanos,
    /// The last time, from `start` on, at which the answer had certainly not been handed over.
    pub pending: Nanos,
    /// Read after the answer came.
    pub end: Nanos,
}

impl Op {
    /// A request that has just been made.
    pub fn begin(task: TaskIndex, region: RegionIndex, page: u64, action: Action, start: Nanos) -> Self {
        Self { task, region, page, action, outcome: Outcome::Unanswered, start, pending: start, end: NEVER }
    }

    /// The time of its acknowledgement, or [`NEVER`].
    pub fn acknowledged(&self) -> Nanos {
        if self.outcome == Outcome::Done { self.end } else { NEVER }
    }
}

/// One attachment of a task to a region.
#[derive(Clone, Debug, Deserialize)]
pub struct Mapping {
    /// The region.
    pub region: RegionIndex,
    /// When it began.
    pub attached: Span,
    /// When it ended.
    pub detached: Span,
}

/// A task, as its own client knows it.
#[derive(Clone, Debug, Deserialize)]
pub struct Task {
    /// Its name.
    pub name: String,
    /// Its processor blade.
    pub processor: String,
    /// Its fate class.
    pub class: Class,
    /// Its declared group.
    pub group: Option<String>,
    /// The private region of a `run` task, on which it always depends.
    pub private: Option<RegionIndex>,
    /// Its attachments, past and present.
    pub mappings: Vec<Mapping>,
    /// Its operations are not in the record, so it may have touched whatever it maps.
    pub unrecorded: bool,
    /// Its admission.
    pub admitted: Span,
    /// Its clean end.
    pub closed: Span,
    /// When it was made to crash, or ended with an error that its class counts as a failure.
    pub crashed: Nanos,
    /// When it was told that it had failed.
    pub noticed: Nanos,
    /// When its processor blade says that it delivered that notice. This explains a late notice, and excuses none.
    pub delivered: Nanos,
    /// For how long the thread that heard the notice waited for a core, in the round of requests that it ended.
    pub core_wait: Nanos,
}

impl Task {
    /// A task that asks to be admitted at `start`.
    pub fn new(name: String, processor: String, class: Class, start: Nanos) -> Self {
        Self {
            name,
            processor,
            class,
            group: None,
            private: None,
            mappings: Vec::new(),
            unrecorded: false,
            admitted: Span::open(start),
            closed: Span::NEVER,
            crashed: NEVER,
            noticed: NEVER,
            delivered: NEVER,
            core_wait: 0,
        }
    }

    /// Notes that it asks, unbidden, to end with this status. Its class says whether that is a crash or a clean end.
    pub fn exit(&mut self, status: i32, now: Nanos) {
        if self.closed.start == NEVER && self.crashed == NEVER {
            *if self.class.fails_on_error && status != 0 { &mut self.crashed } else { &mut self.closed.start } = now;
        }
    }
}

/// A region or a volume.
#[derive(Clone, Debug, Deserialize)]
pub struct Region {
    /// Its name.
    pub name: String,
    /// Its fate class.
    pub class: Class,
    /// It is a volume.
    pub durable: bool,
    /// Each `untaint` and `reset`.
    pub healed: Vec<Span>,
    /// Each `reset`.
    pub emptied: Vec<Span>,
    /// For a volume, some moment of each outage in which it may have lost unflushed writes, in order.
    pub rollbacks: Vec<Span>,
}

impl Region {
    /// An empty region or volume.
    pub fn new(name: String, class: Class, durable: bool) -> Self {
        let (healed, emptied, rollbacks) = Default::default();
        Self { name, class, durable, healed, emptied, rollbacks }
    }
}

/// Where a region's copies were just before a death.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Copies {
    /// For each extent, the blades with a whole copy.
    pub whole: Vec<Vec<String>>,
    /// Blades with a copy that is being built.
    pub building: Vec<String>,
    /// The recorder looked earlier, and copies may have been placed or finished since.
    pub outdated: bool,
}

/// One declaration.
#[derive(Clone, Debug, Deserialize)]
pub struct Death {
    /// When it was committed.
    pub declared: Span,
    /// The parts declared dead.
    pub parts: Vec<String>,
    /// Where the copies were. A region that is left out had none.
    pub copies: BTreeMap<RegionIndex, Copies>,
    /// Volumes whose every copy may have lost unflushed writes by then.
    pub rolled_back: Vec<RegionIndex>,
    /// Regions whose blades may not have been heard since a failover. A task on a dead processor is then assumed to
    /// have touched them, since both ends of its edge are gone.
    pub unheard: Vec<RegionIndex>,
    /// The tasks that the rack says failed.
    pub tasks: Vec<TaskIndex>,
    /// The regions that the rack says broke.
    pub regions: Vec<RegionIndex>,
}

/// A time in which a processor blade's tasks could not hear from the rack.
#[derive(Clone, Debug, Deserialize)]
pub struct Outage {
    /// The processor blade. None if the controller itself was in trouble, which may delay notices and nothing else.
    pub processor: Option<String>,
    /// From the fault until it was back in touch.
    pub during: Span,
}

/// Everything that one run saw.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Record {
    /// Every task.
    pub tasks: Vec<Task>,
    /// Every region and volume.
    pub regions: Vec<Region>,
    /// Every operation, in any order.
    pub ops: Vec<Op>,
    /// Every declaration, in order.
    pub deaths: Vec<Death>,
    /// When processor blades were paused or cut off.
    pub outages: Vec<Outage>,
    /// What the recorder has checked by itself, such as a scrub or a program's exit.
    #[serde(skip)]
    pub tally: Tally,
}

impl Record {
    /// Counts one check by the recorder, which `complaint` describes if it failed.
    pub fn expect(&mut self, promise: Promise, holds: bool, complaint: impl FnOnce() -> String) {
        self.tally.expect(promise, holds, complaint);
    }

    /// The operations, sorted by their start.
    pub(crate) fn ops_by_start(&self) -> Vec<&Op> {
        let mut ops: Vec<_> = self.ops.iter().collect();
        ops.sort_by_key(|op| op.start);
        ops
    }

    /// One operation in words.
    pub(crate) fn describe(&self, op: &Op) -> String {
        let (task, region) = (&self.tasks[op.task].name, &self.regions[op.region].name);
        let Op { action, page, outcome, .. } = op;
        format!("{task}'s {action:?} of {region} page {page} ({}..{}, {outcome:?})", Clock(op.start), Clock(op.end))
    }
}

/// Shows a time as seconds.
#[derive(Clone, Copy, Debug)]
pub struct Clock(pub Nanos);

impl fmt::Display for Clock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            NEVER => f.write_str("never"),
            time => write!(f, "{}.{:06}s", time / 1_000_000_000, time % 1_000_000_000 / 1000),
        }
    }
}
