//! Messages between a task and its processor blade, one to a packet on a Unix socket.
//!
//! A task sends one [`Call`] at a time and gets one [`FromProcessor::Answer`] to each. Everything else that the task
//! must know is in its control page, and [`FromProcessor::Ring`] only tells it to read that page again. If the
//! connection ends without [`Call::Close`], the task has crashed.

use crate::command::{Admission, Attachment, NewTask, Refusal, Reply};
use crate::domain::Cause;
use crate::machine::CONTROL_TAG;
use crate::service::{NewService, Placed};
use crate::{MapId, OtherVersion, PROTOCOL_VERSION, RackId, Time, Timing};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The largest packet in either direction.
pub const PACKET_BYTES_MAX: usize = 128 << 10;

/// A message from a task to its processor blade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromTask {
    /// A request that gets an answer.
    Call(Call),
    /// The program of this `run` task is frozen, and stays frozen until the hold with this number ends.
    Frozen(u32),
    /// The program of this `run` task has been sent the signal for its failure notice.
    Signalled,
    /// The task reports that it has failed, with this cause.
    Crash(Cause),
    /// An unprivileged pager asks, once, for a channel on which to request the steps that need privilege. This is not a
    /// [`Call`], so it does not wait for a call in flight.
    ///
    /// The channel's first packet carries an open `/dev/userfaultfd`. The pager then sends a [`PrivilegedStep`] in each
    /// packet. No other packet to a processor may carry a descriptor.
    PrivilegedChannel,
    /// The operator, who opens no task, asks the processor to shut down. The first step stops every program. The second
    /// step starts at SIGTERM, and stops the other tasks; then the processor exits. The processor sends `Stopping` and
    /// then `Stopped` for each step. If this connection ends before SIGTERM, it carries on after the first step.
    ///
    /// Its encoding never changes, so that `down` works after the binary has been replaced.
    Shutdown(ShutdownOrder),
    /// A pager has written a demand in its [seat](crate::pool::Seat), which the arbiter was not watching.
    Demand,
    /// A mount names the file system that the processor must shut down if this connection ends, as the argument of
    /// `fatewire volume guard fail`. It is ignored unless it comes from root.
    FileSystem(Option<String>),
    /// Like [`FromTask::Shutdown`], but mounts are flushed and left in place, giving I/O errors, and not unmounted.
    ShutdownLeavingMounts(ShutdownOrder),
    /// A pager asks, once, for a channel to a new porter, through which its program can run untraced.
    Porter,
    /// The operator asks the processor to replace its program while its tasks run on. The answer is `Done` from the new
    /// program, or from the old one a [`Refusal::Invalid`] that says why not. The sender must be root or the processor's user.
    ///
    /// Its encoding never changes, since it comes from a later release.
    HandOver(HandoverOrder),
    /// A mount has written its cache for this cut.
    CacheWritten(crate::RegionId),
    /// A pager asks for a turn in which its program may wake from a doze, or with `false` gives that up. The answer is
    /// [`Gauge::Turn`](crate::control_page::Gauge::Turn).
    Waking(bool),
    /// A pager asks, once, for a channel on which it gets the lookout that its tracer needs.
    Lookout,
    /// A pager answers the [request to move](crate::checks::Checks::move_request) with this serial. With a bequest, it will
    /// never let its program run again, and closes next. Otherwise the program runs on, for this reason.
    Moved(crate::checks::Serial, Result<crate::moving::Bequest, String>),
    /// A pager asks, once, for a channel to a new [warden](crate::limits).
    Warden,
    /// An heir's pager is about to close, for [`TaskEnd::Returned`](crate::command::TaskEnd::Returned).
    Returned(crate::moving::Bequest, String),
}

/// The longest that a turn of [`FromTask::Waking`] keeps the next task waiting.
pub const WAKING_MAX: Duration = Duration::from_secs(3);

/// The operator's order to a processor blade to execute another release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverOrder {
    /// The operator's token.
    pub credential: Vec<u8>,
    /// The path of the new program.
    pub program: Vec<u8>,
    /// Whether only to find out if that program could take over.
    pub is_trial: bool,
}

/// The operator's order to a processor blade to shut down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShutdownOrder {
    /// The operator's token.
    pub credential: Vec<u8>,
    /// The stop timeout for every task, which overrides that of its class.
    pub timeout: Option<Duration>,
}

/// What an unprivileged pager asks its processor blade to do with the descriptor that is sent in the same packet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrivilegedStep {
    /// Enables a userfaultfd. The pager gets a [`FromProcessor::Ring`] when that is done.
    Enable {
        /// Whether the userfaultfd is for shared memory, as opposed to private memory.
        is_for_shared: bool,
    },
    /// Checks these pages of a shared memory file for pins. [`Unpinned`] comes back on the channel.
    FindUnpinned(Vec<u64>),
}

/// For each page, whether it is unpinned. An error is the kernel's error number.
pub type Unpinned = Result<Vec<bool>, i32>;

/// The largest packet on the channel of [`PrivilegedStep`]s.
pub const STEP_BYTES_MAX: usize = 4096;

impl FromTask {
    /// Refuses a [`Call::Open`] or [`Call::Detach`] of another version, whose other fields may have any layout.
    ///
    /// So that any two releases can explain a mismatch, the first bytes of those calls never change, and neither does
    /// the encoding of an answer that is a [`Refusal::Invalid`].
    pub fn check_version(packet: &[u8]) -> Result<(), OtherVersion> {
        let [CONTROL_TAG, 0, 0 | 1, fields @ ..] = packet else { return Ok(()) };
        match postcard::take_from_bytes(fields) {
            Ok((version, _)) if version != PROTOCOL_VERSION => Err(OtherVersion(version)),
            _ => Ok(()),
        }
    }
}

