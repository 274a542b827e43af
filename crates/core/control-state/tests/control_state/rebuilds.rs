//! Tests the rebuilding and moving of copies.

use crate::rig::*;
use fatewire_control_state::REBUILDS_PER_PIPELINE_MAX;
use fatewire_control_state::query::EventKind;
use fatewire_control_state::status::RegionHealth;
use fatewire_wire::command::{Command, Destination, Join, NewRegion};
use fatewire_wire::copies::{Exposed, GroupChange, NewTerm};
use fatewire_wire::view::GroupRow;
use fatewire_wire::*;

fn with_volume() -> (Rig, GroupId) {
    let mut rig = Rig::new();
    rig.create(NewRegion { durable: true, ..region("v", "mirrored", &["d0", "d1"]) });
    let group = rig.shown("v").extents[0].group;
    (rig, group)
}

fn row(rig: &Rig, group: GroupId) -> GroupRow {
    rig.rack.view().groups[&group].clone()
}

fn settling(rig: &Rig, group: GroupId, on: &[&str], exposed: Option<Exposed>) -> Command {
    let (members, floor) = (on.iter().map(|name| rig.incarnation(name)).collect(), Position { term: 2, seq: 5 });
    let change = GroupChange::Term(NewTerm { members, floor, exposed, aside: Vec::new() });
    Command::ChangeGroup { switch: rig.switch_epoch(), group, epoch: row(rig, group).epoch, change }
}

fn large(name: &str, class: &str, on: &[&str]) -> NewRegion {
    NewRegion { bytes: 64 * MIB, ..region(name, class, on) }
}

#[test]
fn many_small_groups_are_rebuilt_at_once_except_in_an_old_log() {
    let shape = || Shape { memory: 3, pipelines: 1, ..Shape::default() };
    for (mut rig, running) in [(Rig::shaped(shape()), 64), (Rig::of_old_log(shape(), &[]), 4)] {
        (0..70).for_each(|n| rig.create(region(&format!("r{n}"), "mirrored", &["m0", "m1"])));
        rig.kill(&["m0"]);
        assert_eq!(rig.rebuilding().len(), running);
        rig.finish_rebuilds();
        assert_eq!(rig.status().racks[0].degraded_groups, 0);
    }
}

#[test]
fn groups_that_still_wait_go_back_to_a_blade_that_went_silent_except_in_an_old_log() {
    let shape = || Shape { memory: 6, pipelines: 1, ..Shape::default() };
    for (mut rig, returned) in
        [(Rig::shaped(shape()), 10 - REBUILDS_PER_PIPELINE_MAX), (Rig::of_old_log(shape(), &[]), 0)]
    {
        (0..10).for_each(|n| rig.create(large(&format!("r{n}"), "mirrored", &["m4", "m1"])));
        let mut seeds = rig.seeds(&["m4"]);
        seeds.parts.values_mut().for_each(|verdict| *verdict = domain::Verdict::Silent);
        rig.ok(rig.declaring(seeds));
        rig.join("m4").unwrap();
        rig.finish_rebuilds();
        let groups = rig.rack.view().groups.values();
        assert_eq!(groups.filter(|row| row.members.contains(&rig.incarnation("m4"))).count() as u64, returned);
    }
}

#[test]
fn rebuilds_are_bounded_and_the_neediest_go_first() {
    let mut rig = Rig::shaped(Shape { memory: 5, pipelines: 1, ..Shape::default() });
    let spec = fatewire_spec::parse("[class.triple]\nreplicas = 3").unwrap();
    rig.ok(Command::ApplySpec { spec, dry_run: false });
    for n in 0..10 {
        rig.create(large(&format!("triple{n}"), "triple", &["m0", "m1", "m2"]));
    }
    for n in 0..10 {
        rig.create(large(&format!("pair{n}"), "mirrored", &["m0", "m1"]));
    }
    rig.kill(&["m0"]);
    let first = rig.rebuilding();
    assert_eq!(first.len() as u64, REBUILDS_PER_PIPELINE_MAX);
    assert!(first.iter().all(|(_, row)| row.members.len() == 1));
    rig.finish_rebuilds();
    assert!(rig.status().regions.iter().all(|region| region.state == RegionHealth::Healthy));
    assert!(rig.events(EventKind::Rebuilt)[0].cause.starts_with("20 mirror groups"));
}

