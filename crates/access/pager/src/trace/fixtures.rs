//! What the unit tests of the handlers share.
//!
//! Their threads have ids that the kernel never gives out, so each request to ptrace fails and no signal goes anywhere.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use fatewire_paging::remote::heap::Heap;
use fatewire_paging::shmem::PinCheck;
use fatewire_paging::{Failure, Pager};
use fatewire_sys::ptrace::{Registers, registers_from};
use fatewire_sys::thread::Tid;
use fatewire_sys::uffd::{MemoryKind, Uffd};

use super::Tracer;
use super::census::Census;
use super::thread::{Phase, Thread};
use crate::mapped::MappedFiles;
use crate::privilege::Privilege;

/// The `n`th thread that does not exist.
pub const fn thread(n: i32) -> Tid {
    Tid((1 << 22) + n)
}

/// The thread of the first process.
pub const FIRST: Tid = thread(0);

/// A pager whose remote memory is in this process. It starts no thread, since it has no space.
pub fn pager() -> Arc<Pager> {
    Pager::new(Arc::new(Heap::new(Duration::ZERO)), 1 << 14, 64, 32, NoPrivilege.pin_check()).unwrap()
}

pub fn tracer() -> Tracer {
    Tracer::new(pager(), Box::new(NoPrivilege), FIRST, false, MappedFiles::default())
}

/// Adds a thread that leads a process of its own.
pub fn add(census: &mut Census, id: Tid, phase: Phase) -> &mut Thread {
    census.threads.entry(id).insert_entry(Thread { leads_process: true, ..Thread::new(id, phase) }).into_mut()
}

/// The registers of a thread that returns `result` from a call.
pub fn call(number: i64, arguments: [u64; 5], result: i64) -> Registers {
    let ([rdi, rsi, rdx, r10, r8], [orig_rax, rax]) = (arguments, [number, result].map(i64::cast_unsigned));
    Registers { orig_rax, rax, rdi, rsi, rdx, r10, r8, ..registers_from(&[]) }
}

struct NoPrivilege;

impl Privilege for NoPrivilege {
    fn device(&self) -> BorrowedFd<'_> {
        unreachable!("no thread runs the stub")
    }

    fn enable(&self, _: &Uffd, _: MemoryKind) -> Result<bool, Failure> {
        unreachable!("no thread runs the stub")
    }

    fn pin_check(&self) -> PinCheck {
        Box::new(|_, pages| Ok(vec![true; pages.len()]))
    }
}
