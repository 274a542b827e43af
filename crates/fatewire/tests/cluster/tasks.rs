//! Tasks of the library and their processor blades: memory, notices, crashes, pauses and refusals.

use crate::harness::{Cluster, PATIENCE, process_state, signal, wait_for, wait_until};
use fatewire_client::{Error, Event, Options, Refusal, Task, TaskKind};
use fatewire_control_state::status::{PartHealth, RegionHealth, Role, TaskHealth};
use fatewire_sys::packet::{PacketSocket, Received};
use fatewire_wire::command::NewTask;
use fatewire_wire::local::{Call, FromTask};
use rustix::process::Signal;

fn options(name: &str, class: &str, maps: &[&str]) -> Options {
    let maps = maps.iter().map(|name| name.to_string()).collect();
    Options { name: Some(name.into()), class: Some(class.into()), maps, ..Options::default() }
}

#[track_caller]
fn open(cluster: &Cluster, options: Options) -> Task {
    Task::open(cluster.dir(), &options).unwrap()
}

/// Writes to the task's first mapping.
fn write(task: &Task) -> Result<(), Error> {
    task.port()?.write(&task.maps()[0], 0, b"touched")
}

#[track_caller]
fn notice(task: &Task) -> String {
    let mut events = task.events().unwrap();
    loop {
        match events.next(Some(PATIENCE)) {
            Some(Event::Failed(cause)) => return cause,
            other => assert!(other.is_some(), "{} had no notice", task.name()),
        }
    }
}

#[test]
fn any_range_of_bytes_reads_back_as_a_model_says() {
    use rand::{Rng, SeedableRng};
    let cluster = Cluster::up();
    let task = open(&cluster, Options { private_bytes: 1 << 20, ..Options::default() });
    // The second extent starts at 1 MiB, so that ranges cross it, and the longest ones outnumber a port's slots.
    let (region, mut port) = (task.grow(1024).unwrap(), task.port().unwrap());
    let (mut model, mut random) = (vec![0_u8; 4 << 20], rand::rngs::StdRng::seed_from_u64(1));
    for _ in 0..300 {
        let longest = [10, 10_000, 2 << 20][random.random_range(0..3)];
        let length = random.random_range(0..=longest);
        let start = random.random_range(0..=model.len() - length);
        let (offset, range) = (start as u64, &mut model[start..start + length]);
        match random.random_range(0..3) {
            0 => {
                random.fill(range);
                port.write(&region, offset, range).unwrap();
            }
            1 => {
                range.fill(0);
                port.discard(&region, offset, length as u64).unwrap();
            }
            _ => {
                let mut read = vec![1; length];
                port.read(&region, offset, &mut read).unwrap();
                assert!(read == range, "{length} bytes at {offset} differ");
            }
        }
    }
    for offset in [region.bytes - 1, u64::MAX] {
        assert!(matches!(port.write(&region, offset, b"xy"), Err(Error::Invalid(_))));
    }
    task.close(3).unwrap();
    assert!(matches!(port.read(&region, 0, &mut [0]), Err(Error::Ended)));
    assert_eq!(cluster.wait_task(task.name(), |task| task.state == TaskHealth::Exited).exit_status, Some(3));
}

#[test]
fn a_crash_taints_what_it_wrote_and_a_close_or_a_stop_harms_nobody() {
    let cluster = Cluster::up();
    cluster.ok(&["region", "create", "shared", "--size", "1MiB", "--fate", "tainted"]);
    let [closer, crasher, reader, unmapper] =
        ["closer", "crasher", "reader", "unmapper"].map(|name| open(&cluster, options(name, "tainted", &["shared"])));
    // Under `fails_on = "error"`, a stop before the close is a failure.
    let stopped = open(&cluster, options("stopped", "process", &["shared"]));
    let outsider = open(&cluster, options("outsider", "independent", &["shared"]));
    for task in [&closer, &stopped, &crasher, &reader, &unmapper, &outsider] {
        write(task).unwrap();
    }

    closer.close(0).unwrap();
    cluster.ok(&["stop", "stopped"]);
    assert!(matches!(write(&stopped), Err(Error::Ended)));
    unmapper.unmap(&unmapper.maps()[0]).unwrap();
    assert!(matches!(write(&unmapper), Err(Error::Invalid(_))));
    write(&reader).unwrap();

    drop(crasher);
    assert!(notice(&reader).contains("crasher"));
    assert!(matches!(write(&reader), Err(Error::Failed(_))) && matches!(reader.close(0), Err(Error::Failed(_))));
    assert!(
        matches!(outsider.events().unwrap().next(Some(PATIENCE)), Some(Event::Advice(text)) if text.contains("shared"))
    );
    assert!(matches!(write(&outsider), Err(Error::Broken(_))));
    for task in [outsider, unmapper].iter() {
        task.close(0).unwrap();
    }
    cluster.run(&["stop", "nobody"]).refused("no task named");
}

