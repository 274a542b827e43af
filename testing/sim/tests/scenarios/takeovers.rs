//! Scenarios in which a switch's host is slow, silent, or cut off from only some other hosts. Each switch shares its
//! host with a controller replica.

use fatewire_check::oracle::Class;
use fatewire_check::record::{NEVER, Nanos, RegionIndex, TaskIndex};
use fatewire_sim::{Fault, Layout, MILLISECOND, PartIndex, Rig, SECOND, Shape, TaskSpec, Verb};
use fatewire_wire::Timing;
use fatewire_wire::switch::{Answer, Question};
use fatewire_wire::view::{Detect, PartKind};
use std::time::Duration;

/// A rack with three `run` tasks: two on the first processor, and one on the second.
struct Fixture {
    rig: Rig,
    region: RegionIndex,
    tasks: [TaskIndex; 3],
    /// The parts on the host of the initially active switch, and those on the standby's host.
    active: Vec<PartIndex>,
    standby: Vec<PartIndex>,
    faults: Vec<Fault>,
}

fn play(script: impl Fn(&mut Fixture)) {
    play_with(Timing::LOOPBACK, script);
}

fn play_with(timing: Timing, script: impl Fn(&mut Fixture)) {
    let _printing =
        std::env::var("FATEWIRE_TRACE").ok().map(|level| fatewire_sim::trace::print(level.parse().unwrap()));
    for seed in 0..6 {
        let mut fixture = Fixture::new(seed, timing);
        script(&mut fixture);
        fixture.heal();
        let tally = fixture.rig.finish().tally;
        assert_eq!(tally.broken(), [], "with seed {seed}:\n{tally}");
    }
}

impl Fixture {
    fn new(seed: u64, timing: Timing) -> Self {
        Self::shaped(seed, Shape { timing, ..Shape::default() })
    }

    fn shaped(seed: u64, shape: Shape) -> Self {
        let timing = shape.timing;
        let mut rig = Rig::new(Shape { memory: 4, layout: Layout::Dedicated(2), ..shape }, seed);
        let region = rig.create(Class::MIRRORED, vec![0], |_| {}).unwrap();
        let tasks = ["proc0", "proc1", "proc0"]
            .map(|name| rig.start_task(TaskSpec { program: true, ..TaskSpec::on(rig.part(name), &[region]) }));
        let standby = rig.parts(PartKind::Switch).into_iter().find(|it| *it != rig.active_switch()).unwrap();
        let (active, standby) = (rig.host_of(rig.active_switch()), rig.host_of(standby));
        let mut fixture = Self { rig, region, tasks, active, standby, faults: Vec::new() };
        fixture.all_write_within(SECOND.max((2 * timing.switch_lease()).as_nanos().try_into().unwrap()));
        fixture.rig.run_for((200 + 17 * seed) * MILLISECOND);
        fixture
    }

    fn fault(&mut self, fault: Fault) {
        self.rig.inject(&fault);
        self.faults.push(fault);
    }

    fn heal(&mut self) {
        for fault in &std::mem::take(&mut self.faults) {
            self.rig.lift(fault);
        }
    }

    fn all_but(&self, host: &[PartIndex]) -> Vec<PartIndex> {
        let kinds = [PartKind::Controller, PartKind::Switch, PartKind::Processor, PartKind::Memory];
        kinds.into_iter().flat_map(|kind| self.rig.parts(kind)).filter(|part| !host.contains(part)).collect()
    }

    fn slow_down(&mut self, host: Vec<PartIndex>, milliseconds: Nanos) {
        self.fault(Fault::Slow(host.clone(), self.all_but(&host), milliseconds * MILLISECOND));
    }

    fn split(&mut self, host: Vec<PartIndex>, other: &str) {
        self.fault(Fault::Split(host, self.rig.host(other)));
    }

    fn takeovers(&self) -> u64 {
        self.rig.view().active.unwrap().epoch.number() - 1
    }

    #[track_caller]
    fn write_within(&mut self, tasks: &[TaskIndex], limit: Nanos) {
        for task in tasks {
            self.rig.request(*task, Verb::Write, self.region, 0);
        }
        assert!(self.rig.run_until(limit, |rig| tasks.iter().all(|task| rig.task_idle(*task))), "a write still waits");
        for task in tasks {
            assert!(self.rig.task_was_served(*task) && self.rig.task(*task).noticed == NEVER, "t{task} has failed");
        }
    }

    #[track_caller]
    fn all_write_within(&mut self, limit: Nanos) {
        self.write_within(&self.tasks.clone(), limit);
    }

    /// Runs with the faults in place. Then checks that no task or blade has died, and that there were exactly
    /// `takeovers` takeovers.
    #[track_caller]
    fn settles_after(&mut self, takeovers: u64) {
        self.rig.run_for(12 * SECOND);
        self.all_write_within(SECOND);
        assert_eq!(self.takeovers(), takeovers);
    }

    fn trouble(&mut self) -> String {
        let Some(Answer::Health(health)) = self.rig.ask(Question::Health) else { panic!("the switch does not answer") };
        health.trouble.unwrap_or_default()
    }
}

#[test]
fn a_switch_whose_renewals_come_late_gives_way() {
    for delay in [20, 50, 100, 400] {
        play(|it| {
            it.slow_down(it.active.clone(), delay);
            it.rig.run_for(1400 * MILLISECOND);
            it.all_write_within(100 * MILLISECOND);
            it.settles_after(1);
        });
    }
}

/// If the slow switch got long leases first, its successor would have to wait for one before it served.
#[test]
fn a_slow_switch_is_replaced_before_it_takes_long_leases_whatever_the_round_trip() {
    for round_trip in [0, 8, 20, 50] {
        let timing = Timing { round_trip: Duration::from_millis(round_trip) };
        play_with(timing, |it| {
            it.slow_down(it.active.clone(), timing.switch_lease().as_millis().try_into().unwrap());
            it.rig.require("a takeover", |rig| rig.view().active.unwrap().epoch.number() > 1);
            assert!(!it.rig.view().active.unwrap().has_long_leases(), "with a round trip of {round_trip} ms");
            it.settles_after(1);
        });
    }
}

#[test]
fn a_slow_standby_deposes_nobody() {
    for delay in [50, 400] {
        play(|it| {
            it.slow_down(it.standby.clone(), delay);
            it.fault(Fault::Slow(it.all_but(&it.standby), it.standby.clone(), delay * MILLISECOND));
            it.settles_after(0);
        });
    }
}

