//! `fatewire region`, and what `fatewire volume` shares with it.

use super::Session;
use super::table::{cell, some_of, table, word};
use crate::cli::{FateArgs, Global, complain};
use crate::units::{self, show_size};
use anyhow::{Context, bail};
use fatewire_control_state::status::{ExtentStatus, PartHealth, PartStatus, RegionStatus, Status};
use fatewire_wire::command::{Command, Destination, NewRegion, RegionName, Reply};
use fatewire_wire::{PipelineId, RackId};
use serde_json::json;

/// Create, list and repair named, shared memory
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire region create scratch --size 1GiB --fate tainted
  fatewire region create pinned --size 256MiB --on r0-mem0,r0-mem1
  fatewire region list
  fatewire region untaint scratch")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    Common(Common),
    /// Accept a tainted region's contents as they are
    Untaint {
        /// The region
        name: String,
    },
    /// Empty a region, and bring a tainted or lost one back into use
    Reset {
        /// The region
        name: String,
    },
}

/// What can be done to a region and to a volume alike.
#[derive(clap::Subcommand)]
pub enum Common {
    /// Create one. It is sparse, and reads as zeros
    Create(Create),
    /// List them, with their health
    List,
    /// Delete one that no task maps
    Delete {
        /// The region or volume
        name: String,
    },
    /// Move its copies off one blade, or hand it to another pipeline, while it is in use
    Move(Move),
}

#[derive(clap::Args)]
pub struct Create {
    /// Letters, digits and -_.+@
    name: String,
    /// Its size, such as 256MiB or 1.5G
    #[arg(long, value_parser = units::size)]
    size: u64,
    /// Blades that must each hold a copy [default: picked by free capacity]
    #[arg(long, value_name = "BLADE[,BLADE]", value_delimiter = ',')]
    on: Vec<String>,
    /// Cut it into an extent for each pipeline, for bandwidth. More blades can then take it down
    #[arg(long)]
    spread: bool,
    #[command(flatten)]
    fate: FateArgs,
}

#[derive(clap::Args)]
pub struct Move {
    /// The region or volume
    name: String,
    /// NAME is a task, and its private memory is to move
    #[arg(long)]
    task: bool,
    /// The blade to leave
    #[arg(long, value_name = "BLADE", requires = "to", required_unless_present = "pipeline")]
    from: Option<String>,
    /// The blade to go to
    #[arg(long, value_name = "BLADE", requires = "from")]
    to: Option<String>,
    /// The pipeline that is to own it
    #[arg(long, value_name = "N", conflicts_with_all = ["from", "to"])]
    pipeline: Option<u16>,
    /// Move only this extent, counted from 0
    #[arg(long, value_name = "N")]
    extent: Option<usize>,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let mut regions = Regions::open(global, false)?;
    match args.action {
        Action::Common(action) => regions.act(action),
        Action::Untaint { name } => regions.repair(&name, "untainted", Command::Untaint),
        Action::Reset { name } => regions.repair(&name, "reset", Command::Reset),
    }
}

/// The caller's regions, or its volumes.
pub struct Regions<'g> {
    global: &'g Global,
    pub session: Session,
    durable: bool,
}

impl<'g> Regions<'g> {
    pub fn open(global: &'g Global, durable: bool) -> anyhow::Result<Self> {
        Ok(Self { global, session: Session::open(global)?, durable })
    }

    pub fn act(&mut self, action: Common) -> anyhow::Result<()> {
        match action {
            Common::Create(args) => self.create(args),
            Common::List => self.list(),
            Common::Delete { name } => self.delete(&name),
            Common::Move(args) => self.relocate(args),
        }
    }

