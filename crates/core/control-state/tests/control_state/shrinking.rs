//! Tests that a private region can give extents back.

use crate::rig::*;
use fatewire_wire::command::{Attachment, Command, NewTask, Reply, TaskKind};
use fatewire_wire::{Identity, PAGE_SIZE};

fn attached(reply: Reply) -> Attachment {
    let Reply::Attached(attachment) = reply else { panic!("another reply") };
    attachment
}

/// The pages that the tenant is charged for, and those that are placed on the blades.
fn pages_held(rig: &Rig) -> [u64; 2] {
    let placed = rig.status().parts.iter().map(|part| part.placed_bytes).sum();
    [rig.rack.tenants(&Identity::Operator)[0].memory_bytes, placed].map(|bytes| bytes / PAGE_SIZE as u64)
}

#[test]
fn dropped_extents_return_to_the_quota_and_the_blades_and_their_pages_are_never_used_again() {
    let mut rig = Rig::new();
    let task = rig.add(NewTask { kind: TaskKind::Run, private_pages: 256, ..task("t", "mirrored", &[]) }).task;
    rig.ok(Command::Grow { task, pages: 8192, lanes: 2 });
    assert_eq!(pages_held(&rig), [8192, 2 * 8192]);
    let shrink = Command::Shrink { task, pages: 0..8192 };
    assert_eq!(attached(rig.ok(shrink.clone())).extents.len(), 1);
    assert_eq!(pages_held(&rig), [256, 2 * 256]);

    let grown = attached(rig.ok(Command::Grow { task, pages: 512, lanes: 1 }));
    assert_eq!(grown.extents.iter().map(|it| (it.first, it.pages)).collect::<Vec<_>>(), [(0, 256), (8192, 256)]);
    assert_eq!(attached(rig.ok(shrink)), grown, "a late repeat drops nothing");
}

#[test]
fn a_library_task_keeps_a_private_region_without_gaps() {
    let mut rig = Rig::new();
    let task = rig.add(NewTask { private_pages: 256, ..task("t", "mirrored", &[]) }).task;
    rig.refused(Command::Shrink { task, pages: 0..256 }, "`run` task");
}
