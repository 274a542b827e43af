//! `fatewire restore`.
//!
//! Nothing is changed until the whole backup has been checked. Each volume is then filled under a working name, and cut from
//! there to its own. A marker keeps that name until the end, so a repeated command recognises the volumes that are done.

use super::archive::{Archive, Manifest, SavedRack};
use super::{TENANT, clear, operator, pages, title, working};
use crate::cli::{Global, complain};
use crate::operate::Session;
use crate::operate::snapshots::{cut, transfer};
use crate::tasks::detach::await_first_attempt;
use anyhow::{Context, bail, ensure};
use fatewire_control_state::inventory::SavedService;
use fatewire_control_state::query::{Answer, Query};
use fatewire_control_state::status::{PartHealth, RegionStatus};
use fatewire_net::Keyring;
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, NewRegion, Quota, QuotaChange, RegionName, Reply};
use fatewire_wire::service::{NewService, Workload};
use fatewire_wire::view::PartKind;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

/// What follows the working name in the marker's.
const UNFINISHED: &str = ".unfinished";

/// Put a backup into the running cluster, which may be a new one of another shape
///
/// It erases nothing: a volume of the same name is kept as NAME@replaced-N. If it is interrupted, repeat it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire restore /srv/backups/rack")]
pub struct Args {
    /// The folder that `fatewire backup` wrote
    folder: PathBuf,
}

struct Restore {
    session: Session,
    archive: Archive,
    /// The cluster's regions and volumes when the command began.
    present: Vec<RegionStatus>,
    working_name: String,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let (mut session, archive) = (operator(global, "restore")?, Archive::open(&args.folder)?);
    let Manifest { id, unix_seconds, mut racks, .. } = archive.manifest()?;
    for saved in racks.iter_mut().filter(|it| !session.racks.contains(&it.rack)) {
        saved.rack = session.config.rack(global.rack)?;
    }
    let (present, prefix) = (listing(&mut session)?, format!("backup-{id:08x}."));
    let markers = present.iter().filter(|it| it.tenant == TENANT && it.name.starts_with(&prefix));
    let begun = markers.filter_map(|it| it.name.strip_suffix(UNFINISHED)).next().map(str::to_owned);
    let working_name = begun.unwrap_or_else(|| format!("{prefix}{:08x}", rand::random::<u32>()));
    let mut restore = Restore { session, archive, present, working_name };

    restore.check_names(&racks)?;
    racks.iter_mut().try_for_each(|saved| restore.prepare(saved))?;
    racks.iter().try_for_each(|saved| restore.put_back(global, saved))?;
    let Restore { mut session, present, working_name, .. } = restore;
    racks.iter().try_for_each(|saved| clear(&mut session, saved.rack, |name| name.starts_with(&working_name)))?;

    // A volume that was set aside has kept its groups.
    let was_renamed = |now: &RegionStatus| {
        let group = |it: &RegionStatus| it.extents.first().map(|extent| (it.rack, extent.group));
        present.iter().any(|it| group(it).is_some() && group(it) == group(now) && it.name != now.name)
    };
    let set_aside: Vec<_> = listing(&mut session)?
        .into_iter()
        .filter(was_renamed)
        .map(|it| RegionName { tenant: it.tenant, name: it.name })
        .collect();
    let taken =
        humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds)).to_string();
    let volumes: usize = racks.iter().map(|it| it.contents.len()).sum();
    let services: usize = racks.iter().map(|it| it.inventory.services.len()).sum();
    global.print(
        &serde_json::json!({ "taken": taken, "volumes": volumes, "services": services, "set_aside": set_aside }),
        || {
            let kept: String =
                set_aside.iter().map(|it| format!("\nwhat it replaced is kept as {}", title(it))).collect();
            format!("restored the backup of {taken}: volumes {volumes}, services {services}{kept}")
        },
    )
}

