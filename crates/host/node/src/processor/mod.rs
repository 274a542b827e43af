//! Runs a processor blade on real sockets. One thread serves its links and the connections of all its tasks.
//!
//! That thread also sends the heartbeats. So it makes no call that a client could cause to block, and it limits the
//! time that clients get in each turn.

mod clients;
mod handover;
mod logs;
mod orphans;
mod pool;
mod privileged_helpers;
mod relays;
mod service_runner;
mod shared_files;
mod shortage;
mod trial;

pub use handover::try_takeover;

use crate::termination::Termination;
use anyhow::Context;
use clients::Clients;
use fatewire_config::{Config, Part, socket};
use fatewire_net::emulation::{Emulated, Emulator};
use fatewire_net::{Driver, Interest, Keyring, Listener, now, reserve_descriptors};
use fatewire_processor::{ClientId, HostEvent, Processor};
use fatewire_sys::packet::PacketListener;
use fatewire_sys::{exec, untrusted};
use fatewire_wire::machine::Exit;
use fatewire_wire::view::PartKind;
use fatewire_wire::{Event, Machine, Time};
use handover::{Bequest, Estate, Handover};
use service_runner::ServiceRunner;
use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

/// The tokens of watched descriptors. A client's token is its `ClientId`, and those count from one.
const LISTENER: u64 = 0;
const TERMINATION: u64 = 1 << 62;

/// The most connections that one turn accepts, and the most packets that it reads from one client. The limits keep
/// clients from delaying a failure notice for long.
const ACCEPTS_PER_TURN: usize = 32;
const PACKETS_PER_TURN: usize = 4;

/// How long one turn reads clients' packets. The next turn goes on with the next client.
const READING_PER_TURN: Duration = Duration::from_millis(1);

/// How long the processor stops accepting connections while too many old ones are waiting to be closed.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// The parts of a running blade that a handover needs.
struct Blade<'a> {
    config: &'a Config,
    part: &'a Part,
    processor: Emulated<Processor<Clients>>,
    service_runner: Arc<ServiceRunner>,
    /// The sockets that listen for links and for local processes.
    links: OwnedFd,
    listener: PacketListener,
    sigterm: Termination,
}

impl Blade<'_> {
    /// Describes the blade for the handover that `operator` has ordered.
    fn suspend(&mut self, operator: ClientId) -> anyhow::Result<(Estate, Bequest)> {
        let mut bequest = Bequest::new(self.processor.host().shared_files.clone());
        let estate = Estate {
            processor: self.processor.suspend(|words| bequest.memory(words))?,
            clients: self.processor.host().suspend(&mut bequest)?,
            attempts: self.service_runner.suspend(&mut bequest),
            memories: bequest.memories.clone(),
            links: bequest.descriptor(&self.links),
            listener: bequest.descriptor(&self.listener),
            bind: self.part.bind,
            operator: operator.0,
            pool: Some(bequest.descriptor(&self.processor.host().pool.file)),
        };
        Ok((estate, bequest))
    }

    /// The command that runs this part with another program.
    fn command(&self, program: &Path) -> Command {
        fatewire_cluster::process::part_command(program, self.config, &self.part.name)
    }
}

