//! Builds the seccomp filter that stops the program for the few system calls that the tracer must see.

use fatewire_gate::calls::{FUTEX_OPERATION, ON_PATHS, Row, Test, UNIX_SOCKETS, WATCHED};
use fatewire_paging::abi::UNTRACED;
use fatewire_sys::child::Instruction;
use fatewire_sys::ptrace::Registers;

use crate::mapped::MappedFiles;
pub(super) use fatewire_gate::calls::argument;

pub const MADV_GUARD_INSTALL: i32 = 102;
pub const MADV_GUARD_REMOVE: i32 = 103;
pub const ARCHITECTURE_X86_64: u32 = 0xC000_003E;
pub const X32_CALLS: u32 = 0x4000_0000;
/// The `SECCOMP_RET_DATA` of this filter's verdicts. It distinguishes its stops from those that a filter of the
/// program's asks for.
pub const TAG: u32 = 0xFA7E;

// Offsets in `seccomp_data`.
pub const NUMBER: u32 = 0;
pub const ARCHITECTURE: u32 = 4;

/// The calls that the tracer may have to change, skip or prepare for in ways that the gate cannot. A call stops if it passes
/// all the tests in any row that has its number.
const REWRITTEN: &[Row] = {
    use Test::{Is, IsNot};
    use libc::*;
    const REGISTER_BUFFERS: i32 = 0;
    const ENABLE_RINGS: i32 = 12;
    const REGISTER_BUFFERS2: i32 = 15;
    const REGISTER_BUFFERS_UPDATE: i32 = 16;
    const REGISTER_PBUF_RING: i32 = 22;
    /// The bits of an operation from 32 on. Several of those pin pages, and later ones may.
    const LATER_OPERATIONS: i32 = i32::MAX - 31;
    &[
        (SYS_madvise, &[Is(argument(2), -1, MADV_REMOVE)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_REMOVE)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_COLLAPSE)]),
        (SYS_remap_file_pages, &[]),
        (SYS_shmat, &[]),
        (SYS_shmdt, &[]),
        (SYS_shmctl, &[Is(argument(1), -1, IPC_RMID)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_DONTNEED)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_DONTNEED_LOCKED)]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_FREE)]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_GUARD_INSTALL)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_FREE)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_WIPEONFORK)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_DONTFORK)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_GUARD_INSTALL)]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_GUARD_REMOVE)]),
        (SYS_process_madvise, &[Is(argument(3), -1, MADV_GUARD_REMOVE)]),
        (SYS_pidfd_getfd, &[]),
        (SYS_io_uring_setup, &[]),
        (SYS_io_uring_register, &[Is(argument(1), i32::MAX, ENABLE_RINGS)]),
        (SYS_io_uring_register, &[Is(argument(1), i32::MAX, REGISTER_BUFFERS)]),
        (SYS_io_uring_register, &[Is(argument(1), i32::MAX, REGISTER_BUFFERS2)]),
        (SYS_io_uring_register, &[Is(argument(1), i32::MAX, REGISTER_PBUF_RING)]),
        (SYS_io_uring_register, &[Is(argument(1), i32::MAX, REGISTER_BUFFERS_UPDATE)]),
        (SYS_io_uring_register, &[IsNot(argument(1), LATER_OPERATIONS, 0)]),
        (SYS_setsockopt, &[Is(argument(1), -1, SOL_TLS), Is(argument(2), -1, TLS_RX)]),
        (SYS_mlockall, &[]),
        (SYS_seccomp, &[Is(argument(0), -1, SECCOMP_SET_MODE_FILTER.cast_signed())]),
        (SYS_prctl, &[Is(argument(0), -1, PR_SET_SECCOMP)]),
        (SYS_prctl, &[Is(argument(0), -1, PR_SET_CHILD_SUBREAPER), IsNot(argument(1), -1, 0)]),
        (SYS_unshare, &[Is(argument(0), CLONE_NEWPID, CLONE_NEWPID)]),
        (SYS_kill, &[Is(argument(0), -1, -1)]),
    ]
};

