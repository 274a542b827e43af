//! Tracks the journals that SQLite keeps beside mapped files, and keeps programs and cuts from taking a database without its own.
//!
//! A cut waits for a moment at which none of its sources needs a journal. From then until it is taken, writers wait for the cut.

use crate::state::RegionKind;
use crate::{CommandResult, Rack, invalid};
use fatewire_wire::command::Refusal;
use fatewire_wire::cut::{CutEnd, CutRow, NewCut};
use fatewire_wire::era::{JOURNAL_UNKNOWN, WENT_BACK};
use fatewire_wire::service::Journal;
use fatewire_wire::view::Change;
use fatewire_wire::{MapId, RegionId, TaskId};
use std::collections::BTreeMap;

/// The longest name of a journal's place.
const PLACE_BYTES_MAX: usize = 8192;

const FIND_IT: &str = "run `begin exclusive; commit` on it at the PATH where it was last written, after `touch PATH-journal` if it has no journal or log there";

/// Whether a `recorded` place is `place`. Earlier releases left out the id of the volume that holds it.
fn is_at(recorded: &str, place: &str) -> bool {
    place.strip_prefix(recorded).is_some_and(|rest| rest.is_empty() || rest.starts_with(" of volume "))
}

fn concerns(row: &CutRow, region: RegionId) -> bool {
    !row.is_refused() && row.volumes().any(|it| it.source == region && !it.request.ignores_journal)
}

impl Rack {
    /// Refuses a program the database in a mapped file while its journal is in another place than that program's.
    pub(crate) fn note_journal(
        &mut self,
        user: TaskId,
        mapping: MapId,
        place: String,
        journal: Journal,
    ) -> CommandResult {
        let row = self.view().mappings.get(&mapping).filter(|row| row.task == user && place.len() <= PLACE_BYTES_MAX);
        let Some(region) = row.map(|row| row.region) else {
            return invalid(format!("the task has no mapping {mapping}, or its path is too long"));
        };
        if self.is_journal_unknown(region) {
            if journal != Journal::Found || self.state.journals.values().any(|(other, _)| *other == place) {
                return invalid(format!("{WENT_BACK}, so {JOURNAL_UNKNOWN}; {FIND_IT}"));
            }
            self.state.journals.insert(region, (place, Journal::Kept));
            return Ok(());
        }
        let is_being_cut = self.view().cuts.values().any(|row| concerns(row, region) && !row.awaits_journals());
        // A seal records its doubt only for volumes.
        let may_have_forgotten =
            self.state.roll.sure_users.is_some() && self.state.regions[&region].kind != RegionKind::Volume;
        let (journals, regions) = (&mut self.state.journals, &self.state.regions);
        match (journals.get(&region), journal) {
            (Some((_, Journal::Begun)), Journal::Read) => {}
            (Some((other, _)), _) if !is_at(other, &place) => {
                return invalid(format!(
                    "SQLite may keep part of that database in a journal beside {other}; map it there, or first run \
                     `begin exclusive; commit` on it there. With --volume the journal stays with its database"
                ));
            }
            (_, Journal::Read) | (Some(_), Journal::Found) | (Some((_, Journal::Kept)), Journal::Begun) => {}
            (None, Journal::Found) if may_have_forgotten && journals.values().all(|(other, _)| *other != place) => {
                journals.insert(region, (place, Journal::Kept));
            }
            (None, Journal::Found) => {
                return invalid(format!(
                    "the journal or log beside {place} was not written for this volume as it is now, and would damage it; \
                     choose another path, or move that file away"
                ));
            }
            (_, Journal::Kept) if is_being_cut => return Err(Refusal::Busy("a snapshot of it is being made".into())),
            (_, Journal::Begun | Journal::Kept) => _ = journals.insert(region, (place, journal)),
            (_, Journal::Gone) => _ = journals.remove(&region),
        }
        journals.retain(|region, _| regions.contains_key(region));
        self.review_cuts(region);
        Ok(())
    }

    /// Takes every volume for a database whose journal may be anywhere. Only those who read it can tell whether it is one.
    pub(crate) fn doubt_journals(&mut self) {
        let volumes = self.state.regions.iter().filter(|(_, info)| info.kind == RegionKind::Volume);
        let writable = volumes.map(|(id, _)| *id).filter(|id| !self.state.view.regions[id].is_read_only);
        self.state.journals.extend(writable.map(|id| (id, (JOURNAL_UNKNOWN.to_owned(), Journal::Kept))));
    }

    fn is_journal_unknown(&self, region: RegionId) -> bool {
        self.state.journals.get(&region).is_some_and(|(place, _)| place == JOURNAL_UNKNOWN)
    }

    /// Tells the cuts of `region` whether they must wait for it.
    fn review_cuts(&mut self, region: RegionId) {
        let cuts = self.view().cuts.iter().filter(|(_, row)| concerns(row, region));
        for (id, mut row) in Vec::from_iter(cuts.map(|(id, row)| (*id, row.clone()))) {
            let review = |it: &mut CutRow| it.awaits_journal = self.needed_journal(it.source, &it.request).is_some();
            review(&mut row);
            row.others.iter_mut().for_each(|(_, other)| review(other));
            if row != self.view().cuts[&id] {
                self.record(Change::Cut(id, Some(row)));
            }
        }
    }

    /// The place of the journal without which a cut of `source` may be incomplete now.
    pub(crate) fn needed_journal(&self, source: RegionId, request: &NewCut) -> Option<&String> {
        let (place, journal) = self.state.journals.get(&source)?;
        let mut users = self.index.maps_of_region.of(source).map(|mapping| self.view().mappings[&mapping].task);
        let is_file_system = place == JOURNAL_UNKNOWN && users.any(|task| self.volume_of(task).is_some());
        (*journal == Journal::Kept && !request.ignores_journal && !is_file_system).then_some(place)
    }

    /// Refuses a cut that needs a journal which no running transaction is about to give up.
    pub(crate) fn check_journal(&self, source: RegionId, request: &NewCut) -> CommandResult {
        match self.needed_journal(source, request) {
            Some(place) if place == JOURNAL_UNKNOWN => invalid(format!(
                "{} holds a SQLite database, and since {WENT_BACK}, {JOURNAL_UNKNOWN}; {FIND_IT}",
                self.state.regions[&source].title()
            )),
            Some(place) if !self.is_locked_exclusively(source) => invalid(format!(
                "SQLite keeps part of {} in a journal beside {place}, since it is open in WAL mode or its writer has \
                 crashed; close it, or run `begin exclusive; commit` on it there. `fatewire volume clone \
                 --without-journal` accepts the loss, and with --volume the journal stays with its database",
                self.state.regions[&source].title()
            )),
            _ => Ok(()),
        }
    }

    /// Refuses a cut if the transaction that it waits for has left its journal behind.
    pub(crate) fn refuse_stranded(&mut self, id: RegionId) -> CommandResult {
        let stranded = |it: &CutRow| Some((it.source, self.check_journal(it.source, &it.request).err()?.to_string()));
        let row = &self.view().cuts[&id];
        let reasons: BTreeMap<_, _> = row.volumes().filter_map(stranded).collect();
        if reasons.is_empty() || row.is_refused() {
            return Ok(());
        }
        self.end_cut(id, CutEnd::Hindered(reasons))
    }
}
