//! Keeps old data from passing for the zeros of a truncated file.
//!
//! `O_TRUNC` does nothing to a mapped file. A program that opens with it, such as `cp`, still takes all that it seeks over
//! for zeros. So such a descriptor may skip only what is zero already.

use crate::Device;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard};

/// The most bytes that are read at once.
const READ_BYTES_MAX: u64 = 1 << 20;

/// The open descriptions of one file.
#[derive(Default)]
pub struct Truncations(Mutex<Handles>);

#[derive(Default)]
struct Handles {
    last: u64,
    open: BTreeMap<u64, Handle>,
}

struct Handle {
    opener: u32,
    /// How long its user takes the file to be. It is `None` unless it was opened with `O_TRUNC`.
    length: Option<u64>,
}

impl Truncations {
    fn handles(&self) -> MutexGuard<'_, Handles> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Returns a new handle for a thread's `open`.
    pub fn open(&self, thread: u32) -> u64 {
        let Handles { last, open } = &mut *self.handles();
        *last += 1;
        open.insert(*last, Handle { opener: thread, length: None });
        *last
    }

    pub fn release(&self, handle: u64) {
        self.handles().open.remove(&handle);
    }

    /// Notes an `O_TRUNC`. The kernel sends it after the thread's `open`, without the handle.
    pub fn truncate(&self, thread: u32) {
        if let Some(handle) = self.handles().open.values_mut().rfind(|it| it.opener == thread) {
            handle.length = Some(0);
        }
    }

    /// Whether the handle may write `bytes` at `offset`. If so, they count as written.
    pub fn admit(&self, device: &impl Device, handle: u64, offset: u64, bytes: u64) -> io::Result<bool> {
        let length = || self.handles().open.get(&handle).and_then(|it| it.length);
        while let Some(known) = length() {
            if offset <= known || is_zero(device, known, offset - known)? {
                self.handles().open.entry(handle).and_modify(|it| it.length = it.length.max(Some(offset + bytes)));
                break;
            }
            // Otherwise the data may be that of another thread's write through this handle.
            if length() == Some(known) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn is_zero(device: &impl Device, offset: u64, bytes: u64) -> io::Result<bool> {
    if bytes <= READ_BYTES_MAX {
        let mut data = vec![0; bytes.try_into().expect("it is small")];
        return device.read(offset, &mut data).map(|()| data.iter().all(|byte| *byte == 0));
    }
    let half = bytes / 2;
    Ok(device.is_blank(offset, bytes)?
        || (is_zero(device, offset, half)? && is_zero(device, offset + half, bytes - half)?))
}
