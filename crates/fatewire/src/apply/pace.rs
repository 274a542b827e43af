//! Waits for and compares the services that files have declared.

use crate::operate::Session;
use crate::tasks::{self, Processor};
use anyhow::{Context, anyhow, bail};
use fatewire_cluster::ready;
use fatewire_control_state::query::{self, Query, ServiceStatus};
use fatewire_control_state::status::PartHealth;
use fatewire_net::LinkError;
use fatewire_wire::RackId;
use fatewire_wire::checks::COMMAND_FAILED;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::service::{Launch, MIN_UPTIME, Progress, Turn, Workload};
use std::time::{Duration, Instant};

const LEAVE_POLL: Duration = Duration::from_millis(10);
const PREPARE_POLL: Duration = Duration::from_millis(50);

/// How long a processor blade may be out of reach while it is handed over.
const RESTART_TIMEOUT: Duration = Duration::from_secs(10);

/// The declared services that the caller may see, each tenant's in the order of its file.
pub fn services(session: &mut Session, rack: RackId) -> anyhow::Result<Vec<ServiceStatus>> {
    match session.client.query_majority(rack, Query::Services)? {
        query::Answer::Services(services) => Ok(services),
        _ => bail!("the controller gave an unexpected answer"),
    }
}

pub fn dial(session: &mut Session, rack: RackId, processor: &str) -> anyhow::Result<Processor> {
    let parts = session.current(rack, false)?.parts;
    let part = parts.iter().find(|it| it.name == processor && it.state != PartHealth::Dead);
    Processor::dial(&session.credentials, part.with_context(|| format!("{processor} is dead"))?)
}

/// What a service must have reached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Want {
    /// It has passed its check.
    Ready,
    /// It has been ready for its `min_uptime`, and does not fail during the wait.
    Steady,
}

/// Waits for a start of the service that is numbered `attempt` or higher, or for one of its successor.
pub fn await_state(
    session: &mut Session,
    rack: RackId,
    service: &ServiceStatus,
    attempt: u32,
    want: Want,
) -> anyhow::Result<()> {
    let ServiceStatus { name, tenant, declared, .. } = service;
    let (mut end, mut was_ready) = (None, None);
    let mut look = || {
        let Some(now) = services(session, rack)?.into_iter().find(|it| (&it.tenant, &it.name) == (tenant, name)) else {
            end = Some(format!("{name} has ended"));
            return Ok(None);
        };
        if was_ready.is_some_and(|it| it != (now.id, now.attempt)) && !now.is_moved {
            end = Some(format!("{name} has failed soon after it started"));
            return Ok(None);
        }
        let processor = now.processor.filter(|_| now.id != service.id || now.attempt >= attempt);
        let processor = processor.context("it has no processor blade")?;
        match dial(session, rack, &processor)?.ask(&Question::Progress(now.id))? {
            Answer::Progress(Progress::Steady) => Ok(None),
            Answer::Progress(Progress::Ready) if want == Want::Ready => Ok(None),
            Answer::Progress(Progress::Ready) => {
                was_ready = Some((now.id, now.attempt));
                bail!("it has not been up for its `min_uptime`")
            }
            Answer::Progress(Progress::Started) if !now.declared.ready.is_empty() => bail!("its check has not passed"),
            _ => bail!("it has not started on {processor}"),
        }
    };
    let uptime = if want == Want::Steady { declared.min_uptime.unwrap_or(MIN_UPTIME) } else { Duration::ZERO };
    let unmet = ready::wait(declared.ready_timeout.saturating_add(uptime), || {
        look().or_else(|why| Ok(Some(format!("{name} is not ready: {why:#}"))))
    })?;
    match unmet.or(end) {
        Some(why) => bail!(
            "{why}; later services were left as they are, and `fatewire logs --tenant {tenant} {name}` may say why"
        ),
        None => Ok(()),
    }
}

