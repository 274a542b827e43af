//! Tests what becomes of a service's private region when the service moves with its memory.

use crate::rig::*;
use fatewire_wire::cap::Cap;
use fatewire_wire::command::*;
use fatewire_wire::moving::Bequest;
use fatewire_wire::service::*;
use fatewire_wire::*;

const LOCAL_BYTES: u64 = 16 << 20;

struct Move {
    rig: Rig,
    service: ServiceId,
    source: Admission,
}

fn bequest() -> Bequest {
    Bequest { pages: vec![7], hash: [1; 32], free_pid: 900 }
}

impl Move {
    fn of_service(class: &str, uid: u32) -> Self {
        let mut rig = Rig::new();
        let spec = "[class.svc]\nrestart = true\nmovable = true\n[class.cold]\nrestart = true";
        rig.ok(Command::ApplySpec { spec: fatewire_spec::parse(spec).unwrap(), dry_run: false });
        let user = if uid == 0 { "root" } else { "web" };
        rig.ok(Command::SetUser { tenant: DEFAULT_TENANT.into(), user: Some(user.into()) });
        let program = Program { cap: Cap::Fixed(LOCAL_BYTES), ..Program::default() };
        let launch = Launch { workload: Workload::Run(<_>::default(), program), ..<_>::default() };
        let (name, tenant, class) = (Some("cache".into()), DEFAULT_TENANT.into(), Some(class.into()));
        let service = Box::new(NewService { name, tenant, class, launch, ..NewService::default() });
        let (processor, caller) = (rig.incarnation("p0"), Account { uid, gid: 0, groups: Vec::new() });
        let Reply::Placed(Placed { service, .. }) = rig.ok(Command::AddService { processor, caller, service }) else {
            unreachable!()
        };
        let source = admit(&mut rig, service);
        Self { rig, service, source }
    }

    fn order(&mut self) -> Outcome {
        let from = self.rig.rack.view().services[&self.service].processor;
        let to = ["p0", "p1"].map(|name| self.rig.incarnation(name)).into_iter().find(|it| *it != from);
        let to = to.map(|it| it.part);
        let turn = Turn { service: self.service, seen: Vec::new(), to, is_amendment: false, is_warm: true };
        self.rig.send(Command::MoveService { tenant: DEFAULT_TENANT.into(), turn })
    }

    /// One whose source has been asked to leave.
    fn ordered() -> Self {
        let mut it = Self::of_service("svc", 0);
        it.order().unwrap();
        it
    }

    fn end_source(&mut self) {
        self.rig.ok(Command::EndTasks { tasks: vec![(self.source.task, TaskEnd::Bequeathed(bequest()))] });
    }

    fn region(&self) -> RegionId {
        self.source.private.as_ref().unwrap().region
    }

    fn has_region(&self) -> bool {
        self.rig.rack.view().regions.contains_key(&self.region())
    }
}

fn admit(rig: &mut Rig, service: ServiceId) -> Admission {
    let task =
        NewTask { kind: TaskKind::Run, local_bytes: LOCAL_BYTES, private_pages: 64, ..task("cache", "svc", &[]) };
    let processor = rig.rack.view().services[&service].processor;
    let Reply::Admitted(admission) = rig.ok(Command::AddAttempt { processor, task, service }) else { unreachable!() };
    admission
}

#[test]
fn one_commit_ends_the_source_and_only_one_heir_gets_its_region() {
    let mut it = Move::ordered();
    it.end_source();
    let view = it.rig.rack.view();
    assert!(view.tasks.is_empty() && view.mappings.is_empty() && it.has_region());
    assert_eq!(view.services[&it.service].first_pid, Some(900));

    let heir = admit(&mut it.rig, it.service);
    assert_eq!((heir.bequest, heir.private.unwrap().region), (Some(bequest()), it.region()));
    it.rig.crash(heir.task);
    it.rig.ok(Command::EndTasks { tasks: vec![(heir.task, TaskEnd::Confirmed)] });
    it.rig.ok(Command::EndAttempts(vec![(it.service, 1, Ending::Failed)]));
    assert_eq!((admit(&mut it.rig, it.service).bequest, it.has_region()), (None, false));
}

#[test]
fn an_heir_gives_its_region_back_to_a_drained_blade_but_only_once() {
    let give_back = |rig: &mut Rig, heir: Admission| {
        rig.ok(Command::EndTasks { tasks: vec![(heir.task, TaskEnd::Returned(bequest(), "no".into()))] });
    };
    let mut it = Move::ordered();
    let home = it.rig.rack.view().services[&it.service].processor;
    it.rig.ok(Command::Drain(it.rig.rack.view().parts[&home.part].name.clone()));
    it.end_source();
    let heir = admit(&mut it.rig, it.service);
    give_back(&mut it.rig, heir);
    assert_eq!(it.rig.rack.view().services[&it.service].processor, home);
    let heir = admit(&mut it.rig, it.service);
    assert_eq!((&heir.bequest, heir.private.as_ref().unwrap().region), (&Some(bequest()), it.region()));
    give_back(&mut it.rig, heir);
    assert!(!it.has_region());
}

