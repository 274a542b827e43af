//! Serves Prometheus metrics. The metrics of racks and parts never name a tenant, a task or a region, so they need no
//! credential.

mod services;
mod tasks;

use crate::replica::Replica;
use crate::{RackReport, switch};
use fatewire_control_state::capacity::Capacity;
use fatewire_control_state::query::{Answer, Query, Rules};
use fatewire_control_state::status::{PartHealth, RegionHealth, Status};
use fatewire_wire::switch::Health;
use fatewire_wire::view::PartKind;
use fatewire_wire::{Identity, RackId};
use futures_util::future::join_all;
use hyper::body::Bytes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// How long a scrape's result is reused, so that frequent scrapes do not load the switches.
const FRESH_FOR: Duration = Duration::from_millis(500);

/// The time and the text of the last scrape.
#[derive(Default)]
pub struct Cache(Mutex<Option<(Instant, Bytes)>>);

impl Cache {
    /// The metrics of the tasks that `viewer` may see, followed by those of every rack. The caller must hold a permit from
    /// [`Replica::admit_query`].
    pub async fn text_for(&self, replica: &Replica, viewer: &Identity) -> Result<Bytes, String> {
        let tasks = tasks::scrape(replica, viewer).await?;
        Ok([tasks.as_bytes(), &self.text(replica).await].concat().into())
    }

    /// The metrics of every rack, as this replica sees them.
    pub async fn text(&self, replica: &Replica) -> Bytes {
        let mut last = self.0.lock().await;
        match &*last {
            Some((at, text)) if at.elapsed() < FRESH_FOR => text.clone(),
            _ => {
                let text = scrape(replica).await;
                last.insert((Instant::now(), text.into())).1.clone()
            }
        }
    }
}

async fn scrape(replica: &Replica) -> String {
    let groups = replica.groups();
    let looks = join_all(groups.values().map(async |group| {
        let look = group.read(|rack| {
            let ask = |query| rack.query(&Identity::Operator, query);
            (ask(Query::Status { tasks: false }), ask(Query::Rules), switch::active(rack.view()))
        });
        let Ok((Answer::Status(mut status), Answer::Rules(rules), active)) = look.await else { return None };
        let health = switch::health(&replica.credentials, replica.config.timing, active, switch::TIME_LIMIT).await;
        status.merge_health(health.as_ref());
        Some((status, rules, health))
    }));
    let mut samples = Samples { registry: Registry::with_prefix("fatewire"), ..Samples::default() };
    let help = "Time from proposing a command to applying it, on the leader";
    samples.registry.register("controller_commit_seconds", help, replica.commit_seconds.clone());
    let rooms = join_all(groups.keys().map(|rack| replica.capacity(*rack, switch::TIME_LIMIT)));
    let (looks, rooms) = tokio::join!(looks, rooms);
    for (((rack, group), look), room) in groups.iter().zip(looks).zip(rooms) {
        samples.rack = *rack;
        room.inspect(|room| samples.room(room));
        samples.replica(&group.report());
        if let Some((status, rules, health)) = look {
            samples.rows(&status, &rules);
            if let Some(health) = health {
                samples.switch(&status, &health);
            }
        }
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &samples.registry).expect("a string has room");
    text
}

