//! Decides who may send which command. The operator may send any command. A part may act only for itself and its tasks,
//! and a tenant only on its own regions, volumes and services.

use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::{Command, NewRegion, Refusal, Retired};
use fatewire_wire::*;

/// Whether `asker` may see the tasks, regions and events of `tenant`.
pub(crate) fn may_see(asker: &Identity, tenant: &str) -> bool {
    match asker {
        Identity::Operator | Identity::Part(_) => true,
        Identity::Tenant(name) => name == tenant,
        Identity::Port(..) | Identity::Holder(..) => false,
    }
}

/// Refuses commands that are retired, or that `sender` may never send. This check needs no rows, so the leader makes it
/// before the command enters the log.
pub fn screen(sender: &Identity, command: &Command) -> Result<(), Refusal> {
    if matches!(command, Command::Retired(_)) {
        return invalid("this command is retired, and only old logs may hold it");
    }
    screen_sender(sender, command)
}

fn screen_sender(sender: &Identity, command: &Command) -> Result<(), Refusal> {
    let owner = match command {
        Command::RemoveService { tenant, .. }
        | Command::MoveService { tenant, .. }
        | Command::SetTerms { tenant, .. }
        | Command::FenceExports { tenant, .. } => Some(tenant),
        Command::Create(NewRegion { name, .. })
        | Command::Delete { name, .. }
        | Command::Choose { name, .. }
        | Command::DeleteCopy { name, .. }
        | Command::Cut(cut::NewCut { source: name, recipient: None, .. })
        | Command::GrowVolume { name, .. }
        | Command::Untaint(name)
        | Command::Reset(name) => Some(&name.tenant),
        _ => None,
    };
    match sender {
        Identity::Tenant(tenant) if owner != Some(tenant) => {
            invalid(format!("tenant {tenant} may not do this: it needs the operator's credential"))
        }
        Identity::Port(..) => invalid("a task's port may not send commands"),
        Identity::Holder(..) => invalid("these credentials have not been checked"),
        Identity::Tenant(_) | Identity::Part(_) | Identity::Operator => Ok(()),
    }
}

/// The tenant on whose behalf a command was sent, whether directly or through a processor blade. It is `None` for the
/// rack's own commands.
pub fn tenant_served(
    sender: &Identity,
    command: &Command,
    tenant_of: impl FnOnce(TaskId) -> Option<String>,
) -> Option<String> {
    match (sender, command) {
        (Identity::Tenant(tenant), _) => Some(tenant.clone()),
        (_, Command::AddTask { task, .. } | Command::AddAttempt { task, .. }) => Some(task.tenant.clone()),
        (_, Command::AddService { service, .. }) => Some(service.tenant.clone()),
        (
            _,
            Command::Map { task, .. }
            | Command::Unmap { task, .. }
            | Command::Grow { task, .. }
            | Command::Shrink { task, .. },
        ) => tenant_of(*task),
        (_, Command::Resize { task, .. }) => tenant_of(*task),
        (
            _,
            Command::Lock { task, .. }
            | Command::SetMounted { task, .. }
            | Command::UseMount { task, .. }
            | Command::NeedMount { task, .. },
        ) => tenant_of(*task),
        _ => None,
    }
}

impl Rack {
    /// The tenant of a task that has not failed.
    pub fn tenant_of(&self, task: TaskId) -> Option<String> {
        self.state.tasks.get(&task).map(|info| info.tenant.clone())
    }

    /// Refuses a command that revoked credentials have sent, directly or through a processor blade.
    pub(crate) fn check_claims(&self, sender: &Identity, command: &Command) -> CommandResult {
        let forwarded = match command {
            Command::AddTask { task, .. } | Command::AddAttempt { task, .. } => task.claim.clone(),
            // A service that outlasts a revocation may not start others, or stopping it would not end its credentials.
            Command::AddService { service, .. } => service.claim.as_ref().map(Identity::as_issued),
            _ => None,
        };
        for claim in forwarded.iter().chain(self.has(Feature::CheckedKeys).then_some(sender)) {
            pass::admit(claim, [self.view()].into_iter()).or_else(invalid)?;
        }
        Ok(())
    }

