//! Builds the configuration of a cluster on several hosts from a topology file.

use super::{BLADE_BYTES, CONTROLLERS_MAX, COUNT_MAX, holds_pages};
use crate::cli::complain;
use anyhow::{Context, anyhow, bail, ensure};
use fatewire_cluster::lock;
use fatewire_config::{Config, Folder, Part, check_name};
use fatewire_wire::timeouts::ROUND_TRIP_MAX;
use fatewire_wire::view::{PartKind, TableSizes};
use fatewire_wire::{RackId, Timing};
use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A switch allocates its tables as it starts.
const TABLE_ROWS_MAX: u32 = 1 << 26;

const PORTS: RangeInclusive<u16> = 7400..=7999;
const ROUND_TRIP: Duration = Duration::from_millis(2);
/// The default number of pipelines. All hosts must agree on it, so it cannot depend on the number of cores.
const PIPELINES: u16 = 8;

/// A topology file.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    #[serde(default, deserialize_with = "round_trip")]
    round_trip: Option<Duration>,
    pipelines: Option<u16>,
    #[serde(default, rename = "compress_links", deserialize_with = "compress_links")]
    _compress_links: (),
    #[serde(default, deserialize_with = "ports")]
    ports: Option<RangeInclusive<u16>>,
    #[serde(default, deserialize_with = "blade_size")]
    blade_size: Option<u64>,
    #[serde(default, deserialize_with = "local_capacity")]
    local_capacity: Option<u64>,
    #[serde(default, deserialize_with = "local_capacity")]
    local_pool: Option<u64>,
    web_bind: Option<IpAddr>,
    tables: Option<TableSizes>,
    /// Parts that the counts below include, but that `fatewire remove` has taken out of the cluster.
    #[serde(default)]
    removed: Vec<String>,
    hosts: BTreeMap<String, Host>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Host {
    /// A host name or an IP address. Without one, the host's own name is looked up.
    address: Option<String>,
    bind: Option<IpAddr>,
    #[serde(default, deserialize_with = "ports")]
    ports: Option<RangeInclusive<u16>>,
    #[serde(default, deserialize_with = "blade_size")]
    blade_size: Option<u64>,
    #[serde(default, deserialize_with = "local_capacity")]
    local_capacity: Option<u64>,
    #[serde(default, deserialize_with = "local_capacity")]
    local_pool: Option<u64>,
    data_dir: Option<PathBuf>,
    #[serde(default)]
    controllers: Vec<String>,
    #[serde(default)]
    racks: BTreeMap<u16, Share>,
}

/// How many parts of each kind one host has in one rack.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Share {
    switches: u16,
    processors: u16,
    memory: u16,
    disk_memory: u16,
    storage: u16,
}

fn parsed<'de, D: Deserializer<'de>, T>(from: D, parse: fn(&str) -> Result<T, String>) -> Result<Option<T>, D::Error> {
    parse(&String::deserialize(from)?).map(Some).map_err(serde::de::Error::custom)
}

fn blade_size<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    parsed(from, super::blade_size)
}

fn local_capacity<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    parsed(from, super::local_capacity)
}

/// Earlier releases had this key.
fn compress_links<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    let advice = "remove compress_links, and give `compress = true` to the fate classes that should have it";
    if bool::deserialize(deserializer)? { Err(serde::de::Error::custom(advice)) } else { Ok(()) }
}

fn round_trip<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    parsed(from, |text| match crate::units::time(text)? {
        time if time > ROUND_TRIP_MAX => Err(format!("a round trip is at most {ROUND_TRIP_MAX:?}")),
        time => Ok(time),
    })
}

fn ports<'de, D: Deserializer<'de>>(from: D) -> Result<Option<RangeInclusive<u16>>, D::Error> {
    parsed(from, |text| {
        let range = text.split_once('-').and_then(|(low, high)| Some(low.parse().ok()?..=high.parse().ok()?));
        let range = range.filter(|range| !range.is_empty() && *range.start() > 0);
        range.ok_or_else(|| "write a range of ports such as \"7400-7999\"".to_owned())
    })
}

