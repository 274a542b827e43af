//! `fatewire restore`.
//!
//! The racks first get a record of the restore, which keeps `backup` out of its folder and tells a repeated command what is left.
//! Nothing else is changed until the whole backup has been checked. The volumes are then filled under working names, and each rack's
//! get their own in one step.

use super::archive::{Archive, Chunks, Manifest, SavedRack};
use super::kin::{Filled, Kin};
use super::selection::Selection;
use super::{TENANT, clear, cluster, inventory, operator, origin_of, pages, show_time, title, working};
use crate::cli::{Global, complain};
use crate::operate::Session;
use crate::operate::revocation::revocations;
use crate::tasks::detach::await_first_attempt;
use anyhow::{Context, anyhow, bail, ensure};
use fatewire_client::{Options, Task};
use fatewire_cluster::ready;
use fatewire_control_state::inventory::{Inventory, SavedService};
use fatewire_control_state::query::{Answer, Listing, Query};
use fatewire_control_state::status::{PartHealth, RegionStatus, TaskHealth};
use fatewire_files::is_volume;
use fatewire_net::Keyring;
use fatewire_sys::mount::device_number;
use fatewire_wire::RackId;
use fatewire_wire::class::Spec;
use fatewire_wire::command::{Command, NewRegion, Quota, QuotaChange, Refusal, RegionName, Reply};
use fatewire_wire::cut::NewCut;
use fatewire_wire::pass::{EVERY_TENANT, Generation, generation_in, next_generation};
use fatewire_wire::restore::{Past, Record, STAGED, Staged, staged_in};
use fatewire_wire::service::{NewService, Workload};
use fatewire_wire::view::PartKind;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// How the working names of earlier releases' restores begin.
const STAGED_EARLIER: &str = "backup-";

/// How long a service waits for its volumes to be mounted.
const MOUNT_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a processor blade may take to report that a service could not start.
const END_TIMEOUT: Duration = Duration::from_secs(5);

/// Put a backup into the running cluster, which may be a new one of another shape
///
/// It erases nothing: a volume of the same name is kept as NAME@replaced-N. If it is interrupted, repeat it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire restore /srv/backups/rack
  fatewire restore /srv/backups/rack --only shop --no-start
  fatewire restore /srv/backups/rack --only shop/orders")]
pub struct Args {
    /// The folder that `fatewire backup` wrote
    folder: PathBuf,
    /// Restore only this tenant's volumes, services, quota and user, or only this one volume
    #[arg(long, value_name = "TENANT[/VOLUME]")]
    only: Option<Selection>,
    /// Start none of the backup's services and mounts
    #[arg(long)]
    no_start: bool,
}

struct Restore {
    session: Session,
    archive: Archive,
    /// What each rack had when the command began.
    before: BTreeMap<RackId, Inventory>,
    /// The cluster's regions and volumes then.
    present: Vec<RegionStatus>,
    /// The origin of the volumes that this command restores, and of those that it leaves because it finishes an earlier one.
    origin: String,
    /// Whether it takes only a part of the backup, and so changes nothing of other tenants'.
    is_partial: bool,
    /// Whether that leaves out a mount.
    omits_mount: bool,
    /// The backup's tenants that had no user, by the host and the user that their services ran as.
    callers: BTreeMap<(String, u32), BTreeSet<String>>,
}

/// How the start of a service has ended.
enum Start {
    Done,
    /// Its program has not run, so a repeated command tries again.
    Refused(anyhow::Error),
    /// Its program may have run, or may still, so no command starts it again.
    Doubtful(anyhow::Error),
}

/// The tenants and names of services.
type Services = BTreeSet<(String, String)>;

fn key(service: &SavedService) -> (String, String) {
    (service.tenant.clone(), service.name.clone())
}

fn is_mount(service: &SavedService) -> bool {
    matches!(service.launch.workload, Workload::Mount(..))
}

