//! The memory that a host's processor blades share: the pool's size, a bell for each arbiter, and an entry for each task.
//!
//! It has no lock. Only an entry's owner writes it, so a reader may see a mixture of old and new figures. That can make one
//! round of the law a poor one. The total does not rest on it: an arbiter writes what its tasks will hold, *then* adds up the
//! whole ledger, and only then grants. Of two that race, at least one so sees the other.

use crate::law::Claim;
use fatewire_wire::control_page::Words;
use fatewire_wire::pool::Totals;
use fatewire_wire::{TaskId, TenantId, Time};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

const BELLS_MAX: usize = 1024;
const ENTRIES_MAX: usize = 16_384;

// The header, in words.
const SIZE: usize = 0;
const TOTAL: usize = 1;
const ENTRIES_USED: usize = 2;
/// No later layout may move this word.
const VERSION: usize = 3;
const BELLS: usize = 8;
const ENTRIES: usize = BELLS + BELLS_MAX * BELL_WORDS;

// The words of a bell and of an entry. Both begin with their owner, which is zero while they are free.
const OWNER: usize = 0;
const RUNG: usize = 1;
const HEARD: usize = 2;
const BELL_WORDS: usize = 4;
const HELD: usize = 1;
const FIELDS: usize = 2;
const ENTRY_WORDS: usize = FIELDS + 15;

/// A process of the host. The number is never zero, and no later process has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process(pub u64);

/// When a task came to the pool, in steps of about a microsecond. It shares a word with the number of a bell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Arrival(u64);

impl Arrival {
    pub fn at(time: Time) -> Self {
        Self(time.0 / BELLS_MAX as u64)
    }
}

/// What the ledger says of one task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry {
    /// The processor blade, and the bell that wakes its arbiter.
    pub owner: Process,
    pub bell: usize,
    pub task: TaskId,
    pub pager: Process,
    pub tenant: TenantId,
    /// The tenant's quota and the blade's capacity, or zero where there is none.
    pub quota: i64,
    pub capacity: i64,
    /// The rack, within which the quota applies.
    pub rack: u16,
    /// See [`crate::Member::is_in_cgroup`].
    pub is_in_cgroup: bool,
    /// See [`crate::Member::shared_cgroup`].
    pub shared_cgroup: u32,
    /// See [`fatewire_wire::pool::Demand::expected`], and whether it has yet to start. A queued task that expects nothing has yet to report.
    pub expected: i64,
    pub is_queued: bool,
    pub arrived: Arrival,
    pub claim: Claim,
}

impl Entry {
    /// The fields that take a word each, in the ledger's order.
    fn sizes(&mut self) -> [&mut i64; 9] {
        let Claim { floor, limit, least, used, wanted, cap, .. } = &mut self.claim;
        [&mut self.quota, &mut self.capacity, &mut self.expected, floor, limit, least, used, wanted, cap]
    }

    /// Those that take a bit each.
    fn flags(&mut self) -> [&mut bool; 5] {
        let Claim { is_busy, is_in_need, is_stuck, .. } = &mut self.claim;
        [is_busy, is_in_need, is_stuck, &mut self.is_in_cgroup, &mut self.is_queued]
    }
}

/// A handle to a host's ledger.
#[derive(Clone)]
pub struct Ledger(Words);

impl Ledger {
    /// The size of a ledger, in words.
    pub const WORDS: usize = ENTRIES + ENTRIES_MAX * ENTRY_WORDS;

    /// The version of its layout. Blades can share a ledger only if theirs are equal. A new one needs a new protocol too, since that is
    /// what keeps a blade from being handed over to it.
    pub const VERSION: u64 = 0;

    /// Makes [`Ledger::WORDS`] zeroed words an empty pool without a set size.
    pub fn create(words: Words) -> Self {
        let ledger = Self(words);
        ledger.words()[VERSION].store(Self::VERSION, SeqCst);
        ledger
    }

    /// The ledger that another process or program has made, unless it has another layout.
    pub fn open(words: Words) -> Option<Self> {
        Some(Self(words))
            .filter(|it| it.words().len() == Self::WORDS && it.words()[VERSION].load(SeqCst) == Self::VERSION)
    }

    fn words(&self) -> &[AtomicU64] {
        (*self.0).as_ref()
    }

    fn bell_words(&self, bell: usize) -> &[AtomicU64] {
        &self.words()[BELLS + bell % BELLS_MAX * BELL_WORDS..][..BELL_WORDS]
    }

    fn entry_words(&self, place: usize) -> &[AtomicU64] {
        &self.words()[ENTRIES + place * ENTRY_WORDS..][..ENTRY_WORDS]
    }

