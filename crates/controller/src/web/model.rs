//! What the page is sent. Tasks come in cohorts, so an answer grows with the kinds of task and not with their number.

use super::incidents::{self, Incident};
use crate::replica::Replica;
use crate::roster;
use fatewire_rack::query::{Answer, Casualty, Query};
use fatewire_rack::status::{PartHealth, PartStatus, RackStatus, RegionHealth, Role, Status, TaskHealth};
use fatewire_wire::domain::{Edge, Seeds, Verdict};
use fatewire_wire::switch::{self, Question};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Identity, MapId, RackId};
use futures_util::future::join_all;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Serialize)]
pub struct Fleet {
    /// The tenant who is looking, or none for the operator.
    tenant: Option<String>,
    replica: String,
    racks: Vec<Tile>,
}

#[derive(Serialize)]
struct Tile {
    #[serde(flatten)]
    rack: RackStatus,
    parts: Vec<Part>,
}

#[derive(Serialize)]
struct Part {
    name: String,
    kind: PartKind,
    state: PartHealth,
    role: Option<Role>,
    drained: bool,
    capacity: u64,
    placed: u64,
    tasks: u64,
    operations: u64,
}

impl From<PartStatus> for Part {
    fn from(part: PartStatus) -> Self {
        let PartStatus { name, kind, state, role, drained, tasks, operations, .. } = part;
        Self {
            name,
            kind,
            state,
            role,
            drained,
            tasks,
            operations,
            capacity: part.capacity_bytes,
            placed: part.placed_bytes,
        }
    }
}

#[derive(Serialize)]
pub struct Detail {
    cohorts: Vec<Cohort>,
    regions: Vec<Region>,
    /// The switch answered, so an edge that shows no touch has none.
    touches_known: bool,
    incidents: Vec<Incident>,
}

/// A tenant's running tasks whose names differ only in their numbers.
#[derive(Debug, Default, Serialize)]
struct Cohort {
    tenant: String,
    pattern: String,
    /// The first of them.
    example: String,
    count: u64,
    classes: BTreeSet<String>,
    /// How many have private memory on each blade.
    private: BTreeMap<String, u64>,
    /// Why the private memory of the first of them that is degraded is so.
    degraded: Option<String>,
    /// By the name of the region.
    edges: BTreeMap<String, Edges>,
}

/// How many of a cohort have done each thing with one region.
#[derive(Debug, Default, PartialEq, Serialize)]
struct Edges {
    mapped: u64,
    read: u64,
    wrote: u64,
}

#[derive(Serialize)]
struct Region {
    tenant: String,
    name: String,
    volume: bool,
    state: RegionHealth,
    cause: Option<String>,
    class: String,
    bytes: u64,
    blades: Vec<String>,
}

#[derive(Serialize)]
pub struct Forecast {
    cohorts: Vec<Doomed>,
    broken: Vec<Casualty>,
    hurt: Vec<Casualty>,
}

/// The share of a cohort that would die, with the chain that reaches its first task.
#[derive(Serialize)]
struct Doomed {
    pattern: String,
    count: u64,
    #[serde(flatten)]
    first: Casualty,
}

/// A name with `*` for each run of digits.
fn pattern(name: &str) -> String {
    let mut letters: Vec<_> = name.chars().map(|letter| if letter.is_ascii_digit() { '*' } else { letter }).collect();
    letters.dedup_by(|one, other| one == other && *one == '*');
    letters.into_iter().collect()
}

async fn status(replica: &Replica, viewer: Identity, rack: RackId, tasks: bool) -> Result<Status, String> {
    match replica.query(rack, viewer, Query::Status { tasks }).await? {
        Answer::Status(status) => Ok(status),
        _ => unreachable!("each query has its own answer"),
    }
}

/// Every rack, with its parts.
pub async fn fleet(replica: &Replica, viewer: Identity) -> Fleet {
    let groups = replica.groups();
    let is_tenant = viewer != Identity::Operator;
    let statuses = join_all(groups.keys().map(async |rack| {
        let mut status = status(replica, viewer.clone(), *rack, is_tenant).await?;
        // A processor's own count covers every tenant.
        for part in status.parts.iter_mut().filter(|_| is_tenant) {
            let runs = status.tasks.iter().filter(|it| it.state == TaskHealth::Running && it.processor == part.name);
            part.tasks = runs.count() as u64;
        }
        Ok::<_, String>(status)
    }));
    let (statuses, reports) = tokio::join!(statuses, replica.reports());
    let mut racks = Vec::new();
    for ((rack, group), said) in groups.iter().zip(statuses) {
        let stale = said.as_ref().err().cloned().or(group.report().trouble);
        let Status { racks: whole, parts, .. } = roster::complete(&replica.config, &reports, *rack, said.ok(), stale);
        racks.extend(
            whole.into_iter().next().map(|rack| Tile { rack, parts: parts.into_iter().map(Part::from).collect() }),
        );
    }
    let tenant = if let Identity::Tenant(name) = viewer { Some(name) } else { None };
    Fleet { tenant, replica: replica.peers.name(replica.peers.me).to_owned(), racks }
}

