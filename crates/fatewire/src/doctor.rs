//! `fatewire doctor`.

use crate::cli::Global;
use crate::units::show_size;
use fatewire_checkpoint::Criu;
use fatewire_cluster::ready;
use fatewire_config::Config;
use fatewire_control_state::status::PartHealth;
use fatewire_gate::{Lookout, Pass, porter};
use fatewire_pager::{Failure, GATE_VARIABLE, OwnPrivilege, Way, obstacle_to_gate};
use fatewire_sys::host_memory::HostMemory;
use fatewire_sys::kernel::{IO_URING_CALLS, LINK_CALLS, MAP_CALLS, PAGER_CALLS, PART_CALLS, require, sysctl};
use fatewire_sys::packet::PacketSocket;
use fatewire_sys::priority::{self, Priority};
use fatewire_sys::uffd;
use rustix::process::{Resource, getrlimit};
use std::process::{Command, ExitCode};

/// The first kernel with `epoll_pwait2`, which every part's event loop uses.
const KERNEL_MIN: (u32, u32) = (5, 11);

/// A switch has a descriptor for each port of each task, and a full rack has 10,000 tasks.
const DESCRIPTORS_WANTED: u64 = 16_384;

/// Check this host's kernel, privileges and limits, and its cluster if it has one
///
/// Each finding says what to do. The status is 1 if something does not work at all.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire doctor
  sudo fatewire doctor --json")]
pub struct Args {}

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Ok,
    /// Fatewire works, but more slowly or without an optional feature.
    Warning,
    Failed,
}

type Finding = (Verdict, String);

#[derive(serde::Serialize)]
struct Check {
    name: &'static str,
    verdict: Verdict,
    detail: String,
}

pub fn run(global: &Global, _: Args) -> anyhow::Result<ExitCode> {
    let mut findings = vec![("kernel", kernel())];
    // The other checks are skipped if the kernel check fails, because they use the system calls that it found missing.
    if findings[0].1.0 == Verdict::Ok {
        findings.extend(examine(global)?);
    }
    let checks: Vec<_> =
        findings.into_iter().map(|(name, (verdict, detail))| Check { name, verdict, detail }).collect();
    global.print(&serde_json::json!({ "checks": checks }), || {
        let line = |check: &Check| {
            let verdict = ["ok", "warning", "FAILED"][check.verdict as usize];
            format!("{verdict:8} {:12} {}\n", check.name, check.detail)
        };
        checks.iter().map(line).collect()
    })?;
    Ok(u8::from(checks.iter().any(|check| check.verdict == Verdict::Failed)).into())
}

fn examine(global: &Global) -> anyhow::Result<Vec<(&'static str, Finding)>> {
    let mut findings =
        vec![("paging", paging()), ("files", files()), ("descriptors", descriptors()), ("priority", priority())];
    findings.push(("moves", moves()));
    let mut serves = false;
    match Config::load(&global.dir) {
        Ok(config) => {
            let cluster = cluster(&config, &mut serves);
            serves = serves && !is_drained(global, &config);
            findings.extend([("memory", memory()), ("cluster", cluster)]);
        }
        Err(error @ fatewire_config::Error::NoCluster(_)) => {
            findings.push(("cluster", (Verdict::Ok, error.to_string())))
        }
        Err(error) => findings.push(("cluster", (Verdict::Failed, error.to_string()))),
    }
    findings.insert(1, ("gate", gate(global, serves)?));
    findings.push(("run", if serves { trial(global)? } else { privilege() }));
    Ok(findings)
}

/// Whether all of this host's processor blades in the default rack are drained, so that no trial can run.
fn is_drained(global: &Global, config: &Config) -> bool {
    let Ok(status) = crate::operate::Session::open(global).and_then(|it| it.status(false)) else { return false };
    let mut local = config.rack(None).into_iter().flat_map(|rack| config.local_processors(rack)).peekable();
    local.peek().is_some() && local.all(|part| status.parts.iter().any(|it| it.name == part.name && it.drained))
}

