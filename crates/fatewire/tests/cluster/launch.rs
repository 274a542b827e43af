//! Starting, growing and stopping clusters.

mod handover;
mod refused_calls;

use crate::harness::{Background, Cluster, FATEWIRE, output, process_state, signal, wait_for, wait_until};
use fatewire_client::{Options, Task};
use fatewire_config::Config;
use fatewire_control_state::status::{PartHealth, RegionHealth, TaskHealth};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::Command;

pub const NOBODY: u32 = 65534;

fn open(cluster: &Cluster, options: Options, map: &str) -> Task {
    Task::open(cluster.dir(), &Options { maps: vec![map.into()], ..options }).unwrap()
}

fn write(cluster: &Cluster, name: &str, data: &[u8]) {
    let task = open(cluster, Options::default(), name);
    let mut port = task.port().unwrap();
    port.write(&task.maps()[0], 0, data).and_then(|()| port.flush(&task.maps()[0])).unwrap();
    task.close(0).unwrap();
}

fn read(cluster: &Cluster, name: &str, length: usize) -> Vec<u8> {
    let (task, mut data) = (open(cluster, Options::default(), name), vec![0; length]);
    task.port().unwrap().read(&task.maps()[0], 0, &mut data).unwrap();
    task.close(0).unwrap();
    data
}

/// A copy of the binary for an ordinary user, who may be unable to reach the checkout.
pub fn as_nobody(cluster: &Cluster, args: &[&str]) -> Command {
    let copy = cluster.scratch("fatewire");
    if !copy.exists() {
        output(Command::new("install").arg(FATEWIRE).arg(&copy)).ok();
    }
    let mut command = cluster.program(copy);
    command.args(args).uid(NOBODY).gid(NOBODY).env_remove("TMPDIR");
    command
}

#[test]
fn each_mistake_gets_one_line_and_leaves_no_folder() {
    let cluster = Cluster::unstarted("cluster");
    for (args, says) in [
        (&["up", "--memroy", "3"][..], "--memory"),
        (&["up", "--processors", "0"], "not in 1..=256"),
        (&["up", "--blade-size", "lots"], "256MiB"),
        (&["up", "--blade-size", "1"], "at least 1MiB"),
        (&["up", "--rack", "3"], "there is no rack 3"),
        (&["up", "--topology", "nowhere.toml", "--host", "a"], "cannot read"),
        (&["up", "--topology", "nowhere.toml"], "--host"),
        (&["up", "--topology", "nowhere.toml", "--host", "a", "--memory", "2"], "cannot be used with"),
        (&["start", "r0-mem0"], "fatewire up"),
        (&["credentials"], "--topology FILE"),
    ] {
        cluster.run(args).refused(says);
    }
    assert!(cluster.ok(&["down"]).contains("nothing runs"));
    assert!(!cluster.dir().exists());
}

#[test]
fn down_leaves_no_process_and_up_brings_volumes_back_on_new_ports() {
    let cluster = Cluster::unstarted(&format!("{}/a b", "deep".repeat(40)));
    cluster.ok(&["up", "--detach"]);
    cluster.ok(&["volume", "create", "disk", "--size", "1MiB"]);
    cluster.ok(&["region", "create", "memory", "--size", "1MiB"]);
    write(&cluster, "disk", b"kept");
    write(&cluster, "memory", b"lost");
    cluster.ok(&["export", "disk", "--name", "export"]);
    cluster.ok(&["run", "--detach", "--name", "service", "--local", "16MiB", "--", "sleep", "1000"]);
    let tasks = ["export", "service"].map(|name| cluster.wait_task(name, |task| task.pid.is_some()).pid.unwrap());
    let pids: Vec<_> = cluster.status().parts.iter().map(|part| part.pid).chain(tasks).collect();
    cluster.pause("r0-mem3");

    assert_eq!(cluster.json::<Value>(&["down"]), json!({ "stopped": 16 }));
    assert_eq!(pids.into_iter().filter(|&pid| process_state(pid).is_some()).count(), 0);
    cluster.run(&["status"]).refused("fatewire up");

    let before = Config::load(cluster.dir()).unwrap();
    let addresses = before.parts.iter().flat_map(|part| part.http.map(|http| [part.bind, http])).flatten();
    let _squatters: Vec<_> = addresses.map(TcpListener::bind).collect();
    cluster.ok(&["up", "--detach"]);
    assert_eq!(read(&cluster, "disk", 4), b"kept");
    cluster.wait_region("memory", RegionHealth::Lost);
}

