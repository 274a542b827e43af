//! A task's connection to its processor blade, which any of its threads may read.
//!
//! There is no thread to read it. Instead each waiter has its own edge-triggered [`Waiter`], and after a wake moves
//! whatever has arrived to the inbox before it looks for what it wants.

use crate::Error;
use fatewire_sys::control_page;
use fatewire_sys::packet::{PacketSocket, Received};
use fatewire_wire::command::Refusal;
use fatewire_wire::control_page::{ControlPage, State};
use fatewire_wire::local::{
    Answer, Call, FromProcessor, FromTask, PACKET_BYTES_MAX, PrivilegedStep, STEP_BYTES_MAX, Unpinned,
};
use fatewire_wire::{decode, encode};
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

/// Advice that nobody has read. Beyond this the oldest is dropped.
const ADVICE_MAX: usize = 256;

pub(crate) struct Session {
    socket: PacketSocket,
    pub processor: String,
    /// How long a call waits. The processor refuses sooner, unless it is itself paused.
    patience: Duration,
    control_page: OnceLock<ControlPage>,
    /// The channel of [`FromTask::PrivilegedChannel`].
    privileged_channel: OnceLock<PacketSocket>,
    /// Held by the thread that waits for an answer on that channel.
    checking_pins: Mutex<()>,
    inbox: Mutex<Inbox>,
    /// Held for the length of a call. It says whether an earlier call gave up on an answer that is still to come.
    calling: Mutex<bool>,
}

struct Inbox {
    buffer: Vec<u8>,
    answer: Option<Result<Answer, Refusal>>,
    channel_answer: Option<Result<Option<OwnedFd>, String>>,
    advice: VecDeque<String>,
    ended: bool,
}

impl Session {
    pub fn new(socket: PacketSocket, processor: &str, patience: Duration) -> Self {
        let inbox = Inbox {
            buffer: vec![0; PACKET_BYTES_MAX],
            answer: None,
            channel_answer: None,
            advice: VecDeque::new(),
            ended: false,
        };
        let (control_page, privileged_channel, calling, checking_pins) = Default::default();
        Self {
            socket,
            processor: processor.into(),
            patience,
            control_page,
            privileged_channel,
            inbox: Mutex::new(inbox),
            calling,
            checking_pins,
        }
    }

    /// The control page, which arrives with the welcome.
    pub fn control_page(&self) -> Option<&ControlPage> {
        self.control_page.get()
    }

    /// Sends something that has no answer. If the processor has gone, the control page will say so.
    pub fn say(&self, message: &FromTask) {
        let _ = self.socket.send(&encode(message), None);
    }

    pub fn call(&self, call: Call) -> Result<Answer, Error> {
        self.ask(call)?.map_err(|refusal| self.verdict().unwrap_or(refusal.into()))
    }

    /// The processor's own answer to a call.
    pub fn ask(&self, call: Call) -> Result<Result<Answer, Refusal>, Error> {
        let packet = encode(&FromTask::Call(call));
        if packet.len() > PACKET_BYTES_MAX {
            return Err(Refusal::Invalid(format!("a request holds at most {PACKET_BYTES_MAX} bytes")).into());
        }
        let mut owed = lock(&self.calling);
        let (waiter, deadline) = (Waiter::new(self)?, Instant::now() + self.patience);
        if *owed {
            let _ = self.await_mail(&waiter, deadline, |inbox| inbox.answer.take())?;
        }
        // Unread rings must not leave the answer without room.
        self.read()?;
        *owed = self.socket.send(&packet, None).is_ok();
        let answer = self.await_mail(&waiter, deadline, |inbox| inbox.answer.take())?;
        *owed = false;
        Ok(answer)
    }

    /// Opens the channel of [`FromTask::PrivilegedChannel`], and returns the device that comes first on it.
    pub fn borrow_device(&self) -> Result<Option<OwnedFd>, Error> {
        let waiter = Waiter::new(self)?;
        self.read()?;
        self.socket.send(&encode(&FromTask::PrivilegedChannel), None)?;
        let done = self.await_mail(&waiter, Instant::now() + self.patience, |inbox| inbox.channel_answer.take())?;
        let Some(channel) = done.map_err(Refusal::Invalid)? else { return Ok(None) };
        match self.privileged_channel.get_or_init(|| channel.into()).receive(&mut [0]) {
            Received::Packet(_, device) => Ok(device),
            Received::Nothing | Received::End => Ok(None),
        }
    }

    /// Sends a userfaultfd to be enabled, and says whether it went. [`Session::borrow_device`] must come first.
    pub fn send_userfaultfd(&self, userfaultfd: BorrowedFd<'_>, is_for_shared: bool) -> bool {
        let step = encode(&PrivilegedStep::Enable { is_for_shared });
        self.privileged_channel.get().is_some_and(|channel| channel.send(&step, Some(userfaultfd)).is_ok())
    }

