//! Moves the services that files have declared off drained processor blades.

use super::pace::{self, Want};
use crate::operate::Session;
use anyhow::{Context, bail};
use fatewire_control_state::query::{Answer, Query, ServiceStatus};
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::processor::Question;
use fatewire_wire::service::Turn;
use fatewire_wire::{PartId, RackId};

/// Moves them one at a time.
pub fn move_off(session: &mut Session, rack: RackId, blades: &[String]) -> anyhow::Result<()> {
    let is_there = |it: &ServiceStatus| it.processor.as_ref().is_some_and(|name| blades.contains(name));
    loop {
        let all = pace::services(session, rack)?;
        let Some(ServiceStatus { tenant, .. }) = all.iter().find(|it| is_there(it) && it.restarts) else {
            for ServiceStatus { name, tenant, .. } in all.iter().filter(|it| is_there(it)) {
                crate::cli::complain(&format!("{name} of {tenant} stays, since its class does not restart it"));
            }
            return Ok(());
        };
        let own = pace::settled(session, rack, tenant)?;
        let Some(service) = own.iter().find(|it| is_there(it) && it.restarts) else { continue };
        // One that is down may be this one's replica.
        for other in own.iter().filter(|it| it.id != service.id) {
            pace::await_state(session, rack, other, 0, Want::Steady)?;
        }
        pace::check_all_again(session, rack, own.iter().filter(|it| it.id != service.id))?;
        pace::await_state(session, rack, service, 0, Want::Ready)?;
        let Some(to) = find_place(session, rack, service)? else { continue };
        let turn = Turn { to: Some(to), ..pace::turn(service, &own) };
        match session.client.propose(rack, Command::MoveService { tenant: tenant.clone(), turn }) {
            Err(Refusal::Stale(_)) => continue,
            outcome => outcome?,
        };
        let killed = pace::await_leave(session, rack, service)?;
        pace::await_state(session, rack, service, service.attempt + 1, Want::Ready)?;
        if let Some(cause) = killed {
            bail!("{} of {tenant} has moved, but did not end cleanly: {cause}", service.name);
        }
    }
}

/// The best processor blade that has all that the service needs in order to start, or `None` if the service has gone.
fn find_place(session: &mut Session, rack: RackId, service: &ServiceStatus) -> anyhow::Result<Option<PartId>> {
    let trials = match session.client.query_majority(rack, Query::Trials(service.id))? {
        Answer::Trials(Err(Refusal::Stale(_))) => return Ok(None),
        Answer::Trials(trials) => trials?,
        _ => bail!("the controller gave an unexpected answer"),
    };
    let (parts, mut refusals) = (session.current(rack, false)?.parts, Vec::new());
    for trial in trials {
        let id = trial.row.processor.part;
        let name = &parts.iter().find(|it| it.id == id).context("a processor blade has just been removed")?.name;
        match pace::dial(session, rack, name).and_then(|mut it| it.ask(&Question::TryStart(trial.into()))) {
            Ok(_) => return Ok(Some(id)),
            Err(why) => refusals.push(format!("on {name}, {why:#}")),
        }
    }
    refusals.truncate(3);
    bail!("{} of {} could not start elsewhere, so it runs on: {}", service.name, service.tenant, refusals.join("; "))
}
