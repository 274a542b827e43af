//! Finishing a blocking call that a freeze or an ignored signal has cut short, so that the tenant cannot tell.
//!
//! The tracer keeps the time: it interrupts the call at its deadline, and gives it the result of a timeout.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::{Registers, Resume, Stop, Tracee};

use super::remainder::{Cursor, Expiry, INTERRUPTED, InterruptedCall, Merge, Remainder, is_interruption};
use super::signals::{SignalSets, again};
use crate::trace::attach::small::read_if_present;
use crate::trace::{Handled, Phase, Tracer, Unhandled};

/// A call that is being made again for the rest of its bytes or of its time.
pub struct Rest {
    /// As the tenant will find them, with the result so far.
    registers: Registers,
    remainder: Remainder,
    cursor: Cursor,
    deadline: Option<Instant>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The remainder is about to be called.
    Due,
    Entered,
    /// It was called after the deadline, so it takes only what is ready.
    Last,
    /// It has returned and more may be left, which cannot be worked out until a page has come.
    Returned,
}

impl Tracer {
    /// Sets about the rest of the call from which a stopped thread is returning, and says whether there is any.
    pub(in crate::trace) fn begin_rest(&mut self, id: Tracee, registers: Registers) -> Result<bool, Unhandled> {
        let call = registers.orig_rax.cast_signed();
        // The `syscall` instruction leaves its return address in rcx. The two differ once a handler has been set up.
        if call < 0 || registers.rcx != registers.rip {
            return Ok(false);
        }
        let Some((remainder, cursor)) = self.find_remainder(id, registers, Cursor::default())? else {
            self.keep_only_exit_word(id);
            return Ok(false);
        };
        let deadline = remainder.timeout.and_then(|timeout| match timeout.kind {
            Expiry::Stored { .. } => Instant::now().checked_add(timeout.length),
            _ => self.asleep_since(id, call).checked_add(timeout.length),
        });
        id.set_registers(&again(remainder.call))?;
        let rest = Rest { registers, remainder, cursor, deadline, stage: Stage::Due };
        self.thread(id).phase = Phase::Finishing(Box::new(rest));
        Ok(true)
    }

    fn find_remainder(
        &mut self,
        id: Tracee,
        registers: Registers,
        cursor: Cursor,
    ) -> Result<Option<(Remainder, Cursor)>, Unhandled> {
        let space = self.image(id).map(|image| Arc::clone(&image.space));
        if self.thread(id).is_unpaged() {
            return Ok(None);
        }
        let read = &mut |address| match &space {
            Some(space) => self.read_kept(id, space, address),
            None => Ok(read_if_present(id, address)),
        };
        let mut interrupted = InterruptedCall { id, registers, cursor, read };
        match interrupted.remainder() {
            Ok(remainder) => Ok(Some((remainder, interrupted.cursor))),
            Err(None) => Ok(None),
            Err(Some(unhandled)) => Err(unhandled),
        }
    }

    fn rest(&mut self, id: Tracee) -> Option<&mut Rest> {
        if let Phase::Finishing(rest) = &mut self.threads.get_mut(&id)?.phase { Some(rest) } else { None }
    }

    /// The call ends as it would have natively: when it is done, at an error, or at a signal that has an effect.
    pub(in crate::trace) fn follow_rest(&mut self, id: Tracee, stop: Stop) -> Handled {
        let Some(stage) = self.rest(id).map(|rest| rest.stage) else { return Ok(()) };
        let goes_on = match stop {
            // The kernel reports this call's entry in the same way as its exit.
            Stop::CallExit if stage == Stage::Due => self.enter_remainder(id).map(|()| true)?,
            Stop::CallExit => (stage == Stage::Returned || self.merge_remainder(id)?) && self.repeat_remainder(id)?,
            Stop::Signal(signal) => self.is_unseen(id, signal)?,
            Stop::GroupStop(_) => false,
            _ => true,
        };
        if goes_on {
            return self.resume(id, Resume::UntilCallExit);
        }
        let Some(&mut Rest { mut registers, .. }) = self.rest(id) else { return Ok(()) };
        // The kernel acts on its own request for a restart only if it still has the call's number.
        if registers.rax.cast_signed() == INTERRUPTED || !is_interruption(registers.rax.cast_signed()) {
            registers.orig_rax = u64::MAX;
        }
        id.set_registers(&registers)?;
        self.thread(id).phase = Phase::Running;
        self.keep_only_exit_word(id);
        self.dispatch(id, stop)
    }

