//! Gives a new rack the policy of another before its first part joins, so that it never serves without quotas and revocations.
//! A rack that only looks new, because its log was wiped, serves no tenant until a storage blade has had the chance to say so.

use super::Replica;
use crate::raft::group::Group;
use fatewire_control_state::Rack;
use fatewire_wire::command::{Command, DEFAULT_TENANT, Refusal};
use fatewire_wire::controller::RequestId;
use fatewire_wire::view::PartKind;
use fatewire_wire::{Identity, RackId, Time};
use tokio::time::Instant;

impl Replica {
    /// Whether `rack` should have storage blades, and its log knows of none. They may know of revocations and users that it lacks.
    pub(super) fn may_be_wiped(&self, rack: RackId, group: &Group) -> bool {
        !group.has_heard_a_disk() && self.config.of_kind(PartKind::Storage).any(|it| it.rack == rack)
    }

    /// The refusal of `command`, if it must wait until the policy of `rack` is known.
    pub(super) async fn await_policy(
        &self,
        rack: RackId,
        group: &Group,
        sender: &Identity,
        command: &Command,
    ) -> Option<Refusal> {
        let is_tenants = match command {
            Command::AddTask { task, .. } => task.claim.as_ref().is_some_and(Identity::is_revocable),
            Command::AddService { service, .. } => {
                service.tenant != DEFAULT_TENANT || service.claim.as_ref().is_some_and(Identity::is_revocable)
            }
            _ => sender.is_revocable(),
        };
        if is_tenants && self.may_be_wiped(rack, group) {
            return Some(Refusal::Busy(format!(
                "rack {rack} serves no tenant until one of its storage blades has joined"
            )));
        }
        let is_join =
            matches!(command, Command::Join(join) | Command::Rejoin { join, .. } if join.kind != PartKind::Controller);
        if !is_join || group.has_parts() == Ok(true) {
            return None;
        }
        let refuse = |why| Refusal::Busy(format!("rack {rack} is new, and waits for the other racks' policy: {why}"));
        self.inherit_policy(rack, group).await.err().map(refuse)
    }

    /// Commits the policy of the first other rack that has parts, if there is one.
    async fn inherit_policy(&self, rack: RackId, group: &Group) -> Result<(), String> {
        group.has_caught_up()?;
        let mut others = self.groups();
        others.remove(&rack);
        let Some(source) = others.values().find(|other| other.has_parts() == Ok(true)) else {
            return others.values().try_for_each(|other| other.has_parts().map(drop));
        };
        self.catch_up(source, Instant::now() + self.config.timing.command_deadline()).await?;
        // A part that has yet to answer the roll call may show that the policy is out of date.
        let policy = source.read(|rack| rack.view().era.absent.is_empty().then(|| rack.policy())).await?;
        let policy = policy.ok_or("one of those waits for a part after a cold start")?;
        if policy == group.read(Rack::policy).await? {
            return Ok(());
        }
        let (id, command) = (RequestId { client: rand::random(), serial: 1 }, Command::InheritPolicy(Box::new(policy)));
        let outcome = group.propose(Identity::Operator, id, command, Time::NEVER, None, None).await;
        if let Err(refusal) = outcome.map_err(|_| "this replica does not lead it")? {
            tracing::warn!(%rack, %refusal, "the new rack lacks some of the others' policy");
        }
        Ok(())
    }
}
