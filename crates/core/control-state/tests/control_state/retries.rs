//! Tests that a repeated request takes effect only once, whatever other tenants have sent in the meantime.

use crate::rig::*;
use fatewire_wire::Identity;
use fatewire_wire::command::{Command, NewRegion, NewTask, Outcome, RegionName};
use fatewire_wire::controller::RequestId;

/// More requests than the rack keeps outcomes for.
const FLOOD: u64 = 33_000;
const MINUTE_NS: u64 = 60_000_000_000;

fn send(rig: &mut Rig, unix_ns: u64, (client, serial): (u64, u64), sender: &Identity, command: Command) -> Outcome {
    rig.rack.apply(unix_ns, RequestId { client, serial }, sender, command).0
}

fn name_of(tenant: &str) -> RegionName {
    RegionName { tenant: tenant.into(), name: "r".into() }
}

/// A second `Create` of the same name is refused. So if a retry of this command succeeds, it was recognized as a
/// duplicate.
fn create(rig: &mut Rig, unix_ns: u64, tenant: &str) -> Outcome {
    let region = NewRegion { name: name_of(tenant), ..NewRegion::new("", MIB) };
    send(rig, unix_ns, (7, 0), &Identity::Tenant(tenant.into()), Command::Create(region))
}

#[test]
fn a_tenants_flood_pushes_out_only_its_own_outcomes() {
    for relayed in [false, true] {
        let (mut rig, processor) = (Rig::new(), Identity::Part("p0".into()));
        let admit = rig.adding(NewTask { name: None, ..task("", "mirrored", &[]) });
        let flood = match relayed {
            true => (processor.clone(), rig.adding(NewTask { tenant: "greedy".into(), ..task("t", "none", &[]) })),
            false => (Identity::Tenant("greedy".into()), Command::Untaint(name_of("greedy"))),
        };
        let both = |rig: &mut Rig| [create(rig, 0, "modest"), send(rig, 0, (8, 0), &processor, admit.clone())];
        let first = both(&mut rig);
        assert!(first.iter().all(Result::is_ok));
        for serial in 0..FLOOD {
            send(&mut rig, 0, (9, serial), &flood.0, flood.1.clone()).unwrap_err();
        }
        assert_eq!(both(&mut rig), first);
    }
}

#[test]
fn a_tenant_cannot_take_the_id_of_another_senders_request() {
    let mut rig = Rig::new();
    for tenant in ["thief", "modest"] {
        create(&mut rig, 0, tenant).unwrap();
    }
    assert_eq!(rig.status().regions.len(), 2);
}

#[test]
fn old_outcomes_of_many_tenants_leave_room_for_a_busy_one() {
    let mut rig = Rig::new();
    for serial in 0..FLOOD {
        let tenant = format!("t{serial}");
        send(&mut rig, 0, (9, serial), &Identity::Tenant(tenant.clone()), Command::Untaint(name_of(&tenant)))
            .unwrap_err();
    }
    let (later, busy) = (2 * MINUTE_NS, Identity::Tenant("busy".into()));
    let first = create(&mut rig, later, "busy");
    for serial in 0..100 {
        send(&mut rig, later, (10, serial), &busy, Command::Untaint(name_of("busy"))).ok();
    }
    assert!(first.is_ok() && create(&mut rig, later, "busy") == first);
}
