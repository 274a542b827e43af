//! The connections of local processes to a processor blade. [`Clients`] implements [`Host`] on them.

mod handover;

pub(super) use handover::SuspendedClients;

use super::handover::Order;
use super::orphans::fail_file_system;
use super::pool::Pool;
use super::privileged_helpers::{PrivilegedHelpers, offer_steps, serve_lookout, serve_porter, serve_warden};
use super::shared_files::SharedFiles;
use super::shortage;
use fatewire_net::{Authority, Driver, Interest, Keyring};
use fatewire_processor::{ClientId, Host, HostEvent, Signal};
use fatewire_sys::account::{peer_groups, peer_process};
use fatewire_sys::packet::{PacketSocket, Received};
use fatewire_sys::thread::Tid;
use fatewire_sys::{control_page, untrusted};
use fatewire_wire::command::{Attachment, Refusal};
use fatewire_wire::control_page::{ControlPage, Gauge, Shortage, Words};
use fatewire_wire::local::{Answer, Call, FromProcessor, FromTask, PACKET_BYTES_MAX, ShutdownOrder};
use fatewire_wire::pass::admit;
use fatewire_wire::pool::Totals;
use fatewire_wire::service::Account;
use fatewire_wire::stop::TIMEOUT_MAX;
use fatewire_wire::view::View;
use fatewire_wire::watermarks::Watermarks;
use fatewire_wire::{Endpoint, Identity, RackId, TaskId, TenantId, Time, decode, encode};
use rustix::net::UCred;
use rustix::process::{self, Resource};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The most connections that neither have a task nor are waiting for one. Beyond this the oldest is closed, so that
/// idle or unauthenticated connections cannot lock others out.
const TASKLESS_MAX: usize = 1024;

/// The descriptors that are set aside for links, and the number that each client may need: its socket, its pidfd, its
/// control page and its privileged channel.
const DESCRIPTORS_RESERVED: u64 = 256;
const DESCRIPTORS_PER_CLIENT: u64 = 4;

/// So few tasks would seldom fill a batch, and so do not use the relay. Any further task does.
const UNSHARED_MAX: usize = 8;

/// Beside this many, the first ones use it too, since each of their requests costs a busy pipeline a packet.
const CROWD: usize = 32;

/// How often to retry an answer that did not fit in the client's socket buffer.
const RESEND_INTERVAL: Duration = Duration::from_millis(10);

/// The bit that tells the token of a client's pidfd from that of its socket.
const EXITED: u64 = 1 << 61;

struct Client {
    socket: Arc<PacketSocket>,
    peer: UCred,
    /// A pidfd of the process that connected. It shows that the process has ended while a forked child keeps the socket
    /// open, and a signal through it never reaches a later process with the same pid. Linux gives none before 6.5.
    process: Option<OwnedFd>,
    /// The descriptor of the client's control page or latest watermarks, until it has been sent.
    shared: Option<Arc<OwnedFd>>,
    control_page: Option<ControlPage>,
    has_task: bool,
    has_exited: bool,
    /// See [`FromTask::FileSystem`].
    file_system: Option<String>,
    /// A call that waits for a handover to end.
    deferred: Option<Call>,
}

impl Client {
    /// A client without a task, whose socket and process `driver` now watches.
    fn watch(
        id: ClientId,
        socket: Arc<PacketSocket>,
        process: Option<OwnedFd>,
        driver: &Driver<HostEvent>,
    ) -> io::Result<Self> {
        let peer = fatewire_sys::peer::of(&socket)?;
        if let Some(process) = &process {
            driver.watch(process, EXITED | id.0, Interest::Read)?;
        }
        driver.watch(&socket, id.0, Interest::Read)?;
        let (shared, control_page, has_task, has_exited, file_system, deferred) = Default::default();
        Ok(Self { socket, peer, process, shared, control_page, has_task, has_exited, file_system, deferred })
    }

    fn account(&self) -> io::Result<Account> {
        Ok(Account { uid: self.peer.uid.as_raw(), gid: self.peer.gid.as_raw(), groups: peer_groups(&self.socket)? })
    }
}

