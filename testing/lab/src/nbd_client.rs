//! As much of an NBD client as `chaos` and `bench` need. It shares nothing with the server.

use rustix::process::PidfdFlags;
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;

const FIXED_NEWSTYLE_AND_NO_ZEROES: u32 = 3;
const OPTION_EXPORT_NAME: u32 = 1;
const REQUEST_MAGIC: u32 = 0x2560_9513;

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
pub const FLUSH: u16 = 3;
pub const WRITE_ZEROES: u16 = 6;

/// The head of a reply. A read's data follows it, unless the read failed.
pub const REPLY_BYTES: usize = 16;

pub fn take<const BYTES: usize>(connection: &mut UnixStream) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    connection.read_exact(&mut bytes).map(|()| bytes)
}

/// A connection to the export `name`, ready for requests.
pub fn connect(socket: &Path, name: &str) -> io::Result<UnixStream> {
    let mut connection = UnixStream::connect(socket)?;
    take::<18>(&mut connection)?;
    let numbers = [OPTION_EXPORT_NAME, u32::try_from(name.len()).expect("a short name")].map(u32::to_be_bytes);
    let option =
        [&FIXED_NEWSTYLE_AND_NO_ZEROES.to_be_bytes()[..], b"IHAVEOPT", numbers.as_flattened(), name.as_bytes()];
    connection.write_all(&option.concat())?;
    take::<10>(&mut connection).map(|_| connection)
}

/// The process that serves a connection, as a descriptor for signals.
pub fn server(connection: &UnixStream) -> io::Result<OwnedFd> {
    let pid = rustix::net::sockopt::socket_peercred(connection)?.pid;
    Ok(rustix::process::pidfd_open(pid, PidfdFlags::empty())?)
}

/// Adds a request for `length` bytes at `offset` to `output`.
pub fn request(output: &mut Vec<u8>, command: u16, cookie: u64, (offset, length): (u64, u32), body: &[u8]) {
    let head = [REQUEST_MAGIC, command.into()].map(u32::to_be_bytes);
    for field in [head.as_flattened(), &cookie.to_be_bytes(), &offset.to_be_bytes(), &length.to_be_bytes(), body] {
        output.extend_from_slice(field);
    }
}

/// A reply's cookie, and whether its request succeeded.
pub fn reply(head: &[u8; REPLY_BYTES]) -> (u64, bool) {
    (u64::from_be_bytes(*head.last_chunk().expect("it ends in the cookie")), head[4..8] == [0; 4])
}
