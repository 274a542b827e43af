//! What a processor blade needs from the machine that its tasks run on.

use fatewire_wire::command::Attachment;
use fatewire_wire::control_page::ControlPage;
use fatewire_wire::local::{Call, FromProcessor, FromTask};
use fatewire_wire::processor::{Answer, LogRange};
use fatewire_wire::service::{Account, ServiceRow};
use fatewire_wire::watermarks::Watermarks;
use fatewire_wire::{LinkId, ServiceId, TaskId};
use std::time::Duration;

/// One connection from a local process. A processor never sees the same id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// What happens on the host. It reaches the processor as mail.
#[derive(Debug)]
pub enum HostEvent {
    /// A client said something. Its first message makes it known.
    Message(ClientId, FromTask),
    /// A client's connection has ended.
    Gone(ClientId),
    /// The processor is to stop every task, and then exit.
    Shutdown,
    /// A client that has shown the operator's credential has sent [`FromTask::Shutdown`], with this timeout.
    OperatorShutdown(ClientId, Option<Duration>),
    /// A client has asked for [`Call::Detach`], and the kernel says that it is this user.
    Detach(ClientId, Account, Call),
    /// The process of a [`BlockingJob::Launch`] has ended, or could not start.
    Exited {
        /// The service.
        service: ServiceId,
        /// Which of its attempts.
        attempt: u32,
        /// The status of its `fatewire run`.
        status: i32,
    },
    /// The result of a [`BlockingJob::ReadLog`].
    Reply(LinkId, Answer),
}

/// Work that may block, which the processor leaves to its host. Each ends in one [`HostEvent`].
#[derive(Debug)]
pub enum BlockingJob {
    /// Runs an attempt of a service.
    Launch(ServiceId, ServiceRow),
    /// Reads a service's output for whoever asked on this link.
    ReadLog(LinkId, LogRange),
}

/// What a processor may do to a client's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// Wakes it, in case it is stopped.
    Continue,
    /// Kills it. A `run` task's whole tree dies with it.
    Kill,
}

/// The processor's effects on its host. Nothing blocks, and a client that has gone swallows whatever it is sent.
pub trait Host {
    /// Checks that the client may act as `tenant`, or says in one line why not.
    fn authenticate(&mut self, client: ClientId, tenant: &str, credential: &[u8]) -> Result<(), String>;

    /// Makes the control page of a task that was admitted with `maps`. It goes to the client with its welcome.
    fn new_control_page(&mut self, client: ClientId, maps: &[Attachment]) -> Result<ControlPage, String>;

    /// Makes watermarks for so many extents, which go to the client with its next answer.
    fn new_watermarks(&mut self, client: ClientId, extents: usize) -> Result<Watermarks, String>;

    /// What the task's ports show to the switch.
    fn ticket(&self, task: TaskId) -> Vec<u8>;

    /// The client's process.
    fn pid(&self, client: ClientId) -> u32;

    /// Sends at once. Rings and advice may be dropped for a client that has left many unread.
    fn send(&mut self, client: ClientId, message: FromProcessor);

    /// Signals the client's process.
    fn signal(&mut self, client: ClientId, signal: Signal);
}
