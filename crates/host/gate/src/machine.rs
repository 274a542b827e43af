//! The machine's one copy of the gate.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use fatewire_sys::bpf::assembler::Assembler;
use fatewire_sys::bpf::{self, LentWords, Trigger, Types};

use crate::installed::{Installed, records_max, refused};
use crate::kernel::Kernel;
use crate::programs::{ALL, Context, LICENCE, RECORD_BYTES};

/// A hold on the gate, which stays in place for as long as any process has one.
#[derive(Debug)]
pub struct Gate {
    /// The kernel drops queued task work once no process has the table open.
    _table: OwnedFd,
    /// For each porter, the word that says that its task may be failing, and its tally.
    pub(crate) lent: LentWords,
    notices: OwnedFd,
    /// In the order of [`ALL`].
    installed: Installed,
}

fn load_sleepable_program() -> io::Result<OwnedFd> {
    let mut code = Assembler::default();
    code.give(0);
    bpf::load("fw_sleeper", Trigger::SleepableTracepoint, LICENCE, &code.finish(), None)
}

impl Gate {
    /// Finds the gate, or loads it if this machine has none. It needs root.
    pub fn open() -> io::Result<Self> {
        let (installed, _own) = Installed::open(&ALL, Self::load)?;
        let [table, lent, notices] = installed.maps.map(bpf::open_map);
        Ok(Self { _table: table?, lent: lent?.into(), notices: notices?, installed })
    }

    fn load() -> io::Result<(OwnedFd, Vec<OwnedFd>)> {
        let types = Types::load(RECORD_BYTES.into()).map_err(refused("BPF"))?;
        // Most kernels fail here, so this comes before the reading of their types, which takes a fifth of a second.
        load_sleepable_program().map_err(refused("programs that sleep at a tracepoint"))?;
        let kernel = Kernel::get()?.with_all_functions()?;
        let table = types.hash_table("fw_threads", records_max()?).map_err(refused("the gate's table"))?;
        let lent = LentWords::new("fw_lent").map_err(refused("pointers to user memory"))?;
        let notices = bpf::hash_table("fw_notices", 8, records_max()?).map_err(refused("the gate's notices"))?;
        let (lent, notices) = (lent.as_fd().as_raw_fd(), notices.as_raw_fd());
        let context = Context { kernel, table: table.as_raw_fd(), lent, notices };
        Ok((table, Installed::load(&ALL, &context, Some(&types))?))
    }

    pub(crate) fn program(&self, index: usize) -> BorrowedFd<'_> {
        self.installed.program(index)
    }

    pub(crate) fn link(&self, index: usize) -> Option<BorrowedFd<'_>> {
        self.installed.programs[index].1.as_ref().map(AsFd::as_fd)
    }

    /// Takes the word of the notice that comes after `taken` others of the task with this secret, if that has been posted.
    pub(crate) fn take_notice(&self, secret: u64, taken: u64) -> Option<u64> {
        bpf::take_word(self.notices.as_fd(), secret + taken)
    }

    /// Fails if the kernel has ever skipped one of the programs.
    pub(crate) fn check_none_was_skipped(&self) -> io::Result<()> {
        for (program, _) in &self.installed.programs {
            if bpf::describe_program(program.as_fd())?.was_skipped {
                return Err(io::Error::other("this kernel has skipped one of the gate's programs"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_who_open_the_gate_at_once_get_the_same_copy() {
        let ids =
            |gate: &Gate| (0..ALL.len()).map(|index| bpf::describe_program(gate.program(index)).unwrap().id).collect();
        let gates = [(); 3].map(|()| std::thread::spawn(Gate::open)).map(|opener| opener.join().unwrap().unwrap());
        let [first, second, third]: [Vec<u32>; 3] = gates.each_ref().map(ids);
        assert_eq!([&second, &third], [&first; 2]);
    }
}