    /// Has the processor blade check pages for pins, and waits for as long as the blade lives.
    pub fn find_unpinned(&self, file: BorrowedFd<'_>, pages: &[u64]) -> io::Result<Vec<bool>> {
        let channel = self.privileged_channel.get().ok_or(io::ErrorKind::NotConnected)?;
        let _turn = lock(&self.checking_pins);
        channel.send(&encode(&PrivilegedStep::FindUnpinned(pages.to_vec())), Some(file))?;
        let mut packet = [0; STEP_BYTES_MAX];
        loop {
            match channel.receive_plain(&mut packet) {
                Received::Packet(length, _) => {
                    let found: Unpinned = decode(&packet[..length]).map_err(io::Error::other)?;
                    return found.map_err(io::Error::from_raw_os_error);
                }
                // Giving up after an error would leave this answer for the next question.
                Received::Nothing => _ = poll(&mut [PollFd::new(channel, PollFlags::IN)], None),
                Received::End => return Err(io::ErrorKind::NotConnected.into()),
            }
        }
    }

    fn await_mail<T>(&self, waiter: &Waiter, deadline: Instant, take: fn(&mut Inbox) -> Option<T>) -> Result<T, Error> {
        let gone = |how: &str| Error::Unreachable(format!("{} {how}; see `fatewire status`", self.processor));
        loop {
            let late = Instant::now() >= deadline;
            self.read()?;
            let mut inbox = lock(&self.inbox);
            match take(&mut inbox) {
                Some(answer) => return Ok(answer),
                None if inbox.ended => {
                    let failure = self.verdict().filter(|verdict| matches!(verdict, Error::Failed(_)));
                    return Err(failure.unwrap_or_else(|| gone("closed the connection")));
                }
                None if late => return Err(gone("does not answer")),
                None => drop(inbox),
            }
            waiter.wait(Some(deadline.saturating_duration_since(Instant::now())));
        }
    }

    /// Why the task gets no more answers, if it does not.
    pub fn verdict(&self) -> Option<Error> {
        let control_page = self.control_page()?;
        match control_page.state() {
            State::Failed => Some(Error::Failed(control_page.cause())),
            State::Ended => Some(Error::Ended),
            State::Open | State::Held(_) => None,
        }
    }

    pub fn next_advice(&self) -> Option<String> {
        lock(&self.inbox).advice.pop_front()
    }

    /// Reads the packets that have arrived, without blocking. If the processor blade has died, this fails the task.
    ///
    /// The socket is also the task's doorbell: the processor blade sends a packet when it has changed the control page.
    /// A waiter registers the socket edge-triggered for *both* reading and writing, so that every packet wakes every
    /// waiter, even if another thread has already read that packet. After each wake-up the waiter calls this function,
    /// and then reads the control page.
    pub fn drain_doorbell(&self) {
        // `read` can fail only while it maps the control page, and every caller has that page already.
        let _ = self.read();
    }

    /// Moves what has arrived to the inbox. Only the mapping of the control page can fail.
    fn read(&self) -> io::Result<()> {
        let inbox = &mut *lock(&self.inbox);
        while !inbox.ended {
            let (message, file) = match self.socket.receive(&mut inbox.buffer) {
                Received::Nothing => break,
                Received::End => (None, None),
                Received::Packet(length, file) => (decode(&inbox.buffer[..length]).ok(), file),
            };
            match message {
                Some(FromProcessor::Ring | FromProcessor::Stopping(_) | FromProcessor::Stopped(_)) => {}
                Some(FromProcessor::PrivilegedChannel(done)) => inbox.channel_answer = Some(done.map(|()| file)),
                Some(FromProcessor::Answer(answer)) => {
                    match (&answer, self.control_page(), file) {
                        (Ok(Answer::Welcome(welcome)), None, Some(file)) => {
                            drop(self.control_page.set(control_page::open(file, &welcome.admission.maps)?));
                        }
                        // If the watermarks cannot be mapped, the caller finds none and gives the volume back.
                        (Ok(Answer::Attached(volume)), Some(control_page), Some(file)) => {
                            if let Ok(watermarks) = control_page::open_watermarks(file, volume.extents.len()) {
                                control_page.keep_watermarks(volume.mapping, watermarks);
                            }
                        }
                        _ => {}
                    }
                    inbox.answer = Some(answer);
                }
                Some(FromProcessor::Advice(text)) => {
                    inbox.advice.drain(..inbox.advice.len().saturating_sub(ADVICE_MAX - 1));
                    inbox.advice.push_back(text);
                }
                None => {
                    inbox.ended = true;
                    let cause = format!("its processor blade {} died", self.processor);
                    self.control_page().into_iter().for_each(|control_page| control_page.fail(&cause));
                }
            }
        }
        Ok(())
    }
}

impl AsFd for Session {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// One thread's way to sleep until the session has had a packet. See [`Session::drain_doorbell`].
pub(crate) struct Waiter(OwnedFd);

impl Waiter {
    pub fn new(session: &Session) -> io::Result<Self> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let flags = epoll::EventFlags::IN | epoll::EventFlags::OUT | epoll::EventFlags::ET;
        epoll::add(&poller, session, epoll::EventData::new_u64(0), flags)?;
        Ok(Self(poller))
    }

    /// It may return early, as it does for a signal.
    pub fn wait(&self, timeout: Option<Duration>) {
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        let _ = epoll::wait(&self.0, &mut [MaybeUninit::uninit()], timeout.as_ref());
    }
}

impl AsFd for Waiter {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Nothing behind these locks is ever half changed, so another thread's panic is no reason to stop.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
