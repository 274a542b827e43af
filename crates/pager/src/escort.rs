//! Serving a thread's faults from its own core, which saves the interrupt that would wake it from another.
//!
//! The kernel wakes a thread on an idle core in preference to its waker's. So a server that hears fault after fault
//! from one thread pins both of them to that thread's core, where they take turns. The pin is short-lived, so that the
//! scheduler still balances the load, and the tracer lifts it for any call that would show it or pass it on.
//!
//! The escort of a thread that faults alone sleeps on the userfaultfd. Several cannot, since each fault would wake them
//! all. They yield their cores instead, and so run as soon as their threads stop.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::Failure;
use crate::abi::PAGE;
use crate::company::{Engagement, GAP_MAX, only};
use crate::crew::lock;
use crate::pager::Pager;
use crate::space::{Fault, Space, addresses};

/// An escort whose fault takes longer than this goes back to being a server that can sleep.
pub const WAIT_MAX: Duration = Duration::from_millis(5);
/// How long an escort sleeps for a next fault. It is above a timer tick, so the wait does not reprogram the timer.
const QUIET_MAX: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
/// How long a thread stays pinned at a stretch.
const TENURE: Duration = Duration::from_millis(50);
/// A sole escort leaves when more than about a fifth of the faults come from other threads.
const STRANGERS_MAX: u32 = 16;
/// The faults that an escort must serve to be worth its move between cores.
const TURNS_MIN: u32 = 8;

/// The cores that the pager may use.
static CORES: LazyLock<Option<CpuSet>> = LazyLock::new(|| sched_getaffinity(Some(getpid())).ok());

/// The calling server's time as an escort.
pub struct Escort<'a> {
    pager: &'a Pager,
    space: &'a Arc<Space>,
    engagement: Engagement,
    began: Instant,
    turns: u32,
    /// A running count of the faults that came from other threads.
    strangers: u32,
}

impl<'a> Escort<'a> {
    pub fn begin(pager: &'a Arc<Pager>, space: &'a Arc<Space>) -> Option<Self> {
        if CORES.is_none_or(|cores| cores.count() == 1) || !pager.servers.step_out() {
            return None;
        }
        let Some(engagement) = lock(&space.company).engage(&mut lock(&pager.escorted_cores)) else {
            pager.servers.step_in();
            return None;
        };
        let (core, is_sole) = (only(engagement.core), engagement.mailbox.is_none());
        let escort = Self { pager, space, engagement, began: Instant::now(), turns: 0, strangers: 0 };
        if is_sole {
            pager.listen_to(space, false);
        }
        pager.recruit_server(1);
        sched_setaffinity(None, &core).is_ok().then_some(escort)
    }

    /// Appends the faults that are this escort's to serve.
    pub fn receive(&self, faults: &mut VecDeque<Fault>) -> Result<(), Failure> {
        let Some(mailbox) = &self.engagement.mailbox else { return self.space.receive(faults) };
        faults.extend(mailbox.take().map(|(address, write)| Fault { space: Arc::clone(self.space), address, write }));
        Ok(())
    }

    /// Wakes the threads that wait for these pages, and receives the next fault. Returns whether to go on.
    ///
    /// The thread may take the core at once, so the caller must hold no lock and have no fault in hand.
    pub fn hand_over_core(
        &mut self,
        filled: Option<Range<u64>>,
        faults: &mut VecDeque<Fault>,
    ) -> Result<bool, Failure> {
        let company = lock(&self.space.company);
        let (last, is_pinned) = (company.last(), company.is_pinned(self.engagement.thread));
        drop(company);
        self.turns += 1;
        filled.into_iter().for_each(|pages| self.space.uffd.wake(addresses(pages)));
        if !is_pinned || self.began.elapsed() > TENURE {
            return Ok(false);
        }
        if self.engagement.mailbox.is_some() {
            let began = Instant::now();
            while faults.is_empty() && began.elapsed() < 2 * GAP_MAX {
                std::thread::yield_now();
                self.receive(faults)?;
            }
            return Ok(!faults.is_empty());
        }
        let is_stranger = last != self.engagement.thread;
        self.strangers =
            if is_stranger { self.strangers + STRANGERS_MAX / 4 } else { self.strangers.saturating_sub(1) };
        let goes_on = self.strangers < STRANGERS_MAX
            && poll(&mut [PollFd::new(&self.space.uffd, PollFlags::IN)], Some(&QUIET_MAX)).is_ok_and(|ready| ready > 0);
        if goes_on {
            self.receive(faults)?;
        }
        Ok(goes_on)
    }
}

impl Drop for Escort<'_> {
    fn drop(&mut self) {
        lock(&self.space.company).dismiss(&self.engagement, self.turns >= TURNS_MIN);
        lock(&self.pager.escorted_cores).remove(&self.engagement.core);
        if self.engagement.mailbox.is_none() {
            self.pager.listen_to(self.space, true);
        }
        self.pager.servers.step_in();
        use_all_cores();
        // The thread will report a fault that was left in the mailbox again.
        if let Some((address, _)) = self.engagement.mailbox.as_ref().and_then(|mailbox| mailbox.take()) {
            self.space.uffd.wake(addresses(address / PAGE..address / PAGE + 1));
        }
    }
}

/// Unpins the calling thread of the pager's. One that an escort has started needs this too.
pub fn use_all_cores() {
    // The thread has no better course if this fails.
    CORES.inspect(|cores| _ = sched_setaffinity(None, cores));
}
