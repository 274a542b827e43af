//! Puts control pages and watermarks into memory that a processor blade shares with a task.
//!
//! Their layouts are protocols, and are defined in [`fatewire_wire::control_page`] and [`fatewire_wire::watermarks`].

use crate::shared::SharedWords;
use fatewire_wire::command::Attachment;
use fatewire_wire::control_page::{ControlPage, Gauge};
use fatewire_wire::watermarks::Watermarks;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

const NAME: &str = "fatewire-control-page";

/// Creates the control page of a task that was admitted with `maps`, and returns the descriptor to send to that task.
pub fn create(maps: &[Attachment]) -> io::Result<(ControlPage, OwnedFd)> {
    let (words, file) = SharedWords::create(NAME, ControlPage::words(maps))?;
    Ok((ControlPage::new(Arc::new(words), maps), file))
}

/// Maps the control page that a processor blade sent with an admission that has `maps`.
pub fn open(file: impl AsFd, maps: &[Attachment]) -> io::Result<ControlPage> {
    Ok(ControlPage::new(Arc::new(SharedWords::open(file, ControlPage::words(maps))?), maps))
}

/// Locks the file of a control page until it is closed. A process that exits drops such a lock before any of its pipes or
/// sockets ends, since the kernel puts those off until it has gone through all the descriptors.
pub fn lock(page: &ControlPage, file: impl AsFd) -> io::Result<()> {
    rustix::fs::fcntl_lock(file, rustix::fs::FlockOperation::NonBlockingLockExclusive)?;
    page.set_locked();
    Ok(())
}

/// Whether nobody has the [`lock`] of this file.
pub fn is_abandoned(file: impl AsFd) -> bool {
    const WRITE: libc::c_short = 1;
    let mut lock = libc::flock { l_type: WRITE, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: the call reads and writes only `lock`.
    let result = unsafe { libc::fcntl(file.as_fd().as_raw_fd(), libc::F_OFD_GETLK, &raw mut lock) };
    result == 0 && i32::from(lock.l_type) == libc::F_UNLCK
}

/// Opens the file of a control page that this process has mapped, which needs root.
pub fn file_of(page: &ControlPage) -> io::Result<OwnedFd> {
    let words = (**page.memory()).as_ref().as_ptr_range();
    let path = format!("/proc/self/map_files/{:x}-{:x}", words.start.addr(), words.end.addr().next_multiple_of(4096));
    std::fs::File::options().read(true).write(true).open(path).map(Into::into)
}

/// Maps the control page of another process that has one task, without its watermarks. That needs root.
pub fn of_process(pid: u32) -> io::Result<ControlPage> {
    let is_page = |path: &_| {
        std::fs::read_link(path).is_ok_and(|it| it.to_string_lossy().starts_with(&format!("/memfd:{NAME} ")))
    };
    let mut mapped = std::fs::read_dir(format!("/proc/{pid}/map_files"))?.flatten().map(|it| it.path());
    open_whole(
        std::fs::File::options().read(true).write(true).open(mapped.find(is_page).ok_or(io::ErrorKind::NotFound)?)?,
    )
}

fn open_whole(file: impl AsFd) -> io::Result<ControlPage> {
    let bytes = usize::try_from(rustix::fs::fstat(&file)?.st_size).map_err(io::Error::other)?;
    let words = (bytes / size_of::<AtomicU64>()).max(ControlPage::words(&[]));
    Ok(ControlPage::new(Arc::new(SharedWords::open(file, words)?), &[]))
}

/// Maps one gauge of a control page, for the rest of this process's life.
pub fn open_gauge(file: impl AsFd, gauge: Gauge) -> io::Result<&'static AtomicU64> {
    Ok(Box::leak(Box::new(open_whole(file)?)).gauge(gauge))
}

/// Maps the watermarks that a processor blade sent.
pub fn open_watermarks(file: impl AsFd, extents: usize) -> io::Result<Watermarks> {
    Ok(Watermarks::new(Arc::new(SharedWords::open(file, Watermarks::words(extents))?), 0))
}

