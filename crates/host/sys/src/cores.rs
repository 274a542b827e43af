//! Tells a process whether its cores are *scarce*, in which case nothing may poll for long.
//!
//! Polling saves the wake-up of an idle core, and on a full host it only takes time from programs. Each process judges
//! that by itself, from the kernel's count of idle time, and only while it has work. Polling fills cores too, so a process
//! that finds some idle *tries* it, and waits for more if that fills them.

use rustix::thread::{CpuSet, sched_getaffinity};
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The kernel counts idle time in ticks of 10 ms, so a sample must span several. One that spans more than `SAMPLE_MAX`
/// says too little about which cores are idle now.
const TICK: Duration = Duration::from_millis(10);
/// The shortest time between two samples.
pub const SAMPLE_MIN: Duration = Duration::from_millis(50);
const SAMPLE_MAX: Duration = Duration::from_millis(200);

/// A sample takes as long as dozens of requests, so a thread considers one only after this many turns of its loop.
const TURNS_PER_LOOK: u32 = 512;

/// Cores become scarce when less than this share of them is idle, in this many samples in a row.
const IDLE_SHARE_MIN: f32 = 1.0 / 6.0;
const FULL_SAMPLES_MIN: u32 = 2;
/// Polling is tried again once this many cores are idle beyond that share.
const IDLE_TO_POLL: f32 = 1.5;

/// A change that is undone within `TRIAL` was a mistake. After polling has so failed, it is not tried for
/// `FAILURE_STANDS`, unless another core falls idle.
const TRIAL: Duration = Duration::from_millis(400);
const FAILURE_STANDS: Duration = Duration::from_secs(4);

/// If sleeping leaves this share of the cores idle, polling is better even if it fills them, as on a small host. Each such
/// mistake doubles the number of full samples that it takes to stop polling, up to the bound.
const IDLE_SHARE_MAX: f32 = 0.45;
const FULL_SAMPLES_MAX: u32 = 32;

/// The cores are all busy when less than this share of them has been idle over the last few samples.
const IDLE_SHARE_NONE: f32 = 0.06;

static ARE_SCARCE: AtomicBool = AtomicBool::new(false);
static ARE_ALL_BUSY: AtomicBool = AtomicBool::new(false);
static SAMPLER: Mutex<Option<Sampler>> = Mutex::new(None);

thread_local! {
    static TURNS: Cell<u32> = const { Cell::new(TURNS_PER_LOOK - TURNS_PER_LOOK / 8) };
}

/// Whether the cores that this process may use have lately all been wanted.
#[inline]
pub fn are_scarce() -> bool {
    ARE_SCARCE.load(Relaxed)
}

/// Whether hardly any core has lately been idle. Otherwise the kernel wakes threads on the idle ones, away from their wakers.
#[inline]
pub fn are_all_busy() -> bool {
    ARE_ALL_BUSY.load(Relaxed)
}

/// Keeps [`are_scarce`] up to date. A thread that might poll calls this in each turn of its loop.
#[inline]
pub fn count_turn() {
    if TURNS.replace((TURNS.get() + 1) % TURNS_PER_LOOK) == 0 {
        idle();
    }
}

/// The cores that have lately been idle. There are none while another thread is taking a sample.
pub fn idle() -> CpuSet {
    let (Ok(mut sampler), now) = (SAMPLER.try_lock(), Instant::now()) else { return CpuSet::new() };
    let sampler = sampler.get_or_insert_with(|| Sampler::new(now, idle_ticks()));
    if now - sampler.time >= SAMPLE_MIN {
        sampler.add(now, idle_ticks());
        ARE_SCARCE.store(sampler.is_scarce, Relaxed);
        ARE_ALL_BUSY.store(sampler.is_scarce && sampler.idle_share < IDLE_SHARE_NONE, Relaxed);
    }
    sampler.idle
}

/// The idle time of each core that the process's main thread may use.
fn idle_ticks() -> Vec<(usize, u32)> {
    let allowed = sched_getaffinity(Some(rustix::process::getpid())).unwrap_or_default();
    let mut ticks = parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default());
    ticks.retain(|(core, _)| *core < CpuSet::MAX_CPU && allowed.is_set(*core));
    ticks
}

/// `procfs` drops the cores' numbers, which have gaps where some are offline.
fn parse(stat: &str) -> Vec<(usize, u32)> {
    let line = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        Some((fields.next()?.parse().ok()?, fields.nth(3)?.parse().ok()?))
    };
    stat.lines().filter_map(line).collect()
}

