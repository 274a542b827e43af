//! The loop that keeps an outgoing link open: dial, wait after a failure, and dial again.

use crate::{Endpoint, Io, LinkId, Time};
use std::time::Duration;

/// How long a [`Redial`] waits after its link has closed or a dial has failed.
///
/// A *run* of failures starts with the first failure after the peer last answered.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Backoff {
    /// The wait is always the same.
    Fixed(Duration),
    /// The first `immediate` failures of a run cause no wait. The wait then starts at `min` and doubles up to `max`.
    Doubling { immediate: u32, min: Duration, max: Duration },
    /// The wait is a quarter of the time since the run began, but at least `min` and at most `max`.
    Proportional { min: Duration, max: Duration },
}

/// An outgoing link, and the time at which to dial it again while it is down. The default may dial at once.
///
/// The owner calls [`Redial::dial`] in each tick, [`Redial::failed`] when the link closes, and [`Redial::answered`]
/// when the peer has answered. An owner that stores its links elsewhere asks [`Redial::is_due`] and dials by itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Redial {
    link: Option<LinkId>,
    dial_at: Time,
    /// The dials and the failures since the peer last answered, and the time of the first of those failures.
    dials: u32,
    failures: u32,
    failing_since: Option<Time>,
}

impl Redial {
    /// The link, from the moment that it is dialled until it fails or is closed.
    pub fn link(&self) -> Option<LinkId> {
        self.link
    }

    /// When the next dial is due, or [`Time::NEVER`] while there is a link.
    pub fn next_dial(&self) -> Time {
        if self.link.is_some() { Time::NEVER } else { self.dial_at }
    }

    /// Whether there is no link and the wait is over.
    #[inline]
    pub fn is_due(&self, now: Time) -> bool {
        self.link.is_none() && self.dial_at <= now
    }

    /// The number of dials since the peer last answered.
    pub fn dials(&self) -> u32 {
        self.dials
    }

    /// Dials `endpoint` if that is due. Returns the link only if it is new, so that the caller can greet the peer.
    pub fn dial<M>(&mut self, now: Time, endpoint: impl FnOnce() -> Endpoint, io: &mut impl Io<M>) -> Option<LinkId> {
        if !self.is_due(now) {
            return None;
        }
        self.dials = self.dials.saturating_add(1);
        self.link = Some(io.dial(&endpoint()));
        self.link
    }

    /// Closes the link, if there is one. This is not a failure, so the next dial is not delayed.
    pub fn close<M>(&mut self, io: &mut impl Io<M>) {
        if let Some(link) = self.link.take() {
            io.close(link);
        }
    }

    /// Forgets the link, which has closed, and delays the next dial as `backoff` says.
    pub fn failed(&mut self, now: Time, backoff: Backoff) {
        let failing_since = *self.failing_since.get_or_insert(now);
        let wait = match backoff {
            Backoff::Fixed(wait) => wait,
            Backoff::Doubling { immediate, min, max } => match self.failures.checked_sub(immediate) {
                Some(doublings) => min.saturating_mul(2u32.saturating_pow(doublings)).min(max),
                None => Duration::ZERO,
            },
            Backoff::Proportional { min, max } => (now.since(failing_since) / 4).clamp(min, max),
        };
        self.link = None;
        self.dial_at = now + wait;
        self.failures = self.failures.saturating_add(1);
    }

    /// Records that the peer has answered, so the next failure starts a new run.
    #[inline]
    pub fn answered(&mut self) {
        self.dials = 0;
        self.failures = 0;
        self.failing_since = None;
    }

    /// Ends the current wait early, because the peer is known to be back or is needed urgently.
    pub fn skip_wait(&mut self, now: Time) {
        self.dial_at = self.dial_at.min(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The waits, in milliseconds, after `count` dials that each fail as soon as they are due.
    fn waits(redial: &mut Redial, backoff: Backoff, count: usize) -> Vec<u128> {
        let fail = |_| {
            let now = redial.next_dial();
            redial.failed(now, backoff);
            redial.next_dial().since(now).as_millis()
        };
        (0..count).map(fail).collect()
    }

    #[test]
    fn a_doubling_wait_stays_at_its_maximum_until_the_peer_answers() {
        let (mut redial, backoff) = (Redial::default(), Backoff::Doubling { immediate: 1, min: MS, max: 5 * MS });
        assert_eq!(waits(&mut redial, backoff, 5), [0, 1, 2, 4, 5]);
        assert_eq!(waits(&mut redial, backoff, 100), [5; 100]);
        redial.answered();
        assert_eq!(waits(&mut redial, backoff, 2), [0, 1]);
    }

    #[test]
    fn a_proportional_wait_grows_with_the_age_of_the_run() {
        let (mut redial, backoff) = (Redial::default(), Backoff::Proportional { min: 16 * MS, max: 26 * MS });
        assert_eq!(waits(&mut redial, backoff, 8), [16, 16, 16, 16, 16, 20, 25, 26]);
        redial.answered();
        assert_eq!(waits(&mut redial, backoff, 1), [16]);
    }
}
