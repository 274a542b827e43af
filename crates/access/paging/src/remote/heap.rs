//! A [`Remote`] in this process's own memory, for testing the pager apart from a rack.

use std::collections::VecDeque;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use foldhash::HashMap;

use crate::Failure;
use crate::remote::{Link, NoRoom, Remote, Request};
use crate::threads::lock;

type Pages = Arc<[Mutex<HashMap<u32, Box<[u8]>>>; 64]>;

/// Pages on the heap. Each request takes effect and is answered after a fixed delay.
pub struct Heap {
    pages: Pages,
    stripes: Mutex<Vec<u32>>,
    is_short: Arc<AtomicBool>,
    delay: Duration,
}

impl Heap {
    /// Creates an empty heap that can grow without limit.
    pub fn new(delay: Duration) -> Self {
        let pages = Arc::new(std::array::from_fn(|_| Mutex::default()));
        Self { pages, stripes: Mutex::default(), is_short: Arc::default(), delay }
    }

    /// While it is short, it refuses writes as a blade does whose host is full.
    pub fn set_short(&self, is_short: bool) {
        self.is_short.store(is_short, Relaxed);
    }
}

impl Remote for Heap {
    fn link(&self, room_wait: Duration) -> Result<Box<dyn Link>, String> {
        let (pages, is_short) = (Arc::clone(&self.pages), Arc::clone(&self.is_short));
        Ok(Box::new(HeapLink { pages, is_short, room_wait, delay: self.delay, queue: VecDeque::new() }))
    }

    fn stripes(&self) -> Vec<u32> {
        lock(&self.stripes).clone()
    }

    fn grow(&self, pages: u32, _: u16) -> Result<(), NoRoom> {
        lock(&self.stripes).push(pages);
        Ok(())
    }

    fn shrink(&self, pages: u32) -> bool {
        lock(&self.stripes).retain(|end| *end <= pages);
        for shard in self.pages.iter() {
            lock(shard).retain(|page, _| *page < pages);
        }
        true
    }

    fn report(&self, _: &fatewire_wire::usage::Paging) {}

    fn set_waiting(&self, _: &str) {}
}

struct HeapLink {
    pages: Pages,
    is_short: Arc<AtomicBool>,
    room_wait: Duration,
    delay: Duration,
    queue: VecDeque<(Instant, u64, u32, Action)>,
}

enum Action {
    Read,
    Write(Box<[u8]>),
    Discard(u32),
}

impl Link for HeapLink {
    fn room(&mut self) -> usize {
        256 - self.queue.len()
    }

    fn submit(&mut self, token: u64, page: u32, request: Request<'_>) -> Result<(), String> {
        assert!(self.room() > 0, "a request needs room");
        let action = match request {
            Request::Read => Action::Read,
            Request::Write(data) => Action::Write(data.into()),
            Request::Discard(count) => Action::Discard(count),
        };
        self.queue.push_back((Instant::now() + self.delay, token, page, action));
        Ok(())
    }

    fn poll(&mut self, limit: Duration, answer: &mut dyn FnMut(u64, &[u8])) -> Result<(), Failure> {
        std::thread::sleep(limit.min(self.delay));
        let now = Instant::now();
        if self.refused_writes() > 0 {
            let has_given_up = self.queue.iter().any(|(due, ..)| due.elapsed() > self.room_wait);
            return if has_given_up { Err(Failure::Quota("the heap is short".into())) } else { Ok(()) };
        }
        let shard = |page: u32| lock(&self.pages[page as usize % self.pages.len()]);
        while let Some((_, token, page, action)) = self.queue.pop_front_if(|(due, ..)| *due <= now) {
            let mut data = None;
            match action {
                Action::Read => data = shard(page).get(&page).cloned(),
                Action::Write(data) => drop(shard(page).insert(page, data)),
                Action::Discard(count) => {
                    for page in page..page + count {
                        shard(page).remove(&page);
                    }
                }
            }
            answer(token, data.as_deref().unwrap_or_default());
        }
        Ok(())
    }

    fn visit_writes(&mut self, visit: &mut dyn FnMut(u64, &[u8])) {
        for (_, token, _, action) in &self.queue {
            if let Action::Write(data) = action {
                visit(*token, data);
            }
        }
    }

    fn refused_writes(&mut self) -> usize {
        let writes = self.queue.iter().filter(|(.., action)| matches!(action, Action::Write(_)));
        if self.is_short.load(Relaxed) { writes.count() } else { 0 }
    }

    fn set_room_wait(&mut self, room_wait: Duration) {
        self.room_wait = room_wait;
    }

    fn wait(&mut self, _: BorrowedFd<'_>, limit: Duration) {
        std::thread::sleep(limit.min(self.delay));
    }
}
