//! Rebuilds use many blades and pipelines, and a blade that returns is refilled.

use crate::rig::*;
use fatewire_wire::command::{Command, NewRegion, NewTask};
use fatewire_wire::view::GroupRow;
use std::collections::BTreeSet;

/// A rack of the full size, with 256 regions of `class`.
fn full_rack(class: &str) -> Rig {
    let mut rig = Rig::shaped(Shape { memory: 16, pipelines: 32, blades_per_host: 8, ..Shape::default() });
    for number in 0..256 {
        rig.create(NewRegion { bytes: GIB, ..region(&format!("r{number}"), class, &[]) });
    }
    rig
}

fn gibibytes_on(rig: &Rig, name: &str) -> u64 {
    rig.status().parts.iter().find(|part| part.name == name).unwrap().placed_bytes / GIB
}

#[test]
fn a_dead_blade_is_rebuilt_from_many_blades_to_many_by_every_pipeline_and_each_group_goes_back_to_its_own() {
    let mut rig = full_rack("mirrored");
    let pipelines = |rig: &Rig| rig.rack.view().groups.values().map(|row| row.pipeline).collect::<Vec<_>>();
    let before = pipelines(&rig);
    rig.kill(&["m0"]);
    let distinct =
        |of: fn(&GroupRow) -> u16| rig.rebuilding().iter().map(|it| of(&it.1)).collect::<BTreeSet<_>>().len();
    assert_eq!((distinct(|row| row.pipeline.0), distinct(|row| row.members[0].part.0)), (32, 4));
    assert!(distinct(|row| row.rebuild_target.unwrap().part.0) >= 4);
    rig.finish_rebuilds();
    assert_eq!(pipelines(&rig), before);
}

#[test]
fn tasks_that_start_together_and_grow_lie_evenly_on_many_hosts_whatever_the_number_of_pipelines() {
    for pipelines in [4, 6, 8, 10, 32] {
        let mut rig = Rig::shaped(Shape { memory: 16, pipelines, blades_per_host: 1, ..Shape::default() });
        let start = |number| rig.add(NewTask { private_pages: 4096, ..task(&format!("t{number}"), "mirrored", &[]) });
        let tasks: Vec<_> = (0..128).map(start).collect();
        for (pages, it) in [8192, 16_384, 32_768].into_iter().flat_map(|pages| tasks.iter().map(move |it| (pages, it)))
        {
            rig.ok(Command::Grow { task: it.task, pages, lanes: 1 });
        }
        let memory = rig.status().parts.into_iter().filter(|part| part.name.starts_with('m'));
        let loads: BTreeSet<_> = memory.map(|part| part.placed_bytes / MIB).collect();
        assert!(2 * loads.last().unwrap() < 3 * loads.first().unwrap(), "{pipelines} pipelines: {loads:?}");
    }
}

#[test]
fn a_blade_that_returns_gets_its_share_back_after_a_while() {
    let mut rig = full_rack("mirrored");
    rig.kill(&["m0"]);
    rig.finish_rebuilds();
    rig.join("m0").unwrap();
    let mut moves = Vec::new();
    while rig.rack.wants_tick() {
        rig.ok(Command::Tick);
        moves.push(rig.rebuilding().len());
        rig.finish_rebuilds();
    }
    assert!(moves[..50].iter().all(|count| *count == 0) && moves.iter().sum::<usize>() <= 32, "{moves:?}");
    let loads: Vec<_> = (0..16).map(|blade| gibibytes_on(&rig, &format!("m{blade}"))).collect();
    assert!(loads.iter().all(|load| (28..=36).contains(load)), "{loads:?}");
    assert_eq!(rig.status().racks[0].degraded_groups, 0);
}

#[test]
fn no_region_that_dies_with_any_copy_moves_to_a_blade_that_returns() {
    let mut rig = full_rack("process");
    rig.kill(&["m0"]);
    rig.finish_rebuilds();
    rig.join("m0").unwrap();
    (0..100).for_each(|_| _ = rig.ok(Command::Tick));
    assert_eq!(gibibytes_on(&rig, "m0"), 0);
}
