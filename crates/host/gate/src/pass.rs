//! The pager's side of the gate.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use fatewire_sys::packet::{PacketSocket, Received, receive_with};
use fatewire_wire::{decode, encode};
use foldhash::HashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::thread::sched_getcpu;
use rustix::time::{ClockId, clock_gettime};

use crate::protocol::{Answer, Greeting, KILLED, Notice, PACKET_BYTES_MAX, Stop, Ticket};
use crate::steering::Steering;
use crate::tally::{Tally, word};

/// How long a porter may take to start. It may have to load the gate on a busy machine.
const GREETING_WAIT: Duration = Duration::from_secs(30);

/// A connection to a task's porter. Its descriptor is readable when there is a [`Notice`]. Closing it kills the task.
#[derive(Debug)]
pub struct Pass {
    channel: PacketSocket,
    steering: Arc<Steering>,
    anchor: OwnedFd,
    window: Cell<Duration>,
    /// How many notices other than stops have been read.
    notices: Cell<u64>,
    /// By bell.
    callers: RefCell<HashMap<u32, Caller>>,
}

/// A thread whose wait was taken from a mailbox. If it falls asleep before it is answered, the porter reports that wait again.
#[derive(Debug)]
struct Caller {
    id: i32,
    call: u64,
    /// The porter's ticket, once that has come.
    asleep: Option<Ticket>,
    /// The answer, if that came first.
    answer: Option<bool>,
}

impl Pass {
    /// Waits for a new porter's greeting. An error says why the gate cannot be used.
    pub fn receive(channel: PacketSocket) -> Result<Self, String> {
        let (secret, [program, anchor, tally]) = receive_greeting(&channel, "its porter did not start")?;
        let tally = Tally::open(tally).map_err(|error| format!("cannot map its tally: {error}"))?;
        let steering = Steering { program, secret, tally };
        if !steering.is_open() {
            return Err("this process may not make the `bpf` call".into());
        }
        let (window, notices, callers) = Default::default();
        Ok(Self { channel, steering: steering.into(), anchor, window, notices, callers })
    }

    /// What acts on the task's threads without the porter.
    pub fn steering(&self) -> &Arc<Steering> {
        &self.steering
    }

