//! The *porter*: a process of root's that serves one task's bells, and bounds every sleep on them.
//!
//! A thread that is on its way to user mode may wait for any time, in rounds: the porter summons it again and wakes it,
//! so the kernel sees only short sleeps. A thread at the entry to a call has no such way to wait, since it would make the
//! call. If the pager leaves it there for [`ENTRY_WAIT_MAX`], it does make the call, and waits after it.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use fatewire_sys::bells::{Bells, Heard, Sleeper};
use fatewire_sys::control_page::open_gauge;
use fatewire_sys::knocks::Knocks;
use fatewire_sys::packet::{PacketSocket, Received, send_with};
use fatewire_sys::priority::{self, Priority};
use fatewire_wire::control_page::Gauge;
use fatewire_wire::{decode, encode};
use foldhash::HashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::programs::requests::word;
use crate::programs::{BORN, ENDED, HAS_LIST, LIST_BITS, MAY_DUMP, NOTICE_SIGNAL, OPEN, RENAMED, STEER, THREAD_BEGINS};
use crate::protocol::{Answer, Greeting, KILLED, Notice, PACKET_BYTES_MAX, Place, Ticket};
use crate::steering::{Request, Steering};
use crate::tally::word::NOTICES;
use crate::{Gate, Newcomer, Tally, probe};

/// The longest that a thread waits at the entry to a call.
pub const ENTRY_WAIT_MAX: Duration = Duration::from_secs(10);
/// How often sleepers are looked at. One that has been killed is woken then, if not sooner.
const ROUND: Duration = Duration::from_millis(500);
/// The longest time between rounds while no thread waits.
const IDLE_ROUND: Duration = Duration::from_secs(5);
/// A notice is posted just after it is counted, so one that has not come within this time never will.
const NOTICE_WAIT_MAX: Duration = Duration::from_secs(3);
const LOST_NOTICE: &str = "the kernel had no memory with which to report the birth or end of one of its threads";
/// With time slices this short, the porter gets a busy core as soon as it is woken.
const SLICE: Duration = Duration::from_micros(100);
/// Each thread has at most three notices that its pager has not answered, so only one that reads none reaches this.
const UNSENT_MAX: usize = 1 << 17;

/// Starts `fatewire porter`, which calls [`serve`] with `channel` as its standard input, and the file of its task's control
/// page as its standard output.
pub fn spawn(channel: PacketSocket, control_page: OwnedFd) -> io::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("fatewire").arg("porter").env_clear().current_dir("/").process_group(0);
    command.stdin(channel.as_fd().try_clone_to_owned()?).stdout(control_page).stderr(Stdio::null()).spawn()
}

/// Serves the task whose pager is at the other end of `channel`, until that has gone. Call it on the only thread of a
/// process, and then exit: that is what kills whatever is left of the task.
pub fn serve(channel: &PacketSocket, control_page: BorrowedFd<'_>) {
    let _ = rustix::thread::set_name(c"fw-porter");
    let _ = priority::set(Priority::Prompt(SLICE));
    // A failure to send means that the pager has gone, or no longer listens.
    match Porter::start(control_page) {
        Ok((mut porter, tally)) => {
            let lent = [Some(porter.steering.as_fd()), porter.gate.link(THREAD_BEGINS), Some(tally.as_fd())];
            let _ = send_with(channel, &encode(&Greeting::Ok(porter.steering.secret)), lent.into_iter().flatten());
            if let Err(error) = porter.relay(channel) {
                let _ = channel.send(&encode(&Notice::Closed(error.to_string())), None);
            }
            // Closing the bells would let the sleepers go on with their calls before the other threads have been killed.
            std::mem::forget(porter);
        }
        Err(error) => excuse(channel, error.to_string()),
    }
}

/// Tells the pager at the other end of `channel` why it gets no porter, or no lookout.
pub fn excuse(channel: &PacketSocket, why: String) {
    let _ = channel.send(&encode(&Greeting::Err(why)), None);
}

struct Porter {
    gate: Gate,
    bells: Bells,
    steering: Steering,
    knocks: Knocks,
    /// By bell.
    waiters: HashMap<u32, Waiter>,
    serial: u64,
    unsent: VecDeque<Notice>,
    /// How many of the tally's notices it has had, and how many of those were the programs'.
    notices: u64,
    taken: u64,
}

struct Waiter {
    id: i32,
    serial: u64,
    /// It is `None` between two rounds.
    sleeper: Option<Sleeper>,
    is_at_entry: bool,
    since: Instant,
}

