//! Runs the arbiters of a host against model pagers, under seeded faults. A round is taken apart, so that other blades act, and
//! faults strike, between its steps.

use super::*;
use fatewire_wire::cap::Share;
use fatewire_wire::pool::Demand;
use fatewire_wire::usage::Paging;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use std::sync::Arc;

const MIB: u64 = 1 << 20;
const SIZE: u64 = 400 * MIB;
const TICK: Duration = Duration::from_millis(2);
const PERIOD: Duration = Duration::from_millis(4);
/// What a pager fills in a tick, and evicts unless its link is full.
const PACE: u64 = MIB;

#[derive(Default)]
pub(super) struct Host {
    alive: BTreeSet<Process>,
    cgroup_spare: Option<i64>,
    shared_spare: Option<i64>,
    eviction_costs: bool,
    /// Whether `/proc` cannot be read.
    is_blind: bool,
}

impl Surroundings for Host {
    fn is_alive(&self, process: Process) -> bool {
        self.is_blind || self.alive.contains(&process)
    }

    fn spare(&self) -> Option<Spare> {
        Some(Spare { host: 1 << 40, cgroup: self.cgroup_spare, eviction_costs: self.eviction_costs })
            .filter(|_| !self.is_blind)
    }

    fn spare_around(&self, _: Process) -> Option<i64> {
        self.shared_spare
    }

    fn ring(&self, bell: &AtomicU64) {
        bell.fetch_add(1, SeqCst);
    }
}

pub(super) fn empty_ledger() -> Ledger {
    Ledger::create(Arc::new(Vec::from_iter((0..Ledger::WORDS).map(|_| AtomicU64::new(0)))))
}

struct Blade {
    arbiter: Arbiter,
    /// A round that is under way, and whether it has made its reservations.
    round: Option<(Plan, bool)>,
    due: Time,
    rings: u64,
    paused_until: Time,
}

struct Pager {
    id: TaskId,
    member: Member,
    blade: Process,
    /// What its program would use, and what each page that it lacks is worth.
    size: u64,
    worth: u32,
    used: u64,
    /// What it evicts in a tick, which is nothing while the rack refuses its pages.
    pace: u64,
    /// What it has beside `used` and with no grant, as its forks' copies. It evicts that first.
    copies: u64,
    demand: Demand,
    cap: u64,
    stopped_until: Time,
    has_had_floor: bool,
}

impl Pager {
    /// Takes a step, and returns whether the arbiter must be woken.
    fn run(&mut self, sees_grant: bool) -> bool {
        let (page, mut obeyed) = (&self.member.control_page, self.demand.obeyed);
        if sees_grant {
            (obeyed, self.cap) = (page.seat().grant().serial, page.seat().grant().cap);
        }
        let pace = self.pace.saturating_sub(self.copies);
        self.copies = self.copies.saturating_sub(self.pace);
        self.used = self.size.min(self.cap).clamp(self.used.saturating_sub(pace), self.used + PACE);
        let is_busy = self.used < self.size;
        let gain = if is_busy { self.worth } else { 0 };
        let [used, wanted, held] =
            [self.used, self.size.min(self.used + 4 * PACE), self.used.max(self.cap)].map(|it| it + self.copies);
        let least = if self.pace == 0 { used + used / 4 } else { 0 };
        let new = Demand {
            obeyed,
            limit: BYTES_MAX,
            least,
            used,
            wanted,
            held,
            gain,
            loss: gain,
            is_busy,
            ..Demand::default()
        };
        page.set_paging(&Paging {
            stall_share: Share::of(1.0 - self.used as f64 / self.size as f64),
            ..Paging::default()
        });
        (std::mem::replace(&mut self.demand, new) != new || is_busy) && page.seat().set_demand(&new)
    }

    /// What it has, or could take without another grant.
    fn exposure(&self) -> u64 {
        self.used.max(self.cap).max(self.member.control_page.seat().grant().cap)
    }
}

struct World {
    random: StdRng,
    now: Time,
    host: Host,
    ledger: Ledger,
    blades: Vec<Blade>,
    pagers: Vec<Pager>,
    last_id: u64,
    /// Whether rounds are taken apart.
    interleaves: bool,
}

