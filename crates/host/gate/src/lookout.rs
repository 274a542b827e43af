//! The *lookout*: plain BPF programs that tell a tracer what ptrace does not.
//!
//! The kernel wakes a traced thread even for a signal that is ignored, and its call then ends early. The tracer resumes the
//! call when the thread stops for that signal, but another thread may take it first. So a woken thread sends itself a
//! [nudge](fatewire_sys::ptrace::NUDGE), which no other can take.
//!
//! The lookout also notes the files with which each call begins. It acts only on threads whose tracer has enlisted, and tells
//! a tracer only of its own threads, so any tenant may hold it. One copy serves the whole machine.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use fatewire_sys::bpf;
use fatewire_sys::packet::{PacketSocket, send_with};

use crate::installed::{Installed, records_max, refused};
use crate::kernel::Kernel;
use crate::pass::receive_greeting;
use crate::programs::Context;
use crate::programs::lookout::{ALL, RECORD_BYTES};
use crate::protocol::Greeting;

/// A hold on the lookout, which stays in place for as long as any process has one.
#[derive(Debug)]
pub struct Lookout {
    /// The program that takes requests, and then the links of the others.
    held: Vec<OwnedFd>,
}

/// A call on descriptors or with a timeout that is under way, or that returned while its thread had been woken for a signal or a stop.
#[derive(Clone, Copy, Debug)]
pub struct Unfinished([u64; 2]);

impl Unfinished {
    /// Its descriptors. One may come twice.
    pub fn descriptors(self) -> impl Iterator<Item = u32> {
        self.0
            .into_iter()
            .filter_map(|word| u32::try_from(word & u64::from(u32::MAX)).ok().filter(|fd| *fd != u32::MAX))
    }

    /// Whether `fd` is one of them, and no longer refers to the file that it did when the call began.
    pub fn has_lost(self, fd: u32) -> bool {
        self.0.contains(&(1 << 32 | u64::from(fd)))
    }
}

impl Lookout {
    /// Finds the lookout, or loads it if this machine has none. It needs root.
    pub fn open() -> io::Result<Self> {
        let (installed, _own) = Installed::open(&ALL, || {
            let table = bpf::hash_table("fw_calls", RECORD_BYTES.into(), records_max()?).map_err(refused("BPF"))?;
            Installed::load(
                &ALL,
                &Context { kernel: Kernel::get()?, table: table.as_raw_fd(), lent: 0, notices: 0 },
                None,
            )
        })?;
        Ok(Self { held: installed.programs.into_iter().map(|(program, link)| link.unwrap_or(program)).collect() })
    }

    /// Shares the hold with the process at the other end of `channel`, which calls [`Lookout::receive`].
    pub fn send(&self, channel: &PacketSocket) {
        // A failure means that it no longer listens.
        let _ = send_with(channel, &fatewire_wire::encode(&Greeting::Ok(0)), self.held.iter().map(AsFd::as_fd));
    }

    /// Waits for [`Lookout::send`], or for an [excuse](crate::porter::excuse).
    pub fn receive(channel: &PacketSocket) -> Result<Self, String> {
        let (_, held) = receive_greeting::<{ ALL.len() }>(channel, "its processor blade did not answer")?;
        Ok(Self { held: held.into() })
    }

    /// Has the lookout watch every thread that the calling thread traces, from now until that ends.
    pub fn enlist(&self) -> Result<(), String> {
        match bpf::run(self.held[0].as_fd(), &mut [0; 3]) {
            Ok(0) => Err("the kernel has no memory for it".into()),
            Ok(_) => Ok(()),
            Err(_) => Err("this process may not make the `bpf` call".into()),
        }
    }

    /// Says whether each thread that the caller traces stops after an `fcntl`, whose call then counts as unfinished.
    pub fn watch_locks(&self, is_wanted: bool) {
        // This only changes the record that enlisting has made.
        let _ = bpf::run(self.held[0].as_fd(), &mut [0, is_wanted.into(), 0]);
    }

    /// The last such call of a thread that the caller traces, unless that is finished.
    pub fn unfinished_call(&self, thread: i32) -> Option<Unfinished> {
        let mut words = [thread.cast_unsigned().into(), 0, 0];
        (bpf::run(self.held[0].as_fd(), &mut words).ok()? != 0).then_some(Unfinished([words[1], words[2]]))
    }
}
