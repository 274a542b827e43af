//! The connections of local processes: which task each carries, and which are owed an answer.

use crate::host::ClientId;
use fatewire_wire::TaskId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Clients {
    tasks: BTreeMap<ClientId, TaskId>,
    /// The clients that are waiting for the answer to a call.
    callers: BTreeSet<ClientId>,
    /// The clients in `callers` whose call is `Close`.
    closers: BTreeSet<ClientId>,
}

impl Clients {
    pub fn admit(&mut self, client: ClientId, task: TaskId) {
        self.tasks.insert(client, task);
    }

    pub fn task(&self, client: ClientId) -> Option<TaskId> {
        self.tasks.get(&client).copied()
    }

    /// Forgets a client that has disconnected, and returns its task.
    pub fn remove(&mut self, client: ClientId) -> Option<TaskId> {
        self.callers.remove(&client);
        self.closers.remove(&client);
        self.tasks.remove(&client)
    }

    /// Records a call. Returns false if the client's last one is unanswered.
    pub fn begin_call(&mut self, client: ClientId) -> bool {
        self.callers.insert(client)
    }

    /// Ends a client's call, and returns whether it had one.
    pub fn end_call(&mut self, client: ClientId) -> bool {
        self.callers.remove(&client)
    }

    pub fn is_calling(&self, client: ClientId) -> bool {
        self.callers.contains(&client)
    }

    pub fn are_all_answered(&self) -> bool {
        self.callers.is_empty()
    }

    /// The clients that wait for an answer, and have no task.
    pub fn unadmitted(&self) -> Vec<ClientId> {
        self.callers.iter().copied().filter(|client| !self.tasks.contains_key(client)).collect()
    }

    /// Records that the client's call is `Close`.
    pub fn begin_close(&mut self, client: ClientId) {
        self.closers.insert(client);
    }

    /// Returns whether the client's call is `Close`, which the caller must then answer.
    pub fn take_close(&mut self, client: ClientId) -> bool {
        self.closers.remove(&client)
    }
}
