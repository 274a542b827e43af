//! The protocol's numbers and fixed layouts, named as in its specification. Everything is big-endian.

use zerocopy::big_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The longest read or write. The specification lets every client assume this limit without asking.
pub const PAYLOAD_BYTES_MAX: u32 = 32 << 20;

/// The longest string that the specification allows in a message.
const STRING_BYTES_MAX: usize = 4096;

pub mod magic {
    pub const INIT: [u8; 8] = *b"NBDMAGIC";
    pub const OPTION: [u8; 8] = *b"IHAVEOPT";
    pub const OPTION_REPLY: u64 = 0x0003_e889_0455_65a9;
    pub const REQUEST: u32 = 0x2560_9513;
    pub const SIMPLE_REPLY: u32 = 0x6744_6698;
    pub const STRUCTURED_REPLY: u32 = 0x668e_33ef;
}

/// Flags of the handshake, which have the same values from either side.
pub mod greeting {
    pub const FIXED_NEWSTYLE: u16 = 1 << 0;
    pub const NO_ZEROES: u16 = 1 << 1;
}

/// Transmission flags.
pub mod can {
    pub const HAS_FLAGS: u16 = 1 << 0;
    pub const READ_ONLY: u16 = 1 << 1;
    pub const FLUSH: u16 = 1 << 2;
    pub const FUA: u16 = 1 << 3;
    pub const TRIM: u16 = 1 << 5;
    pub const WRITE_ZEROES: u16 = 1 << 6;
    pub const DF: u16 = 1 << 7;
    pub const MULTI_CONN: u16 = 1 << 8;
    pub const FAST_ZERO: u16 = 1 << 11;
}

pub mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
    pub const STRUCTURED_REPLY: u32 = 8;
    pub const LIST_META_CONTEXT: u32 = 9;
    pub const SET_META_CONTEXT: u32 = 10;
}

/// Replies to options.
pub mod rep {
    const ERROR: u32 = 1 << 31;
    pub const ACK: u32 = 1;
    pub const SERVER: u32 = 2;
    pub const INFO: u32 = 3;
    pub const META_CONTEXT: u32 = 4;
    pub const ERR_UNSUP: u32 = ERROR | 1;
    pub const ERR_POLICY: u32 = ERROR | 2;
    pub const ERR_INVALID: u32 = ERROR | 3;
    pub const ERR_UNKNOWN: u32 = ERROR | 6;
}

pub mod info {
    pub const EXPORT: u16 = 0;
    pub const NAME: u16 = 1;
    pub const BLOCK_SIZE: u16 = 3;
}

pub mod command {
    pub const READ: u16 = 0;
    pub const WRITE: u16 = 1;
    pub const DISC: u16 = 2;
    pub const FLUSH: u16 = 3;
    pub const TRIM: u16 = 4;
    pub const WRITE_ZEROES: u16 = 6;
    pub const BLOCK_STATUS: u16 = 7;
}

/// Flags of commands.
pub mod flag {
    pub const FUA: u16 = 1 << 0;
    pub const NO_HOLE: u16 = 1 << 1;
    pub const DF: u16 = 1 << 2;
    pub const REQ_ONE: u16 = 1 << 3;
    pub const FAST_ZERO: u16 = 1 << 4;
}

/// `base:allocation`, the only metadata context that this server supports.
pub mod allocation {
    pub const NAME: &[u8] = b"base:allocation";
    pub const ID: u32 = 1;
    /// `NBD_STATE_HOLE | NBD_STATE_ZERO`.
    pub const HOLE_OF_ZEROS: u32 = 3;
}

/// The error of a failed command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errno {
    NotPermitted = 1,
    Io = 5,
    Invalid = 22,
    NoSpace = 28,
    Overflow = 75,
    NotSupported = 95,
    Shutdown = 108,
}

/// The head of an option.
#[derive(FromBytes, KnownLayout, Immutable)]
#[repr(C)]
pub struct OptionHead {
    pub magic: [u8; 8],
    pub option: U32,
    pub length: U32,
}

