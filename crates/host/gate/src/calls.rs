//! The system calls at whose entry a thread waits in the gate.

/// Where `seccomp_data` has the lower half of an argument. The upper half follows.
pub const fn argument(index: u32) -> u32 {
    16 + 8 * index
}

/// A condition `(offset, mask, value)` on a half of an [`argument`].
#[derive(Clone, Copy, Debug)]
pub enum Test {
    /// The masked half equals the value.
    Is(u32, i32, i32),
    /// It does not.
    IsNot(u32, i32, i32),
}

/// The number of a call, and the tests that select it.
pub type Row = (i64, &'static [Test]);

/// The bits of the second argument of `futex` that name the operation.
pub const FUTEX_OPERATION: i32 = 0x7F;
/// `futex_waitv`, `futex_wake`, `futex_wait` and `futex_requeue`. Some of them pass their flags in memory, where a filter
/// cannot see whether the futex is private.
pub const FUTEX2_CALLS: [i64; 4] = [449, 454, 455, 456];

/// The calls that the pager must see and need not change, at which a traced thread stops too. A call stops if it passes all
/// the tests in any row that has its number.
pub const WATCHED: &[Row] = {
    use Test::{Is, IsNot};
    use libc::*;
    /// The flags with which `mount` makes no new file system.
    #[allow(clippy::cast_possible_truncation, reason = "these flags are in the low half")]
    const CHANGES_A_MOUNT: i32 = (MS_REMOUNT | MS_BIND | MS_MOVE) as i32;
    /// The bits in the upper half of a file offset that make it at least 64 TiB. Nearly every address is that large,
    /// which identifies accesses to `/proc/PID/mem`.
    const ADDRESS: i32 = 0x7FFF_C000;
    &[
        (SYS_mmap, &[Is(argument(3), MAP_SHARED | MAP_ANONYMOUS, MAP_SHARED), IsNot(argument(2), PROT_WRITE, 0)]),
        (SYS_mmap, &[Is(argument(3), MAP_SHARED | MAP_ANONYMOUS, MAP_SHARED | MAP_ANONYMOUS)]),
        (SYS_brk, &[IsNot(argument(0), -1, 0)]),
        (SYS_brk, &[IsNot(argument(0) + 4, -1, 0)]),
        (SYS_mremap, &[]),
        (SYS_mprotect, &[Is(argument(2), PROT_WRITE, 0)]),
        // Changing the protection key can make a page unwritable, whatever the protection bits say.
        (SYS_pkey_mprotect, &[]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_DONTNEED)]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_DONTNEED_LOCKED)]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_WIPEONFORK)]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_DONTFORK)]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_COLLAPSE)]),
        (SYS_mlock, &[]),
        (SYS_mlock2, &[]),
        (SYS_memfd_create, &[]),
        (FUTEX2_CALLS[0], &[]),
        (FUTEX2_CALLS[1], &[]),
        (FUTEX2_CALLS[2], &[]),
        (FUTEX2_CALLS[3], &[]),
        (SYS_open, &[Is(argument(1), O_DIRECT, O_DIRECT)]),
        (SYS_openat, &[Is(argument(2), O_DIRECT, O_DIRECT)]),
        (SYS_open_by_handle_at, &[Is(argument(2), O_DIRECT, O_DIRECT)]),
        (SYS_openat2, &[]),
        (SYS_fcntl, &[Is(argument(1), -1, F_SETFL), Is(argument(2), O_DIRECT, O_DIRECT)]),
        (SYS_lseek, &[IsNot(argument(1) + 4, ADDRESS, 0), Is(argument(2), -1, SEEK_SET)]),
        (SYS_pread64, &[IsNot(argument(3) + 4, ADDRESS, 0)]),
        (SYS_pwrite64, &[IsNot(argument(3) + 4, ADDRESS, 0)]),
        (SYS_preadv, &[IsNot(argument(3) + 4, ADDRESS, 0)]),
        (SYS_pwritev, &[IsNot(argument(3) + 4, ADDRESS, 0)]),
        (SYS_preadv2, &[IsNot(argument(3) + 4, ADDRESS, 0), IsNot(argument(3) + 4, -1, -1)]),
        (SYS_pwritev2, &[IsNot(argument(3) + 4, ADDRESS, 0), IsNot(argument(3) + 4, -1, -1)]),
        (SYS_ioctl, &[Is(argument(1), -1, fatewire_sys::page_map::PAGEMAP_SCAN.cast_signed())]),
        (SYS_ptrace, &[Is(argument(0), -1, PTRACE_PEEKTEXT.cast_signed())]),
        (SYS_ptrace, &[Is(argument(0), -1, PTRACE_PEEKDATA.cast_signed())]),
        (SYS_ptrace, &[Is(argument(0), -1, PTRACE_POKETEXT.cast_signed())]),
        (SYS_ptrace, &[Is(argument(0), -1, PTRACE_POKEDATA.cast_signed())]),
        (SYS_prctl, &[Is(argument(0), -1, PR_SET_MM)]),
        (SYS_mount, &[Is(argument(3), CHANGES_A_MOUNT, 0)]),
        (SYS_fsopen, &[]),
        (SYS_io_setup, &[]),
        (SYS_fork, &[]),
        (SYS_vfork, &[]),
        (SYS_clone, &[]),
        (SYS_clone3, &[]),
        (SYS_set_tid_address, &[]),
        (SYS_execve, &[]),
        (SYS_execveat, &[]),
        (SYS_exit, &[]),
        (SYS_exit_group, &[]),
    ]
};

