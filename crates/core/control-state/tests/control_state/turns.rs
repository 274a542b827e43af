//! Tests where the services of a tenant's file are placed, and how they leave or stay.

use crate::rig::*;
use fatewire_control_state::query::{Answer, Query, ServiceStatus};
use fatewire_wire::cap::Cap;
use fatewire_wire::command::*;
use fatewire_wire::domain::{Cause, Domain};
use fatewire_wire::service::*;
use fatewire_wire::*;

/// A rack whose two processor blades are on the hosts `one` and `two`.
fn two_hosts() -> Rig {
    let mut rig = Rig::new();
    rig.ok(Command::ApplySpec { spec: fatewire_spec::parse("[class.svc]\nrestart = true").unwrap(), dry_run: false });
    rig.ok(Command::SetUser { tenant: DEFAULT_TENANT.into(), user: Some("web".into()) });
    rig.kill(&["p0", "p1"]);
    for (name, host) in [("p2", "one"), ("p3", "two")] {
        let join = Join { name: name.into(), host: host.into(), capacity: 1 << 30, ..rig.joining("p0") };
        rig.ok(Command::Join(Join { overcommits: false, ..join }));
    }
    rig
}

fn submit(rig: &mut Rig, name: &str, mib: u64, declared: Declared, replaces: Option<Turn>) -> Outcome {
    let program = Program { cap: Cap::Fixed(mib << 20), declared: Some(declared.into()), ..Program::default() };
    let launch = Launch { workload: Workload::Run(<_>::default(), program), follows_tenant: true, ..<_>::default() };
    let (name, tenant, class) = (Some(name.into()), DEFAULT_TENANT.into(), Some("svc".into()));
    let service = Box::new(NewService { name, tenant, class, launch, replaces, ..NewService::default() });
    let caller = Account { uid: 0, gid: 0, groups: Vec::new() };
    rig.send(Command::AddService { processor: rig.incarnation("p2"), caller, service })
}

fn start(rig: &mut Rig, name: &str, mib: u64, declared: Declared) -> Placed {
    let Ok(Reply::Placed(placed)) = submit(rig, name, mib, declared, None) else { panic!("{name} was not placed") };
    let task = NewTask { kind: TaskKind::Run, local_bytes: mib << 20, ..task(name, "svc", &[]) };
    rig.ok(Command::AddAttempt { processor: rig.incarnation(&placed.processor), task, service: placed.service });
    placed
}

fn apart(name: &str) -> Declared {
    Declared { apart: vec![name.into()], ..Declared::default() }
}

fn all(rig: &Rig) -> Vec<ServiceStatus> {
    let Answer::Services(all) = rig.rack.query(&Identity::Operator, Query::Services) else { unreachable!() };
    all
}

fn turn(rig: &Rig, service: ServiceId) -> Turn {
    Turn { service, seen: all(rig).iter().map(|it| it.seen).collect(), to: None, is_amendment: false, is_warm: false }
}

/// The causes for which services could not restart after the death of a processor blade.
fn stranded(rig: &Rig, blade: &str) -> Vec<String> {
    let (seeds, part) = (rig.seeds(&[blade]), rig.incarnation(blade).part);
    let tasks = rig.rack.view().tasks.iter().filter(|(_, row)| row.processor == part);
    let domain = Domain { failed: tasks.map(|(id, _)| (*id, Cause::Processor(part))).collect(), ..Domain::default() };
    let stranded = rig.rack.describe(&Identity::Operator, &seeds, &domain).stranded;
    stranded.into_iter().map(|it| format!("{}: {}", it.name, it.cause)).collect()
}

#[test]
fn services_that_are_kept_apart_never_share_a_host() {
    let mut rig = two_hosts();
    let (primary, replica) =
        (start(&mut rig, "primary", 16, <_>::default()), start(&mut rig, "b", 16, apart("primary")));
    let third = Declared { apart: vec!["primary".into(), "b".into()], ..Declared::default() };
    assert!(submit(&mut rig, "c", 16, third, None).unwrap_err().to_string().contains("kept apart"));

    // It binds the one that is named, too.
    rig.ok(Command::Drain(primary.processor.clone()));
    rig.refused(
        Command::MoveService { tenant: DEFAULT_TENANT.into(), turn: turn(&rig, primary.service) },
        "kept apart",
    );
    assert_eq!(
        stranded(&rig, &primary.processor),
        ["primary: every host would have a service that it is kept apart from"]
    );
    rig.kill(&[&primary.processor]);
    assert!(rig.status().racks[0].services_down[0].cause.contains("kept apart"));

    let terms = Declared::default().terms();
    rig.ok(Command::SetTerms { tenant: DEFAULT_TENANT.into(), service: replica.service, terms });
    assert!(all(&rig).iter().all(|it| it.processor.as_ref() == Some(&replica.processor)));
}

#[test]
fn what_if_counts_the_room_that_earlier_restarts_take() {
    let mut rig = two_hosts();
    rig.ok(Command::Drain("p3".into()));
    for name in ["a", "b"] {
        start(&mut rig, name, 400, <_>::default());
    }
    assert!(stranded(&rig, "p2").iter().map(|it| it.contains("no processor blade would be left")).eq([true; 2]));
    rig.ok(Command::Undrain("p3".into()));
    assert_eq!(stranded(&rig, "p2"), [""; 0]);
    assert_eq!(start(&mut rig, "c", 400, <_>::default()).processor, "p3");
    assert_eq!(
        stranded(&rig, "p2"),
        ["b: no processor blade that it may use would have 400.0 MiB of local memory left"]
    );
}