    fn enter_remainder(&mut self, id: Tracee) -> Handled {
        // The time that is left is known only once the thread can go on.
        if self.frozen {
            return Err(Unhandled::Wait);
        }
        let Some(rest) = self.rest(id) else { return Ok(()) };
        rest.stage = Stage::Entered;
        let Some((deadline, timeout)) = rest.deadline.zip(rest.remainder.timeout) else { return Ok(()) };
        let left = deadline.saturating_duration_since(Instant::now());
        if let Expiry::Stored { address, unit } = timeout.kind {
            // If the tenant has unmapped it, the call fails by itself.
            let _ = id.swap_word(address, left.as_secs());
            let _ = id.swap_word(address.wrapping_add(8), (left.subsec_nanos() / unit).into());
        } else if left.is_zero() {
            rest.stage = Stage::Last;
            id.interrupt()?;
        } else {
            self.deadlines.insert((deadline, id.0));
        }
        Ok(())
    }

    /// Takes the result of the remainder, and says whether more may be left.
    fn merge_remainder(&mut self, id: Tracee) -> Result<bool, Unhandled> {
        let (result, is_frozen) = (id.registers()?.rax.cast_signed(), self.frozen);
        let Some(rest) = self.rest(id) else { return Ok(false) };
        let (call, so_far) = (rest.registers.orig_rax.cast_signed(), rest.registers.rax.cast_signed());
        let (Remainder { merge, timeout, .. }, deadline) = (&rest.remainder, rest.deadline);
        let is_last = std::mem::replace(&mut rest.stage, Stage::Returned) == Stage::Last;
        let is_late = deadline.is_some_and(|deadline| deadline <= Instant::now());
        let mut merged = match *merge {
            // A second call that times out says that the first is still under way.
            _ if call == libc::SYS_connect && result == -i64::from(libc::EALREADY) => -i64::from(libc::EINPROGRESS),
            Merge::Replace if so_far <= 0 || result > 0 => result,
            Merge::Add if result > 0 => so_far + result,
            Merge::AddAt(address) if result > 0 => {
                // Either step fails only if the tenant has unmapped a message that it is still using.
                let _ = id.read_word(address).and_then(|word| id.swap_word(address, word + result.cast_unsigned()));
                so_far
            }
            _ => so_far,
        };
        // A wait for completions, or a peek, gives the same result whether it was interrupted or is over.
        let is_ambiguous = call == libc::SYS_io_uring_enter || (so_far > 0 && matches!(merge, Merge::Replace));
        let goes_on = if result > 0 && !is_ambiguous {
            if let Some(timeout) = timeout.filter(|timeout| matches!(timeout.kind, Expiry::Idle(_))) {
                rest.deadline = Instant::now().checked_add(timeout.length);
            }
            true
        } else if is_last {
            if let Some(Expiry::Total(error) | Expiry::Idle(error)) = timeout.map(|timeout| timeout.kind)
                && is_interruption(merged)
            {
                merged = -i64::from(error);
            }
            false
        } else {
            is_interruption(result)
                || (is_ambiguous && result >= 0 && (is_frozen || is_late || SignalSets::of(id).is_any_pending()))
        };
        rest.registers.rax = merged.cast_unsigned();
        if let Some(deadline) = deadline {
            self.deadlines.remove(&(deadline, id.0));
        }
        Ok(goes_on)
    }

    /// Sets up the next remainder, and says whether there is one.
    fn repeat_remainder(&mut self, id: Tracee) -> Result<bool, Unhandled> {
        let Some(&mut Rest { registers, cursor, .. }) = self.rest(id) else { return Ok(false) };
        let found = self.find_remainder(id, registers, cursor)?;
        let Some(rest) = self.rest(id) else { return Ok(false) };
        match found {
            Some(found) => (rest.remainder, rest.cursor) = found,
            // The kernel would restart it, but only on its way to a signal, and there may be none.
            None if is_interruption(registers.rax.cast_signed()) => {}
            None => return Ok(false),
        }
        let fresh = || Instant::now().checked_add(rest.remainder.timeout?.length);
        (rest.deadline, rest.stage) = (rest.deadline.or_else(fresh), Stage::Due);
        id.set_registers(&again(rest.remainder.call))?;
        Ok(true)
    }

    /// Interrupts the calls whose time is up, and returns how long the tracer may sleep.
    pub fn keep_time(&mut self) -> Duration {
        if self.frozen {
            return Duration::MAX;
        }
        let (sample, now) = (self.sample_sleepers(), Instant::now());
        while let Some(&(deadline, thread)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.deadlines.pop_first();
            if self.rest(Tracee(thread)).is_some_and(|rest| rest.deadline == Some(deadline)) {
                // It fails only for a thread that has gone.
                let _ = Tracee(thread).interrupt();
            }
        }
        let next = self.deadlines.first().map_or(sample, |(deadline, _)| sample.min(*deadline));
        self.control_load().min(next.saturating_duration_since(now))
    }
}
