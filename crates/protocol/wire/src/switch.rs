//! The messages that a switch's control lane exchanges with processor blades, with the other switch, and with
//! controller replicas and operators.

use crate::domain::{Domain, Seeds, Touch};
use crate::page::Watermark;
use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A message to a switch's control lane. The first message on a link determines what the link is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum ToSwitch {
    /// A processor blade's first message on each link to the switch of epoch `switch`. Before the processor collects
    /// `touches`, it makes its tasks' ports refuse answers from any other epoch. A switch that does not know that epoch
    /// or that incarnation yet closes the link, and the processor dials again within milliseconds.
    Report { processor: Incarnation, switch: SwitchEpoch, touches: Vec<Touch> },
    /// A processor's heartbeat.
    Beat(Beat),
    /// The processor confirms that the tasks of the [`ToProcessor::Hold`] with this serial get no more answers, and
    /// that their programs are frozen.
    Held(u64),
    /// The answer to [`ToProcessor::ReportWatermarks`]. It covers the processor's current and recently ended mappings.
    Watermarks(Vec<MappingWatermark>),
    /// This mount has written its cache for this cut.
    CacheWritten(TaskId, crate::RegionId),
    /// The active switch asks the standby for a lease. While the standby is slow to grant, the replicas relay this too.
    Renew(Renewal),
    /// The standby grants a lease, and echoes the epoch and the time of the request.
    Grant { switch: SwitchEpoch, asked: Time },
    /// The standby's answer to a [`Renewal`] that was relayed or that reports trouble. It travels by the same route as
    /// the renewal. The opinion is `None` until the standby has had time to ping every part.
    Opinion(SwitchEpoch, Option<Opinion>),
    /// Opens a liveness link from the other switch. The receiver echoes the message. After that the link carries
    /// nothing, and its closing shows that the receiver has died.
    LivenessLink,
    /// A question from a controller replica or an operator, to which the switch replies with an [`Answer`].
    Ask(Question),
    /// A blade that has been declared dead asks whether to restart. The switch echoes the message if so, and otherwise
    /// closes the link. `page` fills the message up, so that no answer comes while large packets are lost.
    MayRestart { page: Vec<u8> },
    /// A processor's only message on a link that it has dialled for a `CallBack`. The switch closes the link.
    CalledBack,
}

/// A processor blade's heartbeat, which asks for a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// The current time on the processor's clock.
    pub asked: Time,
    /// The time of the last heartbeat for which the processor has received a lease.
    pub leased: Time,
    /// The tasks that have crashed or may be crashing, and have had no notice yet, in order.
    pub failing: Vec<TaskId>,
    /// Whether the processor is about to replace its program, which closes its links. The switch then allows it a silence
    /// of [`crate::timeouts::HANDOVER_SILENCE`]. Its lease is no longer for that, so no declaration waits longer.
    pub hands_over: bool,
}

/// The active switch's request for a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// The epoch of the active switch.
    pub switch: SwitchEpoch,
    /// The time of the request on the active switch's clock. The lease is measured from it.
    pub asked: Time,
    /// The active switch's assessment of its own connectivity.
    pub condition: Condition,
    /// The blades and processors that the active switch does not hear.
    pub unheard: Vec<Incarnation>,
    /// The active switch's timeouts, which differ from the standby's while the hosts take on a new round trip.
    pub timing: Timing,
    /// Whether the active switch took over although it is drained, for a fault that a standby cannot see in itself. The
    /// other switch would meet that fault again, so the drain is no reason for it to take over.
    pub stands_in: bool,
    /// The lanes of parts that the standby is to try for its [`Opinion`].
    pub trials: Vec<(Incarnation, Lane)>,
    /// The parts that the active switch knows of, if no majority answers it and so its rows may be out of date.
    pub known: Option<Vec<Incarnation>>,
    /// The processors that are in a handover, each with the time for which it may still be silent.
    pub excused: Vec<(Incarnation, Duration)>,
}

