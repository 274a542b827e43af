//! Holds out a blade on another host that keeps being declared dead while it runs, until its link has been steady.
//!
//! Each new incarnation is given copies, and each death stalls their writes for a silence timeout. A dead blade asks four times a
//! second whether it may restart, on a new connection and with a page. So the gaps between its questions measure its link.
//! Both switches are asked, and each keeps its own account. All times are on the detector's clock.

use fatewire_wire::{Epoch, Incarnation, PartId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A blade restarts at once after this many deaths in a row.
const FREE_DEATHS: u32 = 2;

/// Deaths are in a row if the blade has lived for less than this in between.
const ROW_ENDS_AFTER: Duration = Duration::from_secs(120);

/// How long the link must be steady. It doubles with each further death.
const STEADY_MIN: Duration = Duration::from_secs(4);
const STEADY_MAX: Duration = Duration::from_secs(32);

/// A longer gap between two questions ends a steady time. It is just under three of their intervals.
const GAP_MAX: Duration = Duration::from_millis(700);

/// A blade that has not asked for this long may have been stopped, and is no longer named as held out.
const SHOWN_FOR: Duration = Duration::from_secs(10);

struct Record {
    epoch: Epoch,
    deaths: u32,
    steady_since: Time,
    asked_at: Time,
    is_held: bool,
}

impl Record {
    fn needed(&self) -> Duration {
        let doublings = self.deaths.checked_sub(FREE_DEATHS + 1);
        doublings.map_or(Duration::ZERO, |it| STEADY_MIN.saturating_mul(2u32.saturating_pow(it)).min(STEADY_MAX))
    }
}

#[derive(Default)]
pub struct Probation(BTreeMap<PartId, Record>);

impl Probation {
    /// Records a question from a dead incarnation, and returns whether it may restart. `is_sound` is whether this switch would
    /// otherwise let it.
    pub fn admits(&mut self, clock: Time, dead: Incarnation, is_sound: bool, slack: Duration) -> bool {
        self.0.retain(|_, record| clock.since(record.asked_at) < ROW_ENDS_AFTER);
        let fresh = Record { epoch: dead.epoch, deaths: 1, steady_since: clock, asked_at: clock, is_held: false };
        let record = self.0.entry(dead.part).or_insert(fresh);
        let has_died_again = std::mem::replace(&mut record.epoch, dead.epoch) != dead.epoch;
        record.deaths = record.deaths.saturating_add(has_died_again.into());
        if has_died_again || !is_sound || clock.since(record.asked_at) > GAP_MAX + slack {
            record.steady_since = clock;
        }
        record.asked_at = clock;
        record.is_held = clock.since(record.steady_since) < record.needed();
        is_sound && !record.is_held
    }

    /// The incarnations that have lately been told to wait, each with its deaths in a row and the steady time that it needs.
    pub fn held(&self, clock: Time) -> impl Iterator<Item = (Incarnation, u32, Duration)> {
        let held = self.0.iter().filter(move |(_, record)| record.is_held && clock.since(record.asked_at) < SHOWN_FOR);
        held.map(|(part, record)| (Incarnation { part: *part, epoch: record.epoch }, record.deaths, record.needed()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks four times a second from `clock` on, except in the last of every `period` seconds. Returns the wait in seconds.
    fn wait(probation: &mut Probation, clock: &mut Time, epoch: u32, period: u32) -> Option<u32> {
        let dead = Incarnation { part: PartId(1), epoch: Epoch(epoch) };
        let admitted = (0..1000).find(|quarter| {
            *clock = *clock + Duration::from_millis(250);
            quarter / 4 % period + 1 < period && probation.admits(*clock, dead, true, Duration::ZERO)
        });
        admitted.map(|quarters| quarters / 4)
    }

    #[test]
    fn the_steady_time_doubles_from_the_third_death_and_a_long_life_ends_the_row() {
        let (mut probation, mut clock) = (Probation::default(), Time(0));
        let waits = [1, 2, 3, 4, 5, 6, 7].map(|epoch| wait(&mut probation, &mut clock, epoch, 999).unwrap());
        assert_eq!(waits, [0, 0, 4, 8, 16, 32, 32]);
        clock = clock + ROW_ENDS_AFTER;
        assert_eq!(wait(&mut probation, &mut clock, 8, 999), Some(0));
    }

    #[test]
    fn a_link_that_keeps_flapping_keeps_its_blade_out() {
        let (mut probation, mut clock) = (Probation::default(), Time(0));
        assert_eq!([1, 2, 3].map(|epoch| wait(&mut probation, &mut clock, epoch, 4)), [Some(0), Some(0), None]);
        assert_eq!(probation.held(clock).map(|(_, deaths, _)| deaths).collect::<Vec<_>>(), [3]);
        assert_eq!(probation.held(clock + SHOWN_FOR).count(), 0);
    }
}
