//! Writes a pager's own data to free slots of its region, and reads it back in another pager.

use std::sync::Arc;
use std::time::Duration;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian as le};

use crate::ledger::Ledger;
use crate::pager::Pager;
use crate::remote::growth::GRAIN_PAGES;
use crate::remote::slots::{Digest, DigestKey, Slot, Stored};
use crate::remote::{Link, NoRoom, Remote, Request};
use crate::threads::lock;
use crate::{Failure, PAGE_BYTES};

const ANSWER_WAIT: Duration = Duration::from_millis(100);

/// A slot and the digest of its contents. The default leads nowhere.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Pointer {
    /// One more than the slot's page.
    slot: le::U32,
    digest: [u8; 12],
}

impl Pointer {
    pub fn new(slot: Slot, digest: Digest) -> Self {
        Self { slot: (slot.page() + 1).into(), digest: digest.0 }
    }

    pub fn slot(&self) -> Option<Slot> {
        self.slot.get().checked_sub(1).map(Slot::at)
    }

    pub fn digest(&self) -> Digest {
        Digest(self.digest)
    }
}

/// Slots that are neither overwritten nor discarded for as long as this lives.
pub struct Pinned {
    ledger: Arc<Ledger>,
    slots: Vec<Slot>,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.ledger.release_slots(std::mem::take(&mut self.slots));
    }
}

pub struct Writer<'a> {
    pager: &'a Pager,
    link: Box<dyn Link>,
    /// All that it has written.
    pub pinned: Pinned,
}

impl<'a> Writer<'a> {
    /// Makes room for about this many pages.
    pub fn new(pager: &'a Pager, pages: usize) -> Result<Self, Failure> {
        make_slots(pager, pages)?;
        let link = pager.remote.link(Duration::ZERO).map_err(Failure::Remote)?;
        Ok(Self { pager, link, pinned: Pinned { ledger: Arc::clone(&pager.ledger), slots: Vec::new() } })
    }

    /// Writes whole pages, and blocks until the blades have them.
    pub fn store(&mut self, bytes: &[u8]) -> Result<Vec<Pointer>, Failure> {
        let (pages, ledger) = (bytes.as_chunks::<PAGE_BYTES>().0, &self.pager.ledger);
        let (mut pointers, mut answered) = (Vec::with_capacity(pages.len()), 0);
        while answered < pages.len() {
            for page in pages[pointers.len()..].iter().take(self.link.room()) {
                let digest = ledger.key.digest(page);
                let stored = lock(&ledger.slots).store(None, digest);
                let Some(Stored::Write(slot)) = stored else {
                    // Evictions have taken the room.
                    make_slots(self.pager, pages.len() - pointers.len())?;
                    break;
                };
                self.pinned.slots.push(slot);
                pointers.push(Pointer::new(slot, digest));
                self.link.submit(slot.page().into(), slot.page(), Request::Write(page)).map_err(Failure::Remote)?;
            }
            // After an error, a slot whose write may still take effect is never used again.
            let wait = if answered < pointers.len() { ANSWER_WAIT } else { Duration::ZERO };
            self.link.poll(wait, &mut |token, _| {
                lock(&ledger.slots).written(Slot::at(token.try_into().expect("it is a slot")));
                answered += 1;
            })?;
        }
        Ok(pointers)
    }
}

/// Grows the region until it has this many free slots.
fn make_slots(pager: &Pager, wanted: usize) -> Result<(), Failure> {
    let _growth = lock(&pager.growth);
    let slots = lock(&pager.ledger.slots);
    let (capacity, free) = (slots.capacity(), slots.capacity() - slots.used());
    drop(slots);
    if let missing @ 1.. = u32::try_from(wanted).unwrap_or(u32::MAX / 2).saturating_sub(free) {
        let grown = pager.remote.grow(capacity.saturating_add(missing.next_multiple_of(GRAIN_PAGES)), 1);
        grown.map_err(|(NoRoom::Refused(why) | NoRoom::Later(why))| Failure::Quota(why))?;
        lock(&pager.ledger.slots).extend(pager.remote.stripes());
    }
    Ok(())
}

pub struct Reader {
    link: Box<dyn Link>,
    pages: Vec<[u8; PAGE_BYTES]>,
}

impl Reader {
    pub fn new(remote: &dyn Remote) -> Result<Self, Failure> {
        Ok(Self { link: remote.link(Duration::ZERO).map_err(Failure::Remote)?, pages: Vec::new() })
    }

    /// The contents of these slots, one after the other.
    pub fn read_unchecked(&mut self, slots: &[u32]) -> Result<&[u8], Failure> {
        self.pages.resize(slots.len(), [0; _]);
        let (mut unsent, mut answered) = ((0..).zip(slots), 0);
        while answered < slots.len() {
            for (token, slot) in unsent.by_ref().take(self.link.room()) {
                self.link.submit(token, *slot, Request::Read).map_err(Failure::Remote)?;
            }
            self.link.poll(ANSWER_WAIT, &mut |token, data| {
                let (known, rest) =
                    self.pages[usize::try_from(token).expect("it is an index")].split_at_mut(data.len());
                known.copy_from_slice(data);
                rest.fill(0);
                answered += 1;
            })?;
        }
        Ok(self.pages.as_flattened())
    }

    /// The same for pages that a [`Writer`] has stored, which must have their digests.
    pub fn read(&mut self, pointers: &[Pointer], key: &DigestKey) -> Result<&[u8], Failure> {
        let slots = Vec::from_iter(pointers.iter().map(|it| it.slot().expect("it was stored").page()));
        let bytes = self.read_unchecked(&slots)?;
        match pointers.iter().zip(bytes.chunks(PAGE_BYTES)).position(|(it, page)| key.digest(page) != it.digest()) {
            Some(wrong) => Err(Failure::WrongPage(slots[wrong])),
            None => Ok(bytes),
        }
    }

    /// What it has read last.
    pub fn into_bytes(self) -> Vec<u8> {
        self.pages.into_flattened()
    }
}
