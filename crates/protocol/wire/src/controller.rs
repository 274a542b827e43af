//! The messages between a client and one controller replica. Each link is about one rack.
//!
//! A client keeps a link to every replica, so that it learns of a commit from whichever replica applies it first.

use crate::command::{Command, Outcome};
use crate::switch::ToSwitch;
use crate::view::{Change, Update, View};
use crate::{EraId, PartId, RackId, SwitchEpoch, TaskId, Time};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Identifies a command, so that the controller applies it only once even if the client sends it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct RequestId {
    /// A random number that is the same for all of one client's commands.
    #[n(0)]
    pub client: u64,
    /// A number that rises with each of the client's commands.
    #[n(1)]
    pub serial: u64,
}

/// The rows that a subscriber wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interest {
    /// Every row, for a switch.
    Everything,
    /// The rows that the blade with this id needs: all parts, the active switch, the era, and the tasks and services that it
    /// runs. A snapshot also has those tasks' mappings and regions, which no update follows.
    Part(PartId),
}

impl Interest {
    /// The rows of `view` that this subscriber wants.
    pub fn snapshot(self, view: &View) -> View {
        let Self::Part(part) = self else { return view.clone() };
        let tasks = view.tasks.iter().filter(|(_, row)| row.processor == part);
        let services = view.services.iter().filter(|(_, row)| row.processor.part == part);
        let is_own = |task| view.tasks.get(task).is_some_and(|row| row.processor == part);
        let mappings = || view.mappings.iter().filter(|(_, row)| is_own(&row.task));
        let regions: BTreeSet<_> = mappings().map(|(_, row)| row.region).collect();
        View {
            era: view.era.clone(),
            generations: view.generations.clone(),
            mappings: mappings().map(|(id, row)| (*id, *row)).collect(),
            regions: regions.into_iter().map(|id| (id, view.regions[&id].clone())).collect(),
            services: services.map(|(id, row)| (*id, row.clone())).collect(),
            version: view.version,
            last_id: view.last_id,
            active: view.active,
            parts: view.parts.clone(),
            local_quotas: view.local_quotas.clone(),
            tasks: tasks.map(|(id, row)| (*id, row.clone())).collect(),
            ..View::default()
        }
    }

    /// The changes in `update` that this subscriber wants, if there are any. A blade is not told when a task's row is
    /// removed.
    pub fn update(self, update: &Update) -> Option<Update> {
        let share = |change: &Change| match (self, change) {
            (Self::Part(part), Change::Service(id, row)) => {
                Some(Change::Service(*id, row.as_ref().filter(|row| row.processor.part == part).cloned()))
            }
            (Self::Everything, _)
            | (
                _,
                Change::Active(_) | Change::Part(..) | Change::Era(_) | Change::Generations(_) | Change::LocalQuota(..),
            ) => Some(change.clone()),
            (Self::Part(part), Change::Task(_, Some(row))) if row.processor == part => Some(change.clone()),
            _ => None,
        };
        let changes: Vec<_> = update.changes.iter().filter_map(share).collect();
        (self == Self::Everything || !changes.is_empty()).then_some(Update { changes, ..*update })
    }
}

/// A message from a client to a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToController {
    /// Names the rack that this link is about. It must be the first message.
    Attach(RackId),
    /// Asks for a snapshot and every later update. The replica starts to send them once it has caught up.
    Subscribe(Interest),
    /// Asks the leader to commit a command, unless this replica's clock has passed the time. See [`crate::peer_clock`].
    Propose(RequestId, Command, Time),
    /// The active switch asks this replica for a lease, without going through the log. The replica grants it only if it
    /// has caught up, and its rows show this switch epoch as active and alive. Otherwise it does not answer.
    Lease(SwitchEpoch, Time),
    /// Asks for a [`FromController::Pong`].
    Ping,
    /// The standby switch measures the round trip to this replica. A replica that has caught up answers with
    /// [`FromController::Probed`].
    Probe(Time),
    /// A switch asks this replica to forward a message to the other switch, in case the direct link between them is
    /// cut.
    Relay(ToSwitch),
    /// The era to which the link's further commands belong. The leader refuses them in any other.
    Era(EraId),
}

/// A message from a replica to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a message is encoded or handled at once")]
pub enum FromController {
    /// The rows as this replica has applied them. The replica sends a new snapshot whenever it has skipped updates.
    Snapshot(View),
    /// The next update, sent only after this replica has applied it.
    Update(Update),
    /// The result of a command.
    Outcome(RequestId, Outcome),
    /// This replica cannot commit the command, because it is not a leader with a majority.
    NotLeader(RequestId, NotLeader),
    /// Grants a lease, by echoing the fields of [`ToController::Lease`].
    Granted(SwitchEpoch, Time),
    /// The answer to [`ToController::Ping`], with a reading of the replica's clock.
    Pong(Time),
    /// Tells a processor blade that these tasks of its own have been declared dead, each with the cause. The update
    /// with the changed rows follows, which takes a few milliseconds if the domain is large.
    Notices(Vec<(TaskId, String)>),
    /// Echoes the time in a [`ToController::Probe`].
    Probed(Time),
    /// Forwards a message to a switch, from the part with this name.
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