impl World {
    fn new(seed: u64, blades: usize) -> Self {
        let ledger = empty_ledger();
        ledger.set_size(Some(SIZE));
        let (random, host, now) = (StdRng::seed_from_u64(seed), Host::default(), Time(1 << 40));
        let mut world =
            Self { random, now, host, ledger, blades: vec![], pagers: vec![], last_id: 0, interleaves: false };
        world.blades = (0..blades).map(|_| world.new_blade(None)).collect();
        world
    }

    fn new_process(&mut self) -> Process {
        self.last_id += 1;
        self.host.alive.insert(Process(self.last_id));
        Process(self.last_id)
    }

    /// A blade in a new process, or the next program of `process`, which has its tasks.
    fn new_blade(&mut self, process: Option<Process>) -> Blade {
        let me = process.unwrap_or_else(|| self.new_process());
        let bell = self.ledger.take_bell(me, |it| self.host.is_alive(it)).unwrap();
        let mut arbiter = Arbiter::new(self.ledger.clone(), me, bell, RackId(0), None);
        self.pagers.iter().filter(|it| it.blade == me).for_each(|it| arbiter.seat(it.id, it.member.clone()));
        Blade { arbiter, round: None, due: self.now, rings: 0, paused_until: self.now }
    }

    fn start(&mut self, blade: usize, floor: u64, size: u64, worth: u32) {
        let (pager, control_page) = (self.new_process(), ControlPage::on_heap(&[]));
        let (id, member) = (
            TaskId(pager.0),
            Member {
                control_page,
                pager,
                tenant: TenantId(1),
                floor_bytes: floor * MIB,
                is_in_cgroup: blade < 2,
                shared_cgroup: (blade < 2).into(),
            },
        );
        let Blade { arbiter, due, .. } = &mut self.blades[blade];
        arbiter.seat(id, member.clone());
        *due = self.now;
        let (blade, size, (used, demand, cap, stopped_until, has_had_floor)) =
            (arbiter.blank.owner, size * MIB, Default::default());
        self.pagers.push(Pager {
            id,
            member,
            blade,
            size,
            worth,
            used,
            pace: PACE,
            copies: 0,
            demand,
            cap,
            stopped_until,
            has_had_floor,
        });
    }

    fn end(&mut self, pager: usize) {
        let pager = self.pagers.swap_remove(pager);
        self.host.alive.remove(&pager.member.pager);
        for blade in self.blades.iter_mut().filter(|it| it.arbiter.blank.owner == pager.blade) {
            blade.arbiter.unseat(pager.id);
            blade.due = self.now;
        }
    }

    fn tick(&mut self) {
        self.now = self.now + TICK;
        for pager in self.pagers.iter_mut().filter(|it| it.stopped_until <= self.now) {
            if pager.run(!self.interleaves || self.random.random_bool(0.7))
                && let Some(blade) = self.blades.iter().find(|it| it.arbiter.blank.owner == pager.blade)
            {
                self.host.ring(self.ledger.bell(blade.arbiter.blank.bell));
            }
        }
        for _ in 0..4 * self.blades.len() {
            let chosen = self.random.random_range(0..self.blades.len());
            self.step(chosen);
            let exposure = self.pagers.iter().map(Pager::exposure).sum::<u64>();
            assert!(
                self.ledger.size().is_none_or(|size| exposure <= size),
                "the tasks can have {} MiB",
                exposure / MIB
            );
            for pager in &mut self.pagers {
                let has_floor = pager.member.control_page.seat().grant().cap >= pager.member.floor_bytes;
                assert!(has_floor || !pager.has_had_floor, "task {} has lost its floor", pager.id);
                pager.has_had_floor = has_floor;
            }
        }
    }

