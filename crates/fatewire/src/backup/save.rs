//! `fatewire backup`.

use super::archive::{Archive, Manifest, SavedRack, hash};
use super::restore::unfinished;
use super::{TENANT, clear, cluster, inventory, operator, origin_of, pages, title, working};
use crate::cli::Global;
use crate::operate::Session;
use crate::operate::snapshots::{cut, transfer};
use crate::units::show_size;
use anyhow::{Context, bail, ensure};
use fatewire_control_state::query::{Answer, Query};
use fatewire_net::Keyring;
use fatewire_wire::RackId;
use fatewire_wire::command::{Command, RegionName};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

/// Save the running cluster's classes, tenants, services and volumes
///
/// Each volume is saved as of one moment. Into a used folder it writes only what has changed, and the earlier backup stays
/// whole until the new one is.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire backup /srv/backups/rack")]
pub struct Args {
    /// A new or empty folder, or that of an earlier backup
    folder: PathBuf,
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let mut session = operator(global, "backup")?;
    let mut racks = session
        .racks
        .clone()
        .into_iter()
        .map(|rack| describe(&mut session, rack))
        .collect::<anyhow::Result<Vec<_>>>()?;
    let archive = Archive::create(&args.folder)?;
    let cluster = cluster(&session);
    let earlier = archive.manifest().context(
        "the folder's backup stays as it is, since it cannot be read; try again, name a new folder, or delete its manifest to give it up",
    )?;
    if let Some(earlier) = &earlier {
        check_replaceable(&mut session, &archive.path, earlier, &racks)?;
    }
    archive.keep_only(earlier.as_ref())?;
    save_keys(&session, &archive, &racks)?;
    let unix_seconds = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();

    let interruption = Interruption::catch()?;
    // The next backup into this folder deletes the snapshots that a killed one has left.
    let prefix = format!("{}.", hex::encode(&hash(archive.path.as_os_str().as_encoded_bytes())[..4]));
    let mut written = 0;
    for saved in &mut racks {
        clear(&mut session, saved.rack, |name| name.starts_with(&prefix))?;
        let copied = save_volumes(
            &mut session,
            &archive,
            saved,
            &format!("{prefix}{:08x}", rand::random::<u32>()),
            &interruption,
        );
        let cleared = clear(&mut session, saved.rack, |name| name.starts_with(&prefix));
        written += copied?;
        cleared?;
    }
    let volumes: usize = racks.iter().map(|it| it.contents.len()).sum();
    let services: usize = racks.iter().map(|it| it.inventory.services.len()).sum();
    archive.commit(&Manifest { id: rand::random(), unix_seconds, racks, cluster })?;
    let result = serde_json::json!({ "folder": archive.path.to_string_lossy(), "volumes": volumes, "services": services, "written_bytes": written });
    global.print(&result, || {
        format!("saved to {:?}: volumes {volumes}, services {services}, new data {}", archive.path, show_size(written))
    })
}

/// Turns the first SIGINT or SIGTERM into an error, so that the snapshots are deleted. They take their tenants' room.
struct Interruption(Arc<AtomicBool>);

impl Interruption {
    fn catch() -> std::io::Result<Self> {
        let has_come = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, has_come.clone())?;
            signal_hook::flag::register(signal, has_come.clone())?;
        }
        Ok(Self(has_come))
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!(!self.0.load(Ordering::Relaxed), "the backup was interrupted");
        Ok(())
    }
}

/// Fails if the `earlier` backup may have something that these `racks` have lost, and not given up.
fn check_replaceable(
    session: &mut Session,
    path: &Path,
    earlier: &Manifest,
    racks: &[SavedRack],
) -> anyhow::Result<()> {
    ensure!(earlier.cluster == cluster(session), "{path:?} has another cluster's backup; name a new or empty folder");
    for SavedRack { rack, inventory: old, .. } in &earlier.racks {
        let Some(SavedRack { inventory: now, .. }) = racks.iter().find(|it| it.rack == *rack) else {
            bail!("{path:?} has a backup of rack {rack}, which this one would erase; name a new or empty folder");
        };
        ensure!(
            unfinished(now).is_none_or(|origin| !origin.starts_with(&origin_of(earlier.id))),
            "{path:?} has a backup whose restore is unfinished; repeat that first, or name a new or empty folder"
        );
        let follows_on = match now.follows_on(old) {
            None if has_begun_since(session, *rack, earlier.unix_seconds)? => Some(false),
            known => known,
        };
        let saved = || old.volumes.iter().map(|(it, _)| &it.name);
        let is_kept = match follows_on {
            Some(true) => true,
            _ if old.volumes.is_empty() => old
                .services
                .iter()
                .all(|old| now.services.iter().any(|it| (&it.tenant, &it.name) == (&old.tenant, &old.name))),
            Some(false) => {
                let volumes = session.current(*rack, false)?.volumes.into_iter();
                let restored =
                    volumes.filter(|it| it.origin.as_ref().is_some_and(|it| it.starts_with(&origin_of(earlier.id))));
                let restored: BTreeSet<_> =
                    restored.map(|it| RegionName { tenant: it.tenant, name: it.name }).collect();
                saved().all(|name| restored.contains(name))
            }
            None => saved().any(|name| now.volumes.iter().any(|(it, _)| it.name == *name)),
        };
        ensure!(
            is_kept,
            "{path:?} has a backup that rack {rack} knows nothing of, as when its log has been lost or has gone back; \
             restore that first, or name a new or empty folder"
        );
    }
    Ok(())
}

