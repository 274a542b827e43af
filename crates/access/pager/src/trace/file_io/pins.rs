//! Ends a task whose evictor waits for a pin that will never go.
//!
//! The evictor learns that a read-only page is pinned only when it can no longer put it back. It then waits for as long
//! as the I/O takes. If the process has no I/O under way, a device holds the page, perhaps for ever.

use std::time::{Duration, Instant};

use fatewire_paging::{Failure, Pager};
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use foldhash::HashMap;

use crate::calls::descriptor::Descriptor;
use crate::calls::inspect::parse_call;
use crate::trace::census::Census;
use crate::trace::control::Control;

/// How long an evictor may wait with no I/O to be seen. It is longer than the kernel's timeout for a disk request, which
/// may have been asynchronous.
const WAIT_MAX: Duration = Duration::from_secs(60);
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::trace) struct Watch {
    due: Option<Instant>,
    /// For each space, the start of its evictor's command, and how long that has been seen to wait in vain.
    waits: HashMap<u32, (Instant, Duration)>,
}

/// Whether a thread is reading or writing a file or a block device, or is waiting for asynchronous I/O.
fn may_be_in_io(id: Tid) -> bool {
    use libc::{SYS_io_getevents, SYS_io_submit, SYS_io_uring_enter, SYS_pread64, SYS_preadv, SYS_preadv2};
    use libc::{SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_read, SYS_readv, SYS_write, SYS_writev};
    let plain = [SYS_read, SYS_readv, SYS_write, SYS_writev];
    let positioned = [SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pwrite64, SYS_pwritev, SYS_pwritev2];
    let call = proc::read(id, "syscall").ok().and_then(|text| parse_call(&text));
    call.map(|call| (call[0].cast_signed(), call[1])).is_some_and(|(number, fd)| {
        [SYS_io_submit, SYS_io_getevents, SYS_io_uring_enter].contains(&number)
            || positioned.contains(&number)
            || (plain.contains(&number) && matches!(Descriptor::of(id, fd), Descriptor::File))
    })
}

impl Watch {
    pub fn watch_pins(&mut self, census: &Census, control: &Control, pager: &Pager) {
        if control.frozen || control.waits_for_rack || self.due.is_some_and(|due| due > Instant::now()) {
            return;
        }
        let former = std::mem::replace(self, Watch { due: Some(Instant::now() + PERIOD), ..Watch::default() });
        for (place, image) in &census.images {
            let since = image.space.evictor_busy_since();
            let Some(since) = since.filter(|since| since.elapsed() > PERIOD) else { continue };
            let mut users = census.threads.iter().filter(|(_, thread)| thread.image == Some(*place));
            if !users.any(|(id, _)| !census.is_execing(*id) && may_be_in_io(*id)) {
                let before = former.waits.get(place).filter(|(began, _)| *began == since);
                let waited = before.map_or(PERIOD, |(_, waited)| *waited + PERIOD);
                self.waits.insert(*place, (since, waited));
                if waited > WAIT_MAX {
                    pager.fail(Failure::StrandedPage);
                }
            }
        }
    }
}
