//! How tenants share the links between a pipeline and its blades.
//!
//! Requests that have started queue on those links in order, so the way to share a link is to start few enough. Each
//! link has a window for reads and one for writes, and each tenant has an account in them, over all its extents. A
//! request that finds its account full waits in its group's backlog. The waiting groups then start one request each
//! in turn, as pages leave the account.
//!
//! Reads and writes have separate windows, because their pages travel in opposite directions. A write is charged to each
//! link only until that link's blade has applied it, so a blade that is silent fills no other blade's window.

use crate::Map;
use fatewire_wire::page::Op;
use fatewire_wire::{GroupId, Incarnation, RegionId, TenantId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// The pages in one window, which is 64 MiB. A link is closed once either end has four times as much queued.
const WINDOW_PAGES: usize = 16_384;

/// An account may take this fraction of what is left of its window, so that some is always left for the others.
const WINDOW_DIVISOR: usize = 8;

/// While the pipeline is shared, an account on a memory blade holds as much as this many extents may have in flight.
const EXTENT_SHARES_PER_ACCOUNT: usize = 4;

/// How long a pipeline counts as shared after a second region has used it.
const SHARED_FOR: Duration = Duration::from_secs(1);

/// Which way a request's page travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    Read,
    Write,
}

impl Direction {
    pub const BOTH: [Self; 2] = [Self::Read, Self::Write];

    /// A flush carries no page. It counts with the reads, so that it never waits behind a write that has not started.
    pub fn of(op: Op) -> Self {
        if matches!(op, Op::Write | Op::Discard) { Self::Write } else { Self::Read }
    }

    /// The pages that one extent of memory may have in flight while the pipeline is shared. A quiet region's request
    /// then waits behind few of a busy one's, even if they have one tenant. A write costs twice as much as a read.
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
    /// The blade has disks. A volume waits for those, and a deep queue is what lets it commit many writes at once.
    pub durable: bool,
}

#[derive(Default)]
struct Account {
    pages: usize,
    /// Writes that waited without their data, and that their ports have been asked to send again.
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
    /// Notes a request for a region of memory, and says whether the pipeline is shared.
    pub fn observe(&mut self, now: Time, region: RegionId) -> bool {
        if self.last_region.replace(region).is_some_and(|last| last != region) {
            self.shared_until = now + SHARED_FOR;
        }
        now < self.shared_until
    }

    /// Whether the tenant may put one more page on the channel. An empty account always may. Unless the request
    /// `is_at_hand`, it also leaves room for the writes that have been recalled before it.
    #[inline]
    pub fn has_room(&self, now: Time, channel: Channel, tenant: TenantId, is_at_hand: bool) -> bool {
        // No account can be full while all of them together hold so little.
        let is_shared = now < self.shared_until && !channel.durable;
        let share = EXTENT_SHARES_PER_ACCOUNT * channel.direction.extent_share();
        if is_at_hand && self.pages < if is_shared { share } else { WINDOW_PAGES / (WINDOW_DIVISOR + 1) } {
            return true;
        }
        let Some(window) = self.windows.get(&channel) else { return true };
        let Some(account) = window.accounts.get(&tenant) else { return true };
        let taken = account.pages + if is_at_hand { 0 } else { account.recalled };
        taken <= WINDOW_PAGES.saturating_sub(window.pages) / WINDOW_DIVISOR && !(is_shared && taken >= share)
    }

    /// Changes what one group has on the channel from `old` pages to `new`.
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

    /// Puts a group at the back of those that wait for the account.
    pub fn enqueue(&mut self, channel: Channel, tenant: TenantId, group: GroupId) {
        self.account(channel, tenant).waiting.push_back(group);
    }

    /// The next group whose turn has come, and the channel that it waited for.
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

    /// Keeps room for a write that its port has been asked to send again.
    pub fn recall(&mut self, channel: Channel, tenant: TenantId) {
        self.account(channel, tenant).recalled += 1;
        self.has_recalls = true;
    }

    /// Gives up such room, because a write has arrived that may be the one.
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

    /// Gives up all such room, since a port may have gone, and forgets the accounts that are idle.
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
    fn a_pipeline_is_shared_from_a_second_region_until_one_has_been_alone_for_a_while() {
        let (mut scheduler, start) = (Scheduler::default(), Time(1));
        assert!(!scheduler.observe(start, RegionId(1)) && !scheduler.observe(start, RegionId(1)));
        assert!(scheduler.observe(start, RegionId(2)) && scheduler.observe(start + SHARED_FOR / 2, RegionId(2)));
        assert!(!scheduler.observe(start + SHARED_FOR, RegionId(2)));
    }
}
