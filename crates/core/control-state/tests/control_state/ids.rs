//! Tests the random origin from which a log counts its ids.

use crate::rig::*;
use fatewire_control_state::RULES;
use fatewire_wire::Identity;
use fatewire_wire::command::{Command, NewRegion, NewTask};
use fatewire_wire::controller::RequestId;
use fatewire_wire::view::{OwnIds, PartKind, Update, View};

/// A rack with a new log, whose first entry picked its origin with this random number.
fn log(random: u64) -> Rig {
    let mut rig = old_log();
    rig.rack.raise_rules(RULES, random);
    rig
}

/// A log that counts from zero.
fn old_log() -> Rig {
    Rig::of_old_log(Shape::default(), &[1])
}

fn nameless() -> NewTask {
    NewTask { name: None, ..task("", "mirrored", &[]) }
}

#[test]
fn a_new_log_neither_repeats_nor_claims_the_ids_of_a_lost_one() {
    let mut logs = [old_log(), log(1 << 10), log(1 << 20), old_log(), log(1025)];
    // A forced recovery from blank disks begins its log with a leap.
    let leap = logs[3].rack.leap();
    logs[3].follower.apply(&leap);
    logs[3].rack.raise_rules(RULES, u64::MAX);
    let ids = logs.each_mut().map(|rig| rig.add(nameless()).task.0);
    for (rig, own) in logs.iter_mut().zip(ids) {
        assert_eq!(rig.add(nameless()).name, "task-0-2");
        let mut own_ids = OwnIds::default();
        own_ids.note(&Update::default());
        for _ in 0..2 {
            own_ids.note(&View::default().diff(rig.rack.view()));
            assert_eq!(ids.iter().filter(|id| own_ids.contains(**id)).collect::<Vec<_>>(), [&own]);
            rig.rack.leap();
        }
        assert!(own < 1 << 53);
        let stored = fatewire_wire::encode(&rig.rack);
        assert_eq!(fatewire_wire::decode(&stored).ok().as_ref(), Some(&rig.rack));
    }
}

#[test]
fn a_log_that_has_counted_from_zero_goes_on_doing_so() {
    let mut rig = old_log();
    assert_eq!(rig.add(nameless()).task.0, 1);
    rig.rack.raise_rules(RULES, 5);
    assert_eq!(rig.add(nameless()).task.0, 2);
}

#[test]
fn a_log_that_has_gone_back_to_a_backup_does_not_repeat_versions_once_it_promotes_a_switch() {
    const TUESDAY_NS: u64 = 1_800_000_000_000_000_000;
    let start = |unix_ns, commands| {
        let mut rig = Rig::new();
        let (view, replacing) = (rig.rack.view(), rig.switch_epoch());
        let active = view.active.unwrap().switch.part;
        let (&id, row) = view.parts.iter().find(|(id, row)| row.kind == PartKind::Switch && **id != active).unwrap();
        let (switch, sender) = (view.incarnation(id).unwrap(), Identity::Part(row.name.clone()));
        let promote = Command::Promote { switch, replacing, urgent: false };
        let (outcome, update) = rig.rack.apply(unix_ns, RequestId { client: 9, serial: 1 }, &sender, promote);
        outcome.unwrap();
        rig.follower.apply(&update);
        for _ in 0..commands {
            rig.add(nameless());
        }
        rig.rack.view().version
    };
    assert!(start(TUESDAY_NS + 1_000_000_000, 0) > start(TUESDAY_NS, 50));
}

#[test]
fn a_forgotten_volume_does_not_count_as_deleted() {
    let create = |rig: &mut Rig, name| {
        rig.create(NewRegion { durable: true, ..region(name, "mirrored", &[]) });
        rig.shown(name).extents[0].group
    };
    let follow = |own_ids: &mut OwnIds, rig: &Rig| own_ids.note(&View::default().diff(rig.rack.view()));
    for leaps in [false, true] {
        let (mut rig, mut own_ids) = (Rig::new(), OwnIds::default());
        let deleted = create(&mut rig, "deleted");
        rig.ok(Command::Delete { name: named("deleted"), durable: true });
        let kept = create(&mut rig, "kept");
        let forgotten = create(&mut Rig::around(rig.rack.clone()), "forgotten");
        if leaps {
            let leap = rig.rack.leap();
            rig.follower.apply(&leap);
        }
        follow(&mut own_ids, &rig);
        assert!(!own_ids.has_deleted(forgotten));
        rig.add(nameless());
        rig.ok(Command::Delete { name: named("kept"), durable: true });
        rig.add(nameless());
        follow(&mut own_ids, &rig);
        assert!(own_ids.contains(forgotten.0));
        assert_eq!([deleted, kept, forgotten].map(|group| own_ids.has_deleted(group)), [!leaps, true, false]);
    }
}
