//! Runs an arbiter against a model of a full host, whose programs have miss curves and share too few cores.
#![allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a model")]

use super::simulation::Host;
use super::*;
use fatewire_wire::cap::Share;
use fatewire_wire::pool::{Demand, GAIN_MIN};
use fatewire_wire::usage::Paging;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::sync::Arc;

const TICK: Duration = Duration::from_millis(8);
const MIB: f64 = (1 << 20) as f64;
/// The processor seconds of a miss, and of moving a MiB either way.
const MISS: f64 = 90e-6;
const MOVE: f64 = 256.0 * 7e-6;

#[derive(Clone, Copy)]
struct Kind {
    threads: f64,
    /// Its processor seconds, and the part of them in which it fills its memory.
    work: f64,
    filling: f64,
    /// The MiB of its hot and its cold part, and how often each page of them is used in a second of work.
    parts: [(f64, f64); 2],
    /// The pages that a miss brings.
    run: f64,
    is_batch: bool,
}

const REDIS: Kind = Kind { threads: 1.4, work: 5.9, filling: 0.1, parts: [(20.0, 40.0), (114.0, 4.0)], run: 1.0, is_batch: false };
const MEMCACHED: Kind = Kind { threads: 4.0, work: 4.2, filling: 0.1, parts: [(20.0, 30.0), (180.0, 5.0)], run: 1.0, is_batch: false };
const JAVA: Kind = Kind { threads: 3.5, work: 7.5, filling: 0.1, parts: [(100.0, 12.0), (160.0, 3.0)], run: 2.0, is_batch: true };
const GO: Kind = Kind { threads: 4.0, work: 6.4, filling: 0.1, parts: [(60.0, 15.0), (126.0, 4.0)], run: 1.5, is_batch: true };
const BUILD: Kind = Kind { threads: 3.0, work: 18.0, filling: 0.05, parts: [(70.0, 5.0), (90.0, 1.0)], run: 4.0, is_batch: true };
const GCC: Kind = Kind { threads: 3.5, work: 9.7, filling: 0.7, parts: [(100.0, 3.0), (460.0, 0.3)], run: 6.0, is_batch: true };
const QUERIES: Kind = Kind { threads: 3.0, work: 5.0, filling: 0.25, parts: [(60.0, 10.0), (180.0, 4.0)], run: 16.0, is_batch: true };

impl Kind {
    fn size(&self) -> f64 {
        self.parts[0].0 + self.parts[1].0
    }
}

struct Run {
    kind: Kind,
    member: Member,
    began: f64,
    done: f64,
    sizes: [f64; 2],
    local: [f64; 2],
    /// Averages: the cost of misses as a pager counts it, the MiB evicted in a second of work, and the stall.
    costs: [f64; 2],
    turnover: f64,
    stall: f64,
    loss: f64,
    growth: f64,
    rested: f64,
    is_resting: bool,
}

impl Run {
    fn missing(&self, part: usize) -> f64 {
        (self.sizes[part] - self.local[part]).max(0.0)
    }

    /// The misses in a second of work.
    fn misses(&self) -> [f64; 2] {
        [0, 1].map(|part| self.missing(part) * 256.0 * self.kind.parts[part].1 / self.kind.run)
    }

    fn step(&mut self, cap: f64, speed: f64, seconds: f64) {
        let (kind, misses) = (self.kind, self.misses());
        let paging = (misses[0] + misses[1]) * (MISS + 2.0 * MOVE * kind.run / 256.0);
        let work = if self.is_resting { 0.0 } else { seconds * speed * kind.threads / (1.0 + paging) };
        let before = self.local[0] + self.local[1];
        self.done += work;
        for part in [0, 1] {
            let size = kind.parts[part].0 * (self.done / kind.work / kind.filling).min(1.0);
            self.local[part] += size - self.sizes[part] + (misses[part] * work * kind.run / 256.0).min(self.missing(part));
            self.sizes[part] = size;
        }
        let used = self.local[0] + self.local[1];
        let evicted = (used - cap.min(before.max(cap))).clamp(0.0, used - before + 500.0 * seconds);
        let hot = evicted * 0.3 * self.local[0] / (0.3 * self.local[0] + self.local[1]).max(1e-9);
        let cold = (evicted - hot).min(self.local[1]);
        self.local = [self.local[0] - (evicted - cold), self.local[1] - cold];
        self.growth = (used - before) / seconds;
        let stall = if self.is_resting { 1.0 } else { 0.7 * paging / (1.0 + paging) + 0.2 * paging.min(0.1) * 10.0 * (kind.threads - 1.0) / 3.0 };
        self.stall += (stall - self.stall) * seconds / 2.5;
        if !self.is_resting {
            let weight = seconds / 0.4;
            for part in [0, 1] {
                self.costs[part] += (misses[part] * work / seconds * (40e-6 * knob!("K_F", 1.0) + 12e-6 * kind.run) - self.costs[part]) * weight;
            }
            self.turnover += (evicted / work.max(1e-9) - self.turnover) * weight;
        }
    }

