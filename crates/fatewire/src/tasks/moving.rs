//! `fatewire move`.

use crate::apply::pace;
use crate::apply::places::find_place;
use crate::cli::Global;
use crate::operate::{Session, parts};
use crate::units::show_size;
use anyhow::{Context, anyhow, bail};
use fatewire_control_state::query::{self, Query, ServiceStatus};
use fatewire_control_state::status::{PartHealth, PartStatus};
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::moving::Reading;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::service::{Turn, Workload};
use fatewire_wire::view::PartKind;
use std::time::{Duration, Instant};

/// How often a host's clocks are read. The quickest answer counts.
const CLOCK_SAMPLES: usize = 3;

/// The longest that a stop waits for a move. A program that is still being written out then runs, and can be stopped.
const ARRIVAL_WAIT: Duration = Duration::from_secs(20);

/// Move a running service to another processor blade, with its memory
///
/// Its class must have `movable = true`, it must run as root, and both hosts need CRIU. What cannot move is refused before
/// anything stops. Its listeners go on, and its connections are reset if it changes hosts.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire move cache
  fatewire move cache --tenant shop --to b-r0-proc0")]
pub struct Args {
    /// The service
    #[arg(value_name = "TASK")]
    name: String,
    /// The processor blade to move it to [default: the least busy one that can take it]
    #[arg(long, value_name = "PROCESSOR")]
    to: Option<String>,
}

pub fn run(global: &Global, Args { name, to }: Args) -> anyhow::Result<()> {
    let (tenant, rack) = super::place_of(global, &name)?;
    let mut session = Session::open_as_operator(global).context("`move` needs the operator's credential")?;
    let service = at_rest(&mut session, rack, &tenant, &name)?.with_context(|| {
        format!("{name} is no detached task whose class had `movable = true` and `restart = true` when it was detached")
    })?;
    let Moved { processor, pause } = carry(&mut session, rack, &service, to.as_deref())??;
    let address =
        session.current(rack, &*name)?.tasks.into_iter().find(|it| it.tenant == tenant).and_then(|it| it.address);
    let value = serde_json::json!({
        "task": name, "from": service.processor, "to": processor, "address": address, "pause_ms": pause.as_millis(),
    });
    global.print(&value, || format!("moved {name} to {processor}, with a pause of {pause:?}"))
}

/// The rack's movable services.
pub fn movable(session: &mut Session, rack: RackId) -> anyhow::Result<Vec<ServiceStatus>> {
    match session.client.query_majority(rack, Query::Movable)? {
        query::Answer::Services(services) => Ok(services),
        _ => bail!("the controller gave an unexpected answer"),
    }
}

fn find(session: &mut Session, rack: RackId, tenant: &str, name: &str) -> anyhow::Result<Option<ServiceStatus>> {
    Ok(movable(session, rack)?.into_iter().find(|it| it.tenant == tenant && it.name == name))
}

/// A movable service, once it is not on its way to a processor blade, nor starting on one.
pub fn at_rest(session: &mut Session, rack: RackId, tenant: &str, name: &str) -> anyhow::Result<Option<ServiceStatus>> {
    let mut found = None;
    parts::wait(|| {
        found = find(session, rack, tenant, name)?;
        Ok(found.as_ref().filter(|it| is_in_transit(session, rack, it)).map(|_| format!("{name} is moving")))
    })?;
    Ok(found)
}

/// Whether a program might now be on no host, so that it could not be asked to end.
fn is_in_transit(session: &mut Session, rack: RackId, service: &ServiceStatus) -> bool {
    let Some(processor) = &service.processor else { return false };
    service.is_leaving
        || service.is_carried
        || ((service.is_moved || service.why_stayed.is_some()) && pause_of(session, rack, service, processor).is_err())
}

/// Lets the moves of the services that `is_meant` end before those are stopped. Returns whether any is movable.
pub fn await_arrivals(
    session: &mut Session,
    rack: RackId,
    is_meant: impl Fn(&ServiceStatus) -> bool,
) -> anyhow::Result<bool> {
    let mut is_any = false;
    let look = || {
        let all = Vec::from_iter(movable(session, rack)?.into_iter().filter(&is_meant));
        is_any |= !all.is_empty();
        Ok(all.iter().find(|it| is_in_transit(session, rack, it)).map(|it| format!("{} is moving", it.name)))
    };
    fatewire_cluster::ready::wait(ARRIVAL_WAIT, look)?;
    Ok(is_any)
}

pub struct Moved {
    pub processor: String,
    pub pause: Duration,
}

