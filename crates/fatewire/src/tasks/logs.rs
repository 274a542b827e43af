//! `fatewire logs`.

use super::{ClusterSnapshot, Processor};
use crate::cli::{self, Global};
use anyhow::{bail, ensure};
use fatewire_control_state::query::Listing;
use fatewire_control_state::status::{PartHealth, PartStatus, TaskHealth};
use fatewire_wire::pass::REVOKED;
use fatewire_wire::processor::{Answer, LogRange, Question};
use fatewire_wire::view::PartKind;
use fatewire_wire::{RackId, ServiceId};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::{Duration, Instant};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);
/// How often `--follow` looks for a live processor blade on a host where it has none.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Show what a detached task has printed
///
/// This is its stdout and stderr over all its restarts. Each host keeps the last 16 MiB of what was printed there, and
/// the host of its latest start comes last.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire logs cache
  fatewire logs cache --follow")]
pub struct Args {
    /// The task
    #[arg(value_name = "TASK")]
    name: String,
    /// Keep showing what it prints, until interrupted
    #[arg(long, short)]
    follow: bool,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let snapshot = ClusterSnapshot::take(global, &*args.name)?;
    let target = snapshot.find(global, &args.name)?;
    crate::operate::check_known(&snapshot.status, target.rack)?;
    let processors = processors_by_host(&snapshot, target.rack);
    let range = LogRange { tenant: target.tenant, name: args.name.clone(), from: 0 };
    let open = |(host, parts)| (host, HostLog::new(&snapshot, parts, range.clone()));
    let mut logs: Vec<_> = processors.into_iter().map(open).collect();
    let has_source = logs.iter().any(|(_, log)| log.has_source());
    ensure!(has_source, "rack {} has no live processor blade to read the log; start one", target.rack);
    let latest =
        snapshot.status.parts.iter().find(|it| target.task.as_ref().is_some_and(|task| task.processor == it.name));
    logs.sort_by_key(|(host, _)| latest.is_some_and(|it| it.host == *host));

    // Ids rise only while the controller's log does not go back, so the host on which the task runs has the last word.
    let is_running = target.task.as_ref().is_some_and(|task| task.state == TaskHealth::Running);
    let services = logs.iter_mut().filter_map(|(host, log)| {
        let runs_here = is_running && latest.is_some_and(|it| it.host == *host);
        Some((runs_here, log.service().inspect_err(complain).ok()??))
    });
    let newest = services.max().map(|(_, service)| service);
    let Some(mut newest) = newest else {
        bail!("no live host has output of a task named {:?}; only `fatewire run --detach` keeps it", args.name);
    };
    let mut seen: BTreeSet<_> = logs.iter().filter_map(|(_, log)| log.latest).collect();
    let mut looked = Instant::now();
    loop {
        for (_, log) in &mut logs {
            while let Some(bytes) = log.next(newest).inspect_err(complain).unwrap_or_default() {
                show(global, &bytes)?;
            }
        }
        if !args.follow {
            return Ok(());
        }
        std::thread::sleep(FOLLOW_INTERVAL);
        // `apply` replaces a service with one of the same name.
        if let Some(later) =
            logs.iter().filter_map(|(_, log)| log.latest).filter(|it| seen.insert(*it) && *it > newest).max()
        {
            newest = later;
            logs.iter_mut().for_each(|(_, log)| log.range.from = 0);
        }
        // A processor blade that starts again may listen on another port.
        if looked.elapsed() >= LOOK_INTERVAL && logs.iter().any(|(_, log)| !log.has_source()) {
            let now = ClusterSnapshot::take(&Global { rack: Some(target.rack), ..global.clone() }, Listing::PARTS);
            let mut processors = match now {
                Err(error) if format!("{error:#}").contains(REVOKED) => return Err(error),
                now => now.map(|now| processors_by_host(&now, target.rack)).unwrap_or_default(),
            };
            for (host, log) in logs.iter_mut().filter(|(_, log)| !log.has_source()) {
                log.untried = processors.remove(host).unwrap_or_default();
            }
            looked = Instant::now();
        }
    }
}

/// Each host that has processor blades in `rack`, with those that are live.
fn processors_by_host(snapshot: &ClusterSnapshot, rack: RackId) -> BTreeMap<String, Vec<PartStatus>> {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for part in snapshot.status.parts.iter().filter(|it| it.kind == PartKind::Processor && it.rack == rack) {
        hosts.entry(part.host.clone()).or_default().extend((part.state == PartHealth::Live).then(|| part.clone()));
    }
    hosts
}

fn complain(error: &anyhow::Error) {
    cli::complain(&format!("{error:#}"));
}

fn show(global: &Global, bytes: &[u8]) -> anyhow::Result<()> {
    if global.json {
        return global.print(&serde_json::json!({ "output": String::from_utf8_lossy(bytes) }), String::new);
    }
    let mut stdout = std::io::stdout();
    Ok(stdout.write_all(bytes).and_then(|()| stdout.flush())?)
}

/// Reads the part of a service's log that one host stores, through whichever of that host's processor blades answers.
pub(super) struct HostLog<'a> {
    snapshot: &'a ClusterSnapshot,
    untried: Vec<PartStatus>,
    link: Option<Processor>,
    range: LogRange,
    /// The service that the host's last answer was about.
    latest: Option<ServiceId>,
}

impl<'a> HostLog<'a> {
    pub fn new(snapshot: &'a ClusterSnapshot, processors: Vec<PartStatus>, range: LogRange) -> Self {
        Self { snapshot, untried: processors, link: None, range, latest: None }
    }

    /// Whether a processor blade is left to ask.
    fn has_source(&self) -> bool {
        self.link.is_some() || !self.untried.is_empty()
    }

    /// Returns the id of the latest service with the wanted name that has run on this host.
    fn service(&mut self) -> anyhow::Result<Option<ServiceId>> {
        Ok(self.fetch()?.map(|output| output.service))
    }

    /// The next bytes of this service's log, if there are any now.
    pub fn next(&mut self, service: ServiceId) -> anyhow::Result<Option<Vec<u8>>> {
        let output = self.fetch()?;
        self.latest = output.as_ref().map(|it| it.service);
        let output = output.filter(|output| output.service == service && !output.bytes.is_empty());
        Ok(output.map(|output| {
            self.range.from = output.from + output.bytes.len() as u64;
            output.bytes
        }))
    }

    fn fetch(&mut self) -> anyhow::Result<Option<fatewire_wire::service::Output>> {
        loop {
            if self.link.is_none() {
                self.link =
                    self.untried.pop().map(|part| Processor::dial(&self.snapshot.credentials, &part)).transpose()?;
            }
            let Some(link) = &mut self.link else { return Ok(None) };
            match link.ask(&Question::Log(self.range.clone())) {
                Ok(Answer::Output(output)) => return Ok(output),
                Ok(other) => bail!("{} answered {other:?}", link.name),
                Err(error) => {
                    self.link = None;
                    ensure!(!self.untried.is_empty(), error);
                }
            }
        }
    }
}
