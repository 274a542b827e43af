//! Acts on the threads of one task, without its porter.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use fatewire_sys::bpf;
use rustix::time::{ClockId, clock_gettime};

use crate::programs::requests::{action, word};
use crate::programs::signals::{SENDER_SHIFT, TICK_SHIFT, TIME_SHIFT};
use crate::protocol::{Pace, Place, Stop};
use crate::tally::Tally;

/// The steering program, and the secret without which it does nothing. No method allocates or takes a lock.
#[derive(Debug)]
pub struct Steering {
    pub(crate) program: OwnedFd,
    pub(crate) secret: u64,
    pub(crate) tally: Tally,
}

/// What [`Steering::set_pace`] finds.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    /// The pages that have been drawn on the thread's account since the last call. They have left the tally.
    pub drawn: i64,
    /// The address that the kernel clears when the thread exits, or zero.
    pub exit_word: u64,
    /// Whether it has begun a call that may change its memory or make a child. Any later call obeys the new pace.
    pub is_in_call: bool,
}

/// One sending of a signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SentSignal(u64);

impl SentSignal {
    /// The signal's number.
    pub fn number(self) -> i32 {
        i32::try_from(self.0 % (1 << SENDER_SHIFT)).unwrap_or(0)
    }

    /// The process that sent it, or zero.
    pub fn sender(self) -> u32 {
        u32::try_from((self.0 % (1 << TIME_SHIFT)) >> SENDER_SHIFT).unwrap_or(0)
    }

    /// How long ago it was sent. That starts again from zero after about ten hours.
    pub fn age(self) -> Duration {
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        let ticks = u64::try_from(now.as_nanos() >> TICK_SHIFT).unwrap_or(0).wrapping_sub(self.0 >> TIME_SHIFT);
        Duration::from_nanos((ticks & u64::MAX >> TIME_SHIFT) << TICK_SHIFT)
    }
}

/// The words of a request to a program.
pub(crate) struct Request([u64; word::COUNT]);

impl Request {
    pub fn new(secret: u64) -> Self {
        Self([0; _]).with(word::SECRET, secret)
    }

    pub fn with(mut self, offset: i16, value: impl Into<u64>) -> Self {
        self.0[usize::from(offset.cast_unsigned()) / 8] = value.into();
        self
    }

    fn from(&self, offset: i16) -> &[u64] {
        &self.0[usize::from(offset.cast_unsigned()) / 8..]
    }

    /// Fails with `ESRCH` if the program refuses.
    pub fn run(mut self, program: BorrowedFd<'_>) -> io::Result<Self> {
        if bpf::run(program, &mut self.0)? == 0 { Ok(self) } else { Err(rustix::io::Errno::SRCH.into()) }
    }
}

impl Steering {
    fn run(&self, action: i32, (offset, id): (i16, u32), flag: bool) -> io::Result<Request> {
        let request = Request::new(self.secret).with(word::ACTION, action.cast_unsigned());
        request.with(offset, id).with(word::FLAG, flag).run(self.program.as_fd())
    }

    /// Makes the calling thread a member of the task for life, with all that descend from it. Unless it is root's, it must
    /// have given up gaining privileges. If it has not, it needs a seccomp filter to be seen at its calls.
    pub fn join(&self, is_lent: bool) -> io::Result<()> {
        self.run(action::JOIN, (word::ID, 0), is_lent).map(drop)
    }

    /// Says whether the calling member, and all that descend from it, also wait at [`crate::calls::ON_PATHS`].
    pub fn watch_paths(&self, is_wanted: bool) -> io::Result<()> {
        let id = rustix::thread::gettid().as_raw_pid().cast_unsigned();
        self.run(action::WATCH_PATHS, (word::ID, id), is_wanted).map(drop)
    }

    /// Makes a thread wait in the gate before it runs any more of its own code. A call that it is in goes on.
    pub fn summon(&self, id: i32) -> io::Result<()> {
        self.run(action::SUMMON, (word::ID, id.cast_unsigned()), false).map(drop)
    }

    /// Lends a thread to its tracer, or takes it back. A lent thread begins no wait, and its end is not reported. Its new
    /// children are lent too. It must be the caller, or in a tracing stop.
    pub fn set_lent(&self, id: i32, is_lent: bool) -> io::Result<()> {
        self.run(action::LEND, (word::ID, id.cast_unsigned()), is_lent).map(drop)
    }

    /// Says which calls a thread waits at from now on. A child that it makes after a wait begins with [`Pace::Strict`].
    pub fn set_pace(&self, id: i32, pace: Pace) -> io::Result<Standing> {
        let request = Request::new(self.secret).with(word::ACTION, action::SET_PACE.cast_unsigned());
        let found = request.with(word::ID, id.cast_unsigned()).with(word::FLAG, pace as u64).run(self.as_fd())?;
        let [drawn, exit_word, call] = [word::DRAWN, word::EXIT_WORD, word::CALL].map(|offset| found.from(offset)[0]);
        self.tally.collect(drawn.cast_signed());
        Ok(Standing { drawn: drawn.cast_signed(), exit_word, is_in_call: call != 0 })
    }

    /// The task's tally.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    /// Whether threads can still wait. This is false before any is killed because they cannot.
    pub fn is_open(&self) -> bool {
        self.run(action::CHECK, (word::ID, 0), false).is_ok()
    }

    /// The last signal that was sent to the task's first process, of those from `kill` and `sigqueue` and the stop signals.
    pub fn last_signal(&self) -> Option<SentSignal> {
        let word = self.run(action::READ_SIGNAL, (word::ID, 0), false).ok()?.from(word::FLAG)[0];
        (word != 0).then_some(SentSignal(word))
    }

    pub(crate) fn summon_ringer(&self, bell: u32) -> io::Result<()> {
        self.run(action::SUMMON, (word::GLOBAL_ID, bell), false).map(drop)
    }

    pub(crate) fn mark_answered(&self, bell: u32, follows: bool) -> io::Result<()> {
        self.run(action::ANSWER, (word::GLOBAL_ID, bell), follows).map(drop)
    }

    /// Answers the thread that has left `call` in a mailbox. Returns false if it no longer spins.
    pub(crate) fn answer_call(&self, bell: u32, call: u64, follows: bool) -> bool {
        let request = Request::new(self.secret).with(word::ACTION, action::ANSWER.cast_unsigned());
        let request = request.with(word::GLOBAL_ID, bell).with(word::FLAG, follows).with(word::CALL, call);
        request.run(self.as_fd()).is_ok_and(|found| found.from(word::CALL)[0] == call)
    }

    /// Describes the latest wait of the thread whose bell this is. A bell's number is its thread's global id.
    pub fn inspect(&self, bell: u32) -> io::Result<Stop> {
        let found = self.run(action::INSPECT, (word::GLOBAL_ID, bell), false)?;
        let get = |offset| found.from(offset)[0];
        let place = [Place::Entry, Place::Exit].into_iter().find(|place| *place as u64 == get(word::PLACE));
        Ok(Stop {
            id: i32::try_from(get(word::ID)).unwrap_or(0),
            mailed: get(word::MAILED),
            place: place.unwrap_or(Place::Summoned),
            registers: found.from(word::REGISTERS).try_into().expect("the registers come last"),
            is_killed: get(word::OWN_PENDING) >> (libc::SIGKILL - 1) & 1 == 1,
            owed: get(word::DRAWN).cast_signed().max(0).cast_unsigned(),
            passed: get(word::CALL).checked_sub(1).map(u64::cast_signed),
        })
    }
}

impl AsFd for Steering {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.program.as_fd()
    }
}