/// Moves a service with its memory. After an inner error it runs on as it did.
pub fn carry(
    session: &mut Session,
    rack: RackId,
    service: &ServiceStatus,
    to: Option<&str>,
) -> anyhow::Result<anyhow::Result<Moved>> {
    let ServiceStatus { id, name, tenant, attempt, .. } = service;
    let is_same = |it: &ServiceStatus| (it.id, it.attempt) == (*id, *attempt);
    // The rack knows an heir's mount by its name.
    if let Workload::Run(_, program) = &service.workload
        && program.volumes.iter().any(|it| fatewire_spec::check_name("task", &format!("{name}@{}", it.volume)).is_err())
    {
        let why = "its name and that of its volume are too long together";
        return Ok(Err(anyhow!("{name} of {tenant} cannot move with its memory, because {why}")));
    }
    loop {
        let own = pace::settled(session, rack, tenant)?;
        if !find(session, rack, tenant, name)?.is_some_and(|it| is_same(&it) && !it.is_leaving) {
            return Ok(Err(anyhow!("{name} has just ended, or another command is moving it")));
        }
        let to = match find_place(session, rack, service, to, true) {
            Ok(Some(to)) => Some(to),
            Ok(None) => continue,
            Err(why) => return Ok(Err(why)),
        };
        let turn = Turn { to, is_warm: true, ..pace::turn(service, &own) };
        match session.client.propose(rack, Command::MoveService { tenant: tenant.clone(), turn }) {
            Err(Refusal::Stale(_)) => {}
            Err(refusal @ Refusal::Invalid(_)) => return Ok(Err(refusal.into())),
            outcome => break outcome.map(drop)?,
        }
    }
    let mut outcome = None;
    parts::wait(|| {
        // The rack carries on by itself, so an election or a handover only prolongs the wait.
        let Ok(found) = find(session, rack, tenant, name) else {
            return Ok(Some("the controller does not answer".into()));
        };
        let now = found.filter(|it| it.id == *id).with_context(|| format!("{name} has been stopped or replaced"))?;
        outcome = match (now.attempt - attempt, &now.processor) {
            (0, _) if now.is_leaving => return Ok(Some(format!("{name} is being written out"))),
            (0, _) => Some(Err(anyhow!("{name} of {tenant} runs on, because {}", now.why_stayed.unwrap_or_default()))),
            (_, None) if has_no_processor(session, rack) => bail!(
                "{name} of {tenant} has stopped in its move, and every processor blade is dead; it starts again once one is \
                 back, and `fatewire events` says whether its memory is lost"
            ),
            (_, None) => return Ok(Some(format!("{name} waits for a processor blade"))),
            (_, Some(processor)) => match pause_of(session, rack, &now, processor) {
                Ok(Some(_)) if let Some(why) = &now.why_stayed => {
                    Some(Err(anyhow!("{name} of {tenant} runs on at {processor}, because {why}")))
                }
                Ok(Some(pause)) => Some(Ok(Moved { processor: processor.clone(), pause })),
                Ok(None) => bail!("{name} of {tenant} has started again with empty memory; `fatewire events` says why"),
                Err(_) => return Ok(Some(format!("{name} has yet to run on {processor}"))),
            },
        };
        Ok(None)
    })?;
    Ok(outcome.expect("the wait ends with one"))
}

/// What the clocks of these processor blades showed at one instant, to within half a round trip. Those that do not answer are left out.
pub fn read_clocks(session: &Session, blades: &[&PartStatus]) -> Vec<Reading> {
    let (credentials, instant) = (&session.credentials, Instant::now());
    let read = |blade: &PartStatus| {
        let mut processor = super::Processor::dial(credentials, blade).ok()?;
        let samples = (0..CLOCK_SAMPLES).map_while(|_| {
            let asked = instant.elapsed();
            let Answer::Clocks(reading) = processor.ask(&Question::Clocks).ok()? else { return None };
            Some((asked, instant.elapsed(), reading))
        });
        let (asked, answered, reading) = samples.min_by_key(|(asked, answered, _)| *answered - *asked)?;
        let since = i64::try_from(((asked + answered) / 2).as_nanos()).ok()?;
        Some(Reading { nanos: reading.nanos.map(|it| it - since), ..reading })
    };
    std::thread::scope(|scope| {
        let readers = Vec::from_iter(blades.iter().map(|blade| scope.spawn(|| read(blade))));
        readers.into_iter().filter_map(|it| it.join().expect("a panic ends the process")).collect()
    })
}

/// Fails if the service's tenant lacks the quota for what is local. A move that found this out would keep all that there is.
pub fn check_quota(
    session: &mut Session,
    rack: RackId,
    ServiceStatus { name, tenant, task, .. }: &ServiceStatus,
    local_bytes: u64,
) -> anyhow::Result<()> {
    let query::Answer::Tenants(tenants) = session.client.query_majority(rack, Query::Tenants)? else {
        bail!("the controller gave an unexpected answer")
    };
    let own = tenants.into_iter().find(|it| it.name == *tenant);
    let Some(spare) = own.and_then(|it| Some(it.quota.memory?.saturating_sub(it.memory_bytes))) else { return Ok(()) };
    let status = session.current(rack, &**name)?;
    let Some(task) = status.tasks.iter().find(|it| Some(it.id) == *task) else { return Ok(()) };
    let needed = local_bytes.saturating_sub(task.copied_bytes);
    let unused = task.private.as_ref().map_or(0, |it| it.bytes).saturating_sub(task.remote_bytes);
    anyhow::ensure!(
        needed <= spare + unused,
        "{name} of {tenant} runs on, because its tenant's quota has room for {} of the {} that are local",
        show_size(spare + unused),
        show_size(needed)
    );
    Ok(())
}

fn has_no_processor(session: &mut Session, rack: RackId) -> bool {
    let is_live = |it: &PartStatus| it.kind == PartKind::Processor && it.state != PartHealth::Dead;
    session.current(rack, false).is_ok_and(|status| !status.parts.iter().any(is_live))
}

/// The pause of a service that has continued on `processor`, or `None` if it has started afresh. It fails until either is so.
fn pause_of(
    session: &mut Session,
    rack: RackId,
    service: &ServiceStatus,
    processor: &str,
) -> anyhow::Result<Option<Duration>> {
    let mut processor = pace::dial(session, rack, processor)?;
    match processor.ask(&Question::Pause(service.id))? {
        Answer::Pause(pause) => Ok(pause),
        _ => bail!("it has not started"),
    }
}
