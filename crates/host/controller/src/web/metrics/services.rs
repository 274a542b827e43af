//! The metrics of each service, which like those of [tasks](super::tasks) need a token.

use super::{Labels, registered};
use fatewire_control_state::query::ServiceStatus;
use fatewire_control_state::status::TaskStatus;
use fatewire_wire::RackId;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use std::collections::BTreeMap;

/// Registers the samples of these services, whose running attempts are among `tasks`.
pub fn register(registry: &mut Registry, services: &[(RackId, ServiceStatus)], tasks: &[TaskStatus]) {
    let ready: Family<Labels, Gauge> = registered(registry, "ready", "It runs, and has passed any check that it has");
    let restarts: Family<Labels, Counter> =
        registered(registry, "restarts", "Its starts after the first, and its moves");
    let place: Family<Labels, Gauge> = registered(registry, "placed", "Where it runs or starts");
    let tasks = BTreeMap::from_iter(tasks.iter().map(|it| ((it.rack, it.id), it)));
    for (rack, service) in services {
        let labels =
            vec![("rack", rack.to_string()), ("tenant", service.tenant.clone()), ("task", service.name.clone())];
        let task = service.task.and_then(|id| tasks.get(&(*rack, id)));
        ready.get_or_create(&labels).set(task.is_some_and(|it| it.is_ready).into());
        restarts.get_or_create(&labels).inc_by(service.attempt.into());
        if let Some((host, processor)) = service.host.clone().zip(service.processor.clone()) {
            place.get_or_create(&[labels, vec![("host", host), ("processor", processor)]].concat()).set(1);
        }
    }
}
