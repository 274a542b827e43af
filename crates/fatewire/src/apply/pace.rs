//! Waits for, moves and replaces the services that files have declared.

use crate::operate::Session;
use crate::tasks::{self, Processor};
use anyhow::{Context, bail};
use fatewire_cluster::ready;
use fatewire_control_state::query::{self, Query, ServiceStatus};
use fatewire_control_state::status::PartHealth;
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::service::{Declared, Launch, Progress, Turn, Workload};
use fatewire_wire::{RackId, ServiceId};
use std::time::Duration;

const LEAVE_POLL: Duration = Duration::from_millis(10);

/// The declared services that the caller may see, each tenant's in the order of its file.
pub fn services(session: &mut Session, rack: RackId) -> anyhow::Result<Vec<ServiceStatus>> {
    match session.client.query_majority(rack, Query::Services)? {
        query::Answer::Services(services) => Ok(services),
        _ => bail!("the controller gave an unexpected answer"),
    }
}

fn dial(session: &mut Session, rack: RackId, processor: &str) -> anyhow::Result<Processor> {
    let parts = session.current(rack, false)?.parts;
    let part = parts.iter().find(|it| it.name == processor && it.state != PartHealth::Dead);
    Processor::dial(&session.credentials, part.with_context(|| format!("{processor} is dead"))?)
}

/// Waits until a start of the service, numbered `attempt` or higher, or one of its successor, has passed its check.
pub fn await_ready(session: &mut Session, rack: RackId, service: &ServiceStatus, attempt: u32) -> anyhow::Result<()> {
    let mut has_ended = false;
    let mut look = || {
        let Some(now) =
            services(session, rack)?.into_iter().find(|it| (&it.tenant, &it.name) == (&service.tenant, &service.name))
        else {
            has_ended = true;
            return Ok(None);
        };
        let processor = now
            .processor
            .filter(|_| now.id != service.id || now.attempt >= attempt)
            .context("it has no processor blade")?;
        match dial(session, rack, &processor)?.ask(&Question::Progress(now.id))? {
            Answer::Progress(Progress::Ready) => Ok(None),
            _ => bail!("its check has not passed"),
        }
    };
    let ServiceStatus { name, tenant, declared, .. } = service;
    let unmet = ready::wait(declared.ready_timeout, || {
        look().or_else(|why| Ok(Some(format!("{name} is not ready: {why:#}"))))
    })?;
    match unmet.or(has_ended.then(|| format!("{name} has ended"))) {
        Some(why) => bail!(
            "{why}; later services were left as they are, and `fatewire logs --tenant {tenant} {name}` may say why"
        ),
        None => Ok(()),
    }
}

/// Whether a service needs no restart to match `launch`. Its fingerprint is keyed with the credentials that applied it, so with
/// any others its processor blade compares what is sealed.
pub fn is_same(session: &mut Session, rack: RackId, old: &ServiceStatus, launch: &Launch) -> anyhow::Result<bool> {
    let (Workload::Run(was, had), Workload::Run(membership, program), Some(declared)) =
        (&old.workload, &launch.workload, launch.declared())
    else {
        return Ok(false);
    };
    let Declared { port, ready, ready_timeout, .. } = &old.declared;
    let is_alike = (had.command.first(), &had.volumes, had.shown_memory)
        == (program.command.first(), &program.volumes, program.shown_memory)
        && (port, ready.first(), ready_timeout) == (&declared.port, declared.ready.first(), &declared.ready_timeout)
        && (&was.group, &old.folder) == (&membership.group, &launch.folder)
        && was.class == membership.class.clone().or_else(|| tasks::detach::default_class(session).ok());
    let has_fingerprint = declared.fingerprint == old.declared.fingerprint;
    let Some(processor) = old.processor.as_ref().filter(|_| is_alike && !has_fingerprint) else {
        return Ok(has_fingerprint);
    };
    let question = Question::HasSecrets(old.id, fatewire_net::Keyring::digest(launch.clone()));
    let answer = dial(session, rack, processor).and_then(|mut it| it.ask(&question));
    Ok(answer.with_context(|| format!("cannot tell whether {} has changed", old.name))? == Answer::Same(true))
}

