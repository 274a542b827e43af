//! Where extents go.
//!
//! The page path's cost follows its busy links, so each pipeline has *home* blades: neighbours on a ring of the rack's
//! blades, in which neighbours are on different hosts. New regions take the pipelines in turn, and go to the home
//! blades unless those are gone or much fuller than the rest. Dead blades keep their places on the ring, so a death
//! moves no other pipeline's home.

pub(crate) mod hosts;
mod stripes;

use crate::shares::Table;
use crate::state::{RegionInfo, RegionKind, count, kind_noun, show};
use crate::{CommandResult, Rack, invalid};
use fatewire_wire::command::Refusal;
use fatewire_wire::view::{Extent, GroupRow, PartKind, PartState, RegionRow};
use fatewire_wire::*;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// No extent is cut shorter than this (1 MiB), except to use the last room in the rack.
const EXTENT_PAGES_MIN: u64 = 256;

/// An extent is at most this fraction of a blade, so that a dead blade's extents fit the gaps left on the others.
const EXTENTS_PER_BLADE: u64 = 32;

fn longest_extent(blade_pages: u64) -> u64 {
    (blade_pages / EXTENTS_PER_BLADE).clamp(EXTENT_PAGES_MIN, EXTENT_PAGES_MAX.into())
}

/// An extent that has a place, and no id yet.
pub(crate) struct Planned {
    pages: u32,
    pipeline: PipelineId,
    blades: Vec<PartId>,
}

struct Blade {
    id: PartId,
    /// Equal for the blades of one host.
    host: usize,
    capacity: u64,
    free: u64,
    open: bool,
}

/// What one more copy is for.
pub(crate) struct PlacementRequest<'a> {
    pub pipeline: PipelineId,
    pub pages: u64,
    /// The group's other copies.
    pub beside: &'a [PartId],
    /// Blades that are better than any other, if they have room.
    pub prefer: &'a [PartId],
}

/// The blades of one kind, in ring order, with the room that is left as a plan grows.
pub(crate) struct Ring<'r> {
    rack: &'r Rack,
    blades: Vec<Blade>,
}

impl<'r> Ring<'r> {
    pub fn of(rack: &'r Rack, kind: PartKind) -> Self {
        let mut hosts = BTreeMap::new();
        let mut ranked = Vec::new();
        let mut rows: Vec<_> = rack.view().parts.iter().filter(|(_, row)| row.kind == kind).collect();
        // Ids follow the order of joining, which differs from run to run.
        rows.sort_by_key(|(_, row)| (row.name.len(), &row.name));
        for (id, row) in rows {
            let info = &rack.state.parts[id];
            let fresh = (hosts.len(), 0);
            let (host, rank) = hosts.entry(&info.host).or_insert(fresh);
            *rank += 1;
            let open = row.state == PartState::Live && !row.drained && !rack.quarantines_part(*id);
            let blade = Blade { id: *id, host: *host, capacity: info.capacity_pages, free: rack.free_pages(*id), open };
            ranked.push((*rank, blade));
        }
        ranked.sort_by_key(|(rank, blade)| (*rank, blade.host));
        Self { rack, blades: ranked.into_iter().map(|(_, blade)| blade).collect() }
    }

    fn open(&self) -> impl Iterator<Item = &Blade> {
        self.blades.iter().filter(|blade| blade.open)
    }

    /// The pipeline's `nth` home blade. The first two are its pair.
    fn home(&self, pipeline: PipelineId, nth: usize) -> PartId {
        self.blades[(2 * usize::from(pipeline.0) + nth) % self.blades.len()].id
    }

    /// The room that a blade keeps for rebuilding another. A dead blade's load must fit on all but itself and its
    /// mirror, each of which may waste almost an extent. Three blades need no share each: see [`Ring::budget`].
    fn reserve(&self, blade: &Blade) -> u64 {
        match self.blades.len() as u64 {
            ..=3 => 0,
            blades => (blade.capacity + (blades - 2) * longest_extent(blade.capacity)) / (blades - 1),
        }
        .min(blade.capacity / 2)
    }

    /// The pages, every copy counted, that may be placed in all while any one blade can still be rebuilt. That room is
    /// not kept twice: while a blade is out of use, it is the one that the room was kept for.
    fn budget(&self) -> u64 {
        let total: u64 = self.blades.iter().map(|blade| blade.capacity).sum();
        let largest = self.blades.iter().map(|blade| blade.capacity).max().filter(|_| self.blades.len() > 2);
        let reserves: u64 = self.blades.iter().map(|blade| self.reserve(blade)).sum();
        (total - reserves.max(largest.unwrap_or(0))).min(self.open().map(|blade| blade.capacity).sum())
    }

    /// The best of `among` for a copy that need not leave `old`, and so must not end up any less safe.
    pub fn pick_in_place_of(&self, old: PartId, among: &[PartId], request: &PlacementRequest) -> Option<PartId> {
        let shared = self.rack.state.shares_host(old, request.beside);
        let best =
            self.pick(&PlacementRequest { prefer: among, ..*request }).filter(|id| among.contains(id) && *id != old)?;
        let blade = self.open().find(|blade| blade.id == best)?;
        let safe = blade.free - request.pages >= self.reserve(blade)
            && (shared || !self.rack.state.shares_host(best, request.beside));
        safe.then_some(best)
    }

