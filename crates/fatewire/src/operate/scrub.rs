//! `fatewire scrub`.

use super::Session;
use super::table::{sections, table};
use crate::cli::{Global, complain};
use anyhow::bail;
use fatewire_control_state::status::{Role, Status};
use fatewire_net::{Connection, LinkError};
use fatewire_wire::switch::{Answer, Question, Scrubbed};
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
    /// Corrupt pages that a full disk has no room to rewrite.
    unrepaired: u64,
    /// Groups that could not be read to their end.
    unread: u64,
    /// Groups with one copy, which has nothing to be compared with.
    single: u64,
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
        asked.push((rack, session.ask_switch(&status, Question::Scrub)?, active_switch(&status), owners(&status)));
    }
    let mut report = Report::default();
    for (rack, link, switch, owners) in asked {
        for result in results(&mut session, rack, switch, link)? {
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
    }
    global.print(&report, || show(&report))?;
    Ok(if report.differing + report.unrepaired + report.unread == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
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
    let Report { groups, pages, differing, repaired, unrepaired, unread, single, findings } = report;
    let row = |Finding { rack, of, result }: &Finding| {
        let found = match result.copies {
            0 => "could not be read to its end".to_owned(),
            _ if result.unrepaired > 0 => format!(
                "pages that differ: {}; repaired: {}; not repaired, since a disk is full: {}",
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
    sections([table("OF,RACK,GROUP,FOUND", findings.iter().map(row)), summary])
}