#[test]
fn a_slow_switch_with_no_better_standby_serves_under_long_leases_for_as_long_as_it_is_slow() {
    for standby_is_down in [true, false] {
        play(|it| {
            if standby_is_down {
                it.fault(Fault::PowerLoss(it.standby.clone()));
            } else {
                it.slow_down(it.standby.clone(), 80);
            }
            it.slow_down(it.active.clone(), 80);
            it.rig.run_for(100 * MILLISECOND);
            it.all_write_within(3 * SECOND);
            it.settles_after(0);
            it.heal();
            it.rig.require("short leases", |rig| !rig.view().active.unwrap().has_long_leases());
        });
    }
}

#[test]
fn a_slow_switch_stays_if_its_standby_would_lose_tasks() {
    play(|it| {
        it.split(it.standby.clone(), "proc0");
        it.slow_down(it.active.clone(), 60);
        it.settles_after(0);
    });
}

#[test]
fn a_successor_waits_out_a_long_lease() {
    play(|it| {
        it.slow_down(it.standby.clone(), 80);
        it.slow_down(it.active.clone(), 80);
        it.rig.require("long leases", |rig| rig.view().active.unwrap().has_long_leases());
        it.rig.run_for(300 * MILLISECOND);
        it.heal();
        it.fault(Fault::Split(vec![it.rig.active_switch()], it.all_but(&[])));
        it.rig.require("a takeover", |rig| rig.view().active.unwrap().epoch.number() > 1);
        it.rig.request(it.tasks[0], Verb::Write, it.region, 0);
        it.rig.run_for(SECOND);
        assert!(!it.rig.task_idle(it.tasks[0]));
        it.all_write_within(SECOND);
    });
}

#[test]
fn a_switch_that_is_cut_off_from_one_host_gives_way_and_nobody_dies() {
    let cuts: [fn(_, _) -> _; 3] = [Fault::Split, Fault::Cut, |a, b| Fault::Cut(b, a)];
    for (host, cut) in ["proc0", "blades1"].into_iter().flat_map(|host| cuts.map(|cut| (host, cut))) {
        play(|it| {
            it.fault(cut(it.active.clone(), it.rig.host(host)));
            it.all_write_within(1500 * MILLISECOND);
            it.settles_after(1);
            assert!(it.rig.host(host).into_iter().all(|part| !it.rig.has_died(part)));
        });
    }
}

#[test]
fn a_switch_that_still_hears_a_host_gives_way_only_to_save_a_part_of_it() {
    play(|it| {
        let blade = it.rig.host("blades1")[0];
        for _ in 0..3 {
            it.fault(Fault::Cut(vec![it.rig.active_switch()], vec![blade]));
            it.rig.run_for(700 * MILLISECOND);
            it.heal();
            it.rig.run_for(SECOND);
        }
        it.settles_after(0);
        it.fault(Fault::Cut(vec![it.rig.active_switch()], vec![blade]));
        assert!(it.rig.run_until(1300 * MILLISECOND, |rig| rig.view().active.unwrap().epoch.number() > 1));
        it.settles_after(1);
        assert!(!it.rig.has_died(blade));
    });
}

const NETWORK: Timing = Timing { round_trip: Duration::from_millis(2) };

/// Has `reader` offer 800 requests a second, for this many tenths of a second.
fn load(it: &mut Fixture, reader: TaskIndex, tenths: u32) {
    for _ in 0..tenths {
        (0..80).for_each(|_| it.rig.request(reader, Verb::Read, it.region, 0));
        it.rig.run_for(100 * MILLISECOND);
    }
}

/// For 12 s under load, whichever switch is active has `fault` on its host, for this many tenths of each second. Returns the reader.
fn congest(it: &mut Fixture, tenths: u32, fault: impl Fn(&Fixture, Vec<PartIndex>) -> Fault) -> TaskIndex {
    let reader = it.rig.start_task(TaskSpec { depth: 256, ..TaskSpec::on(it.rig.part("proc1"), &[it.region]) });
    for _ in 0..12 {
        it.fault(fault(it, it.rig.host_of(it.rig.active_switch())));
        load(it, reader, tenths);
        it.heal();
        load(it, reader, 10 - tenths);
    }
    reader
}

#[test]
fn heartbeats_that_every_active_switch_loses_cause_one_takeover() {
    play_with(NETWORK, |it| {
        let reader = congest(it, 7, |it, host| Fault::Cut(it.rig.host("proc0"), host));
        assert_eq!(it.takeovers(), 1);
        // A real cut still kills nobody.
        it.split(it.standby.clone(), "proc0");
        load(it, reader, 35);
        assert_eq!(it.takeovers(), 2);
        it.settles_after(2);
        assert_no_blade_died(it);
    });
}

#[test]
fn a_loaded_switch_whose_parts_have_returned_from_long_silences_gets_more_patience() {
    play_with(NETWORK, |it| {
        let reader = it.rig.start_task(TaskSpec { depth: 256, ..TaskSpec::on(it.rig.part("proc1"), &[it.region]) });
        for tenths in [7, 7, 25, 60] {
            it.fault(Fault::Cut(it.rig.host("proc0"), it.rig.host_of(it.rig.active_switch())));
            load(it, reader, tenths);
            it.heal();
            load(it, reader, 10);
        }
        assert_eq!(it.takeovers(), 1);
        assert_no_blade_died(it);
    });
}

#[test]
fn neither_load_nor_idle_tasks_lengthen_the_stall_after_a_power_cut() {
    for idle_tasks in [0, 256] {
        let mut it = Fixture::shaped(0, Shape { timing: NETWORK, tables: Default::default(), ..Shape::default() });
        // The reader's one copy is on the host that stays.
        let busy = it.rig.create(Class::UNMIRRORED, vec![0], |spec| spec.on = vec!["mem0".into()]).unwrap();
        let reader = it.rig.start_task(TaskSpec { depth: 256, ..TaskSpec::on(it.rig.part("proc1"), &[busy]) });
        it.rig.request(reader, Verb::Write, busy, 0);
        it.rig.run_for(SECOND);
        for _ in 0..idle_tasks {
            it.rig.start_task(TaskSpec::on(it.rig.part("proc1"), &[]));
        }
        it.rig.run_for(SECOND);
        it.fault(Fault::PowerLoss([it.active.clone(), it.rig.host("blades1")].concat()));
        it.rig.request(it.tasks[0], Verb::Write, it.region, 0);
        for _ in 0..12 {
            (0..80).for_each(|_| it.rig.request(reader, Verb::Read, busy, 0));
            it.rig.run_for(100 * MILLISECOND);
        }
        assert!(it.rig.task_idle(it.tasks[0]), "beside {idle_tasks} idle tasks, the write still waits");
        assert!(it.rig.task_was_served(reader), "the reader made no load");
    }
}