pub(super) struct Clients {
    name: String,
    rack: RackId,
    authority: Authority,
    keyring: Keyring,
    pub relay: Option<Endpoint>,
    all_share_links: bool,
    clients: BTreeMap<ClientId, Client>,
    clients_max: usize,
    last: ClientId,
    taskless: BTreeSet<ClientId>,
    unsent: BTreeMap<ClientId, FromProcessor>,
    privileged_helpers: PrivilegedHelpers,
    porters: PrivilegedHelpers,
    lookouts: PrivilegedHelpers,
    wardens: PrivilegedHelpers,
    /// The clients that have been removed, until their descriptors are no longer watched.
    closing: Vec<Client>,
    pub shared_files: SharedFiles,
    pub pool: Pool,
    /// The clients of the tasks that have seats in the pool, and of those that keep theirs until their wardens have ended. A warden
    /// outlasts its task's memory, which at a low weight takes seconds to free.
    seated: BTreeMap<TaskId, ClientId>,
    leaving: BTreeMap<TaskId, ClientId>,
    /// The orders for a handover that have yet to be taken, and whether one is keeping calls from the processor.
    orders: Vec<Order>,
    defers: bool,
    shortage: Option<Shortage>,
    buffer: Vec<u8>,
}

impl Clients {
    pub fn new(name: &str, rack: RackId, authority: Authority, keyring: Keyring, pool: Pool) -> Self {
        let descriptors = process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let clients_max = descriptors.saturating_sub(DESCRIPTORS_RESERVED) / DESCRIPTORS_PER_CLIENT;
        let clients_max = clients_max.try_into().unwrap_or(usize::MAX);
        Self {
            name: name.into(),
            rack,
            authority,
            keyring,
            relay: None,
            all_share_links: false,
            clients: BTreeMap::new(),
            clients_max,
            last: ClientId(0),
            taskless: BTreeSet::new(),
            unsent: BTreeMap::new(),
            privileged_helpers: PrivilegedHelpers::default(),
            porters: PrivilegedHelpers::default(),
            lookouts: PrivilegedHelpers::default(),
            wardens: PrivilegedHelpers::default(),
            closing: Vec::new(),
            shared_files: SharedFiles::new(clients_max),
            pool,
            seated: BTreeMap::new(),
            leaving: BTreeMap::new(),
            orders: Vec::new(),
            defers: false,
            shortage: None,
            buffer: vec![0; PACKET_BYTES_MAX],
        }
    }

    /// Adds a new connection, or sends it a refusal if there is no room.
    pub fn add(
        &mut self,
        socket: PacketSocket,
        driver: &Driver<HostEvent>,
        events: &mut Vec<HostEvent>,
    ) -> io::Result<()> {
        let socket = Arc::new(socket);
        self.admit(socket.clone(), driver, events).inspect_err(|_| untrusted::close(socket))
    }

    fn admit(
        &mut self,
        socket: Arc<PacketSocket>,
        driver: &Driver<HostEvent>,
        events: &mut Vec<HostEvent>,
    ) -> io::Result<()> {
        let full = self.clients.len() >= self.clients_max;
        if let Some(&oldest) = self.taskless.first().filter(|_| full || self.taskless.len() >= TASKLESS_MAX) {
            self.remove(oldest, events);
        } else if full {
            let (name, most) = (&self.name, self.clients_max);
            let text = format!("{name} has its {most} tasks; add processors, or raise its limit on open files");
            socket.send(&encode(&FromProcessor::Answer(Err(Refusal::Fenced(text.clone())))), None)?;
            return Err(io::Error::other(text));
        }
        let process = peer_process(&socket).ok();
        self.last.0 += 1;
        self.clients.insert(self.last, Client::watch(self.last, socket, process, driver)?);
        self.taskless.insert(self.last);
        Ok(())
    }

    /// Returns the client that a ready descriptor's token belongs to, which must then be read. A client whose process has
    /// ended is removed once its packets have been read.
    pub fn ready(&mut self, token: u64) -> ClientId {
        let id = ClientId(token & !EXITED);
        if let Some(client) = self.clients.get_mut(&id) {
            client.has_exited |= token & EXITED != 0;
        }
        id
    }