#[test]
fn a_part_that_cannot_start_does_not_keep_the_others_down() {
    let cluster = Cluster::up();
    cluster.ok(&["volume", "create", "disk", "--size", "1MiB"]);
    write(&cluster, "disk", b"kept");
    let folders = ["r0-mem0", "ctl2"].map(|name| cluster.part(name).data_dir);
    let spoil = |folder: &str| std::fs::remove_dir_all(folder).and_then(|()| std::fs::write(folder, "")).unwrap();

    cluster.ok(&["down"]);
    spoil(&folders[0]);
    let up = cluster.run(&["up", "--detach", "--json"]);
    assert!(up.stderr.contains("r0-mem0 stopped: cannot make"), "{up:?}");
    assert_eq!(serde_json::from_str::<Value>(&up.ok()).unwrap()["failed"], json!(["r0-mem0"]));
    assert_eq!(read(&cluster, "disk", 4), b"kept");

    // A cold start needs either every replica or the operator's `controller replace`, and the other replicas must be
    // running to receive that command.
    cluster.ok(&["down"]);
    spoil(&folders[1]);
    let up = cluster.run(&["up", "--detach"]);
    assert!(!up.status.success() && up.stderr.lines().last().unwrap().contains("ctl2"), "{up:?}");
    std::fs::remove_file(&folders[1]).unwrap();
    cluster.ok(&["controller", "replace", "ctl2", "--force"]);
    cluster.ok(&["up", "--detach"]);
    assert_eq!(read(&cluster, "disk", 4), b"kept");
}

#[test]
fn a_part_runs_once_even_if_its_folder_is_wiped() {
    let cluster = Cluster::up();
    let before = cluster.part("r0-mem0");
    std::fs::remove_dir_all(&before.data_dir).unwrap();
    cluster.run(&["start", "r0-mem0"]).refused("already running");
    cluster.run(&["part", "r0-mem0"]).refused("already running");
    cluster.run(&["start", "r0-mem9"]).refused("no part named");
    assert_eq!(cluster.json::<Value>(&["up", "--detach"])["started"], json!([]));

    cluster.kill("r0-mem0");
    cluster.ok(&["start", "r0-mem0"]);
    let after = cluster.wait_part("r0-mem0", PartHealth::Live);
    assert!(after.epoch > before.epoch && Some(after.pid) == cluster.pid("r0-mem0"));
}

#[test]
fn a_part_can_be_started_the_moment_that_it_is_signalled_and_a_dead_one_shows_no_pid() {
    let cluster = Cluster::up();
    // The processor outlives SIGTERM for as long as this program takes to leave.
    let script = "trap 'sleep 0.3; exit' TERM; echo ready; while :; do sleep 0.01; done";
    let program = cluster.spawn(&["run", "--local", "8M", "--on", "r0-proc0", "--", "sh", "-c", script]);
    wait_until("the program to run", || !program.stdout().is_empty());
    for (part, how) in [("r0-proc0", Signal::TERM), ("r0-mem0", Signal::KILL), ("ctl0", Signal::KILL)] {
        signal(cluster.pid(part).unwrap(), how);
        cluster.start(part);
    }

    for part in ["r0-mem1", "ctl1"] {
        cluster.kill(part);
        cluster.wait_part(part, PartHealth::Dead);
        let status: Value = cluster.json(&["status"]);
        assert_eq!(
            status["parts"].as_array().unwrap().iter().find(|it| it["name"] == part).unwrap()["pid"],
            Value::Null
        );
    }
}

