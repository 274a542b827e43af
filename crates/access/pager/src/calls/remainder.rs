//! Computes the *remainder* of an interrupted blocking call: another system call that does what is left, and that needs
//! only different registers.
//!
//! If the rest cannot be requested safely, there is no remainder. The call then returns early, as it would after
//! SIGSTOP and SIGCONT.
#![allow(non_upper_case_globals, reason = "libc names the calls so")]

use std::time::Duration;

use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;
use libc::*;

use super::confinement::Confinement;
use super::descriptor::{Awaited, Descriptor, Readiness, Socket, has_bytes, plain_bytes, take_error};
use super::outcome::Unhandled;
use super::registers::has;

pub const INTERRUPTED: i64 = -4;
pub const RESTART_AS_HANDLER_SAYS: i64 = -512;
pub const RESTART_UNLESS_HANDLED: i64 = -514;
/// The most bytes that the kernel moves in one call.
const TRANSFER_MAX: u64 = 0x7FFF_F000;
const VECTOR_MAX: u64 = 1024;

// The sizes of `iovec`, `mmsghdr` and `io_event`, and offsets in `mmsghdr`.
const SEGMENT_BYTES: u64 = 16;
const MESSAGE_BYTES: u64 = 64;
const EVENT_BYTES: u64 = 32;
const MESSAGE_VECTOR: u64 = 16;
const MESSAGE_SEGMENTS: u64 = 24;
const MESSAGE_CONTROL: u64 = 32;
const MESSAGE_CONTROL_BYTES: u64 = 40;
const MESSAGE_LENGTH: u64 = 56;
/// How much of the stack below its pointer a thread may be using.
const RED_ZONE: u64 = 128;

/// The flags of `preadv2` and `pwritev2` that mean nothing to a pipe, a socket or a terminal.
const STORAGE_FLAGS: i32 = RWF_HIPRI | RWF_DSYNC | RWF_SYNC | RWF_APPEND | RWF_NOAPPEND;

const RING_GETEVENTS: i32 = 1;
const RING_EXT_ARG: i32 = 1 << 3;
/// With either of these flags the timeout is absolute, or is in memory that belongs to the ring.
const RING_OTHER_TIMEOUT: i32 = 1 << 5 | 1 << 6;
const SYS_io_pgetevents: i64 = 333;

pub struct Remainder {
    pub call: Registers,
    pub merge: Merge,
    pub timeout: Option<Timeout>,
}

/// How a remainder's result is combined with the result so far.
#[derive(Clone, Copy)]
pub enum Merge {
    Replace,
    Discard,
    Add,
    /// Like `Add`, but if the remainder takes its connection's error after all, that becomes the result.
    AddOrFail,
    /// The result is added to the 32-bit count at this address.
    AddAt(u64),
}

#[derive(Clone, Copy)]
pub struct Timeout {
    pub length: Duration,
    pub kind: Expiry,
}

#[derive(Clone, Copy)]
pub enum Expiry {
    /// The timeout covers the whole call. If the call has done nothing by then, it fails with this error, or returns
    /// zero if that is zero.
    Total(i32),
    /// Like `Total`, but the timeout restarts whenever the call makes progress.
    Idle(i32),
    /// The kernel has written the remaining time to `address`, as seconds followed by a count of `unit` nanoseconds.
    Stored { address: u64, unit: u32 },
}

/// The position reached in an `iovec` array. Keeping it between remainders makes finishing a long array take linear
/// time.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    message: u64,
    index: u64,
    bytes: u64,
}

/// Where a call's bytes are.
#[derive(Clone, Copy)]
enum Buffers {
    /// An address and a length.
    One(u64, u64),
    /// The address and the number of some `iovec`s.
    Vector(u64, u64),
    /// The address of a `msghdr`.
    Message(u64),
}

/// An interrupted call.
pub struct InterruptedCall<'a> {
    pub id: Tid,
    /// The call's arguments, and its result so far.
    pub registers: Registers,
    pub cursor: Cursor,
    pub confinement: &'a Confinement,
    pub read: &'a mut dyn FnMut(u64) -> Result<Option<u64>, Unhandled>,
}

/// Why no remainder was produced: `None` if none is needed or possible, or `Some` if computing it has to wait for a
/// page.
pub type Nothing = Option<Unhandled>;

