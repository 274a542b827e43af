//! Shares the links between a pipeline and its blades fairly among tenants.
//!
//! A link delivers started requests in order, so the only way to share it is to limit how many are started. Each link
//! has one window of in-flight pages for reads and one for writes. Each tenant has an account in each window, which
//! covers all of its extents. A request whose account is full waits in its group's backlog. As pages leave the account,
//! the waiting groups start one request each, in round-robin order.
//!
//! Reads and writes have separate windows, because their pages travel in opposite directions. A write is charged to
//! each link only until that link's blade has applied it, so a silent blade does not fill the window of any other
//! blade.

use crate::Map;
use fatewire_wire::page::Op;
use fatewire_wire::{GroupId, Incarnation, RegionId, TenantId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// The size of a window in pages, which is 64 MiB. A link is closed if either end queues four times as much.
const WINDOW_PAGES: usize = 16_384;

/// An account may hold at most the free space of its window divided by this, so that room always remains for other
/// tenants.
const WINDOW_DIVISOR: usize = 8;

/// While several regions share the pipeline, the pages that one tenant has in flight in one direction of the link to a
/// memory blade are limited to this many times [`Direction::extent_share`].
const EXTENT_SHARES_PER_ACCOUNT: usize = 4;

/// How long a pipeline counts as shared after a second region has used it.
const SHARED_FOR: Duration = Duration::from_secs(1);

/// The direction in which a request's page travels: from the blade for a read, and to the blade for a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    Read,
    Write,
}

impl Direction {
    pub const BOTH: [Self; 2] = [Self::Read, Self::Write];

    /// The direction of `op`. A flush carries no page. It counts as a read, so that it never waits behind a write that
    /// has not started.
    pub fn of(op: Op) -> Self {
        if matches!(op, Op::Write | Op::Discard) { Self::Write } else { Self::Read }
    }

    /// The number of pages that one extent of memory may have in flight while several regions share the pipeline. A
    /// quiet region's request then queues behind only a few of a busy region's, even if both have the same tenant. A
    /// write costs twice as much as a read.
    pub fn extent_share(self) -> usize {
        match self {
            Self::Read => 64,
            Self::Write => 32,
        }
    }
}

/// One direction of the link to one blade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Channel {
    pub blade: Incarnation,
    pub direction: Direction,
    /// Whether the blade is a storage blade. The small limits of a shared pipeline do not apply to one, because it
    /// needs a deep queue to commit many writes to disk at once.
    pub durable: bool,
}

#[derive(Default)]
struct Account {
    pages: usize,
    /// The number of writes that were parked without their data, and that their ports have been told to resend.
    recalled: usize,
    waiting: VecDeque<GroupId>,
}

#[derive(Default)]
struct Window {
    pages: usize,
    accounts: Map<TenantId, Account>,
}

#[derive(Default)]
pub struct Scheduler {
    windows: Map<Channel, Window>,
    /// The pages in all windows.
    pages: usize,
    /// Accounts that have groups waiting, and may now have room.
    due: Vec<(Channel, TenantId)>,
    has_recalls: bool,
    last_region: Option<RegionId>,
    shared_until: Time,
}

impl Scheduler {
    /// Records a request for a memory region, and returns whether several regions have used the pipeline recently.
    pub fn observe(&mut self, now: Time, region: RegionId) -> bool {
        if self.last_region.replace(region).is_some_and(|last| last != region) {
            self.shared_until = now + SHARED_FOR;
        }
        now < self.shared_until
    }

    /// The pages in flight on all channels.
    pub fn pages(&self) -> usize {
        self.pages
    }

    /// Whether `tenant` may put one more page on `channel`. An empty account always has room. If the request's data is
    /// not at hand, the room reserved by [`Scheduler::recall`] counts as taken.
    #[inline]
    pub fn has_room(&self, now: Time, channel: Channel, tenant: TenantId, is_at_hand: bool) -> bool {
        self.fits(channel, tenant, is_at_hand, now < self.shared_until && !channel.durable)
    }

    /// Like [`Scheduler::has_room`], for a read that takes an express link. It delays no other region there.
    pub fn has_express_room(&self, channel: Channel, tenant: TenantId) -> bool {
        self.fits(channel, tenant, true, false)
    }

    #[inline]
    fn fits(&self, channel: Channel, tenant: TenantId, is_at_hand: bool, is_shared: bool) -> bool {
        // Fast path: no account can be full while the total over all accounts is this small.
        let share = EXTENT_SHARES_PER_ACCOUNT * channel.direction.extent_share();
        if is_at_hand && self.pages < if is_shared { share } else { WINDOW_PAGES / (WINDOW_DIVISOR + 1) } {
            return true;
        }
        let Some(window) = self.windows.get(&channel) else { return true };
        let Some(account) = window.accounts.get(&tenant) else { return true };
        let taken = account.pages + if is_at_hand { 0 } else { account.recalled };
        taken <= WINDOW_PAGES.saturating_sub(window.pages) / WINDOW_DIVISOR && !(is_shared && taken >= share)
    }