fn listing(session: &mut Session) -> anyhow::Result<Vec<RegionStatus>> {
    let statuses = session
        .racks
        .clone()
        .into_iter()
        .map(|rack| session.current(rack, false))
        .collect::<anyhow::Result<Vec<_>>>()?;
    Ok(statuses.into_iter().flat_map(|it| [it.volumes, it.regions]).flatten().collect())
}

impl Restore {
    fn namesake(&self, rack: RackId, name: &RegionName) -> Option<&RegionStatus> {
        self.present.iter().find(|it| (it.rack, &it.tenant, &it.name) == (rack, &name.tenant, &name.name))
    }

    fn is_done(&self, volume: &RegionStatus) -> bool {
        volume.origin.as_ref() == Some(&self.working_name)
    }

    fn check_names(&self, racks: &[SavedRack]) -> anyhow::Result<()> {
        let mut names = BTreeSet::new();
        for SavedRack { rack, inventory, .. } in racks {
            let services = inventory.services.iter().map(|it| format!("task {} of tenant {}", it.name, it.tenant));
            for title in inventory.volumes.iter().map(|(it, _)| title(&it.name)).chain(services) {
                ensure!(
                    names.insert((rack, title.clone())),
                    "two of the backup's racks have {title}, and both would go into rack {rack}; add racks"
                );
            }
            for (NewRegion { name, .. }, _) in &inventory.volumes {
                let is_in_use = self.namesake(*rack, name).is_some_and(|it| it.tasks > 0 && !self.is_done(it));
                ensure!(!is_in_use, "{} is in use, so it cannot be set aside; stop its tasks first", title(name));
            }
        }
        Ok(())
    }

    /// Checks one rack's share of the backup, and fits its classes and its services' environments to this cluster.
    fn prepare(&mut self, SavedRack { rack, inventory, contents }: &mut SavedRack) -> anyhow::Result<()> {
        let keyring =
            Keyring::read(&self.archive.keys(), &self.session.config.authority()?).context("the backup is damaged")?;
        for SavedService { name, tenant, launch, .. } in &mut inventory.services {
            let failure = || {
                format!(
                    "the backup is damaged: no key in {:?} opens the environment of task {name}",
                    self.archive.keys()
                )
            };
            keyring.reseal(tenant, launch).ok().with_context(failure)?;
        }
        let Answer::Rules(rules) = self.session.client.query_majority(*rack, Query::Rules)? else {
            bail!("the controller gave an unexpected answer");
        };
        for (name, class) in rules.spec.classes {
            inventory.spec.classes.entry(name).or_insert(class);
        }
        let trial = Command::ApplySpec { spec: inventory.spec.clone(), dry_run: true };
        self.session.commit(*rack, trial).context("cannot restore the fate specification")?;
        for ((volume, _), chunks) in inventory.volumes.iter().zip(contents) {
            pages::verify(&self.archive, chunks)
                .with_context(|| format!("the backup of {} is damaged", title(&volume.name)))?;
        }
        Ok(())
    }

