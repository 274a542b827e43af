//! Asks a rack's active switch about what is not in the log: which tasks touched which regions, the load, and which
//! parts are silent.

use fatewire_net::{Connection, Credentials};
use fatewire_wire::switch::{Answer, Health, Question, ToSwitch};
use fatewire_wire::view::{PartKind, PartRow, View};
use fatewire_wire::{Endpoint, Lane, PartId, Timing};
use std::time::Duration;

/// How long the switch has to answer, unless the caller has less time.
pub const TIME_LIMIT: Duration = Duration::from_millis(700);

/// Where the active switch listens, if one is alive.
pub fn active(view: &View) -> Option<Endpoint> {
    view.active_switch().map(|(_, row)| row.endpoint(Lane::Control))
}

/// Where the standby switch listens, if one is alive.
pub fn standby(view: &View) -> Option<Endpoint> {
    let active = view.active.map(|active| active.switch);
    let is_standby = |(id, row): &(&PartId, &PartRow)| {
        row.kind == PartKind::Switch && view.incarnation(**id).is_some_and(|it| Some(it) != active)
    };
    view.parts.iter().find(is_standby).map(|(_, row)| row.endpoint(Lane::Control))
}

/// The switch's answer, if there is a switch and it answers in time.
pub async fn ask(
    credentials: &Credentials,
    timing: Timing,
    to: Option<Endpoint>,
    question: Question,
    time_limit: Duration,
) -> Option<Answer> {
    let (credentials, to, time_limit) = (credentials.clone(), to?, time_limit + timing.slack() * 2);
    let call = move || Connection::open(&credentials, &to)?.call(&ToSwitch::Ask(question), time_limit);
    tokio::task::spawn_blocking(call).await.ok()?.ok()
}

/// What the switch knows of its rack's health.
pub async fn health(
    credentials: &Credentials,
    timing: Timing,
    to: Option<Endpoint>,
    time_limit: Duration,
) -> Option<Health> {
    match ask(credentials, timing, to, Question::Health, time_limit).await? {
        Answer::Health(health) => Some(health),
        _ => None,
    }
}
