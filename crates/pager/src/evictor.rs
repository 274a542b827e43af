//! The pager's end of the channel to an address space's evictor.

use std::fs::File;
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use fatewire_sys::page_map;
use fatewire_sys::ptrace::Tracee;
use rustix::io::retry_on_intr;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use zerocopy::IntoBytes;

use crate::abi::{BATCH_PAGES, BAYS, Command, PAGE, action, area, outcome};
use crate::crew::lock;
use crate::space::addresses;
use crate::{PAGE_BYTES, ZEROS, proc};

/// The tenant can rewrite its evictor, so the answers are trusted only where a lie would harm the tenant alone.
/// It may be asked by one thread at a time.
pub struct Evictor {
    channel: UnixStream,
    /// Whether the space has ever registered buffers with an io_uring, which its count of pinned pages leaves out.
    has_registered: Arc<AtomicBool>,
    /// With its memory, which stays readable if the tenant later forbids inspection.
    process: OnceLock<(Tracee, File)>,
    /// Their addresses. Each is locked from an order until its pages have been read.
    bays: [Mutex<u64>; BAYS],
}

/// The use of one bay, for one order.
pub struct Bay<'a> {
    evictor: &'a Evictor,
    address: MutexGuard<'a, u64>,
}

impl Evictor {
    pub fn new(channel: UnixStream, has_registered: Arc<AtomicBool>, stub: u64) -> Self {
        let bays = std::array::from_fn(|index| Mutex::new(stub + area::STAGING + index as u64 * area::BAY_BYTES));
        Self { channel, has_registered, process: OnceLock::new(), bays }
    }

    pub fn set_process(&self, process: Tracee) {
        if let Ok(memory) = File::open(format!("/proc/{}/mem", process.0)) {
            let _ = self.process.set((process, memory));
        }
    }

    pub fn has_process(&self) -> bool {
        self.process.get().is_some()
    }

    /// Takes a free bay, or waits for one.
    pub fn bay(&self) -> Bay<'_> {
        Bay {
            evictor: self,
            address: self.bays.iter().find_map(|bay| bay.try_lock().ok()).unwrap_or_else(|| lock(&self.bays[0])),
        }
    }

    /// Whether a page is local and holds only zeros. This never waits for a fault.
    pub fn finds_zeros(&self, page: u64) -> bool {
        let mut data = [0; PAGE_BYTES];
        let is_read =
            self.process.get().is_some_and(|(_, memory)| memory.read_exact_at(&mut data, page * PAGE).is_ok());
        is_read && data == ZEROS[..PAGE_BYTES]
    }

    /// Gives an order that needs no bay, and returns the outcome for each page.
    pub fn ask(&self, action: u32, pages: &[u64]) -> io::Result<Vec<u8>> {
        self.send(action, 0, pages.iter().map(|page| page * PAGE))?;
        self.receive_outcomes(pages.len())
    }

    /// Lazily frees the pages. Those that it reports as taken come first, and can be read in order from the pipe.
    pub fn free(&self, pages: &[u64]) -> io::Result<(Vec<u8>, Option<File>)> {
        self.send(action::FREE, 0, pages.iter().map(|page| page * PAGE))?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        retry_on_intr(|| {
            recvmsg(&self.channel, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)
        })?;
        let file = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next().map(File::from),
            _ => None,
        });
        // Any other kind of file would be read with the pager's privileges.
        let pipe = file.filter(|file| file.metadata().is_ok_and(|found| found.file_type().is_fifo()));
        Ok((self.receive_outcomes(pages.len())?, pipe))
    }

    /// Closes the channel, after pages that it has taken could not be read. It then exits, and the tracer ends the task.
    pub fn hang_up(&self) {
        let _ = self.channel.shutdown(Shutdown::Both);
    }

    /// Pages out these spans from the calling thread, which leaves the evictor free for the next batch. It takes
    /// `CAP_SYS_NICE`, and says whether the kernel allowed it.
    pub fn page_out_from_here(&self, spans: &[Range<u64>]) -> bool {
        let spans = spans.iter().map(|span| addresses(span.clone()));
        self.process.get().is_some_and(|(process, _)| page_map::page_out(process.0, spans).is_ok())
    }

    /// A command is so short that the kernel writes it whole, whoever else is writing.
    fn send(&self, action: u32, bay: u64, addresses: impl ExactSizeIterator<Item = u64>) -> io::Result<()> {
        let mut command: Command = [0; _];
        command[..2].copy_from_slice(&[(addresses.len() as u64) << 32 | u64::from(action), bay]);
        for (place, address) in command[2..].iter_mut().zip(addresses) {
            *place = address;
        }
        (&self.channel).write_all(command.as_bytes())
    }

    fn receive_outcomes(&self, count: usize) -> io::Result<Vec<u8>> {
        let mut outcomes = vec![0; BATCH_PAGES];
        (&self.channel).read_exact(&mut outcomes)?;
        outcomes.truncate(count);
        Ok(outcomes)
    }
}

impl Bay<'_> {
    /// Returns the outcome for each page.
    pub fn ask(&self, action: u32, pages: &[u64]) -> io::Result<Vec<u8>> {
        let Evictor { has_registered, .. } = self.evictor;
        // The kernel would remap a page that is pinned for good, as io_uring's and RDMA's registered buffers are.
        if action == action::REMAP && (has_registered.load(SeqCst) || proc::has_pins(self.process()?.0)) {
            return Ok(vec![outcome::BUSY; pages.len()]);
        }
        self.evictor.send(action, *self.address, pages.iter().map(|page| page * PAGE))?;
        self.evictor.receive_outcomes(pages.len())
    }

    /// Reads pages that were taken, from the one with this index on.
    pub fn read(&self, index: usize, data: &mut [u8]) -> io::Result<()> {
        self.process()?.1.read_exact_at(data, *self.address + index as u64 * PAGE)
    }

    pub fn empty(self) -> io::Result<()> {
        self.evictor.send(action::EMPTY, *self.address, std::iter::empty())
    }

    fn process(&self) -> io::Result<&(Tracee, File)> {
        self.evictor.process.get().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}
