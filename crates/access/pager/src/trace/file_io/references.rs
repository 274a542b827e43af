//! Keeps the kernel from writing to an evicted page through a plain reference, other than by direct I/O.
//!
//! `UFFDIO_MOVE` notices only pins. Kernel TLS, and the devices through which a program serves a file system or a disk,
//! hold their reader's buffer without one. So a program must decrypt by itself, as libraries do on a kernel without TLS.
//! And an address space stays local while it has such a device, or a decrypting socket from outside the task.
//!
//! One stays local in the same way while its `pagemap` [could be read unseen](crate::trace::memory::page_map).

use std::sync::Arc;

use fatewire_paging::{Pager, Space};
use fatewire_sys::thread::Tid;
use fatewire_sys::{proc, tcp};
use foldhash::{HashMap, HashSet};

use super::direct::{CLEAN_SCANS, Scans};
use crate::calls::inspect::{descriptors, may_inspect, sought_page_maps};
use crate::calls::outcome::Handled;
use crate::calls::passing::take_descriptor;
use crate::trace::census::Census;
use crate::trace::notices::Notices;

/// How the names of those devices begin, besides `/dev/fuse`.
const DEVICES: [&str; 3] = ["cuse", "ublkc", "vhost-scsi"];
/// The user is told once such a space has more than the cap divided by this.
const NOTICE_SHARE: i64 = 2;

/// The spaces that stay local, by their places, each with the number of scans in a row that have found no reason.
#[derive(Default)]
pub(in crate::trace) struct Held(HashMap<u32, u8>);

impl Held {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The processes in which a scan has found a reason for a space to stay local.
#[derive(Default)]
pub(super) struct Holders {
    /// Those that [`has_writer`] is true of.
    writing: Vec<Tid>,
    /// Those that have sought in a `pagemap`, each with its name for the owner of that.
    seeking: Vec<(Tid, Tid)>,
    /// Those that cannot be inspected.
    hidden: Vec<Tid>,
}

impl Holders {
    /// Looks at a process through one of its live threads.
    pub fn look_at(&mut self, process: Tid, thread: Tid, may_have_sought: bool) {
        self.writing.extend(has_writer(thread).then_some(process));
        self.hidden.extend((!may_inspect(thread)).then_some(process));
        if may_have_sought {
            self.seeking.extend(sought_page_maps(thread).map(|owner| (thread, owner)));
        }
    }
}

/// Whether the thread has a descriptor whose reads write through plain references.
pub(in crate::trace) fn has_writer(id: Tid) -> bool {
    let counts = std::fs::read_to_string(format!("/proc/{}/net/tls_stat", id.0)).unwrap_or_default();
    let has_tls = ["TlsCurrRxSw", "TlsCurrRxDevice"]
        .map(|it| proc::word_after(&counts, it))
        .iter()
        .flatten()
        .any(|it| *it != "0");
    descriptors(id).filter_map(|fd| fd.parse().ok()).any(|fd| is_writer(id, fd, has_tls))
}

fn is_writer(id: Tid, fd: u64, may_decrypt: bool) -> bool {
    proc::is_fuse_device(id, fd)
        || proc::device_name(id, fd).is_some_and(|name| DEVICES.iter().any(|known| name.starts_with(known)))
        || (may_decrypt && proc::is_socket(id, fd) && take_descriptor(id, fd).is_ok_and(tcp::decrypts))
}

impl Scans {
    /// Checks a thread that is about to make an io_uring, as a server of `ublk` does for each disk.
    pub fn check_writers(&mut self, census: &Census, id: Tid) -> Handled {
        if has_writer(id) { self.keep_thread_local(census, id) } else { Ok(()) }
    }

    /// Checks the descriptors that a thread has just opened or received, before it can read from them.
    pub(super) fn check_new_writers(&mut self, census: &Census, id: Tid, new: &[u64]) -> Handled {
        if new.iter().any(|fd| is_writer(id, *fd, true)) { self.keep_thread_local(census, id) } else { Ok(()) }
    }

    pub(super) fn keep_thread_local(&mut self, census: &Census, id: Tid) -> Handled {
        census
            .threads
            .get(&id)
            .and_then(|thread| thread.image)
            .map_or(Ok(()), |place| self.keep_space_local(census, place))
    }

    /// Stops eviction from a space until scans find no reason, and waits for the evictions that are under way.
    pub fn keep_space_local(&mut self, census: &Census, place: u32) -> Handled {
        self.held.0.insert(place, 0);
        Ok(census.images.get(&place).map_or(Ok(()), |image| image.space.keep_local())?)
    }

    /// Makes a forked child's space stay local if its parent's does.
    pub fn inherit_writers(&mut self, census: &Census, parent: &Arc<Space>, child: u32) {
        self.held.0.remove(&child);
        if parent.stays_local() {
            // The child has no evictor yet, so there is no need to wait.
            let _ = self.keep_space_local(census, child);
        }
    }

    /// Acts on what a scan has found.
    pub(super) fn follow_writers(&mut self, census: &Census, pager: &Pager, notices: &mut Notices, found: &Holders) {
        const WRITES: &str = "it serves FUSE or a device, or has a socket with kernel TLS, whose reads could be lost";
        const SEEKS: &str = "its pagemap is open and has been sought in; read that with pread, or close it";
        let place = |id: &Tid| census.threads.get(id)?.image;
        let sought = found.seeking.iter().flat_map(|(id, owner)| census.spaces_named(*id, *owner));
        let writing = found.writing.iter().filter_map(place).map(|place| (place, WRITES));
        let reasons: HashMap<_, _> = sought.map(|space| (space.place, SEEKS)).chain(writing).collect();
        let hidden: HashSet<_> = found.hidden.iter().filter_map(place).collect();
        self.held.0.retain(|place, clean| {
            let Some(image) = census.images.get(place) else { return false };
            *clean = if reasons.contains_key(place) || hidden.contains(place) { 0 } else { *clean + 1 };
            if *clean > CLEAN_SCANS {
                image.space.allow_eviction();
            }
            *clean <= CLEAN_SCANS
        });
        for (place, reason) in reasons {
            // No system call is waiting here, so there is no need to wait for the evictions in progress.
            let _ = self.keep_space_local(census, place);
            let pages = census.images[&place].space.local_pages().load(std::sync::atomic::Ordering::Relaxed);
            if pages > pager.ledger.budget.reach() / NOTICE_SHARE {
                notices.say_once(reason.into(), "a process keeps its memory local, past the cap: ");
            }
        }
    }
}