impl Topology {
    /// Reads and validates a topology file. It does not resolve host names.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        Self::parse(&text).with_context(|| path.display().to_string())
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let topology: Self = toml::from_str(text).map_err(|error| {
            let before = error.span().map_or(0, |span| span.start);
            let line = 1 + text.bytes().take(before).filter(|&byte| byte == b'\n').count();
            anyhow!("line {line}: {}", error.message().trim_end())
        })?;
        let config = topology.unplaced(Folder::default(), "")?;
        config.check().map_err(|flaw| anyhow!(flaw))?;
        let controllers = config.of_kind(PartKind::Controller).count();
        ensure!(controllers <= CONTROLLERS_MAX.into(), "a cluster has at most {CONTROLLERS_MAX} controllers");
        ensure!(!config.racks().is_empty(), "no host has a share of a rack; add `racks.0 = {{ switches = 1, … }}`");
        for rack in config.racks() {
            let switches = config.of_kind(PartKind::Switch).filter(|part| part.rack == rack).count();
            ensure!((1..=2).contains(&switches), "rack {rack} has {switches} switches; give it two, or one");
        }
        Ok(topology)
    }

    /// The hosts' names.
    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        self.hosts.keys().map(String::as_str)
    }

    /// Builds the configuration with the parts' names and ports, but without IP addresses.
    fn unplaced(&self, folder: Folder, this_host: &str) -> anyhow::Result<Config> {
        let mut config = Config::new(folder, this_host);
        config.pipelines = self.pipelines.unwrap_or(PIPELINES);
        config.timing = Timing { round_trip: self.round_trip.unwrap_or(ROUND_TRIP) };
        config.tables = self.tables.unwrap_or_default();
        let TableSizes { tasks, regions, mappings, groups, .. } = config.tables;
        for (key, rows) in [("tasks", tasks), ("regions", regions), ("mappings", mappings), ("groups", groups)] {
            ensure!(rows <= TABLE_ROWS_MAX, "`tables.{key}` is {rows}, and a table has at most {TABLE_ROWS_MAX} rows");
        }
        for (name, host) in &self.hosts {
            config.parts.extend(self.parts_of(name, host).with_context(|| format!("host {name:?}"))?);
        }
        for name in &self.removed {
            let index = config.parts.iter().position(|part| part.name == *name && part.kind != PartKind::Controller);
            config
                .parts
                .remove(index.with_context(|| format!("`removed` names {name:?}, which is no blade or switch"))?);
        }
        Ok(config)
    }

    fn ports_of(&self, host: &Host) -> RangeInclusive<u16> {
        host.ports.clone().or(self.ports.clone()).unwrap_or(PORTS)
    }

    /// Lists one host's parts. Controller replicas take the first ports of the range, two each, so that every host can
    /// work out where they listen.
    fn parts_of(&self, name: &str, host: &Host) -> anyhow::Result<Vec<Part>> {
        check_name(name).map_err(|flaw| anyhow!(flaw))?;
        ensure!(host.data_dir.as_deref().is_none_or(Path::is_absolute), "data_dir must be an absolute path");
        let mut ports = self.ports_of(host);
        let mut next = |ip: IpAddr| {
            ports.next().map(|port| SocketAddr::new(ip, port)).context("it has more parts than ports; widen `ports`")
        };
        let unknown = Ipv4Addr::UNSPECIFIED.into();
        let mut parts = Vec::new();
        for replica in &host.controllers {
            let (bind, http) = (next(unknown)?, next(self.web_bind.unwrap_or(Ipv4Addr::LOCALHOST.into()))?);
            let usual = Part::new(PartKind::Controller, RackId(0), 0, name);
            parts.push(Part { name: replica.clone(), bind, http: Some(http), ..usual });
        }
        for (&rack, share) in &host.racks {
            for (kind, is_on_disk, count) in [
                (PartKind::Switch, false, share.switches),
                (PartKind::Memory, false, share.memory),
                (PartKind::Storage, false, share.storage),
                (PartKind::Processor, false, share.processors),
                (PartKind::Memory, true, share.disk_memory),
            ] {
                ensure!(count <= COUNT_MAX, "a host has at most {COUNT_MAX} parts of one kind in a rack");
                let capacity = match kind {
                    PartKind::Processor => host.local_capacity.or(self.local_capacity).unwrap_or(0),
                    _ if holds_pages(kind) => host.blade_size.or(self.blade_size).unwrap_or(BLADE_BYTES),
                    _ => 0,
                };
                for number in 0..count.into() {
                    let usual = Part::with_medium(kind, is_on_disk, RackId(rack), number, name);
                    let name = format!("{name}-{}", usual.name);
                    parts.push(Part { name, capacity, bind: next(unknown)?, ..usual });
                }
            }
        }
        for part in &mut parts {
            part.advertise = unknown;
            part.data_dir = host.data_dir.as_ref().map(|dir| dir.join(&part.name));
        }
        Ok(parts)
    }

    /// Builds the configuration for `this_host`. It resolves only that host's address and those of hosts with
    /// controller replicas. Another host whose name no longer resolves keeps its address from `old`, since a dead host
    /// must not keep the living from forming a majority.
    pub fn config(&self, folder: Folder, this_host: &str, old: Option<&Config>) -> anyhow::Result<Config> {
        let Some(here) = self.hosts.get(this_host) else {
            bail!("the topology has no host {this_host:?}; its first is {:?}", self.hosts().next().unwrap_or_default());
        };
        let mut config = self.unplaced(folder, this_host)?;
        config.local_pool = here.local_pool.or(self.local_pool).or(old.and_then(|old| old.local_pool));
        for (name, host) in self.hosts.iter().filter(|(name, host)| *name == this_host || !host.controllers.is_empty())
        {
            let known = old.filter(|_| name != this_host).and_then(|old| old.parts.iter().find(|it| it.host == *name));
            let address = match (resolve(host.address.as_ref().unwrap_or(name)), known) {
                (Err(error), Some(known)) if !known.advertise.is_unspecified() => {
                    complain(&format!("host {name:?} keeps its last address, {}: {error:#}", known.advertise));
                    known.advertise
                }
                (found, _) => found.with_context(|| format!("host {name:?}"))?,
            };
            for part in config.parts.iter_mut().filter(|part| part.host == *name) {
                part.advertise = address;
                part.bind.set_ip(host.bind.unwrap_or(address));
            }
        }
        // Many systems map their own name to a loopback address, which other hosts would then dial.
        if let Some(part) = config.local().find(|part| part.advertise.is_loopback())
            && config.controllers().iter().any(|replica| !replica.address.ip().is_loopback())
        {
            bail!("host {this_host} is {} here, which no other host can reach; set its `address`", part.advertise);
        }
        if let Some(old) = old {
            check_change(old, &config)?;
            keep_ports(old, &mut config, self.ports_of(here));
        }
        Ok(config)
    }
}