/// Calls that are also rewritten for an untraced thread. A traced one stops at them with other tests, or need not.
const REWRITTEN_IF_UNTRACED: &[Row] = {
    use Test::{Is, IsNot};
    use libc::*;
    #[allow(clippy::cast_possible_truncation, reason = "it is small")]
    const LARGE: i32 = -(PAGED_BYTES_MIN as i32);
    const IS_PRIVATE: Test = Is(argument(3), MAP_TYPE | MAP_HUGETLB, MAP_PRIVATE);
    const IS_ANONYMOUS: Test = IsNot(argument(3), MAP_ANONYMOUS, 0);
    const POPULATES: Test = IsNot(argument(3), MAP_POPULATE, 0);
    const IS_PROGRAMS: Test = IsNot(argument(4), -1, UNTRACED.cast_signed());
    const IS_SHARED: Test = Is(argument(3), MAP_TYPE | MAP_HUGETLB, MAP_SHARED);
    &[
        (SYS_mmap, &[IS_PRIVATE, IS_ANONYMOUS, IsNot(argument(3), MAP_LOCKED | MAP_GROWSDOWN, 0)]),
        (SYS_mmap, &[IS_PRIVATE, IS_ANONYMOUS, POPULATES, IS_PROGRAMS, IsNot(argument(1), LARGE, 0)]),
        (SYS_mmap, &[IS_PRIVATE, IS_ANONYMOUS, POPULATES, IS_PROGRAMS, IsNot(argument(1) + 4, -1, 0)]),
        (SYS_mmap, &[IS_SHARED, IS_ANONYMOUS, IsNot(argument(1), LARGE, 0)]),
        (SYS_mmap, &[IS_SHARED, IS_ANONYMOUS, IsNot(argument(1) + 4, -1, 0)]),
        // A process that shares its memory outlives another that is killed in a call, and only an exit stop shows what
        // that call has done. A sanitizer's helper, which traces the others, has the last flag.
        (SYS_clone, &[Is(argument(0), CLONE_VM | CLONE_THREAD | CLONE_VFORK | CLONE_UNTRACED, CLONE_VM)]),
        (SYS_clone, &[IsNot(argument(0), CLONE_NEWPID, 0)]),
        // It may be meant for an evictor.
        (SYS_kill, &[Is(argument(1), -1, SIGKILL)]),
        // The stub's trap.
        (SYS_mremap, &[IsNot(argument(3), !(MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP), 0)]),
    ]
};

/// The call after which a pager that is not root could no longer borrow a thread.
const HIDING: &[Row] =
    &[(libc::SYS_prctl, &[Test::Is(argument(0), -1, libc::PR_SET_DUMPABLE), Test::Is(argument(1), -1, 0)])];

/// A call that is also traced if the pager is not root. Such a pager cannot ask where a process that forbids inspection has
/// its lists of robust mutexes.
const PLACING_LISTS: &[Row] = &[(libc::SYS_set_robust_list, &[])];

/// The calls after which a thread of root's, or its next program, may lack `CAP_SYS_ADMIN`.
const DROPPING_ROOT: &[Row] = {
    use Test::{Is, IsNot};
    use libc::*;
    const SYS_ADMIN: i32 = 21;
    const CHANGES_EFFECTIVE_USER: &[Test] = &[IsNot(argument(1), -1, 0), IsNot(argument(1), -1, -1)];
    &[
        (SYS_setuid, &[IsNot(argument(0), -1, 0)]),
        (SYS_setreuid, CHANGES_EFFECTIVE_USER),
        (SYS_setresuid, CHANGES_EFFECTIVE_USER),
        (SYS_capset, &[]),
        (SYS_prctl, &[Is(argument(0), -1, PR_CAPBSET_DROP), Is(argument(1), -1, SYS_ADMIN)]),
        (SYS_prctl, &[Is(argument(0), -1, PR_SET_SECUREBITS)]),
    ]
};

