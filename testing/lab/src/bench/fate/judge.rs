//! Computes a run's figures from the scoreboard and the controller's events.

use super::clocks::{self, Declaration, Reading};
use super::report::{Figures, milliseconds};
use super::scenario::Scenario;
use super::scoreboard::{Field, Scoreboard};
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
    /// Readings of the replicas' clocks, taken before the kill.
    pub clocks: Vec<Reading>,
    pub last_exit: Time,
    pub writes_per_s: u64,
}

/// Returns the latest time at which a processor blade of this host learnt that a failed program had been signalled.
fn last_signal(scenario: &Scenario, client: &mut Client) -> anyhow::Result<Time> {
    let (credentials, mut last) = (scenario.config.authority()?.operator(), Time(0));
    let parts = if scenario.programs > 0 { client.status(&[scenario.rack], false)?.parts } else { Vec::new() };
    for part in parts.iter().filter(|part| part.kind == PartKind::Processor && part.host == scenario.config.host) {
        if part.state == PartHealth::Live
            && let Answer::LastSignal(at) = Processor::dial(&credentials, part)?.ask(&Question::LastSignal)?
        {
            last = last.max(at);
        }
    }
    Ok(last)
}

/// Compares the scoreboard and the controller's declarations with the expected domain. Only events with a sequence
/// number above `after` count.
pub fn judge(
    scenario: &Scenario,
    client: &mut Client,
    scoreboard: &Scoreboard,
    timeline: &Timeline,
    after: u64,
) -> anyhow::Result<Figures> {
    let readings = clocks::read(scenario, client, &timeline.clocks);
    let (events, signal) = (events(scenario, client, after)?, last_signal(scenario, client)?);
    let declarations = || events.iter().filter(|event| event.event == EventKind::Declared);
    let death = declarations().find(|event| event.part.as_ref() == Some(&scenario.victim.name));
    let death = death.context("the blade was killed and never declared dead; see `fatewire status`")?;
    // A replica remembers the time of the last declaration that failed a task. Declarations without tasks, such as that
    // of a restarted replica, do not overwrite it.
    let only = declarations().all(|event| event.seq == death.seq || event.tasks.is_empty());
    let placed = clocks::place(&timeline.clocks, &readings, timeline.killed, death.unix_ns, only);
    // An acknowledgement counts as late from the proposal on, which is earlier than any replica's applying it.
    let Declaration { proposed, decided: declared, error, unwitnessed } =
        placed.context("no controller replica can say when the blade was declared dead; run it again")?;

    let rows = || 0..scenario.members();
    let mut unexpected: BTreeSet<_> =
        declarations().flat_map(|event| event.tasks.iter().chain(&event.regions)).collect();
    let noticed = |row| row >= scenario.writers || scoreboard.time(row, Field::Notice).is_some();
    let missed = rows().filter(|row| !(unexpected.remove(&scenario.member_name(*row)) && noticed(*row))).count()
        + scenario.doomed_regions().iter().filter(|name| !unexpected.remove(*name)).count();
    let notices = || rows().filter_map(|row| scoreboard.time(row, Field::Notice));
    let last_notice = notices().fold(signal, Time::max);
    let last_ack = rows().filter_map(|row| scoreboard.time(row, Field::Alive)).max();
    Ok(Figures {
        missed,
        extra: unexpected.len(),
        late_acks: rows().filter(|row| scoreboard.time(*row, Field::Alive) > Some(proposed)).count(),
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

pub fn events(scenario: &Scenario, client: &mut Client, after: u64) -> anyhow::Result<Vec<Event>> {
    match client.query(scenario.rack, Query::Events { after })?.answer {
        query::Answer::Events(events) => Ok(events),
        other => bail!("the controller answered {other:?}"),
    }
}