    fn gain(&self) -> f64 {
        let remote = self.missing(0) + self.missing(1);
        let pages = |part: usize| (1.5 * self.turnover / self.kind.parts[part].1).max(self.missing(part)).min(remote).max(8.0) * 256.0;
        (self.costs[0] / pages(0)).max((self.costs[0] + self.costs[1]) / pages(1)) * 1e9
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Memory {
    Ample,
    Caps(f64),
    Pool(f64),
}

/// Each tenant's mean time. With `loops`, they start again until all have ended so often.
fn play(kinds: &[Kind], memory: Memory, loops: usize, seed: u64) -> Vec<f64> {
    let (mut random, mut host, seconds) = (StdRng::seed_from_u64(seed), Host::default(), TICK.as_secs_f64());
    let ledger = Ledger::new(Arc::new(Vec::from_iter((0..Ledger::WORDS).map(|_| AtomicU64::new(0)))));
    let part = match memory {
        Memory::Ample => 2.0,
        Memory::Caps(part) | Memory::Pool(part) => part,
    };
    ledger.set_size(Some((kinds.iter().map(Kind::size).sum::<f64>() * part * MIB) as u64));
    host.alive.insert(Process(1));
    let mut arbiter = Arbiter::new(ledger, Process(1), 0, RackId(0), None);
    let mut runs = Vec::from_iter(kinds.iter().map(|_| None::<Run>));
    let mut times = vec![Vec::new(); kinds.len()];
    let (mut now, mut clock, mut idle) = (Time(1 << 40), 0.0, 0.0);
    let cores = kinds.len() as f64;
    while times.iter().any(|it| it.len() < loops.max(1)) {
        (now, clock) = (now + TICK, clock + seconds);
        let threads = runs.iter().flatten().filter(|it| !it.is_resting).map(|it| it.kind.threads).sum::<f64>();
        idle += ((1.0 - threads / cores).max(0.0) - idle) * seconds / 0.1;
        for (index, slot) in runs.iter_mut().enumerate() {
            let (kind, id) = (kinds[index], TaskId(index as u64 + 1));
            if slot.is_none() && (loops > 0 || times[index].is_empty()) {
                let floor_bytes = (kind.size() * part * 0.4 * MIB) as u64;
                let member = Member { control_page: ControlPage::on_heap(&[]), pager: Process(2), tenant: TenantId(1), floor_bytes, is_in_cgroup: false };
                arbiter.seat(id, member.clone());
                let kind = Kind { work: kind.work * random.random_range(0.95..1.05), threads: kind.threads * random.random_range(0.9..1.1), ..kind };
                let (done, sizes, local, costs, turnover, stall, loss, growth, rested, is_resting) = Default::default();
                *slot = Some(Run { kind, member, began: clock, done, sizes, local, costs, turnover, stall, loss, growth, rested, is_resting });
            }
            let Some(run) = slot else { continue };
            let (page, grant) = (run.member.control_page.clone(), run.member.control_page.seat().grant());
            let cap = if memory == Memory::Pool(part) { grant.cap as f64 / MIB } else { kind.size() * part };
            if cap == 0.0 {
                continue;
            }
            let is_losing = memory == Memory::Pool(part) && grant.is_behind && run.costs[0] + run.costs[1] >= knob!("K_HEAVY", 0.1);
            let is_yielding = is_losing && (kind.is_batch || knob!("K_ALL", 0.0) > 0.0);
            run.rested = if grant.is_behind { run.rested + seconds } else { 0.0 };
            run.is_resting = is_losing && kind.is_batch && idle < 0.17 && knob!("K_REST", 1.0) > 0.0 && run.rested < 20.0;
            run.step(cap, cores / threads.max(cores), seconds);
            let (gain, used) = (run.gain() * random.random_range(0.8..1.2), run.local[0] + run.local[1]);
            run.loss = gain.max(run.loss * (1.0 - if run.is_resting { 0.0 } else { seconds / 0.8 / knob!("K_LOSS", 1.0) }));
            let [used, wanted, held] = [used, used + 1.0 + run.growth * 0.024, used.max(cap)].map(|mib| (mib * MIB) as u64);
            let (gain, loss, is_busy) = (gain as u32, run.loss as u32, run.growth > 0.1 || gain >= GAIN_MIN.into());
            page.set_paging(&Paging { stall_share: Share::of(run.stall), ..Paging::default() });
            let _ = page.seat().set_demand(&Demand { obeyed: grant.serial, limit: BYTES_MAX, used, wanted, held, gain, loss, is_busy, is_yielding, ..Demand::default() });
            if run.done >= run.kind.work {
                times[index].push(clock - run.began);
                arbiter.unseat(id);
                *slot = None;
            }
        }
        if memory == Memory::Pool(part) {
            arbiter.round(now, TICK, &host);
            if knob!("K_SHOW", 0.0) > 0.0 && (clock / seconds).round() as u64 % 250 == 0 {
                print!("{clock:4.0}");
                for index in 0..kinds.len().min(8) {
                    match (arbiter.seats.get(&TaskId(index as u64 + 1)), &runs[index]) {
                        (Some(it), Some(run)) => print!(" |{:4}{} g{:<4} {:4.1}", it.claim.cap >> 20, if run.is_resting { 'R' } else if it.lag.has_yielded { 'y' } else { ' ' }, it.claim.gain / 1000, it.lag.seconds),
                        _ => print!(" |{:16}", ""),
                    }
                }
                println!();
            }
        }
    }
    times.iter().map(|it| it.iter().sum::<f64>() / it.len() as f64).collect()
}

#[test]
fn sweep() {
    let only = knob!("K_SHOW", 0.0) as usize;
    let (mut line, mut all, mut case) = (String::new(), Vec::new(), 0);
    for mix in [[REDIS, JAVA, BUILD, QUERIES], [MEMCACHED, GO, GCC, QUERIES], [REDIS, MEMCACHED, BUILD, QUERIES]] {
        for (part, loops, length) in [(0.5, 0, 1.0), (0.5, 2, 1.0), (0.5, 0, 10.0), (0.25, 0, 1.0)] {
            case += 1;
            if only > 0 && case != only {
                continue;
            }
            let kinds = mix.map(|it| Kind { work: it.work * length, filling: it.filling / length, ..it }).repeat(4);
            let native = play(&kinds, Memory::Ample, loops, 0);
            let over = |memory| Vec::from_iter(play(&kinds, memory, loops, 1).iter().zip(&native).map(|(a, b)| a / b));
            let (caps, pool) = (over(Memory::Caps(part)), over(Memory::Pool(part)));
            let its = if knob!("K_CAPS", 0.0) > 0.0 { &caps } else { &pool };
            let mean = |its: &[f64]| (its.iter().map(|it| it.ln()).sum::<f64>() / its.len() as f64).exp();
            let harm = pool.iter().zip(&caps).map(|(a, b)| a / b).fold(0.0, f64::max);
            line += &format!("{:4.2} w{:<4.1} h{harm:.1} |", mean(its), its.iter().fold(0.0, |a: f64, b| a.max(*b)));
            if only > 0 || knob!("K_CAPS", 0.0) > 0.0 {
                line += &format!("{:.1?}\n", &its[..4]);
            }
            all.push(mean(its));
        }
    }
    println!("= {:.2} : {line}", (all.iter().map(|it| it.ln()).sum::<f64>() / all.len() as f64).exp());
}
