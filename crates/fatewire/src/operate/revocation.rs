//! Revokes a tenant's credentials, and makes those of the present generation.

use super::Session;
use crate::cli::{Global, complain};
use anyhow::{Context, bail, ensure};
use fatewire_control_state::query::{Answer, Query};
use fatewire_net::Credentials;
use fatewire_wire::Identity;
use fatewire_wire::RackId;
use fatewire_wire::command::Command;
use fatewire_wire::pass::{EVERY_TENANT, Generation, Pass, generation_in, next_generation};
use std::collections::BTreeMap;

/// Ends every credential that `tenant` has been given, in every rack.
pub fn revoke(global: &Global, tenant: &str) -> anyhow::Result<()> {
    fatewire_spec::check_name("tenant", tenant).map_err(anyhow::Error::msg)?;
    ensure!(global.rack.is_none(), "credentials are revoked in every rack; leave out --rack");
    let mut session = Session::open_as_operator(global)?;
    session.find_all_racks(global)?;
    let generation = next_generation(latest_generation(&mut session, tenant)?, rand::random());
    commit_everywhere(&mut session, tenant, generation)
}

/// Gives every rack the revocation of all credentials that any has, so that all take the same ones.
pub fn spread_revocation_of_all(global: &Global) -> anyhow::Result<()> {
    let global = &Global { rack: None, ..global.clone() };
    let mut session = Session::open_as_operator(global)?;
    session.find_all_racks(global)?;
    match latest_generation(&mut session, EVERY_TENANT)? {
        0 => Ok(()),
        generation => commit_everywhere(&mut session, EVERY_TENANT, generation),
    }
}

/// What a majority says of a rack's revocations.
pub fn revocations(session: &mut Session, rack: RackId) -> anyhow::Result<BTreeMap<String, Generation>> {
    revocations_in(session.client.query_majority(rack, Query::Revocations)?)
}

fn latest_generation(session: &mut Session, tenant: &str) -> anyhow::Result<Generation> {
    session
        .racks
        .clone()
        .into_iter()
        .try_fold(0, |latest, rack| Ok(generation_in(&revocations(session, rack)?, tenant).max(latest)))
}

fn commit_everywhere(session: &mut Session, tenant: &str, generation: Generation) -> anyhow::Result<()> {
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
    let generation = match session.ask(session.racks[0], Query::Revocations) {
        Ok(answer) => generation_in(&revocations_in(answer)?, tenant),
        Err(error) => {
            complain(&format!("these will work only if tenant {tenant}'s credentials were never revoked: {error}"));
            0
        }
    };
    Ok(session.config.authority()?.holder(tenant, Pass::Issued(generation)))
}

fn revocations_in(answer: Answer) -> anyhow::Result<BTreeMap<String, Generation>> {
    let Answer::Revocations(all) = answer else { bail!("the controller gave an unexpected answer") };
    Ok(all)
}
