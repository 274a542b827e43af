//! TCP options that no library wraps yet.

use std::mem::offset_of;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// Bounds the wait before a retransmission, which otherwise doubles from 200 ms to two minutes. Linux can do that from 6.15 on.
pub fn bound_back_off(socket: impl AsFd, least: Duration, most: Duration) {
    const TCP_RTO_MAX_MS: i32 = 44;
    const TCP_RTO_MIN_US: i32 = 45;
    for (name, value) in [(TCP_RTO_MIN_US, least.as_micros()), (TCP_RTO_MAX_MS, most.as_millis())] {
        let (fd, value) = (socket.as_fd().as_raw_fd(), i32::try_from(value).unwrap_or(i32::MAX));
        // SAFETY: the call only reads the four bytes of `value`.
        unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, name, (&raw const value).cast(), 4) };
    }
}

/// How long ago the peer's last segment arrived, with data or without.
pub fn silence(socket: impl AsFd) -> std::io::Result<Duration> {
    const DATA: usize = offset_of!(libc::tcp_info, tcpi_last_data_recv) / size_of::<u32>();
    const ACK: usize = offset_of!(libc::tcp_info, tcpi_last_ack_recv) / size_of::<u32>();
    let info: [u32; ACK + 1] = socket_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO)?;
    Ok(Duration::from_millis(info[DATA].min(info[ACK]).into()))
}

/// How many bytes a blocking read of a stream socket waits for.
pub fn receive_low_water(socket: impl AsFd) -> std::io::Result<u32> {
    socket_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT).map(|[bytes]| bytes)
}

/// Whether a blocking send would wait before it has moved any byte.
pub fn is_send_buffer_full(socket: impl AsFd) -> std::io::Result<bool> {
    socket_option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO).map(|[_, _, _, size, _, queued]| queued >= size)
}

fn socket_option<const WORDS: usize>(socket: impl AsFd, level: i32, name: i32) -> std::io::Result<[u32; WORDS]> {
    let (fd, mut words) = (socket.as_fd().as_raw_fd(), [0_u32; WORDS]);
    let mut size = libc::socklen_t::try_from(size_of_val(&words)).map_err(std::io::Error::other)?;
    // SAFETY: the call writes at most `size` bytes to `words`.
    let result = unsafe { libc::getsockopt(fd, level, name, words.as_mut_ptr().cast(), &raw mut size) };
    crate::raw::check(result).map(|_| words)
}

/// Whether the kernel decrypts what this socket receives.
pub fn decrypts(socket: impl AsFd) -> bool {
    // This is a `tls_crypto_info` alone, so no key is copied.
    let (mut cipher, mut length) = (0_u32, 4);
    let socket = socket.as_fd().as_raw_fd();
    // SAFETY: the call stores at most `length` bytes.
    unsafe { libc::getsockopt(socket, libc::SOL_TLS, libc::TLS_RX, (&raw mut cipher).cast(), &raw mut length) == 0 }
}
