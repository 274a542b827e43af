//! The history of the simulated clients' operations, which the checker judges at the end of a run. It also tracks how
//! new each replica's data must be, so that the observer can check replicas while the run goes on.

use fatewire_check::record::{Action, Nanos, Op, Outcome, Region, RegionIndex};
use fatewire_check::{Record, stamp};
use fatewire_wire::PAGE_SIZE;
use std::collections::BTreeMap;

/// Each page is recorded as two halves, so that writes to part of a page are checked too.
pub const HALF: usize = PAGE_SIZE / 2;

/// Identifies half of a page, by its region and by `2 * page + half`.
pub type Cell = (RegionIndex, u64);

/// What is needed to decide whether a replica's value for one cell is new enough.
#[derive(Default)]
struct Freshness {
    /// The latest start time of any write or discard whose effect a client has seen, through an acknowledgement or a
    /// read. A replica must not hold a value that was acknowledged before this time.
    floor: Nanos,
    /// The cell's writes and discards, as indexes into the record's operations.
    changes: Vec<usize>,
}

#[derive(Default)]
pub struct History {
    pub record: Record,
    /// For each region, the pages that clients use, with the most heavily used first.
    pub pages: Vec<Vec<u64>>,
    /// The cells on which an operation has just completed, and whose replicas the observer has yet to check.
    pub to_audit: Vec<Cell>,
    pub has_packable_values: bool,
    last_value: u64,
    freshness: BTreeMap<Cell, Freshness>,
}

/// Returns a number that is unique to the cell. It goes into the cell's stamps, so that misplaced data is detected.
pub fn place((region, cell): Cell) -> u64 {
    (region as u64) << 48 | cell
}

/// Returns the value that is stamped in the cell's half of a page `image`. An empty image is a hole, whose value is
/// zero.
pub fn value_in(image: &[u8], cell: Cell) -> u64 {
    image.chunks(HALF).nth(usize::from(cell.1 % 2 == 1)).map_or(0, |half| stamp::read(half, place(cell)))
}

impl History {
    pub fn add_region(&mut self, region: Region, pages: Vec<u64>) -> RegionIndex {
        self.record.regions.push(region);
        self.pages.push(pages);
        self.pages.len() - 1
    }

    pub fn fresh_value(&mut self) -> u64 {
        self.last_value += 1;
        if self.has_packable_values { stamp::mostly_packable(self.last_value) } else { self.last_value }
    }

    pub fn begin(&mut self, op: Op) {
        if matches!(op.action, Action::Write(_) | Action::Discard) {
            self.freshness.entry((op.region, op.page)).or_default().changes.push(self.record.ops.len());
        }
        self.record.ops.push(op);
    }

    /// Records the outcome of the operation at `index`. For a read, `image` is the page that it returned.
    pub fn finish(&mut self, index: usize, now: Nanos, outcome: Outcome, image: &[u8]) {
        let op = &mut self.record.ops[index];
        let cell = (op.region, op.page);
        (op.outcome, op.pending, op.end) = (outcome, now, now);
        let made_at = match op.action {
            _ if outcome != Outcome::Done => return,
            Action::Flush => return,
            Action::Write(_) | Action::Discard => op.start,
            Action::Read(_) => {
                let value = value_in(image, cell);
                op.action = Action::Read(value);
                self.changes(cell, value).map(|write| write.start).next().filter(|_| value != 0).unwrap_or(0)
            }
        };
        let floor = &mut self.freshness.entry(cell).or_default().floor;
        *floor = made_at.max(*floor);
        self.to_audit.push(cell);
    }

    /// The writes or discards that give a cell this value, newest first.
    fn changes(&self, cell: Cell, value: u64) -> impl Iterator<Item = &Op> {
        let wanted = if value == 0 { Action::Discard } else { Action::Write(value) };
        let changes = self.freshness.get(&cell).map_or(&[][..], |it| &it.changes);
        changes.iter().rev().map(|index| &self.record.ops[*index]).filter(move |op| op.action == wanted)
    }

    /// Whether a replica that holds `value` in `cell` is at least as new as everything that clients have seen.
    pub fn is_fresh(&self, cell: Cell, value: u64) -> bool {
        let floor = self.freshness.get(&cell).map_or(0, |it| it.floor);
        let emptied = self.record.regions[cell.0].emptied.last().map_or(0, |reset| reset.end);
        (value == 0 && emptied >= floor) || self.changes(cell, value).any(|op| op.acknowledged() >= floor)
    }
}
