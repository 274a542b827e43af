//! Tuning of the C library's allocator.

/// Each thread's heap grows and shrinks by this much, and only larger blocks get mappings of their own.
const SLACK_BYTES: libc::c_int = 4 << 20;

/// Keeps the allocator from changing the address space for every few pages. Each such change waits for, and then
/// blocks, the other threads that do the same. Memory that is never touched still costs nothing.
pub fn keep_slack() {
    for setting in [libc::M_TOP_PAD, libc::M_TRIM_THRESHOLD, libc::M_MMAP_THRESHOLD] {
        // SAFETY: it only sets a tuning value, under the allocator's own lock. A refusal changes nothing.
        unsafe { libc::mallopt(setting, SLACK_BYTES) };
    }
}