/// The calls at which a traced thread stops, besides the [`WATCHED`] and the [`REWRITTEN`] ones.
const TRACED: &[Row] = {
    use Test::{Is, IsNot};
    use libc::*;
    const NEW_FILE: i32 = O_CREAT | O_EXCL;
    /// A mask and a value for the upper half of an offset, which select the entries in a `pagemap` for addresses from 64 TiB on.
    const ENTRY: (i32, i32) = (!0x1F, 0x20);
    &[
        // Private file mappings are traced too. The file might be /dev/zero, or the mapping might land on pages that are
        // being evicted.
        (
            SYS_mmap,
            &[Is(argument(3), MAP_TYPE | MAP_HUGETLB, MAP_PRIVATE), IsNot(argument(4), -1, UNTRACED.cast_signed())],
        ),
        (SYS_recvmsg, &[]),
        (SYS_recvmmsg, &[]),
        // A server must open its device for both directions.
        (SYS_open, &[Is(argument(1), O_ACCMODE, O_RDWR), IsNot(argument(1), NEW_FILE, NEW_FILE)]),
        (SYS_openat, &[Is(argument(2), O_ACCMODE, O_RDWR), IsNot(argument(2), NEW_FILE, NEW_FILE)]),
        (SYS_open_by_handle_at, &[Is(argument(2), O_ACCMODE, O_RDWR)]),
        (SYS_lseek, &[Is(argument(1) + 4, ENTRY.0, ENTRY.1)]),
        (SYS_pread64, &[Is(argument(3) + 4, ENTRY.0, ENTRY.1)]),
        (SYS_preadv, &[Is(argument(3) + 4, ENTRY.0, ENTRY.1)]),
        (SYS_preadv2, &[Is(argument(3) + 4, ENTRY.0, ENTRY.1)]),
        (SYS_close, &[]),
        (SYS_close_range, &[]),
        (SYS_dup2, &[]),
        (SYS_dup3, &[]),
        (SYS_flock, &[Is(argument(1), LOCK_NB | LOCK_UN, 0)]),
        (SYS_fcntl, &[Is(argument(1), -1, F_SETLKW)]),
        (SYS_fcntl, &[Is(argument(1), -1, F_OFD_SETLKW)]),
        (SYS_wait4, &[]),
        (SYS_waitid, &[]),
        (SYS_kill, &[Is(argument(1), -1, SIGKILL)]),
        (SYS_rt_sigaction, &[IsNot(argument(1), -1, 0)]),
        (SYS_rt_sigaction, &[IsNot(argument(1) + 4, -1, 0)]),
    ]
};

/// The calls that copy between two descriptors. A traced thread stops at them, and so does any in a task that has mapped files.
const COPYING: &[Row] = &[(libc::SYS_sendfile, &[]), (libc::SYS_splice, &[]), (libc::SYS_copy_file_range, &[])];

/// Calls that are also traced if the kernel has a file system that does not pin. Otherwise [`UNIX_SOCKETS`] are.
const SENDING: &[Row] = &[(libc::SYS_sendmsg, &[]), (libc::SYS_sendmmsg, &[])];

/// Calls that are also traced if the task has mapped files.
const SUBMITTING: &[Row] =
    &[(libc::SYS_io_submit, &[]), (libc::SYS_io_uring_enter, &[]), (libc::SYS_sync, &[]), (libc::SYS_syncfs, &[])];

/// How much of the tracer's filter a process has. Each stops at all that the one before does.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Width {
    /// Enough for a small process.
    Light,
    /// Enough for a paged one that has a single thread.
    Lone,
    #[default]
    Whole,
}

/// The calls that only the light filter lets through, whatever other row they fit.
const FREE_IF_LIGHT: &[Row] = {
    use Test::Is;
    use libc::*;
    const KIND: i32 = MAP_TYPE | MAP_ANONYMOUS;
    const FROM_A_MIB: i32 = -(1 << 20);
    &[
        // Any other private mapping of a file might be memory from /dev/zero. Only a loader still gives this flag.
        (SYS_mmap, &[Is(argument(3), KIND | MAP_DENYWRITE, MAP_PRIVATE | MAP_DENYWRITE)]),
        (
            SYS_mmap,
            &[
                Is(argument(3), KIND, MAP_PRIVATE),
                Is(argument(2), -1, PROT_READ),
                Is(argument(1), FROM_A_MIB, 0),
                Is(argument(1) + 4, -1, 0),
            ],
        ),
        (SYS_mprotect, &[]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_DONTNEED)]),
        (SYS_exit, &[]),
        (SYS_exit_group, &[]),
        (SYS_set_robust_list, &[]),
        // This matters only in a process that can have an evictor or a launcher for a child.
        (SYS_wait4, &[Is(argument(2), WNOHANG, 0)]),
    ]
};

/// The calls that only the whole filter stops. They matter only beside other threads, or with a socket that lingers.
const FREE_IF_LONE: &[Row] = {
    use libc::*;
    &[
        (SYS_close, &[]),
        (SYS_close_range, &[]),
        (SYS_dup2, &[]),
        (SYS_dup3, &[]),
        (SYS_sendfile, &[]),
        (SYS_splice, &[]),
        (SYS_copy_file_range, &[]),
        (SYS_flock, &[]),
        (SYS_rt_sigaction, &[]),
    ]
};