#[test]
fn idle_tasks_do_not_make_a_switch_sit_out_a_long_cut() {
    let mut it = Fixture::shaped(0, Shape { timing: NETWORK, tables: Default::default(), ..Shape::default() });
    let idle: Vec<_> = (0..256).map(|_| it.rig.start_task(TaskSpec::on(it.rig.part("proc0"), &[]))).collect();
    // A part that returns is a sign of congestion, which only load may make count.
    for (millis, takeovers) in [(700, 1), (700, 2), (6000, 3)] {
        it.rig.run_for(3 * SECOND);
        it.fault(Fault::Cut(it.rig.host("proc0"), it.rig.host_of(it.rig.active_switch())));
        it.all_write_within(700 * MILLISECOND);
        it.rig.run_for(millis * MILLISECOND);
        it.heal();
        assert_eq!(it.takeovers(), takeovers);
    }
    assert_no_blade_died(&it);
    assert!(idle.into_iter().all(|task| it.rig.task(task).noticed == NEVER));
    assert_eq!(it.rig.finish().tally.broken(), []);
}

#[test]
fn leases_that_queue_behind_pages_do_not_cut_a_processor_off() {
    play_with(NETWORK, |it| {
        let reader = it.rig.start_task(TaskSpec { depth: 256, ..TaskSpec::on(it.rig.part("proc1"), &[it.region]) });
        load(it, reader, 10);
        // The queue fills over a second, so no gap between two heartbeats is long.
        for step in 1..=8 {
            it.heal();
            it.fault(Fault::Slow(it.rig.host("proc0"), it.active.clone(), step * 45 * MILLISECOND));
            load(it, reader, 1);
        }
        load(it, reader, 60);
        assert_eq!(it.takeovers(), 0);
        // Without load, the same delay is the path's.
        it.settles_after(1);
        assert_no_blade_died(it);
    });
}

#[test]
fn short_silences_of_every_active_switch_cause_few_takeovers() {
    play_with(NETWORK, |it| {
        congest(it, 3, |it, host| Fault::Slow(host.clone(), it.all_but(&host), 150 * MILLISECOND));
        assert!(it.takeovers() <= 2, "{} takeovers", it.takeovers());
    });
}

#[test]
fn a_congested_switch_without_a_standby_waits_longer_for_a_silent_blade() {
    play_with(NETWORK, |it| {
        let reader = congest(it, 7, |it, host| Fault::Cut(it.rig.host("proc0"), host));
        let is_idle = |blade: &PartIndex| !it.rig.holds_data(*blade);
        let blade = it.rig.parts(PartKind::Memory).into_iter().find(is_idle).unwrap();
        it.fault(Fault::Crash(*it.active.last().unwrap()));
        it.fault(Fault::Pause(blade));
        load(it, reader, 30);
        assert!(!it.rig.has_died(blade));
        load(it, reader, 15);
        assert!(it.rig.has_died(blade));
    });
}

#[test]
fn grants_that_every_active_switch_gets_late_under_load_cause_no_takeover() {
    play_with(NETWORK, |it| {
        congest(it, 9, |it, host| Fault::Slow(host.clone(), it.all_but(&host), 30 * MILLISECOND));
        assert_eq!(it.takeovers(), 0);
        // A host that stays slow when the load has ended is left.
        it.slow_down(it.active.clone(), 50);
        it.settles_after(1);
    });
}

#[test]
fn pipelines_that_wait_for_a_core_do_not_make_a_queue_pass_for_a_slow_host() {
    play_with(NETWORK, |it| {
        let reader = it.rig.start_task(TaskSpec { depth: 256, ..TaskSpec::on(it.rig.part("proc1"), &[it.region]) });
        load(it, reader, 10);
        it.fault(Fault::Slow(it.all_but(&it.active), it.active.clone(), 80 * MILLISECOND));
        it.fault(Fault::Starve(it.rig.active_switch()));
        load(it, reader, 7);
        it.heal();
        it.settles_after(0);
    });
}

#[test]
fn a_host_too_slow_for_a_lease_is_left_under_load_too() {
    play_with(NETWORK, |it| {
        let reader = it.rig.start_task(TaskSpec { depth: 64, ..TaskSpec::on(it.rig.part("proc1"), &[it.region]) });
        load(it, reader, 10);
        it.slow_down(it.active.clone(), 80);
        load(it, reader, 6);
        assert_eq!(it.takeovers(), 1);
    });
}

#[test]
fn no_death_is_proposed_while_a_better_standby_waits_for_its_promotion() {
    play(|it| {
        // Split the controller's replicas from each other. They still grant leases, but cannot commit anything.
        let replicas = it.rig.parts(PartKind::Controller);
        let no_commits = Fault::Split(replicas.clone(), replicas);
        it.rig.inject(&no_commits);
        it.split(it.active.clone(), "proc0");
        assert_eq!(it.rig.run_until_sent(2 * SECOND, "Declare"), None);
        it.rig.lift(&no_commits);
        it.settles_after(1);
    });
}

#[test]
fn switches_that_cannot_hear_each_other_compare_through_the_replicas() {
    play(|it| {
        it.fault(Fault::Split(vec![it.rig.active_switch()], it.standby.clone()));
        it.settles_after(0);
        it.fault(Fault::Split(vec![it.rig.active_switch()], it.rig.host("proc0")));
        it.all_write_within(1500 * MILLISECOND);
        it.settles_after(1);
    });
}

#[test]
fn where_each_switch_misses_another_host_the_one_that_saves_more_tasks_stays() {
    for (missed_by_active, missed_by_standby, takeovers) in [("proc0", "proc1", 1), ("proc1", "proc0", 0)] {
        play(|it| {
            it.split(it.active.clone(), missed_by_active);
            it.split(it.standby.clone(), missed_by_standby);
            it.rig.run_for(20 * SECOND);
            it.write_within(&[it.tasks[0], it.tasks[2]], SECOND);
            assert!(it.rig.has_died(it.rig.part("proc1")));
            assert_eq!(it.takeovers(), takeovers);
        });
    }
}

#[test]
fn a_part_that_is_paused_for_a_while_causes_no_takeover() {
    play(|it| {
        for (name, span) in ["proc0", "mem0"].into_iter().flat_map(|name| [250, 500, 850].map(|span| (name, span))) {
            it.fault(Fault::Pause(it.rig.part(name)));
            it.rig.run_for(span * MILLISECOND);
            it.heal();
            it.rig.run_for(330 * MILLISECOND);
        }
        it.settles_after(0);
    });
}

#[test]
fn a_silent_switch_is_replaced_in_a_fraction_of_its_silence_timeout() {
    play(|it| {
        it.fault(Fault::PowerLoss(vec![it.rig.active_switch()]));
        it.all_write_within(170 * MILLISECOND);
    });
}