fn kernel() -> Finding {
    let (release, (major, minor)) = (fatewire_sys::kernel::release(), KERNEL_MIN);
    match require(&[LINK_CALLS, PART_CALLS]) {
        Ok(()) => (Verdict::Ok, format!("Linux {release}")),
        Err(error) if fatewire_sys::kernel::is_at_least(KERNEL_MIN) => (Verdict::Failed, error.to_string()),
        Err(_) => (Verdict::Failed, format!("Linux {release} is too old; parts need {major}.{minor} or later")),
    }
}

/// Checks the kernel features that `run` needs.
fn paging() -> Finding {
    let failed = |why: &dyn ToString| (Verdict::Failed, why.to_string());
    if let Err(error) = require(&[PAGER_CALLS]) {
        return failed(&format!("`run` cannot work, since {error}"));
    }
    match uffd::can_move_pages() {
        Err(error) => failed(&Failure::NoUserfaultfd(error)),
        Ok(false) => failed(&Failure::OldKernel),
        _ if require(&[IO_URING_CALLS]).is_err() => {
            failed(&"`run` needs io_uring; set kernel.io_uring_disabled to 0, and allow io_uring_setup in a container")
        }
        _ if sysctl("kernel.yama.ptrace_scope") == Some(3) => {
            failed(&"`run` needs ptrace; boot with kernel.yama.ptrace_scope below 3")
        }
        Ok(true) => (Verdict::Ok, "userfaultfd can move pages".into()),
    }
}

/// Only movable services need CRIU, so a host without it is not at fault.
fn moves() -> Finding {
    let detail = match rustix::process::geteuid().is_root().then(|| Criu::of_this_process().check()) {
        None => "it takes root to test CRIU".into(),
        Some(Ok(())) => "CRIU passes its check".into(),
        Some(Err(why)) => format!("services cannot move here with their memory, since {why:#}"),
    };
    (Verdict::Ok, detail)
}

/// Says how programs are followed, and why. If no cluster `serves`, it tests the gate with a porter of this process's own.
fn gate(global: &Global, serves: bool) -> anyhow::Result<Finding> {
    let test = || {
        let (near, far) = PacketSocket::pair().map_err(|error| error.to_string())?;
        let mut porter = fatewire_sys::control_page::create(&[])
            .and_then(|(_, page)| porter::spawn(far, page))
            .map_err(|error| error.to_string())?;
        let outcome = Pass::receive(near).map(drop);
        let _ = porter.wait();
        outcome
    };
    let way = match Way::wanted() {
        Ok(way) => way,
        Err(error) => return Ok((Verdict::Failed, error.to_string())),
    };
    let outcome = match obstacle_to_gate() {
        Some(why) => Err(why.into()),
        None if serves => run_true(global, Some("on"))?.map_err(|complaint| reason_in(&complaint).into()),
        None if rustix::process::geteuid().is_root() => test(),
        None => return Ok((Verdict::Ok, "it takes root or a serving cluster to test the gate".into())),
    };
    Ok(match (way, outcome) {
        (Way::Tracer, outcome) => {
            let state = outcome.map_or_else(|why| format!("cannot be used: {why}"), |()| "passes its test".into());
            (Verdict::Ok, format!("programs are traced, since {GATE_VARIABLE} is off; the gate {state}"))
        }
        (_, Ok(())) => (Verdict::Ok, "programs run untraced, since the gate passes its test".into()),
        (Way::Best, Err(why)) => {
            (Verdict::Warning, format!("programs are traced, since the gate cannot be used: {why}"))
        }
        (Way::Gate, Err(why)) => (Verdict::Failed, Failure::NoGate(why).to_string()),
    })
}

/// The reason within the message of a [`Failure::NoGate`], or all of any other message.
fn reason_in(complaint: &str) -> &str {
    let frame = Failure::NoGate("\0".into()).to_string();
    let inner = |(before, after)| complaint.split_once(before)?.1.strip_suffix(after);
    frame.split_once('\0').and_then(inner).unwrap_or(complaint)
}