struct Sampler {
    time: Instant,
    ticks: Vec<(usize, u32)>,
    /// The cores that were idle for most of the last sample.
    idle: CpuSet,
    is_scarce: bool,
    /// The share of the cores that is idle, over the last few samples.
    idle_share: f32,
    /// When `is_scarce` last changed, and how many cores were idle then.
    changed: (Instant, f32),
    /// If polling has failed, the number of idle cores with which it was tried.
    failed_with: Option<f32>,
    /// How many samples in a row have found the cores full, and how many must.
    full: u32,
    patience: u32,
}

impl Sampler {
    fn new(time: Instant, ticks: Vec<(usize, u32)>) -> Self {
        let (idle, is_scarce, idle_share, failed_with, full) = Default::default();
        let (changed, patience) = ((time, 0.0), FULL_SAMPLES_MIN);
        Self { time, ticks, idle, is_scarce, idle_share, changed, failed_with, full, patience }
    }

    fn add(&mut self, now: Instant, ticks: Vec<(usize, u32)>) {
        let (span, mut count) = (now - self.time, 0.0);
        self.idle.clear();
        for ((core, ticks), (_, earlier)) in ticks.iter().zip(&self.ticks).filter(|(new, old)| new.0 == old.0) {
            let share = (TICK * ticks.saturating_sub(*earlier)).div_duration_f32(span);
            count += share;
            if share >= 0.75 && span <= SAMPLE_MAX {
                self.idle.set(*core);
            }
        }
        (self.time, self.ticks) = (now, ticks);
        let cores = self.ticks.len() as f32;
        self.idle_share += (count / cores.max(1.0) - self.idle_share) / 4.0;
        self.judge(count, cores);
    }

    fn judge(&mut self, idle: f32, cores: f32) {
        let (least, age) = (cores * IDLE_SHARE_MIN, self.time - self.changed.0);
        self.full = if idle < least { self.full.saturating_add(1) } else { 0 };
        if self.is_scarce {
            let retry_at = self.failed_with.filter(|_| age < FAILURE_STANDS).map_or(0.0, |idle| idle + 1.0);
            if idle < retry_at.max(least + IDLE_TO_POLL).min(cores * IDLE_SHARE_MAX) {
                return;
            }
            let was_mistake = age < TRIAL && idle >= cores * IDLE_SHARE_MAX;
            self.patience = if was_mistake { (2 * self.patience).min(FULL_SAMPLES_MAX) } else { FULL_SAMPLES_MIN };
        } else if self.full < self.patience {
            return;
        } else {
            self.failed_with = (age < TRIAL).then_some(self.changed.1);
        }
        (self.is_scarce, self.changed) = (!self.is_scarce, (self.time, idle));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays samples of 100 ms on eight cores. `idle` says how many are idle, given whether anything polls. Returns in how
    /// many samples polling was allowed.
    fn play(sampler: &mut Sampler, samples: usize, idle: impl Fn(bool) -> usize) -> usize {
        let step = |_: &usize| {
            let idle = idle(!sampler.is_scarce);
            let ticks = sampler.ticks.iter().map(|&(core, ticks)| (core, ticks + if core < idle { 10 } else { 0 }));
            sampler.add(sampler.time + 10 * TICK, ticks.collect());
            !sampler.is_scarce
        };
        (0..samples).filter(step).count()
    }

    #[test]
    fn polling_stops_on_a_full_host_is_seldom_tried_where_it_does_not_fit_and_comes_back() {
        let sampler = &mut Sampler::new(Instant::now(), (0..8).map(|core| (core, 0)).collect());
        assert_eq!(play(sampler, 100, |_| 2), 100);
        assert_eq!(play(sampler, 100, |polls| if polls { 0 } else { 2 }), 1);
        assert_eq!(play(sampler, 100, |polls| if polls { 0 } else { 3 }), 6);
        assert_eq!(play(sampler, 100, |polls| if polls { 3 } else { 6 }), 100);
        assert!(play(sampler, 100, |polls| if polls { 0 } else { 5 }) > 90, "sleeping would leave most cores idle");
    }

    #[test]
    fn a_core_is_idle_if_it_was_for_most_of_a_recent_sample() {
        let stat = |[a, b, c]: [u32; 3]| {
            parse(&format!("cpu  1 2 3 900 5\ncpu0 9 9 9 {a} 9\ncpu1 9 9 9 {b} 9\ncpu7 9 9 9 {c} 9\nintr 1 2 3 4 5\n"))
        };
        let idle = |span, ticks| {
            let mut sampler = Sampler::new(Instant::now(), stat([100, 200, 300]));
            sampler.add(sampler.time + span, stat(ticks));
            (0..8).filter(|core| sampler.idle.is_set(*core)).collect::<Vec<_>>()
        };
        assert_eq!(idle(10 * TICK, [110, 205, 308]), [0, 7]);
        assert!(idle(100 * TICK, [200, 300, 400]).is_empty());
    }
}