/// Whether the rack's history shows that its log was begun after this time.
fn has_begun_since(session: &mut Session, rack: RackId, unix_seconds: u64) -> anyhow::Result<bool> {
    let Answer::Events(events) = session.client.query_majority(rack, Query::Events { after: 0 })? else {
        bail!("the controller gave an unexpected answer");
    };
    Ok(events.first().is_some_and(|it| it.seq == 1 && Duration::from_nanos(it.unix_ns).as_secs() > unix_seconds))
}

fn describe(session: &mut Session, rack: RackId) -> anyhow::Result<SavedRack> {
    let mut inventory = inventory(session, rack)?;
    inventory.volumes.retain(|(volume, _)| volume.name.tenant != TENANT);
    ensure!(
        inventory.volumes.is_empty() || session.config.local_processors(rack).next().is_some(),
        "this host has no processor blade in rack {rack} to read its volumes; save each rack with --rack, on one of its hosts"
    );
    Ok(SavedRack { rack, inventory, contents: Vec::new() })
}

/// Copies this host's keys, and checks that they open every service's environment.
fn save_keys(session: &Session, archive: &Archive, racks: &[SavedRack]) -> anyhow::Result<()> {
    let keyring = Keyring::open(&session.config.folder.environment_keys(), &session.config.authority()?)?;
    for service in racks.iter().flat_map(|it| &it.inventory.services) {
        keyring
            .unseal(&service.tenant, &service.launch)
            .with_context(|| format!("cannot save task {}", service.name))?;
    }
    Ok(keyring.copy_to(&archive.keys())?)
}

/// Returns the number of bytes written. The snapshots are all taken first, so that their moments are close.
fn save_volumes(
    session: &mut Session,
    archive: &Archive,
    saved: &mut SavedRack,
    prefix: &str,
    interruption: &Interruption,
) -> anyhow::Result<u64> {
    let failure = |name: &RegionName| format!("cannot save {}", title(name));
    let mut snapshots = Vec::new();
    for (nth, volume) in std::mem::take(&mut saved.inventory.volumes).into_iter().enumerate() {
        interruption.check()?;
        let (name, snapshot) = (&volume.0.name, working(format!("{prefix}.{nth}")));
        match cut(session, saved.rack, transfer(name.clone(), snapshot.clone(), true)) {
            Ok(()) => snapshots.push((volume, snapshot)),
            Err(_) if was_deleted(session, saved, name) => {}
            Err(error) => return Err(error.context(failure(name))),
        }
    }
    // A volume may have grown since the inventory.
    let taken = session.current(saved.rack, false)?.volumes;
    let mut written = 0;
    for ((mut volume, is_read_only), snapshot) in snapshots {
        let status = taken.iter().find(|it| it.tenant == TENANT && it.name == snapshot.name);
        volume.bytes = status.context("one of this backup's snapshots has been deleted")?.bytes;
        let (chunks, bytes) =
            pages::save(&session.config, (saved.rack, &snapshot.name), archive, || interruption.check())
                .with_context(|| failure(&volume.name))?;
        session.commit(saved.rack, Command::Delete { name: snapshot, durable: true })?;
        saved.inventory.volumes.push((volume, is_read_only));
        saved.contents.push(chunks);
        written += bytes;
    }
    Ok(written)
}

/// Whether a volume is known to have been deleted since the inventory of `saved`, and not to have been forgotten.
fn was_deleted(session: &mut Session, saved: &SavedRack, name: &RegionName) -> bool {
    inventory(session, saved.rack).is_ok_and(|now| {
        now.follows_on(&saved.inventory) == Some(true) && now.volumes.iter().all(|(it, _)| it.name != *name)
    })
}
