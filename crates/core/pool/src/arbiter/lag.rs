//! A task's *lag*: how long it has gone without its share while it needed that, less the time for which it has had more since.
//!
//! Bids alone starve a task that gains little from each page until it has nearly all. Equal shares make all thrash. So each
//! task's bids grow with its lag. One that gains steadily from memory settles at its share, and those that need all or nothing
//! come to have all in turn. See `journal/decisions/tasks-take-turns.md`.

use crate::law::Award;
use fatewire_wire::pool::{Bound, Demand, GAIN_MIN};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Lag {
    /// In seconds without any of its share.
    pub seconds: f64,
    /// Whether it has given way, and has yet to have its share again.
    pub has_yielded: bool,
}

impl Lag {
    /// Counts `span`, in which the task had `award`, made `demand`, and stalled for the share `stall` of its time.
    pub fn add(&mut self, span: Duration, award: &Award, demand: &Demand, stall: f64) {
        let lack = 1.0 - award.cap as f64 / award.share.max(1) as f64;
        let bearable = Some(demand.stall_budget.fraction()).filter(|budget| *budget > 0.0).unwrap_or(knob!("K_BEAR", 1.0));
        let urgency = if demand.is_yielding { 1.0 } else { (stall / bearable).min(1.0) };
        let pace = if self.has_yielded { 1.0 } else { knob!("K_U", 1.0) };
        let rate = if lack > 0.0 && award.bound > Bound::Own && urgency > 0.1 {
            lack * urgency * pace
        } else {
            (lack * knob!("K_REPAY", 1.0)).min(if urgency < 0.25 { -0.25 } else { 0.0 })
        };
        self.seconds = (self.seconds + rate * span.as_secs_f64()).clamp(0.0, knob!("K_Q", 10.0) * 1.2);
        self.has_yielded = (self.has_yielded || demand.is_yielding) && lack > 0.0 && demand.gain >= GAIN_MIN && !self.is_in_need();
    }

    pub fn is_in_need(&self) -> bool {
        self.seconds >= knob!("K_Q", 10.0)
    }

    pub fn weigh(&self, bid: u32) -> u32 {
        let doublings = self.seconds / knob!("K_TAU", 1.5) - if self.has_yielded { knob!("K_P", 4.0) } else { 0.0 };
        if bid >= GAIN_MIN { ((f64::from(bid) * doublings.exp2()) as u32).max(GAIN_MIN) } else { bid }
    }
}
