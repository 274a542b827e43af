//! Revokes a tenant's credentials, and makes those of the present generation.

use super::Session;
use crate::cli::{Global, complain};
use anyhow::{Context, bail, ensure};
use fatewire_control_state::query::{Answer, Query};
use fatewire_net::Credentials;
use fatewire_wire::Identity;
use fatewire_wire::command::Command;
use fatewire_wire::pass::{Generation, Pass};
use std::time::SystemTime;

/// Ends every credential that `tenant` has been given, in every rack.
pub fn revoke(global: &Global, tenant: &str) -> anyhow::Result<()> {
    ensure!(global.rack.is_none(), "credentials are revoked in every rack; leave out --rack");
    let mut session = Session::open_as_operator(global)?;
    session.find_all_racks(global)?;
    let mut generation = Generation::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_millis())?;
    for rack in session.racks.clone() {
        generation = generation.max(1 + generation_in(session.client.query_majority(rack, Query::Tenants)?, tenant)?);
    }
    for rack in session.racks.clone() {
        let revoked = session.commit(rack, Command::Revoke { tenant: tenant.into(), generation });
        revoked.with_context(|| format!("rack {rack} may still take the old credentials; repeat the command"))?;
    }
    Ok(())
}

/// Turns the caller's credentials into ones that may be handed out, because they can be revoked.
pub fn to_hand_out(global: &Global, own: Credentials) -> anyhow::Result<Credentials> {
    let Identity::Holder(tenant, pass) = own.claim() else { return Ok(own) };
    if **pass != Pass::Operator {
        return Ok(own);
    }
    let mut session = Session::open_as_operator(global)?;
    let generation = match session.ask(session.racks[0], Query::Tenants) {
        Ok(answer) => generation_in(answer, tenant)?,
        Err(error) => {
            complain(&format!("these will work only if tenant {tenant}'s credentials were never revoked: {error}"));
            0
        }
    };
    Ok(session.config.authority()?.holder(tenant, Pass::Issued(generation)))
}

fn generation_in(answer: Answer, tenant: &str) -> anyhow::Result<Generation> {
    let Answer::Tenants(tenants) = answer else { bail!("the controller gave an unexpected answer") };
    Ok(tenants.iter().find(|it| it.name == tenant).map_or(0, |it| it.generation))
}
