//! Gives a rack that was added later the fate specification, quotas, tenants' users and revocations that the others have.

use crate::cli::{Global, complain};
use crate::operate::Session;
use anyhow::bail;
use fatewire_config::Config;
use fatewire_control_state::query::{Answer, Query, Rules, TenantUsage};
use fatewire_controller::Client;
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, Quota, QuotaChange};
use std::collections::BTreeSet;

/// The file that exists while a rack still has to get the policy, so that the next `up` finishes an interrupted one.
fn marker(config: &Config, rack: RackId) -> std::path::PathBuf {
    config.folder.lock(&format!(".new-rack-{rack}"))
}

/// Marks the racks that `old` lacks. One that serves already was added by other hosts, and may have its own policy by now.
pub fn mark_new_racks(old: &Config, new: &Config) -> anyhow::Result<()> {
    let serves = |rack| {
        let status = Client::new(old, &old.caller(None).ok()?).ok()?.status(&[rack], false).ok()?;
        Some(status.racks.iter().any(|it| it.serving))
    };
    for rack in new.racks().into_iter().filter(|rack| !old.racks().contains(rack)) {
        if new.is_standalone() || serves(rack) != Some(true) {
            std::fs::File::create(marker(new, rack))?;
        }
    }
    Ok(())
}

/// Gives each marked rack the policy of the first other rack, or says why it could not.
pub fn copy_to_marked_racks(global: &Global, config: &Config) -> anyhow::Result<()> {
    let (marked, others): (Vec<_>, Vec<_>) = config.racks().into_iter().partition(|it| marker(config, *it).exists());
    for rack in marked {
        if let Some(&from) = others.first()
            && let Err(error) = copy(global, from, rack)
        {
            complain(&format!(
                "rack {rack} lacks the specification and the quotas of rack {from} ({error:#}); unless `up` on \
                 another host copies them, repeat `fate apply` and `tenant set`, and any `credentials --revoke`"
            ));
        }
        std::fs::remove_file(marker(config, rack))?;
    }
    Ok(())
}

/// Copies the policy of rack `from` to rack `to`, except what `to` has been given already. If `to` has the number, and so
/// the log, of a rack that was removed, nothing of that one's policy stays.
fn copy(global: &Global, from: RackId, to: RackId) -> anyhow::Result<()> {
    let mut session = Session::open_as_operator(&Global { rack: Some(to), ..global.clone() })?;
    let ((rules, tenants), (own_rules, own_tenants)) = (read(&mut session, from)?, read(&mut session, to)?);
    for (tenant, generation) in crate::operate::revocation::revocations(&mut session, from)? {
        session.commit(to, Command::Revoke { tenant, generation })?;
    }
    let is_reused =
        session.config.is_standalone() && session.current(to, false)?.racks.iter().any(|it| !it.removed.is_empty());
    let settings = |all: &[TenantUsage], name: &str| {
        all.iter().find(|it| it.name == name).map(|it| (it.quota, it.user.clone())).unwrap_or_default()
    };
    for name in tenants.iter().chain(&own_tenants).map(|it| it.name.clone()).collect::<BTreeSet<_>>() {
        let ((quota, user), (has, own_user)) = (settings(&tenants, &name), settings(&own_tenants, &name));
        let lacking = |limit: fn(Quota) -> Option<u64>| {
            (limit(has) != limit(quota) && (is_reused || limit(has).is_none())).then(|| limit(quota))
        };
        let change = QuotaChange {
            memory: lacking(|it| it.memory),
            storage: lacking(|it| it.storage),
            tasks: lacking(|it| it.tasks),
            regions: lacking(|it| it.regions),
            local: lacking(|it| it.local),
            bandwidth: lacking(|it| it.bandwidth),
        };
        if change != QuotaChange::default() {
            session.commit(to, Command::ChangeQuota { tenant: name.clone(), change })?;
        }
        if user != own_user && (is_reused || own_user.is_none()) {
            session.commit(to, Command::SetUser { tenant: name, user })?;
        }
    }
    // This comes last, since the rack's tasks may make it fail.
    if is_reused || own_rules.spec_version == 0 {
        session.commit(to, Command::ApplySpec { spec: rules.spec, dry_run: false })?;
    }
    Ok(())
}

fn read(session: &mut Session, rack: RackId) -> anyhow::Result<(Rules, Vec<TenantUsage>)> {
    let mut ask = |query| match session.client.query(rack, query)? {
        fatewire_controller::Reading { stale: Some(why), .. } => bail!("{why}"),
        reading => Ok(reading.answer),
    };
    match (ask(Query::Rules)?, ask(Query::Tenants)?) {
        (Answer::Rules(rules), Answer::Tenants(tenants)) => Ok((rules, tenants)),
        _ => bail!("the controller gave an unexpected answer"),
    }
}