    /// The best blade for one more copy.
    pub fn pick(&self, request: &PlacementRequest) -> Option<PartId> {
        let PlacementRequest { pipeline, pages, beside, prefer } = *request;
        let fits = self.open().filter(|blade| blade.free >= pages && !beside.contains(&blade.id));
        let fits: Vec<_> = fits.collect();
        let most_free = fits.iter().map(|blade| blade.free).max()?;
        let rank = |blade: &&&Blade| {
            let strained = blade.free - pages < self.reserve(blade);
            let crowded = blade.free < most_free / 4 * 3;
            let home = (0..2.max(beside.len() + 1)).any(|nth| self.home(pipeline, nth) == blade.id);
            let linked = self.rack.index.links.of(&(pipeline, blade.id)) > 0;
            let preferred = prefer.contains(&blade.id);
            let shared = self.rack.state.shares_host(blade.id, beside);
            (shared, strained, !preferred, crowded, !home, !linked, Reverse(blade.free))
        };
        fits.iter().min_by_key(rank).map(|blade| blade.id)
    }

    /// Picks blades for an extent of up to `pages`, and takes its room. It is cut shorter if nothing else fits.
    fn take(&mut self, mut request: PlacementRequest, copies: usize) -> Option<(u64, Vec<PartId>)> {
        let mut blades = request.beside.to_vec();
        let free = |id: &PartId| self.open().find(|blade| blade.id == *id).map_or(0, |blade| blade.free);
        let mut others: Vec<_> = self.open().filter(|blade| !blades.contains(&blade.id)).map(|b| b.free).collect();
        others.sort_unstable_by_key(|free| Reverse(*free));
        let room = blades.iter().map(free).chain(others).take(copies).min()?;
        request.pages = Some(request.pages.min(room)).filter(|pages| *pages > 0)?;
        while blades.len() < copies {
            blades.push(self.pick(&PlacementRequest { beside: &blades, ..request })?);
        }
        self.blades.iter_mut().filter(|blade| blades.contains(&blade.id)).for_each(|blade| blade.free -= request.pages);
        Some((request.pages, blades))
    }

    /// The next pipeline after `last` that has the fewest links to add in order to reach `blades`.
    fn sibling(&self, last: PipelineId, blades: &[PartId]) -> PipelineId {
        self.after(last).min_by_key(|pipeline| self.new_links(*pipeline, blades)).unwrap_or(last)
    }

    /// Every pipeline, from the one after `last` round to `last` itself.
    fn after(&self, last: PipelineId) -> impl Iterator<Item = PipelineId> + use<> {
        (last.0 + 1..self.rack.state.settings.pipelines).chain(0..=last.0).map(PipelineId)
    }

    pub fn new_links(&self, pipeline: PipelineId, blades: &[PartId]) -> usize {
        let home = [self.home(pipeline, 0), self.home(pipeline, 1)];
        blades.iter().filter(|id| !home.contains(id) && self.rack.index.links.of(&(pipeline, **id)) == 0).count()
    }
}

impl Rack {
    pub(crate) fn free_pages(&self, blade: PartId) -> u64 {
        self.state.parts[&blade].capacity_pages.saturating_sub(self.index.pages_on.of(&blade))
    }

    /// Finds places for `pages` more of a region, changing nothing. `existing` is its layout so far, and `on` holds
    /// the blades that the user named.
    pub(crate) fn plan(
        &self,
        region: &RegionInfo,
        existing: &[Extent],
        pages: u64,
        on: &[PartId],
    ) -> CommandResult<Vec<Planned>> {
        let kind = region.kind.blade_kind();
        let mut ring = Ring::of(self, kind);
        let copies = self.copies_to_place(region, &ring, !existing.is_empty())?;
        let full = |room: u64| {
            let (title, noun, asked, room) = (region.title(), kind_noun(kind), show(pages), show(room));
            let place = if on.is_empty() { "the rack has" } else { "the blades named have" };
            self.lack(format!("{title} needs {asked} more, and {place} room for {room}; free some or add a {noun}"))
        };
        // A rack that cannot give its groups all their copies is past keeping room for that.
        let replicas = self.state.class(&region.class).replicas;
        let room = ring.budget().saturating_sub(self.index.pages_wanted.of(&kind)) / u64::from(replicas);
        if pages > room && copies == usize::from(replicas) {
            return Err(full(room));
        }

        let pipelines = self.state.settings.pipelines;
        let blade_pages = ring.open().map(|blade| blade.capacity).max().unwrap_or(0);
        let share = if region.spread { pages.div_ceil(pipelines.into()) } else { pages };
        let longest = share.clamp(EXTENT_PAGES_MIN, longest_extent(blade_pages));
        let mut last = existing.last().map(|extent| {
            (
                extent.pipeline,
                self.view().groups[&extent.group].copies().map(|incarnation| incarnation.part).collect::<Vec<_>>(),
            )
        });
        let mut plan = Vec::new();
        let mut left = pages;
        while left > 0 {
            self.check_table(Table::Translation, &region.tenant, plan.len() + 1)?;
            let (pipeline, prefer) = match &last {
                None => (PipelineId(self.state.cursors[region.kind as usize]), &[][..]),
                Some((pipeline, _)) if region.spread => (PipelineId((pipeline.0 + 1) % pipelines), &[][..]),
                Some((pipeline, blades)) => (ring.sibling(*pipeline, blades), &blades[..]),
            };
            let request = PlacementRequest { pipeline, pages: left.min(longest), beside: on, prefer };
            let (taken, blades) = ring.take(request, copies).ok_or_else(|| full(pages - left))?;
            left -= taken;
            last = Some((pipeline, blades.clone()));
            plan.push(Planned { pages: taken.try_into().expect("an extent is at most 16 GiB"), pipeline, blades });
        }
        Ok(plan)
    }