/// Wakes whoever is in [`await_nudge`] on this control page.
pub fn nudge(page: &ControlPage) {
    ring(page.gauge(Gauge::Nudges));
}

/// Sleeps until there have been more than `seen` of [`Gauge::Nudges`], for at most `limit`.
pub fn await_nudge(page: &ControlPage, seen: u64, limit: Duration) {
    await_ring(page.gauge(Gauge::Nudges), seen, limit);
}

/// Adds one to a word of shared memory, and wakes whoever is in [`await_ring`] on it.
pub fn ring(bell: &AtomicU64) {
    bell.fetch_add(1, SeqCst);
    // SAFETY: the call only takes the address for a key, and touches no memory.
    unsafe { libc::syscall(libc::SYS_futex, bell.as_ptr(), libc::FUTEX_WAKE, i32::MAX) };
}

/// Sleeps until `bell` is no longer `seen`, for at most `limit`.
pub fn await_ring(bell: &AtomicU64, seen: u64, limit: Duration) {
    let limit = libc::timespec { tv_sec: limit.as_secs().cast_signed(), tv_nsec: limit.subsec_nanos().into() };
    // SAFETY: the call only reads the word and the limit.
    unsafe { libc::syscall(libc::SYS_futex, bell.as_ptr(), libc::FUTEX_WAIT, seen, &raw const limit) };
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::control_page::{Cell, Delivery, Switch};
    use fatewire_wire::domain::Edge;
    use fatewire_wire::{Generation, MapId, SwitchEpoch};

    const CELL: Cell = Cell { index: 3, mapping: MapId(77) };

    fn switch(switch_epoch: u64) -> Switch {
        Switch {
            switch_epoch: SwitchEpoch(switch_epoch),
            name: "r0 switch".into(),
            address: "[::1]:7000".parse().unwrap(),
        }
    }

    #[test]
    fn both_ends_of_a_shared_control_page_see_the_same() {
        let (processor, file) = create(&[]).unwrap();
        let task = open(&file, &[]).unwrap();
        processor.set_switch(&switch(2));
        processor.assign(CELL);
        assert_eq!((task.switch(), task.cell(MapId(77)), task.cell(MapId(78))), (Some(switch(2)), Some(CELL), None));
        assert_eq!(task.check_delivery(CELL, Generation(0), Edge::READ, SwitchEpoch(2)), Delivery::Deliver);
        assert_eq!(task.check_delivery(CELL, Generation(0), Edge::WROTE, SwitchEpoch(1)), Delivery::OtherSwitchEpoch);
        assert_eq!(processor.touch(CELL), (Generation(0), Edge::TOUCHED));
        assert!(rustix::fs::ftruncate(&file, 0).is_err(), "a task could fault its processor");
    }

    #[test]
    fn each_volume_of_an_admission_has_watermarks_of_its_own_that_both_ends_see() {
        use fatewire_wire::{GroupId, PipelineId, RegionId, page::Watermark, view::Extent};
        let maps = [(1, true, 2), (2, false, 5), (3, true, 1)].map(|(id, durable, extents)| {
            let extents = vec![Extent { first: 0, pages: 1, group: GroupId(1), pipeline: PipelineId(0) }; extents];
            Attachment {
                mapping: MapId(id),
                region: RegionId(id),
                bytes: 4096,
                durable,
                last_mounted_at: None,
                is_read_only: false,
                compress: false,
                extents,
            }
        });
        let (processor, file) = create(&maps).unwrap();
        let (task, places) = (open(&file, &maps).unwrap(), [(1, 0), (1, 1), (3, 0)]);
        for (seq, (id, extent)) in (1..).zip(places) {
            task.watermarks(MapId(id)).unwrap().raise(extent, Watermark(seq));
        }
        let seen = places.map(|(id, extent)| processor.watermarks(MapId(id)).unwrap().get(extent));
        assert_eq!(seen, [1, 2, 3].map(Watermark));
        assert!(task.watermarks(MapId(2)).is_none());
    }
}