    /// Reads up to `most` packets from a client. A malformed packet closes that client's connection.
    pub fn read(&mut self, id: ClientId, most: usize, events: &mut Vec<HostEvent>) {
        for _ in 0..most {
            let Some(client) = self.clients.get(&id) else { return };
            match client.socket.receive_plain(&mut self.buffer) {
                Received::Nothing if !client.has_exited => return,
                Received::Packet(length, _) if let Err(other) = FromTask::check_version(&self.buffer[..length]) => {
                    let refusal = FromProcessor::Answer(Err(Refusal::Invalid(other.to_string())));
                    let _ = client.socket.send(&encode(&refusal), None);
                    self.remove(id, events);
                }
                Received::Packet(length, _) if let Ok(message) = decode(&self.buffer[..length]) => {
                    self.on_message(id, message, events)
                }
                Received::Packet(..) | Received::End | Received::Nothing => self.remove(id, events),
            }
        }
    }

    fn on_message(&mut self, id: ClientId, message: FromTask, events: &mut Vec<HostEvent>) {
        let (Some(message), Some(client)) = (self.defer(id, message), self.clients.get(&id)) else { return };
        let (user, is_connected) = (client.peer.uid, |other| self.clients.contains_key(&other));
        match message {
            FromTask::Call(call) => self.pass_on(id, call, events),
            FromTask::PrivilegedChannel if client.has_task => {
                let serve = move |connection: &_, pass| offer_steps(id, connection, pass).map(|()| None);
                self.privileged_helpers.start(id, user.as_raw(), &client.socket, is_connected, serve);
            }
            FromTask::Porter if let Some(page) = client.control_page.clone().filter(|_| client.has_task) => {
                let pager = client.peer.pid;
                let serve = move |connection: &_, pass| serve_porter(connection, pager, &page, pass);
                self.porters.start(id, user.as_raw(), &client.socket, is_connected, serve);
            }
            FromTask::Lookout if client.has_task => {
                let serve = |connection: &_, _pass| serve_lookout(connection).map(|()| None);
                self.lookouts.start(id, user.as_raw(), &client.socket, is_connected, serve);
            }
            FromTask::Warden if client.has_task => {
                let pager = client.process.as_ref().and_then(|it| it.try_clone().ok());
                let serve = move |connection: &_, _pass| serve_warden(connection, pager, user.as_raw()).map(Some);
                self.wardens.start(id, user.as_raw(), &client.socket, is_connected, serve);
            }
            FromTask::Demand if client.has_task => self.pool.wake(),
            FromTask::FileSystem(file_system) if user.is_root() => {
                self.clients.entry(id).and_modify(|client| client.file_system = file_system);
            }
            FromTask::Shutdown(order) => self.shut_down(id, &order, true, events),
            FromTask::ShutdownLeavingMounts(order) => self.shut_down(id, &order, false, events),
            FromTask::HandOver(order) => self.order_handover(id, order, events),
            message => events.push(HostEvent::Message(id, message)),
        }
    }

    fn pass_on(&mut self, id: ClientId, mut call: Call, events: &mut Vec<HostEvent>) {
        match &mut call {
            Call::Detach { service, credential, .. } => match self.clients[&id].account() {
                Ok(account) => {
                    self.keyring.seal(&service.tenant, &mut service.launch);
                    service.launch.follows_tenant = true;
                    service.claim = self.identify(credential);
                    service.launch.generation = service.claim.as_ref().map_or(0, Identity::last_generation);
                    events.push(HostEvent::Detach(id, account, call));
                }
                Err(_) => self.remove(id, events),
            },
            Call::Open { task, credential, .. } => {
                task.claim = self.identify(credential);
                events.push(HostEvent::Message(id, FromTask::Call(call)));
            }
            _ => events.push(HostEvent::Message(id, FromTask::Call(call))),
        }
    }

    /// Publishes the host's shortage of memory or its end, and wakes the pagers.
    pub fn set_shortage(&mut self, shortage: Option<Shortage>) {
        self.shortage = shortage;
        let pages = self.clients.iter().filter_map(|(id, client)| Some((*id, client.control_page.clone()?)));
        for (id, page) in pages.collect::<Vec<_>>() {
            page.set_shortage(shortage);
            if page.gauge(Gauge::Pid).load(Relaxed) != 0 {
                self.send(id, FromProcessor::Ring);
            }
        }
    }