#[test]
fn a_late_report_of_a_failed_before_stop_does_not_cancel_the_next_turn() {
    let mut rig = two_hosts();
    let service = start(&mut rig, "cache", 16, <_>::default()).service;
    let stay = Command::ReportAttempt { service, attempt: 0, news: AttemptNews::Stays { stays: 0, why: "no".into() } };
    for is_leaving in [false, true] {
        let turn = turn(&rig, service);
        submit(&mut rig, "cache", 32, <_>::default(), Some(turn)).unwrap();
        rig.ok(stay.clone());
        assert_eq!((all(&rig)[0].is_leaving, all(&rig)[0].why_stayed.is_none()), (is_leaving, is_leaving));
    }
    rig.ok(Command::EndAttempts(vec![(service, 0, Ending::Failed)]));
    assert_eq!(all(&rig)[0].cap, Cap::Fixed(32 << 20));
}

#[test]
fn new_checks_reach_a_running_attempt_only_if_its_user_stays() {
    for (user, is_leaving) in [("web", false), ("other", true)] {
        let mut rig = two_hosts();
        let service = start(&mut rig, "cache", 16, <_>::default()).service;
        rig.ok(Command::SetUser { tenant: DEFAULT_TENANT.into(), user: Some(user.into()) });
        let (turn, before_stop) = (Turn { is_amendment: true, ..turn(&rig, service) }, vec!["save".to_owned()]);
        submit(&mut rig, "cache", 16, Declared { before_stop, ..<_>::default() }, Some(turn)).unwrap();
        let row = &rig.rack.view().services[&service];
        assert_eq!((row.is_leaving, row.launch.declared().unwrap().before_stop.is_empty()), (is_leaving, is_leaving));
    }
}

#[test]
fn a_first_attempt_is_admitted_though_its_blade_has_been_drained_since() {
    let mut rig = two_hosts();
    rig.ok(Command::Drain("p2".into()));
    let Ok(Reply::Placed(placed)) = submit(&mut rig, "job", 16, <_>::default(), None) else { panic!("it was refused") };
    rig.ok(Command::Drain(placed.processor.clone()));
    let (processor, task) = (rig.incarnation("p3"), task("job", "svc", &[]));
    rig.ok(Command::AddAttempt { processor, task, service: placed.service });
    assert!(submit(&mut rig, "late", 16, <_>::default(), None).unwrap_err().to_string().contains("p2 is drained"));
}

#[test]
fn a_brief_drain_ends_only_if_no_other_was_given() {
    let [brief, lasting] = [Command::DrainBriefly, Command::Drain].map(|it: fn(_) -> _| it("p0".to_owned()));
    for (orders, stays) in [(vec![&brief], false), (vec![&brief, &lasting], true), (vec![&lasting, &brief], true)] {
        let mut rig = Rig::new();
        orders.into_iter().for_each(|order| drop(rig.ok(order.clone())));
        rig.ok(Command::EndBriefDrain("p0".into()));
        assert_eq!(rig.rack.view().part_named("p0").unwrap().1.drained, stays);
    }
}

#[test]
fn a_service_stays_if_its_replica_or_its_next_place_goes_during_before_stop() {
    let losses = [("replica", "replica has stopped"), ("check", "replica has failed its check"), ("place", "place")];
    for (loss, why) in losses.map(Some).into_iter().chain([None]).map(Option::unzip) {
        let mut rig = two_hosts();
        rig.ok(Command::Drain("p3".into()));
        let [service, replica] = ["primary", "replica"].map(|name| start(&mut rig, name, 16, <_>::default()).service);
        rig.ok(Command::Undrain("p3".into()));
        rig.ok(Command::Drain("p2".into()));
        rig.ok(Command::MoveService { tenant: DEFAULT_TENANT.into(), turn: turn(&rig, service) });
        let prepared = |may_wait| Command::ReportAttempt {
            service,
            attempt: 0,
            news: AttemptNews::Prepared { stays: 0, may_wait },
        };
        match loss {
            Some("replica") => rig.crash(all(&rig).iter().find(|it| it.id == replica).unwrap().task.unwrap()),
            Some("check") => {
                rig.ok(Command::ReportAttempt { service: replica, attempt: 0, news: AttemptNews::Unready(true) });
                rig.ok(prepared(true));
                let row = &rig.rack.view().services[&service];
                assert!(row.is_leaving && !row.is_cleared);
            }
            Some(_) => rig.kill(&["p3"]),
            None => {}
        }
        rig.ok(prepared(loss != Some("check")));
        let row = &rig.rack.view().services[&service];
        assert_eq!((row.is_leaving, row.is_cleared), (why.is_none(), why.is_none()));
        let said = all(&rig).into_iter().find(|it| it.id == service).unwrap().why_stayed.unwrap_or_default();
        assert!(said.contains(why.unwrap_or_default()), "{said}");
    }
}