#[test]
fn a_standby_that_is_deaf_for_a_while_deposes_nobody() {
    play(|it| {
        for span in [150, 600, 1200] {
            it.fault(Fault::Cut(it.all_but(&it.standby), it.standby.clone()));
            it.rig.run_for(span * MILLISECOND);
            it.heal();
            it.rig.run_for(SECOND);
        }
        it.settles_after(0);
    });
}

#[test]
fn a_switch_that_hears_only_its_own_host_s_replica_stakes_no_proposal_on_a_silence() {
    play(|it| {
        it.fault(Fault::Crash(*it.standby.last().unwrap()));
        it.rig.run_for(100 * MILLISECOND);
        it.fault(Fault::Split(it.active.clone(), it.all_but(&it.active)));
        it.rig.run_for(2 * SECOND);
        it.heal();
        it.settles_after(0);
    });
}

#[test]
fn a_switch_that_is_taking_over_blames_the_one_that_failed() {
    play(|it| {
        it.slow_down(it.standby.clone(), 80);
        it.slow_down(it.active.clone(), 80);
        it.rig.require("long leases", |rig| rig.view().active.unwrap().has_long_leases());
        it.heal();
        it.fault(Fault::Crash(it.rig.active_switch()));
        it.rig.run_for(500 * MILLISECOND);
        assert!(it.trouble().contains("is taking over, and waits until the lease of the switch that failed"));
    });
}

#[test]
fn the_switch_says_whose_fault_a_silence_is() {
    play(|it| {
        it.fault(Fault::Pause(it.rig.part("mem0")));
        it.rig.run_for(400 * MILLISECOND);
        assert_eq!(it.trouble(), "neither switch hears mem0");
        it.fault(Fault::PowerLoss(it.standby.clone()));
        it.rig.run_for(300 * MILLISECOND);
        assert!(it.trouble().ends_with("does not hear mem0, and it is not known which end is at fault"));
    });
}

/// The links between a switch's host and all others break, as when TCP gives them up.
fn time_out_links(it: &mut Fixture, switch: PartIndex) {
    for part in it.all_but(&it.active) {
        // Each reset breaks only some of the links.
        for _ in 0..20 {
            it.rig.inject(&Fault::Reset(switch, part));
            it.rig.lift(&Fault::Reset(switch, part));
        }
    }
}

#[test]
fn links_that_time_out_in_a_network_outage_kill_nobody() {
    for seconds in [2, 25] {
        play(|it| {
            let switch = it.rig.active_switch();
            it.fault(Fault::Split(it.standby.clone(), it.all_but(&it.standby)));
            let outage = Fault::Split(it.active.clone(), it.all_but(&it.active));
            it.rig.inject(&outage);
            it.rig.run_for(seconds * SECOND);
            time_out_links(it, switch);
            it.rig.lift(&outage);
            it.rig.run_for(2 * SECOND);
            assert!(it.all_but(&it.rig.parts(PartKind::Controller)).into_iter().all(|part| !it.rig.has_died(part)));
            it.settles_after(0);
        });
    }
}

#[test]
fn a_link_that_a_silent_blade_has_given_up_does_not_cut_its_silence_short() {
    play(|it| {
        it.rig.change_timeouts(Detect { silence: Duration::from_secs(10), ..Detect::default() });
        let blade = it.rig.part("mem0");
        it.fault(Fault::Split(it.rig.parts(PartKind::Switch), vec![blade]));
        it.rig.run_for(2 * SECOND);
        for _ in 0..20 {
            it.fault(Fault::Reset(it.rig.active_switch(), blade));
        }
        it.heal();
        it.settles_after(0);
        assert!(!it.rig.has_died(blade));
    });
}

#[test]
fn a_switch_that_a_firewall_rejects_gives_way_and_nobody_dies() {
    for hosts in [&["blades0", "blades1"][..], &["blades1"], &["proc0"]] {
        for whole_hosts in [true, false] {
            play(|it| {
                let count = if whole_hosts { usize::MAX } else { 1 };
                let parts: Vec<_> = hosts.iter().flat_map(|host| it.rig.host(host).into_iter().take(count)).collect();
                it.fault(Fault::Reject(vec![it.rig.active_switch()], parts.clone()));
                it.all_write_within(1500 * MILLISECOND);
                it.settles_after(1);
                assert!(parts.into_iter().all(|part| !it.rig.has_died(part)));
            });
        }
    }
}

#[test]
fn the_last_copy_s_grace_begins_when_the_switch_is_back() {
    // In the second outage the switches hear each other, and the active one keeps its lease.
    for keeps_lease in [false, true] {
        play(|it| {
            let (switches, blades) = (it.rig.parts(PartKind::Switch), it.rig.parts(PartKind::Memory));
            it.fault(Fault::Split(switches.clone(), blades));
            let others = [it.rig.parts(PartKind::Controller), if keeps_lease { Vec::new() } else { switches.clone() }];
            let outage = Fault::Split(switches, others.concat());
            it.rig.inject(&outage);
            it.rig.run_for(25 * SECOND);
            it.rig.lift(&outage);
            it.rig.run_for(15 * SECOND);
            it.heal();
            it.all_write_within(10 * SECOND);
        });
    }
}

#[test]
fn a_switch_whose_page_links_are_stalled_gives_way_and_nobody_dies() {
    play(|it| {
        let blades = it.rig.parts(PartKind::Memory);
        it.fault(Fault::CutPageLinks(vec![it.rig.active_switch()], blades.clone()));
        it.all_write_within(6 * SECOND);
        it.settles_after(1);
        assert!(blades.into_iter().all(|blade| !it.rig.has_died(blade)));
    });
}

#[test]
fn a_stalled_switch_gives_way_once_to_a_standby_that_misses_an_idle_blade() {
    play(|it| {
        let blades = it.rig.parts(PartKind::Memory);
        let idle = blades[0];
        it.fault(Fault::Drain(idle));
        it.rig.run_for(5 * SECOND);
        it.fault(Fault::Split(it.standby.clone(), vec![idle]));
        it.fault(Fault::CutPageLinks(vec![it.rig.active_switch()], blades.clone()));
        it.all_write_within(6 * SECOND);
        for _ in 0..3 {
            it.settles_after(1);
        }
        assert!(blades.into_iter().all(|blade| it.rig.has_died(blade) == (blade == idle)));
    });
}