/// Whether the service knows a mount only by its folder, on which another cluster's volume may be.
fn uses_unnamed_mount(service: &SavedService) -> bool {
    matches!(&service.launch.workload, Workload::Run(_, it) if it.folders.iter().flatten().count() > service.volumes.len())
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let (mut session, archive) = (operator(global, "restore")?, Archive::open(&args.folder)?);
    let Manifest { id, unix_seconds, mut racks, cluster: saved_cluster } = archive.manifest()?.with_context(|| {
        format!("{:?} is missing, so that is no backup, or one that was not finished", archive.manifest_path())
    })?;
    for saved in racks.iter_mut().filter(|it| !session.racks.contains(&it.rack)) {
        saved.rack = session.config.rack(global.rack)?;
    }
    let count_mounts =
        |racks: &[SavedRack]| racks.iter().flat_map(|it| &it.inventory.services).filter(|it| is_mount(it)).count();
    let (mounts, callers) = (count_mounts(&racks), callers(&racks));
    racks.iter_mut().for_each(|it| it.inventory.unsure_users = Some(it.inventory.userless()));
    if let Some(only) = &args.only {
        racks.retain_mut(|it| only.narrow(it));
        ensure!(!racks.is_empty(), "the backup has no {}", only.title());
    }
    let (is_partial, omits_mount) = (args.only.is_some(), count_mounts(&racks) < mounts);
    let services =
        BTreeMap::from_iter(targets(&racks).into_iter().map(|rack| (rack, saved_in(rack, &racks).map(key).collect())));
    racks.iter_mut().filter(|_| args.no_start).for_each(|it| it.inventory.services.clear());
    let before = session.racks.clone().into_iter().map(|rack| Ok((rack, inventory(&mut session, rack)?)));
    let before: BTreeMap<_, _> = before.collect::<anyhow::Result<_>>()?;
    let origin = origin(id, args.only.as_ref(), &before)?;
    let present = listing(&mut session)?;
    let mut restore = Restore { session, archive, before, present, origin, is_partial, omits_mount, callers };

    restore.check_names(&racks)?;
    restore.begin(&racks, services)?;
    if let Err(error) = racks.iter_mut().try_for_each(|saved| restore.prepare(saved)) {
        restore.withdraw(&racks);
        return Err(error);
    }
    // Another secret has ended the old credentials already.
    if saved_cluster == cluster(&restore.session) {
        restore.revoke(global, &racks)?;
    } else {
        racks.iter_mut().for_each(|saved| restore.adopt_generations(saved));
    }
    racks.iter().try_for_each(|saved| restore.put_classes_and_users(saved.rack, &saved.inventory))?;
    restore.doubt_users(&racks)?;
    restore.put_volumes(&racks)?;
    restore.supersede(id)?;
    let volumes = racks.iter().flat_map(|saved| saved.inventory.volumes.iter().map(|(it, _)| (saved.rack, &it.name)));
    let skipped: Vec<_> = volumes.filter(|(rack, name)| restore.is_done(*rack, name)).map(|(_, name)| name).collect();
    let is_finished = restore.finish(global, &racks)?;
    let Restore { mut session, present, origin, .. } = restore;
    let now = listing(&mut session)?;
    check_in_place(&racks, &origin, &now)?;

    // A volume that was set aside has kept its groups.
    let was_renamed = |now: &RegionStatus| {
        let group = |it: &RegionStatus| it.extents.first().map(|extent| (it.rack, extent.group));
        present.iter().any(|it| group(it).is_some() && group(it) == group(now) && it.name != now.name)
    };
    let set_aside: Vec<_> =
        now.into_iter().filter(was_renamed).map(|it| RegionName { tenant: it.tenant, name: it.name }).collect();
    let taken = show_time(unix_seconds);
    let gaps: Vec<_> = racks.iter().flat_map(|it| &it.gaps).collect();
    gaps.iter().flat_map(|it| it.lines()).for_each(|line| complain(&line));
    let unsaved: Vec<_> = gaps.iter().flat_map(|it| &it.unsaved).map(|(name, _)| name).collect();
    let volumes: usize = racks.iter().map(|it| it.contents.len()).sum();
    let services: usize = racks.iter().map(|it| it.inventory.services.len()).sum();
    let kept = set_aside.iter().map(|it| format!("\nwhat it replaced is kept as {}", title(it)));
    let left =
        skipped.iter().map(|it| format!("\n{} is left as it is, since the unfinished command restored it", title(it)));
    let details: String = kept.chain(left).collect();
    if !is_finished {
        details.lines().skip(1).for_each(complain);
        bail!(
            "the volumes are restored, and some tasks have not started; repeat the command to try only those again, or to \
             restore a volume that you have deleted; add --no-start to give those tasks up"
        );
    }
    let report = serde_json::json!({
        "taken": taken, "volumes": volumes, "services": services, "set_aside": set_aside, "skipped": skipped,
        "unsaved": unsaved
    });
    global.print(&report, || match skipped.len() {
        0 => format!("restored the backup of {taken}: volumes {volumes}, services {services}{details}"),
        _ => format!(
            "finished an earlier restore of the backup of {taken}: volumes {volumes}, services {services}{details}\n\
             another `fatewire restore` would replace them all"
        ),
    })
}

