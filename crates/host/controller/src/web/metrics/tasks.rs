//! The metrics of each paged task, and of the pools that those share. They name tenants and tasks, so only a viewer with a token gets them.

use super::{Labels, registered};
use crate::Pools;
use crate::replica::Replica;
use fatewire_control_state::query::{Answer, Query};
use fatewire_control_state::status::{Status, TaskStatus};
use fatewire_wire::Identity;
use fatewire_wire::pool::Totals;
use futures_util::future::join_all;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

/// How long the processor blades have to report on their tasks. The tasks of a blade that does not answer are left out.
const TIME_LIMIT: Duration = Duration::from_millis(500);

/// A metric's name, its help text, and a function that gives a task's sample if it has one.
type Metric = (&'static str, &'static str, fn(&TaskStatus) -> Option<f64>);

const COUNTERS: [Metric; 3] = [
    ("faults", "Faults that its pager has answered", |task| Some(task.faults as f64)),
    ("remote_faults", "Faults on evicted pages", |task| Some(task.remote_faults as f64)),
    ("stall_seconds", "Waits for faults, summed over its threads", |task| Some(task.stall_seconds)),
];
const GAUGES: [Metric; 7] = [
    ("stall_share", "The share of the last five seconds in which a thread waited", |task| Some(task.stall_share)),
    ("stall_budget", "The share that an automatic cap keeps to", |task| task.stall_budget),
    ("local_limit_bytes", "Its cap", |task| Some(task.local_limit_bytes as f64)),
    ("local_floor_bytes", "Its fixed cap or floor", |task| Some(task.local_floor_bytes as f64)),
    ("loan_bytes", "What its host's pool has lent it", |task| Some(task.loan_bytes as f64)),
    ("owed_bytes", "What it has yet to give back to the pool", |task| Some(task.owed_bytes as f64)),
    ("remote_bytes", "Its memory on memory blades", |task| Some(task.remote_bytes as f64)),
];

type PoolMetric = (&'static str, &'static str, fn(&Totals) -> u64);

const POOL_GAUGES: [PoolMetric; 4] = [
    ("size_bytes", "What the host's tasks may have together", |pool| pool.size_bytes),
    ("floors_bytes", "Their floors and fixed caps", |pool| pool.floors_bytes),
    ("lent_bytes", "What they hold beyond those", |pool| pool.held_bytes.saturating_sub(pool.floors_bytes)),
    ("owed_bytes", "What they have yet to give back", |pool| pool.owed_bytes),
];

/// The samples of the tasks that `viewer` may see, in OpenMetrics text without the final `# EOF` line.
pub async fn scrape(replica: &Replica, viewer: &Identity) -> Result<String, String> {
    let groups = replica.groups();
    let looks = groups.values().map(|group| {
        let viewer = viewer.clone();
        group.read(move |rack| [Query::Status { tasks: true }, Query::Programs].map(|it| rack.query(&viewer, it)))
    });
    let (mut status, mut services) = (Status::default(), Vec::new());
    for (id, look) in groups.keys().zip(join_all(looks).await) {
        if let Ok([Answer::Status(rack), Answer::Services(own)]) = look {
            status.append(rack);
            services.extend(own.into_iter().map(|it| (*id, it)));
        }
    }
    let (credentials, time_limit) = (replica.credentials.clone(), TIME_LIMIT + replica.config.timing.slack() * 2);
    let work = move || {
        let pools = crate::add_usage_and_pools(&credentials, &mut status, time_limit)?;
        let (mut registry, mut text) = (Registry::with_prefix("fatewire"), String::new());
        register_tasks(registry.sub_registry_with_prefix("task"), &status.tasks);
        register_pools(registry.sub_registry_with_prefix("pool"), &pools);
        super::services::register(registry.sub_registry_with_prefix("service"), &services, &status.tasks);
        prometheus_client::encoding::text::encode_registry(&mut text, &registry).expect("a string has room");
        std::io::Result::Ok(text)
    };
    let text = tokio::task::spawn_blocking(work).await.map_err(|error| error.to_string())?;
    text.map_err(|error| format!("cannot ask the processor blades: {error}"))
}

fn register_pools(registry: &mut Registry, pools: &Pools) {
    for (name, help, sample) in POOL_GAUGES {
        let family: Family<Labels, Gauge<u64, AtomicU64>> = registered(registry, name, help);
        for (host, pool) in &pools.hosts {
            family.get_or_create(&vec![("host", host.clone())]).set(sample(pool));
        }
    }
}

fn register_tasks(registry: &mut Registry, tasks: &[TaskStatus]) {
    let labels = |task: &TaskStatus| -> Labels {
        vec![("rack", task.rack.to_string()), ("tenant", task.tenant.clone()), ("task", task.name.clone())]
    };
    let paged = || tasks.iter().filter(|task| task.local_limit_bytes > 0);
    let samples = |sample: fn(&TaskStatus) -> _| paged().filter_map(move |task| Some((labels(task), sample(task)?)));
    for (name, help, sample) in COUNTERS {
        let family: Family<Labels, Counter<f64, AtomicU64>> = registered(registry, name, help);
        for (labels, value) in samples(sample) {
            family.get_or_create(&labels).inc_by(value);
        }
    }
    for (name, help, sample) in GAUGES {
        let family: Family<Labels, Gauge<f64, AtomicU64>> = registered(registry, name, help);
        for (labels, value) in samples(sample) {
            family.get_or_create(&labels).set(value);
        }
    }
    let local: Family<Labels, Gauge<u64, AtomicU64>> =
        registered(registry, "local_bytes", "Its local memory, by the reason for which that is local");
    for task in paged() {
        for (reason, bytes) in task.local.by_reason() {
            local.get_or_create(&[labels(task), vec![("reason", reason.to_owned())]].concat()).set(bytes);
        }
    }
}