/// Waits until these services have passed their checks anew, since they may have hung.
pub fn check_all_again<'a>(
    session: &mut Session,
    rack: RackId,
    mut all: impl Iterator<Item = &'a ServiceStatus> + Clone,
) -> anyhow::Result<()> {
    for (id, processor) in all.clone().filter_map(|it| Some((it.id, it.processor.as_ref()?))) {
        // A blade that does not answer this does not say that its service is ready either.
        drop(dial(session, rack, processor).and_then(|mut it| it.ask(&Question::CheckAgain(id))));
    }
    all.try_for_each(|it| await_state(session, rack, it, 0, Want::Ready))
}

/// How a service differs from a launch, apart from its cap and its terms.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Difference {
    None,
    /// Only in its `ready` or `before_stop` command.
    Checks,
    /// In something that takes a restart.
    Program,
}

/// Its fingerprint is keyed with the credentials that applied it, so with any others its processor blade compares what is sealed.
pub fn difference(
    session: &mut Session,
    rack: RackId,
    old: &ServiceStatus,
    launch: &Launch,
) -> anyhow::Result<Difference> {
    let (Workload::Run(was, had), Workload::Run(membership, program), Some(declared)) =
        (&old.workload, &launch.workload, launch.declared())
    else {
        return Ok(Difference::Program);
    };
    if declared.fingerprint == old.declared.fingerprint {
        return Ok(Difference::None);
    }
    let is_alike = (had.command.first(), &had.volumes, had.shown_memory, had.limits(), &had.user)
        == (program.command.first(), &program.volumes, program.shown_memory, program.limits(), &program.user)
        && old.declared.port == declared.port
        && (&was.group, &old.folder) == (&membership.group, &launch.folder)
        && was.class == membership.class.clone().or_else(|| tasks::detach::default_class(session).ok());
    for (covers_checks, difference) in [(true, Difference::None), (false, Difference::Checks)] {
        if is_alike && has_secrets(session, rack, old, launch, covers_checks)? {
            return Ok(difference);
        }
    }
    Ok(Difference::Program)
}

/// Whether the service's processor blade has the secrets of `launch` for it.
pub fn has_secrets(
    session: &mut Session,
    rack: RackId,
    service: &ServiceStatus,
    launch: &Launch,
    covers_checks: bool,
) -> anyhow::Result<bool> {
    let Some(processor) = &service.processor else { return Ok(false) };
    let question = Question::HasSecrets(service.id, fatewire_net::Keyring::digest(launch.clone(), covers_checks));
    let answer = dial(session, rack, processor).and_then(|mut it| it.ask(&question));
    Ok(answer.with_context(|| format!("cannot tell whether {} has changed", service.name))? == Answer::Same(true))
}

/// The declared services of one tenant, once none of them is leaving or on its way to a processor blade.
pub fn settled(session: &mut Session, rack: RackId, tenant: &str) -> anyhow::Result<Vec<ServiceStatus>> {
    loop {
        let own = Vec::from_iter(services(session, rack)?.into_iter().filter(|it| it.tenant == tenant));
        if let Some(leaving) = own.iter().find(|it| it.is_leaving) {
            await_turn(session, rack, leaving)?;
        } else if let Some(ServiceStatus { name, .. }) = own.iter().find(|it| it.is_carried && it.processor.is_some()) {
            tasks::moving::at_rest(session, rack, tenant, name)?;
        } else {
            return Ok(own);
        }
    }
}

/// The turn of `service`, which the controller grants only while its tenant's services are still `own`.
pub fn turn(service: &ServiceStatus, own: &[ServiceStatus]) -> Turn {
    Turn {
        service: service.id,
        seen: own.iter().map(|it| it.seen).collect(),
        to: None,
        is_amendment: false,
        is_warm: false,
    }
}

