//! `fatewire capacity`.

use super::Session;
use super::table::{cell, sections, table, word};
use crate::cli::Global;
use crate::units::show_size;
use fatewire_control_state::capacity::{Blade, Capacity};
use fatewire_control_state::query::{Answer, Query};
use fatewire_control_state::status::{Status, TaskStatus};
use fatewire_wire::{Identity, RackId};
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::Duration;

const PROCESSOR_PATIENCE: Duration = Duration::from_secs(1);

/// Show the memory that is really used and left, and whether each blade's and host's copies would fit elsewhere
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire capacity
  fatewire capacity --rack 2 --json")]
pub struct Args {}

#[derive(Default, Serialize)]
struct Host {
    /// The local memory of the tasks that the caller may see.
    tasks_bytes: u64,
    blades_bytes: u64,
    /// What its memory blades may still take.
    spare_bytes: Option<u64>,
}

/// What paging saves, over all the racks that are shown.
#[derive(Serialize)]
struct Saving {
    /// The programs' pages, each once, which they would all keep local by themselves.
    programs_bytes: u64,
    /// The DRAM that they take with their pagers, and all that the memory blades take.
    dram_bytes: u64,
    /// It is negative if the copies take more than packing saves.
    saved_bytes: i64,
}

impl Saving {
    fn of(hosts: &BTreeMap<&str, Host>, status: &Status) -> Self {
        let pages = |it: &TaskStatus| {
            let own = it.local_bytes.saturating_sub(it.local.overhead_bytes).saturating_sub(it.local.compressed_bytes);
            own.saturating_add(it.remote_bytes.saturating_sub(it.copied_bytes))
        };
        let programs_bytes = status.tasks.iter().map(pages).fold(0, u64::saturating_add);
        let dram_bytes = hosts.values().flat_map(|it| [it.tasks_bytes, it.blades_bytes]).fold(0, u64::saturating_add);
        Self {
            programs_bytes,
            dram_bytes,
            saved_bytes: programs_bytes.cast_signed().saturating_sub_unsigned(dram_bytes),
        }
    }

    fn row(&self) -> [String; 3] {
        let saved =
            format!("{}{}", if self.saved_bytes < 0 { "-" } else { "" }, show_size(self.saved_bytes.unsigned_abs()));
        [show_size(self.programs_bytes), show_size(self.dram_bytes), saved]
    }
}

pub fn of_rack(session: &mut Session, rack: RackId) -> anyhow::Result<Capacity> {
    match session.ask(rack, Query::Capacity)? {
        Answer::Capacity(capacity) => Ok(capacity),
        _ => anyhow::bail!("the controller gave an unexpected answer"),
    }
}

fn hosts<'a>(racks: &'a [Capacity], status: &'a Status) -> BTreeMap<&'a str, Host> {
    let mut hosts = BTreeMap::<_, Host>::new();
    for blade in racks.iter().flat_map(|rack| &rack.blades) {
        let Some(memory) = blade.memory.filter(|_| !blade.is_on_disk) else { continue };
        let host = hosts.entry(&*blade.host).or_default();
        host.blades_bytes += memory.used_bytes;
        host.spare_bytes = Some(memory.spare_bytes.min(host.spare_bytes.unwrap_or(u64::MAX)));
    }
    let host_of: BTreeMap<_, _> = status.parts.iter().map(|part| (&part.name, &*part.host)).collect();
    for (task, host) in status.tasks.iter().filter_map(|task| Some((task, host_of.get(&task.processor)?))) {
        hosts.entry(host).or_default().tasks_bytes += task.local_bytes;
    }
    hosts
}

pub fn run(global: &Global, _: Args) -> anyhow::Result<()> {
    let mut session = Session::open_to_all_racks(global)?;
    let racks = session.racks.clone().into_iter().map(|rack| of_rack(&mut session, rack));
    let racks = racks.collect::<anyhow::Result<Vec<_>>>()?;
    let mut status = session.status(true)?;
    fatewire_controller::add_usage(&session.credentials, &mut status, PROCESSOR_PATIENCE)?;
    let (hosts, shortfalls) = (hosts(&racks, &status), Vec::from_iter(racks.iter().flat_map(Capacity::shortfalls)));
    let blades = || racks.iter().flat_map(|rack| &rack.blades);
    // A tenant sees all that the blades use, and only its own programs.
    let saving = (session.credentials.identity() == Identity::Operator).then(|| Saving::of(&hosts, &status));
    let room = |it: &Capacity| json!({ "rack": it.rack, "region_room_bytes": it.region_room_bytes, "volume_room_bytes": it.volume_room_bytes });
    let value = json!({
        "racks": Vec::from_iter(racks.iter().map(room)), "hosts": hosts, "blades": Vec::from_iter(blades()),
        "shortfalls": shortfalls, "saving": saving,
    });
    global.print(&value, || {
        let rack =
            |it: &Capacity| [it.rack.to_string(), show_size(it.region_room_bytes), show_size(it.volume_room_bytes)];
        let host = |(name, it): (&&str, &Host)| {
            [
                (*name).to_owned(),
                show_size(it.tasks_bytes),
                show_size(it.blades_bytes),
                cell(it.spare_bytes.map(show_size)),
            ]
        };
        let blade = |it: &Blade| {
            let (used, takes) =
                (it.memory.map(|it| show_size(it.used_bytes)), if it.takes_copies { "yes" } else { "no" });
            let [size, placed] = [it.capacity_bytes, it.placed_bytes].map(show_size);
            [it.name.clone(), word(&it.kind), it.host.clone(), size, placed, cell(used), takes.into()]
        };
        let disk = |it: &Blade| {
            let (memory, wear) = (it.memory?, it.memory?.wear?);
            let [spare, written, daily] = [memory.spare_bytes, wear.written_bytes, wear.bytes_a_day()].map(show_size);
            Some([it.name.clone(), spare, written, daily])
        };
        sections([
            table("RACK,ROOM FOR REGIONS,ROOM FOR VOLUMES", racks.iter().map(rack)),
            table("HOST,TASKS USE,BLADES USE,SPARE", hosts.iter().map(host)),
            table("PROGRAMS HOLD,DRAM USED,DRAM SAVED", saving.iter().map(Saving::row)),
            table("BLADE,KIND,HOST,SIZE,PLACED,USED,TAKES COPIES", blades().map(blade)),
            table("DISK-MEMORY BLADE,SPARE ON DISK,WRITTEN,WRITTEN A DAY", blades().filter_map(disk)),
            shortfalls.iter().flat_map(|it| [&it.warning, "\n"]).collect(),
        ])
    })
}
