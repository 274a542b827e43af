//! Sets a task's cap, either to the size that its user asked for or by the control law in [`law`]. An automatic cap
//! never exceeds the task's *reservation*, the local memory that the rack's controller has granted it. Nor does it
//! exceed what its host and its cgroups have room for. On a host that is short, [`Restraint`] bounds either kind.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use fatewire_client::Task;
use fatewire_paging::Reading;
use fatewire_sys::host_memory::{Ceiling, HostMemory};
use fatewire_wire::cap::{CAP_BYTES_MIN, Cap, Share};

use super::law::{self, Sample, State};
use super::restraint::Restraint;
use crate::ProcessTree;

/// The task asks to reserve this many times its automatic cap, so that only large changes reach the controller.
const RESERVE_FACTOR: f64 = 1.125;
/// The task asks for a smaller reservation once it has more than this many times its cap.
const RELEASE_FACTOR: f64 = 1.25;
/// When the rack takes no more pages, an automatic cap rises to this many times the memory in use.
const RELIEF_FACTOR: f64 = 1.25;
/// A request for a new reservation is repeated after this long, if the reservation has not changed.
const RETRY: Duration = Duration::from_secs(2);
/// A sample that spans more than this is ignored, because the pager itself must have been stopped.
const GAP_MAX: Duration = Duration::from_secs(1);

/// An automatic cap leaves this part of a cgroup's limit or of the host's memory free, within these bounds. That is for what
/// the cap does not cover, and for what others take between two steps.
const SPARE_SHARE: u64 = 8;
const SPARE_BYTES: RangeInclusive<u64> = 8 << 20..=256 << 20;

/// The largest cap that fits under these ceilings, for a task that has `used_bytes` of them.
fn room(ceilings: impl Iterator<Item = Ceiling>, used_bytes: u64) -> u64 {
    let spare = |it: &Ceiling| (it.total / SPARE_SHARE).clamp(*SPARE_BYTES.start(), *SPARE_BYTES.end());
    let rooms = ceilings.map(|it| (used_bytes + it.available).saturating_sub(spare(&it)));
    rooms.min().unwrap_or(u64::MAX).max(CAP_BYTES_MIN)
}

/// What was measured between two readings.
fn sample(last: &Reading, now: &Reading) -> Sample {
    let seconds = (now.time - last.time).as_secs_f64();
    let stall = ((now.stalled - last.stalled).as_secs_f64() / seconds).min(1.0);
    let (all, remote) = (now.stall_nanos - last.stall_nanos, now.remote_stall_nanos - last.remote_stall_nanos);
    let remote_stall = stall * (remote as f64 / all.max(1) as f64).min(1.0);
    Sample {
        seconds,
        remote_stall,
        fresh_stall: stall - remote_stall,
        used: now.used_bytes as f64,
        remote_room: now.remote_room_bytes as f64,
        growth: (now.grown_bytes - last.grown_bytes) as f64,
    }
}

pub struct Sizing {
    /// The cap that the task was started with, which applies until it is resized.
    first: Cap,
    /// The cap in bytes and the stall budget that were last passed to [`ProcessTree::resize`].
    bytes: u64,
    budget: Option<Share>,
    auto: Option<Auto>,
    restraint: Restraint,
}

struct Auto {
    state: State,
    last: Reading,
    host: HostMemory,
    /// When the task last asked for a new reservation, and the reservation that it had then.
    asked: Option<(Instant, u64)>,
}

impl Sizing {
    pub fn new(first: Cap) -> Self {
        Self { first, bytes: first.first_bytes(), budget: None, auto: None, restraint: Restraint::default() }
    }

    /// Whether the cap would stay as it is for as long as the program sleeps.
    pub fn is_settled(&self) -> bool {
        self.auto.as_ref().is_none_or(|auto| auto.state.cap.floor() <= law::CAP_MIN)
    }

