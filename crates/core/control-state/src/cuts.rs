//! Begins and ends the [cuts](fatewire_wire::cut) that make snapshots and clones.

use crate::rebuild::present;
use crate::regions::empty_row;
use crate::shares::Table;
use crate::state::{Origin, RegionInfo, RegionKind, show};
use crate::{CommandResult, Feature, Rack, invalid};
use fatewire_wire::command::{Refusal, RegionName, TaskKind};
use fatewire_wire::cut::{CutEnd, CutRow, NewCut, Offshoot};
use fatewire_wire::view::{Change, Extent, GroupRow, RegionRow, RegionState};
use fatewire_wire::{GroupId, RegionId};
use std::collections::{BTreeMap, BTreeSet};

/// The most cuts that one tenant may have under way.
const CUTS_PER_TENANT_MAX: usize = 16;

/// How many cuts are remembered after they were undone.
const UNDONE_MAX: usize = 1024;

impl Rack {
    /// Begins a cut, or follows one. It is `Busy` until the new volume exists.
    pub(crate) fn cut(&mut self, request: NewCut) -> CommandResult {
        let name = request.target();
        let origin = self.region(&name.tenant, &name.name).ok().and_then(|id| self.state.regions[&id].origin.as_ref());
        if origin.is_some_and(|it| it.nonce == request.nonce) {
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
                self.begin_cut(request)?
            }
        };
        let CutRow { source, mount, refusal, .. } = self.view().cuts[&id].clone();
        if let Some(why) = refusal {
            self.drop_cut(id);
            return Err(Refusal::Full(why));
        }
        let mount = mount.and_then(|task| self.state.tasks.get(&task));
        let mount = mount.map(|task| format!(", and for task {} to write its cache", task.name)).unwrap_or_default();
        Err(Refusal::Busy(format!(
            "{} waits for every extent of {} to serve{mount}",
            name.name,
            self.state.regions[&source].title()
        )))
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
        self.view().cuts.iter().filter(|(_, row)| row.source == source).map(|(id, _)| *id).collect()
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
        self.check_table(Table::Protection, &tenant, 1)?;
        self.check_table(Table::Translation, &tenant, row.extents.len())?;
        let origin = Some(Origin { name: source.name.clone(), nonce: request.nonce });
        let info = RegionInfo { tenant, name, origin, ..source.clone() };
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
        match rivals.iter().find(|(_, row)| is_unhindered && (row.refusal.is_some() || request.recipient.is_some())) {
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

    fn begin_cut(&mut self, request: NewCut) -> CommandResult<RegionId> {
        let source = self.region_on(RegionKind::Volume, &request.source)?;
        self.make_room_for_cut(&request)?;
        let mut users = self.index.maps_of_region.of(source).map(|mapping| self.view().mappings[&mapping].task);
        let mount = users.find(|task| self.state.tasks[task].kind == TaskKind::Mount);
        drop(users);
        let id = RegionId(self.next_id());
        let groups =
            self.groups_where(source, |_| true).into_iter().map(|old| (old, GroupId(self.next_id()))).collect();
        self.record(Change::Cut(id, Some(CutRow { request, source, groups, mount, refusal: None })));
        Ok(id)
    }

    /// Cancels a cut, and has the blades free whatever it has left on them.
    pub(crate) fn drop_cut(&mut self, id: RegionId) -> NewCut {
        let CutRow { request, groups, .. } = self.view().cuts[&id].clone();
        self.record(Change::Cut(id, None));
        self.add_tombstones(&Vec::from_iter(groups.into_iter().map(|(_, new)| new)));
        request
    }

    /// Cancels every cut at a cold start. Nothing is erased, because the log may have forgotten that one was finished.
    pub(crate) fn forget_cuts(&mut self) {
        for id in Vec::from_iter(self.view().cuts.keys().copied()) {
            self.record(Change::Cut(id, None));
        }
    }

    pub(crate) fn end_cut(&mut self, id: RegionId, end: CutEnd) -> CommandResult {
        let row = self.view().cuts.get(&id).cloned().ok_or(Refusal::Stale(self.view().version))?;
        let refusal = match end {
            CutEnd::Interrupted => {
                let request = self.drop_cut(id);
                return self.begin_cut(request).map(drop);
            }
            CutEnd::Refused(why) => Some(why),
            CutEnd::Taken(offshoots) => self.add_cut_volume(id, &row, offshoots).err().map(|why| why.to_string()),
        };
        self.record(Change::Cut(id, refusal.is_some().then_some(CutRow { refusal, ..row })));
        Ok(())
    }

    fn add_cut_volume(&mut self, id: RegionId, cut: &CutRow, offshoots: Vec<Offshoot>) -> CommandResult {
        let (source, info) = self.check_cut(&cut.request)?;
        if offshoots.len() != cut.groups.len() {
            return invalid("a cut needs a new group for each extent");
        }
        let (mut extents, mut rows) = (Vec::new(), Vec::new());
        let pairs = self.view().regions[&source].extents.iter().zip(&cut.groups);
        for ((extent, &(old, group)), Offshoot { members, floor }) in pairs.zip(offshoots) {
            self.check_members(&self.view().groups[&old], &members)?;
            extents.push(Extent { group, ..*extent });
            rows.push((group, GroupRow { floor: Some(floor), ..self.new_group(id, &info, extent, members) }));
        }
        self.replaced_by(&cut.request).inspect(|namesake| self.rename_aside(*namesake, &BTreeSet::new()));
        self.put_region(id, Some((RegionRow { extents, is_read_only: cut.request.is_read_only, ..empty_row() }, info)));
        rows.into_iter().for_each(|(group, row)| self.put_group(group, Some(row)));
        self.log_region(id, &format!("was made from {}", cut.request.source.name));
        Ok(())
    }
}