/// Who touches what in one rack, and what has happened there.
pub async fn rack(replica: &Replica, viewer: Identity, rack: RackId) -> Result<Detail, String> {
    let (status, touches, events) = tokio::join!(
        status(replica, viewer.clone(), rack, true),
        replica.ask_switch(rack, Question::Touches),
        replica.query(rack, viewer, Query::Events { after: 0 }),
    );
    let (status, Answer::Events(events)) = (status?, events?) else { unreachable!("each query has its own answer") };
    let touches = match touches {
        Some(switch::Answer::Touches(touches)) => Some(touches.iter().map(|it| (it.mapping, it.edge)).collect()),
        _ => None,
    };
    let cohorts = cohorts(&status, touches.as_ref().unwrap_or(&BTreeMap::new()));
    let named = status.regions.into_iter().map(|it| (it, false)).chain(status.volumes.into_iter().map(|it| (it, true)));
    let regions = named.map(|(it, volume)| Region {
        tenant: it.tenant,
        name: it.name,
        volume,
        state: it.state,
        cause: it.cause,
        class: it.class,
        bytes: it.bytes,
        blades: it.blades,
    });
    Ok(Detail {
        cohorts,
        regions: regions.collect(),
        touches_known: touches.is_some(),
        incidents: incidents::of(&events),
    })
}

fn cohorts(status: &Status, touches: &BTreeMap<MapId, Edge>) -> Vec<Cohort> {
    let mut cohorts = BTreeMap::new();
    for task in status.tasks.iter().filter(|task| task.state == TaskHealth::Running) {
        let cohort = cohorts.entry((&task.tenant, pattern(&task.name))).or_insert_with_key(|(_, pattern)| Cohort {
            tenant: task.tenant.clone(),
            pattern: pattern.clone(),
            example: task.name.clone(),
            ..Cohort::default()
        });
        cohort.count += 1;
        cohort.classes.insert(task.class.clone());
        for blade in task.private.iter().flat_map(|region| &region.blades) {
            *cohort.private.entry(blade.clone()).or_default() += 1;
        }
        if let Some(private) = task.private.as_ref().filter(|region| region.state == RegionHealth::Degraded) {
            cohort.degraded = cohort.degraded.take().or_else(|| private.cause.clone());
        }
        for (mapping, region) in &task.maps {
            let (edges, edge) = (cohort.edges.entry(region.clone()).or_default(), touches.get(mapping));
            let did = |what| u64::from(edge.is_some_and(|edge| edge.meets(what)));
            *edges = Edges {
                mapped: edges.mapped + 1,
                read: edges.read + did(Edge::READ),
                wrote: edges.wrote + did(Edge::WROTE),
            };
        }
    }
    cohorts.into_values().collect()
}

/// Who would die with a part.
pub async fn what_if(replica: &Replica, viewer: Identity, rack: RackId, part: &str) -> Result<Forecast, String> {
    let (name, missing) = (part.to_owned(), format!("{part} is not a live part of rack {rack}"));
    let life = replica.running(rack)?.read(move |rack| rack.view().life(rack.view().part_named(&name)?.0)).await?;
    let parts = [(life.ok_or(missing)?, Verdict::Failed("what if".into()))].into();
    let domain = replica.what_if(rack, viewer, Seeds { parts, ..Seeds::default() }).await?;
    let mut cohorts = BTreeMap::new();
    for first in domain.tasks {
        let place = cohorts.entry((first.tenant.clone(), pattern(&first.name)));
        place.or_insert_with_key(|(_, pattern)| Doomed { pattern: pattern.clone(), count: 0, first }).count += 1;
    }
    Ok(Forecast { cohorts: cohorts.into_values().collect(), broken: domain.regions, hurt: domain.hurt })
}

#[cfg(test)]
mod tests {
    #[test]
    fn numbered_tasks_share_a_pattern() {
        assert_eq!(["web-12", "web-3", "a1b22", "book"].map(super::pattern), ["web-*", "web-*", "a*b*", "book"]);
    }
}