/// The calls that may read a `pagemap`, or prepare to. The gate waits at them if their descriptor is a file in `/proc`.
pub(crate) const ON_PAGE_MAPS: &[Row] = {
    use Test::{Is, IsNot};
    use libc::*;
    /// An entry's offset is a multiple of eight, and is neither zero nor negative.
    macro_rules! at_an_entry {
        ($($number:ident $offset:literal),*) => { &[$(
            ($number, &[Is(argument($offset), 7, 0), IsNot(argument($offset), -1, 0), Is(argument($offset) + 4, -1, 0)]),
            ($number, &[Is(argument($offset), 7, 0), IsNot(argument($offset) + 4, -1, 0), Is(argument($offset) + 4, !0xFFF, 0)])
        ),*] };
    }
    at_an_entry!(SYS_lseek 1, SYS_pread64 3, SYS_preadv 3, SYS_preadv2 3)
};

/// The calls that make a Unix socket, which becomes a risk if a network file system is loaded while a task runs.
pub const UNIX_SOCKETS: &[Row] = {
    const IS_UNIX: &[Test] = &[Test::Is(argument(0), -1, libc::AF_UNIX)];
    &[(libc::SYS_socket, IS_UNIX), (libc::SYS_socketpair, IS_UNIX)]
};

/// The calls that may open a device.
pub const OPENS: [i64; 4] = [libc::SYS_open, libc::SYS_openat, libc::SYS_openat2, libc::SYS_open_by_handle_at];
/// The calls that may receive descriptors.
pub const RECEIVES: [i64; 2] = [libc::SYS_recvmsg, libc::SYS_recvmmsg];

/// The calls that change something by its path, or keep hold of it. Only some tasks [wait](crate::Steering::watch_paths) at them.
pub const ON_PATHS: &[Row] = {
    use libc::*;
    macro_rules! always {
        ($($number:ident)*) => { &[$(($number, &[])),*] };
    }
    always! {
        SYS_open SYS_openat SYS_openat2 SYS_creat SYS_chdir SYS_chroot SYS_truncate SYS_mkdir SYS_mkdirat SYS_rmdir
        SYS_mknod SYS_mknodat SYS_link SYS_linkat SYS_symlink SYS_symlinkat SYS_unlink SYS_unlinkat SYS_rename SYS_renameat
        SYS_renameat2 SYS_chmod SYS_fchmodat SYS_fchmodat2 SYS_chown SYS_lchown SYS_fchownat SYS_utime SYS_utimes
        SYS_futimesat SYS_utimensat SYS_setxattr SYS_lsetxattr SYS_removexattr SYS_lremovexattr SYS_bind
    }
};

/// The calls that the gate watches too. A traced thread's filter has other tests for them, or none.
const GATE_ONLY: &[Row] = {
    use Test::{Is, IsNot};
    use libc::*;
    const CORE: i32 = RLIMIT_CORE.cast_signed();
    &[
        (SYS_mmap, &[Is(argument(3), MAP_TYPE | MAP_HUGETLB, MAP_PRIVATE)]),
        // In these, the kernel writes to the futex.
        (SYS_futex, &[Is(argument(1), FUTEX_OPERATION, FUTEX_WAKE_OP)]),
        (SYS_futex, &[Is(argument(1), FUTEX_OPERATION, FUTEX_LOCK_PI)]),
        (SYS_futex, &[Is(argument(1), FUTEX_OPERATION, FUTEX_LOCK_PI2)]),
        (SYS_futex, &[Is(argument(1), FUTEX_OPERATION, FUTEX_TRYLOCK_PI)]),
        (SYS_futex, &[Is(argument(1), FUTEX_OPERATION, FUTEX_UNLOCK_PI)]),
        (SYS_futex, &[Is(argument(1), FUTEX_OPERATION, FUTEX_WAIT_REQUEUE_PI)]),
        (SYS_futex, &[Is(argument(1), FUTEX_OPERATION, FUTEX_CMP_REQUEUE_PI)]),
        // A process that may dump core needs the tracer.
        (SYS_setrlimit, &[Is(argument(0), -1, CORE)]),
        (SYS_prlimit64, &[Is(argument(1), -1, CORE), IsNot(argument(2), -1, 0)]),
    ]
};

