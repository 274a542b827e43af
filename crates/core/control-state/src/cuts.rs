//! Begins and ends the [cuts](fatewire_wire::cut) that make snapshots and clones.

use crate::rebuild::present;
use crate::regions::empty_row;
use crate::shares::Table;
use crate::state::{Origin, RegionInfo, RegionKind, show};
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::{Refusal, RegionName, Reply, TaskKind};
use fatewire_wire::cut::{CutEnd, CutRow, NewCut, Offshoot};
use fatewire_wire::view::{Change, Extent, GroupRow, RegionRow, RegionState};
use fatewire_wire::{GroupId, RegionId, TaskId};
use std::collections::{BTreeMap, BTreeSet};

/// The most cuts that one tenant may have under way.
const CUTS_PER_TENANT_MAX: usize = 16;

/// How many cuts are remembered after they were undone.
const UNDONE_MAX: usize = 1024;

/// A volume that a cut has made on the blades, and that has no rows yet.
struct NewVolume {
    id: RegionId,
    info: RegionInfo,
    extents: Vec<(Extent, GroupRow)>,
}

impl Rack {
    /// Begins a cut, or follows one. It is `Busy` until the new volume exists.
    pub(crate) fn cut(&mut self, request: NewCut) -> CommandResult {
        let name = request.target();
        if self.is_made(&request) {
            return Ok(());
        }
        if self.state.undone_cuts.contains(&request.nonce) {
            return invalid(format!("{} was cancelled or deleted meanwhile", name.name));
        }
        let id = match self.cut_named(&name) {
            Some(id) if self.view().cuts[&id].request == request => id,
            earlier => {
                self.check_cut(&request)?;
                match earlier {
                    Some(id) if self.view().cuts[&id].refusal.is_some() => _ = self.drop_cut(id),
                    Some(_) => {
                        let name = name.name;
                        return invalid(format!("{name} is being made; `fatewire volume delete {name}` cancels that"));
                    }
                    None => {}
                }
                self.begin_cut(None, request, Vec::new())?
            }
        };
        self.refuse_stranded(id)?;
        let CutRow { source, mount, refusal, awaits_journal, .. } = self.view().cuts[&id].clone();
        if let Some(why) = refusal {
            self.drop_cut(id);
            return Err(Refusal::Full(why));
        }
        if awaits_journal {
            let (name, source) = (name.name, self.state.regions[&source].title());
            return Err(Refusal::Busy(format!("{name} waits for SQLite to end its transaction on {source}")));
        }
        let mount = mount.and_then(|task| self.state.tasks.get(&task));
        let mount = mount.map(|task| format!(", and for task {} to write its cache", task.name)).unwrap_or_default();
        Err(Refusal::Busy(format!(
            "{} waits for every extent of {} to serve{mount}",
            name.name,
            self.state.regions[&source].title()
        )))
    }

    /// Begins a backup's cut, or follows one. It is `Busy` until the new volumes exist.
    pub(crate) fn cut_together(&mut self, holder: TaskId, mut requests: Vec<NewCut>) -> CommandResult<Option<Reply>> {
        self.running(holder)?;
        if requests.iter().all(|it| self.is_made(it)) {
            return Ok(None);
        }
        let is_ours = |row: &CutRow| row.holder == Some(holder) && row.volumes().map(|it| &it.request).eq(&requests);
        let ours = self.view().cuts.iter().find(|(_, row)| is_ours(row)).map(|(id, _)| *id);
        ours.into_iter().try_for_each(|id| self.refuse_stranded(id))?;
        let hindrances: Vec<_> = match ours.map(|id| (id, &self.view().cuts[&id])) {
            Some((id, row)) if row.is_refused() => {
                let refused = row.volumes().filter_map(|it| Some((it.request.source.clone(), it.refusal.clone()?)));
                let refused = refused.collect();
                self.drop_cut(id);
                refused
            }
            Some(_) => Vec::new(),
            None => {
                // A volume that has been deleted hinders nothing, though another may have its name by the time that is said.
                let is_gone = |it: &NewCut| self.region_on(RegionKind::Volume, &it.source).is_err();
                if self.has(Feature::OwnRecords) && requests.iter().any(is_gone) {
                    return Err(Refusal::Stale(self.view().version));
                }
                let unfit = |it: &NewCut| Some((it.source.clone(), self.check_cut(it).err()?.to_string()));
                let unfit: Vec<_> = requests.iter().filter_map(unfit).collect();
                if BTreeSet::from_iter(requests.iter().map(NewCut::target)).len() < requests.len() {
                    return invalid("a cut names each new volume once");
                } else if unfit.is_empty() {
                    self.begin_cut(Some(holder), requests.remove(0), requests)?;
                }
                unfit
            }
        };
        if hindrances.is_empty() {
            return Err(Refusal::Busy("the snapshots wait for their volumes and mounts".into()));
        }
        Ok(Some(Reply::Hindered(hindrances)))
    }

