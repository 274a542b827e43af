//! What a `run` task and the arbiter of its host's pool of local memory tell each other. Sizes are in bytes.
//!
//! Each task has a [`Seat`] in its control page. The pager writes a [`Demand`] there, and the arbiter a [`Grant`]. Grants are
//! numbered, and a demand names the last one that was obeyed. So the arbiter knows which memory has really come back.

use crate::cap::Share;
use serde::{Deserialize, Serialize};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// No figure of a task counts for more than this, so that sums over a host cannot overflow. As a limit it means none.
pub const BYTES_MAX: u64 = 1 << 46;

/// A page that saves fewer nanoseconds a second than this is not worth moving.
pub const GAIN_MIN: u32 = 100;
/// A busy task publishes its demand at least this often.
pub const REPORT_PERIOD: Duration = Duration::from_millis(100);

/// The time between the [`Sample`]s of a task, which is what its stalled share covers.
pub const HISTORY_PERIOD: Duration = Duration::from_secs(5);
/// How many of them its processor blade keeps.
pub const HISTORY_SAMPLES: usize = 36;

// The arbiter writes the first cache line, and the task the others.
const SERIAL: usize = 0;
const CAP: usize = 1;
const REACH: usize = 2;
const BOUND: usize = 3;
const PERIOD: usize = 4;
const IS_SIZED: usize = 5;
const BELL: usize = 6;
const MAY_START: usize = 7;
const REPORTS: usize = 8;
const OBEYED: usize = 9;
const DEMAND: usize = 10;
const DEMAND_WORDS: usize = 12;
// The processor blade writes this one as it seats the task.
const IS_BESIDE_BORROWER: usize = Seat::WORDS - 1;
const _: () = assert!(DEMAND + DEMAND_WORDS <= IS_BESIDE_BORROWER);

/// What keeps a task from having all that it asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Bound {
    /// It has what it asks for.
    #[default]
    Nothing,
    /// Its own maximum, its stall budget or its cgroup.
    Own,
    /// The pool is full, and others gain as much from their memory.
    Pool,
    /// Its tenant's quota of local memory.
    Quota,
    /// Its processor blade's capacity.
    Capacity,
    /// The pool is full, and the task has much less than its share until its turn comes.
    Turn,
}

impl Bound {
    const ALL: [Self; 6] = [Self::Nothing, Self::Own, Self::Pool, Self::Quota, Self::Capacity, Self::Turn];
}

/// What a task may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The number of the last change of `cap`, or zero before the first.
    pub serial: u64,
    /// The memory that is set aside for it.
    pub cap: u64,
    /// What it could have without taking from others.
    pub reach: u64,
    /// Why `cap` is no larger.
    pub bound: Bound,
}

/// What a task has, and what it would do with more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// The [`Grant::serial`] that the other figures take account of.
    pub obeyed: u64,
    /// The most that its user allows it.
    pub max: u64,
    /// The most that it will take now.
    pub limit: u64,
    /// The room for which it queues before it starts, or zero.
    pub expected: u64,
    /// What it cannot give back.
    pub least: u64,
    /// What it uses.
    pub used: u64,
    /// The cap under which it would evict nothing for the next few milliseconds.
    pub wanted: u64,
    /// What it uses or may still take.
    pub held: u64,
    /// The nanoseconds of stall each second that one more page would save.
    pub gain: u32,
    /// Those that one page less would cost.
    pub loss: u32,
    /// Whether it has been bringing pages in lately.
    pub is_busy: bool,
    /// Whether it is waiting for its [turn](Bound::Turn). Its gain and its loss are then those from before.
    pub is_yielding: bool,
    /// The share of stalled time that its user accepts, or zero if none was given.
    pub stall_budget: Share,
}

impl Demand {
    /// Its sizes, in the order of a seat's words.
    fn sizes(&mut self) -> [&mut u64; 7] {
        let Self { max, limit, expected, least, used, wanted, held, .. } = self;
        [max, limit, expected, least, used, wanted, held]
    }
}

/// A task's place in the pool, for `status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// What it is guaranteed.
    pub floor: u64,
    /// What it may have.
    pub grant: Grant,
    /// What it last reported.
    pub demand: Demand,
}

impl Standing {
    /// What it has been lent above its floor.
    pub fn loan(&self) -> u64 {
        self.grant.cap.saturating_sub(self.floor)
    }
}

/// A task's figures at one moment of its recent past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// See [`Standing::loan`].
    pub loan_bytes: u64,
    /// See [`crate::usage::Paging::stall_share`].
    pub stall_share: Share,
}

/// A host's pool as a whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// What the tasks may have together.
    pub size_bytes: u64,
    /// Whether the operator has set that. Otherwise it is what the host can spare.
    pub is_sized: bool,
    /// The sum of the floors and the fixed caps.
    pub floors_bytes: u64,
    /// What is set aside for tasks, or has yet to come back from them.
    pub held_bytes: u64,
    /// The part of that which tasks have been asked to give back.
    pub owed_bytes: u64,
}

