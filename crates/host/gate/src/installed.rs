//! The machine's one copy of a set of programs.
//!
//! Nothing is pinned or named in a file system. Whoever needs a set looks through the kernel's list of programs, and it
//! goes away with its last user. The programs' names have a hash of their code, so each release finds only its own.

use std::hash::BuildHasher;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use fatewire_sys::bpf::{self, Types};
use foldhash::HashMap;
use foldhash::quality::FixedState;

use crate::kernel::Kernel;
use crate::programs::{Context, LICENCE, Program};

/// A hold on a set of programs, which stay in place for as long as any process has one.
#[derive(Debug)]
pub struct Installed {
    /// The ids of the table that all of them use, and of the other maps in the order of their first use, or zeros.
    pub maps: [u32; 3],
    /// Each has its link if it has a tracepoint.
    pub programs: Vec<(OwnedFd, Option<OwnedFd>)>,
}

fn names(set: &[Program]) -> Vec<String> {
    let context = Context { kernel: &Kernel::default(), table: 0, lent: 0, notices: 0 };
    let version = FixedState::default().hash_one(set.iter().map(|it| it.code(&context)).collect::<Vec<_>>()) >> 28;
    let name = |(index, it): (_, &Program)| it.name.map_or(format!("fw_{version:09x}_{index}"), String::from);
    set.iter().enumerate().map(name).collect()
}

pub fn refused(what: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::other(format!("the kernel refuses {what}: {error}"))
}

/// Room for two records for every thread that the machine can have, so that one tenant cannot crowd out another.
pub fn records_max() -> io::Result<u32> {
    let limit = |name| -> io::Result<u32> {
        std::fs::read_to_string(format!("/proc/sys/kernel/{name}"))?.trim().parse().map_err(io::Error::other)
    };
    Ok(2 * limit("pid_max")?.min(limit("threads-max")?))
}

impl Installed {
    /// Finds `set`, or calls `load` if this machine has no copy. The result of that must keep its copy in place. It needs root.
    pub fn open<T>(set: &[Program], load: impl FnOnce() -> io::Result<T>) -> io::Result<(Self, Option<T>)> {
        if let Some(found) = Self::find(set) {
            return Ok((found, None));
        }
        // Several processes may be loading one now. All keep the copy that was complete first.
        let own = load()?;
        let unlisted = || io::Error::other("the kernel does not list its BPF programs to this process");
        Ok((Self::find(set).ok_or_else(unlisted)?, Some(own)))
    }

    fn find(set: &[Program]) -> Option<Self> {
        let names = names(set);
        let mut programs: Vec<_> = bpf::programs_after(0).filter(|(it, _)| names.contains(&it.name)).collect();
        let is_ours = |(program, _): &(u32, OwnedFd)| programs.iter().any(|(it, _)| it.id == *program);
        let links: Vec<_> = bpf::links().filter(is_ours).collect();
        let last = |id: &u32| programs.iter().find(|(it, _)| it.id == *id && Some(&it.name) == names.last());
        let tables: Vec<_> = links.iter().filter_map(|(id, _)| Some(last(id)?.0.maps[0])).collect();
        let mut links: HashMap<_, _> = links.into_iter().collect();
        tables.into_iter().find_map(|table| {
            let maps = programs.iter().map(|(it, _)| it.maps).filter(|maps| maps[0] == table).max()?;
            let parts = set.iter().zip(&names).map(|(wanted, name)| {
                let (it, program) =
                    programs.extract_if(.., |(it, _)| it.maps[0] == table && it.name == *name).next()?;
                let link = links.remove(&it.id);
                (link.is_some() == wanted.tracepoint.is_some()).then_some((program, link))
            });
            Some(Self { maps, programs: parts.collect::<Option<_>>()? })
        })
    }

    /// Loads and attaches a new copy of `set`, which stays for as long as the result does.
    pub fn load(set: &[Program], context: &Context<'_>, types: Option<&Types>) -> io::Result<Vec<OwnedFd>> {
        let mut held = Vec::new();
        for (it, name) in set.iter().zip(names(set)) {
            let what = it.tracepoint.map_or(name.clone(), |name| format!("a program at {}", name.to_string_lossy()));
            let program = bpf::load(&name, it.trigger, LICENCE, &it.code(context), types).map_err(refused(&what))?;
            let link = it.tracepoint.map(|tracepoint| bpf::attach(program.as_fd(), tracepoint));
            held.push(link.unwrap_or(Ok(program)).map_err(refused(&what))?);
        }
        Ok(held)
    }

    pub fn program(&self, index: usize) -> BorrowedFd<'_> {
        self.programs[index].0.as_fd()
    }
}
