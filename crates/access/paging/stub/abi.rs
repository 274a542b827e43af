//! What the pager and the stub agree on. Both compile this file.

/// Bytes in a page.
pub const PAGE: u64 = 4096;
/// The most pages that one [`Command`] names.
pub const BATCH_PAGES: usize = 256;
/// The most threads that an evictor has. Each takes commands on a channel of its own.
pub const THREADS: usize = 3;
/// Each evictor thread has this many staging buffers, each for one batch. It fills one while the pager reads another.
pub const BUFFERS: usize = 2;
/// How its launcher is cloned: with the memory and the descriptors, and the parent waits for its exit.
pub const LAUNCHER_FLAGS: u64 = 0x4500;
/// How an evictor clones a thread: with its memory, descriptors and signals.
pub const THREAD_FLAGS: u64 = 0x1_0D00;

/// The bits of a robust mutex's lock word that have its owner's id.
pub const OWNER: u32 = 0x3FFF_FFFF;

/// Offsets within the area that the pager maps into each address space.
pub mod area {
    use super::{BATCH_PAGES, BUFFERS, PAGE, THREADS};

    /// The end of the code, which comes first.
    pub const CODE_END: u64 = 2 * PAGE;
    /// The top of the stack that a thread of the program uses while it runs the stub.
    pub const INJECTED_STACK: u64 = CODE_END + PAGE / 2;
    /// The top of a separate stack for starting the evictor, during which another thread may be running the stub too.
    pub const STARTER_STACK: u64 = CODE_END + PAGE / 4;
    /// The top of the stack of the short-lived process that starts the evictor.
    pub const LAUNCHER_STACK: u64 = CODE_END + PAGE;
    /// The size of the stack of each of the evictor's threads.
    pub const STACK_BYTES: u64 = 3 * PAGE;
    /// The top of the first evictor thread's stack. The other threads' stacks follow it.
    pub const EVICTOR_STACK: u64 = LAUNCHER_STACK + STACK_BYTES;
    /// Room for the tracer's copy of the longest seccomp filter, with its header.
    pub const FILTER: u64 = LAUNCHER_STACK + THREADS as u64 * STACK_BYTES;
    /// Like [`SENTINEL`], for the userfaultfd of shared memory.
    pub const SHARED_SENTINEL: u64 = FILTER + 9 * PAGE;
    /// A page that is always registered, so that every fork is reported. Its contents mean nothing.
    pub const SENTINEL: u64 = SHARED_SENTINEL + PAGE;
    /// The size of a staging buffer, and of the scratch area.
    pub const BUFFER_BYTES: u64 = BATCH_PAGES as u64 * PAGE;
    /// The staging buffers, where evicted pages wait for the pager to read them.
    pub const STAGING: u64 = SENTINEL + PAGE;
    /// The scratch area. Pages from read-only mappings are remapped here and made writable, before they are moved to a
    /// staging buffer.
    ///
    /// A failed `mremap` may leave a hole anywhere in it. So it is mapped as a stack, and the kernel keeps the program's
    /// mappings out of a hole that is just below one.
    pub const SCRATCH: u64 = STAGING + (THREADS * BUFFERS) as u64 * BUFFER_BYTES;
    /// A last page of that stack, which lies above every hole.
    pub const GUARD: u64 = SCRATCH + BUFFER_BYTES;
    /// The size of the area.
    pub const BYTES: u64 = GUARD + PAGE;
}

/// The system call with which the stub traps to the tracer: `mremap`, with flags that make it fail. The pager's filter
/// always traces it. A container's filter allows it, which would not be true of a made-up number.
pub const TRAP_CALL: u32 = 25;
/// A magic value that makes the pager's filter pass a call without a stop. It goes in the sixth argument, or in place
/// of the descriptor of an anonymous `mmap`.
pub const UNTRACED: u32 = 0xFA7E_57AB;

