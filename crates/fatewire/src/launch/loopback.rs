//! Builds the configuration of a cluster on a single host from the counts of parts given to `up`.

use super::{BLADE_BYTES, CONTROLLERS_MAX, COUNT_MAX, holds_pages};
use anyhow::{Context, bail};
use clap::value_parser;
use fatewire_config::{Config, ONLY_HOST, PIPELINES_MAX, Part};
use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;
use socket2::{Domain, Socket, Type};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

/// The ports from which controller replicas get theirs. They lie below the kernel's ephemeral range, so no outgoing
/// connection can take a replica's port while that replica is down.
const PORTS: Range<u16> = 10_000..32_768;
/// A cluster takes all its ports from one block of this size, and only from a block that is entirely free. So while any
/// of its replicas runs, no other cluster can take the ports of a replica that is down.
const BLOCK_PORTS: u16 = 2 * CONTROLLERS_MAX;
const PORT_TRIES_MAX: usize = 1000;

/// The counts of parts that the user asked for. An omitted count keeps its current value, or gets its default in a new
/// folder.
#[derive(Debug, Default, PartialEq, Eq, clap::Args)]
#[group(conflicts_with = "topology")]
#[command(about = None, long_about = None)]
pub struct Counts {
    /// Racks [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=i64::from(COUNT_MAX)))]
    pub racks: Option<u16>,
    /// Processor blades in each rack [default: 4]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=i64::from(COUNT_MAX)))]
    pub processors: Option<u16>,
    /// Memory blades in each rack [default: 4]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=i64::from(COUNT_MAX)))]
    pub memory: Option<u16>,
    /// Memory blades in each rack that keep their pages on disk, for classes with `second_copy = "disk"` [default: 0]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=i64::from(COUNT_MAX)))]
    pub disk_memory: Option<u16>,
    /// Storage blades in each rack [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=i64::from(COUNT_MAX)))]
    pub storage: Option<u16>,
    /// Controller replicas, which serve all racks [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=i64::from(CONTROLLERS_MAX)))]
    pub controllers: Option<u16>,
    /// What each new memory or storage blade can hold; blades are sparse [default: 1TiB]
    #[arg(long, value_name = "SIZE", value_parser = super::blade_size)]
    pub blade_size: Option<u64>,
    /// Pipelines in each switch [default: one for each core, at most 32]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=i64::from(PIPELINES_MAX)))]
    pub pipelines: Option<u16>,
}

impl Counts {
    /// Adds the parts that `config` lacks. With `only`, the counts apply to that rack alone.
    pub fn grow(&self, config: &mut Config, only: Option<RackId>) -> anyhow::Result<()> {
        let before = config.parts.len();
        if before == 0 {
            config.pipelines = self.pipelines.unwrap_or(config.pipelines);
            let replica = |number| Part::new(PartKind::Controller, RackId(0), number, ONLY_HOST);
            config.parts.extend((0..self.controllers.unwrap_or(3).into()).map(replica));
        }
        let controllers = config.of_kind(PartKind::Controller).count();
        if self.controllers.is_some_and(|wanted| usize::from(wanted) != controllers) {
            bail!("this cluster has {controllers} controllers, which cannot change; use a new folder with --dir");
        }
        if self.pipelines.is_some_and(|wanted| wanted != config.pipelines) {
            bail!("this cluster has {} pipelines, which cannot change; use a new folder with --dir", config.pipelines);
        }

        let old = config.racks();
        let wanted = self.racks.map_or(old.len().max(1), usize::from);
        if wanted < old.len() {
            bail!(
                "this cluster has {} racks, and `up` removes none; leave out --racks, or use a new folder",
                old.len()
            );
        }
        let new: Vec<_> = (0..).map(RackId).filter(|rack| !old.contains(rack)).take(wanted - old.len()).collect();
        if let Some(rack) = only.filter(|rack| !old.contains(rack) && !new.contains(rack)) {
            bail!("there is no rack {rack}; racks count from 0, and --racks adds more");
        }
        let kinds = [
            (PartKind::Switch, false, Some(2), 2, ""),
            (PartKind::Memory, false, self.memory, 4, "--memory"),
            (PartKind::Memory, true, self.disk_memory, 0, "--disk-memory"),
            (PartKind::Storage, false, self.storage, 3, "--storage"),
            (PartKind::Processor, false, self.processors, 4, "--processors"),
        ];
        for &rack in old.iter().chain(&new) {
            for (kind, is_on_disk, asked, default, flag) in kinds {
                let count =
                    |rack| config.of_kind(kind).filter(|it| it.rack == rack && it.is_on_disk == is_on_disk).count();
                let have = count(rack);
                // An existing rack keeps its count by default, and a new rack copies the first rack's.
                let usual = if old.contains(&rack) { have } else { old.first().copied().map_or(default, count) };
                let wanted = asked.filter(|_| only.is_none_or(|only| only == rack)).map_or(usual, usize::from);
                if wanted < have {
                    bail!("rack {rack} already has {flag} {have}, and `up` removes no part; see `fatewire remove`");
                }
                self.add(config, kind, is_on_disk, rack, wanted - have);
            }
        }

        let other_size = |part: &Part| holds_pages(part.kind) && Some(part.capacity) != self.blade_size;
        let blades = || config.parts.iter().filter(|part| holds_pages(part.kind));
        if self.blade_size.is_some() && blades().next().is_some() && blades().all(other_size) {
            bail!("--blade-size applies to new blades, and this adds none; raise --memory or --storage as well");
        }
        Ok(())
    }

