//! Tells a switch whose links are full from one whose links are broken.
//!
//! Only the active switch carries pages, so on a full network the standby looks better whichever switch it is. A takeover
//! then adds to the load, since every request is sent again. So a switch that has reason to suspect congestion gives way
//! only as a last resort. The reason is always a delay that it has measured: something came late, but came. A host that has lost
//! power sends nothing late, however busy the rack is. See `journal/decisions/congestion-is-a-measured-delay.md`.
//!
//! All times are on the detector's clock.

use fatewire_wire::{Time, Timing};
use std::time::Duration;

/// How long one sign of congestion counts.
const MEMORY: Duration = Duration::from_secs(10);

/// Late grants keep a suspicion alive for at most this long, since the switch's host may really have become slow.
const LATE_GRANTS_MAX: Duration = Duration::from_secs(60);

/// Pages *flow* while this many bytes pass in each such time. Less cannot fill a link, so a delay then has another cause.
const FLOW_BYTES: u64 = 64 << 10;
const FLOW_WITHIN: Duration = Duration::from_millis(64);

/// A sign counts for this long after pages have stopped, since congestion stops them too.
const LOADED_FOR: Duration = Duration::from_secs(1);

/// How long a switch without a lease waits for its queue to empty, before it takes that for a standing one.
const DRAINING_MAX: Duration = Duration::from_secs(1);

/// Grants count as queued when none has been timely for this many leases. That comes before the switch would call itself slow.
const LEASES_UNTIL_QUEUED: u32 = 3;

const PATIENCE_MAX: u32 = 4;

pub struct Congestion {
    timing: Timing,
    clock: Time,
    late_for: Duration,
    sign_at: Time,
    until: Time,
    /// Until when the return of the switch that this one has replaced shows that it was only late.
    awaits_predecessor_until: Time,
    /// When the pipelines' count of bytes was last noted, that count, and when pages last flowed.
    counted: (Time, u64),
    flowed_at: Option<Time>,
    is_draining: bool,
    /// The most silence timeouts for which a part has been away, and has returned, during the present suspicion.
    survived: u32,
}

impl Congestion {
    /// `carried` is the pipelines' count of bytes.
    pub fn new(timing: Timing, clock: Time, carried: u64) -> Self {
        Self {
            timing,
            clock,
            late_for: Duration::ZERO,
            sign_at: Time(0),
            until: Time(0),
            awaits_predecessor_until: Time(0),
            counted: (clock, carried),
            flowed_at: None,
            is_draining: false,
            survived: 1,
        }
    }

    /// Records that the last switch went silent. Whether it was late or lost shows only if it returns.
    pub fn predecessor_went_silent(&mut self) {
        self.awaits_predecessor_until = self.clock + MEMORY;
    }

    pub fn standby_answered(&mut self) {
        if self.clock < std::mem::take(&mut self.awaits_predecessor_until) {
            self.suspect();
        }
    }

    /// Takes the turn's measurements. `delay` is the age of the last request for a lease that has been granted, and `late_for` the
    /// time since a grant was timely.
    pub fn measure(&mut self, clock: Time, carried: u64, delay: Duration, late_for: Duration) {
        (self.clock, self.late_for) = (clock, late_for);
        if carried - self.counted.1 >= FLOW_BYTES {
            (self.counted, self.flowed_at) = ((clock, carried), Some(clock));
        } else if clock.since(self.counted.0) >= FLOW_WITHIN {
            self.counted = (clock, carried);
        }
        let lease = self.timing.switch_lease();
        // Pages that keep arriving after the lease has lapsed were in a queue, and the grants are behind them.
        let flows = self.timing != Timing::LOOPBACK && self.flowed_within(FLOW_WITHIN + lease);
        // Once the lease has lapsed, a cut or a slow host soon stops the pages. Those that keep arriving were in a queue.
        self.is_draining = flows && delay > lease && late_for < DRAINING_MAX;
        if flows && !self.is_draining && (lease * LEASES_UNTIL_QUEUED..LATE_GRANTS_MAX).contains(&late_for) {
            self.suspect();
        }
        if self.until <= clock {
            self.survived = 1;
        }
    }

    /// Whether the grants are late enough that the pipelines should look for pages.
    pub fn needs_look(&self) -> bool {
        self.timing != Timing::LOOPBACK && self.late_for >= self.timing.switch_lease() * LEASES_UNTIL_QUEUED
    }

    /// Whether the pipelines' last look, at `looked_at`, has shown that no pages hold the grants up. A pipeline that waits for a core
    /// counts none either.
    pub fn is_ruled_out(&self, looked_at: Time) -> bool {
        let has_stopped = self.flowed_at.is_none_or(|at| at + FLOW_WITHIN <= looked_at);
        !self.is_suspected()
            && (self.timing == Timing::LOOPBACK || has_stopped && self.clock.since(looked_at) < self.late_for)
    }