/// The stub's jobs. The job is the stub's first argument, and the address of its area is the second.
pub mod job {
    /// Create this address space's userfaultfd, and map the keep-alive ring.
    pub const ATTACH: u64 = 0;
    /// Start this address space's evictor.
    pub const START_EVICTOR: u64 = 1;
    /// Enable the io_uring whose descriptor is the third argument.
    pub const ENABLE_RING: u64 = 2;
    /// Receive a descriptor, and have it mapped. If the third argument is not zero, first make a userfaultfd for shared memory.
    pub const MAP_SHARED: u64 = 3;
    /// Find the page at which a discard has failed, by giving advice on parts of its range. The next three arguments are
    /// its first page, its end and an advice that fails at the same page.
    pub const FIND_REFUSAL: u64 = 4;
    /// Install a seccomp filter for every thread of the process. The third argument is its `sock_fprog`.
    pub const INSTALL_FILTER: u64 = 5;
    /// Put anonymous memory in the place of a new mapping. The next three arguments are its address, its length, and its
    /// protection with its flags in the upper half.
    pub const MAP_ANONYMOUS: u64 = 6;
    /// Remove a new mapping. The next two arguments are its address and its length.
    pub const UNMAP: u64 = 7;
    /// Put an anonymous copy in the place of a read-only mapping. The next two arguments are its address and its length. The
    /// result is zero if nothing has changed, and an error means that the mapping may be gone.
    pub const COPY: u64 = 8;
}

/// Why the stub traps: the call's first argument.
pub mod trap {
    /// The second argument is a socket for the pager to take. While attaching, the third is the keep-alive ring.
    pub const CHANNEL: u64 = 0;
    /// The job is over. The second argument is zero or an error number, and the third is its result.
    pub const DONE: u64 = 1;
    /// The second argument is a descriptor. The tracer turns this call into an `mmap` of that.
    pub const MAP: u64 = 2;
    /// A flag that is added to the error number of [`DONE`] if creating the io_uring failed.
    pub const FROM_IO_URING: u64 = 1 << 32;
    /// A flag that is added to the result of [`super::job::FIND_REFUSAL`] if the discard may have gone further.
    pub const UNSURE: u64 = 1 << 63;
}

/// How the evictor treats the pages of a [`Command`].
pub mod action {
    /// Move the pages from readable and writable mappings into the staging buffer.
    pub const MOVE: u32 = 0;
    /// Like [`MOVE`], for mappings that are also executable.
    pub const MOVE_EXECUTABLE: u32 = 1;
    /// Move one run of pages from a read-only mapping.
    pub const REMAP: u32 = 2;
    /// Leave the pages in place, but break their copy-on-write sharing.
    pub const UNSHARE: u32 = 3;
    /// Only empty the staging buffer, which every command that uses one does first. This command has no answer.
    pub const EMPTY: u32 = 4;
    /// Start a thread, and send one byte with its channel. The command gives the thread's stack in place of a staging
    /// buffer. The first outcome is `TAKEN` if the thread is running.
    pub const ADD_THREAD: u32 = 5;
    /// Unmap the pages that a [`REMAP`] has left in the scratch area.
    pub const CLEAR_SCRATCH: u32 = 6;
    /// Receive `/dev/userfaultfd`, and send one byte with a userfaultfd made from it.
    pub const MAKE_USERFAULTFD: u32 = 7;
    /// Receive a file, and map it. The command has the first four arguments of `mmap` in place of pages, and the first
    /// eight outcomes are the call's result.
    pub const MAP: u32 = 8;
    /// Release a shared robust mutex for its dead owner. The command has the lock word's address and the owner's id in
    /// place of pages.
    pub const RELEASE_MUTEX: u32 = 9;
    /// Like [`MOVE`], for mappings that are not readable.
    pub const MOVE_WRITE_ONLY: u32 = 10;
}

/// What happened to a page. The evictor answers with [`BATCH_PAGES`] of these bytes, and puts each page that it took at
/// the same index in the staging buffer.
pub mod outcome {
    /// The page was removed.
    pub const TAKEN: u8 = 0;
    /// The page was not present.
    pub const ABSENT: u8 = 1;
    /// The page is pinned for I/O, locked, or shared copy-on-write.
    pub const BUSY: u8 = 2;
    /// The page's mapping is locked, or its permissions do not suit the action.
    pub const REFUSED: u8 = 3;
    /// A file mapping had replaced the page's mapping. Its pages are in the scratch area, for the pager to check.
    pub const FOREIGN: u8 = 4;
}

/// The error of [`job::START_EVICTOR`] if the launcher has been told of a failed write in the program's place.
pub const TOOK_ERROR: u64 = 255;

/// The evictor's exit code when it has taken pages that it can neither hand over nor put back.
pub const STRANDED: u8 = 1;

/// A command to the evictor. The first word has the action in its low half and the number of pages in its high half.
/// The address of a staging buffer follows, and then the address of each page.
pub type Command = [u64; 2 + BATCH_PAGES];