/// Runs one incarnation of the processor blade `part` on the calling thread. If it takes over from the process's last
/// program, `estate` is the descriptor that this has left.
pub fn run(
    config: &Config,
    part: &Part,
    estate: Option<u32>,
    emulator: &Arc<Emulator>,
    on_sigterm: fn(),
) -> anyhow::Result<Exit> {
    let (name, authority) = (&part.name, config.authority()?);
    let estate = estate.map(|number| Estate::read(File::from(exec::adopt(number)?), config, part)).transpose()?;
    let (links, listener, join) = match &estate {
        Some(it) => {
            (Listener::adopt(exec::adopt(it.links)?)?, exec::adopt(it.listener)?.into(), it.processor.join().clone())
        }
        None => {
            fatewire_sys::cgroup::task::sweep();
            let links = Listener::bind(part.bind).with_context(|| format!("cannot listen at {}", part.bind))?;
            let (path, join) = (config.folder.socket(name), config.join(part, links.address()));
            (links, listen(&path).with_context(|| format!("cannot listen at {}", path.display()))?, join)
        }
    };

    let credentials = authority.part(name);
    let mut driver = Driver::new(&credentials)?;
    // Each task needs a socket, a pidfd and a control page. Growing the descriptor table can stall this thread, so it is
    // grown in advance.
    reserve_descriptors(3 * u64::from(config.tables.tasks), &driver);
    let links_socket = links.socket()?;
    let mut relays = relays::Relays::listen(config, part, &credentials, &mut driver, links)?;
    driver.watch(&listener, LISTENER, Interest::Read)?;
    let (termination, raised) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(signal_hook::consts::SIGTERM, raised)?;
    let sigterm = Termination::watch()?;
    driver.watch(&termination, TERMINATION, Interest::Read)?;
    let keyring = Keyring::open(&config.folder.environment_keys(), &authority).map_err(io::Error::other)?;
    let ledger = estate.as_ref().and_then(|it| it.pool).map(exec::adopt).transpose()?;
    let pool = pool::Pool::join(config, part, ledger)?;
    let mut clients = Clients::new(name, part.rack, authority.clone(), keyring.clone(), pool);
    clients.relay.clone_from(&relays.endpoint);
    let mut processor = Processor::new(part.rack, config.controllers(), config.timing, join, clients);
    processor.share_host(config.local_processors(part.rack).count(), config.cores.len());
    let (mut events, mut handover, mut attempts) = (Vec::new(), None, None);
    if let Some(estate) = estate {
        let memories = estate.map_memories(&processor.host().shared_files)?;
        processor.host().resume(estate.clients, &memories, &driver)?;
        processor.resume(estate.processor, &memories)?;
        processor.host().defer_calls(false, &mut events);
        (handover, attempts) = (Some(Handover::resumed(ClientId(estate.operator))), Some(estate.attempts));
        tracing::info!(tasks = processor.task_count(), "took over");
    }
    processor.host().pool.start()?;
    let floors = processor.host().pool.trials();
    let service_runner = ServiceRunner::new(config, part, authority, keyring, driver.mailbox(), floors, attempts)?;
    // This starts processes, so it waits until no inherited descriptor could reach them.
    orphans::watch(config.folder.clone())?;
    let (mailbox, has_memory_blades) =
        (driver.mailbox(), config.local().any(|it| it.kind == PartKind::Memory && !it.is_on_disk));
    let shortages = shortage::watch(has_memory_blades, move || mailbox.wake())?;
    let processor = Emulated::control(processor, emulator);
    let mut blade = Blade { config, part, processor, service_runner, links: links_socket, listener, sigterm };
    driver.take_control();

    let (mut readable, mut last_read, mut accept_again) = (BTreeSet::new(), ClientId(0), Time::NEVER);
    let mut inherited = true;
    loop {
        let handover_due = Handover::advance(&mut handover, &mut blade, &mut events);
        let Blade { processor, service_runner, listener, sigterm, .. } = &mut blade;
        // If there is mail, the turn must not sleep, because its tick sends the output that the mail causes.
        let until = if events.is_empty() && readable.is_empty() {
            processor.host().resend(now()).min(accept_again).min(handover_due)
        } else {
            now()
        };
        for local in events.drain(..) {
            processor.handle(now(), Event::Mail(local), &mut driver);
        }
        driver.turn(processor, until);
        if let Some(exit) = processor.exit() {
            return Ok(sigterm.settle(exit));
        }
        relays.follow(processor.switch());
        for job in processor.take_blocking_jobs() {
            service_runner.start(job);
        }
        if let Some(shortage) = shortages.try_iter().last() {
            processor.host().set_shortage(shortage);
        }
        processor.host().reap_helpers(now());
        inherited = inherited && service_runner.reap_inherited();
        for ready in driver.take_ready() {
            match ready.token {
                LISTENER if untrusted::closes_are_behind() => {
                    driver.unwatch(&*listener)?;
                    accept_again = now() + ACCEPT_PAUSE;
                }
                LISTENER => accept(listener, processor.host(), &driver, &mut events),
                TERMINATION => {
                    on_sigterm();
                    driver.unwatch(&termination)?;
                    events.push(HostEvent::Shutdown);
                }
                token => drop(readable.insert(processor.host().ready(token))),
            }
        }
        if accept_again <= now() {
            accept_again = Time::NEVER;
            driver.watch(&*listener, LISTENER, Interest::Read)?;
        }
        let until = now() + READING_PER_TURN;
        while now() < until
            && let Some(&client) = readable.range(ClientId(last_read.0 + 1)..).next().or(readable.first())
        {
            readable.remove(&client);
            last_read = client;
            processor.host().read(client, PACKETS_PER_TURN, &mut events);
        }
        processor.host().close_removed(&driver)?;
    }
}

/// Binds the socket to which any local user may connect, replacing the socket of an earlier incarnation.
fn listen(path: &Path) -> io::Result<PacketListener> {
    fs::remove_file(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    let listener = socket::shortened(path, PacketListener::bind)?;
    untrusted::allow_descriptors(&listener, false);
    fs::set_permissions(path, Permissions::from_mode(0o666))?;
    Ok(listener)
}

fn accept(listener: &PacketListener, clients: &mut Clients, driver: &Driver<HostEvent>, events: &mut Vec<HostEvent>) {
    for _ in 0..ACCEPTS_PER_TURN {
        let admitted = match listener.accept() {
            Ok(None) => return,
            Ok(Some(socket)) => clients.add(socket, driver, events),
            Err(error) => Err(error),
        };
        if let Err(error) = admitted {
            return tracing::debug!(%error, "dropped a new connection");
        }
    }
}
