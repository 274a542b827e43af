//! Tests that a region whose second copy is on a disk keeps one copy in each tier.

use crate::rig::*;
use fatewire_wire::command::{Command, Destination, NewRegion, NewTask, TaskKind};

/// Three memory blades `m0..` and as many disk-memory blades `k0..`, with those of one number on one host.
fn rack(disks: usize) -> Rig {
    let mut rig = Rig::shaped(Shape { memory: 3, blades_per_host: 1, ..Shape::default() });
    (0..disks).for_each(|number| _ = rig.join(&format!("k{number}")).unwrap());
    let text = "version = 1\n[class.lean]\nextends = 'mirrored'\nsecond_copy = 'disk'";
    rig.ok(Command::ApplySpec { spec: fatewire_spec::parse(text).unwrap(), dry_run: false });
    rig
}

/// The names of each group's members, in order.
fn members(rig: &Rig) -> Vec<Vec<&str>> {
    let view = rig.rack.view();
    let names = view.groups.values().map(|row| row.members.iter().map(|it| &*view.parts[&it.part].name));
    names.map(|names| Vec::from_iter(names.collect::<std::collections::BTreeSet<_>>())).collect()
}

#[track_caller]
fn assert_tiered_and_apart(rig: &Rig) {
    for names in members(rig) {
        let is_right =
            matches!(names[..], [disk, memory] if &disk[..1] == "k" && &memory[..1] == "m" && disk[1..] != memory[1..]);
        assert!(is_right, "{names:?}");
    }
}

#[test]
fn regions_and_stripes_keep_a_copy_in_each_tier_through_deaths_and_drains() {
    let mut rig = rack(3);
    (0..8).for_each(|number| rig.create(region(&format!("r{number}"), "lean", &[])));
    let task = rig.add(NewTask { kind: TaskKind::Run, private_pages: 256, ..task("t", "lean", &[]) }).task;
    rig.ok(Command::Grow { task, pages: 1 << 16, lanes: 3 });
    assert_tiered_and_apart(&rig);
    for blade in ["m0", "k1", "k0", "m2"] {
        rig.kill(&[blade]);
        rig.finish_rebuilds();
        assert_tiered_and_apart(&rig);
        rig.join(blade).unwrap();
    }
    for blade in ["k2", "m1"] {
        rig.ok(Command::Drain(blade.into()));
        rig.finish_rebuilds();
        assert_tiered_and_apart(&rig);
        assert!(!members(&rig).concat().contains(&blade));
    }
}

#[test]
fn other_classes_and_volumes_use_no_disk_memory() {
    let mut rig = rack(3);
    (0..8).for_each(|number| rig.create(region(&format!("r{number}"), "mirrored", &[])));
    rig.create(NewRegion { durable: true, ..region("v", "lean", &[]) });
    rig.kill(&["m0", "k0"]);
    rig.finish_rebuilds();
    assert!(members(&rig).concat().iter().all(|name| !name.starts_with('k')));
    rig.refused(Command::Create(region("named", "mirrored", &["k1"])), "keeps no copy on one");
}

#[test]
fn a_tier_without_a_blade_refuses_new_regions_and_lets_a_task_grow_with_one_copy() {
    let mut rig = rack(0);
    rig.refused(Command::Create(region("r", "lean", &[])), "--disk-memory");
    rig.join("k0").unwrap();
    rig.refused(Command::Create(region("r", "lean", &["m0", "m1"])), "only 1 memory blade");
    let task = rig.add(NewTask { kind: TaskKind::Run, private_pages: 256, ..task("t", "lean", &[]) }).task;
    rig.refused(Command::Drain("k0".into()), "1 other disk-memory blade");
    let (group, to) = (*rig.rack.view().groups.keys().next().unwrap(), "m0".to_owned());
    rig.refused(Command::Move { group, to: Destination::Blade { from: "k0".into(), to } }, "only to another");

    rig.kill(&["k0"]);
    rig.ok(Command::Grow { task, pages: 1 << 14, lanes: 2 });
    assert!(rig.rebuilding().is_empty() && members(&rig).iter().all(|names| names.len() == 1));
    rig.join("k0").unwrap();
    for _ in 0..2 {
        rig.finish_rebuilds();
        rig.pass_time();
    }
    assert_tiered_and_apart(&rig);
}
