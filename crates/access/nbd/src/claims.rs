//! Orders the writes that different TCP connections make to the same bytes.
//!
//! A hang-up arrives behind everything that the client's kernel still had to send, so a connection that its client has left can
//! look alive for any length of time. A write may therefore replace another connection's only if its own connection was still open
//! after that one had arrived. The two were then in flight together, and either order is right.

use fatewire_wire::Time;
use rangemap::RangeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

/// The ranges that a region remembers before it forgets the older half.
const MARKS_MAX: usize = 1 << 15;

/// Keeps other connections' later writes to a range waiting, for as long as it lives.
pub type Hold = Arc<()>;

/// A [`Hold`], and the connection that has it.
type Holder = (u64, Weak<()>);

/// The last claim to a range.
#[derive(Clone)]
struct Mark {
    connection: u64,
    /// When the latest of the writes to the range arrived.
    arrived: Time,
    /// The holds of this claim, and of the earlier ones that it found.
    holders: Arc<[Holder]>,
}

impl PartialEq for Mark {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.holders, &other.holders)
    }
}

/// The recent writes to one region.
#[derive(Default)]
pub struct Claims(Mutex<Marks>);

#[derive(Default)]
struct Marks {
    ranges: RangeMap<u64, Mark>,
    /// Any range may have had another write up to this time.
    forgotten: Time,
    /// How many ranges were left after the last were forgotten.
    kept: usize,
}

/// A write's place in the order.
pub struct Ticket {
    pub hold: Hold,
    /// Its connection must have been open after this time.
    pub contested: Time,
    ahead: Vec<Weak<()>>,
}

impl Ticket {
    /// Whether the other connections' earlier writes to its range have ended.
    pub fn is_due(&self) -> bool {
        self.ahead.iter().all(|hold| hold.strong_count() == 0)
    }
}

impl Claims {
    /// Queues a write to `bytes` that arrived at `arrived`.
    pub fn claim(&self, connection: u64, bytes: Range<u64>, mut arrived: Time) -> Ticket {
        let mut marks = self.0.lock().expect("a panic ends the process");
        let (hold, mut contested, mut holders) = (Hold::default(), marks.forgotten, Vec::<Holder>::new());
        for (_, mark) in marks.ranges.overlapping(&bytes) {
            arrived = arrived.max(mark.arrived);
            if mark.connection != connection {
                contested = contested.max(mark.arrived);
            }
            holders.extend(mark.holders.iter().filter(|(_, hold)| hold.strong_count() > 0).cloned());
        }
        holders.sort_unstable_by_key(|(_, hold)| hold.as_ptr());
        holders.dedup_by_key(|(_, hold)| hold.as_ptr());
        let ahead = holders.iter().filter(|(other, _)| *other != connection).map(|(_, hold)| hold.clone()).collect();
        holders.push((connection, Arc::downgrade(&hold)));
        marks.ranges.insert(bytes, Mark { connection, arrived, holders: holders.into() });
        if marks.ranges.len() > MARKS_MAX.max(2 * marks.kept) {
            marks.forget_half();
        }
        Ticket { hold, contested, ahead }
    }
}

impl Marks {
    fn forget_half(&mut self) {
        let mut times = Vec::from_iter(self.ranges.iter().map(|(_, mark)| mark.arrived));
        let middle = times.len() / 2;
        self.forgotten = self.forgotten.max(*times.select_nth_unstable(middle).1);
        let is_held = |mark: &Mark| mark.holders.iter().any(|(_, hold)| hold.strong_count() > 0);
        let all = std::mem::take(&mut self.ranges).into_iter();
        self.ranges = all.filter(|(_, mark)| mark.arrived > self.forgotten || is_held(mark)).collect();
        self.kept = self.ranges.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_waits_for_every_earlier_one_of_another_connection_to_its_bytes() {
        let claims = Claims::default();
        let (first, second) = (claims.claim(1, 0..100, Time(5)), claims.claim(1, 0..100, Time(6)));
        let (beside, over) = (claims.claim(2, 100..200, Time(7)), claims.claim(2, 99..100, Time(7)));
        assert!(second.is_due() && beside.is_due());
        assert_eq!([second.contested, beside.contested, over.contested], [Time(0), Time(0), Time(6)]);
        drop(second);
        assert!(!over.is_due());
        drop(first);
        assert!(over.is_due());
    }

    #[test]
    fn a_forgotten_write_still_contests_its_bytes_and_one_in_progress_is_not_forgotten() {
        let claims = Claims::default();
        let _slow = claims.claim(1, 0..1, Time(1));
        (2..4 * MARKS_MAX as u64).for_each(|nth| drop(claims.claim(1, nth..nth + 1, Time(nth))));
        assert!(claims.0.lock().unwrap().ranges.len() <= MARKS_MAX + 2);
        assert!(claims.claim(2, 50..51, Time(2)).contested >= Time(50));
        assert!(!claims.claim(2, 0..1, Time(2)).is_due());
    }
}
