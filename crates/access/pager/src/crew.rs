//! Threads that are started when needed and rest when not, and locks for threads that cannot afford to sleep.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Attempts on a lock before sleeping on it. Waking a sleeping core costs more than any of these locks is held for.
const SPINS_MAX: usize = 1024;

/// A bounded set of like threads.
pub struct Crew {
    most: AtomicUsize,
    awake: AtomicUsize,
    is_disbanded: AtomicBool,
    roster: Mutex<Roster>,
    call: Condvar,
}

#[derive(Default)]
struct Roster {
    resting: usize,
    called: usize,
}

impl Crew {
    pub fn new(most: usize) -> Self {
        let most = most.into();
        Self { most, awake: 0.into(), is_disbanded: false.into(), roster: Mutex::default(), call: Condvar::new() }
    }

    /// Changes how many may be put to work. Those that are at work go on until they rest.
    pub fn set_most(&self, most: usize) {
        self.most.store(most, Relaxed);
    }

    pub fn awake(&self) -> usize {
        self.awake.load(Relaxed)
    }

    pub fn is_disbanded(&self) -> bool {
        self.is_disbanded.load(Relaxed)
    }

    /// Tells every thread to end, and calls those that rest.
    pub fn disband(&self) {
        let mut roster = lock(&self.roster);
        self.is_disbanded.store(true, Relaxed);
        roster.called += std::mem::take(&mut roster.resting);
        self.call.notify_all();
    }

    /// Puts one more thread to work, unless `enough` are. Returns whether the caller must start a new one.
    #[must_use]
    pub fn recruit(&self, enough: usize) -> bool {
        let enough = enough.min(self.most.load(Relaxed));
        if self.awake() >= enough {
            return false;
        }
        let mut roster = lock(&self.roster);
        if self.awake() >= enough {
            return false;
        }
        self.awake.fetch_add(1, Relaxed);
        if roster.resting == 0 {
            return true;
        }
        roster.resting -= 1;
        roster.called += 1;
        self.call.notify_one();
        false
    }

    /// Takes back a [`Crew::recruit`] whose thread could not be started, and says whether any other is at work.
    pub fn dismiss(&self) -> bool {
        self.awake.fetch_sub(1, Relaxed) > 1
    }

    /// Rests until recruited, unless fewer than `remaining` would be left at work. Returns whether it rested.
    pub fn rest(&self, remaining: usize) -> bool {
        let mut roster = lock(&self.roster);
        if self.awake() <= remaining || self.is_disbanded() {
            return false;
        }
        self.awake.fetch_sub(1, Relaxed);
        roster.resting += 1;
        let called = self.call.wait_while(roster, |roster| roster.called == 0);
        called.unwrap_or_else(PoisonError::into_inner).called -= 1;
        true
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    spin(|| mutex.try_lock().ok()).unwrap_or_else(|| mutex.lock().unwrap_or_else(PoisonError::into_inner))
}

pub fn read<T>(lock: &RwLock<T>) -> RwLockReadGuard<'_, T> {
    spin(|| lock.try_read().ok()).unwrap_or_else(|| lock.read().unwrap_or_else(PoisonError::into_inner))
}

pub fn write<T>(lock: &RwLock<T>) -> RwLockWriteGuard<'_, T> {
    spin(|| lock.try_write().ok()).unwrap_or_else(|| lock.write().unwrap_or_else(PoisonError::into_inner))
}

fn spin<T>(attempt: impl Fn() -> Option<T>) -> Option<T> {
    (0..SPINS_MAX).find_map(|_| {
        attempt().or_else(|| {
            // Each attempt takes the lock's cache line from its holder.
            (0..4).for_each(|_| std::hint::spin_loop());
            None
        })
    })
}
