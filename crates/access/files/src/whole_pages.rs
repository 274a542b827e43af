//! Keeps each page of a read or write atomic when the kernel cuts the call into several requests.
//!
//! FUSE cuts a call after 256 pages of the caller's memory, which may be anywhere in a page of the file, and a request
//! does not say whether another follows. So when one ends within a page, this looks at the caller's system call. If
//! that goes on, the rest of the page is read or written at once, and the next requests use the result.
//!
//! That needs a caller that waits in its call and may be inspected. A request that may have been cut within a page is
//! refused if its call cannot be seen. The pager refuses the task's asynchronous calls before they come to that.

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

/// Why a request was not served.
pub enum Unserved {
    /// It may be a piece of a page, and its call cannot be seen.
    MayTear,
    /// The region or volume failed.
    Device,
}

impl From<io::Error> for Unserved {
    fn from(_: io::Error) -> Self {
        Self::Device
    }
}

/// The end of a page, which was read or written ahead of the request for it.
struct Ahead {
    call: Call,
    offset: u64,
    data: Vec<u8>,
}

/// Serves the reads and writes of one file.
pub struct WholePages {
    /// The device number of the file, unless its pages need not stay whole.
    file: Option<u64>,
    ahead: Mutex<BTreeMap<u32, Ahead>>,
}

impl WholePages {
    pub fn new(file: Option<u64>) -> Self {
        Self { file, ahead: Mutex::default() }
    }

    /// Serves a thread's request for bytes within the file.
    pub fn read(&self, device: &impl Device, thread: u32, offset: u64, bytes: usize) -> Result<Vec<u8>, Unserved> {
        let caller = self.file.map(|file| Caller { thread, file, writes: false });
        let mut data = self.take(caller, offset, bytes);
        let done = data.len();
        if done == bytes {
            return Ok(data);
        }
        let rest = rest_of_page(device, caller, offset, bytes)?;
        data.resize(bytes + rest.as_ref().map_or(0, |(_, range)| range.clone().count()), 0);
        device.read(offset + done as u64, &mut data[done..])?;
        if let Some((call, range)) = rest {
            self.keep(thread, Ahead { call, offset: range.start, data: data.split_off(bytes) });
        }
        Ok(data)
    }

    /// Serves a thread's write within the file.
    pub fn write(&self, device: &impl Device, thread: u32, offset: u64, data: &[u8]) -> Result<(), Unserved> {
        let caller = self.file.map(|file| Caller { thread, file, writes: true });
        let written = self.take(caller, offset, data.len());
        let done = if data.starts_with(&written) { written.len() } else { 0 };
        if done == data.len() {
            return Ok(());
        }
        let start = offset + done as u64;
        // If the rest cannot be read, the kernel cannot read it either, and the call ends with this request.
        if let Some((call, range)) = rest_of_page(device, caller, offset, data.len())?
            && let Some(rest) = call.data(range.clone())
        {
            device.write(start, &[&data[done..], &rest].concat())?;
            self.keep(thread, Ahead { call, offset: range.start, data: rest });
            return Ok(());
        }
        Ok(device.write(start, &data[done..])?)
    }

    fn threads(&self) -> MutexGuard<'_, BTreeMap<u32, Ahead>> {
        self.ahead.lock().expect("a panic ends the process")
    }

    fn keep(&self, thread: u32, ahead: Ahead) {
        self.threads().insert(thread, ahead);
    }

    /// Takes up to `bytes` that were handled ahead of this request, if it continues the same call.
    fn take(&self, caller: Option<Caller>, offset: u64, bytes: usize) -> Vec<u8> {
        let Some(caller) = caller else { return Vec::new() };
        let ahead = self.threads().remove(&caller.thread);
        let continues = |ahead: &Ahead| ahead.offset == offset && Call::of(caller).as_ref() == Some(&ahead.call);
        let Some(Ahead { call, mut data, .. }) = ahead.filter(continues) else { return Vec::new() };
        if data.len() > bytes {
            self.keep(caller.thread, Ahead { call, offset: offset + bytes as u64, data: data.split_off(bytes) });
        }
        data
    }
}

/// If a request's call goes on within the request's last page, returns that call and those bytes.
fn rest_of_page(
    device: &impl Device,
    caller: Option<Caller>,
    offset: u64,
    bytes: usize,
) -> Result<Option<(Call, Range<u64>)>, Unserved> {
    let Some(caller) = caller else { return Ok(None) };
    let end = offset + bytes as u64;
    let page_end = end.next_multiple_of(PAGE).min(device.bytes());
    let (ends_within, starts_within) = (end < page_end, caller.writes && !offset.is_multiple_of(PAGE));
    // From outside the task a call may be asynchronous or a splice. Its pieces then have any length, and each is sent
    // even if the one before it is refused.
    let may_be_cut =
        (ends_within && bytes >= REQUEST_PAGES) || ((ends_within || starts_within) && !caller.is_in_task());
    if !may_be_cut {
        return Ok(None);
    }
    match Call::of(caller).map(|call| (call.range(), call)) {
        Some((range, call)) if range.start <= offset && range.end >= end => {
            Ok((ends_within && range.end > end).then(|| (call, end..page_end.min(range.end))))
        }
        // A loop device's requests have too few buffers to be cut.
        _ if caller.is_kernel() => Ok(None),
        _ => Err(Unserved::MayTear),
    }
}
