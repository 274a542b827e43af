//! The state that the lanes of one blade share: its replicas, and the epoch of the switch that it obeys.

use crate::fallback::{Fallbacks, is_fallback};
use crate::fence::Fence;
use crate::freed::{Freed, is_older};
use crate::replica::{Fault, Replica, pedigree_of};
use crate::shelf::Shelf;
use crate::store::{Edit, Pages, Store, StoreError};
use crate::window::{Exposure, Window};
use fatewire_wire::blade::{Create, Room, Supply, ToBlade};
use fatewire_wire::lineage::{Form, Pedigree};
use fatewire_wire::{Boot, EXTENT_PAGES_MAX, Epoch, GroupId, LinkId, Malformed, PipelineId, SwitchEpoch, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

/// Stands for the latest `Open` of a replica that has been shut down.
const CLOSED: (SwitchEpoch, Version) = (SwitchEpoch(u64::MAX), Version(u64::MAX));

/// The one link from which a replica accepts frames, and the pipeline whose lane has that link.
pub(crate) type Owner = (PipelineId, LinkId);

/// The blade's entry for one mirror group.
pub(crate) struct ReplicaSlot<P> {
    /// `None` until the first `Open`, and again after the replica has been dropped or shut down.
    pub replica: Option<Replica<P>>,
    pub owner: Option<Owner>,
    /// Whether the replica has run out of room while it was being built, since the latest `Open`.
    pub is_given_up: bool,
    /// How many times the replica has been opened.
    pub openings: u64,
    /// The switch epoch and the row version of the latest `Open`.
    opened: (SwitchEpoch, Version),
    pub exposure: Exposure<P>,
}

impl<P: Pages> ReplicaSlot<P> {
    /// Ends the owner's direct access to the replica.
    fn withdraw(&mut self, group: GroupId) -> Result<(), StoreError> {
        match self.exposure.end(group, self.replica.as_mut().filter(|_| !self.is_given_up)) {
            Err(Fault::Store(error)) => Err(error),
            _ => Ok(()),
        }
    }
}

/// Why a replica's pages are freed.
pub(crate) enum Disposal {
    /// The group is gone from the rows of this version. Without a stub, only [`Freed`] remembers it.
    Deleted { version: Version, leaves_stub: bool },
    /// The switch that opened the replica for the last of these times has found that the group does not need it.
    Superseded { openings: u64, stub: Pedigree },
}

pub(crate) type SharedSlot<S> = Arc<Mutex<ReplicaSlot<<S as Store>::Pages>>>;

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// One blade. A memory blade may begin a new incarnation without a new process.
pub struct Blade<S: Store> {
    store: S,
    boot: AtomicU64,
    epoch: OnceLock<Epoch>,
    pub(crate) fence: Fence,
    pub(crate) fallbacks: Fallbacks,
    last_flushed: AtomicU64,
    slots: Mutex<Shelf<SharedSlot<S>>>,
    /// This lock is held while a replica is opened or removed, so that the store never sees both at once. Reads and
    /// writes do not take it.
    housekeeping: Mutex<Freed>,
    /// The data lanes that have started.
    pub(crate) lanes: Mutex<BTreeSet<PipelineId>>,
    pub(crate) seeds: Mutex<BTreeMap<GroupId, S::Pages>>,
}

impl<S: Store> Blade<S> {
    /// Creates the blade for the process that joins the rack as `boot`.
    pub fn new(store: S, boot: Boot) -> Arc<Self> {
        let mut slots = Shelf::default();
        for group in store.groups().into_iter().filter(|id| !is_fallback(*id)) {
            // A store that has failed says so when the replica is opened.
            let pedigree = store.open(group, EXTENT_PAGES_MAX).and_then(|pages| pedigree_of(&pages));
            slots.get_or_add(group, Self::new_slot);
            slots.set_form(group, pedigree.unwrap_or_default().form);
        }
        Arc::new(Self {
            fallbacks: Fallbacks::load(&store),
            store,
            boot: boot.0.into(),
            epoch: OnceLock::new(),
            fence: Fence::default(),
            last_flushed: AtomicU64::new(0),
            slots: Mutex::new(slots),
            housekeeping: Mutex::default(),
            lanes: Mutex::default(),
            seeds: Mutex::default(),
        })
    }

    /// The store.
    pub fn store(&self) -> &S {
        &self.store
    }

    /// The name of the present incarnation.
    pub fn boot(&self) -> Boot {
        Boot(self.boot.load(SeqCst))
    }

    /// Refuses all new links to the present incarnation, if it has pages that the next can keep. Returns the lanes that may still
    /// have such links.
    pub(crate) fn renounce(&self) -> Option<BTreeSet<PipelineId>> {
        let has_pages = || lock(&self.slots).with_pages() > 0 || !lock(&self.seeds).is_empty();
        (self.store.keeps_seeds() && has_pages()).then(|| {
            self.boot.store(xxhash_rust::xxh3::xxh3_64(&self.boot().0.to_le_bytes()), SeqCst);
            lock(&self.lanes).clone()
        })
    }

    /// Turns every replica into a [seed](crate::seeds), and forgets all else. No lane may have a link.
    pub(crate) fn start_afresh(&self) -> Result<(), StoreError> {
        *lock(&self.housekeeping) = Freed::default();
        self.fence.forget_claims();
        let shelf = std::mem::take(&mut *lock(&self.slots));
        for (group, form) in shelf.forms() {
            let mut slot = lock(shelf.get(group).expect("it has just been listed"));
            slot.withdraw(group)?;
            let seed = slot.replica.take().map(|replica| self.store.set_aside(group, replica.into_pages()));
            self.store.remove(group)?;
            if let Some(seed) = seed.filter(|it| form.has_pages() && it.next_filled(0).is_some()) {
                lock(&self.seeds).insert(group, seed);
            }
        }
        Ok(())
    }

    fn new_slot() -> SharedSlot<S> {
        let (opened, exposure) = Default::default();
        Arc::new(Mutex::new(ReplicaSlot {
            replica: None,
            owner: None,
            is_given_up: false,
            openings: 0,
            opened,
            exposure,
        }))
    }

    pub(crate) fn joined(&self, epoch: Epoch) {
        self.epoch.get_or_init(|| epoch);
    }

    /// Closes every open replica for good, and makes it durable together with a clean-shutdown record.
    ///
    /// The record lets the next incarnation show that the replica has lost nothing. A replica is closed before its record is
    /// written, so this incarnation acknowledges no write that the record does not cover.
    pub fn shut_down(&self) -> Result<(), StoreError> {
        let slots: Vec<_> = lock(&self.slots).slots().cloned().collect();
        let mut closed = Vec::new();
        for slot in &slots {
            let mut slot = lock(slot);
            slot.opened = CLOSED;
            slot.openings += 1;
            if let Some(mut replica) = slot.replica.take() {
                replica.record_shutdown(self.epoch.get().copied())?;
                closed.push(replica);
            }
        }
        for replica in &mut closed {
            replica.sync()?;
        }
        self.store.sync_stamp()
    }

    /// Handles the first frame of a link, which must be a `Claim`. Returns the epoch of the switch that sent it.
    pub(crate) fn claim(&self, message: &ToBlade<'_>) -> Result<SwitchEpoch, Malformed> {
        let switch = self.claimant(message)?;
        self.fence.claim(switch).map(|()| switch)
    }

    /// The epoch of the switch that sent `message`, which must be a `Claim` of this incarnation.
    pub(crate) fn claimant(&self, message: &ToBlade<'_>) -> Result<SwitchEpoch, Malformed> {
        match *message {
            ToBlade::Claim { boot, switch } if boot == self.boot() => Ok(switch),
            _ => Err(Malformed),
        }
    }

    /// Fails unless `switch_epoch` is that of the latest active switch.
    pub(crate) fn obeys(&self, switch_epoch: SwitchEpoch) -> Result<(), Malformed> {
        self.fence.admit(switch_epoch)
    }

    /// Records a flush of `group`. Returns whether the blade's previous flush was of the same group.
    pub(crate) fn flushed_again(&self, group: GroupId) -> bool {
        self.last_flushed.swap(group.0, SeqCst) == group.0
    }

    pub(crate) fn expect_copy(&self) {
        self.store.expect_copy();
    }

    /// How many writes to holes each group may have in flight, so that all of them fit in the store.
    pub(crate) fn room(&self) -> Option<Room> {
        let all = self.store.room()?;
        Some(Room { writes: all.writes / lock(&self.slots).with_pages().max(1), ..all }.min(Room::AMPLE))
    }

    pub(crate) fn sharing(&self) -> Vec<GroupId> {
        self.store.sharing()
    }

    pub(crate) fn window(&self) -> Option<Box<dyn Window<S::Pages>>> {
        self.store.window()
    }

    pub(crate) fn memory_use(&self) -> Option<fatewire_wire::blade::MemoryUse> {
        self.store.memory_use()
    }

    pub(crate) fn supply(&self) -> Option<Supply> {
        self.store.supply()
    }

    pub(crate) fn reclaim(&self) -> Result<(), StoreError> {
        self.store.reclaim()
    }

    /// Empties a partial copy that has not fitted on a disk, unless it shares its pages. The switch has it freed only once its
    /// volume is whole, and the blade's other volumes need the room meanwhile.
    pub(crate) fn give_room_back(&self, group: GroupId, copy: &mut Replica<S::Pages>) -> Result<(), StoreError> {
        let is_alone = || !self.fallbacks.contains(group) && !self.sharing().contains(&group);
        if copy.form() == Form::Partial && self.store.room().is_some() && is_alone() {
            let position = copy.position();
            copy.pages().commit(&[Edit::Discard(0..u32::MAX)], position)?;
            self.reclaim()?;
        }
        Ok(())
    }

    pub(crate) fn slot(&self, group: GroupId) -> Option<SharedSlot<S>> {
        lock(&self.slots).get(group).cloned()
    }

    pub(crate) fn groups(&self) -> Vec<(GroupId, Form)> {
        lock(&self.slots).forms().filter(|(_, form)| *form != Form::Deleted).collect()
    }

    pub(crate) fn set_form(&self, group: GroupId, form: Form) {
        lock(&self.slots).set_form(group, form);
    }

    /// Whether the blade has no replica of `group`, and must not make one.
    pub(crate) fn is_missing(&self, group: GroupId, create: Create) -> bool {
        self.slot(group).is_none()
            && match create {
                Create::Never => true,
                Create::UnlessFreed => lock(&self.housekeeping).may_contain(group),
                Create::Always => false,
            }
    }

    /// Opens a replica, creating it if necessary, and makes `owner` its owner. Once this returns, no frame from the
    /// previous owner takes effect. `at` is the sender's switch epoch and row version.
    ///
    /// A pipeline's rows may be older than its supervisor's, so an `Open` may arrive for a replica that the supervisor
    /// has already had freed. That `Open` is ignored. Otherwise the pipeline would mistake a new, empty replica for the
    /// one that it knew.
    pub(crate) fn open(
        &self,
        group: GroupId,
        pages: u32,
        owner: Owner,
        at: (SwitchEpoch, Version),
    ) -> Result<(), Fault> {
        let housekeeping = lock(&self.housekeeping);
        if self.slot(group).is_none() && housekeeping.is_later(group, at) {
            return Ok(());
        }
        let slot = lock(&self.slots).get_or_add(group, Self::new_slot).clone();
        let mut slot = lock(&slot);
        drop(housekeeping);
        self.obeys(at.0)?;
        if slot.opened == CLOSED || is_older(at, slot.opened) {
            return Err(Malformed.into());
        }
        if slot.owner != Some(owner) {
            slot.withdraw(group)?;
        }
        slot.opened = at;
        slot.openings += 1;
        slot.owner = Some(owner);
        slot.is_given_up = false;
        if slot.replica.is_none() {
            slot.replica = Some(Replica::new(self.store.open(group, pages)?, pages)?);
        }
        Ok(())
    }

    /// Frees a replica's pages, unless it has been opened since that was decided. Returns whether it did.
    pub(crate) fn dispose(&self, group: GroupId, disposal: Disposal) -> Result<bool, StoreError> {
        let mut freed = lock(&self.housekeeping);
        let Some(slot) = self.slot(group) else { return Ok(false) };
        let mut slot = lock(&slot);
        let at = |version| (self.fence.obeyed(), version);
        let stub = match disposal {
            Disposal::Superseded { openings, .. } if openings != slot.openings => return Ok(false),
            Disposal::Superseded { stub, .. } => Some(stub),
            Disposal::Deleted { version, .. } if slot.opened == CLOSED || is_older(at(version), slot.opened) => {
                return Ok(false);
            }
            Disposal::Deleted { version, leaves_stub } => {
                freed.add(group, at(version));
                leaves_stub.then(|| Pedigree { form: Form::Deleted, ..Pedigree::default() })
            }
        };
        slot.withdraw(group)?;
        let length = slot.replica.take().map(|replica| replica.length());
        self.fallbacks.free(&self.store, group)?;
        self.store.remove(group)?;
        let Some(stub) = stub else {
            lock(&self.slots).remove(group);
            return Ok(true);
        };
        // A crash that keeps only the removal leaves a blade that knows nothing, which is safe.
        let (pages, form) = (self.store.open(group, length.unwrap_or(EXTENT_PAGES_MAX))?, stub.form);
        let replica = Replica::stub(pages, length.unwrap_or(EXTENT_PAGES_MAX), stub)?;
        slot.replica = (form == Form::Stub).then_some(replica);
        self.set_form(group, form);
        let forgotten = lock(&self.slots).forget_a_deletion(group);
        forgotten.map_or(Ok(()), |oldest| self.store.remove(oldest))?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fake::FakeStore;

    #[test]
    fn only_later_rows_bring_back_a_copy_that_has_been_freed() {
        let (blade, group) = (Blade::new(FakeStore, Boot(1)), GroupId(7));
        blade.fence.claim(SwitchEpoch(1)).unwrap();
        let open = |version| {
            blade.open(group, 1, (PipelineId(0), LinkId(0)), (SwitchEpoch(1), Version(version))).unwrap();
            blade.groups() == [(group, Form::Whole)]
        };
        assert!(open(35));
        assert!(blade.dispose(group, Disposal::Deleted { version: Version(44), leaves_stub: false }).unwrap());
        assert!(!open(35) && open(45));
    }
}