#[test]
fn page_links_that_keep_breaking_cause_one_takeover_and_no_death() {
    play(|it| {
        let blades = it.rig.parts(PartKind::Memory);
        for _ in 0..100 {
            blades.iter().for_each(|blade| it.rig.inject(&Fault::ResetPageLinks(it.rig.active_switch(), *blade)));
            it.all_write_within(SECOND);
            it.rig.run_for(300 * MILLISECOND);
        }
        it.settles_after(1);
        assert!(blades.into_iter().all(|blade| !it.rig.has_died(blade)));
    });
}

#[test]
fn no_death_is_proposed_while_a_stalled_switch_waits_to_be_replaced() {
    play(|it| {
        let scratch = it.rig.create(Class::UNMIRRORED, vec![0], |_| {}).unwrap();
        let task = it.rig.start_task(TaskSpec::on(it.rig.part("proc0"), &[scratch]));
        it.rig.request(task, Verb::Write, scratch, 0);
        it.rig.run_for(SECOND);
        it.fault(Fault::CutPageLinks(vec![it.rig.active_switch()], it.rig.parts(PartKind::Memory)));
        it.rig.request(task, Verb::Write, scratch, 0);
        let replicas = it.rig.parts(PartKind::Controller);
        let no_commits = Fault::Split(replicas.clone(), replicas);
        it.rig.inject(&no_commits);
        assert_eq!(it.rig.run_until_sent(6 * SECOND, "Declare"), None);
        it.rig.lift(&no_commits);
        it.settles_after(1);
        assert!(it.rig.task_was_served(task) && it.rig.task(task).noticed == NEVER);
    });
}

#[test]
fn blades_whose_page_links_stall_under_both_switches_are_declared_dead_without_a_takeover() {
    play(|it| {
        it.fault(Fault::CutPageLinks(it.rig.parts(PartKind::Switch), it.rig.parts(PartKind::Memory)));
        let writer = it.tasks[0];
        it.rig.request(writer, Verb::Write, it.region, 0);
        assert!(it.rig.run_until(28 * SECOND, |rig| rig.task(writer).noticed != NEVER));
        assert_eq!(it.takeovers(), 0);
    });
}

#[test]
fn a_stalled_blade_whose_death_does_no_harm_causes_no_takeover() {
    play(|it| {
        let member = it.rig.view().groups.values().next().unwrap().members[0];
        let blade = it.rig.part(&it.rig.view().parts[&member.part].name);
        it.fault(Fault::CutPageLinks(it.rig.parts(PartKind::Switch), vec![blade]));
        it.all_write_within(6 * SECOND);
        it.heal();
        it.settles_after(0);
    });
}

#[test]
fn silent_page_links_are_replaced_and_nobody_dies() {
    play(|it| {
        it.fault(Fault::SwallowPageLinks(vec![it.rig.active_switch()], it.rig.parts(PartKind::Memory)));
        it.all_write_within(3 * SECOND);
        it.settles_after(0);
        assert_no_blade_died(it);
    });
}

#[test]
fn a_blade_behind_a_small_mtu_dies_once_and_returns_when_that_is_mended() {
    play(|it| {
        let member = it.rig.view().groups.values().next().unwrap().members[0];
        let blade = it.rig.part(&it.rig.view().parts[&member.part].name);
        it.fault(Fault::SmallMtu(it.rig.parts(PartKind::Switch), vec![blade]));
        it.all_write_within(6 * SECOND);
        let is_back = |rig: &Rig| rig.view().incarnation(member.part).is_some();
        assert!(!it.rig.run_until(20 * SECOND, is_back));
        it.heal();
        assert!(it.rig.run_until(10 * SECOND, is_back));
    });
}

#[test]
fn a_blade_whose_large_packets_reach_only_the_standby_is_saved_by_a_takeover() {
    for is_dead_at_first in [false, true] {
        play_with(NETWORK, |it| {
            let epoch = |rig: &Rig| rig.view().part_named("mem1").unwrap().1.epoch.0;
            let (host, first) = (it.rig.host("blades1"), epoch(&it.rig));
            it.fault(Fault::SmallMtu(it.active.clone(), host.clone()));
            host.iter().filter(|_| is_dead_at_first).for_each(|blade| it.fault(Fault::DeclareDead(*blade)));
            for _ in 0..20 {
                it.all_write_within(6 * SECOND);
                it.rig.run_for(SECOND);
            }
            it.settles_after(1);
            assert_eq!(epoch(&it.rig) - first, u32::from(is_dead_at_first));
        });
    }
}

#[test]
fn a_blade_whose_large_packets_reach_only_a_standby_that_would_lose_as_much_dies_once() {
    play_with(NETWORK, |it| {
        let epochs = |rig: &Rig| rig.view().parts.values().map(|row| row.epoch.0).sum::<u32>();
        let first = epochs(&it.rig);
        it.fault(Fault::SmallMtu(it.active.clone(), it.rig.host("blades1")));
        it.fault(Fault::SmallMtu(it.standby.clone(), it.rig.host("blades0")));
        for _ in 0..30 {
            it.all_write_within(10 * SECOND);
            it.rig.run_for(SECOND);
        }
        assert!(it.rig.host("blades1").into_iter().all(|blade| it.rig.has_died(blade)));
        assert_eq!((epochs(&it.rig) - first, it.takeovers()), (0, 0));
    });
}

/// Each switch shares a host with a mirror and a processor, and a third processor has its own. The program runs there.
#[test]
fn no_hosts_small_mtu_loses_a_mirrored_region_or_makes_the_switches_take_turns() {
    for seed in 0..48 {
        let shape = Shape { memory: 2, processors: 3, layout: Layout::Mixed(3), ..Shape::default() };
        let mut rig = Rig::new(shape, seed);
        let region = rig.create(Class::MIRRORED, vec![0], |_| {}).unwrap();
        let task = rig.start_task(TaskSpec { program: true, ..TaskSpec::on(rig.part("proc2"), &[region]) });
        if seed % 3 == 0 {
            rig.change_timeouts(Detect { silence: Duration::from_millis(500), ..Detect::default() });
        }
        rig.request(task, Verb::Write, region, 0);
        rig.run_for((2000 + 41 * seed) * MILLISECOND);
        let hosts = ["host0", "host1", "host2"].map(|name| rig.host(name));
        let bad = &hosts[usize::from(seed % 4 == 3) ^ usize::from(!hosts[0].contains(&rig.active_switch()))];
        let others: Vec<_> = hosts.concat().into_iter().filter(|part| !bad.contains(part)).collect();
        let fault = Fault::SmallMtu(bad.clone(), others);
        rig.inject(&fault);
        for second in 0..40 {
            if rig.task_idle(task) {
                rig.request(task, if second % 2 == 0 { Verb::Write } else { Verb::Read }, region, 0);
            }
            rig.run_for(SECOND);
        }
        let takeovers = rig.view().active.unwrap().epoch.number() - 1;
        assert!(takeovers <= 2, "{takeovers} takeovers with seed {seed}");
        rig.lift(&fault);
        rig.run_for(10 * SECOND);
        assert!(rig.task_was_served(task) && rig.task(task).noticed == NEVER, "with seed {seed}");
        assert_eq!(rig.finish().tally.broken(), [], "with seed {seed}");
    }
}

