//! Tests that the rack itself refuses revoked credentials, however old the rows of the part that passed them on.

use crate::rig::*;
use fatewire_control_state::Feature;
use fatewire_wire::command::*;
use fatewire_wire::pass::{Pass, REVOKED};
use fatewire_wire::service::{Account, NewService};
use fatewire_wire::*;

fn holder(pass: Pass) -> Identity {
    Identity::Holder(DEFAULT_TENANT.into(), pass.into())
}

fn revoke(rig: &mut Rig) {
    rig.ok(Command::Revoke { tenant: DEFAULT_TENANT.into(), generation: 7 });
}

fn detach(rig: &mut Rig, claim: &Identity) -> Outcome {
    let (tenant, on, claim) = (DEFAULT_TENANT.into(), Some("p0".into()), Some(claim.clone()));
    let service = Box::new(NewService { tenant, on, claim, ..NewService::default() });
    let caller = Account { uid: 1000, gid: 1000, groups: Vec::new() };
    rig.send(Command::AddService { processor: rig.incarnation("p0"), caller, service })
}

/// Whether `claim` can make a region, open a task and start a service.
fn powers(rig: &Rig, claim: &Identity) -> [bool; 3] {
    let mut rig = Rig::around(rig.rack.clone());
    let task = NewTask { claim: Some(claim.clone()), ..task("t", "mirrored", &[]) };
    let outcomes = [
        rig.send_as(claim, Command::Create(region("r", "mirrored", &[]))),
        rig.send(Command::AddTask { processor: rig.incarnation("p0"), task }),
        detach(&mut rig, claim),
    ];
    outcomes.map(|it| it.inspect_err(|refusal| assert_eq!(refusal.to_string(), REVOKED)).is_ok())
}

#[test]
fn a_command_that_follows_a_revocation_in_the_log_is_refused() {
    let (mut rig, first) = (Rig::new(), Identity::Tenant(DEFAULT_TENANT.into()));
    assert_eq!(powers(&rig, &first), [true; 3]);
    revoke(&mut rig);
    assert_eq!(powers(&rig, &first), [false; 3]);
    for pass in [Pass::Issued(7), Pass::Operator] {
        assert_eq!(powers(&rig, &holder(pass)), [true; 3]);
    }
    rig.ok(Command::Revoke { tenant: DEFAULT_TENANT.into(), generation: 8 });
    assert_eq!(powers(&rig, &holder(Pass::Issued(7))), [false; 3]);
}

#[test]
fn a_service_that_outlasts_a_revocation_starts_no_other() {
    let mut rig = Rig::new();
    let Ok(Reply::Placed(placed)) = detach(&mut rig, &Identity::Operator) else { panic!("it was not placed") };
    let own = holder(Pass::Attempt { generation: 0, processor: placed.processor, service: placed.service, attempt: 0 });
    assert_eq!(powers(&rig, &own), [true; 3]);
    revoke(&mut rig);
    assert_eq!(powers(&rig, &own), [true, true, false]);
    rig.ok(Command::RemoveService { tenant: DEFAULT_TENANT.into(), name: placed.name });
    assert_eq!(powers(&rig, &own), [false; 3]);
}

/// Its leader had checked the credentials, and logged only the tenant.
#[test]
fn a_tenants_command_in_an_old_log_replays_after_a_revocation() {
    let mut rig = Rig::of_old_log(Shape::default(), &[]);
    assert!(!rig.rack.has(Feature::CheckedKeys));
    revoke(&mut rig);
    rig.send_as(&Identity::Tenant(DEFAULT_TENANT.into()), Command::Create(region("r", "mirrored", &[]))).unwrap();
}
