//! `fatewire part`, which runs one part in this process and restarts it after it has been declared dead.

use crate::cli::Global;
use anyhow::{Context, bail};
use fatewire_cluster::faults::{agent, link_file};
use fatewire_cluster::{lock, process};
use fatewire_config::{Config, Part};
use fatewire_net::emulation::Emulator;
use fatewire_node::log;
use fatewire_wire::machine::Exit;
use std::io::Write;
use std::os::unix::process::CommandExt;

/// Run one part in this process, as `up` does for each
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// The part
    name: String,
    /// This process was the part's last incarnation, and still holds its lock
    #[arg(long, hide = true)]
    rejoin: bool,
    /// This process is a processor blade, and its last program has left its state in this descriptor
    // Earlier releases pass this option and the next, so neither may change.
    #[arg(long, hide = true, value_name = "FD")]
    take_over: Option<u32>,
    /// Only say whether this program could take over the state that is on stdin
    #[arg(long, hide = true)]
    try_takeover: bool,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let config = global.config()?;
    let part = config.part(&args.name)?;
    if part.host != config.host {
        bail!("{} runs on host {}; start it there", part.name, part.host);
    }
    if args.try_takeover {
        return Ok(writeln!(std::io::stdout(), "{}", fatewire_node::try_takeover(&config, part)?)?);
    }
    if !args.rejoin && args.take_over.is_none() {
        lock::take(&config.folder, &part.name)?;
    }
    let data_dir = config.data_dir(part);
    fatewire_sys::folder::create(&data_dir, 0o700).with_context(|| format!("cannot make {data_dir:?}"))?;
    fatewire_net::raise_descriptor_limit();

    log::start(config.folder.log(&part.name)).context("cannot start the log")?;
    tracing::info!(part = part.name, pid = std::process::id(), version = env!("CARGO_PKG_VERSION"), "starting");
    if !part.advertise.is_loopback()
        && let Err(error) = fatewire_sys::tcp::keep_neighbours(part.advertise)
    {
        tracing::info!(%error, "cannot make the interface keep its neighbours while it has no carrier");
    }
    let exit = serve(&config, part, args.take_over);
    if let Ok(Exit::Fenced) = exit {
        tracing::warn!(part = part.name, "declared dead; starting afresh");
    }
    log::flush();
    match exit? {
        Exit::Stopped => Ok(()),
        Exit::Failed(reason) => bail!(reason),
        Exit::Fenced => {
            // `exec` keeps the pid and the lock, and discards all other state of the old incarnation. `/proc/self/exe`
            // still works after an upgrade has replaced the binary.
            let error = process::part_command("/proc/self/exe".as_ref(), &config, &part.name).arg("--rejoin").exec();
            Err(error).context("cannot start afresh")
        }
    }
}

/// Runs one incarnation of the part.
fn serve(config: &Config, part: &Part, estate: Option<u32>) -> anyhow::Result<Exit> {
    let folder = config.folder.clone();
    let emulator = Emulator::new(&part.name, move || agent::spawn(&folder));
    link_file::follow(&config.folder, emulator.clone()).context("cannot watch for injected faults")?;
    fatewire_node::run(config, part, estate, emulator, lock::announce_leaving)
}
