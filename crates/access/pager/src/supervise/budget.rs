//! How much `--local auto` asks of its host's pool. It seeks the smallest cap at which a task stays within its *budget*, the
//! share of its time for which it may be stalled on faults. Whether the task gets that much is for the pool's law to say.
//!
//! As in Meta's Senpai, the cap falls while the task stalls less than its target, and rises while it stalls more, each
//! in proportion to the difference. A burst far over the budget therefore stops eviction at once. Stall beyond the
//! target is also recorded as *debt*, which lowers the target until it is repaid, so that the budget holds on average.
//!
//! The cap also follows what the program allocates and frees, so that a job that grows need not stall first.
//! See `journal/decisions/an-automatic-cap.md`.

use std::time::Duration;

/// How often [`step`] should be called.
pub const PERIOD: Duration = Duration::from_millis(100);

/// The least automatic cap, in bytes.
pub const CAP_MIN: f64 = fatewire_wire::cap::AUTO_FLOOR_BYTES as f64;
/// The cap is at most the memory in use times `HEADROOM_FACTOR`, plus `HEADROOM_BYTES`. A larger cap would reserve
/// memory that other tasks could use.
const HEADROOM_FACTOR: f64 = 1.25;
const HEADROOM_BYTES: f64 = (32 << 20) as f64;
/// The cap grows only if at least this share of it is in use. Otherwise the cap is not the cause of the stalls.
const BINDS_FROM: f64 = 0.8;
/// The target stall, as a share of the budget. It is below 1, so that a steady load stays within the budget.
const AIM: f64 = 0.95;
/// The gains: the share by which the cap falls or rises in a second, for an error of one whole budget. The stall can be
/// at most one budget below its target but many above it, so the cap can rise much faster than it falls.
const FALL: f64 = 0.2;
const RISE: f64 = 0.05;
/// When the cap rises, the error is divided by the budget or by this, whichever is less. With a large budget the cap
/// would otherwise rise too slowly.
const RISE_BUDGET_MAX: f64 = 0.05;
/// Debt is repaid over about `PAYBACK_SECONDS`, by lowering the target by at most `PAYBACK_MAX` of the budget.
const PAYBACK_SECONDS: f64 = 30.0;
const PAYBACK_MAX: f64 = 0.85;
/// The debt is limited to the stall that the budget allows in this many seconds. A working set that moves can run up
/// half a minute's worth at once.
const DEBT_SECONDS_MAX: f64 = 100.0;
/// The first cap is only a guess, so no debt builds up in this many seconds after the cap becomes automatic.
const SETTLING_SECONDS: f64 = 10.0;
/// Stalls on pages that are touched for the first time count as at most this share of the budget, because a larger cap
/// would not prevent them.
const FRESH_MAX: f64 = 0.5;
/// The cap runs ahead of a growing program by this many seconds of its growth. That *lead* fades over a second.
const LEAD_SECONDS: f64 = 0.25;
/// New memory is likely to be in use, so the cap does not fall for this long after the program has grown past its peak by as
/// much as its cap. Nor does it until a burst of stalls has been made up for, while there is no debt yet.
const HOLD_SECONDS: f64 = 5.0;
const HOLD_SECONDS_MAX: f64 = 2.0;

/// The state that is carried from one [`step`] to the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct State {
    /// The cap in bytes.
    pub cap: f64,
    /// The seconds of stall beyond the target that have yet to be repaid.
    debt: f64,
    /// The seconds for which the cap has been automatic.
    age: f64,
    /// The part of the cap that is a lead.
    lead: f64,
    /// How many bytes the program is below its peak.
    below_peak: f64,
    /// The seconds for which the cap must not fall.
    hold: f64,
}

impl State {
    pub fn new(cap: f64) -> Self {
        Self { cap, debt: 0.0, age: 0.0, lead: 0.0, below_peak: 0.0, hold: 0.0 }
    }
}

