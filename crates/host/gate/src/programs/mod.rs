//! The gate's programs. They share one hash table of *records*:
//!
//! | Key | Record |
//! | --- | --- |
//! | A task's secret, whose top bit is clear | The task. It is there for as long as the task's porter lives. |
//! | The address of a thread's `task_struct` | A thread of a task, or a porter |
//! | That address plus one | The thread's second piece of task work. Nothing else in it is used. |
//!
//! A second table has the notices that porters have yet to take. A key is a task's secret plus the number of its earlier notices.
//!
//! Every program keeps the record of the thread that it deals with in `R6`, and that thread in `R7`.

mod arrivals;
mod hooks;
pub mod lookout;
mod paces;
pub mod pagers;
pub mod requests;
pub mod signals;
mod steps;

use std::ffi::CStr;

use fatewire_sys::bpf::Trigger;
use fatewire_sys::bpf::assembler::{Assembler, Code};

use crate::kernel::Kernel;

/// The offsets of a record's words. Its task work comes first.
mod record {
    pub const SECRET: i16 = 8;
    /// The global ids of the task's porter, and of the holder of its bells.
    pub const PORTER: i16 = 16;
    pub const HOLDER: i16 = 24;
    /// One of [`super::role`].
    pub const ROLE: i16 = 32;
    /// The depth of the pager's pid namespace, and the id by which the pager knows the thread. Only the thread changes that, unless it is stopped.
    pub const LEVEL: i16 = 40;
    pub const ID: i16 = 48;
    /// Not zero if the thread is to wait when its call returns.
    pub const FOLLOWED: i16 = 56;
    /// The [`crate::Place`] of its latest wait, and one if that has been answered. While it spins, the latter is its call.
    pub const PLACE: i16 = 64;
    pub const ANSWERED: i16 = 72;
    /// The number of the call at whose entry it was killed, plus one, or zero.
    pub const UNSEEN_CALL: i16 = 80;
    /// Not zero if it also waits at [`crate::calls::ON_PATHS`].
    pub const WATCHES_PATHS: i16 = 88;
    /// Not zero if it belongs to the task's first process.
    pub const IS_FIRST: i16 = 96;
    /// When a signal last killed one of the task's threads. A thread has the value as of its last wait for a child.
    pub const LAST_KILL: i16 = 104;
    /// For a task, the last [signal](super::signals) that was sent to its first process, or zero.
    pub const SIGNAL: i16 = 112;
    /// Its [`crate::Pace`].
    pub const PACE: i16 = 120;
    /// The number, plus one, of the call that it is in, if that is one of [`crate::calls::changes`].
    pub const CALL: i16 = 128;
    /// The same, if its pace has let that call begin without a wait.
    pub const PASSED: i16 = 136;
    /// Its word in the tally, or zero once it knows that the pager has taken that.
    pub const NEWCOMER: i16 = 144;
    /// How many writable pages its process may map without drawing, and how many it has drawn.
    pub const HEIGHT: i16 = 152;
    pub const DRAWN: i16 = 160;
    /// The writable pages at the entry to its last `mprotect`.
    pub const PAGES_BEFORE: i16 = 168;
    /// The pages that its last call could not draw, while it waits for that reason.
    pub const OWED: i16 = 176;
    /// The call that it has put in a mailbox during its latest wait, or zero.
    pub const MAILED: i16 = 184;
    /// For a task, how many members it has. Its porter's end makes this negative.
    pub const MEMBERS: i16 = PAGES_BEFORE;
    /// For a task, how many notices have been posted.
    pub const POSTED: i16 = OWED;
}
pub const RECORD_BYTES: u16 = 192;

/// The offsets of the pointers that a porter lends.
mod lent {
    pub const FAILING: i16 = 0;
    pub const TALLY: i16 = 8;
}

pub mod role {
    /// The thread waits in the gate.
    pub const GATED: i32 = 0;
    /// The pager traces the thread. The gate only kills it with its task, and the same goes for its children.
    pub const LENT: i32 = 1;
    pub const PORTER: i32 = 2;
}

/// The signal by which the programs tell a porter that they have posted a notice. It is not queued, so no limit keeps it out.
pub const NOTICE_SIGNAL: i32 = libc::SIGIO;
/// A notice is a word whose lower half is a thread's id. The upper half is the id of that thread's new child, or else this bit
/// and its `UNSEEN_CALL`.
pub const ENDED: u64 = 1 << 63;
/// The upper half with which a notice says that the thread's limit on core dumps has been set.
pub const MAY_DUMP: u64 = 1 << 62;
/// With this bit alone, the rest of the word is a [`crate::Newcomer`].
pub const BORN: u64 = 1 << 61;
/// With this bit alone, the upper half has [`LIST_BITS`] of the address of a robust list, and then a bit that says which ones.
pub const HAS_LIST: u64 = 1 << 60;
pub const LIST_BITS: u8 = 27;
/// With this bit and none above it, the rest of the upper half is the id that an exec has given the thread.
pub const RENAMED: u64 = 1 << 59;

/// The kernel lends its functions only to programs under a licence that is compatible with the GPL.
pub const LICENCE: &CStr = c"Dual MIT/GPL";

pub struct Program {
    pub trigger: Trigger,
    pub tracepoint: Option<&'static CStr>,
    /// The name that it has in every release, if it has one.
    pub name: Option<&'static str>,
    write: fn(&mut Assembler, &Context<'_>),
}

/// What a program's text depends on.
pub struct Context<'a> {
    pub kernel: &'a Kernel,
    /// The descriptor of the table.
    pub table: i32,
    /// That of the words which porters have lent.
    pub lent: i32,
    /// That of the notices.
    pub notices: i32,
}

impl Program {
    const fn hook(trigger: Trigger, tracepoint: &'static CStr, write: fn(&mut Assembler, &Context<'_>)) -> Self {
        Self { trigger, tracepoint: Some(tracepoint), name: None, write }
    }

    const fn request(name: Option<&'static str>, write: fn(&mut Assembler, &Context<'_>)) -> Self {
        Self { trigger: Trigger::Request, tracepoint: None, name, write }
    }

    pub fn code(&self, context: &Context<'_>) -> Code {
        let mut assembler = Assembler::default();
        (self.write)(&mut assembler, context);
        assembler.finish()
    }
}

// Places in `ALL`.
pub const OPEN: usize = 0;
pub const STEER: usize = 1;
pub const THREAD_BEGINS: usize = 3;

pub const ALL: [Program; 8] = [
    Program::request(None, requests::open),
    Program::request(None, requests::steer),
    Program::request(Some(pagers::NAME), pagers::pager_of),
    Program::hook(Trigger::Tracepoint, c"task_newtask", hooks::thread_begins),
    Program::hook(Trigger::Tracepoint, c"sched_process_exit", hooks::thread_ends),
    Program::hook(Trigger::Tracepoint, c"signal_generate", signals::signal_is_sent),
    Program::hook(Trigger::SleepableTracepoint, c"sys_enter", hooks::call_begins),
    Program::hook(Trigger::SleepableTracepoint, c"sys_exit", hooks::call_ends),
];
