//! The commands that no part sends any more.

use super::{Command, Join, Quota};
use crate::{Epoch, Generation, GroupId, Incarnation, MapId, Position, RegionId, SwitchEpoch, TaskId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A command that only old logs hold. It replays as it first ran, and a leader refuses a new one.
///
/// To retire a command, move its variant here from [`Command`] with its numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[allow(missing_docs, reason = "the variants explain their fields")]
#[cbor(map)]
#[rustfmt::skip]
pub enum Retired {
    /// A processor blade has failed a task whose admission the log has lost, and which `wrote` these regions in these
    /// generations. Those that are taintable are tainted, with all that is derived from them, and their dependents are
    /// condemned.
    #[n(47)] FailForgotten { #[n(0)] task: TaskId, #[n(1)] name: String, #[n(2)] wrote: Vec<(RegionId, Generation)> },
    /// If the rack has volumes, lists as dead each of these storage blades that it has never heard of.
    #[n(46)] ExpectDisks(#[n(0)] Vec<Join>),
    /// Charges a task with an automatic cap for as much of `bytes` of local memory as fits.
    #[n(35)] ReserveLocal { #[n(0)] task: TaskId, #[n(1)] bytes: u64 },
    /// Sets all of a tenant's limits.
    #[n(21)] SetQuota { #[n(0)] tenant: String, #[n(1)] quota: Quota },
    /// Sets the members of a volume's `group`, which must still be at `epoch`, to exactly `members`. All of them are
    /// durable up to `floor`, and the other members become former members.
    ///
    /// The tasks in `lost_writes` are condemned. Only old logs list any, because `Resume` now computes that list.
    #[n(4)] Settle {
        #[n(0)] switch: SwitchEpoch,
        #[n(1)] group: GroupId,
        #[n(2)] epoch: Epoch,
        #[n(3)] members: Vec<Incarnation>,
        #[n(4)] floor: Position,
        #[n(5)] lost_writes: Vec<TaskId>,
    },
    /// Works like `Settle`, for a switch that does not know which position the group had reached before its copies
    /// crashed.
    ///
    /// The mappings in `unaffected` are known to have seen nothing beyond `floor`. If any other mapping with an id up
    /// to `last_mapping` may have seen more, every task that maps the volume through such an id is condemned.
    #[n(28)] Resume {
        #[n(0)] switch: SwitchEpoch,
        #[n(1)] group: GroupId,
        #[n(2)] epoch: Epoch,
        #[n(3)] members: Vec<Incarnation>,
        #[n(4)] floor: Position,
        #[n(5)] last_mapping: MapId,
        #[n(6)] unaffected: Vec<MapId>,
    },
    /// The switch cannot show that the copies of a region's group are current, because the log has lost entries. The
    /// region is tainted, its dependents are condemned, and the group keeps only these `members`. With none, it is
    /// refused unless the region is private.
    #[n(44)] Doubt {
        #[n(0)] switch: SwitchEpoch,
        #[n(1)] group: GroupId,
        #[n(2)] epoch: Epoch,
        #[n(3)] members: Vec<Incarnation>,
    },
}

/// For `minicbor`'s `with` on a [`Command`] in a log. A retired command keeps the bytes that it had while it was in use.
#[allow(missing_docs, reason = "`minicbor` prescribes the functions")]
pub mod logged {
    use super::Command;
    use minicbor::encode::{Error, Write};
    use minicbor::{Decoder, Encoder};

    pub fn encode<C, W: Write>(command: &Command, to: &mut Encoder<W>, _: &mut C) -> Result<(), Error<W::Error>> {
        match command {
            Command::Retired(retired) => to.encode(retired)?.ok(),
            command => to.encode(command)?.ok(),
        }
    }

    pub fn decode<C>(from: &mut Decoder<'_>, _: &mut C) -> Result<Command, minicbor::decode::Error> {
        let start = from.position();
        from.decode().or_else(|error| {
            from.set_position(start);
            if error.is_unknown_variant() { from.decode().map(Command::Retired) } else { Err(error) }
        })
    }
}
