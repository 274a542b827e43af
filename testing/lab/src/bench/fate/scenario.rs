//! Sets up one run: its regions, and the processes (the *members*) that map and touch them.
//!
//! ```text
//!  doomed blade                      other blades
//!  source ── direct dependents ──▶ hop1 ── relays ──▶ hop2 ── relays ──▶ hop3 ── relays ──▶ hop4
//! ```
//!
//! Every member maps a source region. A relay never touches its source, so it dies only through taint.

use super::retry::retry;
use super::scoreboard::Scoreboard;
use anyhow::{Context, bail, ensure};
use fatewire_client::{Options, PAGE_SIZE, Task};
use fatewire_config::Config;
use fatewire_control_state::status::{PartHealth, PartStatus, RegionHealth, Status, TaskHealth};
use fatewire_controller::Client;
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, NewRegion, Refusal, RegionName};
use fatewire_wire::view::PartKind;
use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};

pub const TAINTED: &str = "tainted";
const PROCESS: &str = "process";
const MIRRORED: &str = "mirrored";

const TENANT: &str = "bench-fate";
const NEIGHBOUR: &str = "bench-neighbour";

/// The pages of each region that members write. Bystanders use those after them.
pub const MEMBER_PAGES: u64 = 1024;
const REGION_BYTES: u64 = 2 * MEMBER_PAGES * PAGE_SIZE as u64;

/// The most chains of regions. Several chains spread the writes over the pipelines.
const CHAINS: usize = 8;

/// The number of hops of taint that kill a task. The last relays taint one more region, which no member reads.
const HOPS: usize = 3;

/// One member in this many is a relay.
const RELAY_SHARE: usize = 10;

pub struct Scenario {
    pub config: Config,
    pub rack: RackId,
    /// The blade that dies.
    pub victim: PartStatus,
    /// The number of library tasks. They take the first rows of the scoreboard, and the `programs` under `fatewire run`
    /// follow.
    pub writers: usize,
    pub programs: usize,
    writes_per_second: u64,
    others: Vec<PartStatus>,
    /// The prefix of every task and region name, which is new for each run.
    prefix: String,
    regions: Vec<RegionName>,
}

impl Scenario {
    /// Picks the memory blade with the fewest copies, provided that its death would end nobody else's task.
    pub fn plan(config: Config, rack: RackId, status: &Status, args: &super::Args) -> anyhow::Result<Self> {
        let usable = |part: &&PartStatus| part.state == PartHealth::Live && !part.drained;
        let blades: Vec<_> = status.parts.iter().filter(|part| part.kind == PartKind::Memory).filter(usable).collect();
        ensure!(blades.len() >= 3, "this needs three live memory blades in rack {rack}; see `fatewire up --memory`");
        let fragile = |blade: &String| {
            let running = || status.tasks.iter().filter(|task| task.state == TaskHealth::Running);
            let mut regions = status.regions.iter().chain(running().filter_map(|task| task.private.as_ref()));
            running().any(|task| task.class != MIRRORED && task.blades.contains(blade))
                || regions
                    .any(|it| it.blades.contains(blade) && (it.state != RegionHealth::Healthy || it.class != MIRRORED))
        };
        let expendable = blades.iter().filter(|part| part.host == config.host && !fragile(&part.name));
        let Some(&victim) = expendable.min_by_key(|part| (part.groups, part.epoch)) else {
            bail!("this kills a memory blade, and each on this host has users who might die; use a cluster of its own");
        };
        let (writers, programs) =
            if args.programs { (args.tasks.div_ceil(RELAY_SHARE), args.tasks) } else { (args.tasks, 0) };
        Ok(Self {
            victim: victim.clone(),
            others: blades.iter().copied().filter(|part| part.name != victim.name).cloned().collect(),
            config,
            rack,
            writers,
            programs,
            writes_per_second: args.rate,
            prefix: format!("fate{:04x}", rand::random::<u16>()),
            regions: Vec::new(),
        })
    }

    pub fn members(&self) -> usize {
        self.writers + self.programs
    }

    pub fn member_name(&self, row: usize) -> String {
        format!("{}-{row}", self.prefix)
    }

    /// The regions that must break.
    pub fn doomed_regions(&self) -> BTreeSet<String> {
        (0..self.writers).map(|row| self.region(self.chain(row), self.hop(row) + 1)).collect()
    }

    fn region(&self, chain: usize, hop: usize) -> String {
        format!("{}-chain{chain}-hop{hop}", self.prefix)
    }

    fn chains(&self) -> usize {
        (self.writers / (HOPS * RELAY_SHARE)).clamp(1, CHAINS)
    }

    fn chain(&self, row: usize) -> usize {
        row % self.chains()
    }

    /// Returns a member's position in its chain, which is zero for a direct dependent of the source. The first members
    /// of each chain cover every hop, so no chain has a gap.
    fn hop(&self, row: usize) -> usize {
        Some(row / self.chains() % (HOPS * RELAY_SHARE)).filter(|place| *place <= HOPS).unwrap_or(0)
    }

