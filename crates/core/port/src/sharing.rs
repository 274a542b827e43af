//! Decides whether a port goes through its processor blade's relay, or has links of its own to a switch on another host.
//!
//! The relay adds a hop, and saves the switch a connection and most of its system calls. So only a busy port goes alone.

use fatewire_wire::{Endpoint, Time};
use std::time::Duration;

/// A port goes alone after this many requests within a window, which is 8,000 a second.
const BUSY_REQUESTS: u32 = 1600;
const WINDOW: Duration = Duration::from_millis(200);

/// It shares again once its requests in a window were further apart than this on average.
const QUIET_GAP: Duration = Duration::from_micros(500);

/// After this many shared links in a row have failed without an answer, the next link is the port's own.
const FAILURES_MAX: u8 = 3;

#[derive(Default)]
pub struct Sharing {
    pub relay: Option<Endpoint>,
    /// Whether the processor blade has enough tasks for that to pay.
    is_wanted: bool,
    is_busy: bool,
    window: (Time, u32),
    failures: u8,
}

impl Sharing {
    /// Counts a request, and returns whether the port's links should change sides.
    #[inline]
    pub fn count(&mut self, now: Time, is_wanted: bool) -> bool {
        if self.relay.is_none() {
            return false;
        }
        let shared = self.next().is_some();
        self.is_wanted = is_wanted;
        self.window.1 += 1;
        let (span, requests) = (now.since(self.window.0), self.window.1);
        if span >= WINDOW || requests >= BUSY_REQUESTS {
            self.window = (now, 0);
            self.is_busy = span < WINDOW || self.is_busy && span <= QUIET_GAP * requests;
        }
        self.next().is_some() != shared
    }

    /// The relay, if the next link should go through it.
    pub fn next(&self) -> Option<&Endpoint> {
        self.relay.as_ref().filter(|_| self.is_wanted && !self.is_busy && self.failures < FAILURES_MAX)
    }

    pub fn link_failed(&mut self) {
        self.failures = (self.failures + 1) % (FAILURES_MAX + 1);
    }

    #[inline]
    pub fn link_worked(&mut self) {
        self.failures = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::Lane;

    fn sharing() -> Sharing {
        let relay = Endpoint { name: String::new(), address: ([127, 0, 0, 1], 1).into(), lane: Lane::Control };
        Sharing { relay: Some(relay), is_wanted: true, ..Sharing::default() }
    }

    #[test]
    fn a_port_goes_alone_from_a_high_rate_until_a_low_one() {
        let (mut sharing, mut now) = (sharing(), Time(0));
        for (rate, shares, changes) in [(5000, true, 0), (10_000, false, 1), (5000, false, 0), (1000, true, 1)] {
            let request = |_: &u32| {
                now = now + Duration::from_secs(1) / rate;
                sharing.count(now, true)
            };
            assert_eq!(((0..rate).filter(request).count(), sharing.next().is_some()), (changes, shares), "{rate}");
        }
    }

    #[test]
    fn a_quiet_port_follows_its_processor_blade_at_once() {
        let mut sharing = sharing();
        let steps = [false, false, true].map(|is_wanted| (sharing.count(Time(0), is_wanted), sharing.next().is_some()));
        assert_eq!(steps, [(true, false), (false, false), (true, true)]);
    }

    #[test]
    fn a_port_does_not_depend_on_its_relay() {
        let mut sharing = sharing();
        let dials = [(); 5].map(|()| (sharing.next().is_some(), sharing.link_failed()).0);
        assert_eq!(dials, [true, true, true, false, true]);
    }
}
