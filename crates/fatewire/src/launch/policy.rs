//! Gives a rack that was added later the fate specification, quotas and tenants' users that the others have.

use crate::cli::Global;
use crate::operate::Session;
use anyhow::bail;
use fatewire_control_state::query::{Answer, Query, Rules, TenantUsage};
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, Quota};

/// Copies the policy of rack `from` to rack `to`, except what `to` has been given already.
pub fn copy(global: &Global, from: RackId, to: RackId) -> anyhow::Result<()> {
    let mut session = Session::open(&Global { tenant: None, rack: Some(to), ..global.clone() })?;
    let ((rules, tenants), (own_rules, own_tenants)) = (read(&mut session, from)?, read(&mut session, to)?);
    if own_rules.spec_version == 0 {
        session.commit(to, Command::ApplySpec { spec: rules.spec, dry_run: false })?;
    }
    for TenantUsage { name, quota, user, .. } in tenants {
        let own = own_tenants.iter().find(|own| own.name == name);
        if quota != Quota::default() && own.is_none_or(|own| own.quota == Quota::default()) {
            session.commit(to, Command::SetQuota { tenant: name.clone(), quota })?;
        }
        if user.is_some() && own.is_none_or(|own| own.user.is_none()) {
            session.commit(to, Command::SetUser { tenant: name, user })?;
        }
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