    fn add(&self, config: &mut Config, kind: PartKind, is_on_disk: bool, rack: RackId, count: usize) {
        let usual = config.of_kind(kind).next().map_or(BLADE_BYTES, |first| first.capacity);
        let capacity = if holds_pages(kind) { self.blade_size.unwrap_or(usual) } else { 0 };
        // A removed part may never join again, so a name is not reused if a lock file of that name exists.
        let unused = |part: &Part| config.part(&part.name).is_err() && !config.folder.lock(&part.name).exists();
        let parts =
            (0..).map(|number| Part { capacity, ..Part::with_medium(kind, is_on_disk, rack, number, ONLY_HOST) });
        let parts: Vec<_> = parts.filter(unused).take(count).collect();
        config.parts.extend(parts);
    }
}

/// Assigns ports to each controller replica, keeping the old ones if they are all free and the folder is not a
/// copy. No part may be running.
///
/// Until the returned sockets are dropped, no other `up` can pick those ports, and the replicas can listen on them.
pub fn place_controllers(config: &mut Config) -> anyhow::Result<Vec<Socket>> {
    let blocks = PORTS.start / BLOCK_PORTS + 1..PORTS.end / BLOCK_PORTS;
    place_in(config, std::iter::repeat_with(|| rand::random_range(blocks.clone())).take(PORT_TRIES_MAX))
}

/// Like [`place_controllers`], but takes any new ports from the first free block among `blocks`.
fn place_in(config: &mut Config, blocks: impl Iterator<Item = u16>) -> anyhow::Result<Vec<Socket>> {
    let replicas = config.of_kind(PartKind::Controller);
    let old: Vec<_> =
        replicas.flat_map(|part| [Some(part.bind), part.http]).map(|it| it.filter(|it| it.port() != 0)).collect();
    // If even one port is taken, another cluster may have them all, and that replica of it is merely down.
    if !config.is_copy()
        && let Some(held) = old.iter().map(|address| reserve((*address)?, true).ok()).collect()
    {
        return Ok(held);
    }
    let mut others = blocks.filter(|block| old.iter().flatten().all(|old| old.port() / BLOCK_PORTS != *block));
    let mut spare = others
        .find_map(reserve_block)
        .context("found no free loopback port; check that the loopback interface is up")?;
    let mut held = Vec::new();
    let mut choose = || {
        let (address, socket) = spare.pop().expect("a block has two ports for each replica");
        held.push(socket);
        address
    };
    for part in config.parts.iter_mut().filter(|part| part.kind == PartKind::Controller) {
        (part.bind, part.http) = (choose(), Some(choose()));
    }
    Ok(held)
}

