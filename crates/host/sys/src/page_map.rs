//! Queries another address space through its `/proc/PID/pagemap`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use crate::raw::check;
use crate::thread::Tid;

/// The size of a page's entry in a page map.
pub const ENTRY_BYTES: u64 = 8;
/// The request with which a page map is searched.
pub const PAGEMAP_SCAN: u32 = 0xC060_6610;
/// The category of every page in a mapping that is registered for asynchronous write protection.
const IS_REGISTERED: u64 = 1;
const IS_WRITTEN: u64 = 1 << 1;
const IS_FILES: u64 = 1 << 2;
const IS_PRESENT: u64 = 1 << 3;
const IS_SWAPPED: u64 = 1 << 4;
const IS_ZERO_PAGE: u64 = 1 << 5;
const IS_SOFT_DIRTY: u64 = 1 << 7;
const IS_GUARD: u64 = 1 << 8;

/// Whether this kernel tracks soft-dirty pages. A page of a stack that is in use is then one.
static TRACKS_SOFT_DIRTY: LazyLock<bool> = LazyLock::new(|| {
    let on_stack = std::hint::black_box(0_u8);
    let page = (&raw const on_stack) as u64 & !4095;
    let found = File::open("/proc/self/pagemap").and_then(|own| find(&own, page..page + 4096, [0, IS_SOFT_DIRTY, 0]));
    found.is_ok_and(|found| !found.is_empty())
});

/// Whether this kernel has guard pages. It checks the advice even for no bytes.
static HAS_GUARDS: LazyLock<bool> = LazyLock::new(|| {
    const MADV_GUARD_REMOVE: i32 = 103;
    // SAFETY: the range is empty.
    unsafe { libc::madvise(std::ptr::null_mut(), 0, MADV_GUARD_REMOVE) == 0 }
});

/// Whether this entry's page is in memory or in swap, so that an access waits for neither a userfaultfd nor a file system. A guard
/// page counts too, since an access to it fails at once. The marker of an eviction shows as swapped, but is write-protected.
pub fn is_local(entry: u64) -> bool {
    let [is_present, is_swapped, is_protected] = [63, 62, 57].map(|bit| entry >> bit & 1 == 1);
    is_present || (is_swapped && !is_protected)
}

/// Whether the page at `address` [is local](is_local). It returns false for a non-dumpable process.
pub fn has_local(id: Tid, address: u64) -> bool {
    let mut entry = [0; 8];
    open(id).and_then(|map| map.read_exact_at(&mut entry, address / 4096 * ENTRY_BYTES)).is_ok()
        && is_local(u64::from_ne_bytes(entry))
}

/// Opens the page map of a thread's address space.
pub fn open(id: Tid) -> io::Result<File> {
    File::open(format!("/proc/{}/pagemap", id.0))
}

/// The parts of `addresses` that are registered with a userfaultfd as [`crate::uffd::Uffd::register`] does it.
pub fn registered(page_map: &File, addresses: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    find(page_map, addresses, [0, IS_REGISTERED, 0])
}

/// The parts of `addresses` that are present or in swap. It takes no time for those that have no page tables.
pub fn populated(page_map: &File, addresses: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    find(page_map, addresses, [0, 0, IS_PRESENT | IS_SWAPPED])
}

/// The guard pages among `addresses`. The first kernels that had those cannot tell them from pages in swap, and list both.
pub fn guards(page_map: &File, addresses: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    if !*HAS_GUARDS {
        return Ok(Vec::new());
    }
    find(page_map, addresses.clone(), [0, IS_GUARD, 0]).or_else(|_| swapped(page_map, addresses))
}

/// The parts of a private mapping that have been written, and so no longer follow its file.
pub fn written(page_map: &File, addresses: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    find(page_map, addresses, [IS_FILES | IS_ZERO_PAGE, 0, IS_PRESENT | IS_SWAPPED])
}

