//! Compressed copies of evicted pages, kept within the cap.
//!
//! Most memory shrinks to a third, and a fault that finds its page here costs a fraction of one that crosses a network.
//! Against a rack on the same host it saves next to nothing and makes more faults, so it is on only for a distant one.
//! Every page is written to its slot all the same, so a copy can be dropped at any time, and fates do not change.
//!
//! The cache takes its room from ordinary pages, and finds its own size. A hit on a page that has only just been
//! evicted would have been no fault with a smaller cache. A miss on one that has only just been dropped would have been
//! a hit with a larger.
//!
//! Nothing keeps it in step with the slots, so what it gives must be held against the slot's digest.

mod size_classes;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use foldhash::fast::RandomState;
use lru::LruCache;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::PAGE_BYTES;
use crate::cache::size_classes::{Handle, SizeClasses};
use crate::cap::budget::Budget;
use crate::remote::slots::Slot;
use crate::threads::lock;

/// A shard begins with this much, and never has less. It grows only for a reason.
const SHARD_BYTES_MIN: usize = 128 << 10;
/// Pages that shrink to a third bring their own room at first, up to this share of the cap.
const CREDIT_SHARE: usize = 8;
/// Ordinary pages keep at least this much of the cap, and a quarter.
const ORDINARY_BYTES_MIN: usize = 4 << 20;
/// "Only just" means within this share of the cap.
const MARGIN_SHARE: usize = 32;
/// There is a shard, with its own lock, for each this much of the cap.
const CAP_BYTES_PER_SHARD: usize = 48 << 20;
const SHARDS_MAX: usize = 16;
/// What a fault that hits costs its thread, with the eviction that it causes.
const HIT_COST_NANOS: u64 = 20_000;
/// The cache turns on when even the quickest misses take longer than the first of these, and off below the second.
/// The mean would not do, since on a crowded host it is mostly a wait for a core, which a hit has too.
const DISTANT: Duration = Duration::from_micros(70);
const NEAR: Duration = Duration::from_micros(45);
/// A longer wait is a stall of the rack's, which says nothing of the next.
const MISS_COST_MAX: Duration = Duration::from_millis(2);
/// Scans take the same pages over and over, and store none. Those taken beyond this many are left to grow old.
const SPENT_MAX: usize = 4096;
/// Pages that are compared to choose one to drop.
const SAMPLES: usize = 6;

/// A page's contents, compressed unless that saves nothing.
pub struct Packed(Vec<u8>);

impl Packed {
    pub fn new(page: &[u8]) -> Self {
        let compressed = lz4_flex::block::compress(page);
        Self(if compressed.len() < PAGE_BYTES { compressed } else { page.into() })
    }

    /// Whether it gave a whole page.
    pub fn unpack(&self, page: &mut [u8]) -> bool {
        if self.0.len() == PAGE_BYTES {
            page.copy_from_slice(&self.0);
            return true;
        }
        lz4_flex::block::decompress_into(&self.0, page).is_ok_and(|length| length == PAGE_BYTES)
    }
}

pub struct Cache {
    shards: Vec<Mutex<Shard>>,
    is_on: AtomicBool,
    /// How long a quick miss has waited for the rack lately, in nanoseconds.
    miss_cost: AtomicU64,
}

impl Cache {
    /// A cache for a cap of this many bytes.
    pub fn new(cap: usize) -> Self {
        let shards = (cap / CAP_BYTES_PER_SHARD).clamp(1, SHARDS_MAX);
        let shards = (0..shards).map(|_| Mutex::new(Shard::new(cap / shards))).collect();
        Self { shards, is_on: false.into(), miss_cost: HIT_COST_NANOS.into() }
    }

    /// Fits it to a cap that has changed. Nothing else is sure to free its memory, which faults may be waiting for.
    pub fn follow_cap(&self, budget: &Budget) {
        let (cap, room) = (cap_bytes(budget) / self.shards.len(), self.room_per_shard(budget));
        for index in (0..).take(self.shards.len()) {
            self.change(Slot::at(index), budget, |shard| {
                (shard.margin, shard.limits) = (cap / MARGIN_SHARE, (SHARD_BYTES_MIN.min(room), room));
                shard.limit = shard.limit.clamp(shard.limits.0, room);
                // Dropping pages one by one would hold the tracer up for too long.
                if shard.classes.filled() > room + room / 8 {
                    shard.classes = SizeClasses::default();
                }
            });
        }
    }

    fn room_per_shard(&self, budget: &Budget) -> usize {
        usize::try_from(budget.cache_room()).unwrap_or(0) * PAGE_BYTES / self.shards.len()
    }

    /// Whether evicted pages should be offered to it.
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    /// Keeps a page that has just been evicted.
    pub fn insert(&self, slot: Slot, page: &Packed, budget: &Budget) {
        let room = self.room_per_shard(budget);
        self.change(slot, budget, |shard| {
            shard.limits.1 = room.max(shard.limits.0);
            shard.limit = shard.limit.min(shard.limits.1);
            shard.insert(slot, page);
        });
    }

