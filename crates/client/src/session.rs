//! A task's connection to its processor blade, which any of its threads may read.
//!
//! The library has no thread of its own to read the connection. Instead, each waiting thread has an edge-triggered
//! [`Waiter`]. When it wakes, it moves every packet that has arrived to the shared inbox, and then looks there for the
//! one that it wants.

use crate::Error;
use fatewire_sys::control_page;
use fatewire_sys::packet::{PacketSocket, Received};
use fatewire_wire::command::Refusal;
use fatewire_wire::control_page::{ControlPage, State};
use fatewire_wire::cut::VolumeNews;
use fatewire_wire::local::{
    Answer, Call, FromProcessor, FromTask, PACKET_BYTES_MAX, PrivilegedStep, STEP_BYTES_MAX, Unpinned,
};
use fatewire_wire::{MapId, decode, encode};
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

/// The most unread advice that is kept. Beyond this, the oldest is dropped.
const ADVICE_MAX: usize = 256;

pub(crate) struct Session {
    socket: PacketSocket,
    pub processor: String,
    /// How long a call waits for its answer. The processor refuses a call sooner than this, unless it is paused.
    call_timeout: Duration,
    control_page: OnceLock<ControlPage>,
    /// The file of the control page, until the task has been opened. It stays if it is [locked](control_page::lock).
    pub control_file: Mutex<Option<OwnedFd>>,
    /// The mapping of the task's private region, which alone can grow.
    pub private: OnceLock<MapId>,
    /// How many pages that has, as of its last growth. It is zero for a `run` task, whose pager keeps within its region itself.
    pub private_pages: AtomicU64,
    /// The channel of [`FromTask::PrivilegedChannel`].
    privileged_channel: OnceLock<PacketSocket>,
    /// Held by the thread that waits for an answer on that channel.
    checking_pins: Mutex<()>,
    inbox: Mutex<Inbox>,
    /// This lock is held during a call. Its value is true if an earlier call timed out, so that its answer may still
    /// arrive.
    calling: Mutex<bool>,
}

struct Inbox {
    buffer: Vec<u8>,
    /// The message in the last [`FromProcessor::Enclosure`].
    enclosed: Option<FromProcessor>,
    answer: Option<Result<Answer, Refusal>>,
    /// Whether that is worth waiting for without a timeout. See [`FromProcessor::Insisting`].
    is_insisting: bool,
    channel_answer: Option<Result<Option<OwnedFd>, String>>,
    advice: VecDeque<String>,
    volume_news: VecDeque<VolumeNews>,
    ended: bool,
}

impl Session {
    pub fn new(socket: PacketSocket, processor: &str, call_timeout: Duration) -> Self {
        let inbox = Inbox {
            buffer: vec![0; PACKET_BYTES_MAX],
            enclosed: None,
            answer: None,
            is_insisting: false,
            channel_answer: None,
            advice: VecDeque::new(),
            volume_news: VecDeque::new(),
            ended: false,
        };
        let (control_page, privileged_channel, calling, checking_pins) = Default::default();
        Self {
            socket,
            processor: processor.into(),
            call_timeout,
            control_file: Mutex::default(),
            private: OnceLock::new(),
            private_pages: AtomicU64::new(0),
            control_page,
            privileged_channel,
            inbox: Mutex::new(inbox),
            calling,
            checking_pins,
        }
    }

    /// The control page, once the `Welcome` answer has brought it.
    pub fn control_page(&self) -> Option<&ControlPage> {
        self.control_page.get()
    }

    /// Sends a message that gets no answer. Errors are ignored, because the next read notices a dead processor and
    /// fails the task.
    pub fn say(&self, message: &FromTask) {
        let _ = self.socket.send(&encode(message), None);
    }

    pub fn call(&self, call: Call) -> Result<Answer, Error> {
        self.ask(call)?.map_err(|refusal| self.final_error().unwrap_or(refusal.into()))
    }

