//! The pager's end of the channel to an address space's evictor.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use fatewire_sys::ptrace::Tracee;
use zerocopy::IntoBytes;

use crate::PAGE_BYTES;
use crate::abi::{BATCH_PAGES, Command, PAGE, action, outcome};
use crate::proc;

/// The tenant can rewrite its evictor, so the answers are trusted only where a lie would harm the tenant alone.
pub struct Evictor {
    channel: UnixStream,
    /// Whether the space has ever registered buffers with an io_uring, which its count of pinned pages leaves out.
    has_registered: Arc<AtomicBool>,
    pub process: Option<Tracee>,
}

impl Evictor {
    pub fn new(channel: UnixStream, has_registered: Arc<AtomicBool>) -> Self {
        Self { channel, has_registered, process: None }
    }

    /// Returns the outcome for each page, and puts those that were taken at the start of `data`, which has room for all.
    pub fn ask(&mut self, action: u32, pages: &[u64], data: &mut [u8]) -> io::Result<Vec<u8>> {
        // The kernel would remap a page that is pinned for good, as io_uring's and RDMA's registered buffers are.
        if action == action::REMAP && (self.has_registered.load(SeqCst) || self.process.is_none_or(proc::has_pins)) {
            return Ok(vec![outcome::BUSY; pages.len()]);
        }
        let mut command: Command = [0; _];
        command[0] = (pages.len() as u64) << 32 | u64::from(action);
        for (address, page) in command[1..].iter_mut().zip(pages) {
            *address = page * PAGE;
        }
        self.channel.write_all(command.as_bytes())?;
        let mut outcomes = vec![0; BATCH_PAGES];
        self.channel.read_exact(&mut outcomes)?;
        outcomes.truncate(pages.len());
        let taken = outcomes.iter().filter(|outcome| **outcome == outcome::TAKEN).count();
        self.channel.read_exact(&mut data[..taken * PAGE_BYTES])?;
        Ok(outcomes)
    }
}
