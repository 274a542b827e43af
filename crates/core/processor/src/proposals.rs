//! The commands that the controller has yet to answer, and what each is for.

use crate::host::ClientId;
use crate::resize::ResizeRequest;
use crate::services::AttemptEnd;
use fatewire_wire::command::{NewTask, TaskEnd};
use fatewire_wire::controller::RequestId;
use fatewire_wire::domain::Cause;
use fatewire_wire::{MapId, ServiceId, TaskId};
use std::collections::BTreeMap;

/// What a proposed command is for, which says what to do with its outcome.
pub(crate) enum Proposal {
    Admit(Box<Admitting>),
    Attach(TaskId),
    Growth(TaskId),
    /// A call of this client, which is answered with `Done`.
    Call(ClientId),
    Unmap(TaskId, MapId),
    Condemn(Vec<(TaskId, Cause)>),
    End(Vec<(TaskId, TaskEnd)>),
    /// A `Detach` call, with its client and the client's tenant.
    Detach(ClientId, String),
    EndAttempts(Vec<AttemptEnd>),
    Resize(TaskId, ResizeRequest),
}

/// An admission that the controller has yet to answer.
pub(crate) struct Admitting {
    pub client: ClientId,
    pub task: NewTask,
    pub service: Option<ServiceId>,
}

#[derive(Default)]
pub(crate) struct Proposals(BTreeMap<RequestId, Proposal>);

impl Proposals {
    pub fn insert(&mut self, request: RequestId, proposal: Proposal) {
        self.0.insert(request, proposal);
    }

    /// Takes the proposal that an outcome answers.
    pub fn remove(&mut self, request: &RequestId) -> Option<Proposal> {
        self.0.remove(request)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many admissions of a tenant's tasks and services are unanswered.
    pub fn admissions_of(&self, tenant: &str) -> usize {
        let is_tenants = |proposal: &&Proposal| match proposal {
            Proposal::Admit(admitting) => admitting.task.tenant == tenant,
            Proposal::Detach(_, owner) => owner == tenant,
            _ => false,
        };
        self.0.values().filter(is_tenants).count()
    }

    /// The client's unanswered admission.
    pub fn admission_of(&self, client: ClientId) -> Option<RequestId> {
        self.0.iter().find_map(|(id, it)| matches!(it, Proposal::Admit(it) if it.client == client).then_some(*id))
    }

    /// The clients whose services the controller may have added.
    pub fn detaching(&self) -> impl Iterator<Item = ClientId> {
        self.0.values().filter_map(|it| if let Proposal::Detach(client, _) = it { Some(*client) } else { None })
    }
}