    pub(crate) fn authorise(&self, sender: &Identity, command: &Command) -> CommandResult {
        screen_sender(sender, command)?;
        let view = self.view();
        let is_named = |name: &str| matches!(sender, Identity::Part(sender) if sender == name);
        let is = |part: PartId| view.parts.get(&part).is_some_and(|row| is_named(&row.name));
        let runs = |task: &TaskId| view.tasks.get(task).is_none_or(|row| is(row.processor));
        let is_part = matches!(sender, Identity::Part(_));
        let is_active_switch = || view.active_switch().is_some_and(|(active, _)| is(active.switch.part));
        let allowed = match command {
            Command::Join(join) | Command::Rejoin { join, .. } => is_named(&join.name),
            Command::Answer { part, .. } => is_named(part),
            Command::ReportGoneBack => is_part,
            Command::Promote { switch: incarnation, .. }
            | Command::ReportShortage { blade: incarnation, .. }
            | Command::ReportCompared { processor: incarnation, .. }
            | Command::AddTask { processor: incarnation, .. }
            | Command::AddAttempt { processor: incarnation, .. }
            | Command::AddService { processor: incarnation, .. } => {
                view.parts.get(&incarnation.part).map_or(is_part, |row| is_named(&row.name))
            }
            Command::Declare { switch, .. }
            | Command::FinishRebuild { switch, .. }
            | Command::FinishRebuildWithCorruptPages { switch, .. }
            | Command::ChangeGroup { switch, .. }
            | Command::EndCut { switch, .. }
            | Command::AbandonRebuild { switch, .. }
            | Command::Retired(
                Retired::Settle { switch, .. } | Retired::Resume { switch, .. } | Retired::Doubt { switch, .. },
            )
            | Command::Flushed { switch, .. }
            | Command::Survey { switch, .. }
            | Command::ConfirmDeath { switch, .. }
            | Command::ChangeLeaseLength { switch, .. }
            | Command::SetTiming { switch, .. }
            | Command::Vouch { switch }
            | Command::ReportSlowness { switch, .. }
            | Command::Balance { switch, .. } => {
                if view.active_switch().is_none_or(|(active, _)| active.epoch != *switch) {
                    return Err(Refusal::Fenced(format!("switch epoch {switch} is over")));
                }
                is_active_switch()
            }
            Command::Map { task, .. }
            | Command::Unmap { task, .. }
            | Command::Grow { task, .. }
            | Command::Shrink { task, .. } => is_part && runs(task),
            Command::Resize { task, .. } | Command::Retired(Retired::ReserveLocal { task, .. }) => {
                is_part && runs(task)
            }
            Command::Lock { task, .. }
            | Command::SetMounted { task, .. }
            | Command::UseMount { task, .. }
            | Command::NeedMount { task, .. } => is_part && runs(task),
            Command::Condemn { tasks } => is_active_switch() || (is_part && tasks.iter().all(|(task, _)| runs(task))),
            Command::EndTasks { tasks } => is_part && tasks.iter().all(|(task, _)| runs(task)),
            Command::Retired(Retired::FailForgotten { task, .. }) => is_part && runs(task),
            Command::EndAttempts(ends) => {
                is_part
                    && ends.iter().all(|(id, attempt, _)| {
                        view.services.get(id).is_none_or(|row| row.attempt != *attempt || is(row.processor.part))
                    })
            }
            Command::ReportAttempt { service, attempt, .. } => {
                is_part
                    && view.services.get(service).is_none_or(|row| row.attempt != *attempt || is(row.processor.part))
            }
            Command::Tick | Command::Retired(Retired::ExpectDisks(_)) => is_part,
            Command::RemoveService { .. }
            | Command::MoveService { .. }
            | Command::SetTerms { .. }
            | Command::DrainBriefly(_)
            | Command::EndBriefDrain(_)
            | Command::Create(_)
            | Command::Delete { .. }
            | Command::Choose { .. }
            | Command::DeleteCopy { .. }
            | Command::Prune(_)
            | Command::Cut(_)
            | Command::FenceExports { .. }
            | Command::CutTogether { .. }
            | Command::RestoreService { .. }
            | Command::PutBack { .. }
            | Command::GrowVolume { .. }
            | Command::Untaint(_)
            | Command::Reset(_)
            | Command::ApplySpec { .. }
            | Command::Retired(Retired::SetQuota { .. })
            | Command::ChangeQuota { .. }
            | Command::SetUser { .. }
            | Command::DoubtUsers(_)
            | Command::SizePool { .. }
            | Command::SealService { .. }
            | Command::Revoke { .. }
            | Command::ChangeFabric(_)
            | Command::Drain(_)
            | Command::Undrain(_)
            | Command::Remove(_)
            | Command::Move { .. }
            | Command::Proceed { .. }
            | Command::InheritPolicy(_)
            | Command::DeclareDead { .. } => false,
        };
        match sender {
            Identity::Part(part) if !allowed => invalid(format!("{part} may speak only for itself and its own tasks")),
            _ => Ok(()),
        }
    }
}
