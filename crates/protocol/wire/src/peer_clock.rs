//! What a sender knows of its peer's clock, by which a write or a command expires.
//!
//! A request that has timed out may still be in a socket, or wait in the peer. It must not start later, when it could
//! land after a newer one. So each sending says until when the peer may start it.

use crate::Time;

/// The last reading of the peer's clock on one link, and when it arrived.
#[derive(Clone, Copy, Default)]
pub struct PeerClock(Option<(Time, Time)>);

impl PeerClock {
    /// The peer's clock showed `reading` at some moment before `now`.
    pub fn heard(now: Time, reading: Time) -> Self {
        Self(Some((reading, now)))
    }

    /// Whether there is a reading.
    pub fn is_known(self) -> bool {
        self.0.is_some()
    }

    /// A time that the peer's clock has reached by the sender's `deadline`, even if it runs a tenth slower. With no
    /// reading, it is one that has already passed, so that the peer refuses the request.
    #[inline]
    pub fn reached_by(self, deadline: Time) -> Time {
        self.0
            .filter(|(_, heard_at)| *heard_at < deadline)
            .map_or(Time(0), |(reading, heard_at)| Time(reading.0.saturating_add((deadline.0 - heard_at.0) / 10 * 9)))
    }
}
