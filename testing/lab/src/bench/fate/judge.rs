//! What one run comes to.

use super::board::{Board, Field};
use super::clocks::{self, Declaration, Reading};
use super::report::{Figures, milliseconds};
use super::scene::Scene;
use anyhow::{Context, bail};
use fatewire_cluster::processor::Processor;
use fatewire_control_state::query::{self, Event, EventKind, Query};
use fatewire_control_state::status::PartHealth;
use fatewire_controller::Client;
use fatewire_wire::Time;
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::view::PartKind;
use std::collections::BTreeSet;

/// The moments of one run.
pub struct Timeline {
    pub killed: Time,
    /// The replicas' clocks, as they were before that.
    pub clocks: Vec<Reading>,
    pub last_exit: Time,
    pub writes_per_s: u64,
}

/// When a processor blade of this host last heard that a program had had its signal.
fn last_signal(scene: &Scene, client: &mut Client) -> anyhow::Result<Time> {
    let (credentials, mut last) = (scene.config.authority()?.operator(), Time(0));
    let parts = if scene.programs > 0 { client.status(&[scene.rack], false)?.parts } else { Vec::new() };
    for part in parts.iter().filter(|part| part.kind == PartKind::Processor && part.host == scene.config.host) {
        if part.state == PartHealth::Live
            && let Answer::LastSignal(at) = Processor::dial(&credentials, part)?.ask(&Question::LastSignal)?
        {
            last = last.max(at);
        }
    }
    Ok(last)
}

/// Holds the members' own records, and the controller's declarations, against the scene.
/// Those events are the ones after `after`.
pub fn judge(
    scene: &Scene,
    client: &mut Client,
    board: &Board,
    timeline: &Timeline,
    after: u64,
) -> anyhow::Result<Figures> {
    let readings = clocks::read(scene, client, &timeline.clocks);
    let (events, signal) = (events(scene, client, after)?, last_signal(scene, client)?);
    let declarations = || events.iter().filter(|event| event.event == EventKind::Declared);
    let death = declarations().find(|event| event.part.as_ref() == Some(&scene.victim.name));
    let death = death.context("the blade was killed and never declared dead; see `fatewire status`")?;
    // A replica remembers the last declaration that failed a task. Another, as of a replica that restarts, hides nothing.
    let only = declarations().all(|event| event.seq == death.seq || event.tasks.is_empty());
    let placed = clocks::place(&timeline.clocks, &readings, timeline.killed, death.unix_ns, only);
    // An acknowledgement counts as late from the proposal on, which is earlier than any replica's applying it.
    let Declaration { proposed, ruled: declared, error, unwitnessed } =
        placed.context("no controller replica can say when the blade was declared dead; run it again")?;

    let rows = || 0..scene.members();
    let mut strangers: BTreeSet<_> =
        declarations().flat_map(|event| event.tasks.iter().chain(&event.regions)).collect();
    let noticed = |row| row >= scene.writers || board.time(row, Field::Notice).is_some();
    let missed = rows().filter(|row| !(strangers.remove(&scene.member_name(*row)) && noticed(*row))).count()
        + scene.doomed_regions().iter().filter(|name| !strangers.remove(*name)).count();
    let notices = || rows().filter_map(|row| board.time(row, Field::Notice));
    let last_notice = notices().fold(signal, Time::max);
    let last_ack = rows().filter_map(|row| board.time(row, Field::Alive)).max();
    Ok(Figures {
        missed,
        extra: strangers.len(),
        late_acks: rows().filter(|row| board.time(*row, Field::Alive) > Some(proposed)).count(),
        kill_to_last_ack_ms: milliseconds(last_ack.unwrap_or_default().since(timeline.killed)),
        kill_to_declared_ms: milliseconds(declared.since(timeline.killed)),
        declared_to_first_notice_ms: milliseconds(notices().min().unwrap_or(declared).since(declared)),
        declared_to_last_notice_ms: milliseconds(last_notice.since(declared)),
        kill_to_last_notice_ms: milliseconds(last_notice.since(timeline.killed)),
        kill_to_last_exit_ms: milliseconds(timeline.last_exit.since(timeline.killed)),
        clock_error_ms: milliseconds(error),
        unwitnessed_ms: milliseconds(unwitnessed),
        writes_per_s: timeline.writes_per_s,
        ..Figures::default()
    })
}

pub fn events(scene: &Scene, client: &mut Client, after: u64) -> anyhow::Result<Vec<Event>> {
    match client.query(scene.rack, Query::Events { after })?.answer {
        query::Answer::Events(events) => Ok(events),
        other => bail!("the controller answered {other:?}"),
    }
}
