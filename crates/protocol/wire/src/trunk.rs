//! Frames on a *trunk*: one link from a processor blade to a pipeline on another host, which many ports share.
//!
//! A port dials its processor blade's relay in place of the pipeline, and first sends a [`Via`]. The relay gives it a
//! *channel* of the trunk, which then carries just the [frames](crate::page) that a link of its own would. The port may
//! later get a channel of each [overflow](Signal::Overflow) trunk too.

use crate::machine::CONTROL_TAG;
use crate::page::Request;
use crate::{Io, LinkId, Malformed, PipelineId, PortId, SwitchEpoch, decode};
use serde::{Deserialize, Serialize};

/// The first byte of a frame on a channel. The channel's number follows.
const CHANNEL_TAG: u8 = 0x80;
const HEADER_BYTES: usize = 1 + size_of::<u64>();

/// A port's first frame to a relay.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Via {
    /// The switch that the port wants. The relay goes only to the one that its processor blade follows.
    pub switch: SwitchEpoch,
    /// The pipeline that the port wants.
    pub pipeline: PipelineId,
}

/// One port's share of a trunk. A relay never uses a number twice on one trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Channel(pub u64);

/// A control message on a trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// The relay has authenticated this port.
    Open(Channel, PortId),
    /// The sender has ended a channel. Frames that were on their way to it are dropped.
    Close(Channel),
    /// This trunk takes the bulk for which the relay's first one has no room, so it never goes ahead of other links.
    Overflow,
}

/// A frame on a trunk.
#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// A control message.
    Signal(Signal),
    /// A frame of one port's.
    Carried(Channel, &'a [u8]),
}

impl<'a> Frame<'a> {
    /// Parses one frame.
    pub fn parse(frame: &'a [u8]) -> Result<Self, Malformed> {
        match frame {
            [CONTROL_TAG, ..] => decode(frame).map(Self::Signal),
            [CHANNEL_TAG, rest @ ..] if let Some((number, frame)) = rest.split_first_chunk() => {
                Ok(Self::Carried(Channel(u64::from_le_bytes(*number)), frame))
            }
            _ => Err(Malformed),
        }
    }
}

impl Channel {
    /// Sends a frame on this channel of `trunk`. `head` must be no longer than a request's.
    pub fn send<Mail>(self, trunk: LinkId, head: &[u8], body: &[u8], io: &mut impl Io<Mail>) {
        let mut both = [CHANNEL_TAG; HEADER_BYTES + size_of::<Request>()];
        let both = &mut both[..HEADER_BYTES + head.len()];
        both[1..HEADER_BYTES].copy_from_slice(&self.0.to_le_bytes());
        both[HEADER_BYTES..].copy_from_slice(head);
        io.send(trunk, both, body);
    }
}
