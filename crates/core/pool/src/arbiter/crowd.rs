//! Runs an arbiter against a model of a full host, whose programs have miss curves and share too few cores. Under fixed caps, the
//! model's slowdowns are near those of the benchmark's crowds `steady` and `dense`.
#![allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a model")]

use super::simulation::{Host, empty_ledger};
use super::*;
use fatewire_wire::cap::Share;
use fatewire_wire::pool::{Demand, GAIN_MIN};
use fatewire_wire::usage::Paging;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const TICK: Duration = Duration::from_millis(8);
const SECONDS: f64 = TICK.as_secs_f64();
const MIB: f64 = (1 << 20) as f64;
const PAGES_PER_MIB: f64 = 256.0;
/// The processor seconds of a miss, and of moving a page in and out.
const MISS: f64 = 90e-6;
const MOVE: f64 = 14e-6;
/// The MiB that a pager gives back in a second, and the chance that it evicts a hot page, relative to a cold one.
const CUT_PACE: f64 = 500.0;
const HOT_RISK: f64 = 0.3;
/// A tenant's floor, as a part of its fixed cap.
const FLOOR: f64 = 0.4;

#[derive(Clone, Copy)]
struct Kind {
    threads: f64,
    /// Its processor seconds, and those in which it fills its memory.
    work: f64,
    filling: f64,
    /// The MiB of its hot and its cold part, and how often each page of them is used in a second of work.
    sizes: [f64; 2],
    uses: [f64; 2],
    /// The pages that a miss brings.
    run: f64,
    may_wait: bool,
}

const fn batch(threads: f64, [work, filling]: [f64; 2], sizes: [f64; 2], uses: [f64; 2], run: f64) -> Kind {
    Kind { threads, work, filling, sizes, uses, run, may_wait: true }
}

const REDIS: Kind = Kind { may_wait: false, ..batch(1.4, [5.9, 0.6], [20.0, 114.0], [40.0, 4.0], 1.0) };
const MEMCACHED: Kind = Kind { may_wait: false, ..batch(4.0, [4.2, 0.4], [20.0, 180.0], [30.0, 5.0], 1.0) };
const JAVA: Kind = batch(3.5, [7.5, 0.75], [100.0, 160.0], [12.0, 3.0], 2.0);
const GO: Kind = batch(4.0, [6.4, 0.6], [60.0, 126.0], [15.0, 4.0], 1.5);
const CLANG: Kind = batch(3.0, [18.0, 0.9], [70.0, 90.0], [5.0, 1.0], 4.0);
const GCC: Kind = batch(3.5, [9.7, 6.8], [100.0, 460.0], [3.0, 0.3], 6.0);
const QUERIES: Kind = batch(3.0, [5.0, 1.25], [60.0, 180.0], [10.0, 4.0], 16.0);

fn sum(parts: [f64; 2]) -> f64 {
    parts[0] + parts[1]
}

/// One run of a program, with its pager. Sizes are in MiB.
#[derive(Default)]
struct Run {
    seconds: f64,
    done: f64,
    sizes: [f64; 2],
    local: [f64; 2],
    growth: f64,
    /// Averages: the cores that each part's misses take, the MiB evicted in a second of work, and the stall that a pager sees.
    costs: [f64; 2],
    turnover: f64,
    stall: f64,
    loss: f64,
    is_yielding: bool,
}

impl Run {
    fn missing(&self) -> [f64; 2] {
        [0, 1].map(|part| (self.sizes[part] - self.local[part]).max(0.0))
    }

    /// Runs for a tick, in which each thread has `speed` of a core.
    fn step(&mut self, kind: &Kind, cap: f64, speed: f64) {
        let (missing, before) = (self.missing(), sum(self.local));
        let fetched = [0, 1].map(|part| missing[part] * kind.uses[part]);
        let costs = fetched.map(|mib| mib * PAGES_PER_MIB * (MISS / kind.run + MOVE));
        let work = if self.is_yielding { 0.0 } else { SECONDS * speed * kind.threads / (1.0 + sum(costs)) };
        (self.seconds, self.done) = (self.seconds + SECONDS, self.done + work);
        let sizes = kind.sizes.map(|size| size * (self.done / kind.filling).min(1.0));
        let added = [0, 1].map(|part| sizes[part] - self.sizes[part] + (fetched[part] * work).min(missing[part]));
        let [hot, cold] = [0, 1].map(|part| self.local[part] + added[part]);
        let evicted = (hot + cold - cap).clamp(0.0, sum(added) + CUT_PACE * SECONDS);
        let from_cold = (evicted * cold / (HOT_RISK * hot + cold).max(1e-9)).min(cold);
        (self.sizes, self.local) = (sizes, [hot - (evicted - from_cold), cold - from_cold]);
        self.growth = (sum(self.local) - before) / SECONDS;
        // A pager does not see the time that it, or a thread that it has woken, waits for a core.
        let stall = if self.is_yielding { 1.0 } else { 0.7 * sum(costs) / (1.0 + sum(costs)) };
        self.stall += (stall - self.stall) * SECONDS / 2.5;
        if !self.is_yielding {
            let follow = |mean: f64, now: f64| mean + (now - mean) * SECONDS / 0.4;
            self.costs = [0, 1].map(|part| follow(self.costs[part], costs[part] * work / SECONDS));
            self.turnover = follow(self.turnover, evicted / work);
            self.loss *= 1.0 - SECONDS / if kind.may_wait { 0.8 } else { 2.4 };
        }
    }

