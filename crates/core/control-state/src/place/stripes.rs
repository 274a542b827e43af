//! Cuts the pages by which a private region grows into stripes.
//!
//! The stripes go on as many pipelines as the task asks for, which then serve it in parallel. If the task's class
//! survives the death of any one blade, the stripes also lie *apart*: no blade, and if possible no host, has a copy of
//! all of them. The pager can then still evict to some stripe while one blade is silent. Other tasks keep all stripes
//! on the same blades, because each extra blade would be one more whose death ends the task.

use super::{PlacementRequest, Planned, Ring};
use crate::features::Feature;
use crate::migrate::RULES_OF_PROTOCOL_2;
use crate::shares::Table;
use crate::state::RegionKind;
use crate::{CommandResult, Rack};
use fatewire_wire::class::DiesOn;
use fatewire_wire::view::GroupRow;
use fatewire_wire::{PartId, PipelineId, RegionId};
use std::collections::{BTreeMap, BTreeSet};

/// The most pipelines that a private region is striped over, and the smallest stripe into which its growth is cut.
const STRIPES_MAX: u16 = 8;
const STRIPE_PAGES_MIN: u32 = 1024;

/// Stripe sizes are multiples of this, so that one discard by the pager never spans two stripes.
const GRAIN_PAGES: u32 = 256;

/// The blades and the hosts that have a copy of every stripe that has been placed so far.
#[derive(Clone, PartialEq)]
struct Common {
    blades: BTreeSet<PartId>,
    hosts: BTreeSet<usize>,
}

impl Ring<'_> {
    fn common(&self, before: Option<&Common>, stripe: &[PartId]) -> Common {
        let copies = || self.blades.iter().filter(|blade| stripe.contains(&blade.id));
        Common {
            blades: copies().map(|it| it.id).filter(|id| before.is_none_or(|it| it.blades.contains(id))).collect(),
            hosts: copies().map(|it| it.host).filter(|host| before.is_none_or(|it| it.hosts.contains(host))).collect(),
        }
    }

    /// The fewest stripes that are needed so that every blade, and every host, is missing from at least one of them.
    fn stripes_to_lie_apart(&self, copies: usize) -> usize {
        let needed = |places: usize| if places > copies { places.div_ceil(places - copies) } else { 1 };
        needed(self.hosts()).max(needed(self.open().count()))
    }

    /// New blades for those of the stripe that are in this ring, after the others.
    fn pick_all(&self, stripe: &Planned, prefer: &[PartId]) -> Option<Vec<PartId>> {
        let mut blades: Vec<_> = stripe.blades.iter().copied().filter(|id| !self.has(*id)).collect();
        while blades.len() < stripe.blades.len() {
            let request =
                PlacementRequest { pipeline: stripe.pipeline, pages: stripe.pages.into(), beside: &blades, prefer };
            blades.push(self.pick(&request)?);
        }
        Some(blades)
    }

    /// Picks new blades for each stripe so that the stripes lie apart, or returns `None` if one does not fit. A
    /// pipeline keeps the blades that `used` lists for it, unless others would leave fewer blades or hosts common to
    /// all stripes.
    fn set_apart(mut self, stripes: &[Planned], mut used: BTreeMap<PipelineId, Vec<PartId>>) -> Option<Vec<Planned>> {
        let (mut common, mut apart) = (None::<Common>, Vec::new());
        for stripe in stripes {
            let mut blades = self.pick_all(stripe, used.get(&stripe.pipeline).map_or(&[], Vec::as_slice))?;
            if let Some(before) = &common {
                let elsewhere = self.open().filter(|it| !before.hosts.contains(&it.host)).map(|it| it.id).collect();
                let unused = self.open().map(|it| it.id).filter(|id| !before.blades.contains(id)).collect();
                let others = [elsewhere, unused].map(|prefer: Vec<_>| self.pick_all(stripe, &prefer));
                let overlap = |blades: &Vec<PartId>| {
                    let after = self.common(Some(before), blades);
                    (after.hosts.len(), after.blades.len())
                };
                blades = [blades].into_iter().chain(others.into_iter().flatten()).min_by_key(overlap)?;
            }
            common = Some(self.common(common.as_ref(), &blades));
            for blade in self.blades.iter_mut().filter(|blade| blades.contains(&blade.id)) {
                blade.free -= u64::from(stripe.pages);
            }
            used.insert(stripe.pipeline, blades.clone());
            apart.push(Planned { blades, ..*stripe });
        }
        Some(apart)
    }
}

fn blades_of(row: &GroupRow) -> Vec<PartId> {
    row.copies().map(|incarnation| incarnation.part).collect()
}

