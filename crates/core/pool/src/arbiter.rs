//! One processor blade's part in its host's pool. A *round* reads the demands of the blade's tasks, applies the law to the
//! whole ledger, grants what that gives them, and rings the arbiters whose tasks it concerns too.

mod cgroups;
mod lag;
mod peers;
mod seat;

use crate::law::{self, Award, Claim, Group};
use crate::ledger::{Entry, Ledger, Process};
use crate::queue;
use cgroups::SharedCgroups;
use fatewire_wire::control_page::ControlPage;
use fatewire_wire::pool::{BYTES_MAX, Bound, REPORT_PERIOD};
use fatewire_wire::{RackId, TaskId, TenantId, Time};
use peers::Peers;
use seat::Seated;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// A pager or an arbiter that has not answered for this long, beyond a few periods, is not waited for.
const PATIENCE: Duration = REPORT_PERIOD.saturating_mul(2);
/// The host's memory is read this often at most.
const SPARE_PERIOD: Duration = Duration::from_millis(20);
/// The time between rounds while something is stuck, and while nothing happens.
const STUCK_PERIOD: Duration = Duration::from_millis(100);
const IDLE_PERIOD: Duration = Duration::from_secs(1);

/// What an arbiter needs of its host.
pub trait Surroundings {
    /// Whether a process may still have its memory. Only proof of its end makes this false.
    fn is_alive(&self, process: Process) -> bool;
    /// What the host can spare now, unless that cannot be read.
    fn spare(&self) -> Option<Spare>;
    /// What the [`Member::shared_cgroup`] of this pager can spare now, unless it has gone.
    fn spare_around(&self, pager: Process) -> Option<i64>;
    /// Adds one to a futex, and wakes whoever waits on it.
    fn ring(&self, bell: &AtomicU64);
}

/// The bytes that could be given beyond what is in use. They are negative if loans should come back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spare {
    /// On the host.
    pub host: i64,
    /// In the blade's cgroups, if those have a limit.
    pub cgroup: Option<i64>,
    /// Whether the host has memory blades, so that an eviction can take more of it than it frees.
    pub eviction_costs: bool,
}

/// A task that has a seat in the pool.
#[derive(Clone, Debug)]
pub struct Member {
    /// The page that has its seat.
    pub control_page: ControlPage,
    /// The process whose end frees its memory.
    pub pager: Process,
    /// Its tenant.
    pub tenant: TenantId,
    /// What it is guaranteed.
    pub floor_bytes: u64,
    /// Whether it is under the limit of the blade's cgroups.
    pub is_in_cgroup: bool,
    /// A number for the outermost limited cgroup that it is in and its blade is not, or zero.
    pub shared_cgroup: u32,
}

/// See the [crate](crate).
pub struct Arbiter {
    ledger: Ledger,
    /// What the entries of all its tasks have in common.
    blank: Entry,
    quotas: BTreeMap<TenantId, u64>,
    seats: BTreeMap<TaskId, Seated>,
    /// The entries that this process wrote before it replaced its program. Those that no task has by the first round are freed.
    inherited: BTreeMap<TaskId, (usize, Entry)>,
    peers: Peers,
    shared_cgroups: SharedCgroups,
    /// When the host's memory was last read, and what the tasks could then have together.
    room: (Time, Spare),
}

/// A round whose grants have yet to be made.
struct Plan {
    entries: Vec<(usize, Entry)>,
    awards: Vec<Award>,
    groups: Vec<Group>,
    total: i64,
    is_sized: bool,
}

fn signed(bytes: u64) -> i64 {
    bytes.min(BYTES_MAX).cast_signed()
}

impl Arbiter {
    /// The arbiter of the blade `me`, which has taken `bell`. Its tasks may have `capacity` together.
    pub fn new(ledger: Ledger, me: Process, bell: usize, rack: RackId, capacity: Option<u64>) -> Self {
        let own = ledger.entries().filter(|(_, entry)| entry.owner == me);
        Self {
            inherited: own.map(|(place, entry)| (entry.task, (place, entry))).collect(),
            ledger,
            blank: Entry { owner: me, bell, rack: rack.0, capacity: capacity.map_or(0, signed), ..Entry::default() },
            quotas: BTreeMap::new(),
            seats: BTreeMap::new(),
            peers: Peers::default(),
            shared_cgroups: SharedCgroups::default(),
            room: Default::default(),
        }
    }