/// What was measured since the last step.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub seconds: f64,
    /// The shares of `seconds` in which the task waited for evicted pages, and for pages that it touched for the first
    /// time.
    pub remote_stall: f64,
    pub fresh_stall: f64,
    /// The bytes that now count against the cap.
    pub used: f64,
    /// By how many bytes the program's memory has grown, local or not.
    pub growth: f64,
    /// How many more bytes the rack is known to take. A step evicts at most half of that, since a task that runs out is ended.
    pub remote_room: f64,
}

/// The state after a sample, for a task that may be stalled for the share `budget` of its time.
pub fn step(State { cap, debt, age, lead, below_peak, hold }: State, budget: f64, sample: Sample) -> State {
    let stall = sample.remote_stall + sample.fresh_stall.min(budget * FRESH_MAX);
    let debt_max = if age < SETTLING_SECONDS { 0.0 } else { budget * DEBT_SECONDS_MAX };
    let debt = (debt + (stall - budget * AIM) * sample.seconds).clamp(0.0, debt_max);
    let excess = stall - (budget * AIM - (debt / PAYBACK_SECONDS).min(budget * PAYBACK_MAX));
    let burst = if age < SETTLING_SECONDS { excess.max(0.0) / budget * sample.seconds } else { 0.0 };
    let new = (sample.growth - below_peak).max(0.0);
    let hold = (hold + burst + HOLD_SECONDS * new / cap - sample.seconds).clamp(0.0, HOLD_SECONDS_MAX);
    let rate = if excess < 0.0 {
        if hold > 0.0 { 0.0 } else { FALL * excess / budget }
    } else if sample.used >= cap * BINDS_FROM {
        RISE * excess / budget.min(RISE_BUDGET_MAX)
    } else {
        0.0
    };
    let fall_max =
        (sample.remote_room / 2.0 - (sample.used - cap).max(0.0)).max(cap * BINDS_FROM - sample.used).max(0.0);
    let base = (cap - lead).max(0.0);
    let base = base + (base * rate * sample.seconds).max(-fall_max) + sample.growth;
    let base = base.min(sample.used * HEADROOM_FACTOR + HEADROOM_BYTES).max(CAP_MIN);
    let lead = (lead * (1.0 - sample.seconds)).max(sample.growth / sample.seconds * LEAD_SECONDS).clamp(0.0, base);
    let below_peak = (below_peak - sample.growth).max(0.0);
    State { cap: base + lead, debt, age: age + sample.seconds, lead, below_peak, hold }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: f64 = (1 << 20) as f64;
    const BUDGET: f64 = 0.05;
    const DATA: f64 = 350.0 * MIB;
    const PAGE: f64 = 4096.0;
    const MISS_SECONDS: f64 = 30e-6;
    /// The chance that a hot page is evicted, relative to a cold one.
    const HOT_RISK: f64 = 0.2;

    /// A model of a cache: its requests a second if none missed, the share of them that go to cold pages, and the MiB
    /// of its hot set in successive phases of 20 s. The hot set moves at the start of each phase.
    struct Load(f64, f64, &'static [f64]);

    /// Simulates ten minutes under the cap `fixed`, or else under the control law. Returns the mean memory and the mean
    /// stall of the last eight minutes.
    fn play(&Load(rate, cold_share, hot_sets): &Load, fixed: Option<f64>) -> (f64, f64) {
        let (mut state, seconds) = (State::new(fixed.unwrap_or(64.0 * MIB)), PERIOD.as_secs_f64());
        let (mut used, mut samples) = (0.0, Vec::new());
        for hot_set in hot_sets.iter().cycle().take(30).map(|mib| mib * MIB) {
            let mut hot = used * hot_set / DATA;
            for _ in 0..200 {
                let hot_misses = (1.0 - cold_share) * (1.0 - hot / hot_set);
                let misses = hot_misses + cold_share * (1.0 - (used - hot) / (DATA - hot_set));
                let requests = seconds / (1.0 / rate + misses * MISS_SECONDS);
                let hot_in = (requests * hot_misses * PAGE).min(hot_set - hot);
                let all_in = hot_in + requests * (misses - hot_misses) * PAGE;
                (hot, used) = (hot + hot_in, used + all_in);
                let evicted = (used - state.cap).max(0.0);
                hot -= evicted * HOT_RISK * hot / (HOT_RISK * hot + used - hot);
                (hot, used) = (hot.min(used - evicted), used - evicted);
                let remote_stall = all_in / PAGE * MISS_SECONDS / seconds;
                if fixed.is_none() {
                    state = step(
                        state,
                        BUDGET,
                        Sample { seconds, remote_stall, fresh_stall: 0.0, used, growth: 0.0, remote_room: f64::MAX },
                    );
                }
                samples.push((used, remote_stall));
            }
        }
        let (late, count) = (&samples[1200..], (samples.len() - 1200) as f64);
        (late.iter().map(|it| it.0).sum::<f64>() / count, late.iter().map(|it| it.1).sum::<f64>() / count)
    }

    #[test]
    fn on_a_hot_set_that_moves_it_keeps_to_its_budget_with_little_more_than_the_best_fixed_cap() {
        let loads = [Load(2e4, 0.01, &[43.0]), Load(1e5, 0.005, &[43.0]), Load(5e4, 0.005, &[24.0, 24.0, 78.0])];
        for load in loads {
            let mut fixed = (16..350).map(|mib| play(&load, Some(f64::from(mib) * MIB)));
            let (best, _) = fixed.find(|(_, stall)| *stall <= BUDGET).unwrap();
            let (memory, stall) = play(&load, None);
            assert!(stall <= BUDGET && memory <= 1.2 * best, "{stall} with {} times the memory", memory / best);
        }
    }

    /// The cap in MiB after `steps` steps from a cap of `mib`, for a task that has these stalls and would use `wanted`
    /// MiB.
    fn after(steps: usize, mib: f64, wanted: f64, remote_stall: f64, fresh_stall: f64) -> f64 {
        let sample = |cap: f64| Sample {
            seconds: 0.1,
            remote_stall,
            fresh_stall,
            used: cap.min(wanted * MIB),
            growth: 0.0,
            remote_room: f64::MAX,
        };
        (0..steps).fold(State::new(mib * MIB), |state, _| step(state, BUDGET, sample(state.cap))).cap / MIB
    }

    #[test]
    fn it_doubles_within_a_second_of_thrashing_but_not_past_what_is_used() {
        assert!(after(10, 1000.0, f64::MAX, 0.9, 0.0) > 2000.0);
        assert!(after(100, 1000.0, 1000.0, 0.9, 0.0) <= 1282.0);
    }

    #[test]
    fn it_stays_ahead_of_fast_growth_and_is_not_raised_by_churn() {
        let sample = |used, growth| Sample {
            seconds: 0.1,
            remote_stall: 0.0,
            fresh_stall: 0.1,
            used,
            growth,
            remote_room: f64::MAX,
        };
        let mut state = State::new(200.0 * MIB);
        for used in (2..30).map(|steps| f64::from(steps) * 100.0 * MIB) {
            assert!(state.cap >= used);
            state = step(state, BUDGET, sample(used, 100.0 * MIB));
        }
        for growth in [-4.0 * MIB, 4.0 * MIB].repeat(500) {
            state = step(state, BUDGET, sample(state.cap, growth));
        }
        assert!(state.cap < 32.0 * MIB);
    }

    #[test]
    fn it_gives_up_idle_memory_down_to_the_least_cap_even_while_fresh_memory_stalls() {
        assert_eq!(after(400, 1000.0, 1000.0, 0.0, 0.0), 16.0);
        assert_eq!(after(800, 1000.0, 1000.0, 0.0, 0.5), 16.0);
    }

    #[test]
    fn it_falls_more_slowly_until_a_burst_has_been_paid_back() {
        let fall = |burst: f64| {
            let sample = |remote_stall| Sample {
                seconds: 1.0,
                remote_stall,
                fresh_stall: 0.0,
                used: DATA,
                growth: 0.0,
                remote_room: f64::MAX,
            };
            let before = step(State { age: SETTLING_SECONDS, ..State::new(DATA) }, BUDGET, sample(burst));
            1.0 - step(before, BUDGET, sample(0.0)).cap / before.cap
        };
        assert!(fall(1.0) > 0.0 && fall(1.0) < fall(BUDGET) / 2.0);
    }
}
