//! `fatewire backup`.

use super::archive::{Archive, Manifest, SavedRack, hash};
use super::restore::unfinished;
use super::{TENANT, clear, cluster, inventory, operator, origin_of, volumes};
use crate::cli::{Global, complain};
use crate::operate::Session;
use crate::units::show_size;
use anyhow::{Context, bail, ensure};
use fatewire_control_state::query::{Answer, Query};
use fatewire_net::Keyring;
use fatewire_wire::RackId;
use fatewire_wire::command::RegionName;
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// Save the running cluster's classes, tenants, services and volumes
///
/// A tenant's volumes are saved as of one moment. Into a used folder it writes only what has changed, and the earlier backup
/// stays whole until the new one is. If a volume cannot be saved, it saves the rest, names that one, and fails.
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
    check_outside(&session, &args.folder)?;
    let archive = Archive::create(&args.folder)?;
    // A restore may have begun and been interrupted before the folder was locked.
    for saved in &mut racks {
        saved.inventory.restores = inventory(&mut session, saved.rack)?.restores;
    }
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

    // Earlier releases left their snapshots behind if they were killed.
    let prefix = format!("{}.", hex::encode(&hash(archive.path.as_os_str().as_encoded_bytes())[..4]));
    let mut written = 0;
    for saved in &mut racks {
        saved.inventory.restores.clear();
        clear(&mut session, saved.rack, |name| name.starts_with(&prefix))?;
        written += volumes::save(&mut session, &archive, saved, earlier.as_ref())?;
    }
    let volumes: usize = racks.iter().map(|it| it.contents.len()).sum();
    let services: usize = racks.iter().map(|it| it.inventory.services.len()).sum();
    let manifest = Manifest { id: rand::random(), unix_seconds, racks, cluster };
    archive.commit(&manifest)?;
    let gaps: Vec<_> = manifest.racks.iter().flat_map(|it| &it.gaps).collect();
    let unsaved: Vec<_> = gaps.iter().flat_map(|it| &it.unsaved).map(|(name, _)| name).collect();
    let result = serde_json::json!({
        "folder": archive.path.to_string_lossy(), "volumes": volumes, "services": services, "written_bytes": written,
        "unsaved": unsaved
    });
    global.print(&result, || {
        format!("saved to {:?}: volumes {volumes}, services {services}, new data {}", archive.path, show_size(written))
    })?;
    gaps.iter().flat_map(|it| it.lines()).for_each(|line| complain(&line));
    ensure!(gaps.is_empty(), "the backup is incomplete; mend or delete the volumes that are named, and repeat it");
    Ok(())
}

/// Fails if `folder` is on a volume that the backup would save, since it would then hold itself and be lost with the rack.
fn check_outside(session: &Session, folder: &Path) -> anyhow::Result<()> {
    let absolute = std::path::absolute(folder)?;
    let real = absolute.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    if fatewire_files::volumes_around(&real)?.is_empty() {
        return Ok(());
    }
    let volume = fatewire_mount::volume_on(&session.config.folder, real.metadata()?.dev())
        .with_context(|| format!("{folder:?} is on a volume, and only root can tell whether this backup saves that"))?;
    match volume {
        Some((rack, name)) if session.racks.contains(&rack) => bail!(
            "{folder:?} is on {}, so the backup would hold itself, and be lost with the rack; name a folder elsewhere",
            super::title(&name)
        ),
        _ => Ok(()),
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
    for SavedRack { inventory: now, .. } in racks {
        ensure!(
            unfinished(now, earlier.id).next().is_none(),
            "{path:?} has a backup whose restore is unfinished; repeat that first, name a new or empty folder, or delete its \
             manifest to give it up"
        );
    }
    for SavedRack { rack, inventory: old, .. } in &earlier.racks {
        let Some(SavedRack { inventory: now, .. }) = racks.iter().find(|it| it.rack == *rack) else {
            bail!("{path:?} has a backup of rack {rack}, which this one would erase; name a new or empty folder");
        };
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
    Ok(SavedRack { rack, inventory, contents: Vec::new(), gaps: Vec::new() })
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
