//! `fatewire scrub`.

use super::Session;
use super::table::{sections, table};
use crate::cli::{Global, complain};
use anyhow::bail;
use fatewire_config::Part;
use fatewire_control_state::status::{PartHealth, PartStatus, Role, Status};
use fatewire_net::{Connection, LinkError};
use fatewire_wire::switch::{Answer, Question, Scrubbed};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Epoch, GroupId, PartId, RackId};
use serde::Serialize;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Compare the copies of every page, and exit non-zero if they differ or cannot be read
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire scrub
  fatewire scrub --rack 0 --json")]
pub struct Args {}

#[derive(Default, Serialize)]
struct Report {
    groups: u64,
    /// Pages that hold data.
    pages: u64,
    differing: u64,
    repaired: u64,
    /// Corrupt pages that a full or bad disk has not taken again.
    unrepaired: u64,
    /// Groups that could not be read to their end.
    unread: u64,
    /// Groups with one copy, which has nothing to be compared with.
    single: u64,
    /// The blades that had copies, and have died during the scrub.
    failed_blades: Vec<String>,
    findings: Vec<Finding>,
}

#[derive(Serialize)]
struct Finding {
    rack: RackId,
    of: String,
    #[serde(flatten)]
    result: Scrubbed,
}

pub fn run(global: &Global, _: Args) -> anyhow::Result<ExitCode> {
    let mut session = Session::open_to_all_racks(global)?;
    session.require_operator("scrub")?;
    let mut asked = Vec::new();
    for rack in session.racks.clone() {
        let status = session.known(rack, true)?;
        asked.push((rack, session.ask_switch(&status, Question::Scrub)?, status));
    }
    let mut report = Report::default();
    for (rack, link, before) in asked {
        let owners = owners(&before);
        for result in results(&mut session, rack, active_switch(&before), link)? {
            report.groups += 1;
            report.pages += result.pages;
            report.differing += result.differing;
            report.repaired += result.repaired;
            report.unrepaired += result.unrepaired;
            report.unread += u64::from(result.copies == 0);
            report.single += u64::from(result.copies == 1);
            if result.copies == 0 || result.differing + result.repaired + result.unrepaired > 0 {
                let of = owners.get(&result.group).map_or("something new", String::as_str).to_owned();
                report.findings.push(Finding { rack, of, result });
            }
        }
        report.failed_blades.extend(failed_blades(&before, &session.known(rack, false)?));
    }
    global.print(&report, || show(&report))?;
    let is_sound = report.differing + report.unrepaired + report.unread == 0 && report.failed_blades.is_empty();
    Ok(if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Fails unless the copies on disks that would remain without `blade` can be read whole. It repairs what it can.
pub fn check_mirrors(session: &mut Session, blade: &Part) -> anyhow::Result<()> {
    if !matches!(blade.kind, PartKind::Memory | PartKind::Storage) {
        return Ok(());
    }
    let status = session.current(blade.rack, false)?;
    let holder = status.parts.iter().find(|it| it.name == blade.name && it.groups > 0 && it.state != PartHealth::Dead);
    let Some(holder) = holder else { return Ok(()) };
    let link = session.ask_switch(&status, Question::ScrubMirrorsOf(holder.id))?;
    let results = results(session, blade.rack, active_switch(&status), link)?;
    let Some(bad) = results.iter().find(|it| it.copies == 0 || it.differing + it.unrepaired > 0) else { return Ok(()) };
    let owner = owners(&session.current(blade.rack, true)?).remove(&bad.group);
    bail!(
        "{} may have the only good copy of {}, because another cannot be read whole; `fatewire status` and `fatewire scrub` show \
         more. Replace that copy first, or add --force",
        blade.name,
        owner.unwrap_or_else(|| format!("mirror group {}", bad.group))
    )
}

/// The blades with copies that were live `before`, and have not stayed so.
fn failed_blades(before: &Status, after: &Status) -> Vec<String> {
    let holders = before.parts.iter().filter(|it| it.groups > 0 && it.state == PartHealth::Live);
    let has_failed = |old: &&PartStatus| {
        after.parts.iter().any(|it| it.name == old.name && (it.epoch != old.epoch || it.state == PartHealth::Dead))
    };
    holders.filter(has_failed).map(|it| it.name.clone()).collect()
}

fn owners(status: &Status) -> BTreeMap<GroupId, String> {
    let private = status.tasks.iter().filter_map(|task| Some(("task", task.private.as_ref()?)));
    let named = status.regions.iter().map(|it| ("region", it)).chain(status.volumes.iter().map(|it| ("volume", it)));
    let groups = private.chain(named).flat_map(|(noun, region)| {
        region.extents.iter().map(move |extent| (extent.group, format!("{noun} {}", region.name)))
    });
    groups.collect()
}

fn active_switch(status: &Status) -> Option<(PartId, Epoch)> {
    status.parts.iter().find(|part| part.role == Some(Role::Active)).map(|part| (part.id, part.epoch))
}

/// Waits for the switch's scrub results. There is no timeout, since a scrub's time grows with the data, but the wait
/// fails if the switch stops serving.
fn results(
    session: &mut Session,
    rack: RackId,
    switch: Option<(PartId, Epoch)>,
    mut link: Connection,
) -> anyhow::Result<Vec<Scrubbed>> {
    let serves = |status: Status| active_switch(&status) == switch && status.racks.iter().all(|it| it.serving);
    let start = Instant::now();
    loop {
        match link.receive(PROGRESS_INTERVAL) {
            Ok(Answer::Scrub(results)) => return Ok(results),
            Err(LinkError::TimedOut) if serves(session.client.status(&[rack], false)?) => {
                complain(&format!("still scrubbing rack {rack} after {} s", start.elapsed().as_secs()));
            }
            _ => bail!("the switch of rack {rack} stopped serving during the scrub; run it again"),
        }
    }
}

fn show(report: &Report) -> String {
    let Report { groups, pages, differing, repaired, unrepaired, unread, single, failed_blades, findings } = report;
    let row = |Finding { rack, of, result }: &Finding| {
        let found = match result.copies {
            0 => "could not be read to its end".to_owned(),
            _ if result.unrepaired > 0 => format!(
                "pages that differ: {}; repaired: {}; not repaired, since a disk is full or bad: {}",
                result.differing, result.repaired, result.unrepaired
            ),
            _ => format!("pages that differ: {}; repaired: {}", result.differing, result.repaired),
        };
        [of.clone(), rack.to_string(), result.group.to_string(), found]
    };
    let mut summary = format!("mirror groups: {groups}; pages: {pages}; differing: {differing}; repaired: {repaired}");
    for (what, count) in
        [("not repaired", unrepaired), ("groups not read", unread), ("groups with one copy only", single)]
    {
        if *count > 0 {
            summary += &format!("; {what}: {count}");
        }
    }
    if !failed_blades.is_empty() {
        summary += &format!("; not read, since they died meanwhile: {}", failed_blades.join(", "));
    }
    sections([table("OF,RACK,GROUP,FOUND", findings.iter().map(row)), summary])
}