fn reserve_block(block: u16) -> Option<Vec<(SocketAddr, Socket)>> {
    let addresses = (block * BLOCK_PORTS..(block + 1) * BLOCK_PORTS).map(|port| (Ipv4Addr::LOCALHOST, port).into());
    addresses.map(|address| Some((address, reserve(address, false).ok()?))).collect()
}

/// Reserves a port by binding a socket to it without listening.
///
/// The socket ends up with `SO_REUSEADDR`, so the replica, which sets that option, can still bind the port. Another
/// `up` that searches for a port binds without the option, and fails. For a port that was already `ours`, the option is
/// set before binding too, because our own closed connections may linger on it.
fn reserve(address: SocketAddr, ours: bool) -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(ours)?;
    socket.bind(&address.into())?;
    socket.set_reuse_address(true).map(|()| socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(steps: &[(Counts, Option<RackId>)]) -> anyhow::Result<Config> {
        let mut config = Config::new(Default::default(), ONLY_HOST);
        steps.iter().try_for_each(|(counts, only)| counts.grow(&mut config, *only)).map(|()| config)
    }

    fn memory(config: &Config) -> Vec<(&str, u64)> {
        config.of_kind(PartKind::Memory).map(|part| (part.name.as_str(), part.capacity >> 30)).collect()
    }

    #[test]
    fn a_new_rack_is_built_like_the_first_and_one_rack_can_grow_alone() {
        let config = grown(&[
            (Counts { memory: Some(1), blade_size: Some(2 << 30), ..Counts::default() }, None),
            (Counts { racks: Some(2), ..Counts::default() }, None),
            (Counts { memory: Some(2), blade_size: Some(5 << 30), ..Counts::default() }, Some(RackId(1))),
        ]);
        assert_eq!(memory(&config.unwrap()), [("r0-mem0", 2), ("r1-mem0", 2), ("r1-mem1", 5)]);
    }

    #[test]
    fn the_same_counts_again_change_nothing() {
        let counts = || (Counts { racks: Some(2), blade_size: Some(1 << 30), ..Counts::default() }, None);
        assert_eq!(grown(&[counts(), counts()]).unwrap(), grown(&[counts()]).unwrap());
    }

    #[test]
    fn a_chosen_port_is_closed_to_another_search_and_open_to_its_replica() {
        let mut config = grown(&[(Counts::default(), None)]).unwrap();
        let _held = place_controllers(&mut config).unwrap();
        let address = config.parts[0].bind;
        assert!(reserve(address, false).is_err());
        let _replica = fatewire_net::Listener::bind(address).unwrap();
        assert!(reserve(address, true).is_err());
    }

    #[test]
    fn the_port_of_a_replica_that_is_down_is_not_given_to_another_cluster() {
        let [mut first, mut second] = [(); 2].map(|()| grown(&[(Counts::default(), None)]).unwrap());
        let mut held = place_controllers(&mut first).unwrap();
        held.truncate(1);
        let blocks = first.of_kind(PartKind::Controller).flat_map(|part| [part.bind, part.http.unwrap()]);
        assert!(place_in(&mut second, blocks.map(|address| address.port() / BLOCK_PORTS)).is_err());
    }

    #[test]
    fn what_cannot_change_is_refused() {
        let first = || (Counts { racks: Some(2), pipelines: Some(2), ..Counts::default() }, None);
        for (counts, says) in [
            (Counts { memory: Some(3), ..Counts::default() }, "removes no part"),
            (Counts { racks: Some(1), ..Counts::default() }, "removes none"),
            (Counts { controllers: Some(5), ..Counts::default() }, "3 controllers"),
            (Counts { pipelines: Some(3), ..Counts::default() }, "2 pipelines"),
            (Counts { blade_size: Some(1 << 30), ..Counts::default() }, "adds none"),
        ] {
            let error = grown(&[first(), (counts, None)]).unwrap_err().to_string();
            assert!(error.contains(says), "{error}");
        }
    }
}