/// The calls before which the light filter is widened, besides those in [`DROPPING_ROOT`].
const WIDENING: &[Row] = {
    use Test::IsNot;
    use libc::*;
    const SOCKET_TYPE: i32 = 0xF;
    const CHANGES_REAL_USER: &[Test] = &[IsNot(argument(0), -1, 0), IsNot(argument(0), -1, -1)];
    &[
        // After these, a process or its next program may lack the right to add a filter.
        (SYS_setreuid, CHANGES_REAL_USER),
        (SYS_setresuid, CHANGES_REAL_USER),
        (SYS_unshare, &[IsNot(argument(0), CLONE_NEWUSER, 0)]),
        (SYS_setns, &[]),
        // These may bring a socket whose `close` lingers.
        (
            SYS_socket,
            &[
                IsNot(argument(0), -1, AF_UNIX),
                IsNot(argument(0), -1, AF_NETLINK),
                IsNot(argument(1), SOCKET_TYPE, SOCK_DGRAM),
            ],
        ),
        (SYS_recvmsg, &[]),
        (SYS_recvmmsg, &[]),
    ]
};

const LOAD: u16 = 0x20;
const AND: u16 = 0x54;
const IF_EQUAL: u16 = 0x15;
const IF_AT_LEAST: u16 = 0x35;
const IF_ANY_SET: u16 = 0x45;
const RETURN: u16 = 0x06;

fn step(code: u16, k: u32) -> Instruction {
    branch(code, k, 0, 0)
}

fn branch(code: u16, k: u32, skip_if_so: usize, skip_if_not: usize) -> Instruction {
    let near = |skip| u8::try_from(skip).expect("a row is a few instructions long");
    Instruction { code, k, jt: near(skip_if_so), jf: near(skip_if_not) }
}

/// Assembles the filter. It reads the arguments only of calls that have rows, so the kernel can cache the verdict for
/// every other call and skip the filter.
pub fn program(watches_arrivals: bool, mapped: &MappedFiles) -> Vec<Instruction> {
    assemble(&futex_verdicts(), rows(watches_arrivals, mapped))
}

fn rows(watches_arrivals: bool, mapped: &MappedFiles) -> impl Iterator<Item = &'static Row> {
    let arrivals = if watches_arrivals { SENDING } else { UNIX_SOCKETS };
    let on_paths = ON_PATHS.iter().filter(|_| mapped.is_fenced.is_some());
    let optional = arrivals.iter().chain(on_paths).chain(SUBMITTING.iter().filter(|_| !mapped.devices.is_empty()));
    rows_of_every_task().chain(optional)
}

fn rows_of_every_task() -> impl Iterator<Item = &'static Row> {
    let for_user = if rustix::process::geteuid().is_root() { &[] } else { PLACING_LISTS };
    TRACED.iter().chain(COPYING).chain(WATCHED).chain(REWRITTEN).chain(for_user)
}

fn rows_for_widening() -> impl Iterator<Item = &'static Row> {
    WIDENING.iter().chain(DROPPING_ROOT)
}

/// Like [`program`], for a small process of a task that has no mapped files.
pub fn light_program(watches_arrivals: bool, mapped: &MappedFiles) -> Vec<Instruction> {
    let free = FREE_IF_LIGHT.iter().chain(FREE_IF_LONE);
    let first = [futex_verdicts(), verdicts(free, &[], libc::SECCOMP_RET_ALLOW)].concat();
    assemble(&first, rows(watches_arrivals, mapped).chain(rows_for_widening()))
}

/// The filter that a process adds to go from one width to another. With all of them it stops wherever [`program`] does.
pub fn program_between(from: Width, to: Width) -> Vec<Instruction> {
    let light = FREE_IF_LIGHT.iter().filter(|_| from == Width::Light);
    let free: Vec<_> = light.chain(FREE_IF_LONE.iter().filter(|_| to == Width::Whole)).map(|row| row.0).collect();
    assemble(&[], rows_of_every_task().filter(|row| free.contains(&row.0)))
}

/// A filter that selects the calls before which the light one is widened.
pub fn program_for_widening() -> Vec<Instruction> {
    assemble(&[], rows_for_widening())
}

/// Whether that selects any call with this number.
pub fn may_widen(number: i64) -> bool {
    rows_for_widening().any(|row| row.0 == number)
}

/// Like [`program`], for threads that the gate follows. It selects only the calls for which one must be borrowed.
pub fn program_for_gate(mapped: &MappedFiles) -> Vec<Instruction> {
    assemble(&[], rows_for_gate(mapped))
}

fn rows_for_gate(mapped: &MappedFiles) -> impl Iterator<Item = &'static Row> {
    let for_maps = SUBMITTING.iter().chain(COPYING).filter(|_| !mapped.devices.is_empty());
    let for_user = match rustix::thread::no_new_privs() {
        _ if !rustix::process::geteuid().is_root() => HIDING,
        Ok(true) => &[],
        _ => DROPPING_ROOT,
    };
    REWRITTEN.iter().chain(REWRITTEN_IF_UNTRACED).chain(for_user).chain(for_maps)
}

