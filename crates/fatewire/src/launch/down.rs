//! `fatewire down`, which stops all of this host's parts.

use super::spare;
use crate::cli::Global;
use crate::tasks::stop::Timeout;
use anyhow::ensure;
use fatewire_cluster::{lock, stop::stop_within};
use fatewire_config::Folder;
use std::time::Duration;

/// Stop this host's parts and their tasks, and keep volumes
///
/// Tasks end as at `fatewire stop`. If one has to be killed, or a storage blade cannot sync its disk, everything still
/// stops, and this command then fails. If tasks on other hosts need this host's parts, only its processor blades stop.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire down
  fatewire down --timeout 10m
  fatewire down --dir /srv/rack")]
pub struct Args {
    #[command(flatten)]
    limit: Timeout,
    /// Stop the parts even if tasks on other hosts need them, or a `restart` is at work
    #[arg(long)]
    force: bool,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    ensure!(global.rack.is_none(), "`down` stops every rack's parts on this host, so it takes no --rack");
    let folder = Folder::at(&global.dir)?;
    // A `restart` that lost its controller would leave its part drained.
    let must_wait = !args.force && !lock::names(&folder)?.is_empty();
    let _maintenance = must_wait.then(|| super::lock_maintenance(&folder)).transpose()?;
    if !args.force && args.limit.timeout != Some(Duration::ZERO) {
        // A rack that does not answer moves nothing on.
        let _ = await_moves(global, &folder);
    }
    let may_go_on = || if args.force { Ok(()) } else { spare::check_host(global) };
    let outcome = stop_within(&folder, args.limit.timeout, may_go_on)?;
    let stopped = outcome.parts;
    global.print(&outcome.killed.add_to(serde_json::json!({ "stopped": stopped })), || match stopped {
        0 => format!("nothing runs in {}", folder.root().display()),
        1 => "stopped 1 part; `fatewire up` brings the cluster back".to_owned(),
        _ => format!("stopped {stopped} parts; `fatewire up` brings the cluster back"),
    })?;
    outcome.check()
}

/// Waits for the services that are moving, since a program that is on no host cannot be asked to end.
fn await_moves(global: &Global, folder: &Folder) -> anyhow::Result<()> {
    // Most hosts have never had a move, and should not wait for a controller that may be gone.
    if !lock::names(folder)?.is_empty() && fatewire_checkpoint::survey::has_had_any(&folder.root().join("services")) {
        let mut session = crate::operate::Session::open_as_operator(global)?;
        for rack in session.racks.clone() {
            crate::tasks::moving::await_arrivals(&mut session, rack, |_| true)?;
        }
    }
    Ok(())
}
