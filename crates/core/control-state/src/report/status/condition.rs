//! Summarizes a rack's health in a few words. `fatewire status` and the web page both use this summary.

use super::{PartHealth, PartStatus, RackStatus, RegionHealth, Role, Status};
use fatewire_wire::switch::FlawKind;
use fatewire_wire::view::PartKind;
use serde::Serialize;

/// How unhealthy a rack is. Later variants are worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    /// Nothing is known to be wrong, and a majority of the controller replicas has confirmed the figures.
    Healthy,
    /// Tenants are served, with less redundancy than they should have.
    Degraded,
    /// No majority has confirmed the figures.
    Stale,
    /// A tenant's region, volume or service is broken, unreachable or not running.
    Failing,
}

/// A rack's health.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Condition {
    /// The severity of the worst problem.
    pub severity: Severity,
    /// A list of the problems, or "healthy" if there are none.
    pub summary: String,
}

impl Status {
    /// Summarizes the health of `rack`, which must be one of the racks in this status.
    pub fn condition(&self, rack: &RackStatus) -> Condition {
        // The controller replicas serve every rack, but are listed only under the first one.
        let parts = || self.parts.iter().filter(|part| part.rack == rack.rack || part.kind == PartKind::Controller);
        let regions = self.regions.iter().chain(&self.volumes).filter(|region| region.rack == rack.rack);
        let broken = regions.clone().filter(|it| it.state > RegionHealth::Unavailable).count() as u64;
        let unavailable = regions.filter(|it| it.state == RegionHealth::Unavailable).count() as u64;
        let is_waiting = |it: &&PartStatus| it.drained && it.groups > 0 && it.state == PartHealth::Live;
        let waiting = parts().filter(is_waiting).filter(|_| rack.rebuilding_groups == 0).count() as u64;
        let flaws = |kind| rack.flaws.iter().filter(|it| it.kind == kind).count() as u64;
        let counts = [
            (Severity::Degraded, "parts not live", parts().filter(|it| it.state != PartHealth::Live).count() as u64),
            (Severity::Failing, "regions broken", broken),
            (Severity::Failing, "regions unavailable", unavailable),
            (Severity::Failing, "detached tasks not running", rack.services_down.len() as u64),
            (Severity::Failing, "services not ready", rack.services_unready.len() as u64),
            (Severity::Failing, "mirror groups whose requests wait", rack.stalled_groups),
            (Severity::Failing, "mirror groups with pages that no copy can read", flaws(FlawKind::Unreadable)),
            (Severity::Degraded, "mirror groups with pages that one copy cannot read", flaws(FlawKind::Unrepaired)),
            (Severity::Degraded, "moves that wait for unreadable pages", flaws(FlawKind::HoldsMove)),
            (Severity::Degraded, "mirror groups short of a copy", rack.degraded_groups - rack.colocated_groups),
            (Severity::Degraded, "degraded mirror groups whose copies share a host", rack.colocated_groups),
            (Severity::Degraded, "memory blades whose host is short of memory", rack.short_blades),
            (Severity::Degraded, "disk-memory blades whose disk is nearly full", rack.short_disks),
            (Severity::Degraded, "slow memory blades", rack.slow_blades),
            (Severity::Degraded, "drained blades whose copies wait for room", waiting),
            (Severity::Degraded, "copies being built", rack.rebuilding_groups),
        ];

        let mut notes = Vec::new();
        if let Some(why) = &rack.stale {
            notes.push((Severity::Stale, format!("STALE ({why})")));
        } else if !rack.serving {
            let is_silent = |part: &&PartStatus| part.role == Some(Role::Active) && part.state == PartHealth::Suspect;
            let silent = parts().find(is_silent).map(|it| format!("the active switch, {}, does not answer", it.name));
            notes.push((Severity::Failing, silent.unwrap_or_else(|| "no switch is serving".to_owned())));
        }
        notes.extend(rack.held.clone().map(|why| (Severity::Failing, why)));
        notes.extend(
            counts.iter().filter(|(.., n)| *n > 0).map(|(severity, what, n)| (*severity, format!("{what}: {n}"))),
        );
        if rack.lacks_room_to_rebuild {
            notes.push((Severity::Degraded, "no room to rebuild the largest memory blade".to_owned()));
        }
        notes.extend(rack.trouble.clone().map(|trouble| (Severity::Degraded, trouble)));

        let Some(severity) = notes.iter().map(|(severity, _)| *severity).max() else {
            return Condition { severity: Severity::Healthy, summary: "healthy".to_owned() };
        };
        Condition { severity, summary: notes.into_iter().map(|(_, note)| note).collect::<Vec<_>>().join("; ") }
    }
}