/// The declared services of one tenant, once none of them is leaving.
pub fn settled(session: &mut Session, rack: RackId, tenant: &str) -> anyhow::Result<Vec<ServiceStatus>> {
    loop {
        let own = Vec::from_iter(services(session, rack)?.into_iter().filter(|it| it.tenant == tenant));
        let Some(leaving) = own.iter().find(|it| it.is_leaving) else { return Ok(own) };
        await_leave(session, rack, leaving)?;
    }
}

/// The turn of `service`, which the controller grants only while its tenant's services are still `own`.
pub fn turn(service: &ServiceStatus, own: &[ServiceStatus]) -> Turn {
    Turn { service: service.id, seen: own.iter().map(|it| it.seen).collect() }
}

/// Waits until an attempt that was told to leave has ended, and returns the cause if it did not end by itself. It fails
/// if the attempt still runs after its stop timeout.
pub fn await_leave(session: &mut Session, rack: RackId, old: &ServiceStatus) -> anyhow::Result<Option<String>> {
    let (ServiceStatus { name, tenant, .. }, mut killed) = (old, None);
    while services(session, rack)?.iter().any(|it| (it.id, it.attempt) == (old.id, old.attempt) && it.is_leaving) {
        // The rack carries on by itself, so a link that breaks, as in a handover, is only dialled again.
        if let Some((task, processor)) = old.task.zip(old.processor.as_ref())
            && let Ok(mut processor) = dial(session, rack, processor)
        {
            match tasks::stop::ask(&mut processor, &Question::Move(task), task, &session.config) {
                Ok(Answer::Killed(cause)) => killed = Some(cause),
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

/// Waits until each of `own` is ready. Those beside `mover` must pass their checks anew, since they may have hung.
fn await_all_ready(session: &mut Session, rack: RackId, own: &[ServiceStatus], mover: ServiceId) -> anyhow::Result<()> {
    for other in own.iter().filter(|it| it.id != mover) {
        if let Some(processor) = &other.processor {
            // A blade that does not answer this does not say that its service is ready either.
            drop(dial(session, rack, processor).and_then(|mut it| it.ask(&Question::CheckAgain(other.id))));
        }
    }
    own.iter().try_for_each(|it| await_ready(session, rack, it, 0))
}

/// Moves the declared services off drained processor blades, one at a time.
pub fn move_off(session: &mut Session, rack: RackId, blades: &[String]) -> anyhow::Result<()> {
    let is_there = |it: &ServiceStatus| it.processor.as_ref().is_some_and(|name| blades.contains(name));
    loop {
        let all = services(session, rack)?;
        let Some(ServiceStatus { tenant, .. }) = all.iter().find(|it| is_there(it) && it.restarts) else {
            for ServiceStatus { name, tenant, .. } in all.iter().filter(|it| is_there(it)) {
                crate::cli::complain(&format!("{name} of {tenant} stays, since its class does not restart it"));
            }
            return Ok(());
        };
        let own = settled(session, rack, tenant)?;
        let Some(service) = own.iter().find(|it| is_there(it) && it.restarts) else { continue };
        // One that is down may be this one's replica.
        await_all_ready(session, rack, &own, service.id)?;
        match session.client.propose(rack, Command::MoveService { tenant: tenant.clone(), turn: turn(service, &own) }) {
            Err(Refusal::Stale(_)) => continue,
            outcome => outcome?,
        };
        let killed = await_leave(session, rack, service)?;
        await_ready(session, rack, service, service.attempt + 1)?;
        if let Some(cause) = killed {
            bail!("{} of {tenant} has moved, but did not end cleanly: {cause}", service.name);
        }
    }
}