type Labels = Vec<(&'static str, String)>;

/// The samples of one scrape. Each new sample is labelled with the present value of `rack`.
#[derive(Default)]
struct Samples {
    rack: RackId,
    registry: Registry,
    gauges: BTreeMap<&'static str, Family<Labels, Gauge<u64, AtomicU64>>>,
    counters: BTreeMap<&'static str, Family<Labels, Counter>>,
}

fn word(variant: impl Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

impl Samples {
    fn labels(&self, more: &[(&'static str, &str)]) -> Labels {
        let more = more.iter().map(|(name, value)| (*name, (*value).to_owned()));
        [("rack", self.rack.to_string())].into_iter().chain(more).collect()
    }

    fn gauge(&mut self, name: &'static str, help: &str, labels: &[(&'static str, &str)], value: impl TryInto<u64>) {
        let labels = self.labels(labels);
        let family = self.gauges.entry(name).or_insert_with(|| registered(&mut self.registry, name, help));
        family.get_or_create(&labels).set(value.try_into().unwrap_or(u64::MAX));
    }

    fn counter(&mut self, name: &'static str, help: &str, labels: &[(&'static str, &str)], value: u64) {
        let labels = self.labels(labels);
        let family = self.counters.entry(name).or_insert_with(|| registered(&mut self.registry, name, help));
        family.get_or_create(&labels).inc_by(value);
    }

    fn replica(&mut self, report: &RackReport) {
        self.gauge("controller_leader", "This replica leads the rack's group", &[], report.leads);
        self.gauge("controller_has_leader", "It knows of a leader with a majority", &[], report.trouble.is_none());
        self.gauge("controller_caught_up", "It has caught up since it started", &[], report.caught_up);
        self.gauge("controller_term", "Its Raft term", &[], report.term);
        self.gauge("controller_applied_entries", "Log entries that it has applied", &[], report.applied);
    }

    fn rows(&mut self, status: &Status, rules: &Rules) {
        for rack in &status.racks {
            let health = status.condition(rack).severity as u64;
            self.gauge("rack_health", "0 if the rack is healthy, 1 if degraded, and 3 if failing", &[], health);
            self.gauge("services_down", "Detached tasks that should run and do not", &[], rack.services_down.len());
            self.gauge("services_unready", "Services that fail their checks", &[], rack.services_unready.len());
            self.gauge("rack_serving", "The active switch holds a lease", &[], rack.serving);
            self.gauge("groups_degraded", "Mirror groups that lack a copy or are colocated", &[], rack.degraded_groups);
            self.gauge("groups_colocated", "Whole mirror groups whose copies share a host", &[], rack.colocated_groups);
            self.gauge("groups_rebuilding", "Mirror groups with a copy being built", &[], rack.rebuilding_groups);
        }
        for part in status.parts.iter().filter(|part| part.kind != PartKind::Controller) {
            let labels = [("part", &*part.name), ("kind", &word(part.kind))];
            self.gauge("part_live", "The part is neither suspect nor dead", &labels, part.state == PartHealth::Live);
            self.gauge("part_epoch", "The part's incarnation, which rises at each join", &labels, part.epoch.0);
            match part.kind {
                PartKind::Processor => self.gauge("tasks", "Tasks on a processor blade", &labels[..1], part.tasks),
                PartKind::Memory | PartKind::Storage => {
                    self.gauge("blade_capacity_bytes", "What a blade can hold", &labels, part.capacity_bytes);
                    self.gauge(
                        "blade_placed_bytes",
                        "What is placed on it, written or not",
                        &labels,
                        part.placed_bytes,
                    );
                }
                PartKind::Switch | PartKind::Controller => {}
            }
        }
        for (kind, regions) in [("region", &status.regions), ("volume", &status.volumes)] {
            use RegionHealth::*;
            for state in [Healthy, Degraded, Unavailable, Tainted, Lost] {
                let count = regions.iter().filter(|region| region.state == state).count();
                self.gauge("regions", "Named regions and volumes", &[("kind", kind), ("state", &word(state))], count);
            }
        }
        for table in &rules.tables {
            self.gauge("table_rows", "Rows of a switch table that are in use", &[("table", &table.table)], table.used);
            self.gauge("table_size_rows", "The table's fixed size", &[("table", &table.table)], table.size);
        }
    }

    fn room(&mut self, capacity: &Capacity) {
        for (kind, bytes) in [("region", capacity.region_room_bytes), ("volume", capacity.volume_room_bytes)] {
            self.gauge("room_bytes", "The largest one with two copies that could be made", &[("kind", kind)], bytes);
        }
        for (blade, memory) in capacity.blades.iter().filter_map(|blade| Some((blade, blade.memory?))) {
            let labels = [("part", &*blade.name), ("host", &blade.host)];
            self.gauge("blade_used_bytes", "The memory that a memory blade really uses", &labels, memory.used_bytes);
            self.gauge("blade_spare_bytes", "What its host could still give it", &labels, memory.spare_bytes);
            if let Some(wear) = memory.wear {
                self.counter("blade_written_bytes", "What it has written to its disk", &labels, wear.written_bytes);
            }
        }
        for it in capacity.shortfalls() {
            let labels = [("loss", &*it.loss), ("kind", &word(it.kind))];
            self.gauge("unplaceable_bytes", "Copies that would fit nowhere after this loss", &labels, it.bytes);
        }
    }

    fn switch(&mut self, status: &Status, health: &Health) {
        self.gauge("tasks_held", "Tasks that wait for a death to be declared", &[], health.held.len());
        self.gauge("groups_stalled", "Mirror groups whose requests are waiting", &[], health.stalled.len());
        self.gauge("table_backlog", "Table entries that wait for their turn", &[], health.table_backlog);
        self.counter("table_updates", "Table entries changed", &[], health.table_updates);
        for part in status.parts.iter().filter(|part| matches!(part.kind, PartKind::Memory | PartKind::Storage)) {
            self.counter(
                "blade_operations",
                "Page operations sent to a blade",
                &[("part", &part.name)],
                part.operations,
            );
        }
        for (index, counters) in health.pipelines.iter().enumerate() {
            let pipeline = index.to_string();
            for (op, count) in [("read", counters.reads), ("write", counters.writes), ("flush", counters.flushes)] {
                self.counter("operations", "Requests admitted", &[("pipeline", &pipeline), ("op", op)], count);
            }
            self.counter("crossed", "Requests passed between pipelines", &[], counters.crossed);
            self.counter("duplicate_writes", "Writes that came again and were not applied", &[], counters.duplicates);
            self.counter("refused", "Requests answered with an error", &[], counters.refused);
            self.counter("malformed_frames", "Links closed for a malformed frame", &[], counters.malformed);
            self.counter("copied_pages", "Pages copied to rebuild or repair a copy", &[], counters.copied);
        }
    }
}

fn registered<M: prometheus_client::registry::Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let family = M::default();
    registry.register(name, help, family.clone());
    family
}