/// The active switch's assessment of its own connectivity, which it reports to the standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// The switch hears every part, and its grants arrive in time.
    Well,
    /// Some part has gone quiet or gets no pages, and the switch wants the standby's [`Opinion`].
    InDoubt,
    /// The switch's grants are late or missing. The standby should take over if its own would arrive in time, and if it
    /// hears as many parts.
    Slow,
    /// The standby would lose less than the active switch, which misses some part on this path. It should take over.
    CutOff(Path),
    /// No controller majority answers the switch. The standby should take over if one answers it, and if it hears as
    /// many parts.
    NoMajority,
    /// One of the switch's pipelines does not run. The standby should take over as for `NoMajority`.
    Starved,
    /// Like `InDoubt`, and the switch's links are probably full. A short gap in its renewals is then no reason to take over.
    Congested,
}

/// What may fail between a switch and a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Path {
    /// Heartbeats or their answers, and so everything.
    Heartbeats,
    /// Only pages, or the new connections that would carry them.
    Pages,
}

/// The result of a switch's trial of a part that it hears. Worse results are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Proof {
    /// A new link carried a page both ways, and a processor dialled back.
    Passed,
    /// No trial has ended yet.
    #[default]
    Untried,
    /// The trial did not get this far.
    Failed(Lack),
}

/// The steps of a trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lack {
    /// A dial, and the answer to a ping.
    Link,
    /// The echo of a page.
    Pages,
    /// A processor's call.
    Call,
}

/// The standby's report of its own connectivity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opinion {
    /// The time of the [`Renewal`] that this answers.
    pub asked: Time,
    /// The blades and processors that answer the standby's heartbeats, each with the result of its trials.
    pub heard: BTreeMap<Incarnation, Proof>,
    /// Whether a controller majority answers the standby quickly enough for it to keep a lease.
    pub can_serve: bool,
}

/// A message from the active switch to a processor blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum ToProcessor {
    /// `run` tasks may run until `asked + length` on the processor's clock.
    Lease { asked: Time, length: Duration },
    /// The complete set of held tasks on this processor. A task that any switch held earlier resumes if it is not
    /// listed and has had no notice. The list may name a task whose admission the processor has not heard of yet.
    Hold { serial: u64, tasks: Vec<TaskId> },
    /// These tasks have been declared dead, each for the reason given. The switch resends a notice on each new link,
    /// for as long as the task has a row.
    Notice(Vec<(TaskId, String)>),
    /// Advises these surviving tasks that a region which they map has broken. The text says how.
    Advise { tasks: Vec<TaskId>, text: String },
    /// Asks for the watermarks of the processor's tasks in these groups of volumes.
    ReportWatermarks(Vec<GroupId>),
    /// This incarnation of the processor has been declared dead.
    Fenced,
    /// The regions of these mappings have been reset, and are in these generations.
    Generations(Vec<(TaskId, MapId, Generation)>),
    /// Something to pass on to a task.
    VolumeNews(TaskId, crate::cut::VolumeNews),
}

/// The highest watermark that a task has received from one extent of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappingWatermark {
    /// The extent's mirror group.
    pub group: GroupId,
    /// The task's mapping of the volume.
    pub mapping: MapId,
    /// The merged watermarks of all replies through that mapping.
    pub watermark: Watermark,
}

/// A question to a switch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Asks for the switch's [`Health`].
    Health,
    /// Asks for the domain that these deaths would have if they happened now.
    WhatIf(Seeds),
    /// Asks for every mapping through which a task has read or written.
    Touches,
    /// Asks the switch to compare the copies of every mirror group.
    Scrub,
    /// Like `Scrub`, for the copies that would remain without this blade, in the groups where one of those is on a disk.
    ScrubMirrorsOf(PartId),
}

