//! Shows that a TCP client had not left its connection at some time, which its [claims](crate::claims) need.
//!
//! A closed socket answers data with a reset. So it was open when the last bytes that it has acknowledged were sent.

use crate::claims::{Claims, Ticket};
use crate::job::Claim;
use fatewire_wire::Time;
use socket2::Socket;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// How many sends are remembered. Forgetting one only delays a write.
const SENDS_MAX: usize = 64;

/// How long a write keeps its place while its client acknowledges nothing. Other connections' writes may be waiting behind it.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// Why a write cannot start yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// All its payload must be read first. A client that is sent part of a reply may stop sending until it has the rest.
    Payload,
    /// The client must be sent something to acknowledge.
    Probe,
    /// For an acknowledgement, or for other connections' writes.
    Others,
}

/// A write that has its place.
struct Pending {
    ticket: Ticket,
    end: u64,
    since: Time,
    has_probed: bool,
}

/// Watches one TCP connection.
#[derive(Default)]
pub struct Witness {
    sent: u64,
    /// The place of the first byte of each send in the stream, and a time before that send.
    sends: VecDeque<(u64, Time)>,
    open_at: Time,
    /// No write starts until the client is known to have been there after this time.
    contested: Time,
    pending: Option<Pending>,
    /// Whether a write has given its place up after `SILENCE_MAX`.
    is_silent: bool,
}

impl Witness {
    /// Notes that `bytes` were sent after `time`.
    pub fn note_sent(&mut self, time: Time, bytes: usize) {
        if self.sends.len() == SENDS_MAX {
            self.sends.pop_front();
        }
        self.sends.push_back((self.sent, time));
        self.sent += bytes as u64;
    }

    /// Whether a write has its place, and others may be waiting behind it.
    pub fn is_queued(&self) -> bool {
        self.pending.is_some()
    }

    /// Gives up the place of a write that has failed.
    pub fn withdraw(&mut self) {
        self.pending = None;
    }

    /// Asks whether the connection may write `bytes`, which end their command if it `is_whole`. After a wait it must ask again for
    /// the same command, or [withdraw](Self::withdraw).
    pub fn ask(
        &mut self,
        now: Time,
        (socket, connection): (&Socket, u64),
        claims: &Claims,
        (bytes, arrived, is_whole): (Range<u64>, Time, bool),
    ) -> Result<Claim, Wait> {
        if self.pending.is_none() && (self.is_cleared(socket) || is_whole && !self.is_silent) {
            let ticket = claims.claim(connection, bytes.clone(), arrived);
            (self.contested, self.is_silent) = (self.contested.max(ticket.contested), false);
            self.pending = Some(Pending { ticket, end: bytes.end, since: now, has_probed: false });
        }
        if self.is_cleared(socket) {
            let due = self.pending.take_if(|it| it.ticket.is_due());
            return due.map(|it| Claim { end: it.end, hold: Some(it.ticket.hold) }).ok_or(Wait::Others);
        }
        if !is_whole {
            self.withdraw();
            return Err(Wait::Payload);
        }
        self.is_silent |= self.pending.take_if(|it| now.since(it.since) >= SILENCE_MAX).is_some();
        let has_probed = self.pending.as_mut().is_none_or(|it| std::mem::replace(&mut it.has_probed, true));
        Err(if has_probed { Wait::Others } else { Wait::Probe })
    }

    fn is_cleared(&mut self, socket: &Socket) -> bool {
        if self.open_at <= self.contested
            && let Ok(unacknowledged) = fatewire_sys::tcp::unacknowledged(socket)
        {
            let acknowledged = self.sent.saturating_sub(unacknowledged.into());
            while let Some((_, time)) = self.sends.pop_front_if(|(first, _)| *first < acknowledged) {
                self.open_at = time;
            }
        }
        self.open_at > self.contested
    }
}
