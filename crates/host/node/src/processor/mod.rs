//! The processor on real sockets: one thread for its links and all its tasks' connections.
//!
//! That thread also sends the heartbeats, so it does nothing that a client could make block, and gives clients a
//! bounded part of each turn.

mod clients;
mod logs;
mod privileged_helpers;
mod service_runner;

use anyhow::Context;
use clients::Clients;
use fatewire_config::{Config, socket};
use fatewire_net::emulation::{Emulated, Emulator};
use fatewire_net::{Driver, Interest, Listener, now, reserve_descriptors};
use fatewire_processor::{ClientId, HostEvent, Processor};
use fatewire_sys::packet::PacketListener;
use fatewire_sys::untrusted;
use fatewire_wire::machine::Exit;
use fatewire_wire::{Event, Machine, Time};
use service_runner::ServiceRunner;
use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// The tokens of watched descriptors. Those of clients are their ids, which count from one.
const LISTENER: u64 = 0;
const TERMINATION: u64 = 1 << 62;

/// What one turn takes from the listener and from each client, so that neither delays a notice for long.
const ACCEPTS_PER_TURN: usize = 32;
const PACKETS_PER_TURN: usize = 4;

/// How long one turn reads clients' packets. The next turn goes on with the next client.
const READING_PER_TURN: Duration = Duration::from_millis(1);

/// How long new connections wait while the closing of earlier ones is behind.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// Runs one incarnation of the processor blade `name` on the calling thread.
pub fn run(config: &Config, name: &str, emulator: &Arc<Emulator>) -> anyhow::Result<Exit> {
    let (part, authority) = (config.part(name)?, config.authority()?);
    let links = Listener::bind(part.bind).with_context(|| format!("cannot listen at {}", part.bind))?;
    let path = config.folder.socket(name);
    let listener = listen(&path).with_context(|| format!("cannot listen at {}", path.display()))?;
    let join = config.join(part, links.address());

    let mut driver = Driver::new(&authority.part(name))?;
    // Each task brings a socket and a pidfd, and heartbeats must not wait while the table grows.
    reserve_descriptors(2 * u64::from(config.tables.tasks), &driver);
    driver.listen(links)?;
    driver.watch(&listener, LISTENER, Interest::Read)?;
    let (termination, raised) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(signal_hook::consts::SIGTERM, raised)?;
    driver.watch(&termination, TERMINATION, Interest::Read)?;
    let service_runner = ServiceRunner::new(config, part, authority.clone(), driver.mailbox())?;
    let clients = Clients::new(name, part.rack, authority);
    let mut processor = Processor::new(part.rack, config.controllers(), config.timing, join, clients);
    processor.share_host(config.local_processors(part.rack).count(), config.cores.len());
    let mut processor = Emulated::control(processor, emulator);
    driver.take_control();

    let (mut heard, mut inherited) = (Vec::new(), true);
    let (mut readable, mut last_read, mut accept_again) = (BTreeSet::new(), ClientId(0), Time::NEVER);
    loop {
        // After mail, a turn must not wait: its tick sends what the mail led to.
        let until = if heard.is_empty() && readable.is_empty() {
            processor.host().resend(now()).min(accept_again)
        } else {
            now()
        };
        heard.drain(..).for_each(|local| processor.handle(now(), Event::Mail(local), &mut driver));
        driver.turn(&mut processor, until);
        if let Some(exit) = processor.exit() {
            return Ok(exit);
        }
        processor.take_blocking_jobs().into_iter().for_each(|blocking_job| service_runner.start(blocking_job));
        inherited = inherited && service_runner::reap_inherited();
        for ready in driver.take_ready() {
            match ready.token {
                LISTENER if untrusted::closes_are_behind() => {
                    driver.unwatch(&listener)?;
                    accept_again = now() + ACCEPT_PAUSE;
                }
                LISTENER => accept(&listener, processor.host(), &driver, &mut heard),
                TERMINATION => {
                    driver.unwatch(&termination)?;
                    heard.push(HostEvent::Shutdown);
                }
                id => drop(readable.insert(ClientId(id))),
            }
        }
        if accept_again <= now() {
            accept_again = Time::NEVER;
            driver.watch(&listener, LISTENER, Interest::Read)?;
        }
        let until = now() + READING_PER_TURN;
        while now() < until
            && let Some(&client) = readable.range(ClientId(last_read.0 + 1)..).next().or(readable.first())
        {
            readable.remove(&client);
            last_read = client;
            processor.host().read(client, PACKETS_PER_TURN, &mut heard);
        }
        processor.host().close_removed(&driver)?;
    }
}

/// Listens for any local user, in place of the socket of an earlier incarnation.
fn listen(path: &Path) -> io::Result<PacketListener> {
    fs::remove_file(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    let listener = socket::shortened(path, PacketListener::bind)?;
    untrusted::allow_descriptors(&listener, false);
    fs::set_permissions(path, Permissions::from_mode(0o666))?;
    Ok(listener)
}

fn accept(listener: &PacketListener, clients: &mut Clients, driver: &Driver<HostEvent>, heard: &mut Vec<HostEvent>) {
    for _ in 0..ACCEPTS_PER_TURN {
        let admitted = match listener.accept() {
            Ok(None) => return,
            Ok(Some(socket)) => clients.add(socket, driver, heard),
            Err(error) => Err(error),
        };
        if let Err(error) = admitted {
            return tracing::debug!(%error, "dropped a new connection");
        }
    }
}