    /// For as long as this is open anywhere, a child that a member makes after its porter's end is killed before it runs.
    pub fn anchor(&self) -> BorrowedFd<'_> {
        self.anchor.as_fd()
    }

    /// Promises that the caller polls [`Pass::next_notice`] for this long after each notice. Threads on other cores then spin
    /// for their answers, and the descriptor does not show their waits until they have given that up.
    pub fn poll_for(&self, window: Duration) {
        if !self.window.replace(window).is_zero() && window.is_zero() {
            self.renew_polling();
        }
    }

    fn renew_polling(&self) {
        let until = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default() + self.window.get();
        let tally = &self.steering.tally;
        tally.word(word::POLLING_CORE).store(sched_getcpu() as u64, Relaxed);
        tally.word(word::POLLS_UNTIL).store(until.as_nanos().try_into().unwrap_or(0), Relaxed);
    }

    /// The next notice, if there is one.
    pub fn next_notice(&self) -> Option<Notice> {
        self.next_from_porter().or_else(|| self.next_call()).inspect(|_| self.renew_polling())
    }

    fn next_from_porter(&self) -> Option<Notice> {
        let (mut packet, mut callers) = ([0; PACKET_BYTES_MAX], self.callers.borrow_mut());
        loop {
            let notice = match self.channel.receive(&mut packet) {
                Received::Nothing => return None,
                Received::Packet(length, _) if let Ok(notice) = decode(&packet[..length]) => notice,
                Received::Packet(..) | Received::End => Notice::Closed(KILLED.into()),
            };
            let Notice::Stopped(ticket, stop) = notice else {
                self.notices.update(|count| count + 1);
                if let Notice::Ended(id, _) | Notice::Overdue(Stop { id, .. }) = notice {
                    callers.retain(|_, caller| caller.id != id);
                }
                return Some(notice);
            };
            // A newcomer can end unreported, and leave its call to the next thread that has its bell.
            let Some(caller) = callers.get_mut(&ticket.bell).filter(|caller| caller.call == stop.mailed) else {
                return Some(notice);
            };
            caller.asleep = Some(ticket);
            if let Some(follows) = caller.answer {
                callers.remove(&ticket.bell);
                self.send_answer(ticket, follows);
            }
        }
    }

    fn next_call(&self) -> Option<Notice> {
        let tally = &self.steering.tally;
        tally.mailboxes().find_map(|mailbox| {
            let call = mailbox.load(SeqCst);
            if call == 0 || tally.word(word::NOTICES).load(SeqCst) != self.notices.get() {
                return None;
            }
            let bell = u32::try_from(call & u64::from(u32::MAX)).ok()?;
            let stop = self.steering.inspect(bell).ok().filter(|stop| !stop.is_killed)?;
            // If the call is still there, the thread has been in that wait all along.
            mailbox.compare_exchange(call, 0, SeqCst, SeqCst).ok()?;
            self.callers.borrow_mut().insert(bell, Caller { id: stop.id, call, asleep: None, answer: None });
            Some(Notice::Stopped(Ticket { bell, serial: call }, stop))
        })
    }

    /// If threads can no longer wait, returns why, and drops the notices that are left. Call it when a thread has been killed,
    /// since that may be reported before [`Notice::Closed`].
    pub fn closure(&self) -> Option<String> {
        let mut notices = (!self.steering.is_open()).then(|| std::iter::from_fn(|| self.next_notice()))?;
        let reason = notices.find_map(|notice| if let Notice::Closed(reason) = notice { Some(reason) } else { None });
        Some(reason.unwrap_or(KILLED.into()))
    }

    /// Ends a wait. If `follows`, the thread waits again when its call returns.
    pub fn answer(&self, ticket: Ticket, follows: bool) {
        let mut callers = self.callers.borrow_mut();
        // The ticket of an overdue entry must not answer the wait at that call's exit.
        let is_its = callers.get(&ticket.bell).is_some_and(|caller| caller.call == ticket.serial);
        let Some(caller) = is_its.then(|| callers.remove(&ticket.bell)).flatten() else {
            return self.send_answer(ticket, follows);
        };
        if let Some(ticket) = caller.asleep {
            self.send_answer(ticket, follows);
        } else if !self.steering.answer_call(ticket.bell, ticket.serial, follows) {
            callers.insert(ticket.bell, Caller { answer: Some(follows), ..caller });
        }
    }

    fn send_answer(&self, ticket: Ticket, follows: bool) {
        let packet = encode(&Answer { ticket, follows });
        // Any other error means that the porter has gone, which the next notice says.
        while self.channel.send(&packet, None).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            await_ready(&self.channel, PollFlags::OUT, None);
        }
    }
}

impl AsFd for Pass {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.channel.as_fd()
    }
}

/// Waits for a [`Greeting`] and its descriptors. If none comes, the error is `silent`.
pub fn receive_greeting<const N: usize>(channel: &PacketSocket, silent: &str) -> Result<(u64, [OwnedFd; N]), String> {
    await_ready(channel, PollFlags::IN, Some(GREETING_WAIT));
    let mut packet = [0; PACKET_BYTES_MAX];
    let (message, descriptors) = receive_with(channel, &mut packet).map_err(|_| silent)?;
    let word = decode::<Greeting>(&packet[..message.bytes]).map_err(|_| silent)??;
    Ok((word, descriptors.try_into().map_err(|_| "no descriptor is free")?))
}

fn await_ready(channel: &PacketSocket, events: PollFlags, limit: Option<Duration>) {
    let limit = limit.and_then(|limit| Timespec::try_from(limit).ok());
    let _ = rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(channel, events)], limit.as_ref()));
}