    fn step(&mut self, blade: usize) {
        let (Blade { arbiter, round, due, rings, paused_until }, now) = (&mut self.blades[blade], self.now);
        let rung = self.ledger.bell(arbiter.blank.bell).load(SeqCst);
        match round.take_if(|_| *paused_until <= now) {
            Some((plan, false)) => {
                arbiter.reserve(&plan);
                *round = Some((plan, true));
            }
            Some((plan, true)) => _ = arbiter.grant(now, &plan, &self.host),
            None if *paused_until > now || (*due > now && rung == *rings) => {}
            None if self.interleaves => {
                arbiter.hear(now, PERIOD);
                (*round, *due, *rings) = (Some((arbiter.plan(now, PERIOD, &self.host), false)), now + PERIOD, rung);
            }
            None => (*due, *rings) = (arbiter.round(now, PERIOD, &self.host), rung),
        }
    }

    fn run(&mut self, milliseconds: u64) {
        (0..milliseconds / 2).for_each(|_| self.tick());
    }

    fn caps(&self) -> Vec<u64> {
        self.pagers.iter().map(|it| it.cap / MIB).collect()
    }

    fn strike(&mut self) {
        let (blade, pager) = (self.random.random_range(0..self.blades.len()), self.random.random_range(0..12));
        let until = self.now + Duration::from_millis(self.random.random_range(1..1500));
        let (me, is_between_rounds) =
            (self.blades[blade].arbiter.blank.owner, self.blades.iter().all(|it| it.round.is_none()));
        let floors = self.pagers.iter().map(|it| it.member.floor_bytes / MIB).sum::<u64>();
        let (floor, size) = (self.random.random_range(1..120), self.random.random_range(1..300));
        let worth = self.random.random_range(0..50_000);
        match (self.random.random_range(0..16), self.pagers.get_mut(pager)) {
            (0, _) => self.blades[blade].paused_until = until,
            (1, _) => self.blades[blade] = self.new_blade(Some(me)),
            (2, _) if self.random.random_bool(0.3) => {
                self.host.alive.remove(&me);
                self.blades[blade] = self.new_blade(None);
            }
            (3 | 4, Some(pager)) => pager.stopped_until = until,
            (5, Some(pager)) => (pager.size, pager.worth) = (size * MIB, worth),
            (6..=8, Some(_)) if is_between_rounds => self.end(pager),
            (9, Some(pager)) => pager.pace = [0, PACE / 64][usize::from(worth % 2 == 0)],
            (10, Some(pager)) => pager.pace = PACE,
            (11, Some(pager)) => pager.copies = pager.used / 4,
            (12, _) => self.host.is_blind ^= true,
            (_, None) if (floors + floor) * MIB <= SIZE => self.start(blade, floor, size, worth),
            _ => {}
        }
    }
}

#[test]
fn the_total_and_the_floors_hold_under_any_faults_and_all_floors_are_met_after_them() {
    for seed in 0..40 {
        let mut world = World::new(seed, 1 + usize::try_from(seed).unwrap() % 4);
        world.interleaves = true;
        for _ in 0..200 {
            world.strike();
            let gap = world.random.random_range(0..60);
            world.run(gap);
        }
        (world.interleaves, world.host.is_blind) = (false, false);
        world.pagers.iter_mut().for_each(|it| it.pace = PACE);
        while let Some(orphan) = world.pagers.iter().position(|it| !world.host.is_alive(it.blade)) {
            world.end(orphan);
        }
        world.run(1500 + 2000);
        assert!(world.pagers.iter().all(|it| it.has_had_floor), "seed {seed}");
        assert_eq!(world.ledger.entries().count(), world.pagers.len(), "seed {seed}");
        let [used, sizes] =
            [|it: &Pager| it.used, |it: &Pager| it.size].map(|f| world.pagers.iter().map(f).sum::<u64>());
        let unused_floors = world.pagers.iter().map(|it| it.member.floor_bytes.saturating_sub(it.used)).sum::<u64>();
        assert!(used == sizes || used + unused_floors >= SIZE - 16 * MIB, "seed {seed} leaves memory idle");
    }
}

