//! Detects a copy of a volume that stays much slower than its mirror, and asks the controller to move it.
//!
//! A copy is compared only with the other copies of the same pages, so nothing moves when all disks are slow. A blade
//! that was found slow is not offered as a destination for a long time, so no copy moves back and forth.
//!
//! A slow link delays a copy just as a slow disk does, and it delays the other blades of that host too. Blades behind a
//! slow link are therefore not offered as destinations either.

use crate::mail::{Activity, Lag};
use fatewire_wire::command::{MoveRequest, MoveRoute};
use fatewire_wire::view::{PartKind, View};
use fatewire_wire::{GroupId, Incarnation, PartId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A copy is slow in a window if it was late for at least 1/`LATE_FRACTION` of the window, and for at least `SLOWER`
/// times as long as its fastest mirror had any request outstanding.
const LATE_FRACTION: u32 = 3;
const SLOWER: u32 = 4;

/// A copy moves when its score reaches this. The score rises by one in each slow window, and falls by one in each
/// window in which the copy was used and not slow.
const PATIENCE: u32 = 6;

/// How long a blade that was found slow is excluded as a destination. A restart ends the exclusion.
const EXCLUDE_FOR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Disks {
    /// For each group that was used in the current window, the total lag of each member.
    window: BTreeMap<GroupId, BTreeMap<Incarnation, Lag>>,
    scores: BTreeMap<(GroupId, Incarnation), u32>,
    excluded_until: BTreeMap<Incarnation, Time>,
}

impl Disks {
    pub fn count(&mut self, activity: &Activity) {
        for (incarnation, lag) in &activity.lags {
            let sum = self.window.entry(activity.group).or_default().entry(*incarnation).or_default();
            sum.late += lag.late;
            sum.owing += lag.owing;
        }
    }

    /// Leaves out of this window the groups that have a copy on a silent blade. Its waits say nothing of its speed.
    pub fn overlook(&mut self, is_silent: impl Fn(PartId) -> bool) {
        self.window.retain(|_, lags| !lags.keys().any(|it| is_silent(it.part)));
    }

    /// Ends a window of the given `length`, updates the scores, and returns the copies that are due to move.
    fn judge(&mut self, length: Duration) -> Vec<(GroupId, Incarnation)> {
        for (group, lags) in std::mem::take(&mut self.window) {
            for (incarnation, lag) in &lags {
                let quickest = lags.iter().filter(|(other, _)| *other != incarnation).map(|(_, it)| it.owing).min();
                let is_slow = lag.late >= length / LATE_FRACTION && quickest.is_some_and(|it| lag.late >= it * SLOWER);
                let score = self.scores.entry((group, *incarnation)).or_default();
                *score = if is_slow { *score + 1 } else { score.saturating_sub(1) };
            }
        }
        let due = self.scores.extract_if(.., |_, score| !(1..PATIENCE).contains(score));
        due.filter(|(_, score)| *score > 0).map(|(copy, _)| copy).collect()
    }

    /// Ends a window, and returns the moves to propose, each with the blades that may receive the copy.
    pub fn choose(
        &mut self,
        now: Time,
        length: Duration,
        view: &View,
        has_slow_link: impl Fn(PartId) -> bool,
    ) -> Vec<MoveRequest> {
        self.scores.retain(|(group, incarnation), _| {
            view.groups.get(group).is_some_and(|row| row.members.contains(incarnation))
        });
        self.excluded_until.retain(|_, until| now < *until);
        let due = self.judge(length).into_iter();
        let slow: BTreeSet<_> =
            due.filter_map(|(group, incarnation)| Some((view.groups.get(&group)?.region, incarnation))).collect();
        self.excluded_until.extend(slow.iter().map(|(_, incarnation)| (*incarnation, now + EXCLUDE_FOR)));
        let disks = view.parts.iter().filter(|(id, row)| row.kind == PartKind::Storage && !has_slow_link(**id));
        let trusted =
            disks.filter_map(|(id, _)| view.incarnation(*id)).filter(|it| !self.excluded_until.contains_key(it));
        let to: Vec<_> = trusted.map(|incarnation| incarnation.part).collect();
        let request = |(region, from): (_, Incarnation)| MoveRequest {
            region,
            neighbours: 0,
            route: MoveRoute::SlowDisk { from: from.part, to: to.clone() },
        };
        slow.into_iter().map(request).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::Epoch;

    /// Returns the first window after which a copy is due to move, and that copy's blade. `waits` gives the
    /// milliseconds for which each copy is late in a window.
    fn first_move(waits: impl Fn(u32) -> [u64; 2]) -> Option<(u32, PartId)> {
        let mut disks = Disks::default();
        (1..1000).find_map(|window| {
            let lag = |(part, late)| (Incarnation { part: PartId(part), epoch: Epoch(1) }, Lag { late, owing: late });
            let lags = (0..).zip(waits(window).map(Duration::from_millis)).map(lag).collect();
            disks.count(&Activity { group: GroupId(1), requests: 1, lags });
            disks.judge(Duration::from_secs(1)).first().map(|(_, incarnation)| (window, incarnation.part))
        })
    }

    #[test]
    fn only_a_copy_that_stays_much_slower_than_its_mirror_moves() {
        assert_eq!(first_move(|_| [15, 900]), Some((PATIENCE, PartId(1))));
        assert_eq!(first_move(|_| [700, 1000]), None, "both are slow");
        assert_eq!(first_move(|_| [0, 200]), None, "it is seldom late");
        assert_eq!(first_move(|window| [0, if window % 10 < 4 { 1000 } else { 0 }]), None, "it stalls and recovers");
        assert_eq!(first_move(|window| if window % 2 == 0 { [0, 1000] } else { [1000, 0] }), None, "they take turns");
    }
}