/// The words of a control page that concern the pool.
#[derive(Clone, Copy)]
pub struct Seat<'a>(pub(crate) &'a [AtomicU64]);

impl<'a> Seat<'a> {
    pub(crate) const WORDS: usize = 32;

    /// The last grant. Its cap is at least as new as its serial.
    pub fn grant(self) -> Grant {
        let [serial, cap, reach, bound] = [SERIAL, CAP, REACH, BOUND].map(|index| self.0[index].load(SeqCst));
        let bound = usize::try_from(bound).ok().and_then(|index| Bound::ALL.get(index).copied()).unwrap_or_default();
        Grant { serial, cap: cap.min(BYTES_MAX), reach: reach.min(BYTES_MAX), bound }
    }

    /// Publishes a grant.
    pub fn set_grant(self, Grant { serial, cap, reach, bound }: Grant) {
        for (index, value) in [(BOUND, bound as u64), (REACH, reach), (CAP, cap), (SERIAL, serial)] {
            self.0[index].store(value, SeqCst);
        }
    }

    /// How many demands have been published.
    pub fn reports(self) -> u64 {
        self.0[REPORTS].load(SeqCst)
    }

    /// The last demand. Its figures are at least as new as its `obeyed`.
    pub fn demand(self) -> Demand {
        let mut demand = Demand { obeyed: self.0[OBEYED].load(SeqCst), ..Demand::default() };
        let [sizes @ .., gain, loss, is_busy, is_yielding, budget]: [u64; DEMAND_WORDS] =
            std::array::from_fn(|index| self.0[DEMAND + index].load(SeqCst).min(BYTES_MAX));
        demand.sizes().into_iter().zip(sizes).for_each(|(size, word)| *size = word);
        let [gain, loss] = [gain, loss].map(|bid| u32::try_from(bid).unwrap_or(u32::MAX));
        let (is_busy, is_yielding, stall_budget) = (is_busy != 0, is_yielding != 0, Share::from_ppm(budget));
        Demand { gain, loss, is_busy, is_yielding, stall_budget, ..demand }
    }

    /// Publishes a demand. Returns whether the arbiter must be woken to see it.
    #[must_use]
    pub fn set_demand(self, demand: &Demand) -> bool {
        let Demand { obeyed, gain, loss, is_busy, is_yielding, stall_budget, .. } = *demand;
        let sizes = { *demand }.sizes().map(|size| *size);
        let others = [gain.into(), loss.into(), is_busy.into(), is_yielding.into(), stall_budget.ppm()];
        for (word, value) in self.0[DEMAND..].iter().zip(sizes.into_iter().chain(others)) {
            word.store(value, SeqCst);
        }
        self.0[OBEYED].store(obeyed, SeqCst);
        self.0[REPORTS].fetch_add(1, SeqCst);
        self.period().is_none()
    }

    /// How often the arbiter reads this seat, unless it has to be woken.
    pub fn period(self) -> Option<Duration> {
        Some(Duration::from_nanos(self.0[PERIOD].load(SeqCst))).filter(|it| !it.is_zero())
    }

    /// Sets [`Seat::period`]. After clearing it, the arbiter must look at [`Seat::reports`] once more.
    pub fn set_period(self, period: Option<Duration>) {
        self.0[PERIOD].store(period.map_or(0, |it| u64::try_from(it.as_nanos()).unwrap_or(u64::MAX)), SeqCst);
    }

    /// Whether the task must wait for the grant of its floor. Otherwise the host's slack covers that until loans have come back.
    pub fn awaits_floor(self) -> bool {
        self.is_sized() || self.0[IS_BESIDE_BORROWER].load(SeqCst) != 0
    }

    /// Records whether the task shares a limited cgroup with a borrower, and without its blade.
    pub fn set_beside_borrower(self, is_beside: bool) {
        self.0[IS_BESIDE_BORROWER].store(is_beside.into(), SeqCst);
    }

    /// Whether the pool has a set size.
    pub fn is_sized(self) -> bool {
        self.0[IS_SIZED].load(SeqCst) != 0
    }

    /// Sets [`Seat::is_sized`].
    pub fn set_sized(self, is_sized: bool) {
        self.0[IS_SIZED].store(is_sized.into(), SeqCst);
    }

    /// Whether a task that [queues](Demand::expected) may start.
    pub fn may_start(self) -> bool {
        self.0[MAY_START].load(SeqCst) != 0
    }

    /// Sets [`Seat::may_start`], for good.
    pub fn let_start(self) {
        self.0[MAY_START].store(1, SeqCst);
    }

    /// The futex on which a pager waits for grants.
    pub fn bell(self) -> &'a AtomicU64 {
        &self.0[BELL]
    }
}
