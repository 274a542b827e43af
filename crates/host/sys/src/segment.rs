//! System V shared memory segments.

use std::io;
use std::mem::MaybeUninit;
use std::ptr;

use crate::raw::check;

/// The bit of a segment's mode that `SHM_LOCK` sets.
const IS_LOCKED: u16 = 0o2000;

/// An attachment to a segment, whose memory is never touched. It keeps the segment's id valid even after the segment is
/// marked for removal.
#[derive(Debug)]
pub struct Attachment {
    id: i32,
    start: usize,
}

impl Attachment {
    /// Attaches a segment, unless that is locked in memory.
    pub fn new(id: i32) -> io::Result<Self> {
        if describe(id)?.shm_perm.mode & IS_LOCKED != 0 {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        // SAFETY: the kernel picks the address, so nothing is mapped over.
        let start = unsafe { libc::shmat(id, ptr::null(), libc::SHM_RDONLY) };
        check(start as i64).map(|_| Self { id, start: start as usize })
    }

    /// The segment's id.
    pub fn id(&self) -> i32 {
        self.id
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        // SAFETY: the mapping is this value's own, and nothing refers to it.
        unsafe { libc::shmdt(self.start as *const _) };
    }
}

/// Whether any process could attach a segment by this id.
pub fn exists(id: i32) -> bool {
    !describe(id).is_err_and(|error| matches!(error.raw_os_error(), Some(libc::EINVAL | libc::EIDRM)))
}

fn describe(id: i32) -> io::Result<libc::shmid_ds> {
    let mut about = MaybeUninit::uninit();
    // SAFETY: the call stores one `shmid_ds`.
    check(unsafe { libc::shmctl(id, libc::IPC_STAT, about.as_mut_ptr()) })?;
    // SAFETY: it has succeeded.
    Ok(unsafe { about.assume_init() })
}
