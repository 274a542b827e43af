//! Decides when a link is stuck, and whether a probe that has passed is reason to replace it. This module does no I/O.

use fatewire_sys::tcp::Flow;
use fatewire_wire::{Lane, Time};
use std::net::SocketAddr;
use std::time::Duration;

/// How long a link may wait for an acknowledgement before its path is probed. Linux delays one by up to 40 ms.
const STUCK_AFTER: Duration = Duration::from_millis(45);

/// A control link's own retransmissions are quick for this long, and it costs more to replace.
const CONTROL_STUCK_MIN: Duration = Duration::from_millis(150);

/// How long a link must have been stuck if nothing shows that its path was out. By then TCP has sent it again.
const LONE_STUCK_MIN: Duration = Duration::from_millis(200);

/// A probe that had to queue shows a full network, where sending everything again does harm. It counts only after this long.
const QUEUED_STUCK_MIN: Duration = Duration::from_secs(2);
const QUEUEING_MAX: Duration = Duration::from_millis(10);

/// The path was out if this many probes in a row had no answer.
const PROBES_IN_OUTAGE: u32 = 2;

/// A link that waits for an answer is nudged after half of its time of quiet, within these bounds. No request waits longer
/// than the last.
const NUDGE_MIN: Duration = Duration::from_millis(45);
const NUDGE_MAX: Duration = Duration::from_millis(250);
const NUDGING_LASTS: Duration = Duration::from_secs(30);

/// What a look at a link has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It needs no look until it is used again.
    Rests,
    Busy,
    /// All that this end sent has arrived, and the answer may be stuck at the other. Only sending something can show that.
    NeedsNudge,
    /// Its path is to be probed. This is its usual round trip.
    Stuck(Duration),
}

/// A probe that has got through.
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    pub began: Time,
    /// What the probe's connection met, if a full-size echo came back. Otherwise the host has only answered the dial.
    pub echo: Option<Flow>,
}

#[derive(Clone, Copy)]
struct Wait {
    since: Time,
    delivered: u32,
    /// When TCP was first seen to have sent the data again.
    resent_at: Time,
    has_met_outage: bool,
}

/// What the end that dialled knows of one link's progress.
pub struct Vigil {
    pub address: SocketAddr,
    pub lane: Lane,
    is_listed: bool,
    /// Whether anything has arrived since the last look, and since the last frame was sent.
    has_heard: bool,
    is_answered: bool,
    /// The frames sent since the link last rested. After several, an answer does not show that all have come.
    frames: u8,
    heard_at: Time,
    nudged_at: Time,
    wait: Option<Wait>,
}

impl Vigil {
    /// The vigil over a dial that begins now, and that the caller lists for looks.
    pub fn new(now: Time, address: SocketAddr, lane: Lane) -> Self {
        Self {
            address,
            lane,
            is_listed: true,
            has_heard: false,
            is_answered: false,
            frames: 0,
            heard_at: now,
            nudged_at: now,
            wait: Some(Wait { since: now, delivered: 0, resent_at: Time::NEVER, has_met_outage: false }),
        }
    }

    /// Records that a frame is sent. Returns whether the link has rested, and must be listed for looks again.
    #[inline]
    pub fn sent(&mut self) -> bool {
        self.frames = self.frames.saturating_add(1);
        self.expect_answer()
    }

    /// Like [`Vigil::sent`], for an answer to an earlier frame.
    #[inline]
    pub fn expect_answer(&mut self) -> bool {
        self.is_answered = false;
        let has_rested = !std::mem::replace(&mut self.is_listed, true);
        self.has_heard |= has_rested;
        has_rested
    }

    /// Records that bytes have arrived. Those of the handshake answer no frame.
    #[inline]
    pub fn heard(&mut self, is_handshake: bool) {
        (self.has_heard, self.is_answered) = (true, !is_handshake);
    }