    fn places(&self) -> std::ops::Range<usize> {
        0..usize::try_from(self.words()[ENTRIES_USED].load(SeqCst)).unwrap_or(0).min(ENTRIES_MAX)
    }

    /// The size that the operator has set.
    pub fn size(&self) -> Option<u64> {
        Some(self.words()[SIZE].load(SeqCst)).filter(|bytes| *bytes > 0)
    }

    /// Sets [`Ledger::size`]. An arbiter must then be rung.
    pub fn set_size(&self, bytes: Option<u64>) {
        self.words()[SIZE].store(bytes.unwrap_or(0), SeqCst);
    }

    /// Records what the pool had in the last round.
    pub(crate) fn set_total(&self, bytes: i64) {
        self.words()[TOTAL].store(bytes.cast_unsigned(), Relaxed);
    }

    /// The pool as a whole.
    pub fn totals(&self) -> Totals {
        let claims = Vec::from_iter(self.entries().map(|(_, entry)| entry.claim));
        let sum = |figure: fn(&Claim) -> i64| claims.iter().map(figure).sum::<i64>().cast_unsigned();
        Totals {
            size_bytes: self.size().unwrap_or(self.words()[TOTAL].load(Relaxed)),
            is_sized: self.size().is_some(),
            floors_bytes: sum(|it| it.floor),
            held_bytes: sum(|it| it.held),
            owed_bytes: sum(|it| (it.held - it.cap).max(0)),
        }
    }

    /// Finds the bell that `owner` had before it replaced its program, or else takes one that no live process has.
    pub fn take_bell(&self, owner: Process, is_alive: impl Fn(Process) -> bool) -> Option<usize> {
        let holder = |bell| &self.bell_words(bell)[OWNER];
        (0..BELLS_MAX).find(|bell| holder(*bell).load(SeqCst) == owner.0).or_else(|| {
            let take = |old| (old == 0 || !is_alive(Process(old))).then_some(owner.0);
            (0..BELLS_MAX).find(|bell| holder(*bell).fetch_update(SeqCst, SeqCst, take).is_ok())
        })
    }

    /// The futex on which an arbiter sleeps. It counts the rings.
    pub fn bell(&self, bell: usize) -> &AtomicU64 {
        &self.bell_words(bell)[RUNG]
    }

    /// The count of a bell's rings when its arbiter last began a round.
    pub(crate) fn heard(&self, bell: usize) -> &AtomicU64 {
        &self.bell_words(bell)[HEARD]
    }

    /// Takes a free entry, which holds nothing.
    pub(crate) fn take(&self, owner: Process) -> Option<usize> {
        let is_free = |place: &usize| self.entry_words(*place)[OWNER].load(Relaxed) == 0;
        let place = (0..ENTRIES_MAX).filter(is_free).find(|place| self.take_over(*place, Process(0), owner))?;
        self.words()[ENTRIES_USED].fetch_max(place as u64 + 1, SeqCst);
        Some(place)
    }

    /// Makes `owner` the owner of an entry, if it is still `former`'s.
    pub(crate) fn take_over(&self, place: usize, former: Process, owner: Process) -> bool {
        self.entry_words(place)[OWNER].compare_exchange(former.0, owner.0, SeqCst, SeqCst).is_ok()
    }

    /// Frees one of the caller's entries.
    pub(crate) fn free(&self, place: usize) {
        self.entry_words(place).iter().rev().for_each(|word| word.store(0, SeqCst));
    }

    /// Writes one of the caller's entries.
    pub(crate) fn write(&self, place: usize, mut entry: Entry) {
        let flags = entry.flags().into_iter().rev().fold(0, |flags, flag| flags << 1 | u64::from(*flag));
        let flags = flags | u64::from(entry.rack) << 16 | u64::from(entry.shared_cgroup) << 32;
        let bids = u64::from(entry.claim.gain) << 32 | u64::from(entry.claim.loss);
        let bell = entry.arrived.0 * BELLS_MAX as u64 + entry.bell as u64;
        let others = [bell, entry.task.0, entry.pager.0, entry.tenant.0, bids, flags];
        let sizes = entry.sizes().map(|size| size.cast_unsigned());
        for (word, value) in self.entry_words(place)[FIELDS..].iter().zip(sizes.into_iter().chain(others)) {
            word.store(value, Relaxed);
        }
        self.set_held(place, entry.claim.held);
    }

    pub(crate) fn set_held(&self, place: usize, bytes: i64) {
        self.entry_words(place)[HELD].store(bytes.cast_unsigned(), SeqCst);
    }

    /// What all tasks hold.
    pub(crate) fn held(&self) -> i64 {
        self.places().map(|place| self.entry_words(place)[HELD].load(SeqCst).cast_signed()).sum()
    }

