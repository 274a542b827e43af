//! The interface between a processor blade's state machine and the host on which its tasks run.

use fatewire_wire::command::{Attachment, RegionName};
use fatewire_wire::control_page::ControlPage;
use fatewire_wire::local::{Call, FromProcessor, FromTask};
use fatewire_wire::pass::Generation;
use fatewire_wire::pool::Totals;
use fatewire_wire::processor::{Answer, Digest, LogRange, Trial};
use fatewire_wire::service::{Account, ServiceRow};
use fatewire_wire::view::View;
use fatewire_wire::watermarks::Watermarks;
use fatewire_wire::{LinkId, ServiceId, TaskId, TenantId};
use std::time::Duration;

/// One connection from a local process. A processor never sees the same id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// An event on the host. The processor receives it as mail.
#[derive(Debug)]
pub enum HostEvent {
    /// A client has sent a message. The processor first learns of a client from such a message.
    Message(ClientId, FromTask),
    /// A client's connection has ended.
    Gone(ClientId),
    /// The process has received SIGTERM. The processor must stop every task, and then exit.
    Shutdown,
    /// A client that has shown the operator's credential has sent [`FromTask::Shutdown`].
    #[allow(missing_docs, reason = "the fields are that message's")]
    OperatorShutdown { client: ClientId, timeout: Option<Duration>, unmount: bool },
    /// A client has sent [`Call::Detach`]. The account is the one that the kernel reports for the client's process.
    Detach(ClientId, Account, Call),
    /// The process of a [`BlockingJob::Launch`] has ended, or could not start.
    Exited {
        /// The service.
        service: ServiceId,
        /// The number of the attempt that has ended.
        attempt: u32,
        /// The exit status of the attempt's `fatewire run`.
        status: i32,
    },
    /// The result of a [`BlockingJob`] that answers a question.
    Reply(LinkId, Answer),
    /// The result of a [`BlockingJob::CheckHolders`].
    Checked(ClientId, Result<(), String>),
}

/// Work that may block, and that the host therefore does on another thread. Each job ends with one [`HostEvent`].
#[derive(Debug)]
pub enum BlockingJob {
    /// Runs an attempt of a service, with credentials of this generation.
    Launch(ServiceId, ServiceRow, Generation),
    /// Reads a service's output, to answer the question that arrived on this link.
    ReadLog(LinkId, LogRange),
    /// Opens a service's secrets and compares their digest with this, to answer the question that arrived on this link.
    CompareSecrets(LinkId, ServiceRow, Digest),
    /// Finds out whether an attempt could start, to answer the question that arrived on this link.
    TryStart(LinkId, Box<Trial>),
    /// Finds what the program with this process id needs of a host, to answer the question that arrived on this link.
    Survey(LinkId, ServiceRow, u32, Vec<fatewire_wire::moving::Reading>),
    /// Reads the host's clocks, to answer the question that arrived on this link.
    ReadClocks(LinkId),
    /// Gives a launched attempt what its file now declares. It is done before any later job, and has no event.
    Amend(ServiceId, ServiceRow),
    /// Carries out a client's [`Call::CheckHolders`].
    CheckHolders(ClientId, RegionName),
    /// The same, to answer the question that arrived on this link.
    FindHolders(LinkId, RegionName),
}

/// A signal that a processor may send to a client's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// SIGCONT, in case the process has been stopped.
    Continue,
    /// SIGKILL. All the processes of a `run` task die with its pager.
    Kill,
}

/// The effects that a processor can have on its host. No call blocks, and a message to a client that has disconnected
/// is dropped.
pub trait Host {
    /// Checks that by these rows the client may act as `tenant`, or says in one line why not.
    fn authenticate(&mut self, client: ClientId, tenant: &str, credential: &[u8], view: &View) -> Result<(), String>;

    /// Creates the control page of a task that was admitted with `maps`. The client gets it with the `Welcome` answer.
    fn new_control_page(&mut self, client: ClientId, maps: &[Attachment]) -> Result<ControlPage, String>;

    /// Creates watermarks for a volume of `extents` extents. The client gets them with its next answer.
    fn new_watermarks(&mut self, client: ClientId, extents: usize) -> Result<Watermarks, String>;

    /// Whether one more control page or file of watermarks could be handed over.
    fn can_keep_file(&self) -> bool {
        true
    }

    /// The credential with which the task's ports authenticate to the switch.
    fn ticket(&self, task: TaskId) -> Vec<u8>;

    /// The id of the client's process.
    fn pid(&self, client: ClientId) -> u32;

    /// Whether the process of the task with this control page has begun to close its descriptors. Its pipes may then end
    /// long before its connection does. A host whose processes vanish at once need not say.
    fn is_exiting(&self, _control_page: &ControlPage) -> bool {
        false
    }

    /// Gives a `run` task a seat with this floor in the host's pool of local memory, or changes its floor. A host without a
    /// pool need not.
    fn seat(&mut self, _task: TaskId, _client: ClientId, _tenant: TenantId, _floor_bytes: u64) {}

    /// Frees the seat of a task whose process has gone.
    fn unseat(&mut self, _task: TaskId) {}

    /// Keeps a tenant's loans within its quota of local memory, if it has one.
    fn limit_loans(&mut self, _tenant: TenantId, _quota_bytes: Option<u64>) {}

    /// Gives the pool a size, or has it follow what the host can spare.
    fn size_pool(&mut self, _bytes: Option<u64>) {}

    /// The pool as a whole.
    fn pool(&mut self) -> Totals {
        Totals::default()
    }

    /// Sends a message at once. `Ring` and `Advice` may be dropped if the client has left many messages unread.
    fn send(&mut self, client: ClientId, message: FromProcessor);

    /// Signals the client's process.
    fn signal(&mut self, client: ClientId, signal: Signal);
}