    fn put_back(
        &mut self,
        global: &Global,
        &SavedRack { rack, ref inventory, ref contents }: &SavedRack,
    ) -> anyhow::Result<()> {
        let Answer::Inventory(Some(now)) = self.session.client.query_majority(rack, Query::Inventory)? else {
            bail!("the controller gave an unexpected answer");
        };
        // Another of the backup's racks may have added classes by now.
        let classes = now.spec.classes.into_iter().chain(inventory.spec.classes.clone()).collect();
        self.session.commit(
            rack,
            Command::ApplySpec {
                spec: fatewire_wire::class::Spec { classes, ..inventory.spec.clone() },
                dry_run: false,
            },
        )?;
        for (tenant, user) in inventory.users.clone() {
            self.session.commit(rack, Command::SetUser { tenant, user: Some(user) })?;
        }
        let marker = working(self.working_name.clone() + UNFINISHED);
        if let Some((first, _)) =
            inventory.volumes.first().filter(|_| now.volumes.iter().all(|(it, _)| it.name != marker))
        {
            let create = Command::Create(NewRegion { name: marker, bytes: 1, ..first.clone() });
            self.session.commit(rack, create).with_context(|| format!("cannot restore {}", title(&first.name)))?;
        }
        for ((volume, is_read_only), chunks) in inventory.volumes.iter().zip(contents) {
            if !self.namesake(rack, &volume.name).is_some_and(|it| self.is_done(it)) {
                self.put_volume(rack, volume, *is_read_only, chunks)
                    .with_context(|| format!("cannot restore {}", title(&volume.name)))?;
            }
        }
        let is_there =
            |saved: &SavedService| now.services.iter().any(|it| (&it.tenant, &it.name) == (&saved.tenant, &saved.name));
        let mut services: Vec<_> = inventory.services.iter().filter(|it| !is_there(it)).collect();
        services.sort_by_key(|it| !matches!(it.launch.workload, Workload::Mount(..)));
        services.retain(|it| {
            self.start(global, rack, it)
                .inspect_err(|why| complain(&format!("cannot start task {}: {why:#}", it.name)))
                .is_err()
        });
        // These come last, because a tenant may have held more than its quota.
        for (tenant, Quota { memory, storage, tasks, regions, local, bandwidth }) in inventory.quotas.clone() {
            let [memory, storage, tasks, regions, local, bandwidth] =
                [memory, storage, tasks, regions, local, bandwidth].map(Some);
            self.session.commit(
                rack,
                Command::ChangeQuota {
                    tenant,
                    change: QuotaChange { memory, storage, tasks, regions, local, bandwidth },
                },
            )?;
        }
        ensure!(
            services.is_empty(),
            "the volumes of rack {rack} are restored, and some tasks have not started; repeat the command to try those again"
        );
        Ok(())
    }

    fn put_volume(
        &mut self,
        rack: RackId,
        volume: &NewRegion,
        is_read_only: bool,
        chunks: &super::archive::Chunks,
    ) -> anyhow::Result<()> {
        let name = working(&self.working_name);
        clear(&mut self.session, rack, |it| it == name.name)?;
        self.session.commit(rack, Command::Create(NewRegion { name: name.clone(), ..volume.clone() }))?;
        pages::load(&self.session.config, (rack, &name.name), &self.archive, chunks)?;
        cut(&mut self.session, rack, transfer(name.clone(), volume.name.clone(), is_read_only))?;
        self.session.commit(rack, Command::Delete { name, durable: true })
    }

    /// Starts a service as if its user had detached it on its old host, or else on this one.
    fn start(&mut self, global: &Global, rack: RackId, saved: &SavedService) -> anyhow::Result<()> {
        let SavedService { name, tenant, launch, origin: (host, caller) } = saved.clone();
        let parts = self.session.current(rack, false)?.parts.into_iter();
        let usable = parts.filter(|it| it.kind == PartKind::Processor && it.state == PartHealth::Live && !it.drained);
        let is_local = |name: &str| self.session.config.local_processors(rack).any(|it| it.name == name);
        let via = usable.filter(|it| it.host == host || is_local(&it.name)).max_by_key(|it| it.host == host);
        let via = via.context("this host has no processor blade that takes tasks")?.name;
        let class = match &launch.workload {
            Workload::Run(membership, _) | Workload::Mount(membership, _) => membership.class.clone(),
            Workload::OldCommandLine(_) => None,
        };
        let global = Global { tenant: Some(tenant.clone()), ..global.clone() };
        let service = Box::new(NewService { name: Some(name), tenant, class, on: None, launch, replaces: None });
        let Reply::Placed(placed) =
            self.session.client.propose(rack, Command::RestoreService { via, caller, service })?
        else {
            bail!("the controller gave an unexpected answer");
        };
        await_first_attempt(&global, placed)?.map(drop).map_err(|status| anyhow::anyhow!("it exited with {status}"))
    }
}