/// The origin of the unfinished restore that takes the same from the backup `id`, or else a new one.
fn origin(id: u32, only: Option<&Selection>, before: &BTreeMap<RackId, Inventory>) -> anyhow::Result<String> {
    let mark = only.map(Selection::mark);
    let is_same = |record: &&Record| record.origin.split('.').nth(2) == mark.as_deref();
    let begun = Vec::from_iter(before.values().flat_map(|rack| unfinished(rack, id)));
    // The repeat of that restore would replace the volumes that this one puts in place.
    ensure!(
        only.is_none() || begun.iter().all(|it| is_same(it) || it.is_filling),
        "another restore of this backup is unfinished; repeat that first, with --no-start to give up its services"
    );
    let end = mark.as_ref().map(|it| format!(".{it}")).unwrap_or_default();
    let new = || format!("{}{:08x}{end}", origin_of(id), rand::random::<u32>());
    Ok(begun.into_iter().find(is_same).map_or_else(new, |it| it.origin.clone()))
}

/// The restores of the backup `id` that have left something to do in this rack.
pub(super) fn unfinished(rack: &Inventory, id: u32) -> impl Iterator<Item = &Record> {
    let running: Services = rack.services.iter().map(key).collect();
    let records = rack.restores.iter().filter(move |it| it.origin.starts_with(&origin_of(id)));
    records.filter(move |it| !it.has_ended || !it.services.is_subset(&running))
}

/// The backup's services that go into `rack`.
fn saved_in(rack: RackId, racks: &[SavedRack]) -> impl Iterator<Item = &SavedService> {
    racks.iter().filter(move |it| it.rack == rack).flat_map(|it| &it.inventory.services)
}

/// See [`Restore::callers`].
fn callers(racks: &[SavedRack]) -> BTreeMap<(String, u32), BTreeSet<String>> {
    let mut callers = BTreeMap::<_, BTreeSet<_>>::new();
    for SavedRack { inventory, .. } in racks {
        let ran_as_caller = |it: &&SavedService| !it.launch.follows_tenant || !inventory.users.contains_key(&it.tenant);
        for SavedService { tenant, origin: (host, caller), .. } in inventory.services.iter().filter(ran_as_caller) {
            callers.entry((host.clone(), caller.uid)).or_default().insert(tenant.clone());
        }
    }
    callers
}

/// Keeps the `saved` users from joining tenants that the operator has kept apart. A tenant whose user is another's by now keeps
/// its `present` one.
fn fit_users(saved: &mut BTreeMap<String, String>, present: &BTreeMap<String, String>) -> anyhow::Result<()> {
    loop {
        let stays = |(other, _): &(&String, &String)| !saved.contains_key(*other);
        let clash =
            saved.iter().filter(|(tenant, user)| *user != "root" && present.get(*tenant) != Some(user)).find_map(
                |(tenant, user)| Some((tenant.clone(), present.iter().filter(stays).find(|(_, its)| *its == user)?)),
            );
        let Some((tenant, (other, user))) = clash else { return Ok(()) };
        ensure!(
            present.contains_key(&tenant),
            "the backup gives tenant {tenant} the user {user}, which tenant {other} has here, and each could read the other's \
             credentials; name one with `fatewire tenant user {tenant} USER`"
        );
        saved.remove(&tenant);
    }
}

/// Fails if another restore has replaced one of the volumes that this one, of this `origin`, has put in place.
fn check_in_place(racks: &[SavedRack], origin: &str, now: &[RegionStatus]) -> anyhow::Result<()> {
    let is_others = |it: &&RegionStatus| it.origin.as_deref().is_some_and(|it| it != origin && super::is_restore(it));
    let others: BTreeSet<_> = now.iter().filter(is_others).map(|it| (it.rack, &it.tenant, &it.name)).collect();
    for SavedRack { rack, inventory, .. } in racks {
        for (NewRegion { name, .. }, _) in &inventory.volumes {
            let is_replaced = others.contains(&(*rack, &name.tenant, &name.name));
            ensure!(!is_replaced, "another restore has replaced {} meanwhile; see `fatewire volume list`", title(name));
        }
    }
    Ok(())
}

