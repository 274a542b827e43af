//! How a turn waits for its events.

use super::Driver;
use crate::idle::wait;
use crate::now;
use fatewire_sys::boost::Watchdog;
use fatewire_wire::Time;
use std::time::Duration;

/// A thread whose work all comes through rings asks the kernel about its descriptors only this often.
const INTERVAL: Duration = Duration::from_micros(50);

/// For this long after a descriptor has brought work, the thread asks at every poll.
const EAGER: Duration = Duration::from_millis(2);

/// When a thread that has rings must next ask the kernel.
#[derive(Default)]
pub struct KernelSchedule {
    asked: Time,
    eager_until: Time,
}

impl KernelSchedule {
    pub fn found_work(&mut self) {
        self.eager_until = self.asked + EAGER;
    }

    #[inline]
    fn is_due(&self, now: Time) -> bool {
        self.asked < self.eager_until || now >= self.asked + INTERVAL
    }
}

impl<Mail> Driver<Mail> {
    /// Makes the calling thread a part's control thread. It runs ahead of ordinary threads, and lends them its priority
    /// if it is blocked anywhere but in this driver's wait.
    pub fn take_control(&mut self) {
        let started = Watchdog::start();
        self.watchdog =
            started.inspect_err(|error| tracing::warn!("a crowded host may delay heartbeats: {error}")).ok();
        fatewire_sys::scheduling::run_urgently();
    }

    /// Whether a turn that does not wait would do nothing. This makes no system call, so it is false unless the driver
    /// has rings, and the kernel has lately been asked about everything else.
    #[inline]
    pub fn is_quiet(&self, now: Time) -> bool {
        !self.polled.links.is_empty()
            && !self.polled.is_asleep()
            && !self.kernel.is_due(now)
            && self.dirty.is_empty()
            && self.ready.is_empty()
            && !self.mailbox.is_filled()
            && !self.polled.have_work(&self.links)
    }

    /// Takes the wait back from an owner that has had it. Whatever woke the owner is still in the kernel.
    pub(super) fn resume(&mut self) {
        if self.polled.is_asleep() {
            self.polled.wake(&self.links);
            self.kernel.asked = Time::default();
        }
    }

    pub(super) fn await_events(&mut self, until: Time) {
        let Self { idle, poller, events, mailbox, polled, links, kernel, watchdog, .. } = self;
        self.read_priority.wakes_peers = idle.woke_peer;
        let mut has_work = |time| {
            if polled.links.is_empty() || kernel.is_due(time) {
                kernel.asked = time;
                wait(poller, events, Some(Duration::ZERO));
            }
            !events.is_empty() || polled.have_work(links) || mailbox.is_filled()
        };
        let start = now();
        let found = if until <= start {
            has_work(start);
            idle.woke_peer = false;
            true
        } else {
            idle.poll(start, until, &mut has_work)
        };
        if !found {
            mailbox.set_asleep(true);
            let has_work = mailbox.is_filled() || polled.have_work(links) || polled.sleep(links);
            let until = if has_work { start } else { until };
            let mut sleep = || wait(poller, events, (until != Time::NEVER).then(|| until.since(now())));
            match watchdog {
                Some(watchdog) => watchdog.rest(sleep),
                None => sleep(),
            }
            polled.wake(links);
            kernel.asked = now();
            idle.slept(start, kernel.asked);
        }
        // An owner may wait on the driver's descriptor between turns, and then the doorbell must ring.
        let waits_elsewhere = self.outbox.is_none();
        if !found || waits_elsewhere {
            mailbox.set_asleep(waits_elsewhere);
        }
    }
}
