//! Servers: the threads that answer faults.
//!
//! One listens at a time, and whoever hears a fault sees it through on its own link, so that a fault crosses between
//! no threads. A server that is busy when the next fault comes recruits another.

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use fatewire_sys::uffd::{FillError, FillStyle};
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};

use crate::abi::PAGE;
use crate::company::CROWD;
use crate::crew::lock;
use crate::escort::{self, Escort};
use crate::fetch::Fetcher;
use crate::fill::{RUN_PAGES_MAX, Run};
use crate::pager::{Pager, REQUESTS, ring, silence};
use crate::readahead;
use crate::space::{Fault, Space, addresses};
use crate::table::{Entry, State};
use crate::{Failure, PAGE_BYTES, ZEROS, growth};

const ERRANDS_AT_ONCE: usize = 4;
/// The most faults that are tried between fills. Thousands may be waiting for room, and trying them makes none.
const FAULTS_AT_ONCE: usize = 32;
/// How long a server polls after its last work. Waking it would cost about as much as a whole fault.
const SPIN: Duration = Duration::from_millis(1);
/// How often a sleeping server looks again at faults that had to wait.
const RETRY: Duration = Duration::from_micros(500);

pub fn run(pager: &Arc<Pager>) -> Result<(), Failure> {
    let (fetcher, faults) = (Fetcher::new(pager), VecDeque::new());
    let mut server = Server { pager, fetcher, faults, idle: false, wakes: true, filled: None, invitation: None };
    let mut worked = Instant::now();
    while !pager.servers.is_disbanded() {
        if server.step()? {
            worked = Instant::now();
        } else if worked.elapsed() < SPIN {
            std::thread::yield_now();
        } else if server.sleep() {
            worked = Instant::now();
        }
    }
    // This server may have silenced the bell that another sleeps on.
    ring(&pager.request_bell);
    Ok(())
}

struct Server<'a> {
    pager: &'a Arc<Pager>,
    fetcher: Fetcher<'a>,
    /// At most one for each of the tenant's threads, but for those that a signal has made fault again.
    faults: VecDeque<Fault>,
    /// Whether this server is counted in [`Pager::idle_servers`].
    idle: bool,
    /// Whether a fill wakes its waiters. An escort wakes them itself, last of all.
    wakes: bool,
    /// What covers the pages whose waiters an escort has yet to wake.
    filled: Option<Range<u64>>,
    /// A space that this server is to escort, once it has nothing else in hand.
    invitation: Option<Arc<Space>>,
}