/// Whether a call with this number may give up root's privilege.
pub fn may_drop_root(number: i64) -> bool {
    DROPPING_ROOT.iter().any(|row| row.0 == number)
}

/// Whether [`program_for_gate`] selects any call with this number.
pub fn may_rewrite(number: i64, mapped: &MappedFiles) -> bool {
    rows_for_gate(mapped).any(|row| row.0 == number)
}

/// `futex` is among the most frequent calls and cannot be cached, so it is decided before any row.
fn futex_verdicts() -> Vec<Instruction> {
    let (verdicts, futex) = (FUTEX_WRITES.len() + 2, u32::try_from(libc::SYS_futex).expect("call numbers are small"));
    let mut program = vec![branch(IF_EQUAL, futex, 0, verdicts + 3)];
    let unless_private = branch(IF_ANY_SET, libc::FUTEX_PRIVATE_FLAG.cast_unsigned(), 0, FUTEX_WRITES.len() + 2);
    program.extend([step(LOAD, argument(1)), unless_private, step(AND, FUTEX_OPERATION.cast_unsigned())]);
    for (index, (operation, _)) in FUTEX_WRITES.iter().enumerate() {
        program.push(branch(IF_EQUAL, operation.cast_unsigned(), FUTEX_WRITES.len() - index, 0));
    }
    program.extend([step(RETURN, libc::SECCOMP_RET_ALLOW), step(RETURN, libc::SECCOMP_RET_TRACE | TAG)]);
    program
}

/// `first` runs before the rows, with the call's number loaded.
fn assemble(first: &[Instruction], rows: impl Iterator<Item = &'static Row>) -> Vec<Instruction> {
    let unknown = step(RETURN, libc::SECCOMP_RET_TRACE | TAG);
    let mut program = vec![
        // The i386 and x32 calls have different numbers, which the rows would miss. So they all stop.
        step(LOAD, ARCHITECTURE),
        branch(IF_EQUAL, ARCHITECTURE_X86_64, 1, 0),
        unknown,
        step(LOAD, NUMBER),
        branch(IF_AT_LEAST, X32_CALLS, 0, 1),
        unknown,
    ];
    program.extend(first);
    let not_the_stubs = Test::IsNot(argument(5), -1, UNTRACED.cast_signed());
    program.extend(verdicts(rows, &[not_the_stubs], libc::SECCOMP_RET_TRACE | TAG));
    program.push(step(RETURN, libc::SECCOMP_RET_ALLOW));
    program
}

/// The instructions that return `verdict` for a call that fits one of the rows, and passes `more` tests.
fn verdicts(rows: impl Iterator<Item = &'static Row>, more: &[Test], verdict: u32) -> Vec<Instruction> {
    let mut program = Vec::new();
    for (number, tests) in rows {
        let left = |done: usize| 3 * (tests.len() + more.len() - done) + 1;
        let number = u32::try_from(*number).expect("call numbers are small");
        program.extend([step(LOAD, NUMBER), branch(IF_EQUAL, number, 0, left(0))]);
        for (index, test) in tests.iter().chain(more).enumerate() {
            let (Test::Is(offset, bits, value) | Test::IsNot(offset, bits, value)) = *test;
            let (so, not) = if matches!(test, Test::Is(..)) { (0, left(index + 1)) } else { (left(index + 1), 0) };
            program.extend([
                step(LOAD, offset),
                step(AND, bits.cast_unsigned()),
                branch(IF_EQUAL, value.cast_unsigned(), so, not),
            ]);
        }
        program.push(step(RETURN, verdict));
    }
    program
}

/// The futex operations in which the kernel writes to a futex word, each with a function that returns the word's
/// address.
pub const FUTEX_WRITES: [(i32, Argument); 7] = [
    (libc::FUTEX_LOCK_PI, |call| call.rdi),
    (libc::FUTEX_LOCK_PI2, |call| call.rdi),
    (libc::FUTEX_TRYLOCK_PI, |call| call.rdi),
    (libc::FUTEX_UNLOCK_PI, |call| call.rdi),
    (libc::FUTEX_WAKE_OP, |call| call.r8),
    (libc::FUTEX_WAIT_REQUEUE_PI, |call| call.r8),
    (libc::FUTEX_CMP_REQUEUE_PI, |call| call.r8),
];

pub type Argument = fn(&Registers) -> u64;

/// The smallest shared mapping that is paged. A smaller one is not worth two descriptors and a table.
pub const PAGED_BYTES_MIN: u64 = 256 << 10;
