//! Resolves the names of parts, hosts and roles in a fault file to sets of parts.

use super::plan::quote;
use anyhow::{Context, ensure};
use fatewire_cluster::faults::Parts;
use fatewire_config::Part;
use fatewire_control_state::status::Role;
use fatewire_wire::RackId;
use fatewire_wire::view::PartKind;

const ROLES: [(&str, Role); 3] = [("active", Role::Active), ("standby", Role::Standby), ("leader", Role::Leader)];

#[derive(Debug, PartialEq, Eq)]
pub enum Target {
    /// A part, or the parts of a host.
    Fixed(Parts),
    /// The part that has a role when the step is played, or all the parts of its host.
    Holder { role: Role, whole_host: bool },
}

pub type Targets = Vec<Target>;

/// What is needed to resolve names: the cluster's parts, and the rack to which roles such as `active` refer.
pub struct Names {
    pub parts: Vec<Part>,
    pub rack: RackId,
}

impl Names {
    fn select(&self, wanted: impl Fn(&Part) -> bool) -> Parts {
        self.parts.iter().filter(|part| wanted(part)).map(|part| part.name.clone()).collect()
    }

    /// Reads a list of parts, hosts and roles.
    pub fn targets(&self, text: &str) -> anyhow::Result<Targets> {
        let words = text.split([',', ' ']).filter(|word| !word.is_empty());
        let targets = words.map(|word| self.target(word)).collect::<anyhow::Result<Targets>>()?;
        ensure!(!targets.is_empty(), "{} names no part", quote(text));
        Ok(targets)
    }

    fn target(&self, word: &str) -> anyhow::Result<Target> {
        let named = [self.select(|part| part.name == word), self.select(|part| part.host == word)];
        if let Some(parts) = named.into_iter().find(|parts| !parts.is_empty()) {
            return Ok(Target::Fixed(parts));
        }
        let lower = word.to_ascii_lowercase();
        let name = lower.strip_suffix("-host").unwrap_or(&lower);
        let role = ROLES.iter().find(|(known, _)| *known == name).map(|(_, role)| *role);
        let role =
            role.with_context(|| format!("{} is no part, host or role; `fatewire status` lists them", quote(word)))?;
        Ok(Target::Holder { role, whole_host: name != lower })
    }

    /// Expands targets into parts. `holders` returns the parts that hold a role.
    pub fn resolve(
        &self,
        targets: &Targets,
        mut holders: impl FnMut(Role) -> anyhow::Result<Parts>,
    ) -> anyhow::Result<Parts> {
        let mut all = Parts::new();
        for target in targets {
            all.extend(match target {
                Target::Fixed(parts) => parts.clone(),
                Target::Holder { role, whole_host: false } => holders(*role)?,
                Target::Holder { role, whole_host: true } => {
                    let hosts = self.hosts_of(&holders(*role)?);
                    self.select(|part| hosts.contains(&part.host))
                }
            });
        }
        Ok(all)
    }

    /// The parts that could hold a role.
    pub fn candidates(&self, role: Role) -> Parts {
        match role {
            Role::Active | Role::Standby => self.select(|part| part.kind == PartKind::Switch && part.rack == self.rack),
            Role::Leader | Role::Follower => self.select(|part| part.kind == PartKind::Controller),
        }
    }

    /// Returns the parts that can have links with `parts`. Two parts can be linked if they share a rack, or if either
    /// is a controller replica.
    pub fn neighbours(&self, parts: &Parts) -> Parts {
        let these: Vec<_> = self.parts.iter().filter(|part| parts.contains(&part.name)).collect();
        let are_linked = |a: &Part, b: &Part| a.rack == b.rack || [a.kind, b.kind].contains(&PartKind::Controller);
        self.select(|part| these.iter().any(|other| are_linked(part, other)))
    }

    pub fn hosts_of(&self, parts: &Parts) -> Parts {
        self.parts.iter().filter(|part| parts.contains(&part.name)).map(|part| part.host.clone()).collect()
    }

    /// Refuses a delay or a cut that could affect no link. A part that is named on both sides counts as being on the
    /// `targets` side.
    pub fn check_sides(&self, targets: &Targets, peers: Option<&Targets>) -> anyhow::Result<()> {
        let first = self.resolve(targets, |_| Ok(Parts::new()))?;
        match peers {
            None => ensure!(first.len() < self.parts.len(), "there is no other part, so no link would be touched"),
            Some(peers) => {
                let second = self.resolve(peers, |role| Ok(self.candidates(role)))?;
                ensure!(peers != targets && !second.is_subset(&first), "the same parts are on both sides");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Hosts `a` and `b`, each with a switch and a memory blade.
    pub fn names() -> Names {
        let host =
            |(number, host)| [PartKind::Switch, PartKind::Memory].map(|kind| Part::new(kind, RackId(0), number, host));
        Names { parts: (0..).zip(["a", "b"]).flat_map(host).collect(), rack: RackId(0) }
    }

    #[test]
    fn a_role_stands_for_its_holder_or_for_that_one_s_host() {
        let (names, holder) = (names(), |_| Ok(Parts::from(["r0-switch1".to_owned()])));
        let parts = |text| Vec::from_iter(names.resolve(&names.targets(text).unwrap(), holder).unwrap()).join(" ");
        assert_eq!(parts("active, r0-mem0"), "r0-mem0 r0-switch1");
        assert_eq!(parts("active-host"), "r0-mem1 r0-switch1");
        assert_eq!(parts("a"), "r0-mem0 r0-switch0");
    }
}