    /// The entries that are in use, with their places.
    #[allow(clippy::cast_possible_truncation, reason = "words are taken apart")]
    pub(crate) fn entries(&self) -> impl Iterator<Item = (usize, Entry)> {
        self.places().filter_map(|place| {
            let words = self.entry_words(place);
            let owner = Process(Some(words[OWNER].load(SeqCst)).filter(|owner| *owner != 0)?);
            let held = words[HELD].load(SeqCst).cast_signed();
            let [sizes @ .., bell, task, pager, tenant, bids, flags]: [u64; ENTRY_WORDS - FIELDS] =
                std::array::from_fn(|index| words[FIELDS + index].load(Relaxed));
            let mut entry = Entry {
                owner,
                bell: bell as usize % BELLS_MAX,
                arrived: Arrival(bell / BELLS_MAX as u64),
                task: TaskId(task),
                pager: Process(pager),
                tenant: TenantId(tenant),
                rack: (flags >> 16) as u16,
                shared_cgroup: (flags >> 32) as u32,
                claim: Claim { held, gain: (bids >> 32) as u32, loss: bids as u32, ..Claim::default() },
                ..Entry::default()
            };
            entry.sizes().into_iter().zip(sizes).for_each(|(size, word)| *size = word.cast_signed());
            entry.flags().into_iter().enumerate().for_each(|(bit, flag)| *flag = flags >> bit & 1 != 0);
            Some((place, entry))
        })
    }

    /// Whether a task in this [shared cgroup](crate::Member::shared_cgroup) may have a loan.
    pub fn has_borrower_in(&self, cgroup: u32) -> bool {
        cgroup != 0 && self.entries().any(|(_, it)| it.shared_cgroup == cgroup && it.claim.may_borrow())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;

    fn zeros(words: usize) -> Words {
        Arc::new(Vec::from_iter((0..words).map(|_| AtomicU64::new(0))))
    }

    /// If this fails, raise [`Ledger::VERSION`] along with the figures.
    #[test]
    fn the_layout_is_that_of_its_version() {
        let ledger = Ledger::create(zeros(Ledger::WORDS));
        ledger.set_size(Some(101));
        ledger.set_total(102);
        let bells = [103, 104].map(|owner| ledger.take_bell(Process(owner), |_| true).unwrap());
        ledger.bell(bells[1]).store(105, SeqCst);
        ledger.heard(bells[1]).store(106, SeqCst);
        let (is_busy, is_in_need, is_stuck) = (true, false, true);
        let [floor, limit, least, used, wanted, cap, held] = [10, 11, 12, 13, 14, 15, 16];
        let first = Entry {
            owner: Process(104),
            bell: 1,
            task: TaskId(2),
            pager: Process(3),
            tenant: TenantId(4),
            quota: 5,
            capacity: 6,
            rack: 7,
            is_in_cgroup: true,
            shared_cgroup: 8,
            expected: 9,
            is_queued: false,
            arrived: Arrival(3),
            claim: Claim {
                floor,
                limit,
                least,
                used,
                wanted,
                cap,
                held,
                gain: 1,
                loss: 2,
                is_busy,
                is_in_need,
                is_stuck,
            },
        };
        let claim = Claim { is_busy: true, is_in_need: true, ..Claim::default() };
        let second = Entry { owner: Process(103), is_in_cgroup: true, is_queued: true, claim, ..Entry::default() };
        let third = Entry { owner: Process(103), claim: Claim { is_in_need: false, ..claim }, ..Entry::default() };
        [first, second, third].into_iter().for_each(|it| ledger.write(ledger.take(it.owner).unwrap(), it));
        assert!(ledger.entries().map(|(_, it)| it).eq([first, second, third]));

        let words = Vec::from_iter(ledger.words().iter().map(|it| it.load(SeqCst)));
        assert_eq!((Ledger::VERSION, words.len()), (0, 282_632));
        assert_eq!(words[..16], [101, 102, 3, 0, 0, 0, 0, 0, 103, 0, 0, 0, 104, 105, 106, 0]);
        let first = [104, 16, 5, 6, 9, 10, 11, 12, 13, 14, 15, 0xC01, 2, 3, 4, 0x1_0000_0002, 0x8_0007_000D];
        assert_eq!((&words[4104..4121], [4121, 4137, 4154].map(|it| words[it])), (&first[..], [103, 0x1B, 1]));
    }

    #[test]
    fn a_ledger_of_another_version_or_size_does_not_open() {
        let words = zeros(Ledger::WORDS);
        let ledger = Ledger::create(words.clone());
        assert!(Ledger::open(words.clone()).is_some() && Ledger::open(zeros(Ledger::WORDS + 1)).is_none());
        ledger.words()[VERSION].fetch_add(1, SeqCst);
        assert!(Ledger::open(words).is_none());
    }
}