    /// Applies any resize, steps the control law if that is due, and returns how soon this must be called again.
    ///
    /// While `waits_for_rack` is true, as during a failover, the cap is not the cause of the stalls, so the law is not
    /// stepped.
    pub fn tick(&mut self, task: &Task, program: &mut ProcessTree, waits_for_rack: bool) -> Duration {
        self.restraint.follow(task.control_page().shortage(), program);
        let (resized, reserved) = task.control_page().cap();
        let cap = resized.unwrap_or(self.first);
        let (bytes, next) = match cap {
            Cap::Fixed(bytes) => {
                self.auto = None;
                (bytes, Duration::MAX)
            }
            Cap::Auto(budget) => {
                let auto = self.auto.get_or_insert_with(|| Auto::new(self.bytes, program.reading()));
                if auto.is_due(program) {
                    let least = if self.restraint.eviction_costs() { auto.state.cap } else { 0.0 };
                    auto.step(program.reading(), budget, reserved, waits_for_rack);
                    auto.state.cap = auto.state.cap.max(least).min(self.restraint.cap_max() as f64);
                    if (!waits_for_rack || auto.last.is_out_of_room)
                        && let Some(bytes) = auto.request(reserved)
                    {
                        task.reserve_local(bytes);
                    }
                }
                (whole(auto.state.cap).min(reserved), law::PERIOD.saturating_sub(auto.last.time.elapsed()))
            }
        };
        let bytes = bytes.min(self.restraint.cap_max());
        if (bytes, cap.stall_budget()) != (self.bytes, self.budget) {
            (self.bytes, self.budget) = (bytes, cap.stall_budget());
            program.resize(bytes, self.budget);
        }
        next
    }
}

impl Auto {
    fn new(cap_bytes: u64, last: Reading) -> Self {
        let mut auto = Self { state: State::new(cap_bytes as f64), last, host: HostMemory::find(), asked: None };
        auto.fit();
        auto
    }

    /// A program that grows fast wakes the pager often, and could pass its cap within a period.
    fn is_due(&self, program: &ProcessTree) -> bool {
        let grown = || (program.reading().grown_bytes - self.last.grown_bytes) as f64;
        let elapsed = self.last.time.elapsed();
        elapsed >= law::PERIOD || (elapsed >= law::PERIOD / 10 && grown() > self.state.cap / 8.0)
    }

    /// Lowers the cap to what there is room for, in the pager's cgroups and in those of the task's largest process.
    fn fit(&mut self) {
        let theirs = self.last.largest_process.into_iter().flat_map(|process| self.host.ceilings_of(process));
        let room = room(self.host.ceilings().into_iter().chain(theirs), self.last.used_bytes);
        self.state.cap = self.state.cap.min(room as f64);
    }

    fn step(&mut self, reading: Reading, budget: Share, reserved: u64, waits_for_rack: bool) {
        let last = std::mem::replace(&mut self.last, reading);
        if !waits_for_rack && reading.time - last.time <= GAP_MAX {
            self.state.cap = self.state.cap.min(reserved as f64);
            self.state = law::step(self.state, budget.fraction(), sample(&last, &reading));
        }
        if reading.is_out_of_room {
            self.state.cap = self.state.cap.max(reading.used_bytes as f64 * RELIEF_FACTOR);
        }
        self.fit();
    }

    /// The reservation to ask for, if the present one no longer suits the cap.
    fn request(&mut self, reserved: u64) -> Option<u64> {
        let (cap, now) = (self.state.cap, self.last.time);
        let suits = (cap..=cap * RELEASE_FACTOR).contains(&(reserved as f64));
        let is_repeat = self.asked.is_some_and(|(when, had)| had == reserved && now - when < RETRY);
        if suits || is_repeat {
            return None;
        }
        self.asked = Some((now, reserved));
        Some(whole(cap * RESERVE_FACTOR))
    }
}

#[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cap is positive, and far below 2^64")]
fn whole(bytes: f64) -> u64 {
    bytes as u64
}