    /// Makes a call, and returns the processor's refusal as it is. [`Session::call`] replaces a refusal with the task's
    /// failure, if it has failed.
    pub fn ask(&self, call: Call) -> Result<Result<Answer, Refusal>, Error> {
        let packet = encode(&FromTask::Call(call));
        if packet.len() > PACKET_BYTES_MAX {
            return Err(Refusal::Invalid(format!("a request holds at most {PACKET_BYTES_MAX} bytes")).into());
        }
        let mut owed = lock(&self.calling);
        let (waiter, deadline) = (Waiter::new(self)?, Instant::now() + self.call_timeout);
        if *owed {
            let _ = self.await_mail(&waiter, deadline, |inbox| inbox.answer.take())?;
        }
        // The socket is drained first, so that unread rings do not leave the answer without buffer space.
        self.read();
        *owed = self.socket.send(&packet, None).is_ok();
        let answer = self.await_mail(&waiter, deadline, |inbox| inbox.answer.take())?;
        *owed = false;
        Ok(answer)
    }

    /// Asks for a channel with [`FromTask::PrivilegedChannel`] or the like.
    pub fn open_channel(&self, request: &FromTask) -> Result<Option<OwnedFd>, Error> {
        let waiter = Waiter::new(self)?;
        self.read();
        self.socket.send(&encode(request), None)?;
        let done = self.await_mail(&waiter, Instant::now() + self.call_timeout, |inbox| inbox.channel_answer.take())?;
        Ok(done.map_err(Refusal::Invalid)?)
    }

    /// Opens the channel of [`FromTask::PrivilegedChannel`], and returns the `/dev/userfaultfd` from its first packet.
    pub fn borrow_device(&self) -> Result<Option<OwnedFd>, Error> {
        let Some(channel) = self.open_channel(&FromTask::PrivilegedChannel)? else { return Ok(None) };
        match self.privileged_channel.get_or_init(|| channel.into()).receive(&mut [0]) {
            Received::Packet(_, device) => Ok(device),
            Received::Nothing | Received::End => Ok(None),
        }
    }

    /// Sends a userfaultfd to the processor blade to be enabled, and returns whether it was sent. Call
    /// [`Session::borrow_device`] first.
    pub fn send_userfaultfd(&self, userfaultfd: BorrowedFd<'_>, is_for_shared: bool) -> bool {
        let step = encode(&PrivilegedStep::Enable { is_for_shared });
        self.privileged_channel.get().is_some_and(|channel| channel.send(&step, Some(userfaultfd)).is_ok())
    }