/// The rack's only task shares the active switch's host, which gets `fault` towards the other hosts, and loses its page links.
fn isolate_a_busy_host(fault: fn(Vec<PartIndex>, Vec<PartIndex>) -> Fault) {
    for seed in 0..6 {
        let shape = Shape { processors: 3, layout: Layout::Mixed(3), timing: NETWORK, ..Shape::default() };
        let mut rig = Rig::new(shape, seed);
        let region = rig.create(Class::MIRRORED, vec![0], |_| {}).unwrap();
        let (switch, bad) = (rig.active_switch(), rig.host_of(rig.active_switch()));
        let processor = rig.parts(PartKind::Processor).into_iter().find(|it| bad.contains(it)).unwrap();
        let task = rig.start_task(TaskSpec { program: true, ..TaskSpec::on(processor, &[region]) });
        rig.request(task, Verb::Write, region, 0);
        rig.run_for(SECOND);
        let all = ["host0", "host1", "host2"].map(|name| rig.host(name)).concat();
        let others: Vec<_> = all.into_iter().filter(|part| !bad.contains(part)).collect();
        let blades: Vec<_> = rig.parts(PartKind::Memory).into_iter().filter(|it| others.contains(it)).collect();
        let fault = fault(bad, others);
        rig.inject(&fault);
        blades.iter().for_each(|blade| rig.inject(&Fault::ResetPageLinks(switch, *blade)));
        rig.request(task, Verb::Write, region, 0);
        rig.run_for(15 * SECOND);
        assert!(blades.iter().all(|blade| !rig.has_died(*blade)), "a sound blade has died, with seed {seed}");
        rig.lift(&fault);
        assert_eq!(rig.finish().tally.broken(), [], "with seed {seed}");
    }
}

#[test]
fn a_busy_host_with_a_small_mtu_gives_up_its_switch_and_kills_no_sound_blade() {
    isolate_a_busy_host(Fault::SmallMtu);
}

/// An open bug, which the known issues list. Remove `should_panic` with the fix.
#[test]
#[should_panic(expected = "a sound blade has died")]
fn a_busy_host_that_cannot_dial_gives_up_its_switch_and_kills_no_sound_blade() {
    isolate_a_busy_host(Fault::DropDials);
}

#[test]
fn a_switch_that_reaches_no_controller_majority_gives_way() {
    for reached in [0, 1] {
        play(|it| {
            let replicas = it.rig.parts(PartKind::Controller);
            it.fault(Fault::Split(vec![it.rig.active_switch()], replicas[reached..].to_vec()));
            assert!(it.rig.run_until(1500 * MILLISECOND, |rig| rig.view().active.unwrap().epoch.number() > 1));
            it.settles_after(1);
        });
    }
}

#[test]
fn a_switch_without_a_majority_stays_if_its_standby_would_lose_tasks() {
    play(|it| {
        it.split(it.standby.clone(), "proc0");
        it.fault(Fault::Split(vec![it.rig.active_switch()], it.rig.parts(PartKind::Controller)));
        it.settles_after(0);
    });
}

#[test]
fn a_majority_that_comes_back_to_both_switches_causes_no_takeover() {
    play(|it| {
        let replicas = it.rig.parts(PartKind::Controller);
        it.fault(Fault::Split(vec![it.rig.active_switch()], replicas.clone()));
        let shorter = Fault::Split(it.rig.parts(PartKind::Switch), replicas);
        it.rig.inject(&shorter);
        it.rig.run_for(2 * SECOND);
        it.rig.lift(&shorter);
        it.rig.run_for(200 * MILLISECOND);
        it.heal();
        it.settles_after(0);
    });
}

#[test]
fn a_drained_switch_hands_over_only_once_its_standby_hears_as_much() {
    for (host, part) in [("proc0", "proc0"), ("blades1", "mem")] {
        play(|it| {
            let cut = Fault::Split(it.standby.clone(), it.rig.host(host));
            it.rig.inject(&cut);
            it.rig.run_for(SECOND);
            it.fault(Fault::Drain(it.rig.active_switch()));
            it.settles_after(0);
            assert!(
                it.trouble().contains(&format!("is drained, but serves on while the standby does not hear {part}"))
            );
            it.rig.lift(&cut);
            it.settles_after(1);
        });
    }
}

#[test]
fn a_drained_standby_serves_for_as_long_as_that_saves_a_part() {
    play(|it| {
        it.fault(Fault::Drain(*it.standby.last().unwrap()));
        it.rig.run_for(100 * MILLISECOND);
        let cut = Fault::Cut(it.active.clone(), it.rig.host("proc0"));
        it.rig.inject(&cut);
        it.settles_after(1);
        it.rig.lift(&cut);
        it.settles_after(2);
    });
}

#[test]
fn a_drained_standby_takes_over_from_a_switch_that_cannot_serve_and_hands_back_when_it_is_drained_again() {
    let faults: [(fn(_, _) -> _, _); 2] =
        [(Fault::CutPageLinks, PartKind::Memory), (Fault::Split, PartKind::Controller)];
    for (fault, kind) in faults {
        play(|it| {
            let drain = Fault::Drain(*it.standby.last().unwrap());
            it.fault(drain.clone());
            it.rig.run_for(100 * MILLISECOND);
            it.fault(fault(
                vec![it.rig.active_switch()],
                it.rig.parts(kind)[usize::from(kind == PartKind::Controller)..].to_vec(),
            ));
            it.all_write_within(6 * SECOND);
            it.settles_after(1);
            assert!(it.trouble().contains("is drained, but serves because the other switch could not"));
            it.heal();
            it.settles_after(1);
            it.fault(drain);
            it.settles_after(2);
        });
    }
}

fn patient(heartbeat: u64) -> Detect {
    let heartbeat = Duration::from_secs(heartbeat);
    Detect { heartbeat, silence: 3 * heartbeat, last_copy_grace: 20 * heartbeat }
}

fn assert_no_blade_died(it: &Fixture) {
    let mut blades = [PartKind::Memory, PartKind::Processor].into_iter().flat_map(|kind| it.rig.parts(kind));
    assert_eq!(blades.find(|part| it.rig.has_died(*part)), None);
}

