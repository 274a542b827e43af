//! Messages between a task and its processor blade, one to a packet on a Unix socket.
//!
//! A task sends one [`Call`] at a time and gets one [`FromProcessor::Answer`] to each. Whatever else it must know
//! is in its control page, and [`FromProcessor::Ring`] only tells it to look. A connection that ends without
//! [`Call::Close`] is a crash.

use crate::command::{Admission, Attachment, NewTask, Refusal};
use crate::domain::Cause;
use crate::machine::CONTROL_TAG;
use crate::service::{NewService, Placed};
use crate::{MapId, OtherVersion, PROTOCOL_VERSION, RackId, Timing};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The largest packet in either direction.
pub const PACKET_BYTES_MAX: usize = 128 << 10;

/// From a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromTask {
    /// Something that has an answer.
    Call(Call),
    /// No thread of this `run` task runs, and none will until the hold with this number ends.
    Frozen(u32),
    /// This `run` task has had its signal.
    Signalled,
    /// The task has failed by itself, in this way.
    Crash(Cause),
    /// A pager without privilege asks, once, for a channel for the steps that need it. It does not wait behind a call.
    ///
    /// The channel's first packet carries an open `/dev/userfaultfd`. The pager then sends a [`PrivilegedStep`] in each
    /// packet. No other packet to a processor may carry a descriptor.
    PrivilegedChannel,
    /// From the operator, in place of a task: stop every program. The other tasks are stopped at SIGTERM, or when this
    /// connection ends, and then the processor exits. Each of the two steps sends `Stopping` and then `Stopped`.
    Shutdown {
        /// The operator's token.
        credential: Vec<u8>,
        /// The timeout for every task, in place of its class's.
        timeout: Option<Duration>,
    },
    /// A pager whose cap is automatic wants room for this many bytes. The control page shows what it gets.
    ReserveLocal(u64),
}

/// What a pager without privilege asks its processor blade to do with the descriptor that comes in the same packet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrivilegedStep {
    /// Enables a userfaultfd. The pager gets a [`FromProcessor::Ring`] when that is done.
    Enable {
        /// Whether it is for shared memory, and not private memory.
        is_for_shared: bool,
    },
    /// Checks these pages of a shared memory file for pins. [`Unpinned`] comes back on the channel.
    FindUnpinned(Vec<u64>),
}

/// For each page, whether it has no pin; or else the kernel's error number.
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
    Open { version: u16, credential: Vec<u8>, task: NewTask },
    /// In place of `Open`: has a program run as a service. Answered by `Placed`.
    Detach { version: u16, credential: Vec<u8>, service: Box<NewService> },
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
}

/// To a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromProcessor {
    /// How its call ended.
    Answer(Result<Answer, Refusal>),
    /// The control page has changed.
    Ring,
    /// A region that it maps has broken, and its class lets it live.
    Advice(String),
    /// How a [`FromTask::PrivilegedChannel`] ended. The packet carries the channel.
    PrivilegedChannel(Result<(), String>),
    /// A step of a shutdown has begun, and its tasks have at most this long.
    Stopping(Duration),
    /// That step is over. It lists the names of tasks that were killed, each with the cause.
    Stopped(Vec<(String, String)>),
}

/// What a call yields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The task has been admitted. The packet carries the descriptor of its control page, with its volumes' watermarks.
    Welcome(Box<Welcome>),
    /// The mapping as it is now. It has a cell in the control page. For a volume, the packet carries the descriptor of its
    /// watermarks. If the processor blade had no room for those, the task must not use the mapping.
    Attached(Attachment),
    /// Where the service went.
    Placed(Placed),
    /// It took effect.
    Done,
}

/// All that a new task needs to reach its memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// What the controller committed.
    pub admission: Admission,
    /// Its rack.
    pub rack: RackId,
    /// What its ports show to the switch.
    pub ticket: Vec<u8>,
    /// The cluster's timeouts.
    pub timing: Timing,
}