    /// Closes the sockets of the clients that have been removed.
    pub fn close_removed(&mut self, driver: &Driver<HostEvent>) -> io::Result<()> {
        for Client { socket, process, .. } in self.closing.drain(..) {
            process.map_or(Ok(()), |process| driver.unwatch(process))?;
            driver.unwatch(&socket)?;
            untrusted::close(socket);
        }
        Ok(())
    }

    /// Retries the answers that did not fit in their sockets, and returns when to call again.
    pub fn resend(&mut self, now: Time) -> Time {
        for (id, answer) in std::mem::take(&mut self.unsent) {
            self.send(id, answer);
        }
        if self.unsent.is_empty() { Time::NEVER } else { now + RESEND_INTERVAL }
    }

    /// Reaps the porters and wardens that have ended. Call it in each turn.
    pub fn reap_helpers(&mut self, now: Time) {
        self.porters.reap(now);
        self.lookouts.reap(now);
        self.wardens.reap(now);
        let gone = self.leaving.extract_if(.., |_, client| !self.wardens.is_alive(*client));
        gone.for_each(|(task, _)| self.pool.unseat(task));
        self.privileged_helpers.reap(now);
    }

    /// Makes shared memory, and keeps its descriptor for the client's next answer.
    fn share(&mut self, client: ClientId, name: &str, words: usize) -> Result<Words, String> {
        let made = self.shared_files.create(name, words);
        let (memory, file) = made.map_err(|error| format!("{} has no room for a task: {error}", self.name))?;
        if let Some(client) = self.clients.get_mut(&client) {
            client.shared = Some(file);
        }
        Ok(memory)
    }

    fn shut_down(&mut self, id: ClientId, order: &ShutdownOrder, unmount: bool, events: &mut Vec<HostEvent>) {
        if self.identify(&order.credential) != Some(Identity::Operator) {
            return self.remove(id, events);
        }
        self.taskless.remove(&id);
        let timeout = order.timeout.map(|timeout| timeout.min(TIMEOUT_MAX));
        events.push(HostEvent::OperatorShutdown { client: id, timeout, unmount });
    }

    fn identify(&self, credential: &[u8]) -> Option<Identity> {
        self.authority.check_token(str::from_utf8(credential).ok()?)
    }

    fn remove(&mut self, id: ClientId, events: &mut Vec<HostEvent>) {
        if let Some(mut client) = self.clients.remove(&id) {
            client.file_system.take().into_iter().for_each(fail_file_system);
            self.closing.push(client);
        }
        self.taskless.remove(&id);
        self.review_sharing();
        events.push(HostEvent::Gone(id));
    }

    /// Has all tasks use the relay once they are a crowd, and none once they are few.
    fn review_sharing(&mut self) {
        let count = self.clients.len();
        if count <= UNSHARED_MAX || count > CROWD && !self.all_share_links {
            self.all_share_links = count > CROWD;
            let pages = self.clients.values().filter_map(|client| client.control_page.as_ref());
            pages.for_each(|page| page.share_links(self.all_share_links));
        }
    }
}

impl Host for Clients {
    fn authenticate(&mut self, client: ClientId, tenant: &str, credential: &[u8], view: &View) -> Result<(), String> {
        match self.identify(credential).map(|claim| admit(&claim, [view].into_iter())).transpose()? {
            Some(Identity::Operator) => {}
            Some(Identity::Tenant(name)) if name == tenant => {}
            _ => return Err(format!("that is not tenant {tenant:?}'s credential for this cluster; ask the operator")),
        }
        self.taskless.remove(&client);
        Ok(())
    }

    fn new_control_page(&mut self, client: ClientId, maps: &[Attachment]) -> Result<ControlPage, String> {
        if self.shortage.is_some_and(shortage::bars_tasks) {
            return Err(format!("the host of {} is out of memory; free some, or use another host", self.name));
        }
        let page = ControlPage::new(self.share(client, "fatewire-control-page", ControlPage::words(maps))?, maps);
        page.set_shortage(self.shortage);
        page.share_links(self.clients.len() > UNSHARED_MAX);
        self.review_sharing();
        self.clients.entry(client).and_modify(|client| client.control_page = Some(page.clone()));
        Ok(page)
    }

    fn new_watermarks(&mut self, client: ClientId, extents: usize) -> Result<Watermarks, String> {
        Ok(Watermarks::new(self.share(client, "fatewire-watermarks", Watermarks::words(extents))?, 0))
    }

