//! Asking the kernel what another address space maps at an address, through `/proc/PID/maps`. It needs Linux 6.11.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use crate::raw::check;

const PROCMAP_QUERY: u64 = 0xC068_6611;
const IS_SHARED: u64 = 0x08;
const OR_NEXT: u64 = 0x10;
const NAME_BYTES_MAX: usize = libc::PATH_MAX as usize;

/// One mapping, as it was at the time of the query.
#[derive(Debug)]
pub struct Mapping {
    /// Its addresses.
    pub addresses: Range<u64>,
    /// Whether it was made with `MAP_SHARED`.
    pub is_shared: bool,
    /// Where in its file it begins.
    pub offset: u64,
    /// The device and inode numbers of its file.
    pub file: (u64, u64),
    /// Its name in `maps`.
    pub name: Vec<u8>,
}

/// An open `/proc/PID/maps`. It stays valid for as long as the address space exists, even if that process exits.
#[derive(Debug)]
pub struct Maps(File);

impl Maps {
    /// Opens the mappings of the address space that `thread` uses.
    pub fn open(thread: i32) -> io::Result<Self> {
        File::open(format!("/proc/{thread}/maps")).map(Self)
    }

    /// The mapping that has this address. It fails with `ESRCH` once the address space has gone.
    pub fn at(&self, address: u64) -> io::Result<Option<Mapping>> {
        self.query(address, 0)
    }

    /// The first shared mapping that ends after this address.
    pub fn next_shared(&self, address: u64) -> io::Result<Option<Mapping>> {
        self.query(address, IS_SHARED | OR_NEXT)
    }

    fn query(&self, address: u64, flags: u64) -> io::Result<Option<Mapping>> {
        let mut name = [0_u8; NAME_BYTES_MAX];
        let mut query = [104, flags, address, 0, 0, 0, 0, 0, 0, 0, name.len() as u64, name.as_mut_ptr() as u64, 0];
        // SAFETY: `query` is laid out as `procmap_query`, and its one pointer is to a buffer of the length given.
        match check(unsafe { libc::syscall(libc::SYS_ioctl, self.0.as_raw_fd(), PROCMAP_QUERY, &raw mut query) }) {
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            // A name that is too long belongs to a file in a deep folder, and is left out.
            Err(error) if error.raw_os_error() == Some(libc::ENAMETOOLONG) => {
                query[10..12].fill(0);
                // SAFETY: as above, with no pointer.
                check(unsafe { libc::syscall(libc::SYS_ioctl, self.0.as_raw_fd(), PROCMAP_QUERY, &raw mut query) })?;
            }
            Err(error) => return Err(error),
        }
        let [.., start, end, found, _, offset, inode, device, _, _, _] = query;
        let name = name.split(|byte| *byte == 0).next().unwrap_or_default().into();
        let [major, minor] = [device & u64::from(u32::MAX), device >> 32].map(|part| u32::try_from(part).unwrap_or(0));
        let file = (rustix::fs::makedev(major, minor), inode);
        Ok(Some(Mapping { addresses: start..end, is_shared: found & IS_SHARED != 0, offset, file, name }))
    }
}
