//! The control law of `--local auto`: the least cap that keeps a task within a budget of stalled time.
//!
//! As in Meta's Senpai, the cap falls while the task stalls less than it may, and rises while it stalls more, each in
//! proportion to the difference. A burst far over the budget so stops eviction at once. What such bursts overspend is
//! paid back afterwards, so that the budget also holds on average. See `journal/an-automatic-cap.md`.

use std::time::Duration;

/// How often [`step`] is meant to be taken.
pub const PERIOD: Duration = Duration::from_millis(100);

/// The least automatic cap, in bytes. Below it the pager's own overhead would leave the program little.
const CAP_MIN: f64 = (16 << 20) as f64;
/// The cap stays within this factor of what is in use, plus these bytes. More would be held back from others for nothing.
const HEADROOM_FACTOR: f64 = 1.25;
const HEADROOM_BYTES: f64 = (32 << 20) as f64;
/// The cap grows only if this much of it is in use, since otherwise it is not what the task waits for.
const BINDS_FROM: f64 = 0.8;
/// The law aims for this much of the budget, so that a steady load stays on the right side of it.
const AIM: f64 = 0.9;
/// The share of itself by which the cap changes in a second, for each whole budget by which the stall is off its aim.
const GAIN: f64 = 0.1;
/// Overspent time is paid back over about this many seconds, and with at most this much of the budget.
const PAYBACK_SECONDS: f64 = 10.0;
const PAYBACK_MAX: f64 = 0.6;
/// No cap cures faults on fresh memory, so they take at most this much of the budget.
const FRESH_MAX: f64 = 0.5;

/// What the law remembers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct State {
    /// The cap in bytes.
    pub cap: f64,
    /// The seconds of stall beyond the aim that have yet to be paid back.
    pub debt: f64,
}

/// What was measured since the last step.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub seconds: f64,
    /// The shares of that time in which the task waited for evicted pages, and for fresh ones.
    pub remote_stall: f64,
    pub fresh_stall: f64,
    /// The bytes that now count against the cap.
    pub used: f64,
}

/// The state after a sample, for a task that may be stalled for the share `budget` of its time.
pub fn step(State { cap, debt }: State, budget: f64, sample: Sample) -> State {
    let stall = sample.remote_stall + sample.fresh_stall.min(budget * FRESH_MAX);
    let debt = (debt + (stall - budget * AIM) * sample.seconds).clamp(0.0, budget * PAYBACK_MAX * PAYBACK_SECONDS);
    let error = (stall - (budget * AIM - debt / PAYBACK_SECONDS)) / budget;
    let binds = sample.used >= cap * BINDS_FROM;
    let cap = if error > 0.0 && !binds { cap } else { cap * (1.0 + GAIN * error * sample.seconds) };
    State { cap: cap.min(sample.used * HEADROOM_FACTOR + HEADROOM_BYTES).max(CAP_MIN), debt }
}
