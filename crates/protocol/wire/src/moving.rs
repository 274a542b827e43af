//! What passes between hosts when a service moves with its memory.
//!
//! The attempt that leaves is the *source*, and the next one its *heir*. The source parks its program, stores all that is not
//! remote yet in its private region, and ends with a [`Bequest`]. That one commit fences it and keeps the region for the heir.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::net::SocketAddr;

/// The most [`Bequest::pages`]. They can list 4 GiB of local memory and tables.
pub const INDEX_PAGES_MAX: usize = 4096;

/// The cause that is recorded for the end of a source's task.
pub const TAKEN_AWAY: &str = "its program was taken away for a move";

/// Says where in a private region its program's state begins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Bequest {
    /// The pages that hold the index of that state, as the pager numbers them.
    #[n(0)]
    pub pages: Vec<u32>,
    /// The SHA-256 of those pages.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub hash: [u8; 32],
    /// The first of many process ids that the program does not use, for the heir's own processes.
    #[n(2)]
    pub free_pid: u32,
}

/// What a running program needs of a host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// The host that it runs on.
    pub host: Host,
    /// The files that it has open or mapped, other than on its own volumes.
    pub files: Vec<File>,
    /// The folders that it has open, works in or has a socket in.
    pub folders: Vec<OsString>,
    /// The addresses to which its TCP listeners, and then its UDP sockets, are bound.
    pub addresses: [Vec<SocketAddr>; 2],
    /// The type and the abstract name of each Unix socket that has one.
    pub names: Vec<(u32, Vec<u8>)>,
    /// The loop device of each of its volumes. Programs tell files apart by their devices, so the heir must have the same.
    pub devices: Vec<u32>,
    /// The paths of its Unix sockets, each with the device and the inode of its file.
    pub paths: Vec<(OsString, (u64, u64))>,
    /// Its anonymous memory that is local, all of which must go into its region.
    pub local_bytes: u64,
    /// Something of it that can go on only within its host's network.
    pub tie: Option<String>,
    /// What the clocks of its host, and of those that it may go to, showed at one instant.
    pub clocks: Vec<Reading>,
}

/// What a host's clocks show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// It is the same for two processes only if their clocks are.
    pub origin: String,
    /// The monotonic clock and the boot clock, in nanoseconds.
    pub nanos: [i64; 2],
}

/// What must be alike on two hosts, and what tells them apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// The kernel's release.
    pub kernel: String,
    /// The features of its cores.
    pub features: Vec<String>,
    /// The release of Fatewire.
    pub release: String,
    /// The kernel's boot id.
    pub boot: String,
    /// The inode of the network namespace.
    pub network: u64,
}

/// A regular file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Its path.
    pub path: OsString,
    /// Its device and inode.
    pub id: (u64, u64),
    /// Its size, and the time of its last change in seconds and nanoseconds.
    pub stamp: (u64, i64, i64),
    /// The SHA-256 of its contents, or zeros if no other file will do.
    pub hash: [u8; 32],
}
