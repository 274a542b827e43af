//! Carries the connections of local processes through a [handover](crate::processor::handover).

use super::{Client, Clients};
use crate::processor::handover::{Bequest, Number, Order};
use crate::processor::privileged_helpers::{channels, serve_steps};
use fatewire_net::Driver;
use fatewire_processor::{ClientId, HostEvent};
use fatewire_sys::exec::adopt;
use fatewire_sys::packet::PacketSocket;
use fatewire_wire::command::Refusal;
use fatewire_wire::control_page::{ControlPage, Words};
use fatewire_wire::local::{Call, FromProcessor, FromTask, HandoverOrder};
use fatewire_wire::{Identity, decode, encode};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::sync::Arc;

#[derive(Encode, Decode)]
#[cbor(map)]
pub(in crate::processor) struct SuspendedClients {
    #[n(0)]
    last: u64,
    #[n(1)]
    clients: BTreeMap<u64, SuspendedClient>,
}

/// See [`Client`] for the fields.
#[derive(Encode, Decode)]
#[cbor(map)]
struct SuspendedClient {
    #[n(0)]
    socket: Number,
    #[n(1)]
    process: Option<Number>,
    #[n(2)]
    control_page: Option<Number>,
    #[n(3)]
    has_task: bool,
    #[n(4)]
    is_taskless: bool,
    #[n(5)]
    file_system: Option<String>,
    /// The call, as a message has it.
    #[n(6)]
    deferred: Option<ByteVec>,
    /// The channel of its privileged helper.
    #[n(7)]
    channel: Option<Number>,
}

impl Clients {
    pub(super) fn order_handover(&mut self, id: ClientId, order: HandoverOrder, events: &mut Vec<HostEvent>) {
        if self.identify(&order.credential) != Some(Identity::Operator) {
            return self.remove(id, events);
        }
        // The operator's token also opens the web page, so it alone must not run a program as this process's user.
        let user = self.clients[&id].peer.uid;
        if !user.is_root() && user != rustix::process::geteuid() {
            let refusal = Refusal::Invalid("that takes the user who started the cluster".into());
            return fatewire_processor::Host::send(self, id, FromProcessor::Answer(Err(refusal)));
        }
        self.taskless.remove(&id);
        self.orders.push(Order {
            client: id,
            program: OsString::from_vec(order.program).into(),
            is_trial: order.is_trial,
        });
    }

    pub fn take_orders(&mut self) -> Vec<Order> {
        std::mem::take(&mut self.orders)
    }

    pub fn is_connected(&self, id: ClientId) -> bool {
        self.clients.contains_key(&id)
    }

    /// The process of some client whose socket has no room for its answer.
    pub fn unread_answer(&self) -> Option<i32> {
        self.unsent.keys().find_map(|id| Some(self.clients.get(id)?.peer.pid.as_raw_pid()))
    }

    /// Starts to keep new calls from the processor, or passes on those that were kept.
    pub fn defer_calls(&mut self, defers: bool, events: &mut Vec<HostEvent>) {
        if std::mem::replace(&mut self.defers, defers) && !defers {
            for id in self.clients.keys().copied().collect::<Vec<_>>() {
                if let Some(call) = self.clients.get_mut(&id).and_then(|client| client.deferred.take()) {
                    self.pass_on(id, call, events);
                }
            }
        }
    }

    /// Keeps `message` from the processor if a handover is settling, and returns it otherwise. A close goes through,
    /// since a task that is ending cannot be handed over.
    pub(super) fn defer(&mut self, id: ClientId, message: FromTask) -> Option<FromTask> {
        match message {
            message if !self.defers => return Some(message),
            // A second call is ignored, as it is while one is in flight.
            FromTask::Call(call) if !matches!(call, Call::Close(_)) => {
                _ = self.clients.get_mut(&id)?.deferred.get_or_insert(call)
            }
            message => return Some(message),
        }
        None
    }

    pub fn suspend(&self, bequest: &mut Bequest) -> anyhow::Result<SuspendedClients> {
        let (mut clients, channels) = (BTreeMap::new(), channels());
        for (id, client) in &self.clients {
            let Client {
                socket,
                peer: _,
                process,
                shared: _,
                control_page,
                has_task,
                has_exited: _,
                file_system,
                deferred,
            } = client;
            let suspended = SuspendedClient {
                socket: bequest.descriptor(socket),
                process: process.as_ref().map(|process| bequest.descriptor(process)),
                control_page: control_page.as_ref().map(|page| bequest.memory(page.memory())).transpose()?,
                has_task: *has_task,
                is_taskless: self.taskless.contains(id),
                file_system: file_system.clone(),
                deferred: deferred.as_ref().map(|call| encode(call).into()),
                channel: channels.get(id).map(|channel| bequest.descriptor(channel)),
            };
            clients.insert(id.0, suspended);
        }
        Ok(SuspendedClients { last: self.last.0, clients })
    }

    /// Takes over a predecessor's clients. Their calls are still deferred.
    pub fn resume(
        &mut self,
        suspended: SuspendedClients,
        memories: &BTreeMap<Number, Words>,
        driver: &Driver<HostEvent>,
    ) -> anyhow::Result<()> {
        (self.last, self.defers) = (ClientId(suspended.last), true);
        for (id, it) in suspended.clients.into_iter().map(|(id, it)| (ClientId(id), it)) {
            let socket = Arc::new(PacketSocket::from(adopt(it.socket)?));
            let client = Client {
                control_page: it
                    .control_page
                    .and_then(|number| memories.get(&number))
                    .map(|it| ControlPage::new(it.clone(), &[])),
                has_task: it.has_task,
                file_system: it.file_system,
                deferred: it.deferred.map(|call| decode(&call)).transpose()?,
                ..Client::watch(id, socket, it.process.map(adopt).transpose()?, driver)?
            };
            if let Some(channel) = it.channel.map(adopt).transpose()? {
                let serve =
                    move |connection: &_, pass| serve_steps(id, connection, channel.into(), pass).map(|()| None);
                self.privileged_helpers.start(id, client.peer.uid.as_raw(), &client.socket, |_| true, serve);
            }
            self.clients.insert(id, client);
            self.taskless.extend(it.is_taskless.then_some(id));
        }
        Ok(())
    }
}
