//! Messages between any client and one controller replica, about one rack.
//!
//! A client keeps a link to every replica, so that it hears of a commit from whichever applies it first.

use crate::command::{Command, Outcome};
use crate::switch::ToSwitch;
use crate::view::{Change, Update, View};
use crate::{PartId, RackId, SwitchEpoch, TaskId, Time};
use serde::{Deserialize, Serialize};

/// Names a command, so that sending it again does not apply it twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// Random, and the same for all of one client's commands.
    pub client: u64,
    /// Rises with each command.
    pub serial: u64,
}

/// The rows that a subscriber wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interest {
    /// Every row, for a switch.
    Everything,
    /// For a blade: parts, the active switch, and the tasks and services that this part runs.
    Part(PartId),
}

impl Interest {
    /// The share of a snapshot that this subscriber gets.
    pub fn snapshot(self, view: &View) -> View {
        let Self::Part(part) = self else { return view.clone() };
        let tasks = view.tasks.iter().filter(|(_, row)| row.processor == part);
        let services = view.services.iter().filter(|(_, row)| row.processor.part == part);
        View {
            services: services.map(|(id, row)| (*id, row.clone())).collect(),
            version: view.version,
            last_id: view.last_id,
            active: view.active,
            parts: view.parts.clone(),
            tasks: tasks.map(|(id, row)| (*id, row.clone())).collect(),
            ..View::default()
        }
    }

    /// The share of an update that this subscriber gets, if any. A blade does not hear that a task's row has gone.
    pub fn update(self, update: &Update) -> Option<Update> {
        let share = |change: &Change| match (self, change) {
            (Self::Part(part), Change::Service(id, row)) => {
                Some(Change::Service(*id, row.as_ref().filter(|row| row.processor.part == part).cloned()))
            }
            (Self::Everything, _) | (_, Change::Active(_) | Change::Part(..)) => Some(change.clone()),
            (Self::Part(part), Change::Task(_, Some(row))) if row.processor == part => Some(change.clone()),
            _ => None,
        };
        let changes: Vec<_> = update.changes.iter().filter_map(share).collect();
        (self == Self::Everything || !changes.is_empty()).then_some(Update { changes, ..*update })
    }
}

/// From a client to a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToController {
    /// The first message: which rack this link is about.
    Attach(RackId),
    /// Asks for a snapshot, and every later update, once this replica has caught up.
    Subscribe(Interest),
    /// Asks the leader to commit a command.
    Propose(RequestId, Command),
    /// The active switch asks this replica alone for a lease. It is granted only by a replica that has caught up, and in
    /// whose applied rows that switch epoch is the active one and alive. Otherwise there is no answer.
    Lease(SwitchEpoch, Time),
    /// Answered by [`FromController::Pong`].
    Ping,
    /// The standby times this replica. One that has caught up answers with [`FromController::Probed`].
    Probe(Time),
    /// A switch asks this replica to pass a message to the other switch, in case their own link is cut.
    Relay(ToSwitch),
}

/// From a replica to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromController {
    /// The rows as this replica has applied them. It is sent again whenever updates were skipped.
    Snapshot(View),
    /// The next update, sent only after this replica has applied it.
    Update(Update),
    /// How a command ended.
    Outcome(RequestId, Outcome),
    /// This replica cannot commit. It names the leader that it knows of, or says why there is none.
    NotLeader(RequestId, NotLeader),
    /// Echoes a request for a lease that it grants.
    Granted(SwitchEpoch, Time),
    /// The replica is there.
    Pong,
    /// To a processor blade: these of its tasks have been declared dead, each for the reason given. The update that
    /// says so follows, a few milliseconds later if the domain is large.
    Notices(Vec<(TaskId, String)>),
    /// Echoes a probe.
    Probed(Time),
    /// To a switch: a message from the part of this name.
    Relayed(String, ToSwitch),
}

/// Why a replica cannot commit a command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotLeader {
    /// The replica with this name is the leader, so the client should ask there.
    Redirect(String),
    /// The replica knows of no leader that has a majority. The text explains why.
    NoLeader(String),
}

impl NotLeader {
    /// The leader's name, if the replica knows it.
    pub fn leader(&self) -> Option<&String> {
        match self {
            Self::Redirect(name) => Some(name),
            Self::NoLeader(_) => None,
        }
    }

    /// The reason why there is no leader, if there is none.
    pub fn into_trouble(self) -> Option<String> {
        match self {
            Self::Redirect(_) => None,
            Self::NoLeader(why) => Some(why),
        }
    }
}
