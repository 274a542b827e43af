//! `fatewire fabric`.

use super::Session;
use crate::cli::Global;
use crate::units;
use fatewire_control_state::status::RackStatus;
use fatewire_wire::command::Command;
use fatewire_wire::fabric::FabricChange;
use std::time::Duration;

/// Show or set the latency and bandwidth that the rack emulates
///
/// They slow pages only, so heartbeats and notices are as quick as ever. They last through failovers and restarts, until
/// they are cleared. Only the operator may use it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire fabric --latency 20us --bandwidth 10Gbit/s
  fatewire fabric --part r0-mem1 --latency 2ms
  fatewire fabric
  fatewire fabric --clear")]
pub struct Args {
    /// The time to add to each request's round trip, up to 500ms, or 0 for none
    #[arg(long, value_name = "TIME", value_parser = units::time_with_unit)]
    latency: Option<Duration>,
    /// What each blade's link carries each way, such as 10Gbit/s or 500MB/s, or `unlimited`
    #[arg(long, value_name = "RATE", value_parser = units::rate)]
    bandwidth: Option<u64>,
    /// Only the link of this processor, memory or storage blade, on top of the rack's setting
    #[arg(long, value_name = "PART")]
    part: Option<String>,
    /// Remove every setting, or with --part that blade's
    #[arg(long, conflicts_with_all = ["latency", "bandwidth"])]
    clear: bool,
}

/// The line that `status` shows for a rack whose fabric is slowed.
pub fn note(rack: &RackStatus) -> Option<String> {
    rack.fabric
        .is_set()
        .then(|| format!("rack {} emulates {}; `fatewire fabric --clear` ends that\n", rack.rack, rack.fabric))
}

pub fn run(global: &Global, Args { latency, bandwidth, part, clear }: Args) -> anyhow::Result<()> {
    let mut session = Session::open_to_all_racks(global)?;
    session.require_operator("fabric")?;
    let latency_ns = latency.map(|span| span.as_nanos().try_into().unwrap_or(u64::MAX));
    let change = match (clear, part.clone()) {
        (true, None) => Some(FabricChange::Clear),
        (true, part) => Some(FabricChange::Set { part, latency_ns: Some(0), bandwidth_bytes_per_s: Some(0) }),
        _ if latency.is_none() && bandwidth.is_none() => None,
        (false, part) => Some(FabricChange::Set { part, latency_ns, bandwidth_bytes_per_s: bandwidth }),
    };
    if let Some(name) = &part {
        session.racks = vec![session.rack_of(name)?];
    }
    if let Some(change) = change {
        for rack in session.racks.clone() {
            session.commit(rack, Command::ChangeFabric(change.clone()))?;
        }
    }
    let (mut racks, mut text) = (Vec::new(), String::new());
    for rack in session.status(false)?.racks {
        let stale = rack.stale.as_ref().map(|why| format!(" (STALE: {why})")).unwrap_or_default();
        text += &format!("rack {}: {}{stale}\n", rack.rack, rack.fabric);
        racks.push(serde_json::json!({ "rack": rack.rack, "stale": rack.stale, "fabric": rack.fabric }));
    }
    global.print(&serde_json::json!({ "racks": racks }), || text)
}
