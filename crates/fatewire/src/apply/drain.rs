//! Moves services off drained processor blades.

use super::pace::{self, Want};
use super::places::find_place;
use crate::cli::complain;
use crate::operate::Session;
use crate::tasks::moving::{self, Moved};
use anyhow::bail;
use fatewire_control_state::query::ServiceStatus;
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::service::Turn;

/// Moves them one at a time.
pub fn move_off(session: &mut Session, rack: RackId, blades: &[String]) -> anyhow::Result<()> {
    let is_there = |it: &ServiceStatus| it.processor.as_ref().is_some_and(|name| blades.contains(name));
    carry_off(session, rack, is_there)?;
    loop {
        let all = pace::services(session, rack)?;
        let Some(ServiceStatus { tenant, .. }) = all.iter().find(|it| is_there(it) && it.restarts) else {
            for ServiceStatus { name, tenant, .. } in all.iter().filter(|it| is_there(it)) {
                complain(&format!("{name} of {tenant} stays, since its class does not restart it"));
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
        let Some(to) = find_place(session, rack, service, None, false)? else { continue };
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

/// Moves the movable services with their memory, and says which of the declared ones are left to start afresh.
fn carry_off(session: &mut Session, rack: RackId, is_there: impl Fn(&ServiceStatus) -> bool) -> anyhow::Result<()> {
    for service in moving::movable(session, rack)?.iter().filter(|it| is_there(it)) {
        let ServiceStatus { name, tenant, .. } = service;
        complain(&match moving::carry(session, rack, service, None)? {
            Ok(Moved { processor, pause }) => {
                format!("moved {name} of {tenant} to {processor}, with a pause of {pause:?}")
            }
            Err(why) => format!("{why:#}"),
        });
    }
    for ServiceStatus { name, tenant, .. } in
        pace::services(session, rack)?.iter().filter(|it| is_there(it) && it.restarts)
    {
        complain(&format!("{name} of {tenant} is to start again with empty memory"));
    }
    Ok(())
}