/// A switch's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The answer to [`Question::Health`].
    Health(Health),
    /// The answer to [`Question::WhatIf`].
    WhatIf(Domain),
    /// The answer to [`Question::Touches`].
    Touches(Vec<Touch>),
    /// The answer to [`Question::Scrub`].
    Scrub(Vec<Scrubbed>),
    /// The switch is a standby, and only the active switch can answer this question.
    NotActive,
}

/// A mirror group whose requests have been waiting.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// The group.
    pub group: GroupId,
    /// What it waits for.
    pub reason: String,
    /// Whether the group is open, and has waited no longer than a slow disk or link would explain.
    pub is_brief: bool,
    /// Whether the reason comes from what the blades have shown, which the controller's rows do not have.
    pub is_explained: bool,
}

/// Pages of a mirror group that a copy has failed to read, also after a repair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flaw {
    /// The group.
    pub group: GroupId,
    /// Its members.
    pub blades: Vec<PartId>,
    /// What follows from it.
    pub kind: FlawKind,
    /// How many pages there are.
    pub pages: u64,
    /// The first of them, counted from the start of the extent.
    pub first: u32,
}

/// What follows from a [`Flaw`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlawKind {
    /// Another member can read the pages, so they lack a copy.
    Unrepaired,
    /// No member can read them.
    Unreadable,
    /// The rebuild target lacks them, so the member that it would replace stays.
    HoldsMove,
}

/// A switch's current state and statistics, which the controller's rows do not contain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The version of the rows that the switch has received.
    pub version: Version,
    /// Whether the switch is active and holds a lease.
    pub serving: bool,
    /// A description of any problem with the switch's lease or links. It names the part at fault, if that is known.
    pub trouble: Option<String>,
    /// The parts that have gone quiet, or whose declaration is pending.
    pub suspects: Vec<PartId>,
    /// Those of the suspects that answer on the links that they have, but accept no new one.
    pub unlinked: Vec<PartId>,
    /// Tasks that are held.
    pub held: Vec<TaskId>,
    /// The groups whose requests have been waiting.
    pub stalled: Vec<Stall>,
    /// The pages that copies cannot read.
    pub flaws: Vec<Flaw>,
    /// The groups being rebuilt, each with the number of its extent's pages that are done.
    pub rebuilding: Vec<(GroupId, u32)>,
    /// For each storage blade, its copies of groups that the rows neither have nor have deleted.
    pub forgotten: Vec<(PartId, Vec<GroupId>)>,
    /// The number of table entries that the switch has changed so far.
    pub table_updates: u64,
    /// The number of table updates that are waiting for the rate limiter.
    pub table_backlog: u64,
    /// Each pipeline's counters.
    pub pipelines: Vec<Counters>,
    /// Page operations sent to each blade so far.
    pub blade_operations: Vec<(PartId, u64)>,
}

/// What one pipeline has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Reads and probes admitted.
    pub reads: u64,
    /// Writes and discards sequenced.
    pub writes: u64,
    /// Flushes admitted.
    pub flushes: u64,
    /// Requests passed to the pipeline that owns their group.
    pub crossed: u64,
    /// Resent writes that had already been applied, and were not applied again.
    pub duplicates: u64,
    /// Requests answered with an error.
    pub refused: u64,
    /// Links closed for a malformed frame.
    pub malformed: u64,
    /// Pages copied to rebuild or repair a copy.
    pub copied: u64,
    /// Pages read to check a copy.
    pub checked: u64,
}

/// The result of comparing one group's copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrubbed {
    /// The group.
    pub group: GroupId,
    /// The number of copies that were compared. It is zero if the group could not be read to its end.
    pub copies: u8,
    /// Pages that hold data.
    pub pages: u64,
    /// The number of pages whose readable copies differ, or that have no readable copy.
    pub differing: u64,
    /// Pages that failed their checksum on one copy and were rewritten from another and read back.
    pub repaired: u64,
    /// Pages that one copy still lacks after that, because its disk is full or bad.
    pub unrepaired: u64,
}