impl Porter {
    /// Also returns the file of the tally.
    fn start(control_page: BorrowedFd<'_>) -> io::Result<(Self, OwnedFd)> {
        let knocks = Knocks::catch(NOTICE_SIGNAL)?;
        let gate = Gate::open()?;
        let bells = Bells::start().map_err(|error| io::Error::other(format!("cannot mount with FUSE: {error}")))?;
        let (tally, file) = Tally::create()?;
        // Threads' keys have the top bit set.
        let steering =
            Steering { program: gate.program(STEER).try_clone_to_owned()?, secret: rand::random::<u64>() >> 1, tally };
        Request::new(steering.secret).with(word::ID, bells.holder()).run(gate.program(OPEN))?;
        gate.lent.lend(open_gauge(control_page, Gauge::Failing)?, Box::leak(Box::new(Tally::open(&file)?)).words())?;
        probe::run(&bells, &steering)?;
        gate.check_none_was_skipped()?;
        let (waiters, serial, unsent, notices, taken) = Default::default();
        Ok((Self { gate, bells, steering, knocks, waiters, serial, unsent, notices, taken }, file))
    }

    fn relay(&mut self, channel: &PacketSocket) -> io::Result<()> {
        let mut next_round = Instant::now() + ROUND;
        loop {
            let room = if self.unsent.is_empty() { PollFlags::empty() } else { PollFlags::OUT };
            let sources =
                [(channel.as_fd(), room), (self.bells.as_fd(), PollFlags::IN), (self.knocks.as_fd(), PollFlags::IN)];
            let mut sources = sources.map(|(source, more)| PollFd::from_borrowed_fd(source, PollFlags::IN | more));
            let left =
                if self.waiters.is_empty() { IDLE_ROUND } else { next_round.saturating_duration_since(Instant::now()) };
            let limit = Timespec::try_from(left).ok();
            rustix::io::retry_on_intr(|| poll(&mut sources, limit.as_ref()))?;

            // Whatever came before a bell is dealt with before it. So a thread's birth is reported before its first wait,
            // and a wait that follows an answer is not taken for another round of the one before.
            let heard = self.bells.next()?;
            if !self.take_answers(channel)? {
                return Ok(());
            }
            self.take_notices()?;
            match heard {
                Some(Heard::Bell(bell, sleeper)) => self.add_sleeper(bell, sleeper)?,
                Some(Heard::Signal(sleeper)) => self.wake_if_killed(&sleeper)?,
                None => {}
            }
            while self.unsent.pop_front_if(|notice| channel.send(&encode(notice), None).is_ok()).is_some() {}
            if self.unsent.len() >= UNSENT_MAX {
                return Err(io::Error::other("its pager does not read what its porter sends"));
            }
            if next_round <= Instant::now() {
                self.end_round()?;
                next_round = Instant::now() + ROUND;
            }
        }
    }

    /// Takes every notice that has been counted, even if another core is still posting it. Fails if one has been lost.
    fn take_notices(&mut self) -> io::Result<()> {
        self.knocks.clear();
        let (counted, mut missed_since) = (self.steering.tally.word(NOTICES).load(SeqCst), None);
        while self.unsent.len() < UNSENT_MAX {
            if let Some(word) = self.gate.take_notice(self.steering.secret, self.taken) {
                let notice = read_notice(word);
                if let Notice::Ended(id, _) = notice {
                    // It may have been killed between two rounds, by an exec whose thread now takes over its bell.
                    self.waiters.retain(|_, waiter| waiter.id != id || waiter.sleeper.is_some());
                }
                self.unsent.push_back(notice);
                (self.taken, self.notices, missed_since) = (self.taken + 1, self.notices + 1, None);
            } else if self.notices >= counted {
                break;
            } else if missed_since.get_or_insert_with(Instant::now).elapsed() > NOTICE_WAIT_MAX {
                return Err(io::Error::other(LOST_NOTICE));
            } else {
                std::thread::sleep(SLICE);
            }
        }
        Ok(())
    }

    /// Returns false if the pager has gone, or answers more often than its threads can have waited.
    fn take_answers(&mut self, channel: &PacketSocket) -> io::Result<bool> {
        let mut packet = [0; PACKET_BYTES_MAX];
        for _ in 0..UNSENT_MAX {
            let Answer { ticket, follows } = match channel.receive_plain(&mut packet) {
                Received::Nothing => return Ok(true),
                Received::Packet(length, _) if let Ok(answer) = decode(&packet[..length]) => answer,
                Received::Packet(..) | Received::End => break,
            };
            if self.waiters.get(&ticket.bell).is_some_and(|waiter| waiter.serial == ticket.serial) {
                self.answer(ticket.bell, follows)?;
            }
        }
        Ok(false)
    }

