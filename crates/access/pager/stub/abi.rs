//! What the pager and the stub agree on. Both compile this file.

/// Bytes in a page.
pub const PAGE: u64 = 4096;
/// The most pages that one [`Command`] names.
pub const BATCH_PAGES: usize = 256;
/// The most threads that an evictor has. Each takes commands on a channel of its own.
pub const THREADS: usize = 3;
/// Each thread has this many bays in the staging area, each for a batch. It fills one while the pager reads another.
pub const BUFFERS: usize = 2;
/// How an evictor clones a thread: with its memory, descriptors and signals.
pub const THREAD_FLAGS: u64 = 0x1_0D00;

/// Offsets within the area that the pager maps into each address space.
pub mod area {
    use super::{BATCH_PAGES, BUFFERS, PAGE, THREADS};

    /// The end of the code, which comes first.
    pub const CODE_END: u64 = 2 * PAGE;
    /// The top of the stack of a tenant's thread while it runs the stub.
    pub const INJECTED_STACK: u64 = CODE_END + PAGE / 2;
    /// The same while it starts the evictor, when another thread may be running the stub too.
    pub const STARTER_STACK: u64 = CODE_END + PAGE / 4;
    /// The top of the stack of the short-lived process that starts the evictor.
    pub const LAUNCHER_STACK: u64 = CODE_END + PAGE;
    /// The size of the stack of each of the evictor's threads.
    pub const STACK_BYTES: u64 = 3 * PAGE;
    /// The top of the first thread's. The others follow it.
    pub const EVICTOR_STACK: u64 = LAUNCHER_STACK + STACK_BYTES;
    /// The same as [`SENTINEL`], for the userfaultfd of shared memory.
    pub const SHARED_SENTINEL: u64 = LAUNCHER_STACK + THREADS as u64 * STACK_BYTES;
    /// A page that is always registered, so that every fork is reported. Its contents mean nothing.
    pub const SENTINEL: u64 = SHARED_SENTINEL + PAGE;
    /// The size of a bay, and of the siding.
    pub const BUFFER_BYTES: u64 = BATCH_PAGES as u64 * PAGE;
    /// Where evicted pages wait for the pager to read them.
    pub const STAGING: u64 = SENTINEL + PAGE;
    /// Where pages from unwritable mappings stop on their way to the staging area.
    pub const SCRATCH: u64 = STAGING + (THREADS * BUFFERS) as u64 * BUFFER_BYTES;
    /// A page that is mapped as a stack. An `mremap` that fails may leave a hole in the siding, and the kernel puts
    /// nothing of the tenant's so close beneath a stack.
    pub const GUARD: u64 = SCRATCH + BUFFER_BYTES;
    /// The size of the area.
    pub const BYTES: u64 = GUARD + PAGE;
}

/// `mremap`, with which the stub addresses the tracer, giving flags that make it fail. Our filter always reports it,
/// and a container's filter allows it, as it would not a made-up number.
pub const TRAP_CALL: u32 = 25;
/// As a call's sixth argument, or the third of `futex`, makes the filter pass the call without a stop.
pub const UNTRACED: u32 = 0xFA7E_57AB;

/// What a borrowed thread is to do: the stub's first argument. The second is the address of the area.
pub mod job {
    /// Make this address space's userfaultfd and map the anchor.
    pub const ATTACH: u64 = 0;
    /// Start this address space's evictor.
    pub const START_EVICTOR: u64 = 1;
    /// Enable the io_uring whose descriptor is the third argument.
    pub const ENABLE_RING: u64 = 2;
    /// Receive a descriptor, and have it mapped. If the third argument is not zero, first make a userfaultfd for shared memory.
    pub const MAP_SHARED: u64 = 3;
    /// Replace the read-only bytes from the third argument up to the fourth by an anonymous copy.
    pub const COPY: u64 = 4;
}

/// Why the stub traps: the call's first argument.
pub mod trap {
    /// The second argument is a socket for the pager to take. While attaching, the third is the anchor.
    pub const CHANNEL: u64 = 0;
    /// The job is over. The second argument is zero or an error number, and the third is its result.
    pub const DONE: u64 = 1;
    /// The second argument is a descriptor. The tracer turns this call into an `mmap` of that.
    pub const MAP: u64 = 2;
    /// Is added to that number if the error came from making the io_uring.
    pub const FROM_IO_URING: u64 = 1 << 32;
}

/// How the evictor treats the pages of a [`Command`].
pub mod action {
    /// Take them from readable and writable mappings.
    pub const MOVE: u32 = 0;
    /// Take them from mappings that are executable as well.
    pub const MOVE_EXECUTABLE: u32 = 1;
    /// Take them, one run only, from a mapping that cannot be written.
    pub const REMAP: u32 = 2;
    /// Leave them in place, but stop sharing them with the other side of a fork.
    pub const UNSHARE: u32 = 3;
    /// Only empty the bay, which every command does first. This one has no answer.
    pub const EMPTY: u32 = 4;
    /// Free them lazily, and send a byte with a pipe that has them, ahead of the outcomes. This one and those below use
    /// no bay. A page that is reported as taken is still there, and must be named in a [`KEEP`] unless it is seen to have gone.
    pub const FREE: u32 = 5;
    /// Have the kernel reclaim what it can between each pair of addresses.
    pub const PAGE_OUT: u32 = 6;
    /// Keep the kernel from reclaiming them any more. Those that it has reclaimed are reported as taken.
    pub const KEEP: u32 = 7;
    /// Start a thread, whose stack is given in the bay's place, and send a byte with its channel. The first outcome is
    /// "taken" if it runs.
    pub const ADD_THREAD: u32 = 8;
}

/// What became of a page. The evictor answers with [`BATCH_PAGES`] of these bytes, and leaves each page that it took at
/// the same index of the bay.
pub mod outcome {
    /// It was taken.
    pub const TAKEN: u8 = 0;
    /// It was not there.
    pub const ABSENT: u8 = 1;
    /// It is pinned for I/O, locked, or shared since a fork.
    pub const BUSY: u8 = 2;
    /// Its mapping is locked, or has other permissions than the action suits.
    pub const REFUSED: u8 = 3;
    /// The kernel or a seccomp filter does not allow this action on any page.
    pub const UNSUPPORTED: u8 = 4;
}

/// The evictor's exit code when it has taken pages that it can neither hand over nor put back.
pub const STRANDED: u8 = 1;

/// An order to the evictor: a first word with the action in its low half and the number of pages in its high
/// half, then the address of a bay, and then that of each page.
pub type Command = [u64; 2 + BATCH_PAGES];