#[test]
fn a_damaged_description_is_never_replaced_and_does_not_block_down() {
    let cluster = Cluster::up();
    let path = cluster.dir().join("cluster.json");
    let good = std::fs::read_to_string(&path).unwrap();
    for (text, says) in
        [(&good[..100], "is damaged"), (&good.replace("\"format\": 1", "\"format\": 9"), "has format 9")]
    {
        std::fs::write(&path, text).unwrap();
        cluster.run(&["up", "--detach"]).refused(says);
    }
    std::fs::remove_file(&path).unwrap();
    cluster.run(&["up", "--detach"]).refused("no cluster.json");
    assert_eq!(cluster.json::<Value>(&["down"]), json!({ "stopped": 16 }));
}

#[test]
fn a_foreground_up_ends_with_its_cluster() {
    let cluster = Cluster::unstarted("cluster");
    let install = || output(cluster.program("install").args([FATEWIRE, "fatewire"])).ok();
    install();
    for interrupt in [true, false] {
        let up = Background::spawn(cluster.program(cluster.scratch("fatewire")).args(["up", "--respawn"]));
        wait_until("the cluster to serve", || up.stdout().contains("serving"));
        // Replace the binary under the running `up`, as an upgrade would.
        install();
        let first = cluster.pid("r0-mem0").unwrap();
        signal(first, Signal::KILL);
        wait_for("the blade to be started again", || cluster.pid("r0-mem0").filter(|&pid| pid != first));
        match interrupt {
            true => signal(up.pid(), Signal::INT),
            false => drop(cluster.ok(&["down"])),
        }
        let ended = up.finish();
        assert!(ended.status.success() && ended.stderr.contains("r0-mem0 stopped (signal 9)"), "{ended:?}");
        assert!(cluster.ok(&["down"]).contains("nothing runs"));
    }
}

#[test]
fn a_service_says_when_it_serves_and_starts_every_part_itself() {
    let cluster = Cluster::unstarted("cluster");
    let manager = std::os::unix::net::UnixDatagram::bind(cluster.scratch("notify")).unwrap();
    manager.set_nonblocking(true).unwrap();
    let up = Background::spawn(cluster.command(&["up", "--respawn"]).env("NOTIFY_SOCKET", cluster.scratch("notify")));
    let mut message = [0; 64];
    let length = wait_for("word that it serves", || manager.recv(&mut message).ok());
    assert!(message[..length].starts_with(b"READY=1") && cluster.status().racks[0].serving);

    cluster.ok(&["restart", "r0-mem0"]);
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid("r0-mem0").unwrap())).unwrap();
    assert!(status.contains(&format!("PPid:\t{}\n", up.pid())), "{status}");

    // `up` must keep running even when all of its parts are dead. Only `down` ends it.
    let names: Vec<_> = cluster.status().parts.into_iter().map(|part| part.name).collect();
    signal(up.pid(), Signal::STOP);
    wait_until("the service to stand still", || process_state(up.pid()) == Some('T'));
    cluster.kill_all(&names);
    signal(up.pid(), Signal::CONT);
    wait_until("every part to be started again", || names.iter().all(|name| cluster.pid(name).is_some()));
    cluster.ok(&["down"]);
    assert!(up.finish().status.success());
}