    /// Gives a task a seat, or changes its floor.
    pub fn seat(&mut self, task: TaskId, member: Member) {
        match self.seats.get_mut(&task) {
            Some(seated) => seated.member = member,
            None => _ = self.seats.insert(task, Seated::new(member, self.inherited.remove(&task))),
        }
    }

    /// Frees the seat of a task whose process has gone.
    pub fn unseat(&mut self, task: TaskId) {
        self.seats.remove(&task).and_then(|it| it.place).into_iter().for_each(|place| self.ledger.free(place));
    }

    /// Keeps what a tenant's tasks have on this host within its quota.
    pub fn limit_loans(&mut self, tenant: TenantId, quota_bytes: Option<u64>) {
        match quota_bytes {
            Some(bytes) => self.quotas.insert(tenant, bytes),
            None => self.quotas.remove(&tenant),
        };
    }

    /// The number of blades that had busy tasks in the last round, and at least one.
    pub fn busy_blades(&self) -> u32 {
        self.peers.busy.max(1)
    }

    /// Runs a round, and returns when the next is due unless the bell rings. While tasks are busy, that is after `period`.
    pub fn round(&mut self, now: Time, period: Duration, host: &impl Surroundings) -> Time {
        let is_watching = self.hear(now, period);
        let plan = self.plan(now, period, host);
        self.reserve(&plan);
        self.start_queued(now, &plan, host);
        let is_moving = self.grant(now, &plan, host);
        let is_stuck = plan.entries.iter().any(|(_, entry)| entry.claim.is_stuck);
        let is_awaited = self.seats.values().any(|it| it.claim.cap < it.claim.floor || it.is_queued());
        now + if is_watching || is_moving {
            period
        } else if is_stuck || is_awaited {
            STUCK_PERIOD.max(period)
        } else {
            IDLE_PERIOD.max(period)
        }
    }

    /// Copies the tasks' demands to the ledger. Returns whether any is likely to change soon.
    fn hear(&mut self, now: Time, period: Duration) -> bool {
        self.ledger.heard(self.blank.bell).store(self.ledger.bell(self.blank.bell).load(SeqCst), SeqCst);
        std::mem::take(&mut self.inherited).into_values().for_each(|(place, _)| self.ledger.free(place));
        let mut is_watching = false;
        for (task, seated) in &mut self.seats {
            is_watching |= seated.hear(now, period);
            seated.place = seated.place.or_else(|| self.ledger.take(self.blank.owner));
            let quota = self.quotas.get(&seated.member.tenant).map_or(0, |bytes| signed(*bytes).max(1));
            seated.record(&self.ledger, Entry { task: *task, quota, ..self.blank });
        }
        is_watching
    }

    fn plan(&mut self, now: Time, period: Duration, host: &impl Surroundings) -> Plan {
        let mut entries = Vec::from_iter(self.ledger.entries());
        self.peers.review(now, PATIENCE + 4 * period, &self.ledger, self.blank.owner, &mut entries, host);
        let claims = Vec::from_iter(entries.iter().map(|(_, entry)| entry.claim));
        let inside = Vec::from_iter((0..entries.len()).filter(|member| entries[*member].1.is_in_cgroup));
        let sums = |figure: fn(&Claim) -> i64| {
            (claims.iter().map(figure).sum::<i64>(), inside.iter().map(|member| figure(&claims[*member])).sum::<i64>())
        };
        if now.since(self.room.0) >= SPARE_PERIOD
            && let Some(spare) = host.spare()
        {
            let (used, taken, last) =
                (sums(|it| it.used), sums(|it| it.wanted.min(it.held).max(it.used).max(it.floor)), self.room.1);
            // Where evictions cost, a loan comes back only for a new floor. Otherwise each would call for the next.
            let room = |used: i64, taken: i64, last: i64, more: i64| {
                if spare.eviction_costs { (used + more.max(0)).max(last.min(taken)) } else { used + more }
            };
            let cgroup = spare.cgroup.map(|more| room(used.1, taken.1, last.cgroup.unwrap_or(0), more));
            self.room = (now, Spare { host: room(used.0, taken.0, last.host, spare.host), cgroup, ..spare });
        }
        // The unused part of a floor looks spare to the host, so loans get only what lies beyond all the floors.
        let ((floors, floors_inside), size, room) = (sums(|it| it.floor), self.ledger.size(), self.room.1);
        let total = floors.max(room.host).min(size.map_or(i64::MAX, signed));
        let cgroup = room.cgroup.map(|it| Group {
            members: inside,
            limit: floors_inside.max(it),
            bound: Bound::Pool,
            is_hard: false,
        });
        self.ledger.set_total(cgroup.as_ref().map_or(total, |it| it.limit.min(total)));
        let mut groups = groups(&entries);
        groups.extend(self.shared_cgroups.groups(now, &entries, host).into_iter().chain(cgroup));
        let mut awards = law::award(&claims, &groups, total);
        if size.is_none() {
            // The host's slack covers a new floor until loans have come back.
            for (award, claim) in awards.iter_mut().zip(&claims).filter(|(award, _)| !award.awaits_floor) {
                award.cap = award.cap.max(claim.floor);
            }
        }
        Plan { entries, awards, groups, total, is_sized: size.is_some() }
    }

