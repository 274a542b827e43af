//! The pager's end of the channels to an address space's evictor.

use std::fs::{File, FileType};
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use fatewire_sys::page_map;
use fatewire_sys::ptrace::Tracee;
use rustix::io::retry_on_intr;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use zerocopy::IntoBytes;

use crate::abi::{BATCH_PAGES, BUFFERS, Command, PAGE, THREADS, action, area, outcome};
use crate::memory::space::addresses;
use crate::threads::lock;
use crate::{PAGE_BYTES, ZEROS, proc};

/// An evictor gets another thread once this many commands have had to wait for those that it has.
const WAITS_PER_THREAD: usize = 32;

/// The tenant can rewrite its evictor, so the answers are trusted only where a lie would harm the tenant alone.
pub struct Evictor {
    stub: u64,
    /// One for each of its threads. The first is there from the start.
    channels: [OnceLock<Channel>; THREADS],
    /// How many commands have found every thread busy.
    waits: AtomicUsize,
    /// Whether the space has ever registered buffers with an io_uring, which its count of pinned pages leaves out.
    has_registered: Arc<AtomicBool>,
    /// With its memory, which stays readable if the tenant later forbids inspection.
    process: OnceLock<(Tracee, File)>,
}

struct Channel {
    stream: UnixStream,
    /// Held from a command until its answer.
    in_use: Mutex<()>,
    /// Their addresses. Each is locked from a command until its pages have been read. No other thread may use them,
    /// since the command that empties one has no answer.
    buffers: [Mutex<u64>; BUFFERS],
}

/// The use of one of the evictor's threads.
pub struct ChannelGuard<'a> {
    evictor: &'a Evictor,
    channel: &'a Channel,
    _in_use: MutexGuard<'a, ()>,
}

/// The use of one bay, for one command.
pub struct StagingBuffer<'a> {
    evictor: &'a Evictor,
    channel: &'a Channel,
    address: MutexGuard<'a, u64>,
}

impl Evictor {
    pub fn new(stream: UnixStream, has_registered: Arc<AtomicBool>, stub: u64) -> Self {
        let evictor =
            Self { stub, channels: Default::default(), waits: 0.into(), has_registered, process: OnceLock::new() };
        evictor.add_channel(0, stream);
        evictor
    }

    fn add_channel(&self, thread: usize, stream: UnixStream) {
        let address =
            |buffer: usize| self.stub + area::STAGING + (thread * BUFFERS + buffer) as u64 * area::BUFFER_BYTES;
        let buffers = std::array::from_fn(|buffer| address(buffer).into());
        let _ = self.channels[thread].set(Channel { stream, in_use: Mutex::default(), buffers });
    }

    fn channels(&self) -> impl Iterator<Item = &Channel> {
        self.channels.iter().map_while(OnceLock::get)
    }

    pub fn set_process(&self, process: Tracee) {
        if let Ok(memory) = File::open(format!("/proc/{}/mem", process.0)) {
            let _ = self.process.set((process, memory));
        }
    }

    pub fn has_process(&self) -> bool {
        self.process.get().is_some()
    }

    fn process(&self) -> io::Result<&(Tracee, File)> {
        self.process.get().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    /// Sleeps until the first thread is free. It is for the actions of which only one may be under way.
    pub fn lock_first_channel(&self) -> ChannelGuard<'_> {
        self.lock_channel(0)
    }

    /// Takes any free thread, or waits for one. `may_grow` is asked before another is started.
    pub fn lock_any_channel(&self, may_grow: impl FnOnce() -> bool) -> ChannelGuard<'_> {
        for channel in self.channels() {
            if let Ok(in_use) = channel.in_use.try_lock() {
                return ChannelGuard { evictor: self, channel, _in_use: in_use };
            }
        }
        let (waits, threads) = (self.waits.fetch_add(1, SeqCst) + 1, self.channels().count());
        if waits == threads * WAITS_PER_THREAD && threads < THREADS && may_grow() {
            // If the evictor has gone, the next command finds that out.
            let _ = self.lock_first_channel().add_thread();
        }
        self.lock_channel(waits % self.channels().count())
    }

    /// A command takes far longer than is worth spinning for.
    fn lock_channel(&self, thread: usize) -> ChannelGuard<'_> {
        let channel = self.channels[thread].get().expect("the thread has been started");
        ChannelGuard { evictor: self, channel, _in_use: channel.in_use.lock().unwrap_or_else(PoisonError::into_inner) }
    }

    /// Whether a page is local and holds only zeros. This never waits for a fault.
    pub fn finds_zeros(&self, page: u64) -> bool {
        let mut data = [0; PAGE_BYTES];
        let is_read = self.process().is_ok_and(|(_, memory)| memory.read_exact_at(&mut data, page * PAGE).is_ok());
        is_read && data == ZEROS[..PAGE_BYTES]
    }

    /// Closes the channels, after pages that it has taken could not be read. It then exits, and the tracer ends the task.
    pub fn hang_up(&self) {
        for channel in self.channels() {
            let _ = channel.stream.shutdown(Shutdown::Both);
        }
    }

    /// Pages out these spans from the calling thread, which leaves the evictor free for the next batch. It takes
    /// `CAP_SYS_NICE`, and says whether the kernel allowed it.
    pub fn page_out_from_here(&self, spans: &[Range<u64>]) -> bool {
        let spans = spans.iter().map(|span| addresses(span.clone()));
        self.process().is_ok_and(|(process, _)| page_map::page_out(process.0, spans).is_ok())
    }
}

