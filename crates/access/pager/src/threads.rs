//! Threads that are started when needed and rest when not, and locks for threads that cannot afford to sleep.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Attempts on a lock before sleeping on it. Waking a sleeping core costs more than any of these locks is held for.
const SPINS_MAX: usize = 1024;

/// A bounded set of like threads.
pub struct ThreadPool {
    most: AtomicUsize,
    awake: AtomicUsize,
    is_shut_down: AtomicBool,
    parking: Mutex<Parking>,
    wake: Condvar,
}

#[derive(Default)]
struct Parking {
    parked: usize,
    wakeups: usize,
}

impl ThreadPool {
    pub fn new(most: usize) -> Self {
        let most = most.into();
        Self { most, awake: 0.into(), is_shut_down: false.into(), parking: Mutex::default(), wake: Condvar::new() }
    }

    /// Changes how many may be put to work. Those that are at work go on until they rest.
    pub fn set_most(&self, most: usize) {
        self.most.store(most, Relaxed);
    }

    pub fn awake(&self) -> usize {
        self.awake.load(Relaxed)
    }

    pub fn is_shut_down(&self) -> bool {
        self.is_shut_down.load(Relaxed)
    }

    /// Tells every thread to end, and calls those that rest.
    pub fn shut_down(&self) {
        let mut parking = lock(&self.parking);
        self.is_shut_down.store(true, Relaxed);
        parking.wakeups += std::mem::take(&mut parking.parked);
        self.wake.notify_all();
    }

    /// Puts one more thread to work, unless `enough` are. Returns whether the caller must start a new one.
    #[must_use]
    pub fn activate(&self, enough: usize) -> bool {
        let enough = enough.min(self.most.load(Relaxed));
        if self.awake() >= enough {
            return false;
        }
        let mut parking = lock(&self.parking);
        if self.awake() >= enough {
            return false;
        }
        self.awake.fetch_add(1, Relaxed);
        if parking.parked == 0 {
            return true;
        }
        parking.parked -= 1;
        parking.wakeups += 1;
        self.wake.notify_one();
        false
    }

    /// Takes back a [`ThreadPool::activate`] whose thread could not be started, and says whether any other is at work.
    pub fn cancel_activation(&self) -> bool {
        self.awake.fetch_sub(1, Relaxed) > 1
    }

    /// Rests until recruited, unless fewer than `remaining` would be left at work. Returns whether it rested.
    pub fn park(&self, remaining: usize) -> bool {
        let mut parking = lock(&self.parking);
        if self.awake() <= remaining || self.is_shut_down() {
            return false;
        }
        self.awake.fetch_sub(1, Relaxed);
        parking.parked += 1;
        let wakeups = self.wake.wait_while(parking, |parking| parking.wakeups == 0);
        wakeups.unwrap_or_else(PoisonError::into_inner).wakeups -= 1;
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