/// What a task can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Call {
    /// The first message, with [`crate::PROTOCOL_VERSION`] and the tenant's credential. Answered by `Welcome`.
    /// An attempt names its `service`.
    Open { version: u16, credential: Vec<u8>, task: NewTask, service: Option<crate::ServiceId> },
    /// A first message that opens no task, and asks for a program to be run as a service. Answered by `Placed`, or
    /// by `Expired` if the processor blade's clock has reached `expiry`. The controller does not take it after then.
    Detach { version: u16, credential: Vec<u8>, service: Box<NewService>, expiry: Time },
    /// Maps a named region or volume. Answered by `Attached`.
    Map(String),
    /// Ends a mapping and its edges. Answered by `Done`.
    Unmap(MapId),
    /// See [`crate::command::Command::Grow`]. Answered by `Attached`.
    Grow { pages: u64, lanes: u16 },
    /// Ends the task cleanly, with this exit status. Answered by `Done` once that is committed.
    Close(i32),
    /// See [`crate::command::Command::Shrink`]. Answered by `Attached`.
    Shrink(std::ops::Range<u64>),
    /// For a mount: see [`crate::command::Command::SetMounted`]. Answered by `Done`.
    SetMounted(bool),
    /// For a mount: see [`crate::command::Command::UseMount`]. Answered by `Done`.
    UseMount(u32),
    /// For a `run` task: see [`crate::command::Command::NeedMount`]. Answered by `Done`.
    NeedMount(crate::service::Need),
    /// See [`crate::command::Command::Lock`]. Answered by `Done` or `Rival`.
    Lock { mapping: MapId, action: crate::command::lock::Action, lock: crate::command::lock::Lock },
    /// Answered by `Done`, unless a process of this host would get old data from a dead mount once this volume is written.
    CheckHolders(String),
}

/// A message from a processor blade to a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromProcessor {
    /// The result of the task's call.
    Answer(Result<Answer, Refusal>),
    /// The control page has changed.
    Ring,
    /// A region that the task maps is tainted or lost, and the task's class lets it keep running.
    Advice(String),
    /// The result of [`FromTask::PrivilegedChannel`] and the other requests for a channel. On success, the packet carries the channel's
    /// descriptor.
    PrivilegedChannel(Result<(), String>),
    /// A step of a shutdown has begun, and its tasks have at most this long to end.
    Stopping(Duration),
    /// A step of a shutdown has finished. The list has the name of each task that was killed, with the cause.
    Stopped(Vec<(String, String)>),
    /// What the switch says of a volume that the task maps.
    VolumeNews(crate::cut::VolumeNews),
    /// The task's call will be answered only when the controller has a majority, however long that takes.
    Insisting,
    /// The packet carries a file with a message that is too long for a packet. [`FromProcessor::Enclosed`] follows.
    Enclosure,
    /// Stands for the message in the last enclosure, and carries that message's descriptor.
    Enclosed,
}

/// The result of a successful call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The task has been admitted. The packet carries the descriptor of its control page, with its volumes' watermarks.
    Welcome(Box<Welcome>),
    /// The current state of the mapping, which has a cell in the control page. For a volume, the packet carries the
    /// descriptor of its watermarks. If that is missing, the processor blade had no room for them, and the task must
    /// not use the mapping.
    Attached(Attachment),
    /// Where the controller placed the service.
    Placed(Placed),
    /// The call took effect.
    Done,
    /// The call had expired, and had no effect. The processor blade's clock showed this time.
    Expired(Time),
    /// The lock that is in the way.
    Rival(crate::command::lock::Lock),
}

impl Answer {
    /// The answer to a call that the processor blade has only passed on to the controller.
    pub fn of(reply: Reply) -> Self {
        if let Reply::Rival(lock) = reply { Self::Rival(lock) } else { Self::Done }
    }
}

/// All that a new task needs to reach its memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// What the controller committed.
    pub admission: Admission,
    /// The task's rack.
    pub rack: RackId,
    /// The credential with which the task's ports authenticate to the switch.
    pub ticket: Vec<u8>,
    /// The cluster's timeouts.
    pub timing: Timing,
    /// The time on the processor blade's clock, by which the task's lease is measured.
    pub clock: Time,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn a_shutdown_is_ordered_and_followed_in_the_bytes_of_the_third_release() {
        let second = Duration::from_secs(1);
        let order = ShutdownOrder { credential: vec![7], timeout: Some(second) };
        assert_eq!(encode(&FromTask::Shutdown(order)), [0, 5, 1, 7, 1, 1, 0]);
        assert_eq!(encode(&FromProcessor::Stopping(second)), [0, 4, 1, 0]);
        assert_eq!(encode(&FromProcessor::Stopped(vec![("a".into(), "b".into())])), [0, 5, 1, 1, b'a', 1, b'b']);
    }

    #[test]
    fn a_handover_is_ordered_and_answered_in_the_bytes_of_the_fourth_release() {
        let order = HandoverOrder { credential: vec![7], program: vec![b'/'], is_trial: true };
        assert_eq!(encode(&FromTask::HandOver(order)), [0, 10, 1, 7, 1, b'/', 1]);
        assert_eq!(encode(&FromProcessor::Answer(Ok(Answer::Done))), [0, 0, 0, 3]);
    }
}