#[test]
fn blades_and_racks_join_a_running_cluster() {
    let cluster = Cluster::up_with(&["--memory", "2", "--storage", "0", "--blade-size", "64MiB"]);
    let create = ["region", "create", "big", "--size", "1GiB"];
    assert!(!cluster.run(&create).status.success());
    let first = cluster.pid("r0-mem0");
    cluster.ok(&["up", "--detach", "--memory", "5", "--blade-size", "4GiB"]);
    cluster.ok(&create);
    write(&cluster, "big", b"roomy");

    cluster.ok(&["up", "--detach", "--racks", "2"]);
    cluster.ok(&["run", "--rack", "1", "--name", "far", "--local", "16MiB", "--", "true"]);
    assert!(cluster.wait_task("far", |_| true).processor.starts_with("r1-"));
    assert_eq!((cluster.pid("r0-mem0"), read(&cluster, "big", 5)), (first, b"roomy".to_vec()));

    cluster.ok(&["remove", "r1-mem4"]);
    assert_eq!(cluster.json::<Value>(&["up", "--detach", "--memory", "5"])["started"], json!(["r1-mem5"]));
}

#[test]
fn a_rolling_restart_under_load_ends_only_the_tasks_of_restarted_processors() {
    let cluster = Cluster::up_with(&["--processors", "2", "--memory", "3"]);
    // This class dies with any copy, and these regions have no second one, so only draining can spare them.
    cluster.ok(&["region", "create", "single", "--size", "4MiB", "--fate", "unmirrored"]);
    cluster.ok(&["volume", "create", "disk", "--size", "4MiB"]);
    let (class, on) = (Some("process".to_owned()), Some("r0-proc0".to_owned()));
    let task = open(&cluster, Options { class, on, ..Options::default() }, "single");
    let maps = [task.maps()[0].clone(), task.map("disk").unwrap()];
    cluster.ok(&["export", "disk", "--name", "ends", "--on", "r0-proc1"]);
    let before = cluster.status().parts;

    let others = before.iter().map(|part| part.name.as_str()).filter(|name| *name != "r0-proc0");
    let mut restart = cluster.spawn(&["restart", "--end-tasks"].into_iter().chain(others).collect::<Vec<_>>());
    let (mut port, mut held) = (task.port().unwrap(), [0_u64; 1024]);
    for round in (1..).take_while(|_| restart.is_running()) {
        let (page, mut got) = (round * 7 % held.len(), [0; 8]);
        let (map, offset) = (&maps[page % 2], page as u64 * 4096);
        port.read(map, offset, &mut got).unwrap();
        assert_eq!(u64::from_le_bytes(got), std::mem::replace(&mut held[page], round as u64));
        port.write(map, offset, &held[page].to_le_bytes()).unwrap();
    }
    restart.finish().ok();

    let after = cluster.status();
    for (old, new) in before.iter().zip(&after.parts) {
        let as_expected =
            new.state == PartHealth::Live && !new.drained && (old.pid == new.pid) == (old.name == "r0-proc0");
        assert!(old.name == new.name && as_expected, "{new:?}");
    }
    // No copy may be missing right after the restart. This counts copies and not health, because a volume stays
    // unavailable while a slow disk reopens it.
    let copies: Vec<_> = after.regions.iter().chain(&after.volumes).map(|region| region.blades.len()).collect();
    assert_eq!((copies, after.racks[0].degraded_groups, after.racks[0].rebuilding_groups), (vec![1, 2], 0, 0));
    assert_eq!(after.regions[0].state, RegionHealth::Healthy);
    cluster.wait_region("disk", RegionHealth::Healthy);
    assert_eq!(cluster.wait_task("ends", |_| true).state, TaskHealth::Exited);
    task.close(0).unwrap();
    cluster.ok(&["scrub"]);
}

#[test]
fn a_restart_that_would_cost_data_is_refused() {
    let cluster = Cluster::up_with(&["--memory", "1"]);
    cluster.ok(&["region", "create", "single", "--size", "1MiB", "--fate", "unmirrored"]);
    write(&cluster, "single", b"only");
    cluster.run(&["restart", "r0-mem0"]).refused("--force");
    assert_eq!(read(&cluster, "single", 4), b"only");
    cluster.kill("ctl0");
    cluster.run(&["restart", "ctl1"]).refused("--force");

    cluster.ok(&["restart", "ctl0", "r0-mem0", "--force"]);
    cluster.wait_region("single", RegionHealth::Lost);
}

