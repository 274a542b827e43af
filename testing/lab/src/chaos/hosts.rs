//! The hosts of a scratch rack, and the check that a healthy rack keeps its copies on separate ones.
//!
//! Each host is a folder and a loopback address of its own on this machine. The rack knows no more of a host than that.

use anyhow::Context;
use fatewire_cluster::subcommand::{fatewire, output};
use fatewire_config::Config;
use fatewire_control_state::status::{RegionStatus, Status};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// Each host's name and share of the rack. The first runs the clients. Either of the others can rebuild a copy beside
/// its mirror while its peer is away, which is what must not last.
const HOSTS: [(&str, &str); 3] = [
    ("a", "processors = 4"),
    ("b", "switches = 1, memory = 2, storage = 2"),
    ("c", "switches = 1, memory = 2, storage = 2"),
];

/// Few pipelines are enough to make requests cross between them, and leave cores for the clients.
const SETTINGS: &str = "pipelines = 3\nround_trip = '0ms'\n";

/// The folder of each host of a scratch rack in `root`.
pub fn folders(root: &Path) -> [PathBuf; 3] {
    HOSTS.map(|(name, _)| root.join(name))
}

/// Starts a scratch rack in `root`, and returns the cluster as each of its hosts sees it.
pub fn start(root: &Path) -> anyhow::Result<Vec<Config>> {
    // The whole of 127.0.0.0/8 is loopback, so runs that share a machine need not look for free ports.
    let network = format!("127.{}.{}", rand::random_range(1..=254), rand::random::<u8>());
    let mut text = SETTINGS.to_owned();
    for (number, (name, share)) in HOSTS.iter().enumerate() {
        let address = format!("{network}.{}", number + 1);
        text +=
            &format!("[hosts.{name}]\naddress = '{address}'\ncontrollers = ['ctl{number}']\nracks.0 = {{ {share} }}\n");
    }
    let topology = root.join("topology.toml");
    std::fs::write(&topology, text).with_context(|| format!("cannot write {topology:?}"))?;
    output(fatewire(root).args(["credentials", "--topology"]).arg(&topology))?;

    let up = |name: &str| {
        let folder = root.join(name);
        output(
            fatewire(&folder).args(["up", "--detach", "--wait", "60s", "--host", name, "--topology"]).arg(&topology),
        )?;
        Ok(Config::load(&folder)?)
    };
    // Each host waits for the others, so they start together.
    std::thread::scope(|scope| {
        let starts = HOSTS.map(|(name, _)| scope.spawn(move || up(name)));
        starts.map(|start| start.join().expect("a panic ends the process")).into_iter().collect()
    })
}

/// The blades of some extent whose copies lie on fewer hosts than they could, by the parts' own list alone.
pub fn colocated<'r>(status: &Status, region: &'r RegionStatus) -> Option<&'r Vec<String>> {
    region.extents.iter().map(|extent| &extent.blades).find(|blades| {
        let holders: Vec<_> = status.parts.iter().filter(|part| blades.contains(&part.name)).collect();
        let peers = status.parts.iter().filter(|part| holders.iter().any(|holder| holder.kind == part.kind));
        let possible: BTreeSet<_> = peers.map(|part| &part.host).collect();
        let used: BTreeSet<_> = holders.iter().map(|part| &part.host).collect();
        used.len() < blades.len().min(possible.len())
    })
}