/// Resolves a host name, and prefers IPv4.
fn resolve(name: &str) -> anyhow::Result<IpAddr> {
    let found = (name, 0).to_socket_addrs().with_context(|| format!("cannot look up {name:?}; set its `address`"))?;
    let address = found.map(|address| address.ip()).min_by_key(IpAddr::is_ipv6).filter(|ip| !ip.is_unspecified());
    address.with_context(|| format!("{name:?} is not an address that others can dial; set its `address`"))
}

/// Refuses a change of topology that is incompatible with the state stored in the folder.
fn check_change(old: &Config, new: &Config) -> anyhow::Result<()> {
    let replicas =
        |config: &Config| config.controllers().into_iter().map(|replica| replica.name).collect::<Vec<_>>().join(", ");
    ensure!(old.host == new.host, "this folder belongs to host {}; use another with --dir", old.host);
    ensure!(old.pipelines == new.pipelines, "this cluster has {} pipelines, which cannot change", old.pipelines);
    ensure!(old.tables == new.tables, "a cluster's table sizes cannot change");
    ensure!(
        replicas(old) == replicas(new),
        "this cluster's controllers are {}, in the order of their hosts' names, which cannot change to {}; \
         to move one, keep its host's name and change the `address`",
        replicas(old),
        replicas(new)
    );
    for was in old.local() {
        let (name, runs) = (&was.name, lock::holder(&old.folder, &was.name)?.is_some());
        let Ok(now) = new.part(name) else {
            ensure!(!runs, "{name} runs, and the topology no longer has it; `fatewire remove {name}` first");
            continue;
        };
        ensure!(
            was.kind != PartKind::Controller || was.bind.port() == now.bind.port() || !runs,
            "{name} runs on port {}, where commands could no longer reach it; `fatewire down` before `ports` changes",
            was.bind.port()
        );
        let (from, to) = (old.data_dir(was), new.data_dir(now));
        let is_filled = |path: &Path| path.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(
            from == to || !runs,
            "{name} runs with its data in {from:?}; `fatewire down`, and only then move that folder to {to:?}"
        );
        ensure!(
            from == to || is_filled(&to) || (to.exists() && !is_filled(&from)),
            "{name} keeps its data in {from:?}; move that folder to {to:?} first"
        );
    }
    Ok(())
}

