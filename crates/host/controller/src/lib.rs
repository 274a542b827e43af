//! A controller replica, and the client that CLI commands use to reach the controller.
//!
//! One process runs a Raft group for each rack, whose state machine is a [`fatewire_control_state::Rack`]. The
//! [`front`] owns every link and runs on the calling thread. The groups run on a small asynchronous runtime, and one
//! thread writes all their logs.

mod admission;
mod calls;
mod charter;
mod client;
pub mod front;
mod leaving;
mod log_types;
mod raft;
mod replica;
mod roster;
mod switch;
mod usage;
mod web;

pub use calls::{Clocks, RackReport, Report};
pub use client::{Client, Reading, Unreached};
pub use leaving::Process;
pub use log_types::ReplicaId;
pub use raft::disk::DiskError;
pub use roster::Reports;
pub use usage::{History, Pools, add_usage, add_usage_and_pools, ask_for_pool, ask_for_tasks};

use fatewire_config::Config;
use fatewire_net::emulation::{Emulated, Emulator};
use fatewire_net::{Driver, Listener};
use fatewire_wire::machine::Exit;
use fatewire_wire::{Machine, Time};
use front::Front;
use replica::Replica;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

/// The name of the log in a replica's folder.
pub const LOG_FILE: &str = "raft.redb";

/// The most threads that run the Raft groups. A single group is fastest on one thread, but with several threads a burst
/// of commands in one rack does not delay the others.
const WORKERS_MAX: usize = 4;

/// Why a replica cannot start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster's description has no such replica.
    #[error(transparent)]
    Config(#[from] fatewire_config::Error),
    /// An address is taken, or is not this host's.
    #[error("cannot listen at {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The log cannot be read.
    #[error("cannot use {path:?} ({cause}); `fatewire controller replace {name}` starts it afresh from the others")]
    Log {
        /// The file.
        path: PathBuf,
        /// What is wrong with the file.
        cause: DiskError,
        /// The replica's name.
        name: String,
    },
    /// The log cannot be read, and no other replica has one.
    #[error(
        "cannot use {0:?} ({1}), and there is no other replica; restore that file from a backup, or move it away to \
         begin a new log, which knows no volumes"
    )]
    OnlyLog(PathBuf, DiskError),
    /// A later release wrote the log. It is sound, so it must not be replaced.
    #[error("a later release wrote {0:?} ({1}); run that release, or restore a backup of the whole cluster")]
    Newer(PathBuf, DiskError),
    /// The log was written under other settings, and would replay differently under these.
    #[error("{0:?} was written under another topology: {1}; start this host from that topology, in a new folder")]
    Settings(PathBuf, charter::Difference),
    /// The process is out of threads or descriptors.
    #[error("cannot start to serve: {0}")]
    Start(#[from] io::Error),
}

/// Runs the replica called `name` until it fails.
pub fn run(config: &Config, name: &str, emulator: &Arc<Emulator>) -> Result<Exit, Error> {
    let part = config.part(name)?;
    let credentials = &config.authority()?.part(name);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    // Raise the priority of the runtime's workers only. They are the only threads that park, so the blocking threads
    // that answer queries and build snapshots keep their normal priority.
    thread_local!(static URGENT: () = fatewire_sys::scheduling::run_urgently());
    builder.on_thread_unpark(|| URGENT.with(|()| ()));
    // Leave one core for the front and the network, so that an early verdict does not wait while other racks' rows are
    // applied.
    let spare = std::thread::available_parallelism()?.get() - 1;
    let workers = config.racks().len().min(spare).clamp(1, WORKERS_MAX);
    let runtime = builder.worker_threads(workers).thread_name("raft").enable_all().build()?;
    let _entered = runtime.enter();

    let mut driver = Driver::new(credentials)?;
    let mailbox = driver.mailbox();
    let replica = Replica::start(config, part, credentials, Arc::new(move |mail| mailbox.post(mail)))?;
    driver.listen(Listener::bind(part.bind).map_err(|error| Error::Listen(part.bind, error))?)?;
    if let Some(address) = part.http
        && let Err(error) = web::start(replica.clone(), address)
    {
        // Carry on without the web server, because the racks need this replica more than anyone needs its page.
        tracing::error!(%address, %error, "cannot serve the page and the metrics");
    }

    let others = (0..).zip(config.controllers()).filter(|(_, endpoint)| endpoint.name != name);
    let mut front = Emulated::control(Front::new(replica, config.timing, others), emulator);
    driver.take_control();
    loop {
        driver.turn(&mut front, Time::NEVER);
        if let Some(exit) = front.exit() {
            runtime.shutdown_background();
            return Ok(exit);
        }
    }
}
