//! Decides how much local memory a task may take. A fixed cap is applied here. Any other task gets what its host's pool grants,
//! through the [`Borrower`], up to a *limit*: its maximum, or for `--local auto` what its [stall budget](budget) calls for.
//! The limit never exceeds what its cgroups have room for. On a host that is short, [`Restraint`] bounds every kind.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use fatewire_client::Task;
use fatewire_paging::Reading;
use fatewire_sys::host_memory::{Ceiling, HostMemory, MARGIN_MIN};
use fatewire_wire::cap::{CAP_BYTES_MIN, Cap, Share};
use fatewire_wire::pool::{BYTES_MAX, Bound};

use super::borrower::{Borrower, Terms};
use super::budget::{self, Sample, State};
use super::restraint::Restraint;
use crate::ProcessTree;

/// The first limit of a new task with an automatic cap.
const AUTO_FIRST_BYTES: u64 = 64 << 20;
/// A task that waits for a grant looks again after a quarter of its wait so far, within these bounds.
const GRANT_POLL: RangeInclusive<Duration> = Duration::from_micros(200)..=Duration::from_millis(100);
/// When the rack takes no more pages, an automatic cap rises to this many times the memory in use.
const RELIEF_FACTOR: f64 = 1.25;
/// A sample that spans more than this is ignored, because the pager itself must have been stopped.
const GAP_MAX: Duration = Duration::from_secs(1);

const ROOM_PER_STEP: u64 = 4;

/// The largest cap that fits under these ceilings, for a task that has `used_bytes` of them.
fn room(ceilings: impl Iterator<Item = Ceiling>, used_bytes: u64) -> u64 {
    let rooms = ceilings.map(|it| (used_bytes + it.available).saturating_sub(it.margin()));
    rooms.min().unwrap_or(u64::MAX).max(CAP_BYTES_MIN)
}

/// What was measured between two readings.
fn sample(last: &Reading, now: &Reading) -> Sample {
    let seconds = (now.time - last.time).as_secs_f64();
    let stall = ((now.stalled - last.stalled).as_secs_f64() / seconds).min(1.0);
    let (all, remote) = (now.stall_nanos - last.stall_nanos, now.remote_stall_nanos - last.remote_stall_nanos);
    let remote_stall = stall * (remote as f64 / all.max(1) as f64).min(1.0);
    Sample {
        seconds,
        remote_stall,
        fresh_stall: stall - remote_stall,
        used: now.used_bytes as f64,
        remote_room: now.remote_room_bytes as f64,
        growth: (now.grown_bytes - last.grown_bytes) as f64,
    }
}

pub struct Sizing {
    cap: Cap,
    /// When the cap was set.
    since: Instant,
    /// The fixed cap that is in force, and the grant that it was derived from.
    fixed: Option<(u64, u64)>,
    limiter: Option<Limiter>,
    borrower: Borrower,
    restraint: Restraint,
    /// The highest cap for which the task's own limit on memory leaves room.
    pub cap_max: u64,
    /// Whether the pool has yet to grant the floor with which the task started, and the present one.
    awaits_first_floor: bool,
    awaits_grant: bool,
    /// The room for which it still waits to start.
    queue: Option<u64>,
    /// What the user has been told keeps an automatic cap too low.
    told: Vec<Bound>,
}

/// The limit of a task that borrows.
struct Limiter {
    /// The limit that a stall budget calls for, if there is one.
    auto: Option<State>,
    /// What the host and the cgroups let a range have until the next reading.
    room: u64,
    last: Reading,
    host: HostMemory,
}

impl Sizing {
    /// Sizes a program that has been started with the floor of `cap`.
    pub fn new(task: &Task, cap: Cap, queue: Option<u64>, program: &mut ProcessTree) -> Self {
        let floor = cap.floor_bytes();
        let limiter = (!matches!(cap, Cap::Fixed(_))).then(|| Limiter::new(cap, AUTO_FIRST_BYTES, program.reading()));
        program.set_stall_budget(cap.stall_budget());
        // The first terms are fixed, since the cap that a borrower starts with is not memory that it holds.
        let mut sizing = Self {
            cap,
            since: Instant::now(),
            fixed: limiter.is_none().then_some((floor, 0)),
            limiter,
            borrower: Borrower::new(
                task,
                program.pager(),
                Terms { cap: Cap::Fixed(floor), limit: floor, keeps_loan: false },
                queue.unwrap_or(0),
            ),
            restraint: Restraint::default(),
            cap_max: u64::MAX,
            awaits_first_floor: true,
            awaits_grant: true,
            queue,
            told: Vec::new(),
        };
        sizing.tick(task, program, false);
        sizing
    }