/// The parts of `addresses` that show as swapped out.
pub fn swapped(page_map: &File, addresses: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    find(page_map, addresses, [0, IS_SWAPPED, 0])
}

/// The parts of `addresses` that show as swapped out, and as not written since their soft-dirty bits were cleared.
pub fn clean_in_swap(page_map: &File, addresses: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    if *TRACKS_SOFT_DIRTY { find(page_map, addresses, [IS_SOFT_DIRTY, IS_SWAPPED, 0]) } else { Ok(Vec::new()) }
}

/// The argument of a program's [`PAGEMAP_SCAN`].
#[derive(Default)]
pub struct Query(pub [u64; 12]);

impl Query {
    /// The addresses that it asks about.
    pub fn addresses(&self) -> Range<u64> {
        self.0[2]..self.0[3]
    }

    /// Whether its result would mislead a program if written pages were in swap, and showed as neither present nor written. Only a
    /// scan that looks at swap wherever it looks at presence is prepared for that.
    pub fn needs_presence(&self) -> bool {
        let [.., inverted, all, any, returned] = self.0;
        let finds_swap_anyway = any & !inverted & IS_SWAPPED != 0;
        let selects_empty = all & inverted & (IS_PRESENT | IS_SWAPPED) == IS_PRESENT | IS_SWAPPED;
        (all | returned) & IS_WRITTEN != 0
            || all & IS_PRESENT != 0 && !selects_empty
            || any & (IS_WRITTEN | IS_PRESENT) != 0 && !finds_swap_anyway
            || returned & (IS_PRESENT | IS_SWAPPED) == IS_PRESENT
    }
}

/// The parts that have `none` of some categories, `all` of others, and `any` of a third set.
fn find(page_map: &File, mut addresses: Range<u64>, [none, all, any]: [u64; 3]) -> io::Result<Vec<Range<u64>>> {
    let mut found = Vec::new();
    while !addresses.is_empty() {
        let mut regions = [[0_u64; 3]; 16];
        let (vector, room) = (regions.as_mut_ptr() as u64, regions.len() as u64);
        let mut scan = [96, 0, addresses.start, addresses.end, 0, vector, room, 0, none, none | all, any, all];
        // SAFETY: `scan` is laid out as `pm_scan_arg`, and points to as many `page_region`s as it says.
        let count = check(unsafe {
            libc::syscall(libc::SYS_ioctl, page_map.as_raw_fd(), u64::from(PAGEMAP_SCAN), &raw mut scan)
        })?;
        let filled = &regions[..usize::try_from(count).map_err(io::Error::other)?];
        found.extend(filled.iter().map(|[start, end, _]| *start..*end));
        addresses.start = if filled.len() == regions.len() { filled[filled.len() - 1][1] } else { addresses.end };
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_in_swap_is_local_and_an_evictions_marker_is_not() {
        let [present, swapped, protected, soft_dirty] = [63, 62, 57, 55].map(|bit| 1_u64 << bit);
        assert_eq!([present, present | protected, swapped, swapped | soft_dirty | 0x1234].map(is_local), [true; 4]);
        assert_eq!([0, soft_dirty, swapped | protected].map(is_local), [false; 3]);
    }

    #[test]
    fn only_a_scan_that_counts_swap_as_present_does_without_presence() {
        let needs = |[inverted, all, any, returned]: [u64; 4]| {
            Query([0, 0, 0, 0, 0, 0, 0, 0, inverted, all, any, returned]).needs_presence()
        };
        let (present, both) = (IS_PRESENT, IS_PRESENT | IS_SWAPPED);
        let blind = [[0, present, 0, both], [present, present, 0, 0], [0, 0, present, 0], [0, 0, both, present]];
        assert_eq!(blind.map(needs), [true; 4]);
        assert_eq!([[0, 0, both, both], [both, both, 0, 0], [0, IS_SWAPPED, 0, IS_SWAPPED]].map(needs), [false; 3]);
    }
}
