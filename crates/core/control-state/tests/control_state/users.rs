//! Tests as whom services run, and that two tenants' do not come to share a user by default.

use crate::rig::*;
use fatewire_wire::command::*;
use fatewire_wire::service::{Account, Launch, Membership, Mount, NewService, Program, User, Workload};
use fatewire_wire::*;

const ROOT: u32 = 0;

/// Its processor blades are on different hosts, and callers are on that of `p0`.
fn two_hosts() -> Rig {
    Rig::shaped(Shape { blades_per_host: 1, ..Shape::default() })
}

fn program(volumes: &[Mount]) -> Launch {
    let workload = Workload::Run(Membership::default(), Program { volumes: volumes.into(), ..Program::default() });
    Launch { workload, follows_tenant: true, ..Launch::default() }
}

fn set_user(rig: &mut Rig, tenant: &str, user: Option<&str>) {
    rig.ok(Command::SetUser { tenant: tenant.into(), user: user.map(Into::into) });
}

/// The user as whom the new service runs.
fn detach(rig: &mut Rig, (tenant, uid): (&str, u32), on: &str, launch: Launch) -> Result<String, Refusal> {
    let (tenant, on, claim) = (tenant.into(), Some(on.into()), Some(Identity::Operator));
    let service = Box::new(NewService { tenant, on, claim, launch, ..NewService::default() });
    let caller = Account { uid, gid: uid, groups: Vec::new() };
    let reply = rig.send(Command::AddService { processor: rig.incarnation("p0"), caller, service })?;
    let Reply::Placed(placed) = reply else { panic!("it was not placed") };
    Ok(match &rig.rack.view().services[&placed.service].user {
        User::Caller(_) => "caller".into(),
        User::Named(name) => name.clone(),
    })
}

#[test]
fn a_tenants_user_applies_on_every_host_unless_an_earlier_release_stored_the_service() {
    let volume = [Mount { volume: "v".into(), path: "/v".into() }];
    let old = |launch| Launch { follows_tenant: false, ..launch };
    let mount = Launch { workload: Workload::Mount(Membership::default(), volume[0].clone()), ..program(&[]) };
    let cases = [
        (None, ROOT, program(&[]), ["caller", "refused"]),
        (Some("redis"), ROOT, program(&[]), ["redis", "redis"]),
        (Some("redis"), 1000, program(&[]), ["redis", "redis"]),
        (Some("root"), 1000, program(&[]), ["caller", "root"]),
        (Some("redis"), ROOT, program(&volume), ["redis", "redis"]),
        (Some("redis"), 1000, program(&volume), ["refused", "refused"]),
        (Some("redis"), ROOT, mount, ["caller", "refused"]),
        (Some("redis"), ROOT, old(program(&[])), ["caller", "redis"]),
        (Some("redis"), ROOT, old(program(&volume)), ["caller", "refused"]),
        (Some("root"), ROOT, old(program(&volume)), ["caller", "root"]),
    ];
    for (user, uid, launch, expected) in cases {
        let mut rig = two_hosts();
        set_user(&mut rig, "shop", user);
        let found =
            ["p0", "p1"].map(|on| detach(&mut rig, ("shop", uid), on, launch.clone()).unwrap_or("refused".into()));
        assert_eq!(found, expected, "{user:?}, {uid}, {launch:?}");
    }
}

#[test]
fn two_tenants_share_a_user_only_if_the_operator_names_it() {
    let mut rig = two_hosts();
    for caller in [("ann", 1000), ("ann", 1000), ("bob", 1001)] {
        detach(&mut rig, caller, "p0", program(&[])).unwrap();
    }
    let refusal = detach(&mut rig, ("bob", 1000), "p0", program(&[])).unwrap_err().to_string();
    assert!(refusal.contains("`fatewire tenant user bob USER`") && !refusal.contains("ann"), "{refusal}");
    set_user(&mut rig, "bob", Some("bob"));
    assert_eq!(detach(&mut rig, ("bob", 1000), "p0", program(&[])).unwrap(), "bob");
}
