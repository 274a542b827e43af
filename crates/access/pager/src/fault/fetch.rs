//! Getting the contents of one server's runs: from the cache if they are there, and otherwise from the rack.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use crate::fault::fill::{RUN_PAGES_MAX, Run, Source};
use crate::pager::Pager;
use crate::remote::slots::Slot;
use crate::remote::{Link, Request};
use crate::threads::lock;
use crate::{Failure, PAGE_BYTES};

/// No link takes more requests at once.
const READS_MAX: usize = 256;
/// The cache is told the shortest wait among this many misses.
const MISSES_COMPARED: u32 = 512;

pub struct Fetcher<'a> {
    pager: &'a Pager,
    /// Opened at the first miss, which many tasks never have.
    link: Option<Box<dyn Link>>,
    /// Runs to be started when the link has room.
    queued: VecDeque<Run>,
    /// The runs that lack pages, by number, and when each was begun.
    waiting: HashMap<u64, (Run, Instant)>,
    next_run: u64,
    /// Reads that have not been answered, with those that have not been sent.
    reads: usize,
    /// Reads that wait for a write to their slots. If that is late, the pager's own copy answers them.
    unsent: Vec<(u64, Slot)>,
    /// The runs that have all their pages.
    pub ready: VecDeque<Run>,
    /// The shortest wait among the latest misses, and their number.
    quickest: (Duration, u32),
}

impl<'a> Fetcher<'a> {
    pub fn new(pager: &'a Pager) -> Self {
        let (queued, waiting, unsent, ready) = Default::default();
        Self { pager, link: None, queued, waiting, next_run: 0, reads: 0, unsent, ready, quickest: (Duration::MAX, 0) }
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.waiting.is_empty() && self.ready.is_empty()
    }

    /// Whether something must be tried again, of which no descriptor will tell.
    pub fn must_retry(&self) -> bool {
        !self.ready.is_empty() || !self.unsent.is_empty()
    }

    /// How many more pages the link would take.
    fn room(&mut self) -> usize {
        self.link.as_mut().map_or(usize::MAX, |link| link.room()).min(READS_MAX).saturating_sub(self.unsent.len())
    }

    /// Whether it has so few pages in hand that it may take a run for which no thread waits yet.
    pub fn may_read_ahead(&self) -> bool {
        self.queued.is_empty() && self.ready.is_empty() && self.reads + RUN_PAGES_MAX <= self.pager.budget.window()
    }

    /// Asks for a run's pages, now or when the link has room.
    pub fn start(&mut self, mut run: Run) -> Result<(), Failure> {
        if run.sources.len() > self.room() {
            self.queued.push_back(run);
            return Ok(());
        }
        let pager = self.pager;
        run.data = vec![0; run.sources.len() * PAGE_BYTES];
        let pages = run.sources.iter().zip(run.data.chunks_exact_mut(PAGE_BYTES));
        for (token, (source, page)) in (self.next_run * RUN_PAGES_MAX as u64..).zip(pages) {
            let cached = pager.cache.take(source.slot, source.is_awaited);
            if cached.is_some_and(|packed| packed.unpack(page) && pager.key.digest(page) == source.digest) {
                continue;
            }
            run.unanswered += 1;
            if source.is_readable {
                self.read(token, source.slot)?;
            } else {
                self.unsent.push((token, source.slot));
            }
        }
        if run.unanswered == 0 {
            self.ready.push_back(run);
        } else {
            self.reads += run.unanswered;
            self.waiting.insert(self.next_run, (run, Instant::now()));
            self.next_run += 1;
        }
        Ok(())
    }

    fn read(&mut self, token: u64, slot: Slot) -> Result<(), Failure> {
        let link = match &mut self.link {
            Some(link) => link,
            none => none.insert(self.pager.remote.link().map_err(Failure::Remote)?),
        };
        link.submit(token, slot.page(), Request::Read).map_err(Failure::Remote)
    }

    /// Takes the pages that have come, and checks each against what was stored. Says whether there were any.
    pub fn collect(&mut self) -> Result<bool, Failure> {
        let room = if self.queued.is_empty() { 0 } else { self.room() };
        if let Some(run) = self.queued.pop_front_if(|run| run.sources.len() <= room) {
            return self.start(run).map(|()| true);
        }
        let (pager, expected, mut wrong) = (self.pager, self.reads, None);
        let readable: Vec<_> = self.unsent.extract_if(.., |(_, slot)| lock(&pager.slots).is_readable(*slot)).collect();
        readable.into_iter().try_for_each(|(token, slot)| self.read(token, slot))?;
        if self.reads == 0 {
            return Ok(false);
        }
        let mut answer = |token: u64, data: &[u8], is_miss: bool| {
            let (number, index) = (token / RUN_PAGES_MAX as u64, usize::from(token.to_le_bytes()[0]) % RUN_PAGES_MAX);
            let (run, began) = self.waiting.get_mut(&number).expect("each read is answered once");
            let Source { slot, digest, is_awaited, .. } = run.sources[index];
            if data.len() != PAGE_BYTES || pager.key.digest(data) != digest {
                wrong = Some(slot);
                return;
            }
            run.data[index * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(data);
            if is_awaited && is_miss {
                self.quickest = (self.quickest.0.min(began.elapsed()), self.quickest.1 + 1);
            }
            run.unanswered -= 1;
            self.reads -= 1;
            if run.unanswered == 0 {
                self.ready.extend(self.waiting.remove(&number).map(|(run, _)| run));
            }
        };
        self.unsent.retain(|(token, slot)| {
            lock(&pager.slots).late_copy(*slot).map(|data| answer(*token, data, false)).is_none()
        });
        if let Some(link) = &mut self.link {
            link.poll(Duration::ZERO, &mut |token, data| answer(token, data, true)).map_err(Failure::Remote)?;
        }
        if self.quickest.1 >= MISSES_COMPARED {
            let (wait, _) = std::mem::replace(&mut self.quickest, (Duration::MAX, 0));
            pager.cache.record_quickest_miss(wait, &pager.budget);
        }
        wrong.map_or(Ok(self.reads < expected), |slot| Err(Failure::WrongPage(slot.page())))
    }

    /// If any answer is due, sleeps until one or a fault may have come, or `limit` has passed. Says whether it slept.
    pub fn wait(&mut self, limit: Duration) -> bool {
        let link = self.link.as_mut().filter(|_| self.reads > 0);
        link.map(|link| link.wait(self.pager.faults.as_fd(), limit)).is_some()
    }
}
