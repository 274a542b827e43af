//! Messages on a switch's control lane: with processor blades, with the other switch, and with whoever asks.

use crate::domain::{Domain, Seeds, Touch};
use crate::*;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// To a switch's control lane. The first message on a link says what the link is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum ToSwitch {
    /// A processor blade reports to the switch of switch epoch `switch`, on every new link. Before it collects `touches`,
    /// it makes its tasks' ports refuse answers from any other switch epoch. A switch that has yet to hear of that
    /// switch epoch or that incarnation closes the link, and the processor dials again within milliseconds.
    Report { processor: Incarnation, switch: SwitchEpoch, touches: Vec<Touch> },
    /// A processor's heartbeat: the time on its own clock, and that of the last heartbeat that a lease has answered.
    Beat(Time, Time),
    /// The tasks of the [`ToProcessor::Hold`] with this serial are gated and frozen.
    Held(u64),
    /// The active switch asks the standby for a lease. While the standby is slow to grant, the replicas relay this too.
    Renew(Renewal),
    /// The standby echoes a request that it grants.
    Grant { switch: SwitchEpoch, asked: Time },
    /// The standby answers a [`Renewal`] of this switch epoch that was relayed or reports trouble, by the way that it came.
    /// It has no opinion until it has had time to ask every part.
    Opinion(SwitchEpoch, Option<Opinion>),
    /// From the standby. It is echoed, after which the link only shows when the active switch dies.
    LivenessLink,
    /// From a controller replica or an operator. Answered with an [`Answer`].
    Ask(Question),
}

/// The active switch's request for a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// Its switch epoch.
    pub switch: SwitchEpoch,
    /// The time on its clock.
    pub asked: Time,
    /// How it is doing.
    pub condition: Condition,
    /// How many blades and processors it does not hear.
    pub unheard: usize,
}

/// How the active switch is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It hears every part, and its renewals come in time.
    Well,
    /// Some part has gone quiet, and it wants the standby's opinion.
    InDoubt,
    /// Its renewals come late or not at all, so a standby should take over if its own would come in time and it hears as much.
    Slow,
    /// The standby hears more than it does, and should take over.
    CutOff,
}

/// What the standby hears.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opinion {
    /// The time of the [`Renewal`] that this answers.
    pub asked: Time,
    /// The blades and processors that answer its heartbeats.
    pub heard: Vec<Incarnation>,
    /// A controller majority answers it quickly enough for a lease.
    pub can_serve: bool,
}

/// From the active switch to a processor blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum ToProcessor {
    /// `run` tasks may run until `asked + length` on the processor's clock.
    Lease { asked: Time, length: Duration },
    /// Exactly these tasks are held now; a task that an earlier hold named, from any switch, and that has had no
    /// notice, carries on. A task may be named before its processor has heard of its admission.
    Hold { serial: u64, tasks: Vec<TaskId> },
    /// These tasks have been declared dead, each for the reason given. Sent again on each new link until confirmed.
    Notice(Vec<(TaskId, String)>),
    /// A region that these surviving tasks map has broken, as the text says.
    Advise { tasks: Vec<TaskId>, text: String },
    /// This incarnation of the processor has been declared dead.
    Fenced,
}

/// What can be asked of a switch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Its health, tables and counters.
    Health,
    /// The domain that these deaths would have now.
    WhatIf(Seeds),
    /// Every mapping that has been touched.
    Touches,
    /// Compares the copies of every group.
    Scrub,
}

/// A switch's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// To [`Question::Health`].
    Health(Health),
    /// To [`Question::WhatIf`].
    WhatIf(Domain),
    /// To [`Question::Touches`].
    Touches(Vec<Touch>),
    /// To [`Question::Scrub`].
    Scrub(Vec<Scrubbed>),
    /// Only the active switch knows, and only once it has taken over.
    NotActive,
}

/// What a switch knows and the controller does not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The rows that it has.
    pub version: Version,
    /// It is active and holds a lease.
    pub serving: bool,
    /// What is wrong with its lease or its links, and which part is at fault, if that is known.
    pub trouble: Option<String>,
    /// Parts that have gone quiet or are held.
    pub suspects: Vec<PartId>,
    /// Tasks that are held.
    pub held: Vec<TaskId>,
    /// Groups whose requests have been waiting, and why.
    pub stalled: Vec<(GroupId, String)>,
    /// Groups being rebuilt, with the pages of the extent that are done.
    pub rebuilding: Vec<(GroupId, u32)>,
    /// Table entries changed so far.
    pub table_updates: u64,
    /// Table entries that wait for their turn.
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
    /// Writes that came again and were not applied again.
    pub duplicates: u64,
    /// Requests answered with an error.
    pub refused: u64,
    /// Links closed for a malformed frame.
    pub malformed: u64,
    /// Pages copied to rebuild or repair a copy.
    pub copied: u64,
}

/// The result of comparing one group's copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrubbed {
    /// The group.
    pub group: GroupId,
    /// The copies that were compared. Zero if the group could not be read to its end.
    pub copies: u8,
    /// Pages that hold data.
    pub pages: u64,
    /// Pages on which readable copies differ, or of which no copy is readable.
    pub differing: u64,
    /// Pages that failed their checksum on one copy and were rewritten from another.
    pub repaired: u64,
}
