//! What a processor blade's program leaves to the next: open descriptors, and a file that says what they are.
//!
//! The file is [stored](fatewire_wire::stored), so a later release reads it, and an earlier one refuses it if it would
//! drop something. A descriptor appears in it by its number, which `exec` keeps.

use crate::processor::clients::SuspendedClients;
use crate::processor::service_runner::SuspendedAttempt;
use crate::processor::shared_files::SharedFiles;
use anyhow::{Context, ensure};
use fatewire_config::{Config, Part};
use fatewire_processor::Suspended;
use fatewire_sys::exec;
use fatewire_wire::command::Join;
use fatewire_wire::control_page::Words;
use fatewire_wire::{PROTOCOL_VERSION, stored};
use minicbor::{Decode, Encode};
use rustix::fs::{MemfdFlags, memfd_create};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};

// A handover is refused before its `exec` only if the protocols differ. Those up to this one all have this layout of the ledger.
const _: () = assert!(fatewire_pool::Ledger::VERSION == 0 || PROTOCOL_VERSION > 7, "a new ledger needs a new protocol");

/// The number of a descriptor that is handed over.
pub(in crate::processor) type Number = u32;

/// Collects the descriptors that an [`Estate`] names. Their owners must keep them open until the `exec`.
pub(in crate::processor) struct Bequest {
    shared_files: SharedFiles,
    pub descriptors: BTreeSet<Number>,
    pub memories: BTreeSet<Number>,
}

impl Bequest {
    pub fn new(shared_files: SharedFiles) -> Self {
        Self { shared_files, descriptors: BTreeSet::new(), memories: BTreeSet::new() }
    }

    pub fn descriptor(&mut self, descriptor: impl AsFd) -> Number {
        let number = descriptor.as_fd().as_raw_fd().cast_unsigned();
        self.descriptors.insert(number);
        number
    }

    pub fn memory(&mut self, words: &Words) -> anyhow::Result<Number> {
        let file = self.shared_files.file_of(words).context("its limit on open files is too low for all its tasks")?;
        let number = self.descriptor(file);
        self.memories.insert(number);
        Ok(number)
    }
}

/// All of a processor blade's state. In its file, it follows the protocol's version.
#[derive(Encode, Decode)]
#[cbor(map)]
pub(in crate::processor) struct Estate {
    #[n(0)]
    pub processor: Suspended,
    #[n(1)]
    pub clients: SuspendedClients,
    #[n(2)]
    pub attempts: Vec<SuspendedAttempt>,
    /// The files of shared memory.
    #[n(3)]
    pub memories: BTreeSet<Number>,
    /// The sockets that listen for links and for local processes, and the address that the first was bound to.
    #[n(4)]
    pub links: Number,
    #[n(5)]
    pub listener: Number,
    #[n(6)]
    pub bind: SocketAddr,
    /// The client that ordered the handover, and waits for its result.
    #[n(7)]
    pub operator: u64,
    /// The ledger of the host's pool.
    #[n(210)]
    pub pool: Option<Number>,
}

impl Estate {
    pub fn write(&self) -> io::Result<File> {
        let mut file = File::from(memfd_create("fatewire-handover", MemfdFlags::CLOEXEC)?);
        file.write_all(&[stored::encode(&PROTOCOL_VERSION), stored::encode(self)].concat())?;
        file.rewind().map(|()| file)
    }

    /// Reads an estate, and checks that this program can take it over as `part`. The error completes a sentence about the
    /// blade.
    pub fn read(mut file: impl Read, config: &Config, part: &Part) -> anyhow::Result<Self> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let estate = Self::decode(&bytes)?;
        let old = estate.processor.join();
        let new = config.join(part, old.address);
        // The size of the host's memory can change by itself.
        let capacity = if new.overcommits { old.capacity } else { new.capacity };
        let is_same =
            *old == Join { boot: old.boot, pid: old.pid, pool: old.pool, capacity, ..new } && estate.bind == part.bind;
        ensure!(is_same, "its address or size has changed, which takes a fresh start");
        Ok(estate)
    }

    fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        let unreadable = "the new release cannot read its state";
        let (version, rest): (u16, _) = stored::take(bytes).context(unreadable)?;
        ensure!(
            version == PROTOCOL_VERSION,
            "its tasks speak protocol {version}, and the new release {PROTOCOL_VERSION}"
        );
        stored::decode(rest).context(unreadable)
    }

    /// Maps the shared memory again.
    pub fn map_memories(&self, shared_files: &SharedFiles) -> io::Result<BTreeMap<Number, Words>> {
        self.memories.iter().map(|number| Ok((*number, shared_files.reopen(exec::adopt(*number)?)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a blade with a service and an exported volume wrote. Every later release of its protocol must read it.
    const RECORDED: &[u8] = include_bytes!("estate-of-protocol-4.cbor");

    fn of_version(version: u16) -> Vec<u8> {
        [&stored::encode(&version), stored::take::<u16>(RECORDED).unwrap().1].concat()
    }

    #[test]
    fn a_recorded_estate_is_read_whole() {
        let estate = Estate::decode(&of_version(PROTOCOL_VERSION)).unwrap();
        assert_eq!((&*estate.processor.join().name, estate.attempts.len(), estate.memories.len()), ("r0-proc0", 1, 2));
    }

    #[test]
    fn one_of_another_protocol_or_cut_short_is_refused_with_the_reason() {
        let refusal = |bytes: &[u8]| Estate::decode(bytes).err().unwrap().to_string();
        assert!(refusal(&of_version(3)).starts_with("its tasks speak protocol 3"));
        assert_eq!(refusal(&of_version(PROTOCOL_VERSION)[..500]), "the new release cannot read its state");
    }
}
