//! Decides whether a server at [home](crate::home) waits awake for the next fault, while a few cores are idle.
//!
//! The kernel then wakes a faulting thread on an idle core, and each of its misses costs two interrupts and two halts. That is
//! dearer than a short wait on both sides. The wait is wasted if faults are far apart, or if the thread needs this very core,
//! so a server goes on only while most of its waits end in a fault.

use std::time::{Duration, Instant};

/// The longest wait. See `journal/decisions/a-few-idle-cores.md`.
pub const WINDOW: Duration = Duration::from_micros(150);
/// A wait that ends in work earns one point, up to this many, and one that does not costs `PENALTY`.
const CREDIT_MAX: u32 = 32;
const PENALTY: u32 = 2;
/// With no credit, it waits at one chance in this many.
const CHANCES_PER_TRIAL: u32 = 64;

#[derive(Default)]
pub struct Linger {
    waits_since: Option<Instant>,
    credit: u32,
    chances: u32,
}

impl Linger {
    pub fn pays(&self) -> bool {
        self.credit > 0
    }

    /// Whether it has paid for long enough to set up spinning, which takes milliseconds.
    pub fn is_sure(&self) -> bool {
        self.credit == CREDIT_MAX
    }

    pub fn is_waiting(&self) -> bool {
        self.waits_since.is_some()
    }

    pub fn note_work(&mut self) {
        if self.waits_since.take().is_some() {
            self.credit = CREDIT_MAX.min(self.credit + 1);
        }
    }

    /// Whether a server with nothing to do should look again.
    pub fn goes_on(&mut self, now: Instant) -> bool {
        match self.waits_since {
            Some(since) if now - since < WINDOW => {}
            Some(_) => (self.waits_since, self.credit) = (None, self.credit.saturating_sub(PENALTY)),
            None => {
                self.chances = (self.chances + 1) % CHANCES_PER_TRIAL;
                self.waits_since = (self.pays() || self.chances == 0).then_some(now);
            }
        }
        self.is_waiting()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_waits_awake_only_while_faults_come_soon() {
        let (mut linger, now) = (Linger::default(), Instant::now());
        let mut waits = |gap: Duration| {
            let has_waited = |_: &u32| {
                let has_waited = linger.goes_on(now);
                assert!(!has_waited || linger.goes_on(now + gap) == (gap < WINDOW));
                linger.note_work();
                has_waited
            };
            (0..640).filter(has_waited).count()
        };
        assert_eq!([WINDOW, WINDOW / 2, WINDOW].map(&mut waits), [10, 577, 26]);
    }
}
