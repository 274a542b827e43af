//! Who may send which command. The operator may send any, a part speaks only for itself and its tasks, and a tenant
//! only for its own regions.

use crate::{Rack, Step, invalid};
use fatewire_wire::command::{Command, NewRegion, Refusal};
use fatewire_wire::*;

/// Whether `asker` may see `tenant`'s things.
pub(crate) fn may_see(asker: &Identity, tenant: &str) -> bool {
    match asker {
        Identity::Operator | Identity::Part(_) => true,
        Identity::Tenant(name) => name == tenant,
        Identity::Port(..) => false,
    }
}

impl Rack {
    pub(crate) fn authorise(&self, sender: &Identity, command: &Command) -> Step {
        let view = self.view();
        let is_named = |name: &str| matches!(sender, Identity::Part(sender) if sender == name);
        let is = |part: PartId| view.parts.get(&part).is_some_and(|row| is_named(&row.name));
        let runs = |task: &TaskId| view.tasks.get(task).is_none_or(|row| is(row.processor));
        let is_part = matches!(sender, Identity::Part(_));
        let reigns = || view.reigning().is_some_and(|(active, _)| is(active.switch.part));
        let allowed = match command {
            Command::Join(join) => is_named(&join.name),
            Command::Promote { switch: life, .. }
            | Command::AddTask { processor: life, .. }
            | Command::AddService { processor: life, .. } => {
                view.parts.get(&life.part).map_or(is_part, |row| is_named(&row.name))
            }
            Command::Declare { switch, .. }
            | Command::Whole { switch, .. }
            | Command::Settle { switch, .. }
            | Command::Resume { switch, .. }
            | Command::Flushed { switch, .. }
            | Command::Survey { switch, .. }
            | Command::Balance { switch, .. } => {
                if view.reigning().is_none_or(|(active, _)| active.epoch != *switch) {
                    return Err(Refusal::Fenced(format!("reign {switch} of the switch is over")));
                }
                reigns()
            }
            Command::Map { task, .. } | Command::Unmap { task, .. } | Command::Grow { task, .. } => {
                is_part && runs(task)
            }
            Command::Condemn { tasks } => reigns() || (is_part && tasks.iter().all(|(task, _)| runs(task))),
            Command::EndTasks { tasks } => is_part && tasks.iter().all(|(task, _)| runs(task)),
            Command::EndAttempts(ends) => {
                is_part
                    && ends.iter().all(|(id, attempt, _)| {
                        view.services.get(id).is_none_or(|row| row.attempt != *attempt || is(row.processor.part))
                    })
            }
            Command::RemoveService { tenant, .. } => matches!(sender, Identity::Tenant(sender) if sender == tenant),
            Command::Tick => is_part,
            Command::Create(NewRegion { name, .. })
            | Command::Delete { name, .. }
            | Command::Untaint(name)
            | Command::Reset(name) => matches!(sender, Identity::Tenant(tenant) if *tenant == name.tenant),
            Command::ApplySpec { .. }
            | Command::SetQuota { .. }
            | Command::SetUser { .. }
            | Command::Drain(_)
            | Command::Undrain(_)
            | Command::Remove(_)
            | Command::Move { .. }
            | Command::DeclareDead { .. } => false,
        };
        match sender {
            _ if allowed => Ok(()),
            Identity::Operator => Ok(()),
            Identity::Tenant(tenant) => {
                invalid(format!("tenant {tenant} may not do this: it needs the operator's credential"))
            }
            Identity::Part(part) => invalid(format!("{part} may speak only for itself and its own tasks")),
            Identity::Port(..) => invalid("a task's port may not send commands"),
        }
    }
}