/// A rig under this release's rules, or under those of the last one.
fn rig_with_rules(shape: Shape, is_current: bool) -> Rig {
    let mut rig = Rig::of_old_log(shape, &[]);
    rig.rack.raise_rules(fatewire_control_state::RULES - u64::from(!is_current), 0);
    rig
}

#[test]
fn a_missing_copy_does_not_wait_for_a_drain_except_in_an_old_log() {
    for (is_current, running) in [(true, 2 * REBUILDS_PER_PIPELINE_MAX), (false, REBUILDS_PER_PIPELINE_MAX)] {
        let mut rig = rig_with_rules(Shape { memory: 3, pipelines: 1, ..Shape::default() }, is_current);
        for n in 0..6 {
            rig.create(large(&format!("moved{n}"), "mirrored", &["m0", "m1"]));
        }
        rig.ok(Command::Drain("m0".to_owned()));
        rig.join("m3").unwrap();
        for n in 0..6 {
            rig.create(large(&format!("hurt{n}"), "mirrored", &["m1", "m3"]));
        }
        rig.kill(&["m3"]);
        assert_eq!(rig.rebuilding().len() as u64, running);
        rig.finish_rebuilds();
        assert!(rig.status().regions.iter().all(|region| region.state == RegionHealth::Healthy));
    }
}

#[test]
fn room_beside_the_other_copy_does_not_count_except_in_an_old_log() {
    for is_current in [true, false] {
        let mut rig = rig_with_rules(Shape { memory: 2, blade_bytes: 64 * MIB, ..Shape::default() }, is_current);
        let sized = |name, mib| NewRegion { bytes: mib * MIB, ..region(name, "mirrored", &["m0", "m1"]) };
        rig.create(sized("first", 12));
        rig.ok(Command::Join(Join { capacity: 16 * MIB, ..rig.joining("m2") }));
        rig.create(sized("fits", 4));
        assert_eq!(rig.send(Command::Create(sized("more", 1))).is_err(), is_current);
        rig.create(NewRegion { bytes: MIB, ..region("single", "unmirrored", &["m2"]) });
        assert_eq!(rig.send(Command::Drain("m0".to_owned())).is_err(), is_current);
        if is_current {
            rig.ok(Command::Delete { name: named("single"), durable: false });
            rig.ok(Command::Drain("m0".to_owned()));
            rig.finish_rebuilds();
            let drained = rig.incarnation("m0");
            assert!(rig.rack.view().groups.values().all(|row| !row.members.contains(&drained)));
        }
    }
}

fn summary(rig: &Rig) -> String {
    let mut status = rig.status();
    status.racks[0].serving = true;
    status.condition(&status.racks[0]).summary
}

#[test]
fn a_task_may_use_up_the_room_for_a_rebuild_on_unequal_blades_and_status_then_says_so() {
    let mut rig = Rig::shaped(Shape { memory: 2, blade_bytes: 64 * MIB, ..Shape::default() });
    rig.ok(Command::Join(Join { capacity: 16 * MIB, ..rig.joining("m2") }));
    let task = rig.add(task("grower", "mirrored", &[])).task;
    for (mib, wanted) in [(16, "healthy"), (17, "no room to rebuild the largest memory blade")] {
        rig.ok(Command::Grow { task, pages: mib * MIB / 4096, lanes: 1 });
        assert_eq!(summary(&rig), wanted);
    }
    rig.join("m3").unwrap();
    assert_eq!(summary(&rig), "healthy");
}

#[test]
fn a_blade_that_is_short_of_memory_gets_new_copies_last_until_it_recovers_or_restarts() {
    let mut rig = Rig::shaped(Shape { memory: 3, ..Shape::default() });
    let report = |rig: &Rig, is_short| Command::ReportShortage { blade: rig.incarnation("m0"), is_short };
    let short = report(&rig, true);
    assert!(rig.send_as(&Identity::Part("m1".into()), short.clone()).is_err());
    rig.send_as(&Identity::Part("m0".into()), short.clone()).unwrap();
    assert_eq!(summary(&rig), "memory blades whose host is short of memory: 1");
    for name in ["a", "b", "c", "d"] {
        rig.create(region(name, "mirrored", &[]));
        assert!(!rig.shown(name).blades.contains(&"m0".to_owned()));
    }
    rig.ok(report(&rig, false));
    assert_eq!(summary(&rig), "healthy");

    rig.ok(short.clone());
    rig.kill(&["m0"]);
    rig.join("m0").unwrap();
    rig.ok(short);
    assert_eq!(summary(&rig), "healthy");
}

