//! The pages of address spaces that have ended, which count against a pool until the kernel has freed them.
//!
//! It does that in the last process to leave the space, at that process's weight, which on busy cores can take seconds.

use std::os::fd::OwnedFd;
use std::sync::Mutex;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::cap::budget::Budget;
use crate::memory::space::Space;
use crate::threads::lock;

/// A space with fewer local pages than this is not followed.
const PAGES_MIN: i64 = 1024;
const PERIOD: Duration = Duration::from_millis(4);

#[derive(Default)]
pub struct Departed {
    pages: AtomicI64,
    /// Each space's pages, and pidfds of its process and its evictor.
    spaces: Mutex<Vec<(i64, Vec<OwnedFd>)>>,
}

impl Departed {
    pub fn pages(&self) -> i64 {
        self.pages.load(Relaxed)
    }

    /// Closes a space, and takes over the pages that this frees in the budget.
    pub fn close(&self, space: &Space, budget: &Budget) {
        let (local, used) = (space.local_pages.load(Relaxed), budget.used());
        if local < PAGES_MIN || !budget.is_lent() {
            return space.close();
        }
        // A process that has left by an exec has freed its own part already.
        let process = space.process.get().copied().filter(|it| proc::is_dying(*it));
        let evictor = space.evictor().as_ref().and_then(|it| it.id());
        let open = |Tid(id)| pidfd_open(Pid::from_raw(id)?, PidfdFlags::empty()).ok();
        let users = Vec::from_iter(process.into_iter().chain(evictor).filter_map(open));
        self.pages.fetch_add(local, Relaxed);
        space.close();
        // Its relatives keep the pages that they share.
        let freed = (used - budget.used()).clamp(0, local);
        self.pages.fetch_add(freed - local, Relaxed);
        lock(&self.spaces).push((freed, users));
    }

    /// Forgets the pages that have been freed, and returns how soon to call again.
    pub fn tick(&self) -> Duration {
        let has_ended = |it: &OwnedFd| poll(&mut [PollFd::new(it, PollFlags::IN)], Some(&Timespec::default())) == Ok(1);
        let mut spaces = lock(&self.spaces);
        let freed = spaces.extract_if(.., |(_, users)| users.iter().all(has_ended)).map(|(pages, _)| pages).sum();
        self.pages.fetch_sub(freed, Relaxed);
        if spaces.is_empty() { Duration::MAX } else { PERIOD }
    }
}