pub fn is_interruption(result: i64) -> bool {
    [INTERRUPTED, RESTART_AS_HANDLER_SAYS, RESTART_UNLESS_HANDLED].contains(&result)
}

/// Whether a result is an error that a connection reports only once.
pub fn is_connection_error(result: i64) -> bool {
    [ECONNRESET, ECONNABORTED, ETIMEDOUT, EHOSTUNREACH, ENETUNREACH].map(|error| -i64::from(error)).contains(&result)
}

fn require(holds: bool) -> Result<(), Nothing> {
    holds.then_some(()).ok_or(None)
}

/// An argument of type `int` or `unsigned`, whose register may have anything in its upper half.
fn low(register: u64) -> u64 {
    register & u64::from(u32::MAX)
}

fn bits(flags: i32) -> u64 {
    flags.cast_unsigned().into()
}

/// A `sendto` or `recvfrom` with no address.
fn with_flags(call: Registers, number: i64, flags: u64) -> Registers {
    Registers { orig_rax: number.cast_unsigned(), r10: flags, r8: 0, r9: 0, ..call }
}

fn total(length: Option<Duration>, error: i32) -> Option<Timeout> {
    length.map(|length| Timeout { length, kind: Expiry::Total(error) })
}

fn idle(length: Option<Duration>, error: i32) -> Option<Timeout> {
    length.map(|length| Timeout { length, kind: Expiry::Idle(error) })
}

/// A `recvmmsg` that has received nothing, for its first message alone.
pub fn first_message(call: Registers, socket: Socket) -> Remainder {
    let rdx = if has(call.r10, MSG_WAITFORONE) { call.rdx } else { low(call.rdx).min(1) };
    Remainder { call: Registers { rdx, ..call }, merge: Merge::Replace, timeout: idle(socket.receive_timeout, EAGAIN) }
}