    /// Updates the tenant's account after one group's pages in flight on `channel` have changed from `old` to `new`.
    #[inline]
    pub fn charge(&mut self, channel: Channel, tenant: TenantId, old: usize, new: usize) {
        if old == new {
            return;
        }
        let window = self.windows.entry(channel).or_default();
        let account = window.accounts.entry(tenant).or_default();
        self.pages = self.pages + new - old;
        window.pages = window.pages + new - old;
        account.pages = account.pages + new - old;
        if new < old && !account.waiting.is_empty() {
            self.due.push((channel, tenant));
        }
    }

    fn account(&mut self, channel: Channel, tenant: TenantId) -> &mut Account {
        self.windows.entry(channel).or_default().accounts.entry(tenant).or_default()
    }

    /// Adds `group` to the end of the queue of groups that wait for room in the tenant's account.
    pub fn enqueue(&mut self, channel: Channel, tenant: TenantId, group: GroupId) {
        self.account(channel, tenant).waiting.push_back(group);
    }

    /// Dequeues the next waiting group whose account has room, and returns it with the channel that it waited for.
    #[inline]
    pub fn next(&mut self, now: Time) -> Option<(GroupId, Channel)> {
        while let Some(&(channel, tenant)) = self.due.last() {
            if self.has_room(now, channel, tenant, false)
                && let Some(group) = self.account(channel, tenant).waiting.pop_front()
            {
                return Some((group, channel));
            }
            self.due.pop();
        }
        None
    }

    /// Records that the group from [`Scheduler::next`] could start nothing, as when its other mirror's account is full.
    ///
    /// A busy account then offers no more turns until its next page leaves. Otherwise each answer would move all the waiting
    /// groups from one mirror's queue to the other's.
    pub fn turn_was_wasted(&mut self) {
        self.due.pop_if(|(channel, tenant)| {
            let account = self.windows.get(channel).and_then(|window| window.accounts.get(tenant));
            account.is_some_and(|it| 2 * it.pages >= EXTENT_SHARES_PER_ACCOUNT * channel.direction.extent_share())
        });
    }

    /// Reserves room for a write that its port has been told to resend.
    pub fn recall(&mut self, channel: Channel, tenant: TenantId) {
        self.account(channel, tenant).recalled += 1;
        self.has_recalls = true;
    }

    /// Releases one reservation of [`Scheduler::recall`] on each channel, because the write that has arrived may be the
    /// resent one.
    #[inline]
    pub fn write_arrived(&mut self, channels: impl Iterator<Item = Channel>, tenant: TenantId) {
        if !self.has_recalls {
            return;
        }
        for channel in channels {
            let account = self.account(channel, tenant);
            if account.recalled > 0 {
                account.recalled -= 1;
                self.due.push((channel, tenant));
            }
        }
    }

    /// Releases all reservations of [`Scheduler::recall`], because their ports may have closed, and removes idle
    /// accounts.
    pub fn review(&mut self) {
        self.has_recalls = false;
        self.windows.retain(|channel, window| {
            window.accounts.retain(|tenant, account| {
                account.recalled = 0;
                if !account.waiting.is_empty() {
                    self.due.push((*channel, *tenant));
                }
                account.pages > 0 || !account.waiting.is_empty()
            });
            !window.accounts.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wasted_turn_is_the_last_only_while_more_answers_are_coming() {
        let blade = Incarnation { part: fatewire_wire::PartId(1), epoch: fatewire_wire::Epoch(1) };
        let (channel, tenant) = (Channel { blade, direction: Direction::Write, durable: false }, TenantId(1));
        for (pages, turns) in [(127, 1), (1, 100)] {
            let mut scheduler = Scheduler::default();
            (0..100).for_each(|group| scheduler.enqueue(channel, tenant, GroupId(group)));
            scheduler.charge(channel, tenant, 0, 128);
            scheduler.charge(channel, tenant, 128, pages);
            let waste = || scheduler.next(Time(1)).map(|_| scheduler.turn_was_wasted());
            assert_eq!(std::iter::from_fn(waste).count(), turns);
        }
    }

    #[test]
    fn a_pipeline_is_shared_from_a_second_region_until_one_has_been_alone_for_a_while() {
        let (mut scheduler, start) = (Scheduler::default(), Time(1));
        assert!(!scheduler.observe(start, RegionId(1)) && !scheduler.observe(start, RegionId(1)));
        assert!(scheduler.observe(start, RegionId(2)) && scheduler.observe(start + SHARED_FOR / 2, RegionId(2)));
        assert!(!scheduler.observe(start + SHARED_FOR, RegionId(2)));
    }
}