    /// Takes out a page that is coming back. Only one that a thread waits for says anything of the cache's size.
    pub fn take(&self, slot: Slot, is_awaited: bool) -> Option<Packed> {
        self.is_on().then(|| self.shard(slot))?.take(slot, is_awaited.then(|| self.miss_cost.load(Relaxed)))
    }

    /// Takes note of the shortest wait for the rack among many recent misses.
    pub fn record_quickest_miss(&self, wait: Duration, budget: &Budget) {
        self.miss_cost.store(wait.min(MISS_COST_MAX).subsec_nanos().into(), Relaxed);
        if wait > DISTANT && cap_bytes(budget) > ORDINARY_BYTES_MIN {
            self.is_on.store(true, Relaxed);
        } else if wait < NEAR {
            self.is_on.store(false, Relaxed);
            for index in (0..).take(if budget.cached() > 0 { self.shards.len() } else { 0 }) {
                self.change(Slot::at(index), budget, |shard| shard.classes = SizeClasses::default());
            }
        }
    }

    /// Forgets a slot whose contents no longer matter.
    pub fn forget(&self, slot: Slot, budget: &Budget) {
        if self.is_on() {
            self.change(slot, budget, |shard| {
                shard.classes.remove(slot);
                shard.remove_ghost(slot);
            });
        }
    }

    fn shard(&self, slot: Slot) -> MutexGuard<'_, Shard> {
        lock(&self.shards[slot.page() as usize % self.shards.len()])
    }

    fn change(&self, slot: Slot, budget: &Budget, change: impl FnOnce(&mut Shard)) {
        let mut shard = self.shard(slot);
        let pages = |shard: &Shard| shard.classes.bytes().div_ceil(PAGE_BYTES).cast_signed() as i64;
        let before = pages(&shard);
        change(&mut shard);
        budget.charge(pages(&shard) - before);
    }
}

fn cap_bytes(budget: &Budget) -> usize {
    usize::try_from(budget.cap()).unwrap_or(0).saturating_mul(PAGE_BYTES)
}

struct Shard {
    classes: SizeClasses,
    /// Pages that have been taken. They are cleared away later, when no thread is waiting for that.
    spent: Vec<Slot>,
    /// Counts the pages that have been stored.
    clock: u32,
    limit: usize,
    limits: (usize, usize),
    credit: usize,
    margin: usize,
    /// The pages that have only just been dropped, with the memory that each took.
    ghosts: LruCache<Slot, usize, RandomState>,
    ghost_bytes: usize,
    random: SmallRng,
}

impl Shard {
    fn new(cap: usize) -> Self {
        let most = (cap / 4 * 3).min(cap.saturating_sub(ORDINARY_BYTES_MIN));
        let least = SHARD_BYTES_MIN.min(most);
        Self {
            classes: SizeClasses::default(),
            spent: Vec::new(),
            clock: 0,
            limit: least,
            limits: (least, most),
            credit: cap / CREDIT_SHARE,
            margin: cap / MARGIN_SHARE,
            ghosts: LruCache::unbounded_with_hasher(RandomState::default()),
            ghost_bytes: 0,
            random: SmallRng::seed_from_u64(0),
        }
    }

    fn insert(&mut self, slot: Slot, page: &Packed) {
        self.clock = self.clock.wrapping_add(1);
        self.spent.drain(..).for_each(|slot| self.classes.remove(slot));
        self.remove_ghost(slot);
        // Without the memory for it, the page is fetched like any other.
        let _ = self.classes.insert(slot, self.clock, &page.0);
        let lack = self.classes.filled().min(self.limits.1).saturating_sub(self.limit);
        if page.0.len() <= PAGE_BYTES / 3 && lack <= self.credit {
            (self.limit, self.credit) = (self.limit + lack, self.credit - lack);
        }
        while self.classes.filled() > self.limit {
            self.drop_one();
        }
    }

    /// Drops the page that promises the fewest hits for its room. The chance of a hit falls with age.
    fn drop_one(&mut self) {
        let samples = (0..SAMPLES).filter_map(|_| self.classes.sample(self.random.random::<u32>() as usize));
        let worst = samples.max_by_key(|(_, handle)| self.clock.wrapping_sub(handle.stamp) as usize * handle.bytes());
        let (slot, handle) = worst.expect("a shard over its limit has pages");
        self.classes.remove(slot);
        self.ghosts.put(slot, handle.bytes());
        self.ghost_bytes += handle.bytes();
        while self.ghost_bytes > self.margin {
            self.ghost_bytes -= self.ghosts.pop_lru().map_or(0, |(_, bytes)| bytes);
        }
    }