    /// The same places as these extents have now, which need no more room. `None` if there are no extents.
    pub(crate) fn plan_again(&self, extents: &[Extent]) -> Option<Vec<Planned>> {
        let again = |&Extent { pages, pipeline, group, .. }| {
            let row = &self.view().groups[&group];
            Planned {
                pages,
                pipeline,
                blades: row.copies().take(row.replicas.into()).map(|incarnation| incarnation.part).collect(),
            }
        };
        (!extents.is_empty()).then(|| extents.iter().map(again).collect())
    }

    /// New regions get all their copies or are refused. One that grows takes what there is, since its task was promised
    /// that it would outlive a blade.
    fn copies_to_place(&self, region: &RegionInfo, ring: &Ring, growing: bool) -> CommandResult<usize> {
        let (replicas, open) = (usize::from(self.state.class(&region.class).replicas), ring.open().count());
        if open >= replicas || (growing && open > 0) {
            return Ok(replicas.min(open));
        }
        let (class, blades) = (&region.class, count(replicas, kind_noun(region.kind.blade_kind())));
        let fix = if open > 0 { "start another, or use a class with fewer replicas" } else { "start or undrain one" };
        Err(self.lack(format!("class {class} needs {blades}, and the rack has {open} in use; {fix}")))
    }

    /// Room may only seem to be lacking while blades are passed over for a pending declaration.
    fn lack(&self, text: String) -> Refusal {
        if self.state.quarantine.is_some() { Refusal::Busy(text) } else { Refusal::Full(text) }
    }

    /// Resolves the blades that a user named for a region.
    pub(crate) fn named_blades(&self, region: &RegionInfo, names: &[String]) -> CommandResult<Vec<PartId>> {
        let (kind, replicas) = (region.kind.blade_kind(), self.state.class(&region.class).replicas);
        let mut blades = Vec::new();
        for name in names {
            let (id, row) = self.part(name)?;
            if row.kind != kind {
                return invalid(format!(
                    "{name} is a {}; {} needs a {}",
                    kind_noun(row.kind),
                    region.title(),
                    kind_noun(kind)
                ));
            } else if row.state != PartState::Live || row.drained {
                return invalid(format!("{name} is dead or drained; name a blade that is in use"));
            } else if blades.contains(&id) {
                return invalid(format!("{name} is named twice; each copy needs a blade of its own"));
            }
            blades.push(id);
        }
        if blades.len() > replicas.into() {
            return invalid(format!(
                "class {} has replicas = {replicas}, but {} blades are named",
                region.class,
                blades.len()
            ));
        }
        Ok(blades)
    }

    /// Commits a region's row and info, with the planned extents after those that it has.
    pub(crate) fn build(&mut self, id: RegionId, mut row: RegionRow, mut info: RegionInfo, plan: Vec<Planned>) {
        if row.extents.is_empty() {
            let cursor = &mut self.state.cursors[info.kind as usize];
            *cursor = (*cursor + 1) % self.state.settings.pipelines;
        }
        let class = *self.state.class(&info.class);
        let mut groups = Vec::new();
        for Planned { pages, pipeline, blades } in plan {
            let group = GroupId(self.next_id());
            let first = row.extents.last().map_or(0, Extent::end).max(info.retired_end);
            row.extents.push(Extent { first, pages, group, pipeline });
            let row = GroupRow {
                region: id,
                tenant: TenantId::of(&info.tenant),
                pages,
                pipeline,
                epoch: Epoch(1),
                replicas: class.replicas,
                members: blades.into_iter().filter_map(|blade| self.view().incarnation(blade)).collect(),
                rebuild_target: None,
                former: Vec::new(),
                floor: (info.kind == RegionKind::Volume).then(Position::default),
                rebuild_rate: class.rebuild_rate,
            };
            groups.push((group, row));
        }
        info.pages = row.extents.iter().map(|extent| u64::from(extent.pages)).sum();
        self.put_region(id, Some((row, info)));
        groups.into_iter().for_each(|(group, row)| self.put_group(group, Some(row)));
    }
}