/// Checks that this user may create a userfaultfd, and that root may use BPF. This stands in for `trial` when no cluster
/// is serving.
fn privilege() -> Finding {
    let needs_lookout = rustix::process::geteuid().is_root() && !matches!(Way::wanted(), Ok(Way::Tracer));
    match OwnPrivilege::new() {
        Ok(_) if needs_lookout && let Err(why) = Lookout::open() => {
            (Verdict::Failed, Failure::NoLookout(why.to_string()).to_string())
        }
        Ok(_) => (Verdict::Ok, "this user may open /dev/userfaultfd".into()),
        Err(why) => (Verdict::Failed, why.to_string()),
    }
}

/// Checks `run` for real, by running `true` as a task.
fn trial(global: &Global) -> anyhow::Result<Finding> {
    Ok(run_true(global, None)?
        .map_or_else(|why| (Verdict::Failed, why), |()| (Verdict::Ok, "`true` ran as a task".into())))
}

/// Runs `true` as a task, with this setting of the gate if one is given. The inner error is `run`'s complaint.
fn run_true(global: &Global, gate: Option<&str>) -> anyhow::Result<Result<(), String>> {
    let mut command = Command::new("/proc/self/exe");
    command.arg("--dir").arg(&global.dir).args(global.tenant.iter().flat_map(|tenant| ["--tenant", tenant]));
    command.envs(gate.map(|value| (GATE_VARIABLE, value)));
    let output = command.args(["run", "--local", "16MiB", "--", "true"]).output()?;
    Ok(if output.status.success() { Ok(()) } else { Err(crate::cli::complaint(&output.stderr)) })
}

fn files() -> Finding {
    if let Err(error) = fatewire_files::Maps::check_kernel() {
        return (Verdict::Warning, error.to_string());
    }
    if let Err(error) = require(&[MAP_CALLS]) {
        return (Verdict::Warning, format!("`run --map` cannot work, since {error}"));
    }
    let closed = |device: &str| std::fs::File::options().read(true).write(true).open(device).err();
    match (closed("/dev/fuse"), closed("/dev/loop-control")) {
        (Some(error), _) => (Verdict::Warning, format!("`run --map` and `volume mount` need /dev/fuse: {error}")),
        (_, Some(error)) => (Verdict::Warning, format!("`volume mount` needs root, for /dev/loop-control: {error}")),
        (None, None) => (Verdict::Ok, "FUSE and loop devices can be used".into()),
    }
}

fn descriptors() -> Finding {
    match getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX) {
        most @ DESCRIPTORS_WANTED.. => (Verdict::Ok, format!("a process may have {most}")),
        most => {
            (Verdict::Warning, format!("{most} will not carry a full rack; raise `ulimit -Hn` to {DESCRIPTORS_WANTED}"))
        }
    }
}

fn priority() -> Finding {
    match std::thread::spawn(|| priority::set(Priority::RealTime)).join().expect("it does not panic") {
        Ok(()) => (Verdict::Ok, "leases and heartbeats can run ahead of tenants".into()),
        Err(error) => {
            (Verdict::Warning, format!("a busy host may delay leases ({error}); raise `ulimit -r`, or use root"))
        }
    }
}

/// Checks that memory blades can measure what their host has.
fn memory() -> Finding {
    match HostMemory::find().ceilings().into_iter().min_by_key(|ceiling| ceiling.available) {
        Some(it) => (Verdict::Ok, format!("{} of {} is available", show_size(it.available), show_size(it.total))),
        None => (Verdict::Warning, "cannot read /proc/meminfo, so memory blades may exhaust the host".into()),
    }
}

fn cluster(config: &Config, serves: &mut bool) -> Finding {
    let status = match ready::status(config, false) {
        Ok(status) => status,
        Err(error) => return (Verdict::Warning, format!("{error:#}")),
    };
    if let Some(rack) = status.racks.iter().find(|rack| rack.stale.is_some() || !rack.serving) {
        let why = rack.stale.as_deref().unwrap_or("it has no active switch");
        return (Verdict::Failed, format!("rack {} takes no new tasks: {why}", rack.rack));
    }
    *serves = true;
    match status.parts.iter().find(|part| part.state != PartHealth::Live) {
        Some(part) => (Verdict::Warning, format!("it serves, but {} is not live; see `fatewire status`", part.name)),
        None => (Verdict::Ok, format!("it serves, and all {} parts are live", status.parts.len())),
    }
}