/// The name of the task by which other restores see that the working volumes of `run` are still needed.
fn holder_of(run: &str) -> String {
    format!("restore-{}", run.trim_end_matches('.'))
}

/// The racks that the backup's go into.
fn targets(racks: &[SavedRack]) -> BTreeSet<RackId> {
    racks.iter().map(|it| it.rack).collect()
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

    fn is_done(&self, rack: RackId, volume: &RegionName) -> bool {
        self.namesake(rack, volume).is_some_and(|it| it.origin.as_ref() == Some(&self.origin))
    }

    /// The record that an earlier command of this restore has left in `rack`.
    fn record(&self, rack: RackId) -> Option<&Record> {
        self.before[&rack].restores.iter().find(|it| it.origin == self.origin)
    }

    fn write(&mut self, rack: RackId, record: Record) -> anyhow::Result<()> {
        self.session.commit(rack, Command::PutBack { volumes: Vec::new(), record })
    }

    /// Records that the racks are about to get volumes and these `services`, unless only the services of a repeat are left.
    fn begin(&mut self, racks: &[SavedRack], services: BTreeMap<RackId, Services>) -> anyhow::Result<()> {
        for (rack, services) in services {
            let mut volumes = racks.iter().filter(|it| it.rack == rack).flat_map(|it| &it.inventory.volumes);
            if self.record(rack).is_none() || volumes.any(|(it, _)| !self.is_done(rack, &it.name)) {
                self.write(rack, Record { origin: self.origin.clone(), services, has_ended: false, is_filling: true })?;
            }
        }
        Ok(())
    }

    /// Takes back what [`Self::begin`] has recorded, so that `backup` can mend a damaged backup.
    fn withdraw(&mut self, racks: &[SavedRack]) {
        for rack in targets(racks) {
            let record = self.record(rack).cloned().unwrap_or_else(|| Record::finished(self.origin.clone()));
            // A record that stays only keeps the backup safe.
            let _ = self.write(rack, record);
        }
    }

    /// A restore of the whole backup `id` takes the place of the unfinished ones of its parts.
    fn supersede(&mut self, id: u32) -> anyhow::Result<()> {
        let all = self.before.iter().flat_map(|(rack, it)| unfinished(it, id).map(|it| (*rack, it.origin.clone())));
        let others = Vec::from_iter(all.filter(|(_, origin)| !self.is_partial && *origin != self.origin));
        others.into_iter().try_for_each(|(rack, origin)| self.write(rack, Record::finished(origin)))
    }

    /// Keeps the services of the tenants whose user the backup does not know from running as their callers.
    fn doubt_users(&mut self, racks: &[SavedRack]) -> anyhow::Result<()> {
        let tenants: BTreeSet<_> = racks.iter().flat_map(|it| it.inventory.userless()).collect();
        // Before a repeat, the operator may have said that a tenant has no user.
        let is_first = targets(racks).into_iter().all(|rack| self.record(rack).is_none_or(|it| it.is_filling));
        for rack in self.session.racks.clone().into_iter().filter(|_| is_first && !tenants.is_empty()) {
            self.session.commit(rack, Command::DoubtUsers(tenants.clone()))?;
        }
        Ok(())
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
                let Some(namesake) = self.namesake(*rack, name).filter(|_| !self.is_done(*rack, name)) else {
                    continue;
                };
                let is_volume = self.before[rack].volumes.iter().any(|(it, _)| it.name == *name);
                ensure!(is_volume, "a region has the name of {}; delete it first", title(name));
                ensure!(
                    namesake.tasks == 0,
                    "{} is in use, so it cannot be set aside; stop its tasks first",
                    title(name)
                );
            }
        }
        Ok(())
    }

    /// Checks one rack's share of the backup, and fits its classes and its services' environments to this cluster.
    fn prepare(&mut self, SavedRack { rack, inventory, contents, .. }: &mut SavedRack) -> anyhow::Result<()> {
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
        fit_users(&mut inventory.users, &self.before[rack].users)?;
        let Answer::Rules(rules) = self.session.client.query_majority(*rack, Query::Rules)? else {
            bail!("the controller gave an unexpected answer");
        };
        let mut others = rules.spec;
        if self.is_partial {
            std::mem::swap(&mut inventory.spec, &mut others);
        }
        for (name, class) in others.classes {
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

    /// Repeats the backup's revocations in every rack, also with `--rack`.
    fn revoke(&mut self, global: &Global, racks: &[SavedRack]) -> anyhow::Result<()> {
        let all_racks = Session::open_to_all_racks(&Global { rack: None, ..global.clone() })?.racks;
        let present =
            all_racks.iter().map(|rack| revocations(&mut self.session, *rack)).collect::<anyhow::Result<Vec<_>>>()?;
        let saved = Vec::from_iter(racks.iter().map(|it| it.inventory.generations.clone()));
        let latest = |all: &[_], tenant| all.iter().map(|it| generation_in(it, tenant)).max().unwrap_or(0);
        // That of every tenant comes last, or an interrupted command would hide the others from its repeat.
        let tenants: BTreeSet<_> =
            saved.iter().chain(&present).flat_map(BTreeMap::keys).map(|it| (it == EVERY_TENANT, it)).collect();
        for (_, tenant) in tenants {
            let (mut generation, own) = (latest(&saved, tenant), latest(&present, tenant));
            // A new log counts from zero, so the key that it has revoked may be the backup's.
            if 0 < own && own < generation {
                generation = next_generation(generation, rand::random());
                let whose = if tenant == EVERY_TENANT { "every tenant".to_owned() } else { format!("tenant {tenant}") };
                complain(&format!(
                    "{whose} needs new credentials, since both the backup and the cluster have revoked some"
                ));
            }
            for rack in all_racks.iter().filter(|_| generation > 0) {
                self.session.commit(*rack, Command::Revoke { tenant: tenant.clone(), generation })?;
            }
        }
        Ok(())
    }

    /// Gives the services of another cluster this one's generation of credentials, unless a revocation had ended theirs.
    fn adopt_generations(&self, SavedRack { rack, inventory, .. }: &mut SavedRack) {
        for SavedService { tenant, launch, .. } in &mut inventory.services {
            let was_current = launch.generation == generation_in(&inventory.generations, tenant);
            launch.generation =
                if was_current { generation_in(&self.before[rack].generations, tenant) } else { Generation::MAX };
        }
    }

    /// A folder of the service's on which this host has a volume of another cluster.
    fn foreign_mount(&self, service: &SavedService) -> Option<PathBuf> {
        let Workload::Run(_, program) = &service.launch.workload else { return None };
        let is_foreign = |device| {
            is_volume(device) && matches!(fatewire_mount::volume_on(&self.session.config.folder, device), Ok(None))
        };
        let mut folders = program.folders.iter().flatten().map(|it| PathBuf::from(&it.0));
        folders.find(|it| uses_unnamed_mount(service) && device_number(it).is_ok_and(is_foreign))
    }

    fn put_classes_and_users(&mut self, rack: RackId, saved: &Inventory) -> anyhow::Result<()> {
        // Another of the backup's racks may have added classes by now.
        let classes = inventory(&mut self.session, rack)?.spec.classes.into_iter().chain(saved.spec.classes.clone());
        let spec = Spec { classes: classes.collect(), ..saved.spec.clone() };
        self.session.commit(rack, Command::ApplySpec { spec, dry_run: false })?;
        let mut users = saved.users.clone().into_iter();
        users.try_for_each(|(tenant, user)| self.session.commit(rack, Command::SetUser { tenant, user: Some(user) }))
    }

    fn put_quotas(&mut self, rack: RackId, saved: &Inventory) -> anyhow::Result<()> {
        for (tenant, Quota { memory, storage, tasks, regions, local, bandwidth }) in saved.quotas.clone() {
            let [memory, storage, tasks, regions, local, bandwidth] =
                [memory, storage, tasks, regions, local, bandwidth].map(Some);
            let change = QuotaChange { memory, storage, tasks, regions, local, bandwidth };
            self.session.commit(rack, Command::ChangeQuota { tenant, change })?;
        }
        Ok(())
    }

    /// Gives a rack that the backup does not have the classes, users and quotas of `saved` that it lacks.
    fn share_policy(&mut self, rack: RackId, mut saved: Inventory) -> anyhow::Result<()> {
        let own = inventory(&mut self.session, rack)?;
        if own.spec != fatewire_spec::builtin() {
            saved.spec.classes.extend(own.spec.classes);
            saved.spec.default = own.spec.default;
        }
        fit_users(&mut saved.users, &own.users)?;
        saved.users.retain(|tenant, _| !own.unsure_users.iter().any(|unsure| unsure.contains(tenant)));
        saved.users.extend(own.users);
        saved.quotas.extend(own.quotas);
        self.put_quotas(rack, &saved)?;
        self.put_classes_and_users(rack, &saved)
    }

    /// The backup's services that `rack` lacked, except those that an unfinished command has started and that have ended since.
    fn missing<'a>(&self, rack: RackId, racks: &'a [SavedRack]) -> Vec<&'a SavedService> {
        let running: Services = self.before[&rack].services.iter().map(key).collect();
        let is_left = |service| self.record(rack).is_none_or(|it| it.services.contains(&service));
        saved_in(rack, racks).filter(|it| !running.contains(&key(it)) && is_left(key(it))).collect()
    }

    /// Fills every volume that is not done, and only then puts any in place. What is left under a working name is deleted.
    fn put_volumes(&mut self, racks: &[SavedRack]) -> anyhow::Result<()> {
        let (targets, run) = (targets(racks), format!("{:08x}.", rand::random::<u32>()));
        targets.iter().try_for_each(|rack| self.clear_leftovers(*rack))?;
        let has_work =
            |it: &&SavedRack| it.inventory.volumes.iter().any(|(volume, _)| !self.is_done(it.rack, &volume.name));
        let open = |rack| {
            let options = Options {
                tenant: Some(TENANT.into()),
                rack: Some(rack),
                name: Some(holder_of(&run)),
                ..Options::default()
            };
            Task::open_in(&self.session.config, &options)
                .with_context(|| format!("cannot restore the volumes of rack {rack}"))
        };
        let filled: BTreeSet<_> = racks.iter().filter(has_work).map(|it| it.rack).collect();
        let holders = filled.into_iter().map(open).collect::<anyhow::Result<Vec<_>>>()?;
        let outcome = self.stage(racks, &run).and_then(|mut staged| {
            targets.iter().try_for_each(|&rack| {
                let services = self.missing(rack, racks).into_iter().map(key).collect();
                self.put_back(rack, staged.remove(&rack).unwrap_or_default(), services, false)
                    .with_context(|| format!("cannot put the volumes of rack {rack} in place"))
            })
        });
        for rack in targets.into_iter().filter(|_| outcome.is_err()) {
            // The next restore deletes what this cannot.
            let _ = clear(&mut self.session, rack, |name| name.starts_with(STAGED) && name.contains(&run));
        }
        holders.into_iter().for_each(|it| drop(it.close(0)));
        outcome
    }

    /// How the working names in `rack` begin.
    fn prefix(&self, rack: RackId) -> String {
        staged_in(self.before[&rack].log.as_ref().map(|(era, _)| era.id).unwrap_or_default())
    }

    /// Deletes the working volumes of the restores that were interrupted, which are those that have no task.
    fn clear_leftovers(&mut self, rack: RackId) -> anyhow::Result<()> {
        let run_of = |name: &str| name.rsplit_once('.').map(|(run, _)| run.to_owned());
        let working = || self.present.iter().filter(|it| it.rack == rack && it.tenant == TENANT);
        let tasks = self.session.current(rack, true)?.tasks.into_iter();
        let holders =
            Vec::from_iter(tasks.filter(|it| it.tenant == TENANT && it.state == TaskHealth::Running).map(|it| it.name));
        let is_held = |name: &str| name.rsplit('.').nth(1).is_some_and(|run| holders.contains(&holder_of(run)));
        let busy: BTreeSet<_> =
            working().filter(|it| it.tasks > 0 || is_held(&it.name)).map(|it| run_of(&it.name)).collect();
        let is_left = |name: &str| {
            [STAGED, STAGED_EARLIER].iter().any(|it| name.starts_with(it)) && !busy.contains(&run_of(name))
        };
        let left: BTreeSet<_> = working().map(|it| &*it.name).filter(|it| is_left(it)).collect();
        if left.iter().any(|it| it.starts_with(STAGED) && !it.starts_with(&self.prefix(rack))) {
            complain(
                "what a restore wrote before the controller's cold start stays on the disks; see `fatewire volume prune`",
            );
        }
        clear(&mut self.session, rack, |name| left.contains(name))
    }

    fn stage(&mut self, racks: &[SavedRack], run: &str) -> anyhow::Result<BTreeMap<RackId, Vec<Staged>>> {
        let mut staged = BTreeMap::<_, Vec<_>>::new();
        for &SavedRack { rack, ref inventory, ref contents, .. } in racks {
            let mut kin = Kin::default();
            for (&(ref volume, is_read_only), chunks) in inventory.volumes.iter().zip(contents) {
                if self.is_done(rack, &volume.name) {
                    continue;
                }
                let staged = staged.entry(rack).or_default();
                let working_name = format!("{}{run}{}", self.prefix(rack), staged.len());
                let filled = Filled { working_name: working_name.clone(), volume, chunks };
                self.fill(rack, &filled, kin.nearest(volume, chunks))
                    .with_context(|| format!("cannot restore {}", title(&volume.name)))?;
                kin.add(filled);
                staged.push(Staged { working_name, name: volume.name.clone(), is_read_only });
            }
        }
        Ok(staged)
    }

    /// Makes a working volume, as a clone of `base` if that one's blades have room.
    fn fill(&mut self, rack: RackId, new: &Filled<'_>, base: Option<&Filled<'_>>) -> anyhow::Result<()> {
        let (name, blank) = (&new.working_name, Chunks::new());
        let clone = |base: &Filled<'_>| NewCut {
            source: working(&base.working_name),
            name: name.clone(),
            is_read_only: false,
            nonce: rand::random(),
            recipient: None,
            ignores_journal: false,
        };
        match base.map(|it| (it, self.session.commit_patiently(rack, &Command::Cut(clone(it))))) {
            Some((base, Ok(_))) => {
                if pages::load(&self.session.config, (rack, name), &self.archive, base.chunks, new.chunks).is_ok() {
                    return Ok(());
                }
                // Its disks may have filled. Any other fault shows again below.
                clear(&mut self.session, rack, |it| it == name)?;
            }
            Some((_, Err(error))) if !matches!(error.downcast_ref(), Some(Refusal::Full(_))) => return Err(error),
            _ => {}
        }
        self.session.commit(rack, Command::Create(NewRegion { name: working(name), ..new.volume.clone() }))?;
        pages::load(&self.session.config, (rack, name), &self.archive, &blank, new.chunks)
    }

    /// Puts `volumes` in place, and records which `services` are left and whether the command has ended.
    fn put_back(
        &mut self,
        rack: RackId,
        volumes: Vec<Staged>,
        services: Services,
        has_ended: bool,
    ) -> anyhow::Result<()> {
        let record = Record { origin: self.origin.clone(), services, has_ended, is_filling: false };
        self.session.commit(rack, Command::PutBack { volumes, record })
    }

    /// Starts the services and sets the quotas. Returns whether every service has started.
    fn finish(&mut self, global: &Global, racks: &[SavedRack]) -> anyhow::Result<bool> {
        let (mut unstarted, mut services, mut lacks_mount) =
            (BTreeMap::<_, Services>::new(), Vec::new(), self.omits_mount);
        for rack in targets(racks) {
            let missing = self.missing(rack, racks);
            unstarted.insert(rack, missing.iter().copied().map(key).collect());
            services.extend(missing.into_iter().map(|it| (rack, it)));
        }
        let (mut is_finished, mut is_in_doubt) = (true, false);
        services.sort_by_key(|(_, it)| !is_mount(it));
        for (rack, service) in services {
            let lacking = racks.iter().flat_map(|it| &it.gaps).find_map(|it| it.lacking_for(service));
            let start = if lacks_mount && uses_unnamed_mount(service) {
                Start::Refused(anyhow!("it may work on a mount that has not started"))
            } else if uses_unnamed_mount(service) && self.has_several_hosts(rack)? {
                Start::Refused(anyhow!(
                    "the backup does not say on which host it used its mounts; detach it again there"
                ))
            } else if let Some(folder) = self.foreign_mount(service) {
                Start::Refused(anyhow!("it works on {folder:?}, where another cluster has a volume mounted"))
            } else if let Some(volume) = lacking {
                Start::Refused(anyhow!("the backup lacks its volume {volume}; put one in place, and start it yourself"))
            } else {
                self.start(global, rack, service)?
            };
            if let Start::Refused(why) | Start::Doubtful(why) = &start {
                complain(&format!("cannot start task {}: {why:#}", service.name));
                lacks_mount |= is_mount(service);
                is_finished = false;
                is_in_doubt |= matches!(start, Start::Doubtful(_));
            }
            if let (Start::Done | Start::Doubtful(_), Some(left)) = (start, unstarted.get_mut(&rack)) {
                left.remove(&key(service));
            }
        }
        // These come late, because a tenant may have held more than its quota.
        racks.iter().try_for_each(|saved| self.put_quotas(saved.rack, &saved.inventory))?;
        for rack in self
            .session
            .racks
            .clone()
            .into_iter()
            .filter(|it| !self.is_partial && !unstarted.contains_key(it))
            .collect::<Vec<_>>()
        {
            if let Some(Err(why)) = racks.first().map(|first| self.share_policy(rack, first.inventory.clone())) {
                complain(&format!("rack {rack} lacks some of the backup's policy: {why:#}; see `fatewire fate apply`"));
            }
        }
        // A service in doubt is in no record, so only this keeps the repeat from beginning anew.
        for (rack, failed) in unstarted.into_iter().filter(|_| !is_in_doubt) {
            self.put_back(rack, Vec::new(), failed, true)?;
        }
        Ok(is_finished)
    }

    fn has_several_hosts(&mut self, rack: RackId) -> anyhow::Result<bool> {
        let parts = self.session.current(rack, Listing::PARTS)?.parts;
        Ok(BTreeSet::from_iter(parts.iter().filter(|it| it.kind == PartKind::Processor).map(|it| &it.host)).len() > 1)
    }

    /// Starts a service as if its user had detached it on its old host, or on this one if the cluster has no such host. The
    /// same command takes it out of the rack's record.
    fn start(&mut self, global: &Global, rack: RackId, saved: &SavedService) -> anyhow::Result<Start> {
        let SavedService { name, tenant, launch, origin: (host, caller), volumes } = saved.clone();
        let is_known = self.session.config.parts.iter().any(|it| it.host == host)
            || self.session.status(Listing::PARTS)?.parts.iter().any(|it| it.host == host);
        let parts = self.session.current(rack, Listing::PARTS)?.parts.into_iter();
        let usable = parts.filter(|it| it.kind == PartKind::Processor && it.state == PartHealth::Live && !it.drained);
        let is_local = |name: &str| self.session.config.local_processors(rack).any(|it| it.name == name);
        let via = usable.filter(|it| is_known || is_local(&it.name)).max_by_key(|it| it.host == host);
        let Some(via) = via.map(|it| it.name) else {
            return Ok(Start::Refused(anyhow!("this host has no processor blade that takes tasks")));
        };
        let neighbours = self.callers.get(&(host.clone(), caller.uid)).cloned().unwrap_or_default();
        let past = Past { host: is_known.then_some(host), volumes, restore: Some(self.origin.clone()), neighbours };
        let class = match &launch.workload {
            Workload::Run(membership, _) | Workload::Mount(membership, _) => membership.class.clone(),
            Workload::OldCommandLine(_) => None,
        };
        let global = Global { tenant: Some(tenant.clone()), ..global.clone() };
        let service = Box::new(NewService { name: Some(name), tenant, class, launch, ..NewService::default() });
        let (command, began) = (Command::RestoreService { via, caller, service, past }, Instant::now());
        let placed = loop {
            match self.session.client.propose(rack, command.clone()) {
                Err(Refusal::Busy(_)) if began.elapsed() < MOUNT_TIMEOUT => {}
                Ok(Reply::Placed(placed)) => break placed,
                // It has been started or stopped since this command began.
                Err(Refusal::Stale(_)) => return Ok(Start::Done),
                Err(refusal) if !matches!(refusal, Refusal::NoMajority(_)) => {
                    return Ok(Start::Refused(refusal.into()));
                }
                outcome => bail!("the controller gave an unexpected answer: {:?}", outcome?),
            }
        };
        Ok(match await_first_attempt(&global, placed) {
            Ok(Ok(_)) => Start::Done,
            Ok(Err(status)) => {
                // Once the rack has heard of it too, the service is back in the record.
                let is_placed = |now: Inventory| now.services.iter().any(|it| key(it) == key(saved));
                let look = || anyhow::Ok(is_placed(inventory(&mut self.session, rack)?).then(String::new));
                ready::wait(END_TIMEOUT, look)?;
                Start::Refused(anyhow!("it exited with {status}"))
            }
            Err(why) => Start::Doubtful(why),
        })
    }
}
