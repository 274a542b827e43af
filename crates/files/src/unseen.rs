//! Keeps pages atomic for calls that cannot be looked at, such as those of io_uring and AIO.
//!
//! A request that begins where its thread's last one ended, within a page, may be the rest of the same call. It is
//! refused if serving it could tear that page. The kernel then ends the call with the count so far.

use crate::Device;
use crate::call::is_within_submitted_call;
use fatewire_client::PAGE_SIZE;
use std::io;

/// A request that ended within a page, and that the kernel may have cut from a longer call.
pub struct Unseen {
    end: u64,
    was_refused: bool,
    /// For a read, the page's bytes that the thread has been given, and those that followed them at that moment.
    read: Option<(Vec<u8>, Vec<u8>)>,
}

impl Unseen {
    /// Records a write that ended at `end`.
    pub fn write(end: u64) -> Self {
        Self { end, was_refused: false, read: None }
    }

    /// Whether a write at `offset` is known to be the rest of this one, whose start is on the blades already.
    pub fn is_continued_by_write(&self, thread: u32, offset: u64) -> bool {
        self.read.is_none() && self.end == offset && is_within_submitted_call(thread, offset)
    }

    /// Whether a read at `offset` may be the rest of this one.
    pub fn may_be_continued_by_read(&self, offset: u64) -> bool {
        self.read.is_some() && self.end == offset
    }

    /// What to remember after a read has been refused. An io_uring asks once more for the rest of a short read.
    pub fn after_refusal(self) -> Option<Self> {
        (!self.was_refused).then_some(Self { was_refused: true, ..self })
    }

    /// Reads bytes that are right both for a new call and for the rest of the `former` one, or fails with `EAGAIN`.
    pub fn read(device: &impl Device, former: Option<&Self>, offset: u64, bytes: usize) -> io::Result<(Vec<u8>, Self)> {
        let (given, following) = former.and_then(|former| former.read.clone()).unwrap_or_default();
        let (start, end) = (offset - given.len() as u64, offset + bytes as u64);
        let mut fresh = vec![0; (start..end.next_multiple_of(PAGE_SIZE as u64).min(device.bytes())).count()];
        device.read(start, &mut fresh)?;
        if !fresh.starts_with(&given) {
            let shared = bytes.min(following.len());
            if fresh[given.len()..][..shared] != following[..shared] {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            // The wanted bytes have not changed, so the call goes on with the page as it was.
            fresh.splice(..given.len() + following.len(), [&given[..], &following].concat());
        }
        let following = fresh.split_off(given.len() + bytes);
        let in_last_page = (start.max(end - end % PAGE_SIZE as u64)..end).count();
        let read = Some((fresh[fresh.len() - in_last_page..].to_vec(), following));
        Ok((fresh.split_off(given.len()), Self { end, was_refused: false, read }))
    }
}