#[test]
fn a_rebuild_target_that_dies_is_replaced_and_its_late_report_refused() {
    let mut rig = Rig::new();
    rig.create(region("r", "mirrored", &["m0", "m1"]));
    rig.kill(&["m0"]);
    let (group, before) = rig.rebuilding().remove(0);
    let victim = rig.shown("r").extents[0].rebuilding_on.clone().unwrap();
    rig.kill(&[&victim]);
    rig.refused(
        Command::FinishRebuild {
            switch: rig.switch_epoch(),
            group,
            epoch: before.epoch,
            floor: Position::default(),
            copied: 0,
        },
        "changed",
    );
    rig.finish_rebuilds();
    assert_eq!(rig.shown("r").state, RegionHealth::Healthy);
}

#[test]
fn a_rebuild_that_lacks_room_starts_when_some_is_freed() {
    let mut rig = Rig::shaped(Shape { memory: 3, blade_bytes: 4 * MIB, ..Shape::default() });
    rig.create(region("r", "mirrored", &["m0", "m1"]));
    rig.create(NewRegion { bytes: 4 * MIB, ..region("filler", "unmirrored", &["m2"]) });
    rig.kill(&["m0"]);
    assert!(rig.rebuilding().is_empty() && !rig.rack.wants_tick());
    rig.ok(Command::Delete { name: named("filler"), durable: false });
    rig.pass_time();
    assert_eq!(rig.rebuilding().len(), 1);
}

#[test]
fn a_volume_waits_for_its_holder_and_takes_it_back() {
    for settled in [false, true] {
        let (mut rig, group) = with_volume();
        rig.kill(&["d0"]);
        if settled {
            rig.ok(settling(&rig, group, &["d1"], None));
            assert_eq!(row(&rig, group).former, [rig.incarnation("d0").part]);
        }
        rig.ok(Command::Tick);
        assert_eq!((rig.rebuilding().len(), rig.shown("v").state), (0, RegionHealth::Degraded));
        rig.join("d0").unwrap();
        assert_eq!(
            (row(&rig, group).rebuild_target, rig.shown("v").state),
            (Some(rig.incarnation("d0")), RegionHealth::Degraded)
        );
        rig.finish_rebuilds();
        assert_eq!(
            (row(&rig, group).members, row(&rig, group).former),
            (vec![rig.incarnation("d1"), rig.incarnation("d0")], vec![])
        );
    }
}

#[test]
fn a_volume_turns_to_a_third_blade_and_keeps_the_old_copy_until_it_is_whole() {
    let (mut rig, group) = with_volume();
    rig.kill(&["d0"]);
    rig.pass_time();
    assert_eq!((row(&rig, group).rebuild_target, row(&rig, group).members.len()), (Some(rig.incarnation("d2")), 2));
    rig.refused(Command::Remove("d0".into()), "volume v");
    rig.finish_rebuilds();
    assert_eq!((rig.shown("v").state, rig.shown("v").blades.join(",")), (RegionHealth::Healthy, "d1,d2".into()));
    assert_eq!(row(&rig, group).floor, Some(Position::default()));
    rig.ok(Command::Remove("d0".into()));
}

#[test]
fn a_volume_with_no_copy_in_reach_waits_and_loses_nothing() {
    let (mut rig, group) = with_volume();
    let user = rig.add(task("user", "mirrored", &["v"])).task;
    rig.kill(&["d0", "d1"]);
    rig.pass_time();
    assert_eq!(rig.shown("v").cause.unwrap(), "it waits for a current copy on d0 and d1");
    for name in ["d0", "d1"] {
        rig.join(name).unwrap();
    }
    assert_eq!((rig.shown("v").state, rig.rebuilding().len()), (RegionHealth::Unavailable, 0));
    rig.refused(settling(&rig, group, &["m0"], None), "blades of its kind");
    rig.ok(settling(
        &rig,
        group,
        &["d0", "d1"],
        Some(Exposed { last_mapping: MapId(u64::MAX), unaffected: Vec::new() }),
    ));
    assert_eq!((rig.shown("v").state, row(&rig, group).floor.unwrap().seq), (RegionHealth::Healthy, 5));
    assert!(matches!(rig.rack.view().tasks[&user].state, view::TaskState::Condemned(domain::Cause::LostWrites(_))));
}