impl Channel {
    /// A command is so short that the kernel writes it whole, whoever else is writing.
    fn send(&self, action: u32, buffer: u64, pages: &[u64]) -> io::Result<()> {
        let mut command: Command = [0; _];
        command[..2].copy_from_slice(&[(pages.len() as u64) << 32 | u64::from(action), buffer]);
        for (place, page) in command[2..].iter_mut().zip(pages) {
            *place = page * PAGE;
        }
        (&self.stream).write_all(command.as_bytes())
    }

    fn receive_outcomes(&self, count: usize) -> io::Result<Vec<u8>> {
        let mut outcomes = vec![0; BATCH_PAGES];
        (&self.stream).read_exact(&mut outcomes)?;
        outcomes.truncate(count);
        Ok(outcomes)
    }

    /// Takes one byte, and the file that comes with it if that is of the expected kind. Any other would be used with the
    /// pager's privileges.
    fn receive_file(&self, is_expected: fn(&FileType) -> bool) -> io::Result<Option<File>> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        retry_on_intr(|| {
            recvmsg(&self.stream, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)
        })?;
        let file = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next().map(File::from),
            _ => None,
        });
        Ok(file.filter(|file| file.metadata().is_ok_and(|found| is_expected(&found.file_type()))))
    }
}

impl<'a> ChannelGuard<'a> {
    /// Gives a command that needs no bay, and returns the outcome for each page.
    pub fn ask(&self, action: u32, pages: &[u64]) -> io::Result<Vec<u8>> {
        self.channel.send(action, 0, pages)?;
        self.channel.receive_outcomes(pages.len())
    }

    /// Lazily frees the pages. Those that it reports as taken come first, and can be read in order from the pipe.
    pub fn free(&self, pages: &[u64]) -> io::Result<(Vec<u8>, Option<File>)> {
        self.channel.send(action::FREE, 0, pages)?;
        let pipe = self.channel.receive_file(FileType::is_fifo)?;
        Ok((self.channel.receive_outcomes(pages.len())?, pipe))
    }

    /// Takes a free bay of this thread's, or waits for one.
    pub fn buffer(&self) -> StagingBuffer<'a> {
        let Self { evictor, channel, .. } = *self;
        let free = channel.buffers.iter().find_map(|buffer| buffer.try_lock().ok());
        StagingBuffer { evictor, channel, address: free.unwrap_or_else(|| lock(&channel.buffers[0])) }
    }

    /// Has the evictor move pages into the bay, and returns the outcome for each.
    pub fn fill(&self, buffer: &StagingBuffer<'_>, action: u32, pages: &[u64]) -> io::Result<Vec<u8>> {
        // The kernel would remap a page that is pinned for good, as io_uring's and RDMA's registered buffers are.
        if action == action::REMAP
            && (self.evictor.has_registered.load(SeqCst) || proc::has_pins(self.evictor.process()?.0))
        {
            return Ok(vec![outcome::BUSY; pages.len()]);
        }
        self.channel.send(action, *buffer.address, pages)?;
        self.channel.receive_outcomes(pages.len())
    }

    /// Only the first thread's turn may do this.
    fn add_thread(&self) -> io::Result<()> {
        let thread = self.evictor.channels().count();
        let stack = self.evictor.stub + area::EVICTOR_STACK + thread as u64 * area::STACK_BYTES;
        self.channel.send(action::ADD_THREAD, stack, &[])?;
        let socket = self.channel.receive_file(FileType::is_socket)?;
        if let (Some(socket), [outcome::TAKEN]) = (socket, &self.channel.receive_outcomes(1)?[..]) {
            self.evictor.add_channel(thread, OwnedFd::from(socket).into());
        }
        Ok(())
    }
}

impl StagingBuffer<'_> {
    /// Reads pages that were taken, from the one with this index on.
    pub fn read(&self, index: usize, data: &mut [u8]) -> io::Result<()> {
        self.evictor.process()?.1.read_exact_at(data, *self.address + index as u64 * PAGE)
    }

    pub fn empty(self) -> io::Result<()> {
        self.channel.send(action::EMPTY, *self.address, &[])
    }
}
