//! `fatewire down`.

use super::process;
use crate::cli::Global;
use crate::part::lock;
use fatewire_config::{Config, Folder};
use fatewire_wire::view::PartKind;

/// The mark that `down` leaves among the locks. No part's name starts with a dot.
const STOPPED: &str = ".stopped";

/// Stop this host's parts and their tasks, and keep volumes
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire down
  fatewire down --dir /srv/rack")]
pub struct Args {}

pub fn run(global: &Global, _: Args) -> anyhow::Result<()> {
    let folder = Folder::at(&global.dir)?;
    let stopped = stop_everything(&folder)?;
    global.print(&serde_json::json!({ "stopped": stopped }), || match stopped {
        0 => format!("nothing runs in {}", folder.root().display()),
        1 => "stopped 1 part; `fatewire up` brings the cluster back".to_owned(),
        _ => format!("stopped {stopped} parts; `fatewire up` brings the cluster back"),
    })
}

/// Stops every part that runs in the folder, and says how many did.
pub fn stop_everything(folder: &Folder) -> anyhow::Result<usize> {
    if lock::names(folder)?.is_empty() {
        return Ok(0);
    }
    let _turn = super::take_turn(folder)?;
    std::fs::File::create(folder.lock(STOPPED))?;
    stop_in_order(folder, &lock::names(folder)?)
}

/// Whether the folder's parts were stopped on purpose since the last `up`. Otherwise those that are gone have crashed.
pub fn happened(folder: &Folder) -> bool {
    folder.lock(STOPPED).exists()
}

/// Undoes [`happened`].
pub fn forget(folder: &Folder) -> std::io::Result<()> {
    if happened(folder) { std::fs::remove_file(folder.lock(STOPPED)) } else { Ok(()) }
}

/// Processors go first, while the rack can still take their tasks' last writes. Switches and controllers go
/// before the other blades, so that nobody is left to declare those dead and start rebuilds.
pub fn stop_in_order(folder: &Folder, names: &[String]) -> anyhow::Result<usize> {
    let config = Config::load(folder.root()).ok();
    let wave = |name: &str| match config.as_ref().and_then(|config| config.part(name).ok()).map(|part| part.kind) {
        Some(PartKind::Processor) => 0,
        Some(PartKind::Switch | PartKind::Controller) => 1,
        Some(PartKind::Memory | PartKind::Storage) | None => 2,
    };
    let stop = |now| process::stop_all(folder, names.iter().map(String::as_str).filter(|name| wave(name) == now));
    (0..=2).map(|now| Ok(stop(now)?.len())).sum()
}
