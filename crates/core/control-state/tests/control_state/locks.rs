//! Tests advisory locks against a model that keeps every byte by itself.

use crate::rig::*;
use fatewire_wire::command::lock::{Action, Lock, Owner};
use fatewire_wire::command::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;

fn ask(rig: &mut Rig, who: &Admission, action: Action, lock: Lock) -> Option<Lock> {
    match rig.ok(Command::Lock { task: who.task, mapping: who.maps[0].mapping, action, lock }) {
        Reply::Rival(rival) => Some(rival),
        Reply::Done(_) => None,
        other => panic!("{other:?}"),
    }
}

fn exclusive(byte: u64) -> Lock {
    Lock { owner: Owner { id: 1, is_flock: false }, first: byte, last: byte, is_exclusive: true, pid: 7 }
}

fn with_tasks() -> (Rig, [Admission; 2]) {
    let mut rig = Rig::new();
    rig.create(region("r", "mirrored", &[]));
    let tasks = ["a", "b"].map(|name| rig.add(task(name, "mirrored", &["r"])));
    (rig, tasks)
}

#[test]
fn locks_conflict_exactly_where_their_bytes_do() {
    let ((mut rig, tasks), mut random, mut model) = (with_tasks(), StdRng::seed_from_u64(1), BTreeMap::new());
    for _ in 0..3000 {
        let (who, first, is_exclusive) = (random.random_range(0..2), random.random_range(0..24), random.random());
        let (owner, last) =
            (Owner { id: random.random_range(0..2), is_flock: random.random() }, first + random.random_range(0..6));
        let action = [Action::Take, Action::Test, Action::Release][random.random_range(0..3)];
        let is_barred = model.iter().any(|(&(other, by, byte), &held): (&(usize, Owner, u64), &bool)| {
            (other, by) != (who, owner)
                && by.is_flock == owner.is_flock
                && (first..=last).contains(&byte)
                && (held || is_exclusive)
        });
        let rival = ask(&mut rig, &tasks[who], action, Lock { owner, first, last, is_exclusive, pid: 7 });
        assert_eq!(rival.is_some(), is_barred && action != Action::Release);
        for byte in first..=last {
            match action {
                Action::Take if !is_barred => drop(model.insert((who, owner, byte), is_exclusive)),
                Action::Release => drop(model.remove(&(who, owner, byte))),
                _ => {}
            }
        }
    }
}

#[test]
fn locks_are_bounded_and_go_with_their_task() {
    let (mut rig, [one, other]) = with_tasks();
    for byte in (0..2048).chain((2050..4096).step_by(2)) {
        assert_eq!(ask(&mut rig, &one, Action::Take, exclusive(byte)), None);
    }
    let take = |task, mapping| Command::Lock { task, mapping, action: Action::Take, lock: exclusive(5000) };
    rig.refused(take(one.task, one.maps[0].mapping), "at most 1024 locks");
    rig.refused(take(other.task, one.maps[0].mapping), "has no mapping");
    assert_eq!(ask(&mut rig, &other, Action::Take, exclusive(9)), Some(Lock { last: 2047, pid: 0, ..exclusive(0) }));
    rig.crash(one.task);
    assert_eq!(ask(&mut rig, &other, Action::Take, exclusive(9)), None);
}

#[test]
fn after_a_cold_start_a_lock_waits_for_those_who_may_hold_it() {
    let (mut rig, [one, other]) = with_tasks();
    let (era, stamp) = (fatewire_wire::EraId(7), Some(rig.rack.view().stamp()));
    let update = rig.rack.begin_era(1, era);
    rig.follower.apply(&update);
    let take = Command::Lock { task: one.task, mapping: one.maps[0].mapping, action: Action::Take, lock: exclusive(0) };
    rig.refused(take.clone(), "cold start");
    rig.ok(Command::Vouch { switch: rig.switch_epoch() });
    rig.refused(take.clone(), "cold start");

    let mut whole = Rig::around(rig.rack.clone());
    whole.ok(Command::Answer { part: "p0".into(), kind: fatewire_wire::view::PartKind::Processor, stamp });
    whole.ok(take.clone());
    rig.crash(other.task);
    rig.ok(take);
}

#[test]
fn a_tenants_locks_are_bounded_over_all_its_tasks_and_regions() {
    let mut rig = Rig::new();
    let mut holder = |tenant: &str, name: String| {
        let new = region(&name, "mirrored", &[]);
        rig.create(NewRegion { name: RegionName { tenant: tenant.into(), name: name.clone() }, ..new });
        rig.add(NewTask { tenant: tenant.into(), ..task(&name, "mirrored", &[&name]) })
    };
    let full = Vec::from_iter((0..16).map(|number| holder("ann", format!("r{number}"))));
    let [late, other] = ["ann", "bob"].map(|tenant| holder(tenant, "late".into()));
    for (who, number) in full.iter().flat_map(|who| (0..1024).map(move |number| (who, number))) {
        assert_eq!(ask(&mut rig, who, Action::Take, exclusive(2 * number)), None);
    }
    let take =
        Command::Lock { task: late.task, mapping: late.maps[0].mapping, action: Action::Take, lock: exclusive(0) };
    rig.refused(take.clone(), "at most 16384 locks");
    assert_eq!(ask(&mut rig, &other, Action::Take, exclusive(0)), None);
    assert_eq!(ask(&mut rig, &full[0], Action::Take, exclusive(1)), None, "it joins two locks");
    assert_eq!(ask(&mut rig, &full[0], Action::Take, exclusive(5000)), None);
    rig.refused(take.clone(), "at most 16384 locks");
    rig.crash(full[1].task);
    rig.ok(take);
}
