//! Saves a rack's volumes, one tenant after another.
//!
//! One cut takes snapshots of all of a tenant's volumes. They belong to a task that this process keeps open, so the rack
//! deletes them however the process ends.

use super::archive::{Archive, Chunks, Manifest, SavedRack};
use super::gap::{Gap, later};
use super::{TENANT, inventory, pages, title, working};
use crate::operate::Session;
use crate::operate::snapshots::holds_database;
use anyhow::{Context, ensure};
use fatewire_client::{Options, Task};
use fatewire_control_state::inventory::Inventory;
use fatewire_wire::class::Spec;
use fatewire_wire::command::{Command, NewRegion, Refusal, RegionName, Reply};
use fatewire_wire::cut::NewCut;
use fatewire_wire::era::JOURNAL_UNKNOWN;
use fatewire_wire::{RackId, TaskId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// How long a tenant's cut is ordered again, while deletions keep cancelling it.
const CANCELLED_MAX: Duration = Duration::from_secs(90);

/// How to create a volume, and whether it is a snapshot.
type Volume = (NewRegion, bool);

/// What is saved of one tenant.
#[derive(Default)]
struct Share {
    volumes: Vec<(Volume, Chunks)>,
    unsaved: BTreeMap<RegionName, String>,
    /// The volumes that a seal has left in doubt, each with the reason why it is unsaved if it turns out to be a database.
    suspects: BTreeMap<RegionName, String>,
    /// The bytes that the archive lacked.
    written: u64,
}

/// Fills in the volumes of `saved`, and returns the number of bytes written.
pub fn save(
    session: &mut Session,
    archive: &Archive,
    saved: &mut SavedRack,
    earlier: Option<&Manifest>,
) -> anyhow::Result<u64> {
    let listed = std::mem::take(&mut saved.inventory.volumes);
    let mut written = 0;
    for tenant in BTreeSet::from_iter(listed.into_iter().map(|(it, _)| it.name.tenant)) {
        let options = Options { tenant: Some(TENANT.into()), rack: Some(saved.rack), ..Options::default() };
        let holder = Task::open_in(&session.config, &options)?;
        let mut share = Share::default();
        let outcome = share.save(session, archive, saved, &tenant, holder.admission().task);
        // The snapshots also end with a task that has failed, and then no volume is to blame.
        let closed = holder.close(0);
        outcome?;
        written += share.written;
        if !share.unsaved.is_empty() {
            closed.with_context(|| format!("cannot save tenant {tenant}"))?;
            let sound = Vec::from_iter(share.volumes.iter().map(|((it, _), _)| it.name.clone()));
            let kept_since = earlier.and_then(|it| share.keep_earlier(it, saved, &tenant));
            let is_lacking = |name: &&RegionName| share.volumes.iter().all(|((it, _), _)| it.name != **name);
            let lacking = share.unsaved.keys().chain(&sound).filter(is_lacking).map(|it| it.name.clone()).collect();
            saved.gaps.push(Gap { tenant, unsaved: share.unsaved.into_iter().collect(), kept_since, lacking });
        }
        for (volume, chunks) in share.volumes {
            saved.inventory.volumes.push(volume);
            saved.contents.push(chunks);
        }
    }
    Ok(written)
}

impl Share {
    fn save(
        &mut self,
        session: &mut Session,
        archive: &Archive,
        saved: &mut SavedRack,
        tenant: &str,
        holder: TaskId,
    ) -> anyhow::Result<()> {
        let rack = saved.rack;
        let snapshots = self.cut(session, (rack, &saved.inventory), tenant, holder)?;
        // A volume may have grown or been made anew since the inventory, so its snapshot says what it is like.
        let now = inventory(session, rack)?;
        let taken: BTreeMap<_, _> = now.volumes.iter().map(|(it, _)| (&it.name, it)).collect();
        // One that has been stopped since may have lost its volumes too.
        let runs = |name: &String| now.services.iter().any(|it| it.tenant == tenant && it.name == *name);
        saved.inventory.services.retain(|it| it.tenant != tenant || runs(&it.name));
        for ((NewRegion { name, .. }, is_read_only), snapshot) in snapshots {
            let like = taken.get(&working(&snapshot)).context("one of this backup's snapshots has been deleted")?;
            let volume = NewRegion { name, ..(*like).clone() };
            add_class(&mut saved.inventory.spec, &volume, &now.spec);
            if let Some(why) = self.suspects.remove(&volume.name) {
                let found = holds_database(&session.config, rack, &working(&snapshot));
                if found.as_ref().map_or(true, |it| *it) {
                    self.unsaved.insert(volume.name, found.map_or_else(|error| format!("{error:#}"), |_| why));
                    continue;
                }
            }
            match pages::save(&session.config, (rack, &snapshot), archive) {
                Ok((chunks, bytes)) => {
                    self.volumes.push(((volume, is_read_only), chunks));
                    self.written += bytes;
                    session.commit(rack, Command::Delete { name: working(snapshot), durable: true })?;
                }
                Err(error) if is_volumes_fault(&error) => _ = self.unsaved.insert(volume.name, format!("{error:#}")),
                Err(error) => return Err(error.context(format!("cannot save {}", title(&volume.name)))),
            }
        }
        Ok(())
    }

    /// Takes snapshots of the tenant's sound volumes as of one moment, and returns each volume with its snapshot's name.
    fn cut(
        &mut self,
        session: &mut Session,
        (rack, at_start): (RackId, &Inventory),
        tenant: &str,
        holder: TaskId,
    ) -> anyhow::Result<Vec<(Volume, String)>> {
        let mut deadline = Instant::now() + CANCELLED_MAX;
        loop {
            let now = inventory(session, rack)?;
            ensure!(now.follows_on(at_start) == Some(true), "the log of rack {rack} has gone back during the backup");
            let volumes: Vec<_> = now.volumes.into_iter().filter(|(it, _)| it.name.tenant == tenant).collect();
            // A volume that has been deleted is no loss.
            self.unsaved.retain(|name, _| volumes.iter().any(|(it, _)| it.name == *name));
            let (sound, nonce) =
                (volumes.into_iter().filter(|(it, _)| !self.unsaved.contains_key(&it.name)), rand::random());
            let snapshots: Vec<_> = sound.zip((0..).map(|nth| format!("{nonce:016x}.{nth}"))).collect();
            let request = |((volume, _), name): &(Volume, String)| NewCut {
                source: volume.name.clone(),
                name: name.clone(),
                is_read_only: true,
                nonce,
                recipient: Some(TENANT.into()),
                ignores_journal: self.suspects.contains_key(&volume.name),
            };
            let command = Command::CutTogether { holder, requests: snapshots.iter().map(request).collect() };
            match session.commit_patiently(rack, &command) {
                Ok(Reply::Hindered(hindrances)) => {
                    for (name, why) in hindrances {
                        if why.contains(JOURNAL_UNKNOWN) { &mut self.suspects } else { &mut self.unsaved }
                            .insert(name, why);
                    }
                    deadline = Instant::now() + CANCELLED_MAX;
                }
                Ok(_) => return Ok(snapshots),
                Err(error) if !matches!(error.downcast_ref(), Some(Refusal::Stale(_))) => {
                    return Err(error.context(format!("cannot save tenant {tenant}")));
                }
                Err(_) if Instant::now() < deadline => {}
                Err(_) => {
                    let why = format!(
                        "for {CANCELLED_MAX:?}, one of its tenant's volumes was deleted before each snapshot was made"
                    );
                    self.unsaved.extend(snapshots.into_iter().map(|((it, _), _)| (it.name, why.clone())));
                    return Ok(Vec::new());
                }
            }
        }
    }

    /// Keeps the tenant's volumes of the `earlier` backup if that has an unsaved one, and returns when those were saved.
    fn keep_earlier(&mut self, earlier: &Manifest, new: &mut SavedRack, tenant: &str) -> Option<u64> {
        let saved = earlier.racks.iter().find(|it| it.rack == new.rack)?;
        let old = saved.inventory.volumes.iter().zip(&saved.contents).filter(|((it, _), _)| it.name.tenant == tenant);
        let names: BTreeSet<_> = old.clone().map(|((it, _), _)| &it.name).collect();
        self.unsaved.keys().find(|it| names.contains(it) || names.contains(&later(it)))?;
        // The tenant may have volumes of such names, as after a restore.
        let mut taken: BTreeSet<_> =
            self.volumes.iter().map(|((it, _), _)| &it.name).chain(self.unsaved.keys()).cloned().collect();
        for ((volume, _), _) in &mut self.volumes {
            while !taken.insert(volume.name.clone()) {
                volume.name = later(&volume.name);
            }
        }
        let renewed: BTreeSet<_> = self.volumes.iter().map(|((it, _), _)| it.name.clone()).collect();
        let kept = old.filter(|((it, _), _)| !renewed.contains(&it.name));
        kept.clone().for_each(|((volume, _), _)| add_class(&mut new.inventory.spec, volume, &saved.inventory.spec));
        self.volumes.extend(kept.map(|(volume, chunks)| (volume.clone(), chunks.clone())));
        let gap = saved.gaps.iter().find(|it| it.tenant == tenant);
        Some(gap.and_then(|it| it.kept_since).unwrap_or(earlier.unix_seconds))
    }
}

/// Gives `spec` the class of `volume` from `source`, if that was added or removed in between.
fn add_class(spec: &mut Spec, volume: &NewRegion, source: &Spec) {
    if let Some((name, class)) = volume.class.as_ref().and_then(|it| source.classes.get_key_value(it)) {
        spec.classes.entry(name.clone()).or_insert(*class);
    }
}

/// Whether reading has failed for a reason that the other volumes need not share.
fn is_volumes_fault(error: &anyhow::Error) -> bool {
    use fatewire_client::Error::{Broken, Corrupt, Refused, TimedOut};
    matches!(error.downcast_ref(), Some(Broken(_) | Corrupt(_) | TimedOut(_) | Refused(Refusal::Invalid(_))))
}