#[test]
fn a_new_floor_is_met_within_two_seconds_beside_a_stopped_pager_and_a_stopped_blade() {
    let mut world = World::new(0, 4);
    [(0, 80), (1, 80), (2, 900)].into_iter().for_each(|(blade, size)| world.start(blade, 10, size, 50));
    world.run(2000);
    assert_eq!(world.caps(), [80, 80, 240]);
    (world.pagers[0].stopped_until, world.blades[1].paused_until) = (Time::NEVER, Time::NEVER);
    world.pagers[2].worth = u32::MAX;
    world.run(10);
    world.start(3, 200, 200, 0);
    world.run(2000);
    assert_eq!(world.caps(), [80, 80, 40, 200]);
}

#[test]
fn a_dead_blades_tasks_count_until_they_have_gone_and_a_restart_changes_no_grant() {
    let mut world = World::new(0, 2);
    world.start(0, 10, 300, 50);
    world.run(1000);
    world.start(1, 10, 900, 50);
    world.run(1000);
    let [first, second] = [0, 1].map(|blade| world.blades[blade].arbiter.blank.owner);
    let grants = |world: &World| Vec::from_iter(world.pagers.iter().map(|it| it.member.control_page.seat().grant()));
    let before = grants(&world);
    world.blades = vec![world.new_blade(Some(first)), world.new_blade(Some(second))];
    world.run(1000);
    assert_eq!(grants(&world), before);

    world.host.alive.remove(&first);
    world.blades.remove(0);
    world.pagers[1].worth = 9000;
    world.run(2000);
    assert_eq!(world.caps(), [300, 100]);
    world.end(0);
    world.run(1000);
    assert_eq!(world.caps(), [400]);
}

#[test]
fn a_thrasher_takes_no_more_than_its_share_from_a_task_in_need() {
    let mut world = World::new(0, 2);
    world.start(0, 10, 100_000, u32::MAX);
    world.run(2000);
    assert_eq!(world.caps(), [400]);
    world.start(1, 30, 1000, 200);
    world.run(3000);
    assert_eq!(world.caps(), [370, 30]);
    world.run(5000);
    assert_eq!(world.caps(), [100, 300]);
}

#[test]
fn a_low_bidder_that_is_seen_to_stall_for_less_than_half_of_its_time_is_not_kept_at_its_floor() {
    let mut world = World::new(0, 2);
    world.start(0, 120, 100_000, 50_000);
    world.run(2000);
    world.start(1, 120, 230, 2000);
    world.run(30_000);
    let sample = |_| {
        world.run(100);
        world.caps()[1]
    };
    let mean = (0..300).map(sample).sum::<u64>() / 300;
    assert!(mean >= 170, "{mean} MiB, of a share of 200");
}

#[test]
fn a_floor_waits_for_a_loan_in_a_cgroup_that_tasks_share_without_their_blades() {
    for size in [Some(SIZE), None] {
        let mut world = World::new(0, 3);
        world.ledger.set_size(size);
        let play = |world: &mut World| {
            for _ in 0..500 {
                let used: u64 = world.pagers.iter().map(|it| it.used).sum();
                assert!(used <= 175 * MIB, "{:?}", world.caps());
                world.host.shared_spare = Some(signed(175 * MIB) - signed(used));
                world.tick();
            }
        };
        world.start(0, 16, 140, 140);
        play(&mut world);
        assert!(world.caps()[0] >= 140 && world.ledger.has_borrower_in(1), "{:?}", world.caps());
        world.pagers[0].stopped_until = world.now + Duration::from_millis(100);
        world.start(1, 100, 100, 100);
        play(&mut world);
        assert!(world.caps()[0] <= 80 && world.caps()[1] >= 100, "{:?}", world.caps());
    }
}

#[test]
fn only_a_floor_that_would_fit_in_a_shared_cgroup_waits_for_memory_that_does_not_come_back() {
    for (floor, waits) in [(100, true), (1000, false)] {
        let mut world = World::new(0, 3);
        world.ledger.set_size(None);
        let play = |world: &mut World| {
            for _ in 0..500 {
                let used: u64 = world.pagers.iter().map(|it| it.used).sum();
                world.host.shared_spare = Some(signed(175 * MIB) - signed(used));
                world.tick();
            }
        };
        world.start(0, 16, 140, 140);
        play(&mut world);
        world.pagers[0].stopped_until = Time::NEVER;
        world.start(1, floor, floor, 1);
        play(&mut world);
        assert_eq!(world.caps()[1] < floor, waits, "{:?}", world.caps());
    }
}

