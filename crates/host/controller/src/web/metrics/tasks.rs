//! The metrics of each paged task. They name tenants and tasks, so only a viewer with a token gets them.

use super::{Labels, registered};
use crate::replica::Replica;
use fatewire_control_state::query::{Answer, Query};
use fatewire_control_state::status::{Status, TaskStatus};
use fatewire_wire::Identity;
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
const GAUGES: [Metric; 6] = [
    ("stall_share", "The share of the last five seconds in which a thread waited", |task| Some(task.stall_share)),
    ("stall_budget", "The share that an automatic cap keeps to", |task| task.stall_budget),
    ("local_limit_bytes", "Its cap", |task| Some(task.local_limit_bytes as f64)),
    ("local_floor_bytes", "Its fixed cap or floor", |task| Some(task.local_floor_bytes as f64)),
    ("loan_bytes", "What its host's pool has lent it", |task| Some(task.loan_bytes as f64)),
    ("remote_bytes", "Its memory on memory blades", |task| Some(task.remote_bytes as f64)),
];

/// The samples of the tasks that `viewer` may see, in OpenMetrics text without the final `# EOF` line.
pub async fn scrape(replica: &Replica, viewer: &Identity) -> Result<String, String> {
    let groups = replica.groups();
    let looks = groups.values().map(|group| {
        let viewer = viewer.clone();
        group.read(move |rack| rack.query(&viewer, Query::Status { tasks: true }))
    });
    let mut status = Status::default();
    for look in join_all(looks).await {
        if let Ok(Answer::Status(rack)) = look {
            status.append(rack);
        }
    }
    let (credentials, time_limit) = (replica.credentials.clone(), TIME_LIMIT + replica.config.timing.slack() * 2);
    let work = move || crate::add_usage(&credentials, &mut status, time_limit).map(|()| text(&status.tasks));
    let text = tokio::task::spawn_blocking(work).await.map_err(|error| error.to_string())?;
    text.map_err(|error| format!("cannot ask the processor blades: {error}"))
}

fn text(tasks: &[TaskStatus]) -> String {
    let labels = |task: &TaskStatus| -> Labels {
        vec![("rack", task.rack.to_string()), ("tenant", task.tenant.clone()), ("task", task.name.clone())]
    };
    let paged = || tasks.iter().filter(|task| task.local_limit_bytes > 0);
    let samples = |sample: fn(&TaskStatus) -> _| paged().filter_map(move |task| Some((labels(task), sample(task)?)));
    let mut registry = Registry::with_prefix("fatewire_task");
    for (name, help, sample) in COUNTERS {
        let family: Family<Labels, Counter<f64, AtomicU64>> = registered(&mut registry, name, help);
        for (labels, value) in samples(sample) {
            family.get_or_create(&labels).inc_by(value);
        }
    }
    for (name, help, sample) in GAUGES {
        let family: Family<Labels, Gauge<f64, AtomicU64>> = registered(&mut registry, name, help);
        for (labels, value) in samples(sample) {
            family.get_or_create(&labels).set(value);
        }
    }
    let local: Family<Labels, Gauge<u64, AtomicU64>> =
        registered(&mut registry, "local_bytes", "Its local memory, by the reason for which that is local");
    for task in paged() {
        for (reason, bytes) in task.local.by_reason() {
            local.get_or_create(&[labels(task), vec![("reason", reason.to_owned())]].concat()).set(bytes);
        }
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode_registry(&mut text, &registry).expect("a string has room");
    text
}