impl Rack {
    /// Whether the region's stripes may lie on different blades.
    pub(crate) fn may_lie_apart(&self, id: RegionId) -> bool {
        let region = &self.state.regions[&id];
        let class = self.state.class(&region.class);
        self.follows(RULES_OF_PROTOCOL_2)
            && region.kind == RegionKind::Private
            && class.replicas > 1
            && class.dies_on == DiesOn::LastCopy
            && !self.state.pins.has_blades(id)
    }

    fn rows_of(&self, id: RegionId) -> impl Iterator<Item = &GroupRow> {
        self.view().regions[&id].extents.iter().map(|extent| &self.view().groups[&extent.group])
    }

    /// Cuts the extents of `plan` into even stripes on the region's pipelines. It adds pipelines until the region has
    /// `lanes`.
    pub(crate) fn stripe(&self, id: RegionId, plan: Vec<Planned>, lanes: u16) -> CommandResult<Vec<Planned>> {
        let region = &self.state.regions[&id];
        let holds_any = |tier| plan.iter().flat_map(|it| &it.blades).any(|blade| self.state.tier(*blade) == Some(tier));
        let rings: Vec<_> = self.tiers(region).filter(|it| holds_any(it.0)).map(|it| Ring::of(self, it.0)).collect();
        let ring = &rings[0];
        let is_large = plan.iter().map(|it| u64::from(it.pages)).sum::<u64>() > STRIPE_PAGES_MIN.into();
        let apart = (lanes > 1 || self.has(Feature::StripesOnOnePipeline)) && is_large && self.may_lie_apart(id);
        let mut held = BTreeMap::<PipelineId, u64>::new();
        for row in self.rows_of(id) {
            *held.entry(row.pipeline).or_default() += u64::from(row.pages);
        }
        if apart {
            // Ignore what the pipelines hold already, so that each growth is spread over all of them and thus over
            // different blades.
            for pages in held.values_mut() {
                *pages = 0;
            }
        }
        let mut stripes = Vec::new();
        for Planned { pages, pipeline, blades } in plan {
            let mut others: Vec<_> = ring.after(pipeline).filter(|other| !held.contains_key(other)).collect();
            if apart {
                // Start the search half way round, because the pipelines right after this one will go to the next
                // tasks.
                let half = others.len() / 2;
                others.rotate_left(half);
                others.sort_by_key(|other| (0..2).filter(|nth| blades.contains(&ring.home(*other, *nth))).count());
            } else {
                others.sort_by_key(|other| ring.new_links(*other, &blades));
            }
            others.truncate(usize::from(lanes.clamp(1, STRIPES_MAX)).saturating_sub(held.len()));
            held.extend(others.into_iter().map(|other| (other, 0)));
            let cut = |count: usize| pages.div_ceil(count.try_into().unwrap_or(1));
            let mut share = cut(held.len()).next_multiple_of(STRIPE_PAGES_MIN);
            if apart {
                let most = cut(ring.stripes_to_lie_apart(blades.iter().filter(|it| ring.has(**it)).count()))
                    .next_multiple_of(GRAIN_PAGES);
                share = share.min(most.max(STRIPE_PAGES_MIN));
            }
            for first in (0..pages).step_by(share as usize) {
                let (pipeline, least) = held.iter_mut().min_by_key(|(_, pages)| **pages).expect("it has a pipeline");
                let pages = share.min(pages - first);
                *least += u64::from(pages);
                stripes.push(Planned { pages, pipeline: *pipeline, blades: blades.clone() });
            }
        }
        self.check_table(Table::Translation, &region.tenant, stripes.len())?;
        if !apart {
            return Ok(stripes);
        }
        let used = || self.rows_of(id).map(|row| (row.pipeline, blades_of(row))).collect();
        Ok(rings.into_iter().fold(stripes, |stripes, ring| ring.set_apart(&stripes, used()).unwrap_or(stripes)))
    }

    /// The blades to prefer for a new copy of this group. They are the blades that its region already uses, so that the
    /// region stays on few blades. The blades of stripes that lie apart from this one are left out, so that they stay
    /// apart.
    pub(crate) fn blades_to_rebuild_on(&self, row: &GroupRow) -> Vec<PartId> {
        let own = blades_of(row);
        let siblings = self.rows_of(row.region).map(blades_of);
        let (near, far): (Vec<_>, Vec<_>) = siblings.partition(|blades| blades.iter().any(|it| own.contains(it)));
        let (mut near, far) = (near.concat(), far.concat());
        if far.is_empty() || !self.may_lie_apart(row.region) {
            return [near, far].concat();
        }
        if near.iter().all(|blade| own.contains(blade) || far.contains(blade)) {
            near = self.view().parts.keys().copied().collect();
        }
        near.retain(|blade| !far.contains(blade));
        near
    }
}
