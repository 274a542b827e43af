//! Socket I/O through io_uring: receives that stay posted, and all of a turn's sends in one call.

use io_uring::{IoUring, cqueue, opcode, squeue, types};
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

const BUFFER_BYTES: usize = 128 << 10;
const BUFFERS: u16 = 32;
const IGNORED: u64 = u64::MAX;
const SEND: u64 = 1 << 62;

/// One thread's ring.
pub struct Uring {
    ring: IoUring,
    /// Never freed, since the kernel may write there until the ring has gone.
    buffers: *mut u8,
    done: VecDeque<Done>,
}

/// The outcome of a posted operation.
pub struct Done {
    /// As posted.
    pub token: u64,
    /// A count of bytes, or a negated error number.
    pub result: i32,
    /// The operation stays posted.
    pub more: bool,
    buffer: Option<u16>,
}

// SAFETY: the buffers belong to the ring. The kernel refuses it to any thread but the one that made it.
unsafe impl Send for Uring {}

impl Uring {
    /// A ring for the calling thread.
    pub fn new() -> io::Result<Self> {
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_taskrun_flag().build(1024)?;
        let buffers = vec![0_u8; (usize::from(BUFFERS) + 1) * BUFFER_BYTES].leak().as_mut_ptr();
        let mut uring = Self { ring, buffers: buffers.wrapping_add(buffers.align_offset(4096)), done: VecDeque::new() };
        (0..BUFFERS).for_each(|buffer| uring.provide(buffer));
        Ok(uring)
    }

    fn push(&mut self, entry: &squeue::Entry) {
        // SAFETY: an entry names our own buffers, or bytes that `send_all` borrows until the send has ended.
        while unsafe { self.ring.submission().push(entry) }.is_err() {
            let _ = self.ring.submit();
        }
    }

    fn at(&self, buffer: u16) -> *mut u8 {
        self.buffers.wrapping_add(usize::from(buffer) * BUFFER_BYTES)
    }

    fn provide(&mut self, buffer: u16) {
        let entry = opcode::ProvideBuffers::new(self.at(buffer), 128 << 10, 1, 0, buffer).build();
        self.push(&entry.user_data(IGNORED).flags(squeue::Flags::SKIP_SUCCESS));
    }

    /// Reports once that `fd` is readable.
    pub fn poll(&mut self, fd: BorrowedFd<'_>, token: u64) {
        self.push(&opcode::PollAdd::new(types::Fd(fd.as_raw_fd()), 1).build().user_data(token));
    }

    /// Reports all that arrives on `socket`.
    pub fn receive(&mut self, socket: BorrowedFd<'_>, token: u64) {
        self.push(&opcode::RecvMulti::new(types::Fd(socket.as_raw_fd()), 0).build().user_data(token));
    }

    /// Ends what was posted with `token`.
    pub fn cancel(&mut self, token: u64) {
        self.push(&opcode::AsyncCancel::new(token).build().user_data(IGNORED));
        let _ = self.ring.submit();
    }

    /// Sends without blocking, and returns each send's count or negated error number.
    pub fn send_all(&mut self, sends: &[(BorrowedFd<'_>, &[u8])]) -> Vec<i32> {
        for (index, (socket, bytes)) in (0..).zip(sends) {
            let length = bytes.len().try_into().unwrap_or(u32::MAX);
            let send = opcode::Send::new(types::Fd(socket.as_raw_fd()), bytes.as_ptr(), length);
            self.push(&send.flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL).build().user_data(SEND | index));
        }
        let (mut results, mut left) = (vec![0; sends.len()], sends.len());
        while left > 0 {
            let _ = self.ring.submit_and_wait(left);
            self.reap();
            self.done.retain(|done| {
                let send = done.token >> 62 == 1;
                if send {
                    results[(done.token & 0xffff_ffff) as usize] = done.result;
                    left -= 1;
                }
                !send
            });
        }
        results
    }

    fn reap(&mut self) {
        self.done.extend(self.ring.completion().filter(|entry| entry.user_data() != IGNORED).map(|entry| Done {
            token: entry.user_data(),
            result: entry.result(),
            more: cqueue::more(entry.flags()),
            buffer: cqueue::buffer_select(entry.flags()),
        }));
    }

    /// Waits for an outcome, and says whether there is one. With no time to wait and no work, it makes no system call.
    pub fn wait(&mut self, timeout: Option<Duration>) -> bool {
        let queue = self.ring.submission();
        let (pending, queued) =
            (queue.taskrun() || !queue.is_empty(), u32::try_from(queue.len()).expect("it is short"));
        drop(queue);
        if self.done.is_empty() && (pending || timeout != Some(Duration::ZERO)) {
            let limit = types::Timespec::from(timeout.unwrap_or(Duration::from_secs(3600)));
            let _ = match timeout {
                // SAFETY: the call has no argument to read.
                Some(Duration::ZERO) => unsafe { self.ring.submitter().enter::<()>(queued, 0, 1, None) },
                _ => self.ring.submitter().submit_with_args(1, &types::SubmitArgs::new().timespec(&limit)),
            };
            self.reap();
        }
        !self.done.is_empty()
    }

    /// Takes the outcomes so far. Give each to [`Uring::release`].
    pub fn take(&mut self) -> VecDeque<Done> {
        std::mem::take(&mut self.done)
    }

    /// Gives a buffer back to the kernel.
    pub fn release(&mut self, done: Done) {
        done.buffer.into_iter().for_each(|buffer| self.provide(buffer));
    }

    /// Where received bytes can be read while the ring is in use.
    pub fn buffers(&self) -> Buffers {
        Buffers(self.buffers)
    }
}

/// See [`Uring::buffers`].
pub struct Buffers(*mut u8);

impl Buffers {
    /// What a receive of this ring brought.
    pub fn bytes<'a>(&self, done: &'a Done) -> &'a [u8] {
        let (Some(buffer), Ok(count)) = (done.buffer, done.result.try_into()) else { return &[] };
        // SAFETY: the kernel has filled this much, and leaves the buffer alone until `done` is released.
        unsafe { std::slice::from_raw_parts(self.0.add(usize::from(buffer) * BUFFER_BYTES), count) }
    }
}