    fn demand(&mut self, kind: &Kind, cap: f64, noise: f64) -> Demand {
        let (missing, used) = (self.missing(), sum(self.local));
        let distance =
            |part: usize| (1.5 * self.turnover / kind.uses[part]).clamp(missing[part], sum(missing)).max(8.0);
        let gain = (self.costs[0] / distance(0)).max(sum(self.costs) / distance(1)) / PAGES_PER_MIB * 1e9 * noise;
        let gain = if kind.may_wait { gain } else { 4.0 * gain };
        self.loss = self.loss.max(gain);
        let [used, wanted, held] = [used, used + 1.0 + self.growth * 0.024, used.max(cap)].map(|it| (it * MIB) as u64);
        let (gain, loss, is_yielding) = (gain as u32, self.loss as u32, self.is_yielding);
        let is_busy = self.growth > 0.1 || gain >= GAIN_MIN;
        Demand { limit: BYTES_MAX, used, wanted, held, gain, loss, is_busy, is_yielding, ..Demand::default() }
    }
}

/// Each tenant's mean time, with a core and the `part` of its size for each. With `loops`, each starts again until all have ended.
fn play(kinds: &[Kind], part: f64, is_pooled: bool, loops: bool) -> Vec<f64> {
    let (mut random, host, ledger) = (StdRng::seed_from_u64(1), Host::default(), empty_ledger());
    ledger.set_size(Some((kinds.iter().map(|it| sum(it.sizes)).sum::<f64>() * part * MIB) as u64));
    let mut arbiter = Arbiter::new(ledger, Process(1), 0, RackId(0), None);
    let mut runs = Vec::from_iter(kinds.iter().map(|_| None::<(Run, Kind, ControlPage)>));
    let (mut times, mut now, mut idle) = (vec![Vec::new(); kinds.len()], Time(1 << 40), 0.0);
    while times.iter().any(Vec::is_empty) {
        let running = runs.iter().flatten().filter(|(run, ..)| !run.is_yielding);
        let load = running.map(|(_, kind, _)| kind.threads).sum::<f64>() / kinds.len() as f64;
        idle += ((1.0 - load).max(0.0) - idle) * SECONDS / 0.1;
        for (id, ((slot, kind), times)) in (1..).map(TaskId).zip(runs.iter_mut().zip(kinds).zip(&mut times)) {
            let fixed = sum(kind.sizes) * part;
            if slot.is_none() && (loops || times.is_empty()) {
                let (control_page, floor_bytes) = (ControlPage::on_heap(&[]), (fixed * FLOOR * MIB) as u64);
                let kind = Kind { threads: kind.threads * random.random_range(0.9..1.1), ..*kind };
                *slot = Some((Run::default(), kind, control_page.clone()));
                let (pager, tenant) = (Process(2), TenantId(1));
                arbiter.seat(
                    id,
                    Member { control_page, pager, tenant, floor_bytes, is_in_cgroup: false, shared_cgroup: 0 },
                );
            }
            let Some((run, kind, page)) = slot else { continue };
            let grant = page.seat().grant();
            let cap = if is_pooled { grant.cap as f64 / MIB } else { fixed };
            let is_thrashing = sum(run.costs) >= 0.1 * kind.threads;
            run.is_yielding = grant.bound == Bound::Turn && kind.may_wait && is_thrashing && idle < 1.0 / 6.0;
            run.step(kind, cap, 1.0 / load.max(1.0));
            let demand = run.demand(kind, cap, random.random_range(0.8..1.2));
            page.set_paging(&Paging { stall_share: Share::of(run.stall), ..Paging::default() });
            let _ = page.seat().set_demand(&Demand { obeyed: grant.serial, ..demand });
            if run.done >= kind.work {
                times.push(run.seconds);
                arbiter.unseat(id);
                *slot = None;
            }
        }
        now = now + TICK;
        if is_pooled {
            arbiter.round(now, TICK, &host);
        }
    }
    times.iter().map(|it| it.iter().sum::<f64>() / it.len() as f64).collect()
}

#[test]
fn a_short_pool_halves_the_slowdown_of_fixed_caps_and_that_of_their_worst_tenant() {
    for mix in [[REDIS, JAVA, CLANG, QUERIES], [MEMCACHED, GO, GCC, QUERIES], [REDIS, MEMCACHED, CLANG, QUERIES]] {
        for (part, loops, length) in [(0.5, false, 1.0), (0.5, true, 1.0), (0.5, false, 6.0), (0.25, false, 1.0)] {
            let kinds = mix.map(|it| Kind { work: it.work * length, ..it }).repeat(4);
            let native = play(&kinds, 1.0, false, loops);
            let [caps, pool] = [false, true].map(|is_pooled| {
                let times = play(&kinds, part, is_pooled, loops);
                let slowdowns = times.iter().zip(&native).map(|(time, native)| time / native);
                let mean = (slowdowns.clone().map(f64::ln).sum::<f64>() / kinds.len() as f64).exp();
                [mean, slowdowns.fold(0.0, f64::max)]
            });
            let case = (part, loops, length);
            assert!(pool[0] <= caps[0] / 2.0 && pool[1] <= caps[1] / 2.0, "{pool:.1?} against {caps:.1?}: {case:?}");
        }
    }
}
