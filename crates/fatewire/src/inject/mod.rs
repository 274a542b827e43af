//! `fatewire inject`: a file of timed faults, played against the running cluster.

mod plan;
mod target;

use crate::cli::Global;
use crate::operate::Session;
use anyhow::{Context, bail, ensure};
use fatewire_cluster::faults::agent::{Agent, Request};
use fatewire_cluster::faults::{Fault, Parts};
use fatewire_control_state::status::{PartHealth, Role};
use plan::{Action, Step};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};
use target::Names;

/// The interval between checks for an interrupt, and between polls for the part that holds a role.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// How long a step waits for some part to have the role that it names.
const ROLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Play a file of timed kills, pauses, delays and cuts against the running cluster
///
/// The faults are real, and tasks die of them as their classes say. The whole file is checked first. Whatever has a `for` is
/// undone after that time, or as soon as this command ends in any way. Only the operator may use it.
#[derive(clap::Args)]
#[command(after_help = "Each line of the file is a time from the start, and then a step:
  0s     kill r0-mem1 for 5s               # without `for`, it stays dead
  8s     start r0-mem1
  10s    pause r0-proc0, r0-proc1 for 2s
  15s    delay r0-mem0 by 5ms for 10s      # to and from every other part
  15s    delay active-host to others by 50ms for 10s
  1m     cut active and r0-proc2 for 3s    # `and` is both ways, and `to` is one way
A name is a part, a host, or one of active, standby, leader, active-host, standby-host and leader-host.

Examples:
  fatewire inject --check faults.txt
  fatewire inject faults.txt
  echo '0s pause active for 2s' | fatewire inject -")]
pub struct Args {
    /// The file, or - for stdin
    file: PathBuf,
    /// Only check the file, and list its steps
    #[arg(long)]
    check: bool,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    session.require_operator("inject")?;
    let names = Names { parts: session.config.parts.clone(), rack: session.config.rack(global.rack)? };
    let steps = plan::read(&args.file, &names)?;
    if args.check {
        return list(global, &steps);
    }
    // This host knows only its own address and the controller replicas'. The other hosts gave theirs when they joined.
    let joined = session.client.status(&session.config.racks(), false)?.parts;
    for part in session.config.parts.iter_mut().filter(|part| part.advertise.is_unspecified()) {
        if let Some(neighbour) = joined.iter().find(|it| it.host == part.host && it.epoch.0 > 0) {
            part.advertise = neighbour.address.ip();
        }
    }

    fatewire_sys::inherit::withhold_descriptors()?;
    let start = |host: &String| Agent::start(&session.config, &session.credentials, host);
    let agents: Vec<_> = hosts_needed(&steps, &names)?.iter().map(start).collect();
    let interrupted = fatewire_cluster::catch_interrupts()?;
    let mut player = Player { global, session, names, agents };
    let played = wait_all(&player.agents).and_then(|()| player.play(&steps, &interrupted));
    let undone = player.request(Request::Finish);
    match played? {
        true => undone,
        false => undone.and_then(|()| bail!("interrupted; every fault that has a `for` is undone")),
    }
}

/// Shows the steps in the order in which they would be played.
fn list(global: &Global, steps: &[Step]) -> anyhow::Result<()> {
    let row = |Step { line, text, at, lasts, .. }: &Step| {
        let (seconds, ends) = (at.as_secs_f64(), lasts.map(|lasts| (*at + lasts).as_secs_f64()));
        serde_json::json!({ "line": line, "step": text, "seconds": seconds, "ends_seconds": ends })
    };
    let text = || steps.iter().map(|step| format!("{:8.3}s  {}\n", step.at.as_secs_f64(), step.text)).collect();
    global.print(&serde_json::json!({ "steps": steps.iter().map(row).collect::<Vec<_>>() }), text)
}

/// Returns the hosts that need a fault agent. A role counts as every part that could hold it.
fn hosts_needed(steps: &[Step], names: &Names) -> anyhow::Result<Parts> {
    let mut parts = Parts::new();
    for step in steps {
        let possible = |targets| names.resolve(targets, |role| Ok(names.candidates(role)));
        let targets = possible(&step.targets)?;
        if let Action::Links { peers, .. } = &step.action {
            parts.extend(peers.as_ref().map_or_else(|| Ok(names.neighbours(&targets)), possible)?);
        }
        parts.extend(targets);
    }
    Ok(names.hosts_of(&parts))
}