impl InterruptedCall<'_> {
    /// The remainder. If it only waits, this also returns what for.
    pub fn remainder(&mut self) -> Result<(Remainder, Option<Awaited>), Nothing> {
        let result = self.registers.rax.cast_signed();
        let remainder = match self.number() {
            SYS_io_uring_enter if result >= 0 || is_interruption(result) => self.ring_wait(),
            _ if result > 0 => self.rest(),
            _ if is_interruption(result) => self.whole(),
            _ => Err(None),
        }?;
        let (mut remainder, awaited) = self.spare_error(remainder)?;
        if !self.allows(&remainder.call) {
            remainder.call = self.as_vectored(remainder.call)?;
            require(self.allows(&remainder.call))?;
        }
        Ok((remainder, awaited))
    }

    /// The vectored form of a plain call. Its vector goes on the stack, where a signal's frame would.
    fn as_vectored(&mut self, call: Registers) -> Result<Registers, Nothing> {
        let segment = call.rsp.wrapping_sub(RED_ZONE + SEGMENT_BYTES + MESSAGE_BYTES) & !7;
        let (number, rsi, rdx) = match call.orig_rax.cast_signed() {
            SYS_write => (SYS_writev, segment, 1),
            SYS_read => (SYS_readv, segment, 1),
            SYS_sendto => (SYS_sendmsg, segment + SEGMENT_BYTES, call.r10),
            SYS_recvfrom => (SYS_recvmsg, segment + SEGMENT_BYTES, call.r10),
            _ => return Err(None),
        };
        // An `iovec`, and then a `msghdr`.
        for (address, word) in (segment..).step_by(8).zip([call.rsi, call.rdx, 0, 0, segment, 1, 0, 0, 0]) {
            self.word(address)?;
            self.id.swap_word(address, word).map_err(|_| None)?;
        }
        Ok(Registers { orig_rax: number.cast_unsigned(), rsi, rdx, ..call })
    }

    /// Removes the error that a `recvmmsg` leaves on its socket if it is interrupted after its first message.
    pub fn clear_interruption(&self) {
        let call = self.registers;
        let is_short = self.number() == SYS_recvmmsg && (1..low(call.rdx)).contains(&call.rax);
        if is_short && !has(call.r10, MSG_DONTWAIT | MSG_WAITFORONE) && self.socket(call.rdi).is_some() {
            take_error(self.id, call.rdi);
        }
    }

    /// Whether the call is a send that has moved some of its bytes, but not all.
    pub fn has_more_to_send(&mut self) -> Result<bool, Nothing> {
        let call = self.registers;
        let buffers = match self.number() {
            SYS_write | SYS_sendto => Buffers::One(call.rsi, call.rdx),
            SYS_writev | SYS_pwritev2 => Buffers::Vector(call.rsi, low(call.rdx)),
            SYS_sendmsg => Buffers::Message(call.rsi),
            _ => return Ok(false),
        };
        Ok(call.rax.cast_signed() > 0 && self.locate(buffers, call.rax)?.is_some())
    }

    /// The program's seccomp filter might kill it for a call that it never makes itself.
    fn allows(&self, call: &Registers) -> bool {
        self.confinement.allows_instead(call, &self.registers)
    }

    /// Keeps a remainder from taking its connection's error.
    ///
    /// A call that has moved bytes leaves that error for the next call, but one that has moved none returns and clears
    /// it. So the remainder is issued only when it can move a byte at once. Until then the thread sleeps in `pause`. On
    /// a Unix socket the original call would have cleared the error too.
    fn spare_error(&mut self, remainder: Remainder) -> Result<(Remainder, Option<Awaited>), Nothing> {
        let (call, number) = (remainder.call, remainder.call.orig_rax.cast_signed());
        let adds = matches!(remainder.merge, Merge::Add | Merge::AddAt(_));
        let pause = Registers { orig_rax: SYS_pause.cast_unsigned(), ..call };
        let waiting = Remainder { call: pause, merge: Merge::Discard, timeout: remainder.timeout };
        let (fd, sends) = match number {
            SYS_recvmmsg if adds => {
                return match Readiness::of_message(self.id, call.rdi) {
                    Some(Readiness::Ended) => Err(None),
                    Some(Readiness::Blocked(awaited)) if self.allows(&pause) => Ok((waiting, Some(awaited))),
                    _ => Ok((remainder, None)),
                };
            }
            SYS_read | SYS_recvfrom if adds => (call.rdi, false),
            SYS_write | SYS_writev | SYS_sendto | SYS_sendfile if adds => (call.rdi, true),
            SYS_splice if adds => (call.rdx, true),
            _ => return Ok((remainder, None)),
        };
        let Some(socket) = self.socket(fd).filter(|socket| socket.is_stream) else { return Ok((remainder, None)) };
        // The source of a `sendfile` or `splice` may have run out, and then it would not block.
        let has_source = match number {
            SYS_sendfile => has_bytes(self.id, call.rsi, (call.rdx != 0).then(|| self.word(call.rdx)).transpose()?),
            SYS_splice => has_bytes(self.id, call.rdi, None),
            _ => Some(true),
        };
        match Readiness::of(self.id, fd, sends) {
            // A send that moves nothing would also raise SIGPIPE.
            Some(Readiness::Ended) if sends || !socket.is_unix => Err(None),
            _ if socket.is_unix => Ok((remainder, None)),
            Some(Readiness::Blocked(awaited)) if has_source == Some(true) && self.allows(&pause) => {
                Ok((waiting, Some(awaited)))
            }
            _ if matches!(remainder.merge, Merge::Add) => {
                Ok((Remainder { merge: Merge::AddOrFail, ..remainder }, None))
            }
            _ => Ok((remainder, None)),
        }
    }

    fn number(&self) -> i64 {
        self.registers.orig_rax.cast_signed()
    }

    fn word(&mut self, address: u64) -> Result<u64, Nothing> {
        (self.read)(address)?.ok_or(None)
    }

    /// Reads a `timespec` or a `timeval`. A null pointer means no limit.
    fn time(&mut self, address: u64, unit: u32) -> Result<Option<Duration>, Nothing> {
        if address == 0 {
            return Ok(None);
        }
        let fraction = Duration::from_nanos(self.word(address.wrapping_add(8))?.saturating_mul(unit.into()));
        Ok(Duration::from_secs(self.word(address)?).checked_add(fraction))
    }

    fn stored(&mut self, address: u64, unit: u32) -> Result<Option<Timeout>, Nothing> {
        Ok(self.time(address, unit)?.map(|length| Timeout { length, kind: Expiry::Stored { address, unit } }))
    }

    fn socket(&self, fd: u64) -> Option<Socket> {
        if let Descriptor::Socket(socket) = Descriptor::of(self.id, fd) { Some(socket) } else { None }
    }

    /// The remainder of a call that has done nothing yet: the same call again, with its timeout.
    fn whole(&mut self) -> Result<Remainder, Nothing> {
        let call = self.registers;
        let has_failed = call.rax.cast_signed() == INTERRUPTED;
        let timeout = match self.number() {
            // These fail with `EINTR` only if the kernel could not store the time left, as in a constant.
            SYS_ppoll if has_failed => total(self.time(call.rdx, 1)?, 0),
            SYS_select | SYS_pselect6 if has_failed => None,
            SYS_select => self.stored(call.r8, 1000)?,
            SYS_pselect6 => self.stored(call.r8, 1)?,
            SYS_ppoll => self.stored(call.rdx, 1)?,
            SYS_epoll_wait | SYS_epoll_pwait => {
                total(i32::try_from(low(call.r10)).is_ok().then(|| Duration::from_millis(low(call.r10))), 0)
            }
            SYS_epoll_pwait2 => total(self.time(call.r10, 1)?, 0),
            SYS_io_getevents | SYS_io_pgetevents => total(self.time(call.r8, 1)?, 0),
            SYS_rt_sigtimedwait => total(self.time(call.rdx, 1)?, EAGAIN),
            SYS_semtimedop => total(self.time(call.r10, 1)?, EAGAIN),
            SYS_semop => None,
            SYS_read | SYS_readv | SYS_preadv2 => match Descriptor::of(self.id, call.rdi) {
                Descriptor::Socket(socket) => total(socket.receive_timeout, EAGAIN),
                Descriptor::Terminal { least: 0, timeout } => total(timeout, 0),
                _ => return Err(None),
            },
            // Without a timeout, the kernel restarts a call on a socket by itself.
            _ if call.rax.cast_signed() == RESTART_AS_HANDLER_SAYS => return Err(None),
            SYS_recvfrom | SYS_recvmsg | SYS_accept | SYS_accept4 => {
                total(self.socket(call.rdi).ok_or(None)?.receive_timeout, EAGAIN)
            }
            SYS_recvmmsg => return Ok(first_message(call, self.socket(call.rdi).ok_or(None)?)),
            SYS_write | SYS_writev | SYS_pwritev2 | SYS_sendto | SYS_sendmsg | SYS_sendmmsg | SYS_sendfile => {
                self.send_timeout(self.socket(call.rdi).ok_or(None)?)
            }
            SYS_splice => match self.socket(call.rdx) {
                Some(socket) => self.send_timeout(socket),
                None => total(self.socket(call.rdi).ok_or(None)?.receive_timeout, EAGAIN),
            },
            SYS_connect => {
                let socket = self.socket(call.rdi).ok_or(None)?;
                total(socket.send_timeout, if socket.is_unix { EAGAIN } else { EINPROGRESS })
            }
            _ => return Err(None),
        };
        require(timeout.is_some() || has_failed)?;
        Ok(Remainder { call, merge: Merge::Replace, timeout })
    }

    fn send_timeout(&self, socket: Socket) -> Option<Timeout> {
        let is_one_send = !socket.is_unix && !matches!(self.number(), SYS_sendmmsg | SYS_sendfile | SYS_splice);
        if is_one_send { total(socket.send_timeout, EAGAIN) } else { idle(socket.send_timeout, EAGAIN) }
    }

    /// The remainder of `io_uring_enter`. An interrupted wait for completions returns the number of submissions, just
    /// as a finished one does.
    fn ring_wait(&mut self) -> Result<Remainder, Nothing> {
        let call = self.registers;
        let has_submitted_all = call.rax.cast_signed() < 0 || call.rax == low(call.rsi);
        require(has(call.r10, RING_GETEVENTS) && low(call.rdx) > 0 && has_submitted_all)?;
        let is_timed = has(call.r10, RING_EXT_ARG) && !has(call.r10, RING_OTHER_TIMEOUT) && call.r8 != 0;
        let time = if is_timed { self.word(call.r8.wrapping_add(16))? } else { 0 };
        let timeout = total(self.time(time, 1)?, ETIME);
        Ok(if call.rax.cast_signed() > 0 {
            Remainder { call: Registers { rsi: 0, ..call }, merge: Merge::Discard, timeout }
        } else {
            Remainder { call, merge: Merge::Replace, timeout }
        })
    }

    /// The remainder of a call that has done part of its work.
    fn rest(&mut self) -> Result<Remainder, Nothing> {
        let (call, done) = (self.registers, self.registers.rax);
        let left = |whole: u64| whole.min(TRANSFER_MAX).checked_sub(done).filter(|left| *left > 0).ok_or(None);
        let adding = |call, timeout| Remainder { call, merge: Merge::Add, timeout };
        let (buffer, vector) = (Buffers::One(call.rsi, call.rdx), Buffers::Vector(call.rsi, low(call.rdx)));
        match self.number() {
            SYS_getrandom => Ok(adding(Registers { rdi: call.rdi + done, rsi: left(call.rsi)?, ..call }, None)),
            SYS_read | SYS_pread64 => self.receive(buffer, done, None),
            SYS_readv | SYS_preadv => self.receive(vector, done, None),
            SYS_preadv2 if low(call.r9) & !bits(STORAGE_FLAGS) == 0 => self.receive(vector, done, None),
            SYS_recvfrom => self.receive(buffer, done, Some(call.r10)),
            SYS_recvmsg => self.receive(Buffers::Message(call.rsi), done, Some(call.rdx)),
            SYS_write => self.send(buffer, done, None),
            SYS_writev => self.send(vector, done, None),
            SYS_pwritev2 if low(call.r9) & !bits(STORAGE_FLAGS) == 0 => self.send(vector, done, None),
            SYS_sendto => self.send(buffer, done, Some(call.r10)),
            SYS_sendmsg => self.send(Buffers::Message(call.rsi), done, Some(call.rdx)),
            SYS_sendmmsg | SYS_recvmmsg => self.messages(),
            SYS_sendfile => Ok(adding(Registers { r10: left(call.r10)?, ..call }, self.sink(call.rdi)?)),
            SYS_copy_file_range => Ok(adding(Registers { r8: left(call.r8)?, ..call }, None)),
            // A splice that has moved some bytes returns when its pipe is empty. `SPLICE_F_NONBLOCK` makes the
            // remainder do the same.
            SYS_splice => {
                let rest = Registers { r8: left(call.r8)?, r9: call.r9 | u64::from(SPLICE_F_NONBLOCK), ..call };
                Ok(adding(rest, self.sink(call.rdx)?))
            }
            SYS_io_getevents | SYS_io_pgetevents => {
                let (rsi, rdx, r10) = (left(call.rsi)?, left(call.rdx)?, call.r10 + done * EVENT_BYTES);
                Ok(adding(Registers { rsi, rdx, r10, ..call }, total(self.time(call.r8, 1)?, 0)))
            }
            _ => Err(None),
        }
    }

    /// The timeout of a splice or `sendfile` to `fd`. A splice to a pipe has no remainder, because it normally returns
    /// when the pipe is full.
    fn sink(&self, fd: u64) -> Result<Option<Timeout>, Nothing> {
        match Descriptor::of(self.id, fd) {
            Descriptor::Socket(socket) if socket.is_stream => Ok(self.send_timeout(socket)),
            Descriptor::File | Descriptor::Terminal { .. } => Ok(None),
            _ => Err(None),
        }
    }

    fn messages(&mut self) -> Result<Remainder, Nothing> {
        let (call, done) = (self.registers, self.registers.rax);
        let (sends, last) = (self.number() == SYS_sendmmsg, call.rsi + (done - 1) * MESSAGE_BYTES);
        let socket = self.socket(call.rdi).ok_or(None)?;
        let wants_one = !sends && has(call.r10, MSG_WAITFORONE);
        require(!has(call.r10, MSG_DONTWAIT))?;
        // On a stream, the last message counts even if only some of its bytes were moved.
        if socket.is_stream && (sends || !(has(call.r10, MSG_PEEK) || (wants_one && done > 1))) {
            let (bytes, message) = (low(self.word(last + MESSAGE_LENGTH)?), Buffers::Message(last));
            let flags = Some(call.r10 & !bits(MSG_WAITFORONE));
            let is_short = (sends || has(call.r10, MSG_WAITALL)) && self.locate(message, bytes)?.is_some();
            match if sends { self.send(message, bytes, flags) } else { self.receive(message, bytes, flags) } {
                Ok(rest @ Remainder { merge: Merge::Add, .. }) => {
                    return Ok(Remainder { merge: Merge::AddAt(last + MESSAGE_LENGTH), ..rest });
                }
                Err(None) if !is_short => {}
                other => return other,
            }
        }
        let count = if sends { low(call.rdx).min(VECTOR_MAX) } else { low(call.rdx) };
        // The kernel has written `recvmmsg`'s remaining time back to its argument, so zero there means that it timed
        // out.
        require(done < count && !wants_one && (sends || self.time(call.r8, 1)? != Some(Duration::ZERO)))?;
        // Receive one message at a time. Otherwise the kernel would move on to the next message after one that was cut
        // short, and would store each interruption as the socket's error.
        let call = Registers { rsi: last + MESSAGE_BYTES, rdx: if sends { count - done } else { 1 }, ..call };
        let timeout = match idle(if sends { socket.send_timeout } else { socket.receive_timeout }, EAGAIN) {
            None if !sends => self.stored(call.r8, 1)?,
            timeout => timeout,
        };
        Ok(Remainder { call, merge: Merge::Add, timeout })
    }

    /// The remainder of a send that has transferred `done` bytes. `flags` is `None` for the `write` family.
    fn send(&mut self, buffers: Buffers, done: u64, flags: Option<u64>) -> Result<Remainder, Nothing> {
        // `MSG_ZEROCOPY` is excluded because the kernel numbers each such send, and the program would not expect an
        // extra notification.
        require(!has(flags.unwrap_or(0), MSG_DONTWAIT | MSG_OOB | MSG_ZEROCOPY))?;
        let (rsi, rdx) = self.locate(buffers, done)?.ok_or(None)?;
        let timeout = match Descriptor::of(self.id, self.registers.rdi) {
            Descriptor::Socket(socket) if socket.is_stream => {
                // On a Unix socket, any descriptors went with the first byte. In other families control data may apply
                // to every byte, and the remainder cannot carry it.
                if let (Buffers::Message(header), false) = (buffers, socket.is_unix) {
                    require(self.word(header + MESSAGE_CONTROL_BYTES)? == 0)?;
                }
                self.send_timeout(socket)
            }
            Descriptor::Pipe | Descriptor::Terminal { .. } | Descriptor::Generator => None,
            _ => return Err(None),
        };
        let call = Registers { rsi, rdx, ..self.registers };
        let call = match (flags, buffers, self.cursor) {
            (Some(flags), ..) => with_flags(call, SYS_sendto, flags & !bits(MSG_FASTOPEN) | bits(MSG_NOSIGNAL)),
            (_, Buffers::Vector(vector, count), Cursor { index, bytes, .. }) if bytes == done => {
                let (rsi, rdx) = (vector + index * SEGMENT_BYTES, count - index);
                Registers { orig_rax: SYS_writev.cast_unsigned(), rsi, rdx, ..call }
            }
            _ => Registers { orig_rax: SYS_write.cast_unsigned(), ..call },
        };
        Ok(Remainder { call, merge: Merge::Add, timeout })
    }

    /// The remainder of a receive that has transferred `done` bytes. `flags` is `None` for the `read` family.
    fn receive(&mut self, buffers: Buffers, done: u64, flags: Option<u64>) -> Result<Remainder, Nothing> {
        let (fd, given) = (self.registers.rdi, flags.unwrap_or(0) & !bits(MSG_CMSG_CLOEXEC));
        require(!has(given, MSG_DONTWAIT | MSG_OOB | MSG_ERRQUEUE))?;
        let (least, timeout, is_unix) = match Descriptor::of(self.id, fd) {
            Descriptor::Socket(socket) if socket.is_stream => {
                let least = if has(given, MSG_WAITALL) { u64::MAX } else { socket.low_water };
                (least, total(socket.receive_timeout, EAGAIN), socket.is_unix)
            }
            Descriptor::Terminal { least, timeout } => (least, idle(timeout, 0), false),
            Descriptor::Generator => (u64::MAX, None, false),
            _ => return Err(None),
        };
        require(done < least)?;
        let (rsi, bytes) = self.locate(buffers, done)?.ok_or(None)?;
        let call = Registers { rsi, rdx: bytes.min(least - done), ..self.registers };
        // The kernel has overwritten `msg_controllen` with the length that it used, so the remainder cannot use the
        // control buffer.
        let control = match buffers {
            Buffers::Message(header) if self.word(header + MESSAGE_CONTROL)? != 0 => {
                Some(self.word(header + MESSAGE_CONTROL_BYTES)?)
            }
            _ => None,
        };
        let (call, merge) = match (flags, control) {
            (None, _) => (Registers { orig_rax: SYS_read.cast_unsigned(), ..call }, Merge::Add),
            _ if has(given, MSG_PEEK) => require(control.is_none()).map(|()| (self.registers, Merge::Replace))?,
            // Without a control buffer, any descriptors that arrived would be lost. So peek until bytes are ready, and
            // take them only if no control data is attached.
            (_, Some(used)) if is_unix => {
                match require(used == 0).and(plain_bytes(self.id, fd, call.rdx).ok_or(None))? {
                    0 => (with_flags(Registers { rdx: 1, ..call }, SYS_recvfrom, bits(MSG_PEEK)), Merge::Discard),
                    rdx => (with_flags(Registers { rdx, ..call }, SYS_recvfrom, given), Merge::Add),
                }
            }
            _ => (with_flags(call, SYS_recvfrom, given), Merge::Add),
        };
        Ok(Remainder { call, merge, timeout })
    }

    /// The address and length of what is left of the buffer in which byte `done` lies.
    fn locate(&mut self, buffers: Buffers, done: u64) -> Result<Option<(u64, u64)>, Nothing> {
        let rest = |base: u64, bytes: u64, offset: u64| {
            let left = bytes.saturating_sub(offset).min(TRANSFER_MAX.saturating_sub(done));
            (left > 0).then(|| (base.wrapping_add(offset), left))
        };
        let (message, vector, count) = match buffers {
            Buffers::One(base, bytes) => return Ok(rest(base, bytes, done)),
            Buffers::Vector(vector, count) => (0, vector, count),
            Buffers::Message(at) => (at, self.word(at + MESSAGE_VECTOR)?, self.word(at + MESSAGE_SEGMENTS)?),
        };
        if self.cursor.message != message || self.cursor.bytes > done {
            self.cursor = Cursor { message, index: 0, bytes: 0 };
        }
        while self.cursor.index < count.min(VECTOR_MAX) {
            let segment = vector.wrapping_add(self.cursor.index * SEGMENT_BYTES);
            let (bytes, offset) = (self.word(segment.wrapping_add(8))?, done - self.cursor.bytes);
            if offset < bytes {
                return Ok(rest(self.word(segment)?, bytes, offset));
            }
            self.cursor.index += 1;
            self.cursor.bytes += bytes;
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::fixtures::{FIRST, call};

    /// The remainder of a call, in a program whose every word holds 2.
    fn remainder(registers: Registers, confinement: &Confinement) -> Option<Remainder> {
        let (cursor, read) = (Cursor::default(), &mut |_| Ok(Some(2)));
        InterruptedCall { id: FIRST, registers, cursor, confinement, read }.remainder().ok().map(|(found, _)| found)
    }

    #[test]
    fn a_short_call_goes_on_after_its_last_byte_and_a_whole_one_does_not() {
        let random = |done| remainder(call(SYS_getrandom, [0x1000, 100, 0, 0, 0], done), &Confinement::default());
        let Remainder { call, merge, .. } = random(30).unwrap();
        assert!((call.rdi, call.rsi) == (0x1000 + 30, 70) && matches!(merge, Merge::Add));
        assert!(random(100).is_none());
    }

    #[test]
    fn an_interrupted_wait_keeps_its_timeout_and_its_way_of_expiring() {
        let timeout = |call| remainder(call, &Confinement::default()).unwrap().timeout;
        let wait = |millis| timeout(call(SYS_epoll_wait, [3, 0x1000, 1, millis, 0], INTERRUPTED));
        assert!(matches!(wait(250), Some(Timeout { length, kind: Expiry::Total(0) }) if length.as_millis() == 250));
        assert!(wait(u64::MAX).is_none());
        let signal = timeout(call(SYS_rt_sigtimedwait, [0x1000, 0, 0x2000, 8, 0], INTERRUPTED)).unwrap();
        assert!(signal.length == Duration::new(2, 2) && matches!(signal.kind, Expiry::Total(EAGAIN)));
    }
}