impl Server<'_> {
    /// Does what can be done now, and says whether there was anything.
    fn step(&mut self) -> Result<bool, Failure> {
        let busy = !self.fetcher.is_empty();
        self.set_idle(!busy);
        let mut worked = false;
        if !busy || self.pager.idle_servers.load(Relaxed) == 0 {
            let waiting = self.faults.len();
            worked |= self.listen()?;
            let heard = self.faults.len() - waiting;
            if heard > 0 {
                self.set_idle(false);
                if self.faults.len() > CROWD / 2 {
                    ring(&self.pager.alarm);
                }
            }
            if heard + usize::from(busy) > 1 && self.pager.idle_servers.load(Relaxed) == 0 {
                self.pager.recruit_server(usize::MAX);
            }
        }
        worked |= self.work()?;
        if self.is_free()
            && let Some(space) = self.invitation.take()
        {
            self.set_idle(false);
            self.escort(&space)?;
        }
        Ok(worked)
    }

    fn is_free(&self) -> bool {
        self.faults.is_empty() && self.fetcher.is_empty()
    }

    fn must_retry(&self) -> bool {
        !self.faults.is_empty() || self.fetcher.must_retry()
    }

    /// Serves one thread's faults from its own core, for as long as that goes well.
    fn escort(&mut self, space: &Arc<Space>) -> Result<(), Failure> {
        let Some(mut escort) = Escort::begin(self.pager, space) else { return Ok(()) };
        self.wakes = false;
        escort.receive(&mut self.faults)?;
        loop {
            self.pager.make_room();
            let began = Instant::now();
            while !self.is_free() && began.elapsed() < escort::WAIT_MAX {
                if !self.work()? {
                    // What holds up a fault or a fill may be an event that nobody else will read.
                    if self.must_retry() {
                        escort.receive(&mut self.faults)?;
                    }
                    std::thread::yield_now();
                }
            }
            if !self.is_free() || !escort.hand_over_core(self.filled.take(), &mut self.faults)? {
                self.wakes = true;
                self.filled.take().into_iter().for_each(|pages| space.uffd.wake(addresses(pages)));
                return Ok(());
            }
        }
    }

    fn note_filled(&mut self, pages: Range<u64>) {
        if !self.wakes {
            let others = self.filled.take().unwrap_or(pages.clone());
            self.filled = Some(others.start.min(pages.start)..others.end.max(pages.end));
        }
    }

    /// Moves on the faults in hand.
    fn work(&mut self) -> Result<bool, Failure> {
        let mut worked = false;
        for _ in 0..self.faults.len().min(FAULTS_AT_ONCE) {
            let Some(fault) = self.faults.pop_front() else { break };
            if self.serve(&fault)? {
                worked = true;
            } else {
                self.faults.push_back(fault);
            }
        }
        worked |= self.fetcher.collect()?;
        if let Some(run) = self.fetcher.ready.pop_front() {
            self.note_filled(run.pages.clone());
            let unfinished = run.fill(self.pager, self.wakes);
            worked |= unfinished.is_none();
            self.fetcher.ready.extend(unfinished);
        }
        Ok(worked)
    }

    fn set_idle(&mut self, idle: bool) {
        match (std::mem::replace(&mut self.idle, idle), idle) {
            (false, true) => drop(self.pager.idle_servers.fetch_add(1, Relaxed)),
            (true, false) => drop(self.pager.idle_servers.fetch_sub(1, Relaxed)),
            _ => {}
        }
    }

    /// Sleeps until there may be work. Returns whether it was recruited, and so should poll for a while.
    fn sleep(&mut self) -> bool {
        let pager = self.pager;
        self.set_idle(false);
        let retrying = self.must_retry();
        if self.fetcher.wait(if retrying { RETRY } else { Duration::from_secs(1) }) {
            return false;
        } else if !retrying && pager.servers.rest(1) {
            return true;
        }
        pager.report();
        if growth::has_stale_slots(pager) {
            pager.recruit_reclaimer(1);
        }
        let limit = Timespec::try_from(RETRY).ok().filter(|_| retrying);
        let _ = poll(&mut [PollFd::new(&pager.faults, PollFlags::IN)], limit.as_ref());
        false
    }

    fn listen(&mut self) -> Result<bool, Failure> {
        let pager = self.pager;
        let Ok(_listening) = pager.listening.try_lock() else { return Ok(false) };
        // With others waiting for work, one space's faults are this server's share.
        let mut events = [MaybeUninit::uninit(); 8];
        let share = if pager.idle_servers.load(Relaxed) > 1 { 1 } else { events.len() };
        let Ok((events, _)) = epoll::wait(&pager.faults, &mut events[..share], Some(&Timespec::default())) else {
            return Ok(false);
        };
        for key in events.iter().map(|event| event.data.u64()) {
            if key == REQUESTS {
                silence(&pager.request_bell);
                self.faults.append(&mut lock(&pager.requests));
                self.take_errands();
            } else if let Some(space) = u32::try_from(key).ok().and_then(|place| pager.space(place)) {
                space.receive(&mut self.faults)?;
                if lock(&space.company).wants_escort() {
                    self.invitation = Some(space);
                }
                pager.make_room();
            }
        }
        Ok(!events.is_empty())
    }

    /// Takes a share of the errands, and leaves the rest to be heard of again.
    fn take_errands(&mut self) {
        let mut errands = lock(&self.pager.errands);
        let share = errands.len().min(ERRANDS_AT_ONCE);
        self.fetcher.queued.extend(errands.drain(..share));
        let is_more = !errands.is_empty();
        drop(errands);
        if is_more {
            ring(&self.pager.request_bell);
            self.pager.recruit_server(2);
        }
    }

    /// Sets about a fault. Returns false if it has to wait.
    fn serve(&mut self, &Fault { ref space, address, write }: &Fault) -> Result<bool, Failure> {
        let (pager, page) = (self.pager, address / PAGE);
        let events = space.steady();
        if events.closed {
            return Ok(true);
        }
        let mut table = space.table();
        let entry = table.get(page);
        let link_room = self.fetcher.room();
        let free = usize::try_from(pager.budget.free()).unwrap_or(0);
        match entry.state() {
            State::Moving | State::Dropped => return Ok(false),
            State::Absent if table.is_unsettled(page) => return Ok(false),
            State::Absent => {
                let must_not_wait = table.eviction_paused || space.evictor_may_fault.load(SeqCst);
                if (free == 0 && !must_not_wait) || (entry.slot.is_some() && link_room == 0) {
                    drop((table, events));
                    pager.make_room();
                    return Ok(false);
                }
            }
            State::Fetching => {}
            // That fill may have come before the fault, and then it wakes nobody.
            State::Filling => return Ok(false),
            // Either this is an old fault, or the kernel has since dropped the page as the tenant asked.
            state @ (State::Resident | State::Pinned) => {
                table.set(page, State::Filling);
                drop(table);
                let result =
                    space.uffd.fill(page * PAGE, &ZEROS[..PAGE_BYTES], FillStyle { wake: self.wakes, mark: false });
                space.table().set(page, state);
                space.set_put_off(matches!(result, Err(FillError::Later)));
                self.note_filled(page..page + 1);
                if result.is_err() && self.wakes {
                    space.uffd.wake(addresses(page..page + 1));
                }
                return Ok(true);
            }
        }

        // Until a forked child has been seen to, its table may name pages that the fork wiped.
        let is_born = space.page_map.get().is_some();
        let most = if is_born && table.unsettled.is_none() { (free / 2).min(link_room.max(1)).max(1) } else { 1 };
        let is_ready = |entry: Entry| entry.slot.is_none() || link_room > 0;
        let plan = readahead::plan(&mut table, address, write, most, pager.budget.now(), is_ready);
        let mut runs = Run::all(space, &table, &mut lock(&pager.slots), &plan);
        drop((table, events));
        let urgent = usize::from(runs.first().is_some_and(|run| run.pages.contains(&page)));
        if !self.wakes && plan.pages.len() > RUN_PAGES_MAX / 2 && runs.len() > urgent {
            lock(&pager.errands).extend(runs.drain(urgent..));
            ring(&pager.request_bell);
        }
        runs.into_iter().try_for_each(|run| self.fetcher.start(run))?;
        pager.make_room();
        Ok(true)
    }
}