    /// Asks the processor blade to check pages for pins. The wait ends only with the answer or the blade's death.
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
                // A failed `poll` is retried, because returning now would leave this answer to be read as the next one.
                Received::Nothing => _ = poll(&mut [PollFd::new(channel, PollFlags::IN)], None),
                Received::End => return Err(io::ErrorKind::NotConnected.into()),
            }
        }
    }

    fn await_mail<T>(
        &self,
        waiter: &Waiter,
        deadline: Instant,
        take: impl Fn(&mut Inbox) -> Option<T>,
    ) -> Result<T, Error> {
        let gone = |how: &str| Error::Unreachable(format!("{} {how}; see `fatewire status`", self.processor));
        loop {
            let late = Instant::now() >= deadline;
            self.read();
            let mut inbox = lock(&self.inbox);
            match take(&mut inbox) {
                Some(answer) => return Ok(answer),
                None if inbox.ended => {
                    let failure = self.final_error().filter(|final_error| matches!(final_error, Error::Failed(_)));
                    return Err(failure.unwrap_or_else(|| gone("closed the connection")));
                }
                None if late && !inbox.is_insisting => return Err(gone("does not answer")),
                None => drop(inbox),
            }
            waiter.wait((!late).then(|| deadline.saturating_duration_since(Instant::now())));
        }
    }

    /// Waits for the notice of a task that is about to be declared dead, and returns whether it has come in time.
    pub fn await_notice(&self, control_page: &ControlPage, patience: Duration) -> bool {
        let has_come = |_: &mut Inbox| match control_page.state() {
            State::Failed => Some(()),
            State::Ended => control_page.has_had_notice().then_some(()),
            State::Open | State::Held(_) => None,
        };
        Waiter::new(self).is_ok_and(|waiter| self.await_mail(&waiter, Instant::now() + patience, has_come).is_ok())
    }

    /// The error for a task that has failed or ended, or `None` for one that is still running.
    pub fn final_error(&self) -> Option<Error> {
        let control_page = self.control_page()?;
        match control_page.state() {
            State::Failed => Some(Error::Failed(control_page.cause())),
            State::Ended => Some(Error::Ended),
            State::Open | State::Held(_) => None,
        }
    }

    pub fn next_volume_news(&self) -> Option<VolumeNews> {
        lock(&self.inbox).volume_news.pop_front()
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
        self.read();
    }

    /// Moves the packets that have arrived to the inbox.
    fn read(&self) {
        let inbox = &mut *lock(&self.inbox);
        while !inbox.ended {
            let (message, file) = match self.socket.receive(&mut inbox.buffer) {
                Received::Nothing => break,
                Received::End => (None, None),
                Received::Packet(length, file) => (decode(&inbox.buffer[..length]).ok(), file),
            };
            let message = if message == Some(FromProcessor::Enclosed) { inbox.enclosed.take() } else { message };
            match message {
                Some(FromProcessor::Enclosure) => inbox.enclosed = Some(open_enclosure(file)),
                Some(
                    FromProcessor::Ring
                    | FromProcessor::Enclosed
                    | FromProcessor::Stopping(_)
                    | FromProcessor::Stopped(_),
                ) => {}
                Some(FromProcessor::PrivilegedChannel(done)) => inbox.channel_answer = Some(done.map(|()| file)),
                Some(FromProcessor::Answer(answer)) => {
                    match (&answer, self.control_page(), file) {
                        // If the page cannot be mapped, `Task::open` finds none and closes the task.
                        (Ok(Answer::Welcome(welcome)), None, Some(file)) => {
                            if let Ok(page) = control_page::open(&file, &welcome.admission.maps) {
                                _ = self.control_page.set(page);
                                *lock(&self.control_file) = Some(file);
                            }
                        }
                        // If the watermarks cannot be mapped, `Task::attach` finds none and unmaps the volume.
                        (Ok(Answer::Attached(volume)), Some(control_page), Some(file)) => {
                            if let Ok(watermarks) = control_page::open_watermarks(file, volume.extents.len()) {
                                control_page.keep_watermarks(volume.mapping, watermarks);
                            }
                        }
                        _ => {}
                    }
                    (inbox.answer, inbox.is_insisting) = (Some(answer), false);
                }
                Some(FromProcessor::Insisting) => inbox.is_insisting = true,
                Some(FromProcessor::VolumeNews(news)) => {
                    inbox.volume_news.drain(..inbox.volume_news.len().saturating_sub(ADVICE_MAX - 1));
                    inbox.volume_news.push_back(news);
                }
                Some(FromProcessor::Advice(text)) => {
                    inbox.advice.drain(..inbox.advice.len().saturating_sub(ADVICE_MAX - 1));
                    inbox.advice.push_back(text);
                }
                None => {
                    inbox.ended = true;
                    let cause = format!("its processor blade {} died", self.processor);
                    if let Some(control_page) = self.control_page() {
                        control_page.fail(&cause);
                    }
                }
            }
        }
    }
}

/// The answer in a [`FromProcessor::Enclosure`]. Its file is missing if this process has no descriptor left.
fn open_enclosure(file: Option<OwnedFd>) -> FromProcessor {
    let mut bytes = Vec::new();
    let read = file.and_then(|file| io::Read::read_to_end(&mut std::fs::File::from(file), &mut bytes).ok());
    let unread = || FromProcessor::Answer(Err(Refusal::Full("a long answer could not be read".into())));
    read.and_then(|_| decode(&bytes).ok()).unwrap_or_else(unread)
}

impl AsFd for Session {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Lets one thread sleep until a packet has arrived on the session. See [`Session::drain_doorbell`].
pub(crate) struct Waiter(OwnedFd);

impl Waiter {
    pub fn new(session: &Session) -> io::Result<Self> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let flags = epoll::EventFlags::IN | epoll::EventFlags::OUT | epoll::EventFlags::ET;
        epoll::add(&poller, session, epoll::EventData::new_u64(0), flags)?;
        Ok(Self(poller))
    }

    /// Waits for a packet or for `timeout`. It may return early, for example after a signal.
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

/// Locks `mutex` and ignores poisoning, since the data behind the library's locks is never left half changed.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
