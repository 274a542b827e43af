//! Tells the supervisor how many bytes pass, sooner than a report would. It needs that to tell a queue from a cut.

use crate::Tables;
use fatewire_wire::{PAGE_SIZE, Time};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct Traffic {
    bytes: u64,
    /// The pipeline's count of reads at the last call that published. Their pages may come through a window, and in no frame.
    reads: u64,
    publish_at: Time,
    owes_look: bool,
}

impl Traffic {
    #[inline]
    pub fn received(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
    }

    /// Has this turn publish, because the supervisor has asked.
    pub fn owe_look(&mut self) {
        (self.publish_at, self.owes_look) = (Time(0), true);
    }

    /// Returns whether the supervisor waits to be told.
    #[inline]
    pub fn publish(&mut self, now: Time, reads: u64, tables: &Tables) -> bool {
        if now < self.publish_at {
            return false;
        }
        tables.add_carried(self.bytes.max((reads - self.reads) * PAGE_SIZE as u64));
        std::mem::replace(self, Self { bytes: 0, reads, publish_at: now + INTERVAL, owes_look: false }).owes_look
    }
}