#[test]
fn a_request_after_unmap_is_refused_before_the_switch_has_heard() {
    let cluster = Cluster::up();
    cluster.ok(&["region", "create", "data", "--size", "1MiB"]);
    let task = open(&cluster, options("unmapper", "independent", &[]));
    let mut used = task.port().unwrap();
    for round in 0..1000 {
        let map = task.map("data").unwrap();
        used.write(&map, 0, b"mapped").unwrap();
        task.unmap(&map).unwrap();
        let results = [used.write(&map, 0, b"stale"), task.port().unwrap().read(&map, 0, &mut [0])];
        assert!(results.iter().all(|it| matches!(it, Err(Error::Invalid(_)))), "round {round}: {results:?}");
    }
    task.close(0).unwrap();
}

#[test]
fn touches_outlive_the_switch_that_saw_them() {
    let cluster = Cluster::up();
    cluster.ok(&["region", "create", "data", "--size", "1MiB", "--on", "r0-mem0,r0-mem1"]);
    let [reader, idler] = ["reader", "idler"].map(|name| open(&cluster, options(name, "process", &["data"])));
    reader.port().unwrap().read(&reader.maps()[0], 0, &mut [0]).unwrap();
    let switch = cluster.with_role(Role::Active).name;
    cluster.kill(&switch);
    cluster.wait_part(&switch, PartHealth::Dead);
    cluster.wait_region("data", RegionHealth::Healthy);

    cluster.kill("r0-mem0");
    assert!(notice(&reader).contains("r0-mem0"));
    write(&idler).unwrap();
}

#[test]
fn a_killed_processor_ends_its_own_tasks_only() {
    let cluster = Cluster::up();
    cluster.ok(&["region", "create", "data", "--size", "1MiB"]);
    let on = |name: &str| open(&cluster, Options { on: Some(name.into()), ..options(name, "mirrored", &["data"]) });
    let (doomed, neighbour) = (on("r0-proc0"), on("r0-proc1"));
    cluster.kill("r0-proc0");
    assert!(notice(&doomed).contains("r0-proc0"));
    cluster.wait_task("r0-proc0", |task| task.state == TaskHealth::Failed);
    write(&neighbour).unwrap();

    for _ in 0..20 {
        assert_ne!(open(&cluster, Options::default()).processor(), "r0-proc0");
    }
    let refusal = Task::open(cluster.dir(), &Options { on: Some("r0-proc0".into()), ..Options::default() });
    assert!(refusal.is_err_and(|error| error.to_string().contains("fatewire start r0-proc0")));
}

#[test]
fn a_paused_processor_has_its_programs_frozen_and_its_tasks_fenced_before_it_returns() {
    let cluster = Cluster::up();
    cluster.ok(&["region", "create", "data", "--size", "1MiB"]);
    let task = open(&cluster, Options { on: Some("r0-proc0".into()), ..options("library", "mirrored", &["data"]) });
    let mut port = task.port().unwrap();
    port.write(&task.maps()[0], 0, b"before").unwrap();
    let program =
        cluster.spawn(&["run", "--local", "8M", "--on", "r0-proc0", "--", "sh", "-c", "while :; do echo; done"]);
    wait_until("the program to run", || !program.stdout().is_empty());

    cluster.pause("r0-proc0");
    cluster.wait_part("r0-proc0", PartHealth::Dead);
    let printed = program.stdout().len();
    assert!(matches!(port.write(&task.maps()[0], 0, b"after!"), Err(Error::Failed(_))));
    cluster.resume("r0-proc0");
    assert!(notice(&task).contains("r0-proc0"));
    let output = program.finish();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(123), printed), "{}", output.stderr);

    cluster.wait_part("r0-proc0", PartHealth::Live);
    let fresh = open(&cluster, Options { on: Some("r0-proc0".into()), ..options("library", "mirrored", &["data"]) });
    let mut read = [0; 6];
    fresh.port().unwrap().read(&fresh.maps()[0], 0, &mut read).unwrap();
    assert_eq!(&read, b"before");
}

#[test]
fn a_stopped_pager_does_not_shield_its_program_from_its_fate() {
    let cluster = Cluster::up();
    let args = "run --local 8M --fate process --name job --memory-on r0-mem0 -- sleep 1000";
    let program = cluster.spawn(&args.split(' ').collect::<Vec<_>>());
    let pid = cluster.wait_task("job", |task| task.pid.is_some()).pid.unwrap();
    signal(program.pid(), Signal::STOP);
    cluster.kill("r0-mem0");
    assert_eq!(program.finish().status.code(), Some(123));
    assert_eq!(process_state(pid), None);
}