    fn flowed_within(&self, span: Duration) -> bool {
        self.flowed_at.is_some_and(|at| self.clock.since(at) < span)
    }

    /// Records a sign of congestion, which is trouble that has ended by itself.
    pub fn suspect(&mut self) {
        self.sign_at = self.clock;
        self.until = self.sign_at + MEMORY;
    }

    /// Records that a grant of the switch's lease has come late.
    pub fn grant_was_late(&mut self) {
        if self.has_sign() && self.late_for < LATE_GRANTS_MAX {
            self.until = (self.clock + MEMORY).min(self.sign_at + LATE_GRANTS_MAX);
        }
    }

    /// Records that a part has returned after up to this many silence timeouts.
    pub fn part_returned(&mut self, silences: u32) {
        self.survived = self.survived.max(silences).min(PATIENCE_MAX);
    }

    /// The factor by which a congested switch's timeouts are lengthened further. With very many links, TCP cannot share a full
    /// network among them, and single ones stall for seconds.
    pub fn patience(&self) -> u32 {
        if self.is_suspected() { self.survived } else { 1 }
    }

    /// Whether the grants are waiting behind pages. No lease must be lengthened for that, or the queue would never empty.
    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Whether enough pages pass to fill a link. One host has none.
    pub fn is_loaded(&self) -> bool {
        self.timing != Timing::LOOPBACK && self.flowed_within(LOADED_FOR)
    }

    fn has_sign(&self) -> bool {
        self.clock < self.until && self.is_loaded()
    }

    pub fn is_suspected(&self) -> bool {
        self.is_draining || self.has_sign()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    struct Switch {
        congestion: Congestion,
        clock: Time,
        carried: u64,
        late_for: Duration,
    }

    impl Switch {
        fn new() -> Self {
            let congestion = Congestion::new(Timing { round_trip: 2 * MS }, Time(0), 0);
            Self { congestion, clock: Time(0), carried: 0, late_for: Duration::ZERO }
        }

        /// Runs for `millis`, with this many pages in each 10 ms, and grants that are timely or do not come.
        fn run(&mut self, millis: u32, pages: u64, is_timely: bool) -> bool {
            for _ in 0..millis / 10 {
                (self.clock, self.carried) = (self.clock + 10 * MS, self.carried + pages * 4096);
                self.late_for = if is_timely { Duration::ZERO } else { self.late_for + 10 * MS };
                self.congestion.measure(self.clock, self.carried, self.late_for, self.late_for);
            }
            self.congestion.is_suspected()
        }
    }

    #[test]
    fn no_load_is_congestion_until_a_silent_predecessor_returns() {
        let mut switch = Switch::new();
        switch.congestion.predecessor_went_silent();
        assert!(!switch.run(2000, 10_000, true));
        switch.congestion.standby_answered();
        assert!(switch.run(9000, 10, true) && !switch.run(2000, 10, true));
    }

    #[test]
    fn grants_behind_a_queue_of_pages_are_congestion() {
        let mut switch = Switch::new();
        assert!(!switch.run(500, 15, true) && switch.run(1300, 15, false) && switch.run(5000, 15, true));
        assert!(!switch.run(1100, 1, true));
    }

    #[test]
    fn grants_that_stay_late_when_the_pages_have_stopped_are_not() {
        let mut switch = Switch::new();
        switch.run(500, 15, true);
        assert!(!switch.run(130, 0, false) && !switch.run(500, 15, true));
    }

    #[test]
    fn a_standing_queue_that_is_shorter_than_a_lease_is_congestion_for_about_a_minute() {
        let mut switch = Switch::new();
        for (millis, is_suspected) in [(100, false), (100, true), (60_000, true), (60_000, false)] {
            for _ in 0..millis / 10 {
                (switch.clock, switch.late_for) = (switch.clock + 10 * MS, switch.late_for + 10 * MS);
                switch.carried += 1 << 20;
                switch.congestion.measure(switch.clock, switch.carried, 30 * MS, switch.late_for);
            }
            assert_eq!(switch.congestion.is_suspected(), is_suspected);
        }
    }

    #[test]
    fn patience_grows_with_the_silences_that_parts_have_returned_from() {
        let mut switch = Switch::new();
        switch.congestion.suspect();
        for (silences, patience) in [(1, 1), (3, 3), (2, 3), (9, 4)] {
            switch.congestion.part_returned(silences);
            assert!(switch.run(100, 15, true) && switch.congestion.patience() == patience);
        }
        switch.run(MEMORY.as_millis().try_into().unwrap(), 15, true);
        switch.congestion.suspect();
        assert_eq!(switch.congestion.patience(), 1);
    }
}
