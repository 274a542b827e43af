//! What the lanes of a switch post to each other.

use crate::group::Memory;
use crate::pipeline::batch::Batch;
use fatewire_wire::domain::Touch;
use fatewire_wire::page::{Reply, Request};
use fatewire_wire::processor::Told;
use fatewire_wire::switch::{Counters, Scrubbed};
use fatewire_wire::view::GroupRow;
use fatewire_wire::{
    Boot, Endpoint, Epoch, GroupId, Incarnation, LinkId, MapId, PartId, PipelineId, PortId, Position, Time, Version,
};
use std::sync::Arc;
use std::time::Duration;

/// A message between two lanes of a switch.
#[derive(Debug)]
pub struct Mail(pub(crate) Message);

#[derive(Debug)]
pub(crate) enum Message {
    // From the supervisor to a pipeline.
    /// The groups are this pipeline's, as described.
    Assign(Vec<(GroupId, Assignment)>),
    /// The group has gone, or is moving. Answered by `Released`.
    Release(GroupId),
    /// Answered by `Scrubbed`.
    Scrub(GroupId),
    /// The controller will never commit what the group asked for at this epoch.
    Refused(GroupId, Epoch),
    /// The blade can be reached again, though the link to it may not have noticed.
    Redial(Incarnation),
    /// A volume's group is to make all that it has sequenced durable. Answered by `Flushed`, with the same version.
    Flush(GroupId, Version),
    Testimony(GroupId, Testimony),

    // From a pipeline to the supervisor.
    Released(GroupId, Option<Box<Memory>>),
    Flushed(GroupId, Version),
    /// The group's copies have crashed, and this switch epoch has never served it. Answered by `Testimony`.
    Inquire(GroupId),
    Scrubbed(Scrubbed),
    /// What a replica remembers of who wrote the group.
    Writers(GroupId, Vec<Touch>),
    /// The group cannot go on from this epoch until the controller has committed this.
    Commit(GroupId, Epoch, Commit),
    Report(PipelineId, Report),

    // Between pipelines.
    Requests(Arc<Batch<(Origin, Request)>>),
    Replies(Arc<Batch<(LinkId, Reply)>>),
    /// This link of this pipeline has closed, so its waiting requests can go.
    HungUp(PipelineId, LinkId),
}

/// The way back to the port that sent a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub pipeline: PipelineId,
    pub link: LinkId,
    pub port: PortId,
}

/// How to reach one incarnation of one blade.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Holder {
    pub incarnation: Incarnation,
    pub boot: Boot,
    pub endpoint: Endpoint,
}

/// A group's row, with what a pipeline needs from the other tables.
#[derive(Clone, Debug)]
pub(crate) struct Assignment {
    pub row: GroupRow,
    pub version: Version,
    /// The present lives of those members that are not dead. A restarted storage blade's differs from the row's.
    pub members: Vec<Holder>,
    pub rebuild_target: Option<Holder>,
    /// The last mapping that can have used the group before this switch epoch.
    pub inherited: MapId,
    /// The supervisor has taken over, and waits to hear who wrote the group.
    pub wants_writers: bool,
    /// What the pipeline that has just released a volume's group knew of it.
    pub memory: Option<Box<Memory>>,
}

/// What the processor blades say was told of a group before this switch epoch, through mappings that last and that have ended.
#[derive(Debug)]
pub(crate) struct Testimony {
    pub present: Vec<Told>,
    pub ended: Vec<Told>,
}

/// A change of membership that a group asks for.
#[derive(Clone, Debug)]
pub(crate) enum Commit {
    Whole { floor: Position, copied: u32 },
    Settle { members: Vec<Incarnation>, floor: Position, exposed: Option<Exposed> },
}

/// Who may have been told of writes that no copy has: any mapping up to the last that is not vouched for.
#[derive(Clone, Debug)]
pub(crate) struct Exposed {
    pub last_mapping: MapId,
    pub vouched: Vec<MapId>,
}

/// For how long a member has owed some answer, and for how much of that it was late.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lag {
    pub owing: Duration,
    pub late: Duration,
}

/// What a group has done between two reports.
#[derive(Clone, Debug)]
pub(crate) struct Activity {
    pub group: GroupId,
    /// The requests that it started.
    pub requests: u64,
    /// Each member's lag, if the group is a volume's and is not being rebuilt.
    pub lags: Vec<(Incarnation, Lag)>,
}

/// A pipeline's state, sent a few times a second while it has work.
#[derive(Clone, Debug, Default)]
pub(crate) struct Report {
    pub counters: Counters,
    /// The groups that have had requests since the last report.
    pub requests: Vec<Activity>,
    pub blade_operations: Vec<(PartId, u64)>,
    /// Blades that owe this pipeline an answer, and for how long it has been asking.
    pub unanswered: Vec<(Incarnation, Duration)>,
    /// When each blade last sent this pipeline anything.
    pub heard: Vec<(Incarnation, Time)>,
    pub stalled: Vec<(GroupId, String)>,
    pub rebuilding: Vec<(GroupId, u32)>,
}
