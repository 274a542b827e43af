//! `fatewire down`, which stops all of this host's parts.

use crate::cli::Global;
use crate::tasks::stop::Timeout;
use fatewire_cluster::stop::stop_within;
use fatewire_config::Folder;

/// Stop this host's parts and their tasks, and keep volumes
///
/// Tasks end as at `fatewire stop`. If one has to be killed, or a storage blade cannot sync its disk, everything still
/// stops, and this command then fails.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire down
  fatewire down --timeout 10m
  fatewire down --dir /srv/rack")]
pub struct Args {
    #[command(flatten)]
    limit: Timeout,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let folder = Folder::at(&global.dir)?;
    let outcome = stop_within(&folder, args.limit.timeout)?;
    let stopped = outcome.parts;
    global.print(&outcome.killed.add_to(serde_json::json!({ "stopped": stopped })), || match stopped {
        0 => format!("nothing runs in {}", folder.root().display()),
        1 => "stopped 1 part; `fatewire up` brings the cluster back".to_owned(),
        _ => format!("stopped {stopped} parts; `fatewire up` brings the cluster back"),
    })?;
    outcome.check()
}