#[test]
fn a_region_that_waits_outlives_the_heirs_blade() {
    let mut it = Move::ordered();
    it.end_source();
    let view = it.rig.rack.view();
    let blade = view.parts[&view.services[&it.service].processor.part].name.clone();
    it.rig.kill(&[&blade]);
    assert_eq!(admit(&mut it.rig, it.service).bequest, Some(bequest()));
}

#[test]
fn a_region_that_waits_goes_with_its_service_and_at_a_cold_start() {
    let mut it = Move::ordered();
    it.end_source();
    it.rig.ok(Command::RemoveService { tenant: DEFAULT_TENANT.into(), name: "cache".into() });
    assert!(!it.has_region());

    let mut it = Move::ordered();
    it.end_source();
    it.rig.rack.begin_era(1, EraId(1));
    assert!(!it.has_region());
}

#[test]
fn a_source_leaves_nothing_unless_its_move_is_still_ordered() {
    let mut it = Move::ordered();
    let news = AttemptNews::Stays { stays: 0, why: "no".into() };
    it.rig.ok(Command::ReportAttempt { service: it.service, attempt: 0, news });
    it.end_source();
    assert!(!it.has_region());
}

#[test]
fn a_drained_blade_takes_its_heirs_mount_and_no_other() {
    let mut it = Move::of_service("svc", 0);
    let mount = |name, volume| NewTask { kind: TaskKind::Mount, ..task(name, "mirrored", &[volume]) };
    for name in ["v", "w"] {
        it.rig.create(NewRegion { durable: true, ..region(name, "mirrored", &[]) });
    }
    let own = it.rig.add(mount("cache@v", "v")).task;
    it.rig.ok(Command::NeedMount { task: it.source.task, need: Need::Declared(own) });
    let left = it.rig.rack.view().services[&it.service].processor;
    it.order().unwrap();
    it.rig.ok(Command::EndTasks { tasks: vec![(own, TaskEnd::Exited { status: 0, cause: None })] });
    it.end_source();
    admit(&mut it.rig, it.service);
    let processor = it.rig.rack.view().services[&it.service].processor;
    for name in ["p0", "p1"] {
        it.rig.ok(Command::Drain(name.into()));
    }
    it.rig.refused(Command::AddTask { processor: left, task: mount("cache@v", "v") }, "is drained");
    it.rig.refused(Command::AddTask { processor, task: mount("cache@w", "w") }, "is drained");
    it.rig.ok(Command::AddTask { processor, task: mount("cache@v", "v") });
}

#[test]
fn a_volume_is_kept_for_the_heir_and_no_other_can_take_its_place() {
    for is_replaced in [false, true] {
        let mut it = Move::of_service("svc", 0);
        let mount = |name, volume| NewTask { kind: TaskKind::Mount, ..task(name, "mirrored", &[volume]) };
        let declare = |rig: &mut Rig, task, (name, volume)| {
            let own = rig.add(mount(name, volume)).task;
            (own, rig.send(Command::NeedMount { task, need: Need::Declared(own) }))
        };
        for name in ["v", "w"] {
            it.rig.create(NewRegion { durable: true, ..region(name, "mirrored", &[]) });
        }
        let (own, _) = declare(&mut it.rig, it.source.task, ("cache@v", "v"));
        it.order().unwrap();
        it.rig.ok(Command::EndTasks { tasks: vec![(own, TaskEnd::Exited { status: 0, cause: None })] });
        it.end_source();
        it.rig.refused(it.rig.adding(mount("thief", "v")), "is kept for cache");
        let delete = || Command::Delete { name: named("v"), durable: true };
        it.rig.refused(delete(), "is kept for cache");
        let heir = admit(&mut it.rig, it.service);
        it.rig.refused(delete(), "is kept for cache");
        let volume = if is_replaced { ("cache@w", "w") } else { ("cache@v", "v") };
        assert_eq!(declare(&mut it.rig, heir.task, volume).1.is_err(), is_replaced);
    }
}

#[test]
fn what_cannot_move_is_refused_by_name() {
    for (class, uid, why) in [("cold", 0, "`movable = true`"), ("svc", 1000, "does not run as root")] {
        let refusal = Move::of_service(class, uid).order().unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
}
