//! `fatewire volume snapshot`, `clone` and `resize`.

use super::region::Regions;
use crate::cli::Global;
use crate::units::{self, show_size};
use anyhow::Context;
use fatewire_client::{Options, Task};
use fatewire_config::Config;
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, RegionName};
use fatewire_wire::cut::NewCut;
use fatewire_wire::era::JOURNAL_UNKNOWN;
use serde_json::json;

/// What can be done to a volume while it is in use.
#[derive(clap::Subcommand)]
pub enum Action {
    /// Keep a volume as it is now, read-only. A mount's cache is written first
    Snapshot {
        /// The volume, and a name for the moment
        #[arg(value_name = "NAME@SNAP")]
        name: String,
    },
    /// Make a volume that starts as a copy of a snapshot, or of a volume as it is now
    Clone {
        /// The snapshot or volume
        #[arg(value_name = "NAME@SNAP")]
        source: String,
        /// The new volume
        new: String,
        /// Copy a `--map` volume even though SQLite keeps part of it in a journal, which may leave the copy damaged
        #[arg(long)]
        without_journal: bool,
    },
    /// Make a volume larger. A file system on it grows at its next mount
    Resize {
        /// The volume
        name: String,
        /// Its new size, such as 20GiB
        #[arg(long, value_parser = units::size)]
        size: u64,
    },
}

pub fn run(global: &Global, action: Action) -> anyhow::Result<()> {
    let (source, name, is_read_only) = match &action {
        Action::Snapshot { name } => {
            let parts = name.rsplit_once('@').filter(|(volume, moment)| !volume.is_empty() && !moment.is_empty());
            (
                parts
                    .with_context(|| format!("{name:?} cannot name a snapshot: write NAME@SNAP, as in data@monday"))?
                    .0,
                name,
                true,
            )
        }
        Action::Clone { source, new, .. } => (source.as_str(), new, false),
        Action::Resize { name, size } => return resize(global, name, *size),
    };
    let mut volumes = Regions::open(global, true)?;
    let (rack, full_name) = (volumes.rack_of(source)?, volumes.full_name(source));
    let ignores_journal = matches!(action, Action::Clone { without_journal: true, .. });
    let request = NewCut {
        source: full_name,
        name: name.clone(),
        is_read_only,
        nonce: rand::random(),
        recipient: None,
        ignores_journal,
    };
    let cut = volumes.session.commit_patiently(rack, &Command::Cut(request.clone()));
    if cut.as_ref().is_err_and(|it| it.to_string().contains(JOURNAL_UNKNOWN))
        && !holds_database(&volumes.session.config, rack, &request.source)
            .with_context(|| format!("cannot tell whether {source} holds a database that needs its journal"))?
    {
        volumes.session.commit_patiently(rack, &Command::Cut(NewCut { ignores_journal: true, ..request }))?;
    } else {
        cut?;
    }
    let noun = if is_read_only { "snapshot" } else { "volume" };
    global
        .print(&json!({ "name": name, "rack": rack, "origin": source }), || format!("made {noun} {name} from {source}"))
}

/// Whether a volume begins as a SQLite database does.
pub fn holds_database(config: &Config, rack: RackId, volume: &RegionName) -> anyhow::Result<bool> {
    const HEADER: [u8; 16] = *b"SQLite format 3\0";
    let options = Options {
        tenant: Some(volume.tenant.clone()),
        rack: Some(rack),
        maps: vec![volume.name.clone()],
        ..Options::default()
    };
    let (task, mut found) = (Task::open_in(config, &options)?, [0; HEADER.len()]);
    let read = task.port().and_then(|mut port| port.read(&task.maps()[0], 0, &mut found));
    read.and(task.close(0))?;
    Ok(found == HEADER)
}

fn resize(global: &Global, name: &str, bytes: u64) -> anyhow::Result<()> {
    let mut volumes = Regions::open(global, true)?;
    let rack = volumes.commit(name, |name| Command::GrowVolume { name, bytes })?;
    let volume = volumes.current(rack, name)?.with_context(|| format!("volume {name} has been deleted"))?;
    global.print(&volume, || {
        let users = "\nan export offers that to new connections; a mounted file system or a mapped file grows when its task next starts";
        format!("volume {name} has {}{}", show_size(volume.bytes), if volume.tasks > 0 { users } else { "" })
    })
}
