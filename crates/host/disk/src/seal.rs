//! The seal: one block in a file of its own, which records how much of the journal is durable, and the blade's [`Stamp`].
//!
//! It is written only after the journal's sync, so any version of it that survives a crash is true. Until it is durable too,
//! damage to the last commits would look like a write that a power cut tore, and the store would come back without them.

use crate::Medium;
use crate::block::{read_twinned, write_twinned};
use fatewire_wire::era::Stamp;
use fatewire_wire::stored;
use std::io;
use std::sync::{Mutex, MutexGuard};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Contents {
    /// The journal is durable up to this block number.
    durable: u64,
    stamp: Option<Stamp>,
}

#[derive(Debug)]
pub struct Seal<M> {
    medium: M,
    /// What the block holds. The lock is held while it is written.
    written: Mutex<Contents>,
    /// The stamp for the next write.
    stamp: Mutex<Option<Stamp>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl<M: Medium> Seal<M> {
    /// Reads the seal. It is one block, so its file cannot tell a bad block from a failing disk, and either counts as empty.
    /// Also returns whether it could be read.
    pub fn open(medium: M) -> (Self, bool) {
        let read = read_twinned(&medium, 0).inspect_err(|error| tracing::warn!("cannot read the seal: {error}"));
        // A block without a stamp has zeros in its place, which read as no bytes.
        let read: Option<(u64, Vec<u8>)> = read.ok().flatten();
        let durable = read.as_ref().map_or(0, |(durable, _)| *durable);
        let stamp = read.and_then(|(_, stamp)| if stamp.is_empty() { Some(None) } else { stored::decode(&stamp).ok() });
        let (is_readable, stamp) = (stamp.is_some(), stamp.flatten());
        (Self { medium, written: Mutex::new(Contents { durable, stamp }), stamp: Mutex::new(stamp) }, is_readable)
    }

    pub fn durable(&self) -> u64 {
        lock(&self.written).durable
    }

    pub fn stamp(&self) -> Option<Stamp> {
        *lock(&self.stamp)
    }

    /// Returns whether it had another.
    pub fn set_stamp(&self, stamp: Stamp) -> bool {
        lock(&self.stamp).replace(stamp) != Some(stamp)
    }

    /// Durably records the stamp, and that the journal is `durable` up to this block number, if one is given.
    pub fn write(&self, durable: Option<u64>) -> io::Result<()> {
        let mut written = lock(&self.written);
        let next = Contents { durable: durable.unwrap_or(written.durable), stamp: self.stamp() };
        if durable.is_some() || next != *written {
            write_twinned(&self.medium, 0, &(next.durable, stored::encode(&next.stamp)))?;
            self.medium.sync()?;
            *written = next;
        }
        Ok(())
    }
}