/// The head of a command.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub struct RequestHead {
    pub magic: U32,
    pub flags: U16,
    pub command: U16,
    pub cookie: U64,
    pub offset: U64,
    pub length: U32,
}

impl RequestHead {
    /// How many bytes follow the header.
    pub fn payload_bytes(&self) -> usize {
        if self.command.get() == command::WRITE { self.length.get() as usize } else { 0 }
    }
}

const _: () = assert!(size_of::<OptionHead>() == 16 && size_of::<RequestHead>() == 28);

/// Appends the length of `fields` and then the fields.
fn put_counted(output: &mut Vec<u8>, fields: &[&[u8]]) {
    let length = u32::try_from(fields.iter().map(|field| field.len()).sum::<usize>()).expect("replies are bounded");
    output.extend_from_slice(&length.to_be_bytes());
    for field in fields {
        output.extend_from_slice(field);
    }
}

/// Appends a reply to an option.
pub fn put_option_reply(output: &mut Vec<u8>, option: u32, reply: u32, fields: &[&[u8]]) {
    output.extend_from_slice(&magic::OPTION_REPLY.to_be_bytes());
    output.extend_from_slice(&option.to_be_bytes());
    output.extend_from_slice(&reply.to_be_bytes());
    put_counted(output, fields);
}

/// How a command ended.
pub enum Reply<'a> {
    /// The command succeeded, and returns no data.
    Done,
    /// A read succeeded, and returns these bytes from this offset.
    Data(u64, &'a [u8]),
    /// A block status command succeeded, and returns these encoded descriptors.
    Status(&'a [u8]),
    /// The command failed with this error number and message.
    Error(Errno, &'a str),
}

impl Reply<'_> {
    /// Appends the reply. A structured one is a single chunk, so every read honours "don't fragment".
    pub fn put(&self, output: &mut Vec<u8>, cookie: u64, structured: bool) {
        match *self {
            Self::Done => put_simple(output, cookie, 0, &[]),
            Self::Data(_, data) if !structured => put_simple(output, cookie, 0, data),
            Self::Error(errno, _) if !structured => put_simple(output, cookie, errno as u32, &[]),
            Self::Data(offset, data) => put_chunk(output, cookie, 1, &[&offset.to_be_bytes(), data]),
            Self::Status(descriptors) => put_chunk(output, cookie, 5, &[&allocation::ID.to_be_bytes(), descriptors]),
            Self::Error(errno, why) => {
                let why = why[..why.floor_char_boundary(STRING_BYTES_MAX)].replace('\0', " ");
                let length = u16::try_from(why.len()).expect("it was cut to length").to_be_bytes();
                put_chunk(output, cookie, 1 << 15 | 1, &[&(errno as u32).to_be_bytes(), &length, why.as_bytes()]);
            }
        }
    }
}

/// Gives the first reply in `output` the structured form, if it is a [`Reply::Done`].
pub fn restructure(output: &mut Vec<u8>) {
    if let Some(cookie) = output.strip_prefix(&magic::SIMPLE_REPLY.to_be_bytes()).and_then(|rest| rest.get(4..12)) {
        let mut chunk = Vec::new();
        put_chunk(&mut chunk, u64::from_be_bytes(cookie.try_into().expect("it has eight bytes")), 0, &[]);
        output.splice(..16, chunk);
    }
}

fn put_simple(output: &mut Vec<u8>, cookie: u64, error: u32, data: &[u8]) {
    for field in [&magic::SIMPLE_REPLY.to_be_bytes(), &error.to_be_bytes(), &cookie.to_be_bytes()[..], data] {
        output.extend_from_slice(field);
    }
}

fn put_chunk(output: &mut Vec<u8>, cookie: u64, kind: u16, fields: &[&[u8]]) {
    const DONE: u16 = 1;
    output.extend_from_slice(&magic::STRUCTURED_REPLY.to_be_bytes());
    for field in [&DONE.to_be_bytes(), &kind.to_be_bytes(), &cookie.to_be_bytes()[..]] {
        output.extend_from_slice(field);
    }
    put_counted(output, fields);
}