    fn is_made(&self, request: &NewCut) -> bool {
        let RegionName { tenant, name } = request.target();
        let origin = self.region(&tenant, &name).ok().and_then(|id| self.state.regions[&id].origin.as_ref());
        origin.is_some_and(|it| it.nonce == request.nonce)
    }

    /// Drops the cuts and the snapshots of the backups whose tasks have ended. A snapshot that is mapped waits for that to end.
    pub(crate) fn drop_unheld(&mut self) {
        let has_ended = |task: &TaskId| !self.state.tasks.contains_key(task);
        let cuts = self.view().cuts.iter().filter(|(_, row)| row.holder.as_ref().is_some_and(has_ended));
        let cuts: Vec<_> = cuts.map(|(id, _)| *id).collect();
        let snapshots = self.index.snapshot_holders.keys().filter(|it| has_ended(it));
        let snapshots: Vec<_> = snapshots.flat_map(|task| self.index.snapshots_of.of(*task)).collect();
        cuts.into_iter().for_each(|id| _ = self.drop_cut(id));
        let unmapped =
            Vec::from_iter(snapshots.into_iter().filter(|id| self.index.maps_of_region.of(*id).next().is_none()));
        let groups = Vec::from_iter(unmapped.iter().flat_map(|id| self.groups_where(*id, |_| true)));
        let is_shared = self.has(Feature::OwnRecords);
        if is_shared {
            self.add_shared_tombstones(groups, unmapped.iter().copied());
        }
        for id in unmapped {
            if !is_shared {
                self.add_tombstones(&self.groups_where(id, |_| true));
            }
            self.forget_deleted(id);
        }
    }

    /// Has the storage blades free the `groups` of a cut's `volumes`. The rows keep too few tombstones for each volume to have its
    /// own, so one also covers the volumes' ids between the groups, which no group ever has.
    fn add_shared_tombstones(&mut self, groups: Vec<GroupId>, volumes: impl Iterator<Item = RegionId>) {
        let ids: BTreeSet<_> = groups.into_iter().chain(volumes.map(|it| GroupId(it.0))).collect();
        self.add_tombstones(&Vec::from_iter(ids));
    }

    /// Keeps the command that gave a cut, and may still be following it, from giving it again.
    pub(crate) fn note_undone(&mut self, nonce: u64) {
        if self.has(Feature::UnhinderedBackups) {
            self.state.undone_cuts.push_front(nonce);
            self.state.undone_cuts.truncate(UNDONE_MAX);
        }
    }

    pub(crate) fn cut_named(&self, name: &RegionName) -> Option<RegionId> {
        self.view().cuts.iter().find(|(_, row)| row.request.target() == *name).map(|(id, _)| *id)
    }