#[test]
fn a_firewall_kills_no_part_of_a_patient_class() {
    for kind in [PartKind::Memory, PartKind::Processor] {
        play(|it| {
            it.rig.change_timeouts(patient(1));
            it.rig.run_for(2 * SECOND);
            it.fault(Fault::Reject(vec![it.rig.active_switch()], it.rig.parts(kind)));
            it.settles_after(1);
            assert_no_blade_died(it);
        });
    }
}

#[test]
fn a_reset_of_every_link_to_a_blade_kills_nobody() {
    play(|it| {
        for switch in it.rig.parts(PartKind::Switch) {
            for blade in it.rig.parts(PartKind::Memory) {
                it.fault(Fault::ResetAll(switch, blade));
            }
        }
        it.settles_after(0);
        assert_no_blade_died(it);
    });
}

#[test]
fn a_last_copy_that_refuses_every_switch_has_its_grace() {
    for fails_over in [false, true] {
        play(|it| {
            let (switches, blades) = (it.rig.parts(PartKind::Switch), it.rig.parts(PartKind::Memory));
            it.fault(Fault::Reject(switches.clone(), blades.clone()));
            for (switch, blade) in switches.iter().flat_map(|switch| blades.iter().map(move |blade| (switch, blade))) {
                it.fault(Fault::ResetAll(*switch, *blade));
            }
            if fails_over {
                it.fault(Fault::Crash(it.rig.active_switch()));
            }
            it.rig.run_for(15 * SECOND);
            it.heal();
            it.all_write_within(10 * SECOND);
        });
    }
}

#[test]
fn a_switch_that_a_firewall_keeps_from_its_standby_too_gives_way() {
    play(|it| {
        let rejected = [it.rig.parts(PartKind::Memory), vec![*it.standby.last().unwrap()]].concat();
        it.fault(Fault::Reject(vec![it.rig.active_switch()], rejected));
        it.all_write_within(2 * SECOND);
        it.settles_after(1);
        assert_no_blade_died(it);
    });
}

#[test]
fn a_blade_that_crashes_with_the_switch_is_declared_dead_at_once() {
    play(|it| {
        let blade = it.rig.part("mem0");
        it.fault(Fault::Crash(it.rig.active_switch()));
        it.fault(Fault::Crash(blade));
        assert!(it.rig.run_until(100 * MILLISECOND, |rig| rig.has_died(blade)));
    });
}

#[test]
fn a_standby_pings_a_patient_processor_in_each_doubt() {
    play(|it| {
        it.rig.change_timeouts(patient(10));
        it.rig.run_for(11 * SECOND);
        let doubt = Fault::Cut(vec![it.rig.active_switch()], it.all_but(&[]));
        it.rig.inject(&doubt);
        it.rig.run_for(80 * MILLISECOND);
        it.rig.lift(&doubt);
        it.rig.run_for(2 * SECOND);
        it.fault(Fault::Drain(it.rig.active_switch()));
        assert!(it.rig.run_until(500 * MILLISECOND, |rig| rig.view().active.unwrap().epoch.number() > 1));
    });
}

#[test]
fn a_standby_with_a_smaller_round_trip_waits_out_a_lease_that_it_never_saw() {
    let timing = Timing { round_trip: Duration::from_millis(400) };
    play_with(timing, |it| {
        let (old, crash) = (it.rig.active_switch(), Fault::Crash(*it.standby.last().unwrap()));
        it.rig.inject(&crash);
        it.rig.run_for(5 * SECOND);
        it.fault(Fault::Split(vec![old], it.all_but(&[])));
        // The replicas restart too. A leader with the old timeouts would put the promotion off for long enough.
        it.rig.set_timing(Timing::LOOPBACK);
        let restart = Fault::Reboot(it.rig.parts(PartKind::Controller));
        it.rig.inject(&restart);
        it.rig.lift(&restart);
        it.rig.lift(&crash);
        it.rig.request(it.tasks[0], Verb::Write, it.region, 0);
        let last_renewal = timing.switch_lease() / 4;
        it.rig.run_for((timing.switch_lease() - last_renewal).as_nanos().try_into().unwrap());
        assert!(!it.rig.task_idle(it.tasks[0]), "a write was answered during the old switch's lease");
        it.rig.require("the new timeouts", |rig| rig.view().active.unwrap().timing == Timing::LOOPBACK);
        it.all_write_within(SECOND);
    });
}

/// For 12 s, the page links that `switches` dial to the memory blades carry nothing and soon break, while a write waits.
fn turn_away(it: &mut Fixture, switches: Vec<PartIndex>) {
    let blades = it.rig.parts(PartKind::Memory);
    it.fault(Fault::CutPageLinks(switches.clone(), blades.clone()));
    it.rig.request(it.tasks[0], Verb::Write, it.region, 0);
    for _ in 0..4 {
        for switch in &switches {
            blades.iter().for_each(|blade| it.rig.inject(&Fault::ResetPageLinks(*switch, *blade)));
        }
        it.rig.run_for(3 * SECOND);
    }
}

#[test]
fn a_switch_that_can_make_no_page_link_gives_way_to_a_standby_that_can() {
    play(|it| {
        turn_away(it, vec![it.rig.active_switch()]);
        assert!(it.rig.task_was_served(it.tasks[0]) && it.takeovers() == 1);
        it.settles_after(1);
        assert!(it.rig.parts(PartKind::Memory).into_iter().all(|blade| !it.rig.has_died(blade)));
    });
}

#[test]
fn a_standby_that_can_make_no_page_link_either_does_not_take_over() {
    play(|it| {
        turn_away(it, it.rig.parts(PartKind::Switch));
        it.heal();
        it.settles_after(0);
    });
}

#[test]
fn a_blade_that_only_the_standby_reaches_stays_dead_until_a_takeover_would_lose_nothing() {
    play(|it| {
        let blade = it.rig.part("mem0");
        let cut = Fault::Split(it.standby.clone(), vec![it.rig.part("proc0")]);
        it.rig.inject(&cut);
        it.fault(Fault::Split(vec![it.rig.active_switch()], vec![blade]));
        let row = |rig: &Rig| rig.view().part_named("mem0").unwrap().1.clone();
        let first = row(&it.rig).epoch.0;
        it.rig.run_for(30 * SECOND);
        assert_eq!((row(&it.rig).epoch.0 - first, it.takeovers()), (0, 0));
        it.rig.lift(&cut);
        it.settles_after(1);
        assert_eq!(row(&it.rig).state, fatewire_wire::view::PartState::Live);
    });
}