    fn noun(&self) -> &'static str {
        if self.durable { "volume" } else { "region" }
    }

    fn listed(&self, status: Status) -> Vec<RegionStatus> {
        if self.durable { status.volumes } else { status.regions }
    }

    fn named(&self, status: Status, name: &str) -> Vec<RegionStatus> {
        let tenant = self.session.tenant();
        self.listed(status).into_iter().filter(|found| found.name == name && found.tenant == tenant).collect()
    }

    /// The rack that a name means: the only one that has it, or else the usual one.
    pub fn rack_of(&mut self, name: &str) -> anyhow::Result<RackId> {
        let racks = self.session.config.near_racks(self.global.rack)?;
        if let [only] = racks[..] {
            return Ok(only);
        }
        let (usual, status) = (self.session.config.rack(self.global.rack)?, self.session.client.status(&racks, name)?);
        let stale = status.racks.iter().find_map(|it| Some((it.rack, it.stale.clone()?)));
        match (&self.named(status, name)[..], stale) {
            ([only], Some((rack, why))) if only.rack != usual => {
                bail!("cannot tell which rack's {name} is meant, as rack {rack} is stale ({why}); add --rack")
            }
            ([only], _) => Ok(only.rack),
            _ => Ok(usual),
        }
    }

    fn create(&mut self, args: Create) -> anyhow::Result<()> {
        let Create { name, size: bytes, on, spread, fate: FateArgs { class } } = args;
        let rack = match (self.global.rack, on.first()) {
            (None, Some(blade)) => self.session.rack_of(blade)?,
            (rack, _) => self.session.config.rack(rack)?,
        };
        let new = NewRegion { name: self.full_name(&name), class, bytes, durable: self.durable, on, spread };
        self.session.commit(rack, Command::Create(new))?;
        // It exists now, even if the controller is gone before it can say where.
        match self.session.client.status(&[rack], &*name).ok().and_then(|status| self.named(status, &name).pop()) {
            Some(made) => self.global.print(&made, || {
                let (size, blades) = (show_size(made.bytes), some_of(&made.blades, 4));
                let note = made.cause.as_ref().map_or_else(String::new, |cause| format!("; {cause}"));
                format!("created {} {name}: {size}, class {}, on {blades}{note}", self.noun(), made.class)
            }),
            None => self.done(&name, rack, "created"),
        }
    }

    fn list(&mut self) -> anyhow::Result<()> {
        let status = Session::open_to_all_racks(self.global)?.status(false)?;
        if let Some(why) = status.racks.iter().find_map(|rack| rack.stale.as_ref()) {
            complain(&format!("this may be out of date: {why}"));
        }
        if self.durable && status.parts.iter().any(|part| !part.forgotten_extents.is_empty()) {
            complain("storage blades also hold volumes that the controller has forgotten; see `fatewire volume prune`");
        }
        let listed = self.listed(status);
        self.global.print(&listed, || region_table(&self.noun().to_uppercase(), listed.iter().collect()))
    }

    pub fn full_name(&self, name: &str) -> RegionName {
        RegionName { tenant: self.session.tenant(), name: name.to_owned() }
    }

    /// Commits a command about the one called `name`, and returns its rack.
    pub fn commit(&mut self, name: &str, command: impl FnOnce(RegionName) -> Command) -> anyhow::Result<RackId> {
        let rack = self.rack_of(name)?;
        self.session.commit(rack, command(self.full_name(name)))?;
        Ok(rack)
    }

    /// The status of the one called `name`, as a majority of the controller has it.
    pub fn current(&mut self, rack: RackId, name: &str) -> anyhow::Result<Option<RegionStatus>> {
        let status = self.session.current(rack, name)?;
        Ok(self.named(status, name).pop())
    }

    fn delete(&mut self, name: &str) -> anyhow::Result<()> {
        let durable = self.durable;
        let rack = self.commit(name, |name| Command::Delete { name, durable })?;
        self.done(name, rack, "deleted")
    }

    /// Commits a change to a region that tasks may have mapped, and returns only once the switch has applied it.
    ///
    /// Until then the switch serves the old contents, so a reset would erase a write that began after the command returned.
    fn repair(&mut self, name: &str, verb: &str, command: fn(RegionName) -> Command) -> anyhow::Result<()> {
        let rack = self.rack_of(name)?;
        let Reply::Done(version) = self.session.client.propose(rack, command(self.full_name(name)))? else {
            bail!("the controller gave an unexpected answer; is it of another release?");
        };
        if let Err(why) = self.session.client.await_applied(rack, version) {
            bail!(
                "region {name} will be {verb}, but that is not in force yet: {why}; repeat the command before \
                 using the region"
            );
        }
        self.done(name, rack, verb)
    }

    fn done(&self, name: &str, rack: RackId, verb: &str) -> anyhow::Result<()> {
        self.global.print(&json!({ "name": name, "rack": rack }), || format!("{verb} {} {name}", self.noun()))
    }

    /// The region, or with `task` that task's private one.
    fn movable(
        &self,
        status: Status,
        rack: RackId,
        tenant: &str,
        name: &str,
        task: bool,
    ) -> anyhow::Result<RegionStatus> {
        let (noun, all) = match task {
            true => ("task with remote memory", status.tasks.into_iter().filter_map(|task| task.private).collect()),
            false => (self.noun(), self.listed(status)),
        };
        let found = all.into_iter().find(|found| found.name == name && found.tenant == tenant);
        found.with_context(|| format!("rack {rack} has no {noun} named {name:?}; see `fatewire status`"))
    }

    /// Placement is the operator's, so here `--tenant` only says whose name is meant.
    fn relocate(&mut self, args: Move) -> anyhow::Result<()> {
        let Move { name, task, from, to, pipeline, extent } = args;
        let (tenant, rack) = if task {
            crate::tasks::place_of(self.global, &name)?
        } else {
            (self.session.tenant(), self.rack_of(&name)?)
        };
        let status = self.session.known(rack, &*name)?;
        let extents = self.movable(status, rack, &tenant, &name, task)?.extents.into_iter().enumerate();
        let wanted = extents.filter(|(index, _)| extent.is_none_or(|only| only == *index));
        let wanted = wanted.filter(|(_, extent)| from.as_ref().is_none_or(|from| extent.blades.contains(from)));
        let groups: Vec<_> = wanted.map(|(_, extent)| extent.group).collect();
        if groups.is_empty() {
            bail!("{name} has no such extent, or none on that blade; `fatewire status --json` shows them");
        }
        let to = match (from.clone(), to) {
            (Some(from), Some(to)) => Destination::Blade { from, to },
            _ => Destination::Pipeline(PipelineId(pipeline.context("give --from and --to, or --pipeline")?)),
        };
        let has_arrived = |extent: &ExtentStatus| match &to {
            Destination::Blade { from, to } => extent.blades.contains(to) && !extent.blades.contains(from),
            Destination::Pipeline(pipeline) => extent.pipeline == *pipeline,
        };
        let mut operator = Session::open(&Global { tenant: None, ..self.global.clone() })?;
        for group in groups {
            operator.commit(rack, Command::Move { group, to: to.clone() })?;
            super::parts::wait(|| {
                // A stale listing may be from before the order.
                let status = match operator.current(rack, &*name) {
                    Ok(status) => status,
                    Err(error) => return Ok(Some(error.to_string())),
                };
                let is_target = |part: &&PartStatus| matches!(&to, Destination::Blade { to, .. } if *to == part.name);
                let target = status.parts.iter().find(is_target);
                let full = target.filter(|it| it.state == PartHealth::Live && it.cause.is_some()).cloned();
                match self.movable(status, rack, &tenant, &name, task)?.extents.iter().find(|it| it.group == group) {
                    Some(extent) if extent.rebuilding_on.is_some() => {
                        Ok(Some(format!("{} of {} pages of an extent are copied", extent.rebuilt_pages, extent.pages)))
                    }
                    Some(extent) if has_arrived(extent) => Ok(None),
                    _ => {
                        let why = full.map_or("a death cut the move short".into(), |blade| {
                            format!("the disk of {} has had no room for a copy", blade.name)
                        });
                        bail!("{why}, and {name} has not reached its new place; see `fatewire events`")
                    }
                }
            })?;
        }
        self.global.print(&json!({ "name": name, "rack": rack }), || format!("moved {name}"))
    }
}

pub fn region_table(noun: &str, regions: Vec<&RegionStatus>) -> String {
    let row = |region: &RegionStatus| {
        let RegionStatus { name, tenant, class, cause, .. } = region.clone();
        let (rack, size, tasks) = (region.rack.to_string(), show_size(region.bytes), region.tasks.to_string());
        let blades = cell(Some(some_of(&region.blades, 3)));
        let aside = (!region.set_aside.is_empty())
            .then(|| format!("a copy is set aside on {}", region.set_aside.join(" and ")));
        let noun = if region.read_only { "snapshot" } else { "clone" };
        let origin = region.origin.as_ref().map(|source| match crate::backup::is_restore(source) {
            true => "restored from a backup".into(),
            false => format!("a {noun} of {source}"),
        });
        [
            name,
            tenant,
            rack,
            class,
            size,
            word(&region.state),
            tasks,
            blades,
            cause.or(aside).or(origin).unwrap_or_default(),
        ]
    };
    table(&format!("{noun},TENANT,RACK,CLASS,SIZE,STATE,TASKS,BLADES,NOTE"), regions.into_iter().map(row))
}