#[test]
fn a_drain_never_leaves_a_group_short() {
    let mut rig = Rig::shaped(Shape { memory: 3, ..Shape::default() });
    rig.create(region("pair", "mirrored", &["m0", "m1"]));
    rig.create(region("single", "unmirrored", &["m0"]));
    rig.ok(Command::Drain("m0".into()));
    assert_eq!((rig.rebuilding().len(), rig.status().racks[0].degraded_groups), (2, 0));
    rig.finish_rebuilds();
    assert_eq!(rig.shown("pair").blades, ["m1", "m2"]);
    assert_ne!(rig.shown("single").blades, ["m0"]);
    rig.refused(Command::Drain("m1".into()), "needs 2 other memory blades, and the rack has 1");
}

#[test]
fn a_group_moves_to_another_blade_or_pipeline() {
    let mut rig = Rig::new();
    rig.create(region("r", "mirrored", &["m0", "m1"]));
    let group = rig.shown("r").extents[0].group;
    let blade =
        |from: &str, to: &str| Command::Move { group, to: Destination::Blade { from: from.into(), to: to.into() } };
    rig.refused(blade("m2", "m3"), "m2 must hold a copy");
    rig.ok(blade("m1", "m3"));
    rig.finish_rebuilds();
    assert_eq!(rig.shown("r").blades, ["m0", "m3"]);
    rig.refused(Command::Move { group, to: Destination::Pipeline(PipelineId(4)) }, "0 to 3");
    rig.ok(Command::Move { group, to: Destination::Pipeline(PipelineId(3)) });
    assert_eq!((rig.shown("r").extents[0].pipeline, row(&rig, group).pipeline), (PipelineId(3), PipelineId(3)));
}

#[test]
fn a_volume_does_not_wait_again_for_a_blade_that_dies_as_it_catches_up() {
    for settled in [false, true] {
        let (mut rig, group) = with_volume();
        rig.kill(&["d0"]);
        if settled {
            rig.ok(settling(&rig, group, &["d1"], None));
        }
        rig.join("d0").unwrap();
        rig.kill(&["d0"]);
        rig.join("d0").unwrap();
        assert_eq!(row(&rig, group).rebuild_target, Some(rig.incarnation("d2")));
    }
}

/// Reports that the disk of the group's rebuild target is full, and returns that blade.
fn find_full(rig: &mut Rig, group: GroupId) -> String {
    let target = rig.shown("v").extents[0].rebuilding_on.clone().unwrap();
    rig.ok(Command::AbandonRebuild { switch: rig.switch_epoch(), group, epoch: row(rig, group).epoch });
    target
}

#[test]
fn a_rebuild_tries_each_full_disk_once_however_long_that_takes_and_then_rests() {
    let mut rig = Rig::shaped(Shape { storage: 5, ..Shape::default() });
    rig.create(NewRegion { durable: true, ..region("v", "mirrored", &["d0", "d1"]) });
    let group = rig.shown("v").extents[0].group;
    rig.kill(&["d0"]);
    rig.pass_time();
    let mut tried = Vec::new();
    for _ in 0..3 {
        for _ in 0..300 {
            rig.ok(Command::Tick);
        }
        tried.push(find_full(&mut rig, group));
    }
    tried.sort();
    assert_eq!(tried, ["d2", "d3", "d4"]);
    assert!(rig.rebuilding().is_empty());
    rig.pass_time();
    rig.finish_rebuilds();
    assert_eq!(rig.shown("v").state, RegionHealth::Healthy);
}

#[test]
fn no_volume_waits_for_a_full_disk_even_once_its_blade_has_died() {
    let (mut rig, group) = with_volume();
    rig.kill(&["d0"]);
    rig.join("d0").unwrap();
    assert_eq!(find_full(&mut rig, group), "d0");
    assert_eq!(rig.shown("v").extents[0].rebuilding_on.as_deref(), Some("d2"));
    rig.kill(&["d0"]);
    assert!(rig.status().parts.iter().all(|part| part.cause.is_none()));
}
