//! Keeps room for the programs that run, when copies are rebuilt or moved.
//!
//! A private region shrinks when its program frees memory, and the program ends if it cannot grow again. So the task keeps a
//! *claim* on what it has given back. No copy is built in that room, and it may regrow into the room that is kept for rebuilds.
//! See `journal/decisions/room-for-those-who-run.md`.

use crate::index::holders;
use crate::place::{PlacementRequest, Ring};
use crate::rebuild::{Need, present};
use crate::tier::Tier;
use crate::{Feature, Rack};
use fatewire_wire::{GroupId, PartId};

/// So many of the groups that have just found no blade are looked at for one that a move would help.
const HELPED_MAX: usize = 8;

/// The room that running programs may need again.
#[derive(Clone, Copy, Default)]
pub(crate) struct Claims {
    /// One copy of it, which is the most that one blade can hold.
    pages: u64,
    /// All of its copies.
    pub total: u64,
}

impl Claims {
    /// Whether `pages` may be taken from a blade that has `own` free. `free` lists that for every blade in use.
    pub fn allow(self, pages: u64, own: u64, free: impl Iterator<Item = u64>) -> bool {
        let taken = own.min(self.pages) - (own - pages).min(self.pages);
        taken == 0 || free.map(|it| it.min(self.pages)).sum::<u64>() - taken >= self.total
    }
}

impl Rack {
    pub(crate) fn claims(&self, tier: Tier) -> Claims {
        let (given_back, mut claims) = (&self.index.given_back, Claims::default());
        for key @ (class, is_on_disk) in given_back.keys() {
            for (_, copies) in Tier::shares(self.state.class(class).replicas, *is_on_disk).filter(|it| it.0 == tier) {
                claims.pages += given_back.of(key);
                claims.total += given_back.of(key) * self.available_in(tier).count().min(copies.into()) as u64;
            }
        }
        claims
    }

    /// Whether a copy that no group lacks must stay away from this blade. Its host needs what memory it has left.
    pub(crate) fn refuses_moves(&self, blade: PartId) -> bool {
        self.is_short(blade) && self.has(Feature::RoomForThoseWhoRun)
    }

    /// Gives up the moves to a blade that [refuses](Rack::refuses_moves) them.
    pub(crate) fn call_off_moves(&mut self, blade: PartId) {
        for id in self.index.groups_on.list(blade) {
            let row = &self.view().groups[&id];
            let is_move = row.rebuild_target.is_some_and(|it| it.part == blade) && Need::of(&self.state, row).whole;
            if is_move && self.refuses_moves(blade) {
                self.abandon_rebuild(id, row.epoch).expect("the group has a target in this epoch");
            }
        }
    }

    /// Starts a move that makes room for one of these groups, if a drain has left room only where they have a copy already.
    pub(crate) fn make_room_for_any(&mut self, parked: &[GroupId]) {
        if self.index.rebuilding.total() == 0
            && self.has(Feature::RoomForThoseWhoRun)
            && let Some((id, from, to)) = parked.iter().take(HELPED_MAX).find_map(|id| self.move_that_helps(*id))
        {
            self.move_to_blade(id, from, to);
        }
    }

    fn move_that_helps(&self, id: GroupId) -> Option<(GroupId, PartId, PartId)> {
        let (row, parts) = (&self.view().groups[&id], &self.view().parts);
        let tier = self.state.tier(present(&self.state, row).find(|part| parts[part].drained)?)?;
        let (pages, free) = (u64::from(row.pages), self.available_in(tier).map(|it| self.free_pages(it)).sum::<u64>());
        let is_open = |blade: &PartId| !self.is_full(*blade) && !self.refuses_moves(*blade);
        let (mirrors, others): (Vec<_>, Vec<_>) =
            self.available_in(tier).filter(is_open).partition(|blade| holders(row).any(|it| it == *blade));
        if free < pages + self.claims(tier).total || others.iter().any(|it| self.free_pages(*it) >= pages) {
            return None;
        }
        let usable = others.into_iter().filter(|blade| !self.barred_from(row).contains(blade));
        usable.flat_map(|from| self.index.groups_on.of(from).map(move |other| (from, other))).find_map(
            |(from, other)| {
                let row = &self.view().groups[&other];
                let may_move = self.free_pages(from) + u64::from(row.pages) >= pages
                    && row.has_member(from)
                    && present(&self.state, row).all(|part| !parts[&part].drained)
                    && self.state.regions[&row.region].holder.is_none()
                    && self.state.pins.leaves_blades_free(row.region)
                    && self.outlives_a_blade(row.region)
                    && self.check_movable(other).is_ok();
                let beside: Vec<_> = may_move.then(|| holders(row).collect())?;
                let request =
                    PlacementRequest { pipeline: row.pipeline, pages: row.pages.into(), beside: &beside, prefer: &[] };
                let to = Ring::of(self, tier).without_aside(row).only(|it| mirrors.contains(&it)).pick(&request)?;
                (!self.state.move_loses_a_host(row, from, to)).then_some((other, from, to))
            },
        )
    }
}
