//! The JSON that the web page fetches. Tasks are grouped into cohorts or listed one page at a time, so an answer does
//! not grow with the number of tasks, except where it lists the tasks that die.

use super::pools::PoolView;
use super::tasks::{self, Selection, TaskList, pattern};
use crate::replica::Replica;
use crate::roster;
use fatewire_control_state::Rack;
use fatewire_control_state::query::{Answer, Casualty, Description, Query, Timeline};
use fatewire_control_state::status::{
    Condition, PartHealth, PartStatus, RackStatus, RegionHealth, RegionStatus, Role, Status, TaskHealth, TaskStatus,
};
use fatewire_wire::domain::{Edge, Seeds, Verdict};
use fatewire_wire::switch::{self, Question};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Identity, MapId, RackId};
use futures_util::future::join_all;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// How long the other replicas and the switch have to answer. Together with the processor blades' limit, this stays
/// under a second.
const TIME_LIMIT: Duration = Duration::from_millis(550);
const PROCESSOR_TIME_LIMIT: Duration = Duration::from_millis(250);

#[derive(Serialize)]
pub struct Fleet {
    /// The tenant that is viewing the page, or `None` for the operator.
    tenant: Option<String>,
    replica: String,
    racks: Vec<Tile>,
}

#[derive(Serialize)]
struct Tile {
    #[serde(flatten)]
    rack: RackStatus,
    condition: Condition,
    /// One line for each part, region and volume that has a problem.
    problems: Vec<String>,
    /// A loss after which the rack's blades would have no room to rebuild.
    shortfall: Option<String>,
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
    /// What would stop serving if the part died.
    outages: Vec<String>,
}

impl Part {
    fn of(part: &PartStatus, status: &Status) -> Self {
        let PartStatus { kind, state, role, drained, tasks, operations, .. } = *part;
        let (name, outages) = (part.name.clone(), status.outages(std::slice::from_ref(&part.name)));
        let (capacity, placed) = (part.capacity_bytes, part.placed_bytes);
        Self { name, kind, state, role, drained, tasks, operations, capacity, placed, outages }
    }
}

#[derive(Serialize)]
pub struct Detail {
    tasks: TaskList,
    pools: PoolView,
    cohorts: Vec<Cohort>,
    regions: Vec<Region>,
    /// Whether the switch answered. If it did not, the edges show no reads or writes even though there may be some.
    touches_known: bool,
    incidents: Vec<Timeline>,
    room: Option<Room>,
}

/// What the memory blades really use, the sizes of the largest new region and volume, and a line for each shortfall.
#[derive(Serialize)]
struct Room {
    used: u64,
    left: u64,
    left_for_volumes: u64,
    warnings: Vec<String>,
}

/// A set of one tenant's running tasks that pass the filter, and whose names differ only in their digits.
#[derive(Debug, Default, Serialize)]
struct Cohort {
    tenant: String,
    pattern: String,
    /// The name of the first task, or the names of all the tasks if a filter is set.
    names: Vec<String>,
    count: u64,
    classes: BTreeSet<String>,
    /// For each blade, the number of the tasks that have private memory on it.
    private: BTreeMap<String, u64>,
    /// The worst state of the tasks' private memory and its cause, or `None` if all of it is healthy.
    trouble: Option<(RegionHealth, Option<String>)>,
    /// How the tasks use each region that they map, by the region's name.
    edges: BTreeMap<String, Edges>,
}

/// The numbers of a cohort's tasks that have mapped, read and written one region.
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

/// A [`Description`] whose members are grouped by tenant, cause and name pattern.
#[derive(Serialize)]
pub struct Impact {
    tasks: Vec<Casualties>,
    broken: Vec<Casualties>,
    unavailable: Vec<Casualties>,
    hurt: Vec<Casualties>,
    private: Vec<Casualties>,
    stranded: Vec<Casualties>,
    /// For a forecast, a line for the copies that would fit nowhere.
    shortfalls: Vec<String>,
}

#[derive(Serialize)]
struct Casualties {
    tenant: String,
    pattern: String,
    cause: String,
    names: Vec<String>,
}

