//! `fatewire capacity`.

use super::Session;
use super::table::{cell, sections, table, word};
use crate::cli::Global;
use crate::units::show_size;
use fatewire_control_state::capacity::{Blade, Capacity};
use fatewire_control_state::query::{Answer, Query};
use fatewire_control_state::status::Status;
use fatewire_wire::RackId;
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
    let room = |it: &Capacity| json!({ "rack": it.rack, "region_room_bytes": it.region_room_bytes, "volume_room_bytes": it.volume_room_bytes });
    let value = json!({
        "racks": Vec::from_iter(racks.iter().map(room)), "hosts": hosts, "blades": Vec::from_iter(blades()),
        "shortfalls": shortfalls,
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
            table("BLADE,KIND,HOST,SIZE,PLACED,USED,TAKES COPIES", blades().map(blade)),
            table("DISK-MEMORY BLADE,SPARE ON DISK,WRITTEN,WRITTEN A DAY", blades().filter_map(disk)),
            shortfalls.iter().flat_map(|it| [&it.warning, "\n"]).collect(),
        ])
    })
}
