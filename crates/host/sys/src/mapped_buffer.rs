//! A resizable buffer that returns its memory to the kernel when it shrinks, which a `Vec` does not guarantee.

use std::io;
use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};

use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap_anonymous, mremap, munmap};

const PAGE_BYTES: usize = 4096;

/// Whole pages of bytes, in a mapping of their own.
pub struct MappedBuffer(NonNull<[u8]>);

// SAFETY: it owns its mapping, as a `Box` owns its allocation.
unsafe impl Send for MappedBuffer {}

impl Default for MappedBuffer {
    fn default() -> Self {
        Self(NonNull::slice_from_raw_parts(NonNull::dangling(), 0))
    }
}

impl MappedBuffer {
    /// Resizes the buffer to `bytes`, rounded up to whole pages. Existing contents are kept as far as they fit, and new
    /// pages are zeros.
    pub fn resize(&mut self, bytes: usize) -> io::Result<()> {
        let (start, old, new) = (self.0.as_ptr().cast(), self.0.len(), bytes.next_multiple_of(PAGE_BYTES));
        // SAFETY: the mapping is this value's alone, `&mut self` excludes borrows of it, and the kernel picks any
        // new address.
        let start = unsafe {
            match (old, new) {
                _ if old == new => return Ok(()),
                (0, _) => mmap_anonymous(ptr::null_mut(), new, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE),
                (_, 0) => munmap(start, old).map(|()| ptr::null_mut()),
                _ => mremap(start, old, new, MremapFlags::MAYMOVE),
            }
        }?;
        self.0 = NonNull::slice_from_raw_parts(NonNull::new(start.cast()).unwrap_or(NonNull::dangling()), new);
        Ok(())
    }
}

impl Deref for MappedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the bytes are mapped, initialised by the kernel, and this value's alone.
        unsafe { self.0.as_ref() }
    }
}

impl DerefMut for MappedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `&mut self` excludes other borrows.
        unsafe { self.0.as_mut() }
    }
}

impl Drop for MappedBuffer {
    fn drop(&mut self) {
        // A failure leaks the pages, and nothing worse.
        let _ = self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_what_fits_and_gains_zeros() {
        let mut mapped_buffer = MappedBuffer::default();
        mapped_buffer.resize(3 * PAGE_BYTES).unwrap();
        mapped_buffer.fill(7);
        mapped_buffer.resize(1).unwrap();
        mapped_buffer.resize(1 << 20).unwrap();
        assert!(
            mapped_buffer[..PAGE_BYTES] == [7; PAGE_BYTES] && mapped_buffer[PAGE_BYTES..].iter().all(|byte| *byte == 0)
        );
        mapped_buffer.resize(0).unwrap();
        assert!(mapped_buffer.is_empty());
    }
}
