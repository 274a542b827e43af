//! Where a log's ids start.

use crate::rig::*;
use fatewire_wire::command::{Command, Join, NewTask};
use fatewire_wire::view::{OwnIds, Update, View};
use fatewire_wire::{Boot, PAGE_SIZE};

/// A new log, whose replicas have these editions and boots.
fn log(replicas: &[(u64, u64)]) -> Rig {
    let mut rig = Rig::new();
    for (index, (edition, boot)) in replicas.iter().enumerate() {
        let (capacity, boot) = (edition * PAGE_SIZE as u64, Boot(*boot));
        rig.ok(Command::Join(Join { capacity, boot, ..rig.joining(&format!("c{index}")) }));
    }
    rig
}

fn nameless() -> NewTask {
    NewTask { name: None, ..task("", "mirrored", &[]) }
}

#[test]
fn a_new_log_neither_repeats_nor_claims_the_ids_of_a_lost_one() {
    let mut logs =
        [log(&[(1, 7)]), log(&[(2, 1 << 10)]), log(&[(2, 1 << 20)]), log(&[(2, u64::MAX)]), log(&[(2, 1025)])];
    // A forced recovery from blank disks begins its log with a leap.
    let leap = logs[3].rack.leap();
    logs[3].follower.apply(&leap);
    assert_eq!(logs.each_ref().map(|rig| rig.rack.ready_for_origin()), [0, 1, 1, 1, 1]);
    logs[1..].iter_mut().for_each(|rig| rig.rack.draw_origin());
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
        assert_eq!((stored[1] == 2, fatewire_wire::decode(&stored).ok().as_ref()), (own > 1, Some(&rig.rack)));
    }
}

#[test]
fn a_log_that_began_beside_an_earlier_release_goes_on_counting_from_zero() {
    let mut rig = log(&[(2, 5), (1, 6)]);
    assert_eq!((rig.rack.ready_for_origin(), rig.add(nameless()).task.0), (0, 1));
    rig.join("c1").unwrap();
    rig.rack.draw_origin();
    assert_eq!((rig.rack.ready_for_origin(), rig.add(nameless()).task.0), (0, 2));
}
