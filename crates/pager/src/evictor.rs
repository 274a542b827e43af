//! The pager's end of the channel to an address space's evictor.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use zerocopy::IntoBytes;

use crate::PAGE_BYTES;
use crate::abi::{BATCH_PAGES, Command, PAGE, outcome};

/// The evictor exits when this is dropped. The tenant can rewrite it, so its answers can harm only the tenant.
pub struct Evictor(UnixStream);

impl Evictor {
    pub fn new(channel: UnixStream) -> Self {
        Self(channel)
    }

    /// Sends a command. If this fails, nothing has happened to the pages.
    pub fn order(&mut self, action: u32, pages: &[u64]) -> io::Result<()> {
        let mut command: Command = [0; _];
        command[0] = (pages.len() as u64) << 32 | u64::from(action);
        for (address, page) in command[1..].iter_mut().zip(pages) {
            *address = page * PAGE;
        }
        self.0.write_all(command.as_bytes())
    }

    /// Waits for the outcome of each of `count` pages, and puts those that were taken at the start of `data`.
    pub fn collect(&mut self, count: usize, data: &mut [u8]) -> io::Result<Vec<u8>> {
        let mut outcomes = vec![0; BATCH_PAGES];
        self.0.read_exact(&mut outcomes)?;
        outcomes.truncate(count);
        let taken = outcomes.iter().filter(|outcome| **outcome == outcome::TAKEN).count();
        self.0.read_exact(&mut data[..taken * PAGE_BYTES])?;
        Ok(outcomes)
    }
}
