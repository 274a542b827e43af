//! The machine's one copy of the gate.
//!
//! Nothing is pinned or named in a file system. Whoever needs the gate looks through the kernel's list of programs, and it
//! goes away with its last user. The programs' names have a hash of their code, so each release finds only its own.

use std::hash::BuildHasher;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use fatewire_sys::bpf::assembler::Assembler;
use fatewire_sys::bpf::{self, LentWords, Trigger, Types};
use foldhash::HashMap;
use foldhash::quality::FixedState;

use crate::kernel::Kernel;
use crate::programs::{ALL, Context, LICENCE, PAGER_OF, RECORD_BYTES, pagers};

/// A hold on the gate, which stays in place for as long as any process has one.
#[derive(Debug)]
pub struct Gate {
    /// The kernel drops queued task work once no process has the table open.
    _table: OwnedFd,
    /// For each porter, the word that says that its task may be failing, and its tally.
    pub(crate) lent: LentWords,
    /// In the order of [`ALL`], each with its link if it has a tracepoint.
    programs: Vec<(OwnedFd, Option<OwnedFd>)>,
}

fn names() -> Vec<String> {
    let context = Context { kernel: &Kernel::default(), table: 0, lent: 0 };
    let version = FixedState::default().hash_one(ALL.map(|program| program.code(&context))) >> 28;
    let name = |index| if index == PAGER_OF { pagers::NAME.into() } else { format!("fw_{version:09x}_{index}") };
    (0..ALL.len()).map(name).collect()
}

fn limit(name: &str) -> io::Result<u32> {
    std::fs::read_to_string(format!("/proc/sys/kernel/{name}"))?.trim().parse().map_err(io::Error::other)
}

fn load_sleepable_program() -> io::Result<OwnedFd> {
    let mut code = Assembler::default();
    code.give(0);
    bpf::load("fw_sleeper", Trigger::SleepableTracepoint, LICENCE, &code.finish(), None)
}

impl Gate {
    /// Finds the gate, or loads it if this machine has none. It needs root.
    pub fn open() -> io::Result<Self> {
        if let Some(found) = Self::find() {
            return Ok(found);
        }
        // Several processes may be loading one now. All keep the copy that was complete first.
        let _own = Self::load()?;
        Self::find().ok_or_else(|| io::Error::other("the kernel does not list its BPF programs to this process"))
    }

    fn find() -> Option<Self> {
        let names = names();
        let mut programs: Vec<_> = bpf::programs_after(0).filter(|(it, _)| names.contains(&it.name)).collect();
        let is_ours = |(program, _): &(u32, OwnedFd)| programs.iter().any(|(it, _)| it.id == *program);
        let links: Vec<_> = bpf::links().filter(is_ours).collect();
        let last = |id: &u32| programs.iter().find(|(it, _)| it.id == *id && Some(&it.name) == names.last());
        let tables: Vec<_> = links.iter().filter_map(|(id, _)| Some(last(id)?.0.maps[0])).collect();
        let mut links: HashMap<_, _> = links.into_iter().collect();
        tables.into_iter().find_map(|table| {
            let lent = programs.iter().map(|(it, _)| it.maps).find(|maps| maps[0] == table && maps[1] != 0)?[1];
            let parts = ALL.iter().zip(&names).map(|(wanted, name)| {
                let (it, program) =
                    programs.extract_if(.., |(it, _)| it.maps[0] == table && it.name == *name).next()?;
                let link = links.remove(&it.id);
                (link.is_some() == wanted.tracepoint.is_some()).then_some((program, link))
            });
            Some(Self {
                programs: parts.collect::<Option<_>>()?,
                _table: bpf::open_map(table).ok()?,
                lent: bpf::open_map(lent).ok()?.into(),
            })
        })
    }

    fn load() -> io::Result<Self> {
        let refused = |what: String| move |error| io::Error::other(format!("the kernel refuses {what}: {error}"));
        let types = Types::load(RECORD_BYTES.into()).map_err(refused("BPF".into()))?;
        // Most kernels fail here, so this comes before the reading of their types, which takes a fifth of a second.
        load_sleepable_program().map_err(refused("programs that sleep at a tracepoint".into()))?;
        let kernel = Kernel::read()?;
        // There is room for every thread that the machine can have, so one tenant cannot crowd out another.
        let records = 2 * limit("pid_max")?.min(limit("threads-max")?);
        let table = types.hash_table("fw_threads", records).map_err(refused("the gate's table".into()))?;
        let lent = LentWords::new("fw_lent").map_err(refused("pointers to user memory".into()))?;
        let context = Context { kernel: &kernel, table: table.as_raw_fd(), lent: lent.as_fd().as_raw_fd() };
        let programs = ALL.iter().zip(names()).map(|(it, name)| {
            let what = it.tracepoint.map_or(name.clone(), |name| format!("a program at {}", name.to_string_lossy()));
            let loaded = bpf::load(&name, it.trigger, LICENCE, &it.code(&context), Some(&types)).and_then(|program| {
                let link = it.tracepoint.map(|tracepoint| bpf::attach(program.as_fd(), tracepoint)).transpose()?;
                Ok((program, link))
            });
            loaded.map_err(refused(what))
        });
        Ok(Self { programs: programs.collect::<io::Result<_>>()?, _table: table, lent })
    }

    pub(crate) fn program(&self, index: usize) -> BorrowedFd<'_> {
        self.programs[index].0.as_fd()
    }

    pub(crate) fn link(&self, index: usize) -> Option<BorrowedFd<'_>> {
        self.programs[index].1.as_ref().map(AsFd::as_fd)
    }

    /// Fails if the kernel has ever skipped one of the programs.
    pub(crate) fn check_none_was_skipped(&self) -> io::Result<()> {
        for (program, _) in &self.programs {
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
