//! Queries another address space through its `/proc/PID/pagemap`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use crate::raw::check;

const PAGEMAP_SCAN: u64 = 0xC060_6610;
/// The category of every page in a mapping that is registered for asynchronous write protection.
const IS_REGISTERED: u64 = 1;
const IS_PRESENT: u64 = 1 << 3;
const IS_SWAPPED: u64 = 1 << 4;

/// The parts of `addresses` that are registered with a userfaultfd as [`crate::uffd::Uffd::register`] does it.
pub fn registered(page_map: &File, addresses: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    find(page_map, addresses, [IS_REGISTERED, 0])
}

/// The parts of `addresses` that are present or in swap. It takes no time for those that have no page tables.
pub fn populated(page_map: &File, addresses: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    find(page_map, addresses, [0, IS_PRESENT | IS_SWAPPED])
}

/// The parts that have `all` of some categories, and `any` of others.
fn find(page_map: &File, mut addresses: Range<u64>, [all, any]: [u64; 2]) -> io::Result<Vec<Range<u64>>> {
    let mut found = Vec::new();
    while !addresses.is_empty() {
        let mut regions = [[0_u64; 3]; 16];
        let (vector, room) = (regions.as_mut_ptr() as u64, regions.len() as u64);
        let mut scan = [96, 0, addresses.start, addresses.end, 0, vector, room, 0, 0, all, any, all | any];
        // SAFETY: `scan` is laid out as `pm_scan_arg`, and points to as many `page_region`s as it says.
        let count =
            check(unsafe { libc::syscall(libc::SYS_ioctl, page_map.as_raw_fd(), PAGEMAP_SCAN, &raw mut scan) })?;
        let filled = &regions[..usize::try_from(count).map_err(io::Error::other)?];
        found.extend(filled.iter().map(|[start, end, _]| *start..*end));
        addresses.start = if filled.len() == regions.len() { filled[filled.len() - 1][1] } else { addresses.end };
    }
    Ok(found)
}
