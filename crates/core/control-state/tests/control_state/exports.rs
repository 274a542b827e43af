//! Tests which tasks an exclusive export fences.

use crate::rig::*;
use fatewire_wire::command::*;
use fatewire_wire::view::TaskState;
use fatewire_wire::*;

#[test]
fn only_the_earlier_exports_of_the_same_volume_are_fenced_and_only_by_their_tenant() {
    let mut rig = Rig::new();
    for name in ["v", "w"] {
        rig.create(NewRegion { durable: true, ..region(name, "mirrored", &[]) });
    }
    let mut add = |name, kind, volume| rig.add(NewTask { kind, ..task(name, "mirrored", &[volume]) }).task;
    let (old, elsewhere) = (add("old", TaskKind::Export, "v"), add("elsewhere", TaskKind::Export, "w"));
    let library = add("library", TaskKind::Library, "v");
    let (new, later) = (add("new", TaskKind::Export, "v"), add("later", TaskKind::Export, "v"));
    let fence = |tenant: &str| Command::FenceExports { tenant: tenant.into(), task: new };
    let running = |rig: &Rig| {
        Vec::from_iter(rig.rack.view().tasks.iter().filter(|(_, it)| it.state == TaskState::Running).map(|it| *it.0))
    };

    for tenant in ["ann", DEFAULT_TENANT] {
        assert!(rig.send_as(&Identity::Tenant("ann".into()), fence(tenant)).is_err());
    }
    assert_eq!(running(&rig), [old, elsewhere, library, new, later]);
    assert!(matches!(rig.send(fence(DEFAULT_TENANT)), Err(Refusal::Busy(_))));
    assert!(matches!(rig.send(fence(DEFAULT_TENANT)), Err(Refusal::Busy(_))), "it waits for the declaration");
    assert_eq!(running(&rig), [elsewhere, library, new, later]);
    rig.crash(old);
    rig.ok(fence(DEFAULT_TENANT));
}
