//! Tests the step that puts a restore's volumes in place, and what a backup can tell about the log.

use crate::rig::*;
use fatewire_control_state::Rack;
use fatewire_control_state::inventory::Inventory;
use fatewire_control_state::query::{Answer, Query};
use fatewire_wire::command::*;
use fatewire_wire::restore::{BACKUP_TENANT, Past, Record, Staged, staged_in};
use fatewire_wire::service::{Account, Ending, NewService};
use fatewire_wire::*;

fn volume(rig: &mut Rig, name: RegionName) {
    rig.create(NewRegion { name, durable: true, ..region("", "mirrored", &[]) });
}

fn working(name: &str) -> RegionName {
    RegionName { tenant: BACKUP_TENANT.into(), name: name.into() }
}

fn stage(rig: &mut Rig, name: &str) -> Staged {
    let working_name = format!("{}{}", staged_in(rig.rack.view().era.id), rig.rack.view().last_id);
    volume(rig, working(&working_name));
    Staged { working_name, name: named(name), is_read_only: false }
}

fn inventory(rack: &Rack) -> Inventory {
    let Answer::Inventory(Some(it)) = rack.query(&Identity::Operator, Query::Inventory) else { panic!() };
    *it
}

fn cold_start(rig: &mut Rig, era: u64) {
    let update = rig.rack.begin_era(era, EraId(era));
    rig.follower.apply(&update);
    rig.ok(Command::Proceed { accepts_loss: None });
}

#[test]
fn all_volumes_are_put_in_place_or_none() {
    let mut rig = Rig::new();
    volume(&mut rig, named("a"));
    volume(&mut rig, named("b"));
    let volumes = ["a", "a@replaced-1", "b"].map(|name| stage(&mut rig, name)).to_vec();
    let record = Record::finished("backup".into());
    let put_back = |volumes| Command::PutBack { volumes, record: record.clone() };
    let user = rig.add(task("user", "mirrored", &["b"]));
    rig.refused(put_back(volumes.clone()), "is mapped");
    rig.ok(Command::Unmap { task: user.task, mapping: user.maps[0].mapping });
    rig.refused(put_back(vec![volumes[0].clone(); 2]), "once");
    rig.ok(put_back(volumes));

    let names: Vec<_> = inventory(&rig.rack).volumes.into_iter().map(|(it, _)| it.name).collect();
    assert_eq!(names, ["a@replaced-2", "b@replaced-1", "a", "a@replaced-1", "b"].map(named));
    assert!(rig.rack.view().groups.values().all(|row| row.tenant == TenantId::of(DEFAULT_TENANT)));
    assert!(Rack::decode(&rig.rack.encode()).unwrap() == rig.rack, "the index follows the new owner");
}

#[test]
fn a_working_volume_from_before_a_cold_start_is_not_erased() {
    let mut rig = Rig::new();
    let earlier = stage(&mut rig, "a");
    cold_start(&mut rig, 1);
    for (staged, tombstones) in [(earlier, 0), (stage(&mut rig, "a"), 1)] {
        rig.ok(Command::Delete { name: working(&staged.working_name), durable: true });
        assert_eq!(rig.rack.view().tombstones.len(), tombstones);
    }
}

#[test]
fn a_log_follows_on_from_a_backup_unless_it_has_gone_back() {
    let mut rig = Rig::new();
    cold_start(&mut rig, 1);
    let mut early = Rig::around(rig.rack.clone());
    cold_start(&mut rig, 2);
    let mut same_era = Rig::around(rig.rack.clone());
    volume(&mut rig, named("v"));
    let saved = inventory(&rig.rack);
    for era in 3..30 {
        assert_eq!(inventory(&rig.rack).follows_on(&saved), Some(true));
        cold_start(&mut rig, era);
    }
    for era in 30..60 {
        for old in [&mut early, &mut same_era] {
            cold_start(old, era);
            assert_eq!(inventory(&old.rack).follows_on(&saved), Some(false));
        }
    }
}

#[test]
fn a_restore_starts_a_job_once_even_if_its_repeat_has_read_an_older_record() {
    let mut rig = Rig::new();
    let services = [(DEFAULT_TENANT.to_owned(), "job".to_owned())].into();
    let record = Record { origin: "backup".into(), services, has_ended: false, is_filling: false };
    let put_back = Command::PutBack { volumes: Vec::new(), record };
    let start = Command::RestoreService {
        via: "p0".into(),
        caller: Account { uid: 1000, gid: 1000, groups: Vec::new() },
        service: Box::new(NewService { name: Some("job".into()), tenant: DEFAULT_TENANT.into(), ..Default::default() }),
        past: Default::default(),
    };
    rig.ok(put_back.clone());
    let Reply::Placed(placed) = rig.ok(start.clone()) else { panic!("it was not placed") };
    rig.ok(Command::EndAttempts(vec![(placed.service, 0, Ending::Finished)]));
    rig.ok(put_back);
    assert!(matches!(rig.send(start), Err(Refusal::Stale(_))));
}

fn write_record(rig: &mut Rig, origin: &str, service: &str, is_filling: bool) {
    let services = [(DEFAULT_TENANT.to_owned(), service.to_owned())].into();
    let record = Record { origin: origin.into(), services, has_ended: false, is_filling };
    rig.ok(Command::PutBack { volumes: Vec::new(), record });
}

fn start(origin: &str, name: &str) -> Command {
    Command::RestoreService {
        via: "p0".into(),
        caller: Account { uid: 1000, gid: 1000, groups: Vec::new() },
        service: Box::new(NewService { name: Some(name.into()), tenant: DEFAULT_TENANT.into(), ..Default::default() }),
        past: Past { restore: Some(origin.into()), ..Past::default() },
    }
}

#[test]
fn a_service_that_has_never_run_returns_to_the_record_of_its_own_restore() {
    for (ending, is_tried_again) in [(Ending::Unstarted, true), (Ending::Failed, true), (Ending::Finished, false)] {
        let mut rig = Rig::new();
        write_record(&mut rig, "monday", "job", false);
        write_record(&mut rig, "tuesday", "other", false);
        let Reply::Placed(placed) = rig.ok(start("monday", "job")) else { panic!("it was not placed") };
        rig.ok(Command::EndAttempts(vec![(placed.service, 0, ending)]));
        assert!(matches!(rig.send(start("tuesday", "job")), Err(Refusal::Stale(_))));
        rig.refused(start("sunday", "job"), "no record");
        assert_eq!(rig.send(start("monday", "job")).is_ok(), is_tried_again, "{ending:?}");
    }
}

#[test]
fn a_service_that_is_stopped_to_make_way_for_volumes_stays_in_the_record() {
    let mut rig = Rig::new();
    write_record(&mut rig, "sunday", "web", false);
    rig.ok(start("sunday", "web"));
    write_record(&mut rig, "monday", "web", true);
    rig.ok(Command::RemoveService { tenant: DEFAULT_TENANT.into(), name: "web".into() });
    write_record(&mut rig, "monday", "web", false);
    rig.ok(start("monday", "web"));
}

#[test]
fn only_finished_records_are_forgotten() {
    let mut rig = Rig::new();
    write_record(&mut rig, "first", "web", true);
    for nth in 0..300 {
        rig.ok(Command::PutBack { volumes: Vec::new(), record: Record::finished(nth.to_string()) });
    }
    let origins = Vec::from_iter(inventory(&rig.rack).restores.into_iter().map(|it| it.origin));
    assert_eq!((origins.len(), &*origins[0], &*origins[1]), (257, "first", "44"));
}