impl From<Description> for Impact {
    fn from(mut told: Description) -> Self {
        told.hurt = told.hurt_but_available();
        let gather = |casualties: Vec<Casualty>| {
            let mut alike = BTreeMap::<_, Vec<_>>::new();
            for Casualty { name, tenant, cause } in casualties {
                alike.entry((tenant, pattern(&name), cause)).or_default().push(name);
            }
            alike
                .into_iter()
                .map(|((tenant, pattern, cause), names)| Casualties { tenant, pattern, cause, names })
                .collect()
        };
        let [tasks, broken, unavailable, hurt, private, stranded] =
            [told.tasks, told.regions, told.unavailable, told.hurt, told.private, told.stranded].map(gather);
        Self { tasks, broken, unavailable, hurt, private, stranded, shortfalls: Vec::new() }
    }
}

fn status_in(answer: Answer) -> Status {
    let Answer::Status(status) = answer else { unreachable!("each query has its own answer") };
    status
}

/// Every rack, with its parts.
pub async fn fleet(replica: &Arc<Replica>, viewer: Identity) -> Fleet {
    let (groups, is_tenant) = (replica.groups(), viewer != Identity::Operator);
    let within = TIME_LIMIT + replica.config.timing.slack() * 2;
    let readings = join_all(
        groups.keys().map(|rack| replica.status(*rack, viewer.clone(), Query::Status { tasks: is_tenant }, within)),
    );
    let (readings, reports) = tokio::join!(readings, replica.reports(within));
    let mut racks = Vec::new();
    for (rack, reading) in groups.keys().zip(readings) {
        let (said, stale) = match reading {
            Ok(reading) => (Some(status_in(reading.answer)), reading.stale),
            Err(why) => (None, Some(why)),
        };
        let mut status = roster::complete(&replica.config, &reports, *rack, said, stale);
        // A processor blade's own count includes every tenant's tasks, so count only the viewer's.
        for part in status.parts.iter_mut().filter(|_| is_tenant) {
            let runs = status.tasks.iter().filter(|it| it.state == TaskHealth::Running && it.processor == part.name);
            part.tasks = runs.count() as u64;
        }
        // Only a page of several racks has tiles.
        let shortfall = if groups.len() > 1 { groups[rack].read(first_shortfall).await.ok().flatten() } else { None };
        let rack = status.racks.remove(0);
        let (condition, problems) = (status.condition(&rack), problems(&status));
        racks.push(Tile {
            rack,
            condition,
            problems,
            shortfall,
            parts: status.parts.iter().map(|part| Part::of(part, &status)).collect(),
        });
    }
    let tenant = if let Identity::Tenant(name) = viewer { Some(name) } else { None };
    Fleet { tenant, replica: replica.peers.name(replica.peers.me).to_owned(), racks }
}

fn first_shortfall(rack: &Rack) -> Option<String> {
    let Answer::Capacity(capacity) = rack.query(&Identity::Operator, Query::Capacity) else {
        unreachable!("each query has its own answer")
    };
    capacity.shortfalls().into_iter().next().map(|it| it.warning)
}

fn problems(status: &Status) -> Vec<String> {
    let broken = |noun: &str, region: &RegionStatus| {
        let cause = region.cause.as_ref().filter(|_| region.state > RegionHealth::Degraded)?;
        Some(format!(
            "{noun} {} is {}: {cause} (tenant {})",
            region.name,
            format!("{:?}", region.state).to_lowercase(),
            region.tenant
        ))
    };
    let regions = status.regions.iter().filter_map(|region| broken("region", region));
    let volumes = status.volumes.iter().filter_map(|volume| broken("volume", volume));
    let dead =
        |it: &PartStatus| (it.state == PartHealth::Dead).then(|| format!("{} on host {} is dead", it.name, it.host));
    status
        .parts
        .iter()
        .filter_map(|part| part.complaint().or_else(|| dead(part)))
        .chain(regions)
        .chain(volumes)
        .collect()
}