#[test]
fn a_switch_without_a_majority_gives_way_although_a_part_has_since_joined_and_gone_silent() {
    play(|it| {
        let blade = it.rig.part("mem3");
        it.rig.inject(&Fault::Crash(blade));
        it.rig.require("a declaration", |rig| rig.has_died(blade));
        it.fault(Fault::Split(vec![it.rig.active_switch()], it.rig.parts(PartKind::Controller)));
        it.rig.lift(&Fault::Crash(blade));
        it.rig.run_for(100 * MILLISECOND);
        assert_eq!(it.rig.view().part_named("mem3").unwrap().1.state, fatewire_wire::view::PartState::Live);
        it.fault(Fault::Pause(blade));
        it.settles_after(1);
    });
}

#[test]
fn a_switch_that_processors_can_no_longer_dial_gives_way_and_says_why() {
    play(|it| {
        let wall = Fault::DropDials(it.rig.parts(PartKind::Processor), it.rig.parts(PartKind::Switch));
        it.rig.inject(&wall);
        it.settles_after(0);
        assert!(it.trouble().contains(" can make no new connection to switch"), "{}", it.trouble());
        it.rig.lift(&wall);
        it.fault(Fault::DropDials(it.rig.parts(PartKind::Processor), it.active.clone()));
        it.settles_after(1);
        assert_no_blade_died(it);
    });
}

#[test]
fn a_switch_that_drops_dials_or_large_packets_is_left_in_half_a_second() {
    for fault in [Fault::DropDials, Fault::SmallMtu] {
        play_with(NETWORK, |it| {
            it.fault(fault(it.all_but(&it.active), it.active.clone()));
            assert!(it.rig.run_until(500 * MILLISECOND, |rig| rig.view().active.unwrap().epoch.number() > 1));
            it.settles_after(1);
            assert_no_blade_died(it);
        });
    }
}

#[test]
fn a_processors_own_firewall_causes_no_takeover_when_it_comes_or_goes() {
    play_with(NETWORK, |it| {
        for tenths in [2, 3, 5, 8, 13, 34] {
            it.fault(Fault::DropDials(it.rig.host("proc0"), it.rig.parts(PartKind::Switch)));
            it.rig.run_for(tenths * 100 * MILLISECOND);
            it.heal();
            it.rig.run_for(1500 * MILLISECOND);
        }
        it.settles_after(0);
    });
}

#[test]
fn a_processors_small_mtu_that_ends_for_the_standby_first_causes_no_takeover() {
    play_with(NETWORK, |it| {
        let towards = |switches| Fault::SmallMtu(switches, it.rig.host("proc0"));
        let [active, standby] = [it.active.clone(), it.standby.clone()].map(towards);
        for tenths in [25, 28, 31, 34, 37] {
            [&active, &standby].into_iter().for_each(|fault| it.rig.inject(fault));
            it.rig.run_for(tenths * 100 * MILLISECOND);
            it.rig.lift(&standby);
            it.rig.run_for(MILLISECOND);
            it.rig.lift(&active);
            it.rig.run_for(2 * SECOND);
        }
        it.settles_after(0);
    });
}

#[test]
fn a_takeover_saves_a_blade_that_only_the_active_switchs_pages_miss() {
    play(|it| {
        let member = it.rig.view().groups.values().next().unwrap().members[0];
        let blade = it.rig.part(&it.rig.view().parts[&member.part].name);
        it.fault(Fault::CutPageLinks(vec![it.rig.active_switch()], vec![blade]));
        it.all_write_within(6 * SECOND);
        it.settles_after(1);
        assert_no_blade_died(it);
    });
}

#[test]
fn a_switch_that_took_over_for_pages_hands_back_if_its_own_trials_then_fail() {
    play_with(NETWORK, |it| {
        it.fault(Fault::CutPageLinks(vec![it.rig.active_switch()], it.rig.parts(PartKind::Memory)));
        it.rig.request(it.tasks[0], Verb::Write, it.region, 0);
        it.rig.require("a takeover", |rig| rig.view().active.unwrap().epoch.number() > 1);
        it.heal();
        it.fault(Fault::DropDials(it.standby.clone(), it.rig.host("blades1")));
        it.settles_after(2);
        assert_no_blade_died(it);
    });
}

#[test]
fn a_standby_that_processors_cannot_dial_relieves_no_drained_switch() {
    play(|it| {
        let wall = Fault::DropDials(it.rig.parts(PartKind::Processor), it.standby.clone());
        it.rig.inject(&wall);
        it.fault(Fault::Drain(it.rig.active_switch()));
        it.settles_after(0);
        it.rig.lift(&wall);
        it.settles_after(1);
    });
}

#[test]
fn a_blade_whose_link_flaps_is_held_out_until_that_has_been_steady() {
    play(|it| {
        let epoch = |rig: &Rig| rig.view().part_named("mem1").unwrap().1.epoch.0;
        let (host, first) = (it.rig.host("blades1"), epoch(&it.rig));
        for _ in 0..10 {
            it.fault(Fault::Split(host.clone(), it.all_but(&host)));
            it.rig.run_for(1500 * MILLISECOND);
            it.heal();
            it.rig.run_for(2 * SECOND);
        }
        assert_eq!(epoch(&it.rig) - first, 2);
        assert!(it.trouble().contains("and mem1 keeps failing, so after 3 deaths that blade is held out"));
        it.rig.run_for(3 * SECOND);
        assert_eq!((epoch(&it.rig) - first, it.trouble()), (3, String::new()));
        it.settles_after(0);
    });
}

#[test]
fn a_link_for_leases_that_breaks_causes_no_takeover() {
    play(|it| {
        for _ in 0..20 {
            it.rig.inject(&Fault::ResetDialled(it.rig.active_switch(), *it.standby.last().unwrap()));
            it.rig.run_for(330 * MILLISECOND);
        }
        it.settles_after(0);
    });
}

#[test]
fn a_blade_with_a_volumes_only_copy_is_never_held_out() {
    let mut it = Fixture::shaped(0, Shape { storage: 2, ..Shape::default() });
    let only = |spec: &mut fatewire_wire::command::NewRegion| (spec.durable, spec.on) = (true, vec!["disk0".into()]);
    it.rig.create(Class::UNMIRRORED, vec![0], only).unwrap();
    let blade = vec![it.rig.part("disk0")];
    let epoch = |rig: &Rig| rig.view().part_named("disk0").unwrap().1.epoch.0;
    for _ in 0..5 {
        let before = epoch(&it.rig);
        it.fault(Fault::Split(blade.clone(), it.all_but(&[])));
        it.rig.run_for(1500 * MILLISECOND);
        it.heal();
        it.rig.run_for(2 * SECOND);
        assert_eq!(epoch(&it.rig), before + 1);
    }
}
