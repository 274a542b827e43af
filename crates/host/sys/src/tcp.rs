//! Options of TCP and of its interfaces that no library wraps yet.

use std::mem::offset_of;
use std::net::IpAddr;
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

/// Has the interface with this `address` keep its neighbours' addresses while it has no carrier. Linux would otherwise ask for them
/// during the cut, and send nothing until it asks again a second later. It takes root.
pub fn keep_neighbours(address: IpAddr) -> std::io::Result<()> {
    let (family, setting) = if address.is_ipv4() { ("ipv4", "arp") } else { ("ipv6", "ndisc") };
    let has_it = |it: &nix::sys::socket::SockaddrStorage| {
        it.as_sockaddr_in().is_some_and(|it| it.ip() == address)
            || it.as_sockaddr_in6().is_some_and(|it| it.ip() == address)
    };
    for interface in nix::ifaddrs::getifaddrs()?.filter(|it| it.address.as_ref().is_some_and(has_it)) {
        // An alias has its interface's name, a colon and a label.
        let name = interface.interface_name.split(':').next().unwrap_or_default();
        std::fs::write(format!("/proc/sys/net/{family}/conf/{name}/{setting}_evict_nocarrier"), "0")?;
    }
    Ok(())
}

/// How long ago the peer's last segment arrived, with data or without.
pub fn silence(socket: impl AsFd) -> std::io::Result<Duration> {
    silences(socket).map(|[data, ack]| data.min(ack))
}

/// Whether data has arrived within this time, or a backlog of over `bytes` is being acknowledged. A peer that does not read
/// soon has no room, and then counts as not acknowledging.
pub fn is_carrying(socket: impl AsFd + Copy, within: Duration, bytes: usize) -> std::io::Result<bool> {
    let ([data, ack], Flow { is_waiting, has_backed_off, .. }) = (silences(socket)?, flow(socket));
    Ok(data <= within || ack <= within && is_waiting && !has_backed_off && unacknowledged(socket)? as usize > bytes)
}

/// How long ago the peer's last data arrived, and its last acknowledgement.
fn silences(socket: impl AsFd) -> std::io::Result<[Duration; 2]> {
    const DATA: usize = offset_of!(libc::tcp_info, tcpi_last_data_recv) / size_of::<u32>();
    const ACK: usize = offset_of!(libc::tcp_info, tcpi_last_ack_recv) / size_of::<u32>();
    let info: [u32; ACK + 1] = socket_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO)?;
    Ok([DATA, ACK].map(|word| Duration::from_millis(info[word].into())))
}

/// How many of the bytes that were sent the peer has yet to acknowledge.
pub fn unacknowledged(socket: impl AsFd) -> std::io::Result<u32> {
    let mut bytes = 0_u32;
    // SAFETY: this request writes one integer.
    let result = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    crate::raw::check(result).map(|_| bytes)
}

/// What the kernel knows of the progress of a connection's output.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    /// Whether the peer has yet to answer the first packet.
    pub is_connecting: bool,
    /// Whether output waits for the network. Output for which the peer has no room does not.
    pub is_waiting: bool,
    /// Whether a timeout has passed since the last acknowledgement, and whether anything was ever lost or overtaken.
    pub has_backed_off: bool,
    /// See `has_backed_off`.
    pub has_lost: bool,
    /// The number of segments that are known to have arrived.
    pub delivered: u32,
    /// The smoothed round trip, and the shortest one.
    pub round_trip: Duration,
    /// See `round_trip`.
    pub least_round_trip: Duration,
}

/// The state of a TCP connection. Any other socket has nothing waiting.
pub fn flow(socket: impl AsFd) -> Flow {
    // The words of `tcp_info`, of which `libc` has only the older ones.
    const MSS: usize = 4;
    const UNACKED: usize = 6;
    const RTT: usize = 17;
    const TOTAL_RETRANS: usize = 25;
    const NOTSENT_BYTES: usize = 36;
    const MIN_RTT: usize = 37;
    const DELIVERED: usize = 48;
    const RCV_OOOPACK: usize = 56;
    const SND_WND: usize = 57;
    const SYN_SENT: u8 = 2;
    let Ok(info) = socket_option::<{ SND_WND + 1 }>(socket, libc::IPPROTO_TCP, libc::TCP_INFO) else {
        return Flow::default();
    };
    let ([state, _, retransmits, probes], [backoff, ..]) = (info[0].to_ne_bytes(), info[1].to_ne_bytes());
    // What this host's own firewall or queue has dropped counts as not sent.
    let is_held_here = info[NOTSENT_BYTES] > 0 && info[SND_WND] >= info[MSS];
    Flow {
        is_connecting: state == SYN_SENT,
        is_waiting: state == SYN_SENT || info[UNACKED] > 0 || is_held_here,
        has_backed_off: retransmits > 0 || probes > 0 || backoff > 0,
        has_lost: info[TOTAL_RETRANS] > 0 || info[RCV_OOOPACK] > 0,
        delivered: info[DELIVERED],
        round_trip: Duration::from_micros(info[RTT].into()),
        least_round_trip: Duration::from_micros(info[MIN_RTT].into()),
    }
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
