//! Through the gate, programs are paged without being traced. `testing/regressions/gate` has more.

use crate::harness::{Background, Cluster, FATEWIRE, output, signal, wait_until};
use crate::tenant::{SMALL, await_pass, build, passes};
use fatewire_gate::calls::EXECS;
use fatewire_gate::{Notice, Pass, Place};
use fatewire_sys::packet::PacketSocket;
use fatewire_sys::proc;
use fatewire_sys::ptrace::registers_from;
use fatewire_sys::thread::Tid;
use rustix::process::Signal;
use rustix::thread::CapabilitySet;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

const NOBODY: u32 = 65534;

/// Has a command run its program through the gate. A process that may dump core would be traced.
fn gated(command: &mut Command) -> &mut Command {
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Core);
    limit.current = Some(0);
    rustix::process::setrlimit(rustix::process::Resource::Core, limit).unwrap();
    command.env("FATEWIRE_GATE", "on")
}

fn start_churn(cluster: &Cluster) -> (Background, Tid) {
    let churn = build(cluster, "churn", &[]);
    let run =
        Background::spawn(gated(&mut cluster.command(&["run", "--local", "1MiB", "--name", "it", "--", &churn, "4"])));
    wait_until("the first pass", || passes(&run) > 0);
    let task = cluster.wait_task("it", |task| task.pid.is_some() && task.remote_bytes > 0);
    assert_eq!(task.followed_by.as_deref(), Some("gate"));
    (run, Tid(task.pid.unwrap().cast_signed()))
}

fn new_porter() -> (Child, Pass) {
    let (near, far) = PacketSocket::pair().unwrap();
    let (channel, (_, control_page)) =
        (far.as_fd().try_clone_to_owned().unwrap(), fatewire_sys::control_page::create(&[]).unwrap());
    let porter = Command::new(FATEWIRE).arg("porter").stdin(channel).stdout(control_page).spawn().unwrap();
    (porter, Pass::receive(near).unwrap())
}

#[test]
fn a_pass_reaches_no_thread_but_those_of_its_task() {
    let cluster = Cluster::up_with(SMALL);
    let (mut run, program) = start_churn(&cluster);
    wait_until("a moment at which it is not traced", || proc::tracer(program) == Some(0));
    let (mut porter, pass) = new_porter();
    for stranger in [program.0, porter.id().cast_signed(), run.pid().cast_signed(), std::process::id().cast_signed()] {
        assert!(pass.steering().summon(stranger).is_err() && pass.steering().set_lent(stranger, true).is_err());
    }
    // The end of one task kills nothing of another.
    drop(pass);
    porter.wait().unwrap();
    await_pass(&mut run);
    signal(run.pid(), Signal::TERM);
    assert!(run.finish().ok().ends_with("right\n"));
}

#[test]
fn only_root_can_join_a_task_while_it_could_gain_privileges() {
    let (mut porter, pass) = new_porter();
    let steering = pass.steering();
    let joins = |has_given_up: bool| {
        let join = || {
            rustix::thread::set_no_new_privs(has_given_up).ok();
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(NOBODY)).unwrap();
            steering.join(true).is_ok()
        };
        std::thread::scope(|scope| scope.spawn(join).join().unwrap())
    };
    assert_eq!([joins(false), joins(true)], [false, true]);
    // A member that had yet to exit would be killed with the porter, and this process with it.
    wait_until("the threads to exit", || {
        let is_nobody = |id: &Tid| proc::status_field(*id, "Uid") == Some(NOBODY.to_string());
        !proc::threads(Tid(std::process::id().cast_signed())).iter().any(is_nobody)
    });
    drop(pass);
    porter.wait().unwrap();
}

#[test]
fn the_id_that_an_exec_gives_a_thread_is_reported_whoever_looks_at_it_first() {
    const SCRIPT: &str = "import os, signal, threading
threading.Thread(target=os.execv, args=('/bin/true', ['true'])).start()
signal.pause()";
    let (mut porter, pass) = new_porter();
    let (steering, mut command) = (Arc::clone(pass.steering()), Command::new("/usr/bin/python3"));
    let join = move || rustix::thread::set_no_new_privs(true).map_err(Into::into).and_then(|()| steering.join(false));
    #[allow(unsafe_code, reason = "a program must join before it begins")]
    // SAFETY: joining neither allocates nor takes a lock.
    unsafe {
        command.args(["-c", SCRIPT]).pre_exec(join)
    };
    let program = std::thread::spawn(move || command.status().unwrap());

    // This stands in for a pager, which keeps its records by id.
    let (mut known, mut first, mut is_renamed, began) = (Vec::new(), None, false, Instant::now());
    while first.is_none() || !known.is_empty() {
        assert!(began.elapsed() < Duration::from_secs(60), "{known:?} have not ended");
        first.into_iter().for_each(|id: i32| drop(pass.steering().inspect(id.cast_unsigned())));
        match pass.next_notice() {
            Some(Notice::Stopped(ticket, stop)) => {
                known.extend(first.is_none().then(|| *first.insert(stop.id)));
                assert!(known.contains(&stop.id), "{} waits, and only {known:?} are known", stop.id);
                let is_exec = EXECS.contains(&registers_from(&stop.registers).orig_rax.cast_signed());
                pass.answer(ticket, is_exec && stop.place == Place::Entry);
            }
            Some(Notice::Spawned(_, child)) => known.push(child),
            Some(Notice::Renamed(former, id)) => {
                assert_eq!((known, Some(id)), (vec![former], first));
                (known, is_renamed) = (vec![id], true);
            }
            Some(Notice::Ended(id, _)) => known.retain(|other| *other != id),
            _ => {}
        }
    }
    assert!(is_renamed && program.join().unwrap().success());
    drop(pass);
    porter.wait().unwrap();
}