    /// Whether the cap would stay as it is for as long as the program sleeps.
    pub fn is_settled(&self) -> bool {
        let is_low = |auto: State| auto.cap.floor() <= budget::CAP_MIN;
        !self.awaits_grant && self.limiter.as_ref().is_none_or(|it| it.auto.is_none_or(is_low))
    }

    pub fn is_queued(&self) -> bool {
        self.queue.is_some()
    }

    /// Lets the program start, and those behind it move up.
    pub fn leave_queue(&mut self, task: &Task) {
        if self.queue.take().is_some() {
            task.control_page().seat().let_start();
        }
    }

    /// Why the program may not run now, if it may not.
    pub fn obstacle(&self, program: &ProcessTree) -> Option<String> {
        if program.pager().is_overrun() {
            return Some(
                "its forked processes have copied more memory than there is room for, and that has yet to be paged"
                    .into(),
            );
        }
        if self.restraint.is_waiting() {
            return Some("its host is short of memory, and has yet to make room for its floor".into());
        }
        if let Some(size) = self.queue.map(ByteSize) {
            return Some(format!("it is queued until the pool has room for {size}; `fatewire pool` shows who has it"));
        }
        self.awaits_first_floor.then(|| {
            let floor = ByteSize(self.cap.floor_bytes());
            format!("other tasks have yet to give back the memory for its {floor}; `fatewire pool` shows who owes it")
        })
    }

    /// Says, once for each cause, that an automatic cap cannot rise far enough.
    pub fn take_notice(&mut self, task: &Task) -> Option<String> {
        let (budget, page) = (self.cap.stall_budget()?, task.control_page());
        let bound = page.seat().grant().bound;
        let why = match bound {
            _ if self.told.contains(&bound) || page.paging().stall_share <= budget => return None,
            Bound::Nothing | Bound::Own => return None,
            Bound::Pool | Bound::Turn => "its host's pool is full",
            Bound::Quota => "its tenant's local-memory quota is used up",
            Bound::Capacity => "its processor blade's capacity is used up",
        };
        self.told.push(bound);
        Some(format!("task {} needs more local memory to keep to its stall budget, but {why}", task.name()))
    }

    /// Applies any resize, moves the limit if that is due, and returns how soon this must be called again.
    ///
    /// While `waits_for_rack` is true, as during a failover, the cap is not the cause of the stalls, so they are not counted.
    pub fn tick(&mut self, task: &Task, program: &mut ProcessTree, waits_for_rack: bool) -> Duration {
        let (page, seat) = (task.control_page(), task.control_page().seat());
        program.pager().set_in_sized_pool(seat.is_sized());
        // Fixed caps may add up to more than a pool without a set size has.
        let kept = if self.cap.is_range() || seat.is_sized() { self.cap.floor_bytes() } else { 0 };
        let mut next = self.restraint.follow(page.shortage(), kept, program);
        if let Some(cap) = page.cap().filter(|cap| *cap != self.cap) {
            self.change(cap, page.paging().cap_bytes, program);
        }
        let (cap, grant, floor) = (self.cap, seat.grant(), self.cap.floor_bytes());
        let lacks_floor = seat.awaits_floor() && grant.cap < floor;
        // A program must run to take a signal. It then has no more than its grant.
        self.awaits_first_floor &= lacks_floor && !page.stop_asked() && !program.was_told_to_end();
        if self.is_queued() && (seat.may_start() || self.limiter.is_none() || program.will_hear_end()) {
            self.leave_queue(task);
        }
        let mut limit = cap.max_bytes().unwrap_or(BYTES_MAX);
        if let Some(limiter) = &mut self.limiter {
            next = next.min(limiter.tick(cap, program, &self.restraint, waits_for_rack, || self.borrower.is_busy()));
            limit = limit.min(limiter.auto.map_or(limiter.room.max(floor), |auto| whole(auto.cap)));
        }
        limit = limit.min(self.restraint.cap_max()).min(self.cap_max);
        // Where floors are waited for, a larger fixed cap comes into force as its memory is granted.
        if self.limiter.is_none() && lacks_floor && !self.awaits_first_floor {
            limit = limit.min(grant.cap);
        }
        self.borrower.set_terms(Terms { cap, limit, keeps_loan: self.restraint.eviction_costs() });
        self.awaits_grant = if self.limiter.is_some() {
            self.awaits_first_floor || self.is_queued() || !self.borrower.has_thread()
        } else {
            self.keep_fixed(limit, grant.serial, program);
            grant.cap != floor.min(BYTES_MAX)
        };
        if self.awaits_grant {
            next = next.min((self.since.elapsed() / 4).clamp(*GRANT_POLL.start(), *GRANT_POLL.end()));
        }
        next
    }