    pub(crate) fn cuts_of(&self, source: RegionId) -> Vec<RegionId> {
        self.view()
            .cuts
            .iter()
            .filter(|(_, row)| row.volumes().any(|it| it.source == source))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Checks that the new volume fits, and returns its source and its info. It counts in full, because the two may come to
    /// share no page.
    fn check_cut(&self, request: &NewCut) -> CommandResult<(RegionId, RegionInfo)> {
        let id = self.region_on(RegionKind::Volume, &request.source)?;
        let (source, row) = (&self.state.regions[&id], &self.view().regions[&id]);
        let RegionName { tenant, name } = request.target();
        match self.replaced_by(request) {
            Some(namesake) => self.check_unmapped(namesake)?,
            None => self.check_new_name(RegionKind::Volume, &tenant, &name)?,
        }
        if let RegionState::Lost(why) = &row.state {
            return invalid(why);
        } else if self.groups_of(id).any(|(_, row)| row.fork.is_some()) {
            return invalid(format!("{} waits for `fatewire volume choose`", source.title()));
        }
        self.check_journal(id, request)?;
        self.check_table(Table::Protection, &tenant, 1)?;
        self.check_table(Table::Translation, &tenant, row.extents.len())?;
        let origin = Some(Origin { name: source.name.clone(), nonce: request.nonce });
        let info = RegionInfo { tenant, name, origin, holder: None, ..source.clone() };
        if request.recipient.is_some() {
            return Ok((id, info));
        }
        self.check_region_quota(&source.tenant)?;
        self.check_quota(source, source.pages)?;
        self.check_room_to_rebuild(&info, info.pages, &[])?;
        let mut needs = BTreeMap::<_, u64>::new();
        for (_, row) in self.groups_of(id) {
            present(&self.state, row).for_each(|blade| *needs.entry(blade).or_default() += u64::from(row.pages));
        }
        match needs.into_iter().find(|(blade, pages)| self.free_pages(*blade) < *pages) {
            None => Ok((id, info)),
            Some((blade, pages)) => Err(Refusal::Full(format!(
                "{} needs {} on {}, beside {}, and that has room for {}; free some, or move a volume",
                info.title(),
                show(pages),
                self.state.part_name(blade),
                source.name,
                show(self.free_pages(blade))
            ))),
        }
    }

    fn replaced_by(&self, request: &NewCut) -> Option<RegionId> {
        self.region_on(RegionKind::Volume, &request.target()).ok().filter(|_| request.recipient.is_some())
    }

    /// A cut that was refused waits only for its command to ask again, so it gives way. A backup's cuts have their own limit
    /// for each tenant, and since one backup has one at a time, the others there were left by interrupted ones.
    fn make_room_for_cut(&mut self, request: &NewCut) -> CommandResult {
        let is_unhindered = self.has(Feature::UnhinderedBackups);
        let is_rival = |other: &NewCut| {
            other.source.tenant == request.source.tenant && (!is_unhindered || other.recipient == request.recipient)
        };
        let rivals: Vec<_> = self.view().cuts.iter().filter(|(_, row)| is_rival(&row.request)).collect();
        let Some((_, last)) = rivals.get(CUTS_PER_TENANT_MAX - 1) else { return Ok(()) };
        match rivals.iter().find(|(_, row)| is_unhindered && (row.is_refused() || request.recipient.is_some())) {
            Some(&(&id, _)) => _ = self.drop_cut(id),
            None => {
                let name = &last.request.name;
                return Err(Refusal::Busy(format!(
                    "{CUTS_PER_TENANT_MAX} snapshots are being made already, such as {name}"
                )));
            }
        }
        Ok(())
    }

    fn begin_cut(&mut self, holder: Option<TaskId>, first: NewCut, others: Vec<NewCut>) -> CommandResult<RegionId> {
        let source = |request: NewCut| Ok((self.region_on(RegionKind::Volume, &request.source)?, request));
        let (first, others) = (source(first)?, others.into_iter().map(source).collect::<CommandResult<Vec<_>>>()?);
        self.make_room_for_cut(&first.1)?;
        let (id, row) = self.new_cut_row(first);
        let others = others.into_iter().map(|it| self.new_cut_row(it)).collect();
        self.record(Change::Cut(id, Some(CutRow { holder, others, ..row })));
        Ok(id)
    }

    /// Reserves the ids of a new volume.
    fn new_cut_row(&mut self, (source, request): (RegionId, NewCut)) -> (RegionId, CutRow) {
        let mut users = self.index.maps_of_region.of(source).map(|mapping| self.view().mappings[&mapping].task);
        let mount = users.find(|task| self.state.tasks[task].kind == TaskKind::Mount);
        drop(users);
        let id = RegionId(self.next_id());
        let groups =
            self.groups_where(source, |_| true).into_iter().map(|old| (old, GroupId(self.next_id()))).collect();
        let awaits_journal = self.needed_journal(source, &request).is_some();
        (id, CutRow { request, source, groups, mount, awaits_journal, refusal: None, holder: None, others: Vec::new() })
    }

    /// Cancels a cut, and has the blades free whatever it has left on them.
    pub(crate) fn drop_cut(&mut self, id: RegionId) -> NewCut {
        let row = self.view().cuts[&id].clone();
        self.record(Change::Cut(id, None));
        let others = row.others.iter().map(|(id, _)| *id).filter(|_| self.has(Feature::OwnRecords)).collect::<Vec<_>>();
        self.add_shared_tombstones(row.all_groups().map(|(_, new)| new).collect(), others.into_iter());
        row.request
    }

    /// Cancels every cut at a cold start. Nothing is erased, because the log may have forgotten that one was finished.
    pub(crate) fn forget_cuts(&mut self) {
        for id in Vec::from_iter(self.view().cuts.keys().copied()) {
            self.record(Change::Cut(id, None));
        }
    }

    pub(crate) fn end_cut(&mut self, id: RegionId, end: CutEnd) -> CommandResult {
        let mut row = self.view().cuts.get(&id).cloned().ok_or(Refusal::Stale(self.view().version))?;
        let reasons = match end {
            CutEnd::Interrupted => {
                let (first, others) = (self.drop_cut(id), row.others.into_iter().map(|(_, it)| it.request));
                return self.begin_cut(row.holder, first, others.collect()).map(drop);
            }
            CutEnd::Refused(why) => [(row.source, why)].into(),
            CutEnd::Hindered(reasons) => reasons,
            CutEnd::Taken(offshoots) => match self.plan_cut_volumes(id, &row, offshoots) {
                Ok(volumes) => {
                    row.volumes().zip(volumes).for_each(|(cut, new)| self.add_cut_volume(&cut.request, new));
                    self.record(Change::Cut(id, None));
                    return Ok(());
                }
                Err((source, why)) => [(source, why.to_string())].into(),
            },
        };
        row.refusal = reasons.get(&row.source).cloned();
        row.others.iter_mut().for_each(|(_, other)| other.refusal = reasons.get(&other.source).cloned());
        self.record(Change::Cut(id, Some(row)));
        Ok(())
    }

    /// Plans all of a cut's new volumes, or names a source that stands in the way.
    fn plan_cut_volumes(
        &self,
        id: RegionId,
        cut: &CutRow,
        offshoots: Vec<Offshoot>,
    ) -> Result<Vec<NewVolume>, (RegionId, Refusal)> {
        let is_complete = offshoots.len() == cut.all_groups().count();
        let (mut offshoots, mut volumes, mut groups) = (offshoots.into_iter(), Vec::new(), 0);
        for (id, row) in std::iter::once(id).chain(cut.others.iter().map(|(id, _)| *id)).zip(cut.volumes()) {
            let mut plan = || {
                let (source, info) = self.check_cut(&row.request)?;
                if !is_complete {
                    return invalid("a cut needs a new group for each extent");
                }
                groups += row.groups.len();
                self.check_table(Table::Protection, &info.tenant, volumes.len() + 1)?;
                self.check_table(Table::Translation, &info.tenant, groups)?;
                let (info, mut extents) = (RegionInfo { holder: cut.holder, ..info }, Vec::new());
                let pairs = self.view().regions[&source].extents.iter().zip(&row.groups);
                for ((extent, &(old, group)), Offshoot { members, floor }) in pairs.zip(offshoots.by_ref()) {
                    self.check_members(&self.view().groups[&old], &members)?;
                    let new = GroupRow { floor: Some(floor), ..self.new_group(id, &info, extent, members) };
                    extents.push((Extent { group, ..*extent }, new));
                }
                Ok(NewVolume { id, info, extents })
            };
            let volume = plan().map_err(|why| (row.source, why))?;
            volumes.push(volume);
        }
        Ok(volumes)
    }

    fn add_cut_volume(&mut self, request: &NewCut, NewVolume { id, info, extents: groups }: NewVolume) {
        self.replaced_by(request).inspect(|namesake| self.rename_aside(*namesake, &BTreeSet::new()));
        let extents = groups.iter().map(|(extent, _)| *extent).collect();
        self.put_region(id, Some((RegionRow { extents, is_read_only: request.is_read_only, ..empty_row() }, info)));
        groups.into_iter().for_each(|(extent, row)| self.put_group(extent.group, Some(row)));
        self.log_region(id, &format!("was made from {}", request.source.name));
    }
}