#[test]
fn an_ordinary_user_gets_the_gate_from_a_cluster_that_root_started() {
    let cluster = Cluster::up_with(SMALL);
    let (scenes, binary, key) = (build(&cluster, "scenes", &[]), cluster.scratch("fatewire"), cluster.scratch("key"));
    std::fs::copy(FATEWIRE, &binary).unwrap();
    cluster.ok(&["credentials", "--tenant", "guest", "--out", key.to_str().unwrap()]);
    std::os::unix::fs::chown(&key, Some(NOBODY), None).unwrap();
    let script =
        format!("grep TracerPid /proc/self/status; {scenes} a_process_that_forbids_inspection_forks_during_evictions");
    let mut command = cluster.program(&binary);
    command.args(["run", "--local", "4MiB", "--", "sh", "-c", &script]).env("FATEWIRE_CREDENTIALS", &key);
    assert_eq!(output(gated(&mut command).uid(NOBODY).gid(NOBODY)).ok(), "TracerPid:\t0\nright\n");
}

#[test]
fn doctor_and_run_say_which_way_is_in_use() {
    let cluster = Cluster::up_with(SMALL);
    let with = |value: &str, args: &[&str]| output(cluster.command(args).env("FATEWIRE_GATE", value));
    let says = |value, text: &str| assert!(with(value, &["doctor"]).stdout.contains(text), "{value}");
    says("off", "programs are traced, since FATEWIRE_GATE is off; the gate passes its test");
    says("on", "programs run untraced, since the gate passes its test");
    says("auto", "programs run untraced, since the gate passes its test");
    says("", "programs run untraced, since the gate passes its test");
    for inner in ["FATEWIRE_GATE=auto", "FATEWIRE_GATE=off"] {
        let run = ["run", "--local", "64MiB", "--"];
        with("", &[&run[..], &["env", inner, FATEWIRE], &run, &["true"]].concat()).refused("another `run`");
    }
    with("yes", &["run", "--local", "4MiB", "--", "true"]).refused("it must be `auto`, `on` or `off`, and is `yes`");
}

#[test]
fn a_host_without_bpf_runs_programs_only_if_the_gate_is_turned_off() {
    std::thread::spawn(run_without_bpf).join().unwrap();
}

/// Capabilities belong to a thread, and pass to the programs that it starts.
fn forgo_bpf() {
    for capability in [CapabilitySet::SYS_ADMIN, CapabilitySet::BPF] {
        rustix::thread::remove_capability_from_bounding_set(capability).unwrap();
    }
}

fn run_without_bpf() {
    forgo_bpf();
    let cluster = Cluster::up_with(SMALL);
    let with = |value: &str, args: &[&str]| output(cluster.command(args).env("FATEWIRE_GATE", value));
    with("on", &["run", "--local", "4MiB", "--", "true"]).refused("the kernel refuses BPF");
    with("auto", &["run", "--local", "4MiB", "--", "true"]).refused("allow BPF, or set FATEWIRE_GATE=off");
    let finding = "programs are traced, since FATEWIRE_GATE is off; the gate cannot be used: the kernel refuses BPF: Operation not permitted (os error 1)\n";
    let report = with("off", &["doctor"]).ok();
    assert!(report.contains(finding), "{report}");

    let mut command = cluster.command(&["run", "--local", "4MiB", "--name", "it", "--", "sleep", "600"]);
    let _run = Background::spawn(command.env("FATEWIRE_GATE", "off"));
    await_traced(&cluster, "tracer (no BPF)");
}

fn await_traced(cluster: &Cluster, way: &str) {
    let task = cluster.wait_task("it", |task| task.pid.is_some() && task.followed_by.as_deref() == Some(way));
    assert_ne!(proc::tracer(Tid(task.pid.unwrap().cast_signed())), Some(0));
}

#[test]
fn a_task_is_traced_if_its_processor_blade_cannot_offer_the_gate() {
    let (sender, commands) = std::sync::mpsc::channel();
    let host = std::thread::spawn(move || {
        forgo_bpf();
        let cluster = Cluster::up_with(SMALL);
        let run = cluster.command(&["run", "--local", "4MiB", "--name", "it", "--", "sleep", "600"]);
        sender.send((cluster.command(&["doctor"]), run)).unwrap();
        await_traced(&cluster, "tracer (no gate; see doctor)");
    });
    // These may use BPF, and load the lookout themselves.
    let (mut doctor, mut run) = commands.recv().unwrap();
    let finding = "programs are traced, since the gate cannot be used: the kernel refuses BPF: Operation not permitted (os error 1)\n";
    let report = output(doctor.env("FATEWIRE_GATE", "auto")).ok();
    assert!(report.contains(finding), "{report}");
    let _run = Background::spawn(run.env("FATEWIRE_GATE", "auto"));
    host.join().unwrap();
}

#[test]
fn an_untraced_task_goes_on_through_restarts_of_its_processor_blade() {
    let cluster = Cluster::up_with(SMALL);
    let (mut run, _) = start_churn(&cluster);
    for _ in 0..2 {
        cluster.ok(&["restart", "r0-proc0"]);
        await_pass(&mut run);
        let mut next = cluster.command(&["run", "--local", "4MiB", "--", "grep", "TracerPid", "/proc/self/status"]);
        assert_eq!(output(gated(&mut next)).ok(), "TracerPid:\t0\n");
    }
    signal(run.pid(), Signal::TERM);
    assert!(run.finish().ok().ends_with("right\n"));
    let blade = Tid(cluster.pid("r0-proc0").unwrap().cast_signed());
    wait_until("the porters to be reaped", || {
        proc::children(blade, true).iter().all(|id| proc::name(*id) != "fw-porter")
    });
}