    fn take(&mut self, slot: Slot, miss_cost: Option<u64>) -> Option<Packed> {
        let taken = self.classes.get(slot);
        self.spent.extend(taken.as_ref().map(|_| slot).filter(|_| self.spent.len() < SPENT_MAX));
        let is_new = |handle: &Handle| (self.clock.wrapping_sub(handle.stamp) as usize) < self.margin / PAGE_BYTES;
        let was_needless = taken.as_ref().is_some_and(|(handle, _)| is_new(handle));
        match (miss_cost, self.remove_ghost(slot)) {
            (Some(_), _) if was_needless => self.limit = self.limit.saturating_sub(PAGE_BYTES).max(self.limits.0),
            // A larger cache holds more only by what compression saves.
            (Some(cost), Some(bytes)) => {
                let step = PAGE_BYTES.saturating_sub(bytes) as u64 * cost / HIT_COST_NANOS;
                self.limit = self.limit.saturating_add(step.try_into().unwrap_or(0)).min(self.limits.1);
            }
            _ => {}
        }
        taken.map(|(_, bytes)| Packed(bytes))
    }

    fn remove_ghost(&mut self, ghost: Slot) -> Option<usize> {
        self.ghosts.pop(&ghost).inspect(|bytes| self.ghost_bytes -= bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const CAP_PAGES: usize = 4096;

    /// A page of which `noise` bytes do not compress.
    fn page(number: u32, noise: usize) -> Vec<u8> {
        let mut page = vec![0; PAGE_BYTES];
        SmallRng::seed_from_u64(number.into()).fill(&mut page[..noise]);
        page
    }

    /// Touches pages at random under a cap, and evicts the oldest. Returns the cache's last share of the cap in percent,
    /// and how many of the last 10,000 touches went to the rack.
    fn replay(pages: u32, noise: usize, miss: Duration) -> (i64, usize) {
        let (cache, budget) = (Cache::new(CAP_PAGES * PAGE_BYTES), Budget::new(CAP_PAGES.cast_signed() as i64));
        let (mut local, mut is_local, mut misses) = (VecDeque::new(), vec![false; pages as usize], 0);
        let (mut random, mut unpacked) = (SmallRng::seed_from_u64(0), vec![0; PAGE_BYTES]);
        for left in (0..80_000).rev() {
            let number = random.random_range(0..pages);
            if std::mem::replace(&mut is_local[number as usize], true) {
                continue;
            }
            if let Some(packed) = cache.take(Slot::at(number), true) {
                assert!(packed.unpack(&mut unpacked) && unpacked == page(number, noise));
            } else {
                cache.record_quickest_miss(miss, &budget);
                misses += usize::from(left < 10_000);
            }
            local.push_back(number);
            while budget.free() < local.len().cast_signed() as i64 {
                let victim = local.pop_front().expect("the cache leaves room for ordinary pages");
                is_local[victim as usize] = false;
                if cache.is_on() {
                    cache.insert(Slot::at(victim), &Packed::new(&page(victim, noise)), &budget);
                }
            }
        }
        (budget.charged() * 100 / budget.cap(), misses)
    }

    #[test]
    fn it_grows_until_a_working_set_that_compresses_fits() {
        let (share, misses) = replay(8000, 800, Duration::from_micros(200));
        assert!((25..60).contains(&share) && misses < 600, "it took {share}% and missed {misses} times");
    }

    #[test]
    fn it_gives_its_room_back_when_the_rack_comes_near() {
        let (cache, budget) = (Cache::new(CAP_PAGES * PAGE_BYTES), Budget::new(CAP_PAGES.cast_signed() as i64));
        cache.record_quickest_miss(2 * DISTANT, &budget);
        cache.insert(Slot::at(0), &Packed::new(&page(0, 800)), &budget);
        assert!(cache.is_on() && budget.charged() > 0);
        cache.record_quickest_miss(NEAR / 2, &budget);
        assert!(!cache.is_on() && budget.charged() == 0);
    }

    #[test]
    fn it_leaves_room_for_faults_when_the_cap_falls() {
        let (cache, budget) =
            (Cache::new(16 * CAP_PAGES * PAGE_BYTES), Budget::new(16 * CAP_PAGES.cast_signed() as i64));
        (0..10_000).for_each(|number| cache.insert(Slot::at(number), &Packed::new(&page(number, 800)), &budget));
        budget.set_cap(1024);
        assert!(budget.cached() > budget.cap());
        cache.follow_cap(&budget);
        assert_eq!(budget.cached(), 0);
    }

    #[test]
    fn taking_a_page_over_and_over_takes_no_more_memory() {
        let mut shard = Shard::new(CAP_PAGES * PAGE_BYTES);
        shard.insert(Slot::at(0), &Packed::new(&page(0, 800)));
        assert!((0..2 * SPENT_MAX).all(|_| shard.take(Slot::at(0), None).is_some()));
        assert_eq!(shard.spent.len(), SPENT_MAX);
    }

    #[test]
    fn it_shrinks_when_pages_do_not_compress_or_the_rack_is_quick() {
        for (noise, miss) in [(PAGE_BYTES, 200), (800, 5)] {
            let (share, _) = replay(8000, noise, Duration::from_micros(miss));
            assert!(share < 9, "it took {share}% with {noise} bytes of noise and misses of {miss} µs");
        }
    }
}