    fn can_keep_file(&self) -> bool {
        self.shared_files.has_room()
    }

    fn ticket(&self, task: TaskId) -> Vec<u8> {
        let mut ticket = self.authority.ticket(self.rack, task);
        ticket.relay = self.relay.clone();
        ticket.to_bytes()
    }

    fn pid(&self, client: ClientId) -> u32 {
        self.clients.get(&client).map_or(0, |client| client.peer.pid.as_raw_pid().cast_unsigned())
    }

    fn is_exiting(&self, page: &ControlPage) -> bool {
        page.is_locked() && self.shared_files.file_of(page.memory()).is_some_and(control_page::is_abandoned)
    }

    fn seat(&mut self, task: TaskId, client: ClientId, tenant: TenantId, floor_bytes: u64) {
        if let Some(Client { control_page: Some(page), peer, .. }) = self.clients.get(&client) {
            self.seated.insert(task, client);
            self.leaving.remove(&task);
            self.pool.seat(task, page.clone(), Tid(peer.pid.as_raw_pid()), tenant, floor_bytes);
        }
    }

    fn unseat(&mut self, task: TaskId) {
        match self.seated.remove(&task) {
            Some(client) if self.wardens.is_alive(client) => _ = self.leaving.insert(task, client),
            _ if self.leaving.contains_key(&task) => {}
            _ => self.pool.unseat(task),
        }
    }

    fn limit_loans(&mut self, tenant: TenantId, quota_bytes: Option<u64>) {
        self.pool.limit_loans(tenant, quota_bytes);
    }

    fn size_pool(&mut self, bytes: Option<u64>) {
        self.pool.ledger.set_size(bytes);
        self.pool.wake();
    }

    fn pool(&mut self) -> Totals {
        self.pool.ledger.totals()
    }

    fn send(&mut self, id: ClientId, message: FromProcessor) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        let welcomes = matches!(message, FromProcessor::Answer(Ok(Answer::Welcome(_))));
        let packet = encode(&message);
        let shares = welcomes || matches!(message, FromProcessor::Answer(Ok(Answer::Attached(_))));
        let sent = send_any(&client.socket, &packet, client.shared.as_ref().filter(|_| shares).map(AsFd::as_fd));
        match (sent, &message) {
            (Err(error), FromProcessor::Answer(_)) if error.kind() != io::ErrorKind::BrokenPipe => {
                self.unsent.insert(id, message);
            }
            (_, FromProcessor::Answer(_)) => {
                client.shared = None;
                client.has_task |= welcomes;
                // No quota counts a connection without a task. So even an authenticated one may be closed again to make
                // room.
                if !client.has_task {
                    self.taskless.insert(id);
                }
            }
            _ => {}
        }
    }

    fn signal(&mut self, id: ClientId, signal: Signal) {
        // SIGCONT does nothing for a pager that is blocked, or that a debugger holds. Its guard then stands in.
        if let Some(page) = self.clients.get(&id).and_then(|client| client.control_page.as_ref()) {
            control_page::nudge(page);
        }
        let Some(pidfd) = self.clients.get(&id).and_then(|client| client.process.as_ref()) else { return };
        let number = if signal == Signal::Kill { process::Signal::KILL } else { process::Signal::CONT };
        if let Err(error) = process::pidfd_send_signal(pidfd, number) {
            tracing::debug!(%error, pid = self.pid(id), ?signal, "cannot signal a task");
        } else if signal == Signal::Kill {
            tracing::warn!(pid = self.pid(id), "killed a task's process, which did not do as it was told");
        }
    }
}

/// Sends a message of any length. After an error it may be sent again.
fn send_any(socket: &PacketSocket, packet: &[u8], descriptor: Option<std::os::fd::BorrowedFd<'_>>) -> io::Result<()> {
    if packet.len() <= PACKET_BYTES_MAX {
        return socket.send(packet, descriptor);
    }
    let mut file = std::fs::File::from(rustix::fs::memfd_create("answer", rustix::fs::MemfdFlags::CLOEXEC)?);
    io::Write::write_all(&mut file, packet)?;
    io::Seek::rewind(&mut file)?;
    socket.send(&encode(&FromProcessor::Enclosure), Some(file.as_fd()))?;
    socket.send(&encode(&FromProcessor::Enclosed), descriptor)
}