#[test]
fn a_job_that_has_left_the_queue_counts_for_no_more_than_its_present_maximum() {
    let mut world = World::new(0, 1);
    (0..2).for_each(|_| world.start(0, 10, 10, 0));
    let mut play = |maxima: [u64; 2]| {
        for (pager, max) in world.pagers.iter().zip(maxima) {
            let demand = Demand { max, limit: max, expected: 300 * MIB, ..Demand::default() };
            _ = pager.member.control_page.seat().set_demand(&demand);
        }
        world.blades[0].arbiter.round(world.now, PERIOD, &world.host);
        Vec::from_iter(world.pagers.iter().map(|it| it.member.control_page.seat().may_start()))
    };
    assert_eq!(play([BYTES_MAX; 2]), [true, false]);
    assert_eq!(play([200 * MIB, BYTES_MAX]), [true, false]);
    assert_eq!(play([10 * MIB, BYTES_MAX]), [true, true]);
}

#[test]
fn tasks_in_the_blades_cgroup_share_its_room_and_others_are_not_bound_by_it() {
    let mut world = World::new(0, 3);
    (0..3).for_each(|blade| world.start(blade, 10, 200, 200));
    for _ in 0..1000 {
        let used = world.pagers[0].used + world.pagers[1].used;
        assert!(used <= 125 * MIB, "{} MiB", used / MIB);
        world.host.cgroup_spare = Some(signed(100 * MIB) - signed(used));
        world.tick();
    }
    let caps = world.caps();
    assert!((95..=100).contains(&(caps[0] + caps[1])) && caps[2] >= 200, "{caps:?}");
}

#[test]
fn an_unused_floor_is_not_lent_and_takes_back_only_its_size_however_much_evictions_cost() {
    for eviction_costs in [false, true] {
        let mut world = World::new(0, 2);
        world.ledger.set_size(None);
        world.host.eviction_costs = eviction_costs;
        let play = |world: &mut World, copies: u64| {
            for _ in 0..1000 {
                let taken: u64 = world.pagers.iter().map(|it| it.used + (it.size - it.used) * copies).sum();
                world.host.cgroup_spare = Some(signed(300 * MIB) - signed(taken));
                world.tick();
            }
        };
        world.start(0, 10, 280, 200);
        play(&mut world, 0);
        assert_eq!(world.pagers[0].used, 280 * MIB);
        world.start(1, 100, 1, 200);
        play(&mut world, 2 * u64::from(eviction_costs));
        assert!((195..=200).contains(&world.caps()[0]) && world.caps()[1] == 100, "{:?}", world.caps());
    }
}

#[test]
fn a_grant_that_a_pager_took_just_before_it_stopped_stays_counted() {
    let mut world = World::new(0, 1);
    world.start(0, 10, 900, 50);
    world.run(200);
    world.pagers[0].stopped_until = Time::NEVER;
    world.ledger.set_size(Some(2 * SIZE));
    world.run(20);
    world.pagers[0].cap = world.pagers[0].member.control_page.seat().grant().cap;
    assert!(world.pagers[0].cap > world.pagers[0].demand.held);
    world.ledger.set_size(Some(SIZE));
    world.start(0, 10, 900, 9000);
    world.run(2000);
    assert_eq!(world.pagers[0].cap + world.pagers[1].cap, SIZE);
}

#[test]
fn an_idle_host_has_one_round_a_second() {
    let mut world = World::new(0, 1);
    (0..20).for_each(|_| world.start(0, 1, 5, 50));
    world.run(1000);
    let Blade { arbiter, .. } = &mut world.blades[0];
    assert_eq!(arbiter.round(world.now, PERIOD, &world.host), world.now + IDLE_PERIOD);
    world.pagers[0].size = 50 * MIB;
    world.run(150);
    assert_eq!(world.pagers[0].used, 50 * MIB);
}
