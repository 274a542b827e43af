//! The hosts of a scratch rack, and the check that a healthy rack keeps its copies on separate ones.
//!
//! Each host is emulated by its own folder and loopback address on this machine. The rack cannot tell that from a real
//! host.

use anyhow::Context;
use fatewire_cluster::subcommand::{fatewire, output};
use fatewire_config::Config;
use fatewire_control_state::status::{RegionStatus, Status};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// Each host's name and parts. The first host runs the clients. The other two have two blades of each kind, so that
/// while one host is down, the other can rebuild a copy on the same host as its mirror. The rack must separate such
/// copies again afterwards.
const HOSTS: [(&str, &str); 3] = [
    ("a", "processors = 4"),
    ("b", "switches = 1, memory = 2, storage = 2"),
    ("c", "switches = 1, memory = 2, storage = 2"),
];

/// Three pipelines are enough to make requests cross between them, and leave cores free for the clients. Two programs that
/// borrow do not both fit in the pool.
const SETTINGS: &str = "pipelines = 3\nround_trip = '0ms'\nlocal_pool = '36MiB'\n";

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

/// Finds an extent of `region` whose copies are on fewer hosts than they could be, and returns its blades. It uses only
/// the parts' host names, and not the rack's own opinion of the region's health.
pub fn colocated<'r>(status: &Status, region: &'r RegionStatus) -> Option<&'r Vec<String>> {
    region.extents.iter().map(|extent| &extent.blades).find(|blades| {
        let holders: Vec<_> = status.parts.iter().filter(|part| blades.contains(&part.name)).collect();
        let peers = status.parts.iter().filter(|part| holders.iter().any(|holder| holder.kind == part.kind));
        let possible: BTreeSet<_> = peers.map(|part| &part.host).collect();
        let used: BTreeSet<_> = holders.iter().map(|part| &part.host).collect();
        used.len() < blades.len().min(possible.len())
    })
}
