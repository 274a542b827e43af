//! Keeps a task's cap at what its user asked for, or at what the control law and the rack's controller allow.

use std::time::{Duration, Instant};

use fatewire_client::Task;
use fatewire_wire::cap::{Cap, Share};

use super::law::{self, Sample, State};
use crate::ProcessTree;

/// An automatic cap reserves this many times its size, so that the controller hears only of large changes.
const RESERVE_FACTOR: f64 = 1.125;
/// It gives some back once it holds this many times its size.
const RELEASE_FACTOR: f64 = 1.25;
/// A request that has changed nothing is made again after this long.
const RETRY: Duration = Duration::from_secs(2);
/// A longer gap between samples means that the pager was stopped, and says nothing of the task.
const GAP_MAX: Duration = Duration::from_secs(1);

/// The totals from which a [`Sample`] is the difference.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub time: Instant,
    /// The time in which at least one thread has waited.
    pub stalled: Duration,
    /// The waits for all faults, and for those on evicted pages, summed over the threads.
    pub stall_nanos: u64,
    pub remote_stall_nanos: u64,
    /// The bytes that count against the cap.
    pub used_bytes: u64,
}

impl Reading {
    fn since(&self, last: &Self) -> Sample {
        let seconds = (self.time - last.time).as_secs_f64();
        let stall = ((self.stalled - last.stalled).as_secs_f64() / seconds).min(1.0);
        let (all, remote) = (self.stall_nanos - last.stall_nanos, self.remote_stall_nanos - last.remote_stall_nanos);
        let remote_stall = stall * (remote as f64 / all.max(1) as f64).min(1.0);
        Sample { seconds, remote_stall, fresh_stall: stall - remote_stall, used: self.used_bytes as f64 }
    }
}

pub struct Sizing {
    /// What the task was started with.
    first: Cap,
    /// The cap that is in force, and the budget that has been published.
    bytes: u64,
    budget: Option<Share>,
    auto: Option<Auto>,
}

struct Auto {
    state: State,
    last: Reading,
    /// When it last asked for another reservation, and what it had then.
    asked: Option<(Instant, u64)>,
}

impl Sizing {
    pub fn new(first: Cap) -> Self {
        Self { first, bytes: first.first_bytes(), budget: None, auto: None }
    }

    /// Applies what has changed, and returns how soon it must be called again.
    ///
    /// While the task waits for the rack, its stall says nothing of its cap, which then stays as it is.
    pub fn tick(&mut self, task: &Task, tenant: &mut ProcessTree, waits_for_rack: bool) -> Duration {
        let (resized, reserved) = task.control_page().cap();
        let cap = resized.unwrap_or(self.first);
        let (bytes, next) = match cap {
            Cap::Fixed(bytes) => {
                self.auto = None;
                (bytes, Duration::MAX)
            }
            Cap::Auto(budget) => {
                let state = State::new(self.bytes as f64);
                let auto = self.auto.get_or_insert_with(|| Auto { state, last: tenant.reading(), asked: None });
                if auto.last.time.elapsed() >= law::PERIOD {
                    auto.step(tenant.reading(), budget, reserved, waits_for_rack);
                    if !waits_for_rack && let Some(bytes) = auto.request(reserved) {
                        task.reserve_local(bytes);
                    }
                }
                (whole(auto.state.cap).min(reserved), law::PERIOD.saturating_sub(auto.last.time.elapsed()))
            }
        };
        if (bytes, cap.stall_budget()) != (self.bytes, self.budget) {
            (self.bytes, self.budget) = (bytes, cap.stall_budget());
            tenant.resize(bytes, self.budget);
        }
        next
    }
}

impl Auto {
    fn step(&mut self, reading: Reading, budget: Share, reserved: u64, waits_for_rack: bool) {
        let last = std::mem::replace(&mut self.last, reading);
        if !waits_for_rack && reading.time - last.time <= GAP_MAX {
            self.state.cap = self.state.cap.min(reserved as f64);
            self.state = law::step(self.state, budget.fraction(), reading.since(&last));
        }
    }

    /// The reservation to ask for, if the present one no longer suits the cap.
    fn request(&mut self, reserved: u64) -> Option<u64> {
        let (cap, now) = (self.state.cap, self.last.time);
        let suits = (cap..=cap * RELEASE_FACTOR).contains(&(reserved as f64));
        let is_repeat = self.asked.is_some_and(|(when, had)| had == reserved && now - when < RETRY);
        (!suits && !is_repeat).then(|| {
            self.asked = Some((now, reserved));
            whole(cap * RESERVE_FACTOR)
        })
    }
}

#[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cap is positive, and far below 2^64")]
fn whole(bytes: f64) -> u64 {
    bytes as u64
}
