//! Revokes a tenant's credentials, and makes those of the present generation.

use super::Session;
use crate::cli::{Global, complain};
use crate::tasks::Processor;
use anyhow::{Context, bail, ensure};
use fatewire_cluster::ready;
use fatewire_control_state::query::{Answer, Query};
use fatewire_control_state::status::PartHealth;
use fatewire_net::Credentials;
use fatewire_wire::Identity;
use fatewire_wire::RackId;
use fatewire_wire::command::Command;
use fatewire_wire::pass::{EVERY_TENANT, Generation, Pass, generation_in, next_generation};
use fatewire_wire::processor::{self, Question};
use fatewire_wire::view::PartKind;
use std::collections::BTreeMap;

/// Ends every credential that `tenant` has been given, in every rack.
pub fn revoke(global: &Global, tenant: &str) -> anyhow::Result<()> {
    fatewire_spec::check_name("tenant", tenant).map_err(anyhow::Error::msg)?;
    ensure!(global.rack.is_none(), "credentials are revoked in every rack; leave out --rack");
    let mut session = Session::open_as_operator(global)?;
    session.find_all_racks(global)?;
    let generation = next_generation(latest_generation(&mut session, tenant)?, rand::random());
    commit_everywhere(&mut session, tenant, generation)?;
    let deadline = session.config.timing.command_deadline();
    let unmet = ready::wait(deadline, || uninformed(&mut session, tenant, generation))?;
    unmet.map_or(Ok(()), |why| {
        bail!("the controller refuses the old credentials, but they may still stop tasks and read logs: {why}")
    })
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

/// Names a live processor blade that has not confirmed the revocation. It answers tenants' questions from its own rows.
fn uninformed(session: &mut Session, tenant: &str, generation: Generation) -> anyhow::Result<Option<String>> {
    let question = Question::HasGeneration(tenant.into(), generation);
    for rack in session.racks.clone() {
        let parts = session.current(rack, false)?.parts;
        for part in parts.iter().filter(|it| it.kind == PartKind::Processor && it.state != PartHealth::Dead) {
            let answer = Processor::dial(&session.credentials, part).and_then(|mut it| it.ask(&question));
            if !matches!(answer, Ok(processor::Answer::Same(true))) {
                return Ok(Some(format!("{} has not heard of the revocation; mend its links, or stop it", part.name)));
            }
        }
    }
    Ok(None)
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