    /// Judges the link. `unanswered` is the number of probes in a row that its path has left unanswered.
    pub fn look(&mut self, now: Time, unanswered: u32, flow: impl FnOnce() -> Flow) -> Finding {
        // Heartbeats are a control link's nudges.
        let may_be_owed = self.lane != Lane::Control && (!self.is_answered || self.frames > 1);
        if std::mem::take(&mut self.has_heard) {
            (self.heard_at, self.wait) = (now, None);
            if self.is_answered {
                return if may_be_owed { Finding::Busy } else { self.rest() };
            }
        }
        let flow = flow();
        // After an outage the peer's data may be stuck although this end's has got through.
        self.wait.take_if(|wait| !wait.has_met_outage && (!flow.is_waiting || flow.delivered != wait.delivered));
        if self.wait.is_none() && !flow.is_waiting {
            return if may_be_owed { self.nudge(now) } else { self.rest() };
        }
        let fresh = Wait { since: now, delivered: flow.delivered, resent_at: Time::NEVER, has_met_outage: false };
        let wait = self.wait.get_or_insert(fresh);
        if flow.has_backed_off {
            wait.resent_at = wait.resent_at.min(now);
        }
        if now.since(wait.since) < STUCK_AFTER + 2 * flow.round_trip {
            return Finding::Busy;
        }
        wait.has_met_outage |= unanswered >= PROBES_IN_OUTAGE && flow.is_waiting;
        if !flow.is_waiting && now.since(wait.since) > NUDGING_LASTS {
            return self.rest();
        }
        Finding::Stuck(flow.round_trip)
    }

    fn rest(&mut self) -> Finding {
        (self.is_listed, self.frames, self.wait) = (false, 0, None);
        Finding::Rests
    }

    fn nudge(&mut self, now: Time) -> Finding {
        let quiet = now.since(self.heard_at);
        if self.is_answered && self.nudged_at > self.heard_at || quiet > NUDGING_LASTS {
            self.rest()
        } else if now.since(self.nudged_at.max(self.heard_at)) >= (quiet / 2).clamp(NUDGE_MIN, NUDGE_MAX) {
            self.nudged_at = now;
            Finding::NeedsNudge
        } else {
            Finding::Busy
        }
    }

    /// Whether a probe of the link's path is reason to replace the link.
    pub fn is_overtaken(&self, now: Time, pass: Pass, patience: &mut Patience, flow: impl FnOnce() -> Flow) -> bool {
        let Some(wait) = self.wait.filter(|wait| wait.since <= pass.began && !self.has_heard) else { return false };
        let (flow, age) = (flow(), now.since(wait.since));
        if flow.is_connecting {
            return true;
        }
        let Some(echo) = pass.echo else { return false };
        // A queue keeps its order. So what was sent again before the probe, and is still unacknowledged, was lost again.
        let was_resent_in_vain = wait.resent_at <= pass.began && flow.is_waiting && flow.delivered == wait.delivered;
        if echo.has_lost || echo.least_round_trip > 2 * flow.least_round_trip + QUEUEING_MAX {
            was_resent_in_vain && age >= QUEUED_STUCK_MIN
        } else if wait.has_met_outage {
            self.lane != Lane::Control || age >= CONTROL_STUCK_MIN
        } else {
            was_resent_in_vain && patience.is_spent(now, age)
        }
    }
}

/// How long a thread waits before it blames one connection. If that keeps happening, the network is losing packets of all.
#[derive(Default)]
pub struct Patience {
    doublings: u32,
    spent_at: Time,
}

impl Patience {
    const DOUBLINGS_MAX: u32 = 3;
    /// Replacements within the first of these count as one, and are forgotten after the second.
    const TOGETHER: Duration = Duration::from_millis(200);
    const MEMORY: Duration = Duration::from_secs(5);

    fn is_spent(&mut self, now: Time, age: Duration) -> bool {
        let ago = now.since(self.spent_at);
        let doublings = match self.doublings {
            _ if ago >= Self::MEMORY => 0,
            last if ago < Self::TOGETHER => last,
            last => Self::DOUBLINGS_MAX.min(last + 1),
        };
        let is_spent = age >= LONE_STUCK_MIN * (1 << doublings);
        if is_spent && ago >= Self::TOGETHER {
            *self = Self { doublings, spent_at: now };
        }
        is_spent
    }
}

#[cfg(test)]
mod tests;
