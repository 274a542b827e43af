//! Which copy of a volume to trust when every one of them has restarted.
//!
//! Each member's disk held every acknowledged flush when its blade stopped, but a disk may since have been wiped or
//! swapped for an earlier copy, and cannot tell. So the furthest copy wins, provided that:
//!
//! 1. it is whole, and has reached the floor in the group's row;
//! 2. it has every flush that this switch remembers acknowledging;
//! 3. if the switch remembers nothing, every member has answered, since any of them may be the only honest one.

use super::Served;
use crate::mail::WatermarkReport;
use fatewire_wire::view::LEAP;
use fatewire_wire::{Incarnation, MapId, Position, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// Copies at this position win. With `lost_writes`, the switch cannot rule out that they lack some.
    Trust { winner: Position, lost_writes: bool },
    /// They could win, at the price of their tasks, which an absent member may yet spare.
    Hesitate(Position),
    /// Nothing that has answered is known to be current, for this reason.
    Wait(&'static str),
}

const ABSENT: &str =
    "the volume waits for a storage blade that holds it to be started, since no other copy is known to be current";
const OUTDATED: &str =
    "every copy of the volume is older than its last acknowledged flush: its blades' folders were wiped or replaced";

pub const FOREIGN: &str = "the volume's blades hold another under its number, from before the controller lost its log; \
    restore that log, or delete this volume, which erases the other, and create it again";

/// Whether a volume that has never served has a copy with writes. A log may repeat a lost one's ids, so that copy
/// is another volume's, unless a forced recovery since then may have lost only the record that this one served.
pub fn is_foreign(answers: &[Position], floor: Position, now: Version) -> bool {
    floor == Position::default() && answers.iter().any(|copy| copy.seq > 0 && copy.term / LEAP >= now.0 / LEAP)
}

/// Chooses among the `answers` of a group that has `members` and `floor`.
pub fn choose(answers: &[Position], members: usize, floor: Position, remembered: Option<Served>) -> Choice {
    let everyone = answers.len() == members;
    let never_served = floor == Position::default();
    let current = |best: &Position| *best >= floor && remembered.is_none_or(|past| best.seq >= past.flushed);
    // A copy that is just what this switch served beats one with an earlier switch epoch's writes, which it never confirmed.
    let served = |it: &Position| remembered.is_some_and(|past| (past.confirmed..=past.sequenced).contains(&it.seq));
    let Some(winner) = answers.iter().copied().filter(current).max_by_key(|it| (served(it), *it)) else {
        return Choice::Wait(if everyone { OUTDATED } else { ABSENT });
    };
    let lost_writes = !never_served && !served(&winner);
    match remembered {
        _ if everyone || !lost_writes => Choice::Trust { winner, lost_writes },
        Some(_) => Choice::Hesitate(winner),
        None => Choice::Wait(ABSENT),
    }
}

/// Whether a copy holds what the winner does. A new volume's are all empty, whichever of them an earlier switch had
/// begun a term on.
pub fn is_level(copy: Position, winner: Position, floor: Position) -> bool {
    copy == winner || floor == Position::default() && (copy.seq, winner.seq) == (0, 0)
}

/// The copy to go on from with nothing lost, if all of a group's `members` have `heirs`. Each comes with the rows
/// that its forebear was last opened with.
///
/// One heir is not enough, since a member may serve reads and retries alone before the others are dropped. For the
/// same reason the one that was opened last wins, even against a longer history that it has been seen to lack.
pub fn choose_heir(heirs: &[(Version, Position)], members: usize) -> Option<Position> {
    heirs.iter().max().filter(|_| heirs.len() == members).map(|(_, position)| *position)
}

/// The mappings that were told of nothing that the `winner` among `answers` lacks.
///
/// Another copy may have served reads without the winner's last writes. One of those may be from a task that had been
/// declared dead by then, and must not appear now. So nobody then vouches for a mapping that has ended.
pub fn vouch(report: &WatermarkReport, members: &[Incarnation], answers: &[Position], winner: Position) -> Vec<MapId> {
    let WatermarkReport { present, ended } = report;
    let forked =
        present.iter().chain(ended).any(|it| it.watermark.is_short_handed(members) && it.watermark.seq() < winner.seq)
            && answers.iter().any(|copy| copy.seq < winner.seq);
    let witnesses = present.iter().chain(ended.iter().filter(|_| !forked));
    witnesses.filter(|it| it.watermark.seq() <= winner.seq).map(|it| it.mapping).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::{Epoch, GroupId, PartId, page::Watermark, switch::MappingWatermark};

    const FLOOR: Position = at(3, 10);
    const WIPED: Position = at(0, 0);
    const PAST: Option<Served> = Some(Served { confirmed: 30, flushed: 20, sequenced: 32, last_mapping: MapId(0) });

    const fn at(term: u64, seq: u64) -> Position {
        Position { term, seq }
    }

    #[test]
    fn with_no_memory_every_member_must_answer_and_the_furthest_wins() {
        assert_eq!(choose(&[at(3, 25)], 2, FLOOR, None), Choice::Wait(ABSENT));
        assert_eq!(choose(&[WIPED, at(3, 25)], 2, FLOOR, None), Choice::Trust { winner: at(3, 25), lost_writes: true });
    }

    #[test]
    fn an_abandoned_fork_or_a_half_built_copy_never_wins() {
        assert_eq!(choose(&[at(2, 99), at(0, 99)], 2, FLOOR, None), Choice::Wait(OUTDATED));
    }

    #[test]
    fn one_copy_is_enough_once_it_has_what_the_switch_remembers() {
        assert_eq!(choose(&[at(3, 19)], 2, FLOOR, PAST), Choice::Wait(ABSENT));
        assert_eq!(choose(&[at(3, 20)], 2, FLOOR, PAST), Choice::Hesitate(at(3, 20)));
        assert_eq!(choose(&[at(3, 30)], 2, FLOOR, PAST), Choice::Trust { winner: at(3, 30), lost_writes: false });
        assert_eq!(choose(&[at(3, 33)], 2, FLOOR, PAST), Choice::Hesitate(at(3, 33)));
        let both = [at(3, 33), at(3, 30)];
        assert_eq!(choose(&both, 2, FLOOR, PAST), Choice::Trust { winner: at(3, 30), lost_writes: false });
    }

    #[test]
    fn writes_on_a_new_volumes_blades_are_its_own_only_after_a_leap() {
        assert!(is_foreign(&[WIPED, at(3, 1)], WIPED, Version(9)));
        assert!(!is_foreign(&[WIPED, at(3, 1)], WIPED, Version(LEAP + 9)));
        assert!(!is_foreign(&[at(3, 0)], WIPED, Version(9)) && !is_foreign(&[at(3, 20)], FLOOR, Version(9)));
    }

    #[test]
    fn a_new_volume_keeps_a_copy_that_missed_the_start_of_a_term() {
        assert!(is_level(at(35, 0), at(36, 0), WIPED) && is_level(WIPED, at(36, 0), WIPED));
        assert!(!is_level(at(3, 20), at(4, 20), FLOOR) && !is_level(WIPED, at(4, 1), WIPED));
    }

    #[test]
    fn only_an_absence_among_the_present_members_makes_a_fork_and_no_old_watermark_hides_it() {
        let [then, now] =
            [1, 2].map(|epoch| [1, 2].map(|part| Incarnation { part: PartId(part), epoch: Epoch(epoch) }));
        let told = |id, watermark| MappingWatermark { group: GroupId(1), mapping: MapId(id), watermark };
        let unaffected = |reader, stale| {
            let (present, ended) = (vec![told(2, reader)], vec![told(3, Watermark::at(19)), told(4, stale)]);
            let unaffected = vouch(&WatermarkReport { present, ended }, &now, &[at(3, 20), at(3, 21)], at(3, 21));
            unaffected.into_iter().map(|mapping| mapping.0).collect::<Vec<_>>()
        };
        let (old, new) = (Watermark::short_handed(20, &then), Watermark::short_handed(20, &now));
        assert_eq!(unaffected(Watermark::at(20), old), [2, 3, 4]);
        assert_eq!(unaffected(old, Watermark::at(99)), [2, 3]);
        assert_eq!([unaffected(new, Watermark::at(99)), unaffected(new, Watermark::at(21))], [[2]; 2]);
        assert_eq!(unaffected(new.merge(old, Watermark::at(20)), old), [2], "a late answer hid a newer one");
        assert_eq!(unaffected(new.merge(Watermark::at(20), new), old), [2, 3, 4]);
    }

    #[test]
    fn a_new_volume_starts_empty() {
        assert_eq!(choose(&[WIPED], 2, WIPED, None), Choice::Trust { winner: WIPED, lost_writes: false });
    }
}
