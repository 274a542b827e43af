//! Keeps each page of a read or write atomic when the kernel cuts the call into several requests.
//!
//! FUSE cuts a call after 256 pages of the caller's memory, which may be anywhere in a page of the file, and a request
//! does not say whether another follows. So when one ends within a page, this looks at the caller's system call. If
//! that goes on, the rest of the page is read or written at once, and the next requests use the result.
//!
//! That is sound only while the caller waits in its call. The pager refuses asynchronous calls that would come to this.

use crate::Device;
use crate::call::{Call, Caller};
use fatewire_client::PAGE_SIZE;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

const PAGE: u64 = PAGE_SIZE as u64;

/// The pages of the caller's memory in a full request. Each holds at least one byte of it.
const REQUEST_PAGES: usize = 256;

/// A request that is longer than this may have been cut from a single buffer.
const UNCUT_BYTES_MAX: usize = (REQUEST_PAGES - 1) * PAGE_SIZE;

/// The end of a page, which was read or written ahead of the request for it.
struct Ahead {
    call: Call,
    offset: u64,
    data: Vec<u8>,
}

/// What follows a request in the same page.
enum Rest {
    Nothing,
    /// The call goes on, over these bytes of the page.
    Known(Call, Range<u64>),
    /// The call may go on, and cannot be looked at. The request is shortened by so many bytes, to end with a page.
    Unknown(usize),
}

impl Rest {
    fn after(device: &impl Device, caller: Caller, offset: u64, bytes: usize) -> Self {
        let end = offset + bytes as u64;
        let page_end = end.next_multiple_of(PAGE).min(device.bytes());
        if bytes < REQUEST_PAGES || end >= page_end {
            return Self::Nothing;
        }
        match Call::of(caller).map(|call| (call.range(), call)) {
            Some((range, _)) if range.start <= offset && range.end == end => Self::Nothing,
            Some((range, call)) if range.start <= offset && range.end > end => {
                Self::Known(call, end..page_end.min(range.end))
            }
            _ if bytes > UNCUT_BYTES_MAX => Self::Unknown((end - end % PAGE..end).count()),
            _ => Self::Nothing,
        }
    }
}

/// Serves the reads and writes of one file.
pub struct WholePages {
    /// The device number of the file.
    file: u64,
    ahead: Mutex<BTreeMap<u32, Ahead>>,
}

impl WholePages {
    pub fn new(file: u64) -> Self {
        Self { file, ahead: Mutex::default() }
    }

    /// Serves a thread's request for bytes within the file. The result may be shorter.
    pub fn read(&self, device: &impl Device, thread: u32, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let caller = Caller { thread, file: self.file, writes: false };
        let mut data = self.take(caller, offset, bytes);
        let done = data.len();
        if done == bytes {
            return Ok(data);
        }
        let rest = Rest::after(device, caller, offset, bytes);
        let length = match &rest {
            Rest::Nothing => bytes,
            Rest::Known(_, range) => bytes + range.clone().count(),
            Rest::Unknown(excess) => bytes - excess,
        };
        data.resize(length, 0);
        device.read(offset + done as u64, &mut data[done..])?;
        if let Rest::Known(call, range) = rest {
            self.keep(thread, Ahead { call, offset: range.start, data: data.split_off(bytes) });
        }
        Ok(data)
    }

    /// Serves a thread's write within the file, and returns how many of its bytes were written.
    pub fn write(&self, device: &impl Device, thread: u32, offset: u64, data: &[u8]) -> io::Result<usize> {
        let caller = Caller { thread, file: self.file, writes: true };
        let written = self.take(caller, offset, data.len());
        let done = if data.starts_with(&written) { written.len() } else { 0 };
        if done == data.len() {
            return Ok(done);
        }
        let (start, mut end) = (offset + done as u64, data.len());
        match Rest::after(device, caller, offset, data.len()) {
            Rest::Nothing => {}
            Rest::Unknown(excess) => end -= excess,
            // If the rest cannot be read, the kernel cannot read it either, and the call ends with this request.
            Rest::Known(call, range) => {
                if let Some(rest) = call.data(range.clone()) {
                    device.write(start, &[&data[done..], &rest].concat())?;
                    self.keep(thread, Ahead { call, offset: range.start, data: rest });
                    return Ok(end);
                }
            }
        }
        device.write(start, &data[done..end]).map(|()| end)
    }

    fn threads(&self) -> MutexGuard<'_, BTreeMap<u32, Ahead>> {
        self.ahead.lock().expect("a panic ends the process")
    }

    fn keep(&self, thread: u32, ahead: Ahead) {
        self.threads().insert(thread, ahead);
    }

    /// Takes up to `bytes` that were handled ahead of this request, if it continues the same call.
    fn take(&self, caller: Caller, offset: u64, bytes: usize) -> Vec<u8> {
        let ahead = self.threads().remove(&caller.thread);
        let continues = |ahead: &Ahead| ahead.offset == offset && Call::of(caller).as_ref() == Some(&ahead.call);
        let Some(Ahead { call, mut data, .. }) = ahead.filter(continues) else { return Vec::new() };
        if data.len() > bytes {
            self.keep(caller.thread, Ahead { call, offset: offset + bytes as u64, data: data.split_off(bytes) });
        }
        data
    }
}