    fn own<'a>(&self, plan: &'a Plan) -> impl Iterator<Item = (usize, TaskId, Claim, Award)> + use<'a> {
        let me = self.blank.owner;
        let all = plan.entries.iter().zip(&plan.awards);
        all.filter(move |((_, it), _)| it.owner == me).map(|((place, it), award)| (*place, it.task, it.claim, *award))
    }

    fn start_queued(&mut self, now: Time, plan: &Plan, host: &impl Surroundings) {
        let starters = queue::starters(&plan.entries, &plan.groups, plan.total);
        for (_, entry) in plan.entries.iter().filter(|(place, _)| starters.contains(place)) {
            match self.seats.get(&entry.task).filter(|_| entry.owner == self.blank.owner) {
                Some(seated) => seated.member.control_page.seat().let_start(),
                None => _ = self.peers.ring(now, entry, &self.ledger, host),
            }
        }
    }

    /// Writes in the ledger what the tasks will hold under the plan.
    fn reserve(&self, plan: &Plan) {
        for (place, _, _, award) in self.own(plan).filter(|(_, _, claim, award)| award.cap > claim.held) {
            self.ledger.set_held(place, award.cap);
        }
    }

    /// Makes the plan's grants, unless another arbiter has taken their memory meanwhile. Returns whether anything is to change.
    fn grant(&mut self, now: Time, plan: &Plan, host: &impl Surroundings) -> bool {
        let fits = self.ledger.held() <= plan.total;
        for (_, task, claim, award) in self.own(plan) {
            let most = if plan.is_sized { claim.cap } else { claim.cap.max(claim.floor) };
            let cap = if fits { award.cap } else { award.cap.min(most) };
            if let Some(seated) = self.seats.get_mut(&task) {
                seated.grant(now, Award { cap, ..award }, plan.is_sized, &self.ledger, host);
            }
        }
        let changes = plan.entries.iter().zip(&plan.awards).filter(|((_, it), award)| award.cap != it.claim.cap);
        let mut is_moving = false;
        for ((_, entry), _) in changes {
            is_moving |= entry.owner == self.blank.owner || self.peers.ring(now, entry, &self.ledger, host);
        }
        is_moving
    }
}

/// The tasks that share a tenant's quota, and those that share a blade's capacity.
fn groups(entries: &[(usize, Entry)]) -> Vec<Group> {
    let mut groups = BTreeMap::new();
    for (member, (_, it)) in entries.iter().enumerate() {
        for (bound, key, limit) in [(Bound::Quota, it.tenant.0, it.quota), (Bound::Capacity, it.owner.0, it.capacity)] {
            if limit > 0 {
                let group = groups.entry((bound, it.rack, key)).or_insert(Group {
                    members: Vec::new(),
                    limit,
                    bound,
                    is_hard: false,
                });
                group.members.push(member);
            }
        }
    }
    groups.into_values().collect()
}

#[cfg(test)]
mod crowd;
#[cfg(test)]
mod simulation;