    pub fn create_regions(&mut self, client: &mut Client) -> anyhow::Result<()> {
        let other = |index: usize| &self.others[index % self.others.len()];
        // Each pair of blades is on two hosts if possible. Otherwise the rack would separate the copies itself, and
        // might move one to the blade that will be killed.
        let pair = |first: &PartStatus, index: usize| {
            let apart = (index..index + self.others.len()).map(other).find(|second| second.host != first.host);
            vec![first.name.clone(), apart.unwrap_or(other(index)).name.clone()]
        };
        let touched = |index| pair(&self.victim, index);
        let untouched = |index| pair(other(index), index + 1);
        let mut wanted = vec![
            (NEIGHBOUR, format!("{}-near", self.prefix), MIRRORED, touched(0)),
            (NEIGHBOUR, format!("{}-far", self.prefix), MIRRORED, untouched(0)),
            (TENANT, format!("{}-apart", self.prefix), TAINTED, untouched(0)),
        ];
        for chain in 0..self.chains() {
            wanted.push((TENANT, self.region(chain, 0), PROCESS, touched(chain)));
            wanted.extend((1..=HOPS + 1).map(|hop| (TENANT, self.region(chain, hop), TAINTED, untouched(chain + hop))));
        }
        for (tenant, name, class, on) in wanted {
            let name = RegionName { tenant: tenant.into(), name };
            let region =
                NewRegion { name: name.clone(), class: Some(class.into()), on, ..NewRegion::new("", REGION_BYTES) };
            let create = || match client.propose(self.rack, Command::Create(region.clone())) {
                Err(Refusal::Invalid(_)) if exists(client, self.rack, &name) == Some(true) => Ok(()),
                outcome => Ok(outcome.map(drop)?),
            };
            retry(create).context("cannot create the benchmark's regions")?;
            self.regions.push(name);
        }
        Ok(())
    }

    /// Deletes what it can of the regions, and says whether all have gone.
    pub fn delete_regions(&mut self, client: &mut Client) -> bool {
        let delete = |name: &RegionName| Command::Delete { name: name.clone(), durable: false };
        self.regions.retain(|name| {
            client.propose(self.rack, delete(name)).is_err() && exists(client, self.rack, name) != Some(false)
        });
        self.regions.is_empty()
    }

    /// Opens four bystanders. Two belong to another tenant, one with a copy on the killed blade and one without. Two
    /// belong to the dying tenant: one uses a source region but has a class that survives the loss of one copy, and one
    /// maps a source and a tainted region but touches neither.
    pub fn open_bystanders(&self) -> anyhow::Result<Vec<Task>> {
        let named = |suffix| format!("{}-{suffix}", self.prefix);
        let members = [
            (NEIGHBOUR, MIRRORED, vec![named("near")]),
            (NEIGHBOUR, TAINTED, vec![named("far")]),
            (TENANT, MIRRORED, vec![self.region(0, 0)]),
            (TENANT, TAINTED, vec![named("apart"), self.region(0, 0), self.region(0, 1)]),
        ];
        let open = |(tenant, class, maps): (&str, &str, _)| {
            let (tenant, class, rack) = (Some(tenant.into()), Some(class.into()), Some(self.rack));
            let options = Options { tenant, class, rack, maps, ..Options::default() };
            retry(|| Task::open_in(&self.config, &options))
        };
        Ok(members.into_iter().map(open).collect::<Result<_, _>>()?)
    }

    /// Starts the process of one row of the [`Scoreboard`].
    pub fn spawn(&self, row: usize, scoreboard: &OwnedFd) -> anyhow::Result<Child> {
        let program = std::env::current_exe()?;
        let mut command = std::process::Command::new(&program);
        command.arg0("fatewire").arg("--dir").arg(self.config.folder.root());
        command.args(["--tenant", TENANT, "--rack", &self.rack.to_string()]).stdin(scoreboard.try_clone()?);
        let (name, member) = (self.member_name(row), ["bench", "fate-member", &row.to_string()].map(String::from));
        if row < self.writers {
            let (chain, hop) = (self.chain(row), self.hop(row));
            let interval = 1_000_000 * self.writers as u64 / self.writes_per_second;
            command.args(member).arg(name).args([0, hop, hop + 1].map(|hop| self.region(chain, hop)));
            command.args(["--interval", &interval.to_string()]);
        } else {
            command.args(["run", "--local", "4MiB", "--fate", PROCESS, "--name", &name]);
            command.args(["--memory-on", &self.victim.name, "--"]).arg(program).args(member);
            // Every program would print its cause of death. Only the first one's stderr is kept, to show why if they
            // cannot start.
            command.stderr(if row == self.writers { Stdio::inherit() } else { Stdio::null() });
        }
        command.spawn().with_context(|| format!("cannot start process {row}; use fewer --tasks, or raise the limits"))
    }
}

/// Returns whether the region exists, or `None` if no majority confirms the status. Callers need this because a command
/// that timed out may have taken effect.
fn exists(client: &mut Client, rack: RackId, name: &RegionName) -> Option<bool> {
    let status = client.status(&[rack], false).ok().filter(|status| !status.stale)?;
    Some(status.regions.iter().any(|region| region.tenant == name.tenant && region.name == name.name))
}

/// The members' processes. Dropping this tells those that still run to exit, and waits for them.
pub struct Members<'a> {
    pub scoreboard: &'a Scoreboard,
    pub children: Vec<Child>,
}

impl Drop for Members<'_> {
    fn drop(&mut self) {
        self.scoreboard.end();
        for child in self.children.iter_mut() {
            drop(child.wait());
        }
    }
}
