//! The shape of every protocol state machine: events and time in, frames and a deadline out.
//!
//! A process is one machine on its control lane and, for switches and blades, one more for each pipeline.
//! Real sockets and the simulator drive the very same machines through [`Io`].

use crate::{PipelineId, PortId, RackId, Time};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// The largest frame between parts, which a snapshot of a full rack must fit.
pub const PART_FRAME_BYTES_MAX: usize = 64 << 20;

/// One end of an ordered, authenticated stream of frames. A machine never sees the same id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// A thread of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Heartbeats, holds and notices, which never queue behind pages.
    Control,
    /// A pipeline of a switch, or the blade thread that serves it.
    Data(PipelineId),
}

/// Who has proved to be at the other end of a link.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Identity {
    /// A part, by name.
    Part(String),
    /// A task's port, by the ticket from its processor blade.
    Port(RackId, PortId),
    /// The operator's credential.
    Operator,
    /// A tenant's credential.
    Tenant(String),
}

/// Where to dial.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// The part that must answer.
    pub name: String,
    /// Where it listens.
    pub address: SocketAddr,
    /// The thread that gets the link.
    pub lane: Lane,
}

/// What happens to a machine.
#[derive(Debug)]
pub enum Event<'a, Mail> {
    /// A peer dialled this lane and proved who it is.
    Accepted(LinkId, Identity),
    /// A whole frame arrived.
    Frame(LinkId, &'a [u8]),
    /// A link ended or could not be made. Frames sent on it may have been lost from some point on.
    Closed {
        /// The link.
        link: LinkId,
        /// The address answered a dial, and the wanted part does not listen there.
        refused: bool,
    },
    /// Another lane of this process posted something.
    Mail(Mail),
}

/// What a machine can do. Nothing blocks: output is queued, and leaves by the end of the turn.
pub trait Io<Mail> {
    /// Starts a link. Frames may be sent at once; failure arrives as [`Event::Closed`].
    fn dial(&mut self, to: &Endpoint) -> LinkId;

    /// Queues one frame, `head` followed by `body`. A link that has ended swallows it.
    fn send(&mut self, link: LinkId, head: &[u8], body: &[u8]);

    /// Ends a link, after trying to send what is queued. No further event names it.
    fn close(&mut self, link: LinkId);

    /// Posts to another lane of this process, in order, and starts that lane if need be.
    fn post(&mut self, to: Lane, mail: Mail);

    /// Sends what is queued on an accepted link, and then keeps it only so that it closes the moment this process dies,
    /// sooner than its other links may. The machine has no more use for it.
    fn liveness_link(&mut self, _: LinkId) {}

    /// The bytes that are queued on a link, and that the kernel has yet to take.
    fn queued(&self, _: LinkId) -> usize {
        0
    }

    /// Queues one control message.
    fn say(&mut self, link: LinkId, message: &impl Serialize) {
        self.send(link, &encode(message), &[]);
    }

    /// Sends a control message whose last field is a run of bytes, and has been left empty, with `bytes` in that place.
    /// It spares a copy of them, and a buffer so large that the allocator would give it back to the kernel each time.
    fn say_with(&mut self, link: LinkId, message: &impl Serialize, bytes: &[u8]) {
        let mut head = encode(message);
        assert_eq!(head.pop(), Some(0), "the message ends with the length of an empty field");
        self.send(link, &postcard::to_extend(&bytes.len(), head).expect("a length is a number"), bytes);
    }
}

/// Protocol logic with no sockets, threads or clocks inside.
///
/// A turn is any number of [`Machine::handle`] calls and then one [`Machine::tick`]. The first turn is a lone tick.
pub trait Machine {
    /// What the lanes of this process post to each other.
    type Mail;

    /// Takes one event. Leases rely on `now` having been read *after* the event's bytes arrived.
    fn handle(&mut self, now: Time, event: Event<'_, Self::Mail>, io: &mut impl Io<Self::Mail>);

    /// Sees a turn's mail before it is handled, so as to draw into the cache what other cores wrote.
    fn preview(_mail: &[Self::Mail]) {}

    /// Sees the frames that have come together on a link before they are handled, so as to draw into the cache what
    /// they will need. It changes nothing.
    fn preview_frames<'a>(&self, _link: LinkId, _frames: impl Iterator<Item = &'a [u8]>) {}

    /// Ends a turn, and returns the latest time at which the next must begin.
    fn tick(&mut self, now: Time, io: &mut impl Io<Self::Mail>) -> Time;

    /// Whether its thread may poll for the next event. Otherwise it sleeps, which shows the kernel that its core is free.
    fn may_poll(&self, _now: Time) -> bool {
        true
    }

    /// Set on a control lane once its process must end.
    fn exit(&self) -> Option<Exit> {
        None
    }
}

/// A way to find out whether every core of this host can run a thread.
pub trait StallProbe {
    /// Asks every core, and does not wait.
    fn begin(&self);

    /// Whether some core has yet to answer.
    fn is_under_way(&self) -> bool;
}

/// Why a part's process ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    /// This incarnation was declared dead. The part starts afresh and joins again.
    Fenced,
    /// It was asked to stop, and has.
    Stopped,
    /// The part cannot go on, for this reason.
    Failed(String),
}

/// A peer sent something that the protocol does not allow. Its link is closed, and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed frame")]
pub struct Malformed;

/// The first byte of every control message. Fixed-layout frames start with another.
pub const CONTROL_TAG: u8 = 0;

/// The frame for a control message.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, vec![CONTROL_TAG]).expect("messages have known lengths")
}

/// The control message in a frame.
pub fn decode<'a, T: Deserialize<'a>>(frame: &'a [u8]) -> Result<T, Malformed> {
    match frame.strip_prefix(&[CONTROL_TAG]).map(postcard::take_from_bytes) {
        Some(Ok((message, []))) => Ok(message),
        _ => Err(Malformed),
    }
}
