//! What a storage blade that ends in good order leaves to its next incarnation.
//!
//! A disk alone cannot show that it has every write that it acknowledged, and has no retry table. With a will, the next
//! incarnation can tell a switch that remembers nothing that a copy is exactly as an earlier incarnation left it.

use crate::replica::Replica;
use crate::store::Pages;
use fatewire_wire::blade::CleanShutdown;
use fatewire_wire::retry_table::{RetryTable, RetryTableV1};
use fatewire_wire::{GroupId, Position, decode, encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The layout's version. It seeds the checksum, so a will in an unknown layout counts as none.
const FORMAT_VERSION: u64 = 2;

/// The layout of version 1, which differs only in its retry tables.
type WillV1 = BTreeMap<GroupId, (Position, RetryTableV1, Vec<CleanShutdown>)>;

/// How many lives a copy remembers. The one that matters is the last to have been made a member.
const FOREBEARS_MAX: usize = 16;

/// One copy's part of a will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bequest {
    position: Position,
    retry_table: RetryTable,
    clean_shutdowns: Vec<CleanShutdown>,
}

impl Bequest {
    /// What `copy` leaves, at the end of `incarnation`.
    pub fn of<P: Pages>(copy: Replica<P>, incarnation: Option<CleanShutdown>) -> Self {
        let position = copy.position();
        let clean_shutdowns = incarnation.into_iter().chain(copy.clean_shutdowns).take(FOREBEARS_MAX).collect();
        Self { position, retry_table: copy.retry_table, clean_shutdowns }
    }

    /// Gives it to a copy that has just been opened, unless the disk no longer holds what was left.
    pub fn pass_to<P: Pages>(self, copy: &mut Replica<P>) {
        if copy.position() == self.position {
            (copy.retry_table, copy.clean_shutdowns) = (self.retry_table, self.clean_shutdowns);
        }
    }
}

/// What one incarnation of a blade knew of its copies, beyond their pages. Having none is always safe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Will(pub(crate) BTreeMap<GroupId, Bequest>);

impl Will {
    /// Its stored form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        bytes.extend(xxh3_64_with_seed(&bytes, FORMAT_VERSION).to_le_bytes());
        bytes
    }

    /// The will in `bytes`, if they are whole.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (body, sum) = bytes.split_last_chunk()?;
        let has_format = |version| xxh3_64_with_seed(body, version).to_le_bytes() == *sum;
        if has_format(1) {
            let bequests =
                decode::<WillV1>(body).ok()?.into_iter().map(|(group, (position, retry_table, clean_shutdowns))| {
                    (group, Bequest { position, retry_table: retry_table.into(), clean_shutdowns })
                });
            return Some(Self(bequests.collect()));
        }
        has_format(FORMAT_VERSION).then(|| decode(body).ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Store;
    use crate::fake::{FakePages, FakeStore};
    use fatewire_wire::blade::Patch;
    use fatewire_wire::retry_table::Gap;
    use fatewire_wire::{Epoch, Generation, MapId, PortId, TaskId, Version};

    const INCARNATION: CleanShutdown = CleanShutdown { epoch: Epoch(4), opened: Version(9) };

    fn copy_at(seq: u64) -> Replica<FakePages> {
        let mut copy = Replica::new(FakeStore.open(GroupId(1), 8).unwrap(), 8);
        copy.import(&Patch::default(), Position { term: 2, seq }).unwrap();
        copy
    }

    #[test]
    fn a_disk_that_has_changed_inherits_nothing() {
        let (bequest, mut same, mut older) = (Bequest::of(copy_at(5), Some(INCARNATION)), copy_at(5), copy_at(4));
        bequest.clone().pass_to(&mut same);
        bequest.pass_to(&mut older);
        assert_eq!((same.clean_shutdowns, older.clean_shutdowns), (vec![INCARNATION], vec![]));
    }

    /// Two copies as the code of format 1 stored them. Each has one write, and the second also has a gap.
    const FORMAT_1: [u8; 57] = [
        0, 2, 1, 2, 25, 1, 7, 1, 3, 0, 0, 42, 1, 9, 3, 1, 4, 9, 2, 2, 25, 2, 7, 1, 3, 0, 0, 42, 255, 255, 255, 255,
        255, 255, 255, 255, 255, 1, 0, 3, 20, 8, 3, 1, 9, 3, 1, 4, 9, 95, 200, 210, 144, 71, 40, 215, 236,
    ];

    #[test]
    fn a_will_of_format_1_opens_whole_with_or_without_a_gap() {
        let will = Will::from_bytes(&FORMAT_1).unwrap();
        let gap = Gap { seq: 20, last_mapping: MapId(8), generation: Generation(3) };
        for (group, gap) in [(1, None), (2, Some(gap))] {
            let Bequest { position, retry_table, clean_shutdowns } = &will.0[&GroupId(group)];
            assert_eq!(
                (*position, &clean_shutdowns[..], retry_table.gap()),
                (Position { term: 2, seq: 25 }, &[INCARNATION][..], gap)
            );
            let port = PortId { task: TaskId(7), index: 1 };
            assert!(
                retry_table.tasks().eq([port.task]) && retry_table.has(port, 2, 41) && !retry_table.has(port, 2, 42)
            );
            assert!(retry_table.writers().map(|it| (it.mapping, it.generation)).eq([(MapId(9), Generation(3))]));
        }
        assert_eq!(Will::from_bytes(&will.to_bytes()), Some(will));
    }

    #[test]
    fn a_torn_or_damaged_will_counts_as_none() {
        let will = Will([(GroupId(1), Bequest::of(copy_at(5), Some(INCARNATION)))].into());
        let bytes = will.to_bytes();
        assert_eq!(Will::from_bytes(&bytes), Some(will));
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            assert_eq!((Will::from_bytes(&flipped), Will::from_bytes(&bytes[..at])), (None, None));
        }
    }
}