    fn change(&mut self, cap: Cap, present_bytes: u64, program: &mut ProcessTree) {
        (self.cap, self.since) = (cap, Instant::now());
        program.set_stall_budget(cap.stall_budget());
        match (cap, &self.limiter) {
            (Cap::Fixed(_), _) => self.limiter = None,
            (Cap::Auto(_), Some(Limiter { auto: Some(_), .. })) => {}
            _ => (self.limiter, self.fixed) = (Some(Limiter::new(cap, present_bytes, program.reading())), None),
        }
    }

    /// Applies a fixed cap that takes account of the grant of this serial.
    fn keep_fixed(&mut self, bytes: u64, serial: u64, program: &mut ProcessTree) {
        let last = self.fixed.replace((bytes, serial));
        if last.is_none_or(|(last, _)| last != bytes) {
            program.resize(bytes);
        }
        if last != self.fixed {
            self.borrower.confirm(serial);
        }
    }
}

impl Limiter {
    fn new(cap: Cap, first_bytes: u64, last: Reading) -> Self {
        let auto = cap.stall_budget().map(|_| State::new(first_bytes as f64));
        let mut limiter = Self { auto, room: 0, last, host: HostMemory::find() };
        limiter.fit();
        limiter
    }

    /// Moves the limit if that is due, and returns how soon to call again.
    fn tick(
        &mut self,
        cap: Cap,
        program: &ProcessTree,
        restraint: &Restraint,
        waits_for_rack: bool,
        is_busy: impl FnOnce() -> bool,
    ) -> Duration {
        match (self.auto, cap.stall_budget()) {
            (Some(state), Some(budget)) if self.is_due(state, program) => {
                let mut next = self.step(state, program.reading(), budget, waits_for_rack);
                let least = if restraint.eviction_costs() { state.cap } else { 0.0 };
                next.cap = next.cap.max(least).min(restraint.cap_max() as f64);
                self.auto = Some(next);
                self.fit();
            }
            (None, _) if !is_busy() => return Duration::MAX,
            (None, _) if self.last.time.elapsed() >= budget::PERIOD => {
                self.last = program.reading();
                self.fit();
            }
            _ => {}
        }
        budget::PERIOD.saturating_sub(self.last.time.elapsed())
    }

    /// A program that grows fast wakes the pager often, and could pass its cap within a period.
    fn is_due(&self, state: State, program: &ProcessTree) -> bool {
        let grown = || (program.reading().grown_bytes - self.last.grown_bytes) as f64;
        let elapsed = self.last.time.elapsed();
        elapsed >= budget::PERIOD || (elapsed >= budget::PERIOD / 10 && grown() > state.cap / 8.0)
    }

    /// Lowers the limit to what there is room for, in the pager's cgroups and in those of the task's largest process.
    fn fit(&mut self) {
        let theirs = self.last.largest_process.into_iter().flat_map(|process| self.host.ceilings_of(process));
        self.room = room(self.host.ceilings().into_iter().chain(theirs), self.last.used_bytes);
        self.auto.iter_mut().for_each(|auto| auto.cap = auto.cap.min(self.room as f64));
        // Other borrowers may see the same room, so a range takes only a part of it before it looks again.
        let (used, left) = (self.last.used_bytes, self.room.saturating_sub(self.last.used_bytes));
        self.room = self.room.min(used + (left / ROOM_PER_STEP).max(MARGIN_MIN));
    }

    fn step(&mut self, mut state: State, reading: Reading, budget: Share, waits_for_rack: bool) -> State {
        let last = std::mem::replace(&mut self.last, reading);
        if !waits_for_rack && reading.time - last.time <= GAP_MAX {
            state = budget::step(state, budget.fraction(), sample(&last, &reading));
        }
        if reading.is_out_of_room {
            state.cap = state.cap.max(reading.used_bytes as f64 * RELIEF_FACTOR);
        }
        state
    }
}

#[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cap is positive, and far below 2^64")]
fn whole(bytes: f64) -> u64 {
    bytes as u64
}
