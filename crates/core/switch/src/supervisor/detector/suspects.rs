//! Decides from the [`Table`] which parts are to be declared dead.
//!
//! A blade or the standby dies only of its own act or its own silence. Its acts are to report a failure, to join again
//! and to close its liveness link. A link that is reset or refused counts for nothing, since a firewall does that too.
//!
//! A blade with the last copy of some mirrored memory is declared dead only if its death is certain, or after a long
//! grace period in which none of its lanes has answered. Some may only wait their turn for a slow disk or link.
//! For that purpose, a copy on another blade that is also in doubt does not count. It is judged by
//! the stricter of the two blades' timeouts, or a patient blade would pass for sound long after it has gone silent.

use super::judge::Judge;
use super::table::{Table, overdue_after};
use fatewire_wire::Incarnation;
use fatewire_wire::domain::Verdict;
use fatewire_wire::view::{PartKind, View};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub struct Suspects {
    /// The parts to be declared dead, each with the reason.
    pub verdicts: BTreeMap<Incarnation, Verdict>,
    /// The parts in `verdicts`, those already proposed, and those that have crashed or been quiet for half of their
    /// silence timeout.
    pub doubted: BTreeSet<Incarnation>,
    /// The blades that are in `doubted` only because they accept no new link. They still serve the links that they have.
    pub unlinked: BTreeSet<Incarnation>,
}

fn holds_last_copy(view: &View, blade: Incarnation, is_doubted: impl Fn(&Incarnation) -> bool) -> bool {
    let mut mirrored = view.groups.values().filter(|row| row.floor.is_none() && row.replicas > 1);
    view.parts[&blade.part].kind == PartKind::Memory
        && mirrored.any(|row| row.members.contains(&blade) && row.members.iter().all(&is_doubted))
}

/// Whether every group that has a copy on `blade` has another one that is not in doubt.
fn is_dispensable(view: &View, blade: Incarnation, is_doubted: impl Fn(&Incarnation) -> bool) -> bool {
    let is_sound = |member: &Incarnation| view.alive(*member).is_some() && !is_doubted(member);
    let mut groups = view.groups.values().filter(|row| row.members.iter().any(|member| member.part == blade.part));
    groups.all(|row| row.members.iter().any(is_sound))
}

impl Suspects {
    /// Evaluates every row. `proposed` gives the parts whose deaths the controller may already have committed. `may_hide_copy`
    /// tells whether a blade may have a last copy that the rack's rows do not show, given which others are in doubt.
    pub fn weigh(
        table: &Table,
        judge: &Judge,
        view: &View,
        proposed: impl Iterator<Item = Incarnation>,
        may_hide_copy: impl Fn(Incarnation, &dyn Fn(&Incarnation) -> bool) -> bool,
    ) -> Self {
        let mut suspects = Self { doubted: proposed.collect(), ..Self::default() };
        let (mut uncertain, mut unlinked, mut lapses) = (Vec::new(), Vec::new(), BTreeMap::new());
        for row in &table.rows {
            let quiet = if row.is_excused { Duration::ZERO } else { row.on_all_links(row.quiet) };
            let (part, lane_quiet, silence) = (row.part, row.waits.answer, row.detect.silence + table.slack);
            // The standby is asked only about overdue parts.
            let has_left = row.has_left && quiet >= overdue_after(row.detect, table.slack) && quiet >= silence / 2;
            let certain = row.certain.clone().or(has_left.then_some(Verdict::LinkClosed));
            let weighed = quiet.max(lane_quiet / row.lane_silences());
            let turned_away = row.waits.link / row.lane_silences();
            // A stuck data lane is given longer before it is fatal, but not before its copies stop counting.
            lapses.insert(part, quiet.max(lane_quiet).max(turned_away));
            if certain.is_some() || row.has_crashed || weighed >= silence / 2 {
                suspects.doubted.insert(part);
            } else if turned_away >= silence / 2 && suspects.doubted.insert(part) {
                suspects.unlinked.insert(part);
            }
            let unheard = quiet.max(lane_quiet.min(row.pages_quiet));
            let spent_grace = unheard.min(table.sound_for) >= row.detect.last_copy_grace + table.slack;
            match certain {
                Some(verdict) => _ = suspects.verdicts.insert(part, verdict),
                None if row.has_crashed => uncertain.push((part, Verdict::LinkClosed, spent_grace)),
                None if weighed >= silence => uncertain.push((part, Verdict::Silent, spent_grace)),
                None if turned_away >= silence => unlinked.push(part),
                None => {}
            }
        }
        let doubted_beside = |blade: Incarnation| {
            let (doubted, lapses) = (&suspects.doubted, &lapses);
            let limit = (view.parts[&blade.part].detect.silence + table.slack) / 2;
            move |other: &Incarnation| doubted.contains(other) || lapses.get(other).is_some_and(|it| *it >= limit)
        };
        let may_hide_copy = |blade| may_hide_copy(blade, &doubted_beside(blade));
        uncertain.retain(|(blade, _, spent_grace)| *spent_grace || !may_hide_copy(*blade));
        for (incarnation, verdict, spent_grace) in uncertain {
            if spent_grace || !holds_last_copy(view, incarnation, doubted_beside(incarnation)) {
                suspects.verdicts.insert(incarnation, verdict);
            }
        }
        // Such a blade may only lack a thread for now, and still serves its other lanes. So it goes only if no data does.
        unlinked.retain(|blade| is_dispensable(view, *blade, doubted_beside(*blade)) && !may_hide_copy(*blade));
        suspects.verdicts.extend(unlinked.into_iter().map(|blade| (blade, Verdict::Silent)));
        suspects.verdicts.retain(|part, verdict| {
            // A part that has missed the roll call may be serving with switches that the log has forgotten.
            let is_absent = *verdict == Verdict::Silent && view.era.absent.contains(&part.part);
            !is_absent && table.row(*part).is_some_and(|row| !judge.spares(table, row, verdict))
        });
        suspects
    }
}
