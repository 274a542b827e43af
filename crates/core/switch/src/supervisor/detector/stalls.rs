//! Tries a takeover before a blade is declared dead whose heartbeats arrive while its page links carry nothing.
//!
//! The fault may be this switch's, as when its host drops large packets. The standby cannot tell, because its own links
//! carry no pages. So if the declarations would fail a task or lose a mirror group, the active switch asks to be
//! replaced. Its successor blames the blades if it meets the same stall, so the two cannot keep replacing each other.

use super::second_opinion::{Loss, Parts, SecondOpinion};
use super::suspects::{LaneWaits, lane_silences};
use crate::supervisor::Base;
use crate::supervisor::processors::Processors;
use fatewire_wire::{Incarnation, Time};
use std::time::Duration;

/// How long the standby gets to take over, after which the declarations go ahead.
const TAKEOVER_ALLOWANCE: Duration = Duration::from_secs(3);

/// A stall that begins this soon after such a takeover counts as the one that caused it.
const SAME_STALL_WITHIN: Duration = Duration::from_secs(10);

/// All of its times are on the detector's clock.
pub struct Stalls {
    /// No takeover is tried for a stall that began before this.
    tried_until: Time,
    stalled: Parts,
    /// Since when the switch has been asking to be replaced.
    asking_since: Option<Time>,
}

impl Stalls {
    /// `is_inherited` says whether the previous switch had reported a stall when this one took over.
    pub fn new(base: &Base, is_inherited: bool) -> Self {
        let tried_until = if is_inherited { base.watch.clock() + SAME_STALL_WITHIN } else { Time(0) };
        Self { tried_until, stalled: Parts::new(), asking_since: None }
    }

    pub fn weigh(
        &mut self,
        base: &Base,
        processors: &Processors,
        second_opinion: &SecondOpinion,
        lane_waits: &LaneWaits,
    ) {
        let (clock, unheard) = (base.watch.clock(), second_opinion.unheard());
        let is_stalled = |(blade, wait): &(&Incarnation, &Duration)| {
            let Some(row) = base.uplink.view().alive(**blade) else { return false };
            // The takeover is tried one silence timeout before the blade would be declared dead.
            **wait >= row.detect.silence * (lane_silences(row.kind) - 1) + base.timing.slack()
                && self.tried_until + **wait <= clock
                && !unheard.contains(blade)
        };
        // A blade that turns new links away is no reason for a takeover, which would lose the links that still work.
        let stalled: Parts = lane_waits.unanswered.iter().filter(is_stalled).map(|(blade, _)| *blade).collect();
        if stalled != self.stalled {
            let harm = |parts: &Parts| Loss::of(parts, base, processors).harm();
            let is_harmful = !stalled.is_empty() && harm(&(&stalled | unheard)) > harm(unheard);
            self.asking_since = is_harmful.then(|| self.asking_since.unwrap_or(clock));
            self.stalled = stalled;
        }
    }

    /// Whether the switch asks to be replaced.
    pub fn gives_way(&self) -> bool {
        self.asking_since.is_some()
    }

    /// Whether the declaration of a blade must wait, because the standby may take over.
    pub fn defers(&self, base: &Base, blade: Incarnation) -> bool {
        let allowance = TAKEOVER_ALLOWANCE + base.timing.slack();
        self.stalled.contains(&blade) && self.asking_since.is_some_and(|at| base.watch.clock().since(at) < allowance)
    }
}
