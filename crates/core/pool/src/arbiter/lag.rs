//! A task's *lag*: how long it has gone without its share while it needed that, less the time for which it has had more since.
//!
//! Bids alone starve a task that gains little from each page until it has nearly all, and equal shares make all such tasks thrash.
//! So a task's bids grow with its lag. One that gains steadily from memory then settles near its share, and those that need all or
//! nothing come to have all in turn. See `journal/decisions/tasks-take-turns.md`.

use crate::law::Award;
use fatewire_wire::pool::{Bound, Demand, GAIN_MIN};
use std::time::Duration;

/// A task's bids double with each so many seconds of lag.
const DOUBLING: f64 = 1.5;
/// From this lag on it is in need, and has its share whatever others bid.
const NEED: f64 = 10.0;
const LAG_MAX: f64 = 12.0;
/// One that has yielded bids as if it had this much less lag, until it has its share again. That makes its wait, and then its turn,
/// long enough to be worth the paging.
const HANDICAP: f64 = 6.0;
/// A second of stalls counts for this many of yielding, since it takes processor time too, and clients may be waiting.
const STALL_WEIGHT: f64 = 3.0;
/// Lag does not grow while a task stalls for less than this part of what would count in full, and fades at `FADING`.
const SLIGHT: f64 = 0.2;
const FADING: f64 = 0.25;

#[derive(Default)]
pub(super) struct Lag {
    /// In seconds without any of its share.
    seconds: f64,
    has_yielded: bool,
}

impl Lag {
    /// Counts `span`, in which the task had `award`, made `demand`, and lacked memory for the share `stall` of its time.
    pub fn add(&mut self, span: Duration, award: &Award, demand: &Demand, stall: f64) {
        let lack = 1.0 - award.cap as f64 / award.share.max(1) as f64;
        let in_full = Some(demand.stall_budget.fraction()).filter(|budget| *budget > 0.0).unwrap_or(1.0);
        let urgency = if demand.is_yielding { 1.0 } else { (stall / in_full).min(1.0) };
        let rate = if urgency < SLIGHT {
            lack.min(-FADING)
        } else if lack > 0.0 && award.bound > Bound::Own {
            lack * urgency * if self.has_yielded { 1.0 } else { STALL_WEIGHT }
        } else {
            lack.min(0.0)
        };
        self.seconds = (self.seconds + rate * span.as_secs_f64()).clamp(0.0, LAG_MAX);
        let is_short = lack > 0.0 && demand.gain >= GAIN_MIN;
        self.has_yielded = (self.has_yielded || demand.is_yielding) && is_short && !self.is_in_need();
    }

    pub fn is_in_need(&self) -> bool {
        self.seconds >= NEED
    }

    /// What a gain or a loss counts for.
    #[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "the cast saturates")]
    pub fn weigh(&self, bid: u32) -> u32 {
        let weight = ((self.seconds - if self.has_yielded { HANDICAP } else { 0.0 }) / DOUBLING).exp2();
        if bid < GAIN_MIN { bid } else { ((f64::from(bid) * weight) as u32).max(GAIN_MIN) }
    }
}