    fn answer(&mut self, bell: u32, follows: bool) -> io::Result<()> {
        let Some(Waiter { sleeper: Some(sleeper), .. }) = self.waiters.remove(&bell) else { return Ok(()) };
        self.steering.mark_answered(bell, follows)?;
        self.bells.wake(sleeper)
    }

    fn add_sleeper(&mut self, bell: u32, sleeper: Sleeper) -> io::Result<()> {
        // The holder rings a bell too, and so can root, by reading the holder's memory.
        let Some(stop) = self.steering.inspect(bell).ok().filter(|stop| !stop.is_killed) else {
            self.waiters.remove(&bell);
            return self.bells.wake(sleeper);
        };
        match self.waiters.get_mut(&bell) {
            Some(Waiter { sleeper: between @ None, .. }) if stop.place == Place::Summoned => *between = Some(sleeper),
            _ => {
                self.serial += 1;
                let (serial, is_at_entry, since) = (self.serial, stop.place == Place::Entry, Instant::now());
                self.waiters.insert(bell, Waiter { id: stop.id, serial, sleeper: Some(sleeper), is_at_entry, since });
                self.unsent.push_back(Notice::Stopped(Ticket { bell, serial }, stop));
            }
        }
        Ok(())
    }

    fn is_killed(&self, bell: u32) -> bool {
        self.steering.inspect(bell).map_or(true, |stop| stop.is_killed)
    }

    fn dismiss(&mut self, bell: u32) -> io::Result<()> {
        self.waiters.remove(&bell).and_then(|waiter| waiter.sleeper).map_or(Ok(()), |sleeper| self.bells.wake(sleeper))
    }

    fn wake_if_killed(&mut self, sleeper: &Sleeper) -> io::Result<()> {
        let found = self.waiters.iter().find(|(_, waiter)| waiter.sleeper.as_ref() == Some(sleeper));
        found.map(|(bell, _)| *bell).filter(|bell| self.is_killed(*bell)).map_or(Ok(()), |bell| self.dismiss(bell))
    }

    fn end_round(&mut self) -> io::Result<()> {
        self.gate.check_none_was_skipped()?;
        if !self.steering.is_open() {
            return Err(io::Error::other(KILLED));
        }
        for bell in self.waiters.keys().copied().filter(|bell| self.is_killed(*bell)).collect::<Vec<_>>() {
            self.dismiss(bell)?;
        }
        let mut overdue = Vec::new();
        for (bell, waiter) in self.waiters.iter_mut().filter(|(_, waiter)| waiter.since.elapsed() >= ROUND) {
            if waiter.is_at_entry && waiter.since.elapsed() > ENTRY_WAIT_MAX {
                overdue.push(*bell);
            } else if let Some(sleeper) = waiter.sleeper.take_if(|_| !waiter.is_at_entry) {
                self.steering.summon_ringer(*bell)?;
                self.steering.mark_answered(*bell, false)?;
                self.bells.wake(sleeper)?;
            }
        }
        for bell in overdue {
            self.unsent.push_back(Notice::Overdue(self.steering.inspect(bell)?));
            self.steering.tally.word(NOTICES).fetch_add(1, SeqCst);
            self.notices += 1;
            self.answer(bell, true)?;
        }
        Ok(())
    }
}

fn read_notice(word: u64) -> Notice {
    let [lower, upper] = [word, word >> 32].map(|half| i32::try_from(half & 0x7FFF_FFFF).unwrap_or(0));
    if word & (BORN | ENDED) == BORN {
        Notice::Born(Newcomer(word & !BORN))
    } else if word & MAY_DUMP != 0 {
        Notice::MayDump(lower)
    } else if word & (HAS_LIST | ENDED) == HAS_LIST {
        let (bits, half) = (word >> 32 & ((1 << LIST_BITS) - 1), word >> (32 + LIST_BITS) & 1);
        Notice::HasList(lower, bits << (half * u64::from(LIST_BITS)))
    } else if word & (RENAMED | ENDED) == RENAMED {
        Notice::Renamed(lower, i32::try_from((word & !RENAMED) >> 32).unwrap_or(0))
    } else if word & ENDED == 0 {
        Notice::Spawned(lower, upper)
    } else {
        Notice::Ended(lower, (upper > 0).then(|| i64::from(upper) - 1))
    }
}