/// Waits until an attempt that was told to leave has ended, and returns the cause if it did not end by itself. It fails
/// if the attempt stays, or still runs after its stop timeout.
pub fn await_leave(session: &mut Session, rack: RackId, old: &ServiceStatus) -> anyhow::Result<Option<String>> {
    let killed = await_turn(session, rack, old)?;
    let same = services(session, rack)?.into_iter().find(|it| (it.id, it.attempt) == (old.id, old.attempt));
    same.and_then(|it| it.why_stayed).map_or(Ok(killed), |why| Err(runs_on(old, &why)))
}

fn runs_on(ServiceStatus { name, tenant, .. }: &ServiceStatus, why: &str) -> anyhow::Error {
    let advice = match why.contains(COMMAND_FAILED) {
        true => format!(
            "`fatewire logs --tenant {tenant} {name}` has its output, and `fatewire stop --tenant {tenant} {name} --force` \
             does without it"
        ),
        false => "repeat this command once that is mended".into(),
    };
    anyhow!("{name} of {tenant} runs on, because {why}; {advice}")
}

/// Like [`await_leave`], but an attempt that stays is no failure.
fn await_turn(session: &mut Session, rack: RackId, old: &ServiceStatus) -> anyhow::Result<Option<String>> {
    let (ServiceStatus { name, tenant, .. }, mut killed) = (old, None);
    while services(session, rack)?.iter().any(|it| (it.id, it.attempt) == (old.id, old.attempt) && it.is_leaving) {
        // The rack carries on by itself, so a link that breaks, as in a handover, is only dialled again.
        if let Some((task, processor)) = old.task.zip(old.processor.as_ref())
            && let Ok(mut processor) = dial(session, rack, processor)
        {
            match tasks::stop::ask(&mut processor, &Question::Move(task), task, &session.config) {
                Ok(Answer::Killed(cause)) => killed = Some(cause),
                Ok(Answer::Preparing) => std::thread::sleep(PREPARE_POLL),
                Ok(Answer::Overdue(timeout)) => bail!(
                    "{name} of {tenant} has not ended within its stop_timeout of {timeout:?}, and may still be saving, so it \
                     is left running; it starts again once it has ended, and you can then repeat this command; `fatewire \
                     stop --tenant {tenant} {name} --timeout 0s` kills it"
                ),
                _ => {}
            }
        }
        std::thread::sleep(LEAVE_POLL);
    }
    Ok(killed)
}

/// Runs the `before_stop` commands of the rack's services that `is_meant`, the last of each file first, for a stop that is
/// for good.
pub fn prepare_stops(
    session: &mut Session,
    rack: RackId,
    is_meant: impl Fn(&ServiceStatus) -> bool,
) -> anyhow::Result<()> {
    let all = services(session, rack)?;
    for service in all.iter().rev().filter(|it| is_meant(it) && !it.declared.before_stop.is_empty()) {
        let Some(processor) = service.processor.as_ref().filter(|_| service.seen.is_running) else { continue };
        let mut prepare = |question: &Question| {
            let mut processor = dial(session, rack, processor)?;
            let mut answer = processor.ask(question)?;
            while answer == Answer::Preparing {
                std::thread::sleep(PREPARE_POLL);
                answer = processor.ask(&Question::AwaitBeforeStop(service.id))?;
            }
            anyhow::Ok(())
        };
        let (mut outcome, mut deadline) = (prepare(&Question::BeforeStop(service.id)), None);
        // A blade that is restarted ends its links, and runs the command again when it is next asked.
        while outcome.as_ref().is_err_and(|it| it.is::<LinkError>())
            && Instant::now() < *deadline.get_or_insert_with(|| Instant::now() + RESTART_TIMEOUT)
        {
            std::thread::sleep(PREPARE_POLL);
            outcome = prepare(&Question::AwaitBeforeStop(service.id));
        }
        outcome.map_err(|why| runs_on(service, &format!("{why:#}")))?;
    }
    Ok(())
}
