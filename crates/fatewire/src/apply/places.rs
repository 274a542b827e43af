//! Finds a processor blade that can take a service, before that leaves its own.

use super::pace;
use crate::operate::Session;
use crate::tasks;
use anyhow::{Context, bail, ensure};
use fatewire_control_state::query::{self, Query, ServiceStatus};
use fatewire_wire::command::Refusal;
use fatewire_wire::processor::{Answer, Question, Trial};
use fatewire_wire::{PartId, RackId};
use std::time::Duration;

/// The most processor blades that are tried, and the most whose refusals are shown.
const TRIALS_MAX: usize = 16;
const REFUSALS_MAX: usize = 3;

/// The time that a host has to read a program's files.
const READING_TIME: Duration = Duration::from_secs(120);

/// The best processor blade that has all that the service needs in order to start, or if it `is_warm`, to go on. With `only`,
/// no other is tried. It is `None` if the service has gone.
pub fn find_place(
    session: &mut Session,
    rack: RackId,
    service: &ServiceStatus,
    only: Option<&str>,
    is_warm: bool,
) -> anyhow::Result<Option<PartId>> {
    let ServiceStatus { id, name, tenant, processor, .. } = service;
    let trials = match session.client.query_majority(rack, Query::Trials { service: *id, is_warm })? {
        query::Answer::Trials(Err(Refusal::Stale(_))) => return Ok(None),
        query::Answer::Trials(trials) => trials?,
        _ => bail!("the controller gave an unexpected answer"),
    };
    let parts = session.current(rack, false)?.parts;
    let name_of = |trial: &Trial| parts.iter().find(|it| it.id == trial.row.processor.part).map(|it| &*it.name);
    let candidates = processor.iter().map(|it| &**it).chain(trials.iter().filter_map(name_of));
    let candidates =
        Vec::from_iter(parts.iter().filter(|it| {
            candidates.clone().take(TRIALS_MAX + 1).any(|name| name == it.name) || only == Some(&it.name)
        }));
    let clocks = if is_warm { tasks::moving::read_clocks(session, &candidates) } else { Vec::new() };
    let named = trials.into_iter().filter_map(|trial| Some((name_of(&trial)?, trial)));
    let trials = Vec::from_iter(named.filter(|(blade, _)| only.is_none_or(|only| only == *blade)).take(TRIALS_MAX));
    ensure!(
        !trials.is_empty(),
        "{} is no other live processor blade that may take {name} and has room for it",
        only.unwrap_or("there")
    );
    let ask = |session: &mut Session, blade: &str, question| {
        pace::dial(session, rack, blade)?.ask_and_wait(&question, READING_TIME)
    };
    let survey = processor
        .as_ref()
        .filter(|_| is_warm)
        .map(|blade| ask(session, blade, Question::Survey(*id, clocks)))
        .transpose();
    let survey = match survey.with_context(|| format!("{name} of {tenant} cannot move with its memory"))? {
        Some(Answer::Survey(survey)) => Some(*survey),
        _ => None,
    };
    survey.iter().try_for_each(|it| tasks::moving::check_quota(session, rack, service, it.local_bytes))?;
    let mut refusals = Vec::new();
    for (blade, trial) in trials {
        let part = trial.row.processor.part;
        match ask(session, blade, Question::TryStart(Trial { survey: survey.clone(), ..trial }.into())) {
            Ok(_) => return Ok(Some(part)),
            Err(why) => refusals.push(format!("on {blade}, {why:#}")),
        }
    }
    refusals.truncate(REFUSALS_MAX);
    let verb = if is_warm { "go on" } else { "start" };
    bail!("{name} of {tenant} could not {verb} elsewhere, so it runs on: {}", refusals.join("; "))
}