/// Gives each existing local part its old port, since the part may be running, and gives new parts the remaining ports.
fn keep_ports(old: &Config, new: &mut Config, range: RangeInclusive<u16>) {
    let movable = |part: &Part| part.host == old.host && part.kind != PartKind::Controller;
    let fixed = new.local().filter(|part| !movable(part)).flat_map(|part| part.http.into_iter().chain([part.bind]));
    let mut free: std::collections::BTreeSet<_> = range.collect();
    for address in fixed {
        let _ = free.remove(&address.port());
    }
    let mut without_port = Vec::new();
    for part in new.parts.iter_mut().filter(|part| movable(part)) {
        match old.part(&part.name).ok().and_then(|was| free.take(&was.bind.port())) {
            Some(port) => part.bind.set_port(port),
            None => without_port.push(part),
        }
    }
    for (part, port) in without_port.into_iter().zip(free) {
        part.bind.set_port(port);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: &str = "[hosts.a]
        address = '127.0.0.1'
        controllers = ['ctl0']
        racks.0 = { switches = 1, memory = 1, processors = 1 }";

    fn config(text: &str, old: Option<&Config>) -> anyhow::Result<Config> {
        Topology::parse(text)?.config(Folder::default(), "a", old)
    }

    #[test]
    fn the_sample_is_a_rack_on_three_hosts() {
        let sample = Topology::parse(include_str!("../../../../packaging/topology.toml")).unwrap();
        let config = sample.config(Folder::default(), "b", None).unwrap();
        let replicas: Vec<_> = config.controllers().iter().map(|replica| replica.address.to_string()).collect();
        assert_eq!(replicas, ["192.0.2.1:7400", "192.0.2.2:7400", "192.0.2.3:7400"]);
        assert_eq!(config.part("b-r0-switch0").unwrap().bind.to_string(), "192.0.2.2:7402");
    }

    #[test]
    fn a_new_blade_leaves_other_parts_their_ports() {
        let old = config(SMALL, None).unwrap();
        let new = config(&SMALL.replace("memory = 1", "memory = 2"), Some(&old)).unwrap();
        assert!(old.parts.iter().all(|part| new.parts.contains(part)));
        assert_eq!(new.part("a-r0-mem1").unwrap().bind.port(), 7405);
    }

    #[test]
    fn only_another_host_keeps_its_address_when_its_name_does_not_resolve() {
        // No resolver is asked for a name with a NUL in it.
        let (two, gone) =
            (format!("{SMALL}\n[hosts.b]\naddress = '127.0.0.2'\ncontrollers = ['c']"), r#""gone\u0000""#);
        let (old, without_b) = (config(&two, None).unwrap(), two.replace("'127.0.0.2'", gone));
        assert_eq!(config(&without_b, Some(&old)).unwrap().parts, old.parts);
        for (text, old) in [(without_b, None), (two.replace("'127.0.0.1'", gone), Some(&old))] {
            assert!(format!("{:#}", config(&text, old).unwrap_err()).contains("cannot look up"));
        }
    }

    #[test]
    fn the_controllers_keep_their_order() {
        let listing = |names| SMALL.replace("['ctl0']", names);
        let old = config(&listing("['x', 'y', 'z']"), None).unwrap();
        let error = config(&listing("['y', 'z', 'x']"), Some(&old)).unwrap_err().to_string();
        assert!(error.contains("cannot change to y, z, x"), "{error}");
    }

    #[test]
    fn each_mistake_is_named() {
        let old = config(SMALL, None).unwrap();
        for (text, says) in [
            (SMALL.replace("memory", "memroy"), "line 4: unknown field `memroy`"),
            (SMALL.replace("switches = 1", "switches = 3"), "rack 0 has 3 switches"),
            (SMALL.replace("['ctl0']", "[]"), "at least one controller"),
            (SMALL.replace("ctl0", "../ctl"), "is not a name"),
            (SMALL.replace("ctl0", "ctl1"), "controllers are ctl0"),
            (SMALL.replace("hosts.a", "hosts.b"), "no host \"a\""),
            (SMALL.replace("127.0.0.1", "0.0.0.0"), "not an address that others can dial"),
            (format!("ports = '7400-7402'\n{SMALL}"), "more parts than ports"),
            (format!("ports = '9-1'\n{SMALL}"), "line 1: write a range"),
            (format!("round_trip = 'soon'\n{SMALL}"), "line 1: write a time"),
            (format!("removed = ['ctl0']\n{SMALL}"), "no blade or switch"),
            (format!("removed = ['a-r0-switch0']\n{SMALL}"), "has 0 switches"),
            (format!("pipelines = 2\n{SMALL}"), "8 pipelines"),
            (format!("{SMALL}\ndata_dir = '/nonexistent'"), "move that folder"),
            (format!("{SMALL}\n[hosts.b]\naddress = '192.0.2.1'\ncontrollers = ['c']"), "no other host can reach"),
        ] {
            let error = format!("{:#}", config(&text, Some(&old)).unwrap_err());
            assert!(error.contains(says), "{error}");
        }
    }
}
