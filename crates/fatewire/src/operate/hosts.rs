//! What `what-if` needs to know about hosts: the parts that a host stands for.

use anyhow::bail;
use fatewire_config::Config;
use fatewire_control_state::status::{PartHealth, PartStatus, Status};
use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;
use std::collections::BTreeMap;

/// Removes the host names from `names`, and returns them. A name that both a part and a host have means the part.
pub fn take_hosts(config: &Config, status: &Status, names: &mut Vec<String>) -> Vec<String> {
    let is_part = |name: &str| config.part(name).is_ok() || status.parts.iter().any(|part| part.name == name);
    names.extract_if(.., |name| !is_part(name) && status.parts.iter().any(|part| part.host == *name)).collect()
}

/// Returns the parts on these hosts that have joined and are not dead already.
pub fn parts_on<'s>(status: &'s Status, hosts: &[String]) -> anyhow::Result<Vec<&'s PartStatus>> {
    let mut parts = Vec::new();
    for host in hosts {
        let mut all = status.parts.iter().filter(|part| part.host == *host).peekable();
        if all.peek().is_none() {
            bail!("there is no host named {host:?}; `fatewire status` lists each part's host");
        }
        let before = parts.len();
        parts.extend(all.filter(|part| part.state != PartHealth::Dead && part.epoch.0 > 0));
        if parts.len() == before {
            bail!("every part of host {host} is dead already; `fatewire events` shows who died with them");
        }
    }
    Ok(parts)
}

/// The names of these parts by rack. A controller replica belongs to no one rack, and nothing dies with it.
pub fn by_rack(parts: &[&PartStatus]) -> BTreeMap<RackId, Vec<String>> {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for part in parts.iter().filter(|part| part.kind != PartKind::Controller) {
        racks.entry(part.rack).or_default().push(part.name.clone());
    }
    racks
}