/// Waits for every agent, even after one has failed.
fn wait_all(agents: &[Agent]) -> anyhow::Result<()> {
    agents.iter().map(Agent::wait).collect::<Vec<_>>().into_iter().collect()
}

struct Player<'a> {
    global: &'a Global,
    session: Session,
    names: Names,
    agents: Vec<Agent>,
}

impl Player<'_> {
    fn request(&self, request: Request) -> anyhow::Result<()> {
        for agent in &self.agents {
            agent.send(request.clone());
        }
        wait_all(&self.agents)
    }

    /// Plays the steps. Returns false if it was interrupted.
    fn play(&mut self, steps: &[Step], interrupted: &AtomicBool) -> anyhow::Result<bool> {
        let mut moments = Vec::new();
        for (number, step) in steps.iter().enumerate() {
            moments.push((step.at, number, false));
            if let Some(lasts) = step.lasts {
                moments.push((step.at + lasts, number, true));
            }
        }
        moments.sort_unstable();
        let (start, mut affected) = (Instant::now(), BTreeMap::new());
        for (at, number, ends) in moments {
            while start.elapsed() < at && !interrupted.load(Relaxed) {
                self.agents.iter().try_for_each(Agent::check)?;
                std::thread::sleep(at.saturating_sub(start.elapsed()).min(POLL_INTERVAL));
            }
            if interrupted.load(Relaxed) {
                return Ok(false);
            }
            let (step, in_line) = (&steps[number], || format!("line {}", steps[number].line));
            let request = if ends {
                Request::End(number)
            } else {
                let (parts, fault) = self.fault(step).with_context(in_line)?;
                affected.insert(number, parts);
                Request::Begin(number, fault)
            };
            let (seconds, unix) = (start.elapsed().as_secs_f64(), SystemTime::UNIX_EPOCH.elapsed()?);
            self.request(request).with_context(in_line)?;

            let (event, parts) = (if ends { "ended" } else { "began" }, &affected[&number]);
            let result = serde_json::json!({
                "event": event, "seconds": seconds, "unix_ns": unix.as_nanos(), "line": step.line, "step": step.text, "parts": parts,
            });
            let has_role = step.targets.iter().any(|target| matches!(target, target::Target::Holder { .. }));
            let holders =
                if has_role { format!(" ({})", Vec::from_iter(parts.clone()).join(", ")) } else { String::new() };
            self.global.print(&result, || format!("{seconds:8.3}s  {event}  {}{holders}", step.text))?;
        }
        Ok(true)
    }

    /// Resolves a step's roles to the parts that hold them now, and returns the step's targets and its fault.
    fn fault(&mut self, step: &Step) -> anyhow::Result<(Parts, Fault)> {
        let Self { session, names, .. } = self;
        let mut resolve = |targets| names.resolve(targets, |role| holder(session, names, role));
        let parts = resolve(&step.targets)?;
        let fault = match &step.action {
            Action::Kill => Fault::Kill { parts: parts.clone(), restart: step.lasts.is_some() },
            Action::Start => Fault::Start(parts.clone()),
            Action::Pause => Fault::Pause(parts.clone()),
            Action::Links { peers, delay, both_ways } => {
                let peers = &peers.as_ref().map_or_else(|| Ok(names.neighbours(&parts)), resolve)? - &parts;
                ensure!(!peers.is_empty(), "the same parts are now on both sides");
                Fault::links(&parts, &peers, *delay, *both_ways)
            }
        };
        Ok((parts, fault))
    }
}

/// Returns the part that holds `role`. It retries for a while, since an earlier fault may have left the role vacant.
fn holder(session: &mut Session, names: &Names, role: Role) -> anyhow::Result<Parts> {
    let start = Instant::now();
    while start.elapsed() < ROLE_TIMEOUT {
        let parts = session.client.status(&[names.rack], false).map(|status| status.parts).unwrap_or_default();
        if let Some(part) = parts.into_iter().find(|part| part.role == Some(role) && part.state != PartHealth::Dead) {
            return Ok([part.name].into());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    bail!("no part of rack {} has had the role {} for {ROLE_TIMEOUT:?}", names.rack, format!("{role:?}").to_lowercase())
}
