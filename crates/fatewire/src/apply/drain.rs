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
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// For how long a refusal to move with its memory is taken to be passing, and the wait between two tries.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_WAIT: Duration = Duration::from_millis(250);

/// Moves them one at a time.
pub fn move_off(session: &mut Session, rack: RackId, blades: &[String]) -> anyhow::Result<()> {
    let is_there = |it: &ServiceStatus| it.processor.as_ref().is_some_and(|name| blades.contains(name));
    let mut left = BTreeSet::new();
    loop {
        // Another may arrive at any time.
        let is_untried = |it: &ServiceStatus| is_there(it) && it.is_movable && !left.contains(&it.id);
        if let Some(service) = moving::movable(session, rack)?.into_iter().find(is_untried) {
            left.extend((!carry_off(session, rack, &service, is_there)?).then_some(service.id));
            continue;
        }
        let all = pace::services(session, rack)?;
        let Some(ServiceStatus { tenant, .. }) = all.iter().find(|it| is_there(it) && it.restarts) else {
            for ServiceStatus { name, tenant, .. } in all.iter().filter(|it| is_there(it)) {
                complain(&format!("{name} of {tenant} stays, since its class does not restart it"));
            }
            return Ok(());
        };
        let own = pace::settled(session, rack, tenant)?;
        let Some(service) = own.iter().find(|it| is_there(it) && it.restarts) else { continue };
        if is_untried(service) {
            continue;
        }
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
        complain(&format!("{} of {tenant} is to start again with empty memory", service.name));
        let killed = pace::await_leave(session, rack, service)?;
        pace::await_state(session, rack, service, service.attempt + 1, Want::Ready)?;
        if let Some(cause) = killed {
            bail!("{} of {tenant} has moved, but did not end cleanly: {cause}", service.name);
        }
    }
}

/// Moves a service with its memory, and returns whether it has left. It fails if the drain would otherwise empty one that
/// might move later.
fn carry_off(
    session: &mut Session,
    rack: RackId,
    ServiceStatus { id, name, tenant, .. }: &ServiceStatus,
    is_there: impl Fn(&ServiceStatus) -> bool,
) -> anyhow::Result<bool> {
    let mut first_refusal = None;
    loop {
        let Some(service) = moving::at_rest(session, rack, tenant, name)?.filter(|it| it.id == *id && is_there(it))
        else {
            return Ok(true);
        };
        let why = match moving::carry(session, rack, &service, None)? {
            Ok(Moved { processor, pause }) => {
                complain(&format!("moved {name} of {tenant} to {processor}, with a pause of {pause:?}"));
                return Ok(true);
            }
            Err(why) => why,
        };
        if service.can_carry && first_refusal.get_or_insert_with(Instant::now).elapsed() < PATIENCE {
            std::thread::sleep(RETRY_WAIT);
            continue;
        }
        // A drain restarts only the services from tenants' files.
        let is_declared = pace::services(session, rack)?.iter().any(|it| it.id == *id);
        if is_declared && service.can_carry && service.declared.before_stop.is_empty() {
            bail!(
                "{why:#}; a restart would empty it, so repeat the drain once that is mended, or give {name} a \
                 `before_stop` command"
            );
        }
        complain(&format!("{why:#}"));
        return Ok(false);
    }
}