#[test]
fn a_run_task_has_no_pid_until_its_program_has_begun() {
    let cluster = Cluster::up();
    let _pager = open(&cluster, Options { kind: TaskKind::Run, ..options("early", "mirrored", &[]) });
    let _library = open(&cluster, options("library", "mirrored", &[]));
    assert_eq!(cluster.wait_task("library", |task| task.pid.is_some()).pid, Some(std::process::id()));
    assert_eq!(cluster.wait_task("early", |_| true).pid, None);
}

#[test]
fn without_a_majority_new_tasks_are_refused_and_old_ones_go_on() {
    let cluster = Cluster::up();
    cluster.ok(&["region", "create", "data", "--size", "1MiB"]);
    let old = open(&cluster, options("old", "mirrored", &["data"]));
    let leader = cluster.with_role(Role::Leader).name;
    let followers = ["ctl0", "ctl1", "ctl2"].into_iter().filter(|name| *name != leader);
    for name in followers.clone() {
        cluster.pause(name);
    }

    let refusal = Task::open(cluster.dir(), &options("new", "mirrored", &["data"]));
    assert!(matches!(refusal, Err(Error::Refused(Refusal::NoMajority(_)))));
    write(&old).unwrap();

    // The leader may have appended the refused task's admission to its log, and may commit it now. The name must still
    // become free.
    for name in followers {
        cluster.resume(name);
    }
    wait_for("the refused name to be free", || Task::open(cluster.dir(), &options("new", "mirrored", &["data"])).ok());
    write(&old).unwrap();
}

#[test]
fn connections_that_were_refused_a_task_cannot_crowd_a_processor() {
    fatewire_net::raise_descriptor_limit();
    let cluster = Cluster::up_with(&["--processors", "1"]);
    let (tenant, credentials) = fatewire_config::Config::load(cluster.dir()).unwrap().tenant(None).unwrap();
    let (name, kind, maps) = (None, TaskKind::Library, vec!["missing".into()]);
    let task = NewTask { name, tenant, class: None, group: None, kind, private_pages: 0, maps, ..NewTask::default() };
    let call = Call::Open {
        version: fatewire_wire::PROTOCOL_VERSION,
        credential: credentials.token().into(),
        task,
        service: None,
    };
    let connect = || PacketSocket::connect(&cluster.dir().join("sockets/r0-proc0")).unwrap();
    let refused = connect();
    refused.send(&fatewire_wire::encode(&FromTask::Call(call)), None).unwrap();
    wait_until("the refusal", || matches!(refused.receive(&mut [0; 512]), Received::Packet(..)));
    let _crowd: Vec<_> = (0..1024).map(|_| connect()).collect();
    wait_until("the oldest to be pushed out", || matches!(refused.receive(&mut [0; 512]), Received::End));
}

#[test]
fn garbage_and_idle_strangers_on_the_socket_harm_no_task() {
    let cluster = Cluster::up_with(&["--processors", "1"]);
    let task = open(&cluster, Options { private_bytes: 4096, ..Options::default() });
    let connect = || PacketSocket::connect(&cluster.dir().join("sockets/r0-proc0")).unwrap();
    for garbage in [&[0xff; 3][..], &[0, 0, 0], &vec![0; 150_000]] {
        let stranger = connect();
        stranger.send(garbage, None).unwrap();
        wait_until("the connection to be closed", || matches!(stranger.receive(&mut [0; 64]), Received::End));
    }
    let _idlers: Vec<_> = (0..200).map(|_| connect()).collect();
    open(&cluster, Options::default()).close(0).unwrap();
    task.port().unwrap().write(task.private().unwrap(), 0, b"alive").unwrap();
}

#[test]
fn a_blade_dies_with_many_processes_mapped_to_it() {
    let cluster = Cluster::up();
    for case in [&["--tasks", "120", "--runs", "2"][..], &["--tasks", "40", "--programs"]] {
        let report: serde_json::Value = cluster.json(&[&["bench", "fate", "--rate", "2000"], case].concat());
        assert!(["missed", "extra", "late_acks", "wrong"].iter().all(|count| report[count] == 0), "{report}");
        assert!(report["kill_to_last_exit_ms"].as_f64() >= report["kill_to_last_notice_ms"].as_f64());
        assert!(report["declared_to_last_notice_ms"].as_f64() > Some(0.0));
    }
    let status = cluster.status();
    assert!(status.regions.is_empty() && status.parts.iter().all(|part| part.state == PartHealth::Live));
    let starts: serde_json::Value = cluster.json(&["bench", "tasks", "--seconds", "0.2", "--clients", "8"]);
    assert!(starts["tasks"].as_u64() >= Some(8));
}
