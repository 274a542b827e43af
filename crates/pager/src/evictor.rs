//! The pager's end of the channel to an address space's evictor.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use zerocopy::IntoBytes;

use crate::PAGE_BYTES;
use crate::abi::{BATCH_PAGES, Command, PAGE, outcome};

/// The tenant can rewrite its evictor, so the answers are trusted only where a lie would harm the tenant alone.
pub struct Evictor(UnixStream);

impl Evictor {
    pub fn new(channel: UnixStream) -> Self {
        Self(channel)
    }

    /// Returns the outcome for each page, and puts those that were taken at the start of `data`, which has room for all.
    pub fn ask(&mut self, action: u32, pages: &[u64], data: &mut [u8]) -> io::Result<Vec<u8>> {
        let mut command: Command = [0; _];
        command[0] = (pages.len() as u64) << 32 | u64::from(action);
        for (address, page) in command[1..].iter_mut().zip(pages) {
            *address = page * PAGE;
        }
        self.0.write_all(command.as_bytes())?;
        let mut outcomes = vec![0; BATCH_PAGES];
        self.0.read_exact(&mut outcomes)?;
        outcomes.truncate(pages.len());
        let taken = outcomes.iter().filter(|outcome| **outcome == outcome::TAKEN).count();
        self.0.read_exact(&mut data[..taken * PAGE_BYTES])?;
        Ok(outcomes)
    }
}