#[test]
fn a_rack_spans_hosts_and_outlives_one() {
    let hosts = ["a", "b", "c"].map(|name| (name, Cluster::unstarted("cluster")));
    // The test uses a random loopback subnet, so that the topology's fixed ports cannot collide with another test's.
    let network = format!("127.{}.{}.", rand::random_range(1..255), rand::random::<u8>());
    let text = include_str!("../../../../packaging/topology.toml").replace("192.0.2.", &network);
    let (a, b) = (&hosts[0].1, &hosts[1].1);
    let file = a.scratch("topology.toml");
    std::fs::write(&file, text.replace("processors = 4", "processors = 1")).unwrap();
    let file = file.to_str().unwrap();
    let up = |name| ["up", "--topology", file, "--host", name, "--detach", "--wait", "100s"];

    a.run(&up("a")).refused("no bundle");
    assert_eq!(a.ok(&["credentials", "--topology", file]).lines().count(), 3);
    for starting in hosts.each_ref().map(|(name, host)| host.spawn(&up(name))) {
        starting.finish().ok();
    }
    a.run(&["start", "b-r0-mem0"]).refused("belongs to host b");
    a.ok(&["region", "create", "shared", "--size", "1MiB", "--on", "a-r0-mem0,b-r0-mem0"]);
    write(a, "shared", b"far");

    let config = Config::load(a.dir()).unwrap();
    a.kill_all(&config.local().map(|part| &part.name).collect::<Vec<_>>());
    b.wait_part("a-r0-mem0", PartHealth::Dead);
    assert_eq!(read(b, "shared", 3), b"far");
    a.ok(&up("a"));
    assert_eq!(read(a, "shared", 3), b"far");

    // Only one replica is known to share this host's clocks.
    b.wait_region("shared", RegionHealth::Healthy);
    let report: Value = b.json(&["bench", "fate", "--tasks", "40", "--rate", "2000"]);
    assert!(report["declared_to_last_notice_ms"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn another_user_needs_a_tenants_credentials_and_cannot_stop_the_cluster() {
    let cluster = Cluster::up();
    output(&mut as_nobody(&cluster, &["status"])).refused("FATEWIRE_CREDENTIALS");
    output(&mut as_nobody(&cluster, &["down"])).refused("the user who started the cluster");

    cluster.ok(&["credentials", "--tenant", "alice", "--out", "alice.key"]);
    std::os::unix::fs::chown(cluster.scratch("alice.key"), Some(NOBODY), None).unwrap();
    let alice = |args: &[&str]| output(as_nobody(&cluster, args).env("FATEWIRE_CREDENTIALS", "alice.key"));
    alice(&["region", "create", "notes", "--size", "1MiB"]).ok();
    alice(&["export", "notes", "--name", "hers"]).ok();
    alice(&["export", "notes", "--tenant", "bob"]).refused("not \"bob\"");
    assert_eq!(cluster.wait_task("hers", |_| true).tenant, "alice");
}

#[test]
fn the_demo_tells_its_story_with_and_without_privilege() {
    let cluster = Cluster::unstarted("untouched");
    let args = ["demo", "--json"];
    for (mut command, unmodified) in [(cluster.command(&args), true), (as_nobody(&cluster, &args), false)] {
        let report: Value = serde_json::from_str(&output(&mut command).ok()).unwrap();
        assert_eq!((&report["unmodified"], &report["survived"]), (&json!(unmodified), &json!(["cache"])));
        assert_eq!(report["moved"], unmodified);
        let blade = report["killed"][0].as_str().unwrap();
        for (death, task) in [&report["died"][0], &report["died"][1]].into_iter().zip(["worker", "driver"]) {
            assert!(death["task"] == task && death["cause"].as_str().unwrap().contains(blade), "{death}");
        }
    }
    assert!(!cluster.dir().exists());
}
