//! Making processes pageable after the cap has been lowered.
//!
//! Small processes, and address spaces without an evictor, may together map an eighth of the cap. They become pageable
//! at the call that would take them past that, but under a lower cap they may be past it already and never make such a
//! call. So a thread of each is interrupted wherever it is, runs the stub, and is put back as it was.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::{Registers, Stop, Tracee};
use foldhash::HashSet;

use super::inject::UNEVICTABLE_SHARE;
use crate::trace::{Handled, Phase, Thread, Tracer, Unhandled};

/// The time between attempts to get below the share.
const PERIOD: Duration = Duration::from_millis(50);

/// A cap that is waiting for processes to become pageable.
pub struct Shrink {
    cap: i64,
    due: Instant,
}

/// Where a thread stands in being made pageable.
pub enum ForcedAttach {
    /// It has been interrupted for that.
    Asked,
    /// It is running the stub, and gets these registers back at its next stop afterwards. If it was in a call, that had
    /// begun by this time.
    Taken(Box<Registers>, Instant),
}

impl Tracer {
    /// Changes the cap, to so many pages.
    pub fn resize(&mut self, cap: i64) {
        self.shrink = Some(Shrink { cap, due: Instant::now() });
        self.keep_shrinking();
    }

    /// Brings the cap as near to the wanted one as it can be, and returns how soon this must be called again.
    pub fn keep_shrinking(&mut self) -> Duration {
        let now = Instant::now();
        let Some(Shrink { cap, due }) = self.shrink else { return Duration::MAX };
        if now < due {
            return due - now;
        }
        // Under a cap that eviction cannot reach, faults would wait for room for ever.
        let unevictable = self.unevictable_pages().cast_signed();
        self.pager.resize(cap.max(2 * unevictable));
        let excess = unevictable - cap / UNEVICTABLE_SHARE.cast_signed();
        self.shrink = (excess > 0).then_some(Shrink { cap, due: now + PERIOD });
        if excess > 0 && !self.frozen && self.session.is_none() {
            self.interrupt_largest(excess);
        }
        PERIOD
    }

    /// Interrupts one thread in each of the largest unevictable processes, as many as have `excess` pages.
    fn interrupt_largest(&mut self, mut excess: i64) {
        let pages = |thread: &Thread| match (&thread.small, thread.image.and_then(|place| self.images.get(&place))) {
            (Some(small), _) => small.pages.load(Relaxed),
            (None, image) => image.map_or(0, |image| image.unevictable.cast_signed()),
        };
        let running = self.threads.iter().filter(|(_, thread)| matches!(thread.phase, Phase::Running));
        // A first thread comes last, since it may have exited long before its process.
        let mut all: Vec<_> = running.map(|(id, it)| (Reverse(pages(it)), it.leads_process, it.image, id.0)).collect();
        all.sort_unstable();
        let mut images = HashSet::default();
        for (Reverse(pages), _, image, id) in all {
            let id = Tracee(id);
            if excess > 0 && pages > 0 && !self.is_execing(id) && image.is_none_or(|place| images.insert(place)) {
                excess -= pages;
                // An interrupt fails only for a thread that has gone.
                if self.thread(id).forced_attach.as_ref().is_none_or(|it| matches!(it, ForcedAttach::Asked))
                    && id.interrupt().is_ok()
                {
                    self.thread(id).forced_attach = Some(ForcedAttach::Asked);
                }
            }
        }
    }

    /// Gives a thread that has run the stub its registers back, so that this stop is dealt with as its first would have been.
    pub(in crate::trace) fn end_forced_attach(&mut self, id: Tracee, stop: Stop) -> Handled {
        if !matches!(stop, Stop::Exiting | Stop::Exited(_) | Stop::Killed(_) | Stop::Exec)
            && let Some(ForcedAttach::Taken(registers, asleep_since)) =
                self.take_forced_attach(id, |it| matches!(it, ForcedAttach::Taken(..)))
        {
            id.set_registers(&registers)?;
            self.backdate_sleep(id, asleep_since);
        }
        Ok(())
    }

    fn take_forced_attach(
        &mut self,
        id: Tracee,
        is_it: impl FnOnce(&mut ForcedAttach) -> bool,
    ) -> Option<ForcedAttach> {
        self.threads.get_mut(&id).filter(|thread| matches!(thread.phase, Phase::Running))?.forced_attach.take_if(is_it)
    }

    /// Sends a thread that was interrupted for that to run the stub, and says whether it has.
    pub(in crate::trace) fn begin_forced_attach(&mut self, id: Tracee, stop: Stop) -> Result<bool, Unhandled> {
        if self.take_forced_attach(id, |_| true).is_none() || stop != Stop::Paused || self.session.is_some() {
            return Ok(false);
        }
        let registers = id.registers()?;
        let asleep_since = self.asleep_since(id, registers.orig_rax.cast_signed());
        // The thread stops again before it runs with these, and they ask the kernel for no restart meanwhile.
        let meanwhile = Registers { rax: 0, ..registers };
        let is_sent = if self.thread(id).small.is_some() {
            self.begin_attaching(id, meanwhile)?
        } else if self.image(id).is_some_and(|image| !image.has_had_evictor && image.owner.is_none()) {
            self.thread(id).forced_attach = Some(ForcedAttach::Taken(registers.into(), asleep_since));
            return self.start_evictor(id, meanwhile, false).map(|()| true);
        } else {
            false
        };
        self.thread(id).forced_attach = is_sent.then(|| ForcedAttach::Taken(registers.into(), asleep_since));
        Ok(is_sent)
    }
}
