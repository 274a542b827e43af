//! Checks a blade's frame against the group's state, before any number in it is used.
//!
//! Blades are trusted with pages, but a faulty blade must not be able to crash the active switch and then the standby.

use super::Group;
use fatewire_wire::Incarnation;
use fatewire_wire::blade::{FromBlade, Outbound, Receipt};

/// No group gets this far, and the sequence cannot overflow from here.
const SEQ_MAX: u64 = 1 << 62;

impl Group {
    /// Whether a correct blade could have sent this frame. A late answer to abandoned work passes this check, and is
    /// ignored afterwards.
    pub fn is_possible(&self, from: Incarnation, frame: &Outbound<'_>) -> bool {
        let pages = self.assignment.row.pages;
        match frame {
            Outbound::Fetched(head, body) => self.stream.fits_read(from, head, body),
            Outbound::SeqPoint(point) => point.seq.get() <= self.stream.sequenced || self.replica(from).is_none(),
            Outbound::Control(FromBlade::Opened { pedigree, .. }) => {
                let are_ordered = pedigree.lineage.is_sorted_by_key(|term| term.start.seq);
                are_ordered && pedigree.marks().all(|mark| mark.seq <= SEQ_MAX)
            }
            Outbound::Control(FromBlade::Patch { end, next_end, patch, .. }) => {
                end <= next_end && *next_end <= pages && patch.fits(pages)
            }
            Outbound::Control(FromBlade::Delivered { receipt, .. }) => {
                let Receipt { range, end, next_end, unread, .. } = receipt;
                [range.start, *end, *next_end, pages].is_sorted() && unread.iter().all(|page| page < end)
            }
            Outbound::Control(FromBlade::Digests { end, digests, .. }) => {
                *end <= pages && digests.iter().all(|it| it.0 < pages)
            }
            Outbound::Control(FromBlade::Lacks { pages: lacking, .. }) => {
                lacking.start < lacking.end && lacking.end <= pages
            }
            Outbound::Control(_) => true,
        }
    }
}