/// One rack's tasks, the regions that they touch, and the rack's recent incidents.
pub async fn rack(replica: &Replica, viewer: Identity, rack: RackId, wanted: Selection) -> Result<Detail, String> {
    let (group, slack) = (replica.running(rack)?, replica.config.timing.slack() * 2);
    let (capacity, status, touches, incidents) = tokio::join!(
        replica.capacity(rack, TIME_LIMIT),
        replica.query_within(rack, viewer.clone(), Query::Status { tasks: true }, TIME_LIMIT),
        timeout(TIME_LIMIT + slack, replica.ask_switch(rack, Question::Touches)),
        group.read(move |rack| rack.timelines(&viewer)),
    );
    let (mut status, incidents, credentials) = (status_in(status?), incidents?, replica.credentials.clone());
    let touches: Option<BTreeMap<_, _>> = match touches {
        Ok(Some(switch::Answer::Touches(touches))) => Some(touches.iter().map(|it| (it.mapping, it.edge)).collect()),
        _ => None,
    };
    let room = capacity.map(|it| Room {
        used: it.blades.iter().filter_map(|blade| Some(blade.memory?.used_bytes)).sum(),
        left: it.region_room_bytes,
        left_for_volumes: it.volume_room_bytes,
        warnings: it.shortfalls().into_iter().map(|it| it.warning).collect(),
    });
    let assemble = move || {
        status.tasks.retain(|task| wanted.matches(task));
        let cohorts = cohorts(&status.tasks, touches.as_ref().unwrap_or(&BTreeMap::new()), wanted.is_filtered());
        let (tasks, pools) = tasks::list(&credentials, &mut status, &wanted, PROCESSOR_TIME_LIMIT + slack);
        let named = status.regions.into_iter().map(|it| (it, false));
        let regions = named.chain(status.volumes.into_iter().map(|it| (it, true))).map(|(it, volume)| {
            let RegionStatus { tenant, name, state, cause, class, bytes, blades, .. } = it;
            Region { tenant, name, volume, state, cause, class, bytes, blades }
        });
        Detail { tasks, pools, cohorts, regions: regions.collect(), touches_known: touches.is_some(), incidents, room }
    };
    tokio::task::spawn_blocking(assemble).await.map_err(|error| error.to_string())
}

fn cohorts(tasks: &[TaskStatus], touches: &BTreeMap<MapId, Edge>, with_names: bool) -> Vec<Cohort> {
    let mut cohorts = BTreeMap::new();
    for task in tasks.iter().filter(|task| task.state == TaskHealth::Running) {
        let cohort = cohorts.entry((&task.tenant, pattern(&task.name))).or_insert_with_key(|(_, pattern)| Cohort {
            tenant: task.tenant.clone(),
            pattern: pattern.clone(),
            ..Cohort::default()
        });
        if with_names || cohort.count == 0 {
            cohort.names.push(task.name.clone());
        }
        cohort.count += 1;
        cohort.classes.insert(task.class.clone());
        for blade in task.private.iter().flat_map(|region| &region.blades) {
            *cohort.private.entry(blade.clone()).or_default() += 1;
        }
        let worst = cohort.trouble.as_ref().map_or(RegionHealth::Healthy, |(state, _)| *state);
        if let Some(private) = task.private.as_ref().filter(|region| region.state > worst) {
            cohort.trouble = Some((private.state, private.cause.clone()));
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

/// What would fail if `part` died now.
pub async fn what_if(replica: &Replica, viewer: Identity, rack: RackId, part: &str) -> Result<Impact, String> {
    let (name, missing) = (part.to_owned(), format!("{part} is not a live part of rack {rack}"));
    let incarnation =
        replica.running(rack)?.read(move |rack| rack.view().incarnation(rack.view().part_named(&name)?.0)).await?;
    let parts = [(incarnation.ok_or(missing)?, Verdict::Failed("what if".into()))].into();
    let told = replica.what_if(rack, viewer, Seeds { parts, ..Seeds::default() });
    let late = |_| "only the active switch knows who touched what, and it did not answer in time".to_owned();
    let told = timeout(TIME_LIMIT + PROCESSOR_TIME_LIMIT + replica.config.timing.slack() * 2, told);
    let (told, capacity) = tokio::join!(told, replica.capacity(rack, TIME_LIMIT));
    let shortfalls = capacity.iter().flat_map(|it| it.without(part, |blade| blade.name == part)).map(|it| it.warning);
    Ok(Impact { shortfalls: shortfalls.collect(), ..told.map_err(late)??.into() })
}

/// What failed in the declaration with the sequence number `seq`.
pub async fn incident(replica: &Replica, viewer: Identity, rack: RackId, seq: u64) -> Result<Impact, String> {
    let told = replica.running(rack)?.read(move |rack| rack.casualties(&viewer, seq)).await?;
    told.map(Impact::from).ok_or_else(|| "the rack no longer remembers this incident".to_owned())
}