/// The calls that make a thread or a process.
pub const CLONES: [i64; 4] = [libc::SYS_fork, libc::SYS_vfork, libc::SYS_clone, libc::SYS_clone3];
/// The calls that begin a program.
pub const EXECS: [i64; 2] = [libc::SYS_execve, libc::SYS_execveat];

/// The calls that must not be under way in a process at the moment when it becomes paged.
pub(crate) fn changes() -> impl Iterator<Item = i64> {
    use libc::*;
    let others =
        [SYS_mmap, SYS_brk, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_set_tid_address, SYS_exit, SYS_exit_group];
    others.into_iter().chain(CLONES).chain(EXECS)
}

const PLAIN_MAPPING: i32 =
    libc::MAP_TYPE | libc::MAP_ANONYMOUS | libc::MAP_HUGETLB | libc::MAP_LOCKED | libc::MAP_GROWSDOWN;
const PRIVATE_ANONYMOUS: i32 = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;

/// The calls that a [small](crate::Pace::Small) thread always makes without a wait.
pub(crate) const FREE_IF_SMALL: &[Row] = {
    use Test::Is;
    use libc::*;
    &[
        (SYS_mmap, &[Is(argument(3), PLAIN_MAPPING, PRIVATE_ANONYMOUS)]),
        (SYS_mprotect, &[]),
        (SYS_brk, &[]),
        (SYS_mremap, &[Is(argument(3), MREMAP_DONTUNMAP, 0)]),
        (SYS_madvise, &[Is(argument(2), -1, MADV_DONTNEED)]),
        (SYS_set_tid_address, &[]),
        (SYS_exit_group, &[]),
    ]
};

/// The calls at which a [paged](crate::Pace::Paged) thread waits only afterwards.
pub(crate) const FOLLOWED_IF_PAGED: &[Row] = &[
    (libc::SYS_mmap, &[Test::Is(argument(3), PLAIN_MAPPING | libc::MAP_POPULATE, PRIVATE_ANONYMOUS)]),
    (libc::SYS_brk, &[]),
];

/// This counts among both of the above, unless its file is a device.
pub(crate) const MAPPING_A_FILE: &[Row] =
    &[(libc::SYS_mmap, &[Test::Is(argument(3), PLAIN_MAPPING, libc::MAP_PRIVATE)])];

/// A paged thread does not wait at all for such a mapping, as it does not for a shared one that is read-only.
pub(crate) const FREE_FILE_IF_PAGED: &[Row] =
    &[(libc::SYS_mmap, &[Test::Is(argument(2), libc::PROT_WRITE, 0), Test::Is(argument(3), libc::MAP_FIXED, 0)])];

/// The calls that can block on a descriptor and then be resumed, each with the places of its descriptors among its arguments.
pub(crate) const ON_DESCRIPTORS: &[(&[i64], &[usize])] = {
    use libc::*;
    &[
        (&[SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2], &[0]),
        (&[SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2], &[0]),
        (&[SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg, SYS_sendto, SYS_sendmsg, SYS_sendmmsg], &[0]),
        (&[SYS_accept, SYS_accept4, SYS_connect, SYS_mq_timedsend, SYS_mq_timedreceive], &[0]),
        (&[SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_io_uring_enter], &[0]),
        (&[SYS_flock, SYS_fcntl, SYS_ioctl, SYS_vmsplice], &[0]),
        (&[SYS_sendfile, SYS_tee], &[0, 1]),
        (&[SYS_splice, SYS_copy_file_range], &[0, 2]),
    ]
};

/// The other calls whose timeouts a tracer must keep, because the kernel may not restart them.
pub(crate) const TIMED: [i64; 5] = {
    const IO_PGETEVENTS: i64 = 333;
    [libc::SYS_rt_sigtimedwait, libc::SYS_semtimedop, libc::SYS_io_getevents, IO_PGETEVENTS, libc::SYS_ppoll]
};

/// The places among its arguments of the descriptors on which a call with this number can block.
pub fn descriptor_places(number: i64) -> &'static [usize] {
    ON_DESCRIPTORS.iter().find(|(numbers, _)| numbers.contains(&number)).map_or(&[], |(_, places)| places)
}

/// Every row at which an untraced thread waits, in the order of their numbers.
pub(crate) fn all() -> Vec<Row> {
    let mut rows = [WATCHED, UNIX_SOCKETS, GATE_ONLY].concat();
    rows.sort_by_key(|(number, _)| *number);
    rows
}
