//! Controller replicas are killed, paused, given stale disks and restarted, while tenants check everything that they
//! read.

use crate::harness::{Cluster, PATIENCE, wait_for, wait_until};
use fatewire_client::{Event, Options, Task};
use fatewire_config::Config;
use fatewire_control_state::status::{PartHealth, RegionHealth, Role, TaskHealth};
use fatewire_controller::{Client, LOG_FILE, RackReport};
use fatewire_wire::command::{Command, NewRegion, QuotaChange};
use fatewire_wire::view::PartKind;
use fatewire_wire::{PAGE_SIZE, RackId};
use serde_json::json;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

const NO_MAJORITY: &str = "no controller majority";

fn open(cluster: &Cluster, name: &str, class: &str, region: &str) -> Result<Task, fatewire_client::Error> {
    let (name, class) = (Some(name.to_owned()), Some(class.to_owned()));
    Task::open(cluster.dir(), &Options { name, class, maps: vec![region.to_owned()], ..Options::default() })
}

/// A task that writes a page and reads it back, over and over, and must never see an error.
struct Tenant {
    rounds: Arc<AtomicU64>,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Tenant {
    fn start(cluster: &Cluster) -> Self {
        cluster.ok(&["region", "create", "steady", "--size", "1MiB", "--on", "r0-mem0,r0-mem1"]);
        let task = open(cluster, "bystander", "mirrored", "steady").unwrap();
        let (rounds, stop) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicBool::new(false)));
        let (count, stopped) = (rounds.clone(), stop.clone());
        let thread = std::thread::spawn(move || {
            let (mut port, region, mut found) = (task.port().unwrap(), &task.maps()[0], [0; 8]);
            while !stopped.load(Relaxed) {
                let round = count.load(Relaxed);
                let offset = round % 256 * PAGE_SIZE as u64;
                port.write(region, offset, &round.to_le_bytes()).unwrap();
                port.read(region, offset, &mut found).unwrap();
                assert_eq!(u64::from_le_bytes(found), round);
                count.fetch_add(1, Relaxed);
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        Self { rounds, stop, thread: Some(thread) }
    }

    #[track_caller]
    fn carries_on(&self) {
        let goal = self.rounds.load(Relaxed) + 50;
        wait_until("the bystander to do more", || {
            assert!(!self.thread.as_ref().unwrap().is_finished(), "the bystander has failed");
            self.rounds.load(Relaxed) >= goal
        });
    }
}

impl Drop for Tenant {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        if !std::thread::panicking() {
            self.thread.take().unwrap().join().unwrap();
        }
    }
}

fn client(cluster: &Cluster) -> Client {
    let config = Config::load(cluster.dir()).unwrap();
    Client::new(&config, &config.authority().unwrap().operator()).unwrap()
}

/// Returns a replica's report on the first rack's Raft group, or `None` if it does not answer.
fn report(cluster: &Cluster, replica: &str) -> Option<RackReport> {
    client(cluster).reports().remove(replica)?.ok()?.racks.into_iter().next()
}

/// The replicas, with the leader first.
fn replicas(cluster: &Cluster) -> Vec<String> {
    let leader = cluster.with_role(Role::Leader).name;
    let mut names = cluster.parts(PartKind::Controller);
    names.sort_by_key(|name| *name != leader);
    names
}

fn three(cluster: &Cluster) -> [String; 3] {
    replicas(cluster).try_into().unwrap()
}

fn log_of(cluster: &Cluster, replica: &str) -> PathBuf {
    let config = Config::load(cluster.dir()).unwrap();
    config.data_dir(config.part(replica).unwrap()).join(LOG_FILE)
}

/// A copy of a replica's disk as it is now.
fn back_up(cluster: &Cluster, replica: &str) -> Vec<u8> {
    cluster.pause(replica);
    let copy = std::fs::read(log_of(cluster, replica)).unwrap();
    cluster.resume(replica);
    copy
}

#[track_caller]
fn create(cluster: &Cluster, region: &str) {
    cluster.ok(&["region", "create", region, "--size", "1MiB"]);
}

/// Waits for a status that a majority has confirmed, and says whether it lists the region.
#[track_caller]
fn has_region(cluster: &Cluster, name: &str) -> bool {
    cluster.wait_for("a majority", |status| (!status.stale).then(|| status.regions.iter().any(|it| it.name == name)))
}

fn events(cluster: &Cluster, kind: &str, part: &str) -> usize {
    cluster.events().iter().filter(|event| event["event"] == kind && event["part"] == part).count()
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    BeforeTheDeath,
    BetweenHoldAndNotice,
    AfterTheNotice,
}

/// A memory blade dies under a task that shares its fate, and the leader is lost at `step`.
fn lose_the_leader(step: Step, for_good: bool) {
    let cluster = Cluster::up();
    let bystander = Tenant::start(&cluster);
    cluster.ok(&["region", "create", "frail", "--size", "1MiB", "--on", "r0-mem1,r0-mem2"]);
    let victim = open(&cluster, "victim", "process", "frail").unwrap();
    let (mut port, mut notices) = (victim.port().unwrap(), victim.events().unwrap());
    port.write(&victim.maps()[0], 0, b"kept").unwrap();
    let [leader, ..] = three(&cluster);
    let lose = || if for_good { cluster.kill(&leader) } else { cluster.pause(&leader) };

    match step {
        Step::BeforeTheDeath => lose(),
        // A paused leader receives the declaration but cannot commit it, so the switch keeps the domain held.
        Step::BetweenHoldAndNotice => cluster.pause(&leader),
        Step::AfterTheNotice => {}
    }
    cluster.kill("r0-mem2");
    if step == Step::BetweenHoldAndNotice {
        wait_until("the hold", || victim.control_page().state() != fatewire_wire::control_page::State::Open);
        lose();
    }
    let cause = wait_for("the notice", || match notices.next(Some(PATIENCE))? {
        Event::Failed(cause) => Some(cause),
        _ => None,
    });
    assert!(cause.contains("r0-mem2"), "{cause}");
    if step == Step::AfterTheNotice {
        lose();
    }
    assert!(port.write(&victim.maps()[0], 0, b"late").is_err());
    bystander.carries_on();
    cluster.wait_region("frail", RegionHealth::Healthy);

    if for_good {
        cluster.start(&leader)
    } else {
        cluster.resume(&leader)
    }
    cluster.wait_part(&leader, PartHealth::Live);
    let (reader, mut found) = (open(&cluster, "reader", "mirrored", "frail").unwrap(), [0; 4]);
    reader.port().unwrap().read(&reader.maps()[0], 0, &mut found).unwrap();
    assert_eq!(&found, b"kept");
    let declared = cluster.events().into_iter().filter(|event| event["event"] == "declared");
    let mut wanted = vec![json!(["r0-mem2", ["victim"]])];
    wanted.extend(for_good.then(|| json!([leader, []])));
    assert_eq!(declared.map(|event| json!([event["part"], event["tasks"]])).collect::<Vec<_>>(), wanted);
    bystander.carries_on();
}

#[test]
fn the_leader_dies_just_before_a_blade() {
    lose_the_leader(Step::BeforeTheDeath, true);
}

#[test]
fn the_leader_dies_between_hold_and_notice() {
    lose_the_leader(Step::BetweenHoldAndNotice, true);
}

#[test]
fn the_leader_is_paused_between_hold_and_notice() {
    lose_the_leader(Step::BetweenHoldAndNotice, false);
}

#[test]
fn the_leader_dies_after_the_notice() {
    lose_the_leader(Step::AfterTheNotice, true);
}

#[test]
fn a_minority_refuses_new_things_and_recoveries_while_tasks_carry_on() {
    let cluster = Cluster::up();
    let tenant = Tenant::start(&cluster);
    cluster.ok(&["region", "create", "other", "--size", "1MiB", "--on", "r0-mem2,r0-mem3"]);
    let [_, second, third] = three(&cluster);
    cluster.kill(&second);
    cluster.pause(&third);
    wait_until("the status to be marked stale", || cluster.status().stale);

    cluster.run(&["region", "create", "refused", "--size", "1MiB"]).refused(NO_MAJORITY);
    let refusal = open(&cluster, "late", "mirrored", "steady").err().unwrap().to_string();
    assert!(refusal.contains(NO_MAJORITY), "{refusal}");
    cluster.kill("r0-mem3");
    cluster.wait_part("r0-mem3", PartHealth::Suspect);
    tenant.carries_on();
    let status = cluster.status();
    assert!(status.stale && status.regions.iter().any(|it| it.name == "other" && it.blades.len() == 2), "{status:?}");
    assert_eq!(events(&cluster, "declared", "r0-mem3"), 0);

    cluster.resume(&third);
    cluster.wait_part("r0-mem3", PartHealth::Dead);
    cluster.wait_region("other", RegionHealth::Healthy);
    assert!(!has_region(&cluster, "refused"));
    tenant.carries_on();
}

#[test]
fn no_switch_takes_over_without_a_majority() {
    let cluster = Cluster::up();
    let tenant = Tenant::start(&cluster);
    let (active, standby) = (cluster.with_role(Role::Active).name, cluster.with_role(Role::Standby).name);
    let [_, second, third] = three(&cluster);
    cluster.kill_all(&[&second, &third]);
    cluster.kill(&active);
    cluster.run(&["region", "create", "refused", "--size", "1MiB"]).refused(NO_MAJORITY);
    assert_eq!(cluster.part(&standby).role, Some(Role::Standby));

    cluster.ok(&["start", &second, &third]);
    wait_until("the takeover", || cluster.with_role(Role::Active).name == standby);
    tenant.carries_on();
}

/// Two replicas commit a region, and then one of them loses that entry. That replica must not form a majority with the
/// third, which never had the entry.
fn forget(old_copy: bool) {
    let cluster = Cluster::up();
    let [intact, forgetful, absent] = three(&cluster);
    let copy = back_up(&cluster, &forgetful);
    cluster.kill(&absent);
    create(&cluster, "promised");
    cluster.kill(&forgetful);
    let log = log_of(&cluster, &forgetful);
    if old_copy { std::fs::write(log, copy) } else { std::fs::remove_dir_all(log.parent().unwrap()) }.unwrap();
    cluster.pause(&intact);
    cluster.ok(&["start", &forgetful, &absent, "--no-wait"]);

    let advice = format!("fatewire controller replace {intact} --force");
    wait_until("both to ask for the intact replica", || {
        [&forgetful, &absent]
            .iter()
            .all(|it| report(&cluster, it).and_then(|it| it.trouble).is_some_and(|why| why.contains(&advice)))
    });
    cluster.run(&["region", "create", "promised", "--size", "2MiB"]).refused(&advice);
    let status = cluster.status();
    assert!(status.stale && status.parts.iter().all(|part| part.state != PartHealth::Live), "{status:?}");

    cluster.resume(&intact);
    cluster.wait_part(&forgetful, PartHealth::Live);
    cluster.wait_part(&absent, PartHealth::Live);
    cluster.kill(&intact);
    assert!(has_region(&cluster, "promised"));
}

#[test]
fn a_replica_with_a_wiped_disk_does_not_vote_until_it_has_caught_up() {
    forget(false);
}

#[test]
fn a_replica_with_an_old_disk_does_not_vote_until_it_has_caught_up() {
    forget(true);
}

#[test]
fn in_a_cold_start_the_best_log_wins_over_two_old_ones() {
    let cluster = Cluster::up();
    let tenant = Tenant::start(&cluster);
    let names = three(&cluster);
    let copies = names[1..].iter().map(|name| (log_of(&cluster, name), back_up(&cluster, name))).collect::<Vec<_>>();
    // With one follower gone, nothing commits before the leader's own disk has it.
    cluster.kill(&names[2]);
    create(&cluster, "latest");
    cluster.kill_all(&names[..2]);
    tenant.carries_on();
    for (log, copy) in copies {
        std::fs::write(log, copy).unwrap();
    }
    cluster.ok(&["start", &names[1], &names[2], "--no-wait"]);
    cluster.run(&["region", "create", "latest", "--size", "2MiB"]).refused(NO_MAJORITY);
    cluster.ok(&["up", "--detach"]);
    assert!(has_region(&cluster, "latest"));
    tenant.carries_on();
}

#[test]
fn five_replicas_ride_out_a_death_and_a_wiped_restart() {
    let cluster = Cluster::up_with(&["--controllers", "5"]);
    create(&cluster, "before");
    let names = replicas(&cluster);
    cluster.kill_all(&names[..2]);
    std::fs::remove_file(log_of(&cluster, &names[1])).unwrap();
    cluster.start(&names[1]);
    cluster.kill(&names[2]);
    create(&cluster, "after");
    assert!(has_region(&cluster, "before"));
}

#[test]
fn a_replica_whose_log_lacks_its_first_bytes_comes_back_by_itself() {
    let cluster = Cluster::up();
    let [first, second, _] = three(&cluster);
    cluster.kill(&second);
    let mut log = std::fs::read(log_of(&cluster, &second)).unwrap();
    log[..9].fill(0);
    std::fs::write(log_of(&cluster, &second), log).unwrap();
    cluster.start(&second);
    wait_until("it to catch up", || report(&cluster, &second).is_some_and(|report| report.caught_up));
    cluster.kill(&first);
    create(&cluster, "after");
}

#[test]
fn a_damaged_log_stops_its_replica_and_replace_brings_it_back() {
    let cluster = Cluster::up();
    let tenant = Tenant::start(&cluster);
    let [first, second, _] = three(&cluster);
    let epoch = cluster.part(&second).epoch;
    cluster.kill(&second);
    std::fs::write(log_of(&cluster, &second), "not a log").unwrap();
    cluster.run(&["start", &second]).refused(&format!("fatewire controller replace {second}"));
    cluster.run(&["controller", "replace", &first]).refused("--force");
    cluster.run(&["controller", "replace", "r0-mem0"]).refused("not a controller replica");
    cluster.run(&["controller", "replace", &second, "--tenant", "guest"]).refused("only the operator");

    cluster.ok(&["controller", "replace", &second]);
    assert!(cluster.wait_part(&second, PartHealth::Live).epoch > epoch);
    cluster.kill(&first);
    create(&cluster, "after");
    tenant.carries_on();
}

/// Copies of two replicas' disks, which hold all that has been committed so far.
fn back_up_followers(cluster: &Cluster) -> Vec<(String, Vec<u8>)> {
    let [leader, second, third] = three(cluster);
    // After two more commits, a replica that has applied the last of them has flushed every earlier entry to its disk.
    for name in ["filler-1", "filler-2"] {
        create(cluster, name);
        let applied = report(cluster, &leader).unwrap().applied;
        wait_until("the followers to apply it", || {
            [&second, &third].iter().all(|it| report(cluster, it).unwrap().applied >= applied)
        });
    }
    [second, third].map(|name| (name.clone(), back_up(cluster, &name))).into()
}

/// Kills every replica, restarts two of them from the old disks in `copies`, and returns the name of the one that stays
/// down.
fn lose_the_tail(cluster: &Cluster, copies: Vec<(String, Vec<u8>)>) -> String {
    let mut names = replicas(cluster);
    cluster.kill_all(&names);
    for (name, copy) in copies {
        std::fs::write(log_of(cluster, &name), copy).unwrap();
        cluster.ok(&["start", &name, "--no-wait"]);
        wait_until("it to run", || report(cluster, &name).is_some());
        names.retain(|other| *other != name);
    }
    names.remove(0)
}

#[test]
fn after_a_forced_recovery_that_loses_commands_numbers_still_only_rise() {
    let cluster = Cluster::up();
    create(&cluster, "old");
    let copies = back_up_followers(&cluster);
    create(&cluster, "lost");
    let orphan = open(&cluster, "orphan", "mirrored", "lost").unwrap();
    orphan.port().unwrap().write(&orphan.maps()[0], 0, b"secret").unwrap();
    let version = cluster.status().racks[0].version;
    let lost = lose_the_tail(&cluster, copies);

    cluster.run(&["controller", "replace", &lost]).refused("would be lost");
    let forced = cluster.run(&["controller", "replace", &lost, "--force"]);
    assert!(forced.stderr.contains("are lost"), "{forced:?}");
    forced.ok();
    cluster.accept_loss();
    assert!(has_region(&cluster, "old") && !has_region(&cluster, "lost"));
    assert!(cluster.status().racks[0].version > version);
    create(&cluster, "new");
    let (fresh, mut found) = (open(&cluster, "fresh", "mirrored", "new").unwrap(), [1; 6]);
    assert!(fresh.admission().task > orphan.admission().task && fresh.maps()[0].region > orphan.maps()[0].region);
    fresh.port().unwrap().read(&fresh.maps()[0], 0, &mut found).unwrap();
    assert_eq!(found, [0; 6]);
    assert!(orphan.port().and_then(|mut port| port.write(&orphan.maps()[0], 0, b"late")).is_err());
}

#[test]
fn a_replica_that_ran_through_a_forced_recovery_gives_up_its_state() {
    let cluster = Cluster::up();
    let [leader, second, third] = three(&cluster);
    let copies = back_up_followers(&cluster);
    create(&cluster, "lost");
    cluster.pause(&leader);
    cluster.kill_all(&[&second, &third]);
    for (name, copy) in copies {
        std::fs::write(log_of(&cluster, &name), copy).unwrap();
    }
    cluster.ok(&["start", &second, &third, "--no-wait"]);
    wait_until("them to run", || [&second, &third].iter().all(|it| report(&cluster, it).is_some()));
    client(&cluster).abandon(&leader).unwrap();
    assert!(!has_region(&cluster, "lost"));
    cluster.accept_loss();
    create(&cluster, "new");

    cluster.resume(&leader);
    cluster.ok(&["drain", &second]);
    cluster.ok(&["drain", &third]);
    wait_until("it to lead again", || {
        cluster.status().parts.iter().any(|it| it.name == leader && it.role == Some(Role::Leader))
    });
    cluster.run(&["region", "create", "new", "--size", "1MiB"]).refused("new");
    create(&cluster, "lost");
}

#[test]
fn a_rack_serves_again_after_a_forced_recovery_forgets_deaths_and_a_takeover() {
    let cluster = Cluster::up();
    cluster.ok(&["region", "create", "kept", "--size", "1MiB", "--on", "r0-mem0,r0-mem1"]);
    let writer = open(&cluster, "writer", "mirrored", "kept").unwrap();
    let mut port = writer.port().unwrap();
    port.write(&writer.maps()[0], 0, b"old").unwrap();
    let copies = back_up_followers(&cluster);
    let active = cluster.with_role(Role::Active).name;
    for part in ["r0-mem1", &active, "r0-disk0"] {
        cluster.kill(part);
        cluster.start(part);
        cluster.wait_region("kept", RegionHealth::Healthy);
    }
    port.write(&writer.maps()[0], 0, b"new").unwrap();
    let lost = lose_the_tail(&cluster, copies);
    cluster.ok(&["controller", "replace", &lost, "--force"]);
    cluster.accept_loss();

    cluster.wait_for("every part to be live in its present process", |status| {
        status
            .parts
            .iter()
            .all(|it| it.state == PartHealth::Live && cluster.pid(&it.name) == Some(it.pid))
            .then_some(())
    });
    // The copy that is left names the mirror that the log has forgotten, and that one answers.
    cluster.wait_region("kept", RegionHealth::Tainted);
    cluster.ok(&["region", "untaint", "kept"]);
    cluster.wait_region("kept", RegionHealth::Healthy);
    let (reader, mut found) = (open(&cluster, "reader", "mirrored", "kept").unwrap(), [0; 3]);
    reader.port().unwrap().read(&reader.maps()[0], 0, &mut found).unwrap();
    assert_eq!(&found, b"new");
    cluster.ok(&["scrub"]);
}

#[test]
fn a_compacted_log_refills_a_follower_and_survives_a_cold_start() {
    let cluster = Cluster::up();
    let tenant = Tenant::start(&cluster);
    let [leader, _, laggard] = three(&cluster);
    let behind = report(&cluster, &laggard).unwrap().applied;
    cluster.pause(&laggard);
    std::thread::scope(|scope| {
        for _ in 0..32 {
            let mut client = client(&cluster);
            scope.spawn(move || {
                for tasks in 0..200 {
                    let change = QuotaChange { tasks: Some(Some(tasks)), ..QuotaChange::default() };
                    client.propose(RackId(0), Command::ChangeQuota { tenant: "churn".into(), change }).unwrap();
                }
            });
        }
    });
    create(&cluster, "after");
    wait_until("the leader to compact", || report(&cluster, &leader).unwrap().compacted > behind + 1000);
    let goal = report(&cluster, &leader).unwrap().applied;
    cluster.resume(&laggard);
    wait_until("the laggard to catch up", || report(&cluster, &laggard).is_some_and(|it| it.applied >= goal));
    assert!(report(&cluster, &laggard).unwrap().compacted > behind);

    // Only the replica that took a snapshot in place of the entries keeps its disk.
    let names = three(&cluster);
    cluster.kill_all(&names);
    for it in names.iter().filter(|it| **it != laggard) {
        std::fs::remove_file(log_of(&cluster, it)).unwrap();
    }
    cluster.ok(&["start", &names[0], &names[1], &names[2], "--no-wait"]);
    let says_so = |it: RackReport| it.trouble.is_some_and(|why| why.contains("have empty disks"));
    wait_until("the replicas to meet", || report(&cluster, &laggard).is_some_and(says_so));
    cluster.ok(&["controller", "replace", names.iter().find(|it| **it != laggard).unwrap(), "--force"]);
    assert!(has_region(&cluster, "steady") && has_region(&cluster, "after"));
    tenant.carries_on();
}

#[test]
fn a_drained_leader_hands_over_to_a_replica_that_is_not_drained() {
    let cluster = Cluster::up();
    let [leader, second, third] = three(&cluster);
    cluster.ok(&["drain", &second]);
    cluster.ok(&["drain", &leader]);
    assert_eq!(cluster.with_role(Role::Leader).name, third);
    create(&cluster, "after");
}

#[test]
fn a_tenants_oversized_command_never_reaches_the_log() {
    let cluster = Cluster::up();
    let name = "n".repeat(5000);
    let config = Config::load(cluster.dir()).unwrap();
    let mut tenant = Client::new(&config, &config.authority().unwrap().tenant("default")).unwrap();
    let refusal = tenant.propose(RackId(0), Command::Create(NewRegion::new(&name, 1))).unwrap_err();
    assert!(refusal.to_string().contains("over 4096 bytes"), "{refusal}");
    create(&cluster, "short");
    let log = back_up(&cluster, &three(&cluster)[0]);
    assert!(!log.windows(100).any(|bytes| *bytes == name.as_bytes()[..100]));
}

#[test]
fn a_single_replica_serves_and_restarts() {
    let cluster = Cluster::up_with(&["--controllers", "1"]);
    let tenant = Tenant::start(&cluster);
    cluster.kill("ctl0");
    cluster.run(&["region", "create", "refused", "--size", "1MiB"]).refused("ctl0 is not running");
    cluster.run(&["controller", "replace", "ctl0", "--force"]).refused("nothing to catch up from");
    tenant.carries_on();
    cluster.start("ctl0");
    cluster.wait_task("bystander", |task| task.state == TaskHealth::Running);
    create(&cluster, "after");
}

#[test]
fn a_rack_is_added_to_running_replicas() {
    let cluster = Cluster::up();
    let tenant = Tenant::start(&cluster);
    let pids = ["ctl0", "ctl1", "ctl2"].map(|name| cluster.pid(name));
    cluster.ok(&["up", "--racks", "2", "--detach"]);
    cluster.ok(&["region", "create", "far", "--size", "1MiB", "--rack", "1"]);
    assert_eq!(cluster.wait_region("far", RegionHealth::Healthy).rack, RackId(1));
    assert_eq!(["ctl0", "ctl1", "ctl2"].map(|name| cluster.pid(name)), pids);
    tenant.carries_on();
}
