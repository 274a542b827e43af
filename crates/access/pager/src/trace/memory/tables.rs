//! Makes *relocated tables* pageable: the parts of a program or a library that its loader writes and then makes read-only.
//!
//! They are written pages of a private file mapping, where a userfaultfd hears of no missing page. So the stub puts an anonymous
//! copy in their place, while no other thread could change them. `journal/decisions/relocated-tables.md` has the reasons.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Weak};

use fatewire_paging::abi::PAGE;
use fatewire_paging::pages;
use fatewire_sys::proc::{self, Layout, RelocatedTable};
use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;
use foldhash::HashMap;
use rustix::fs::{Mode, OFlags, ResolveFlags, open, openat2};

use crate::calls::outcome::{Handled, Unhandled, to};
use crate::calls::registers::{int, is_restarting, span};
use crate::trace::Tracer;
use crate::trace::gate::Errand;

/// A table is worth its copy if it has this many written pages, and either the task has had to evict, or the table takes
/// `1 / CAP_SHARE` of the cap.
const PAGES_MIN: u64 = 64;
const CAP_SHARE: u64 = 128;
/// The most files that the pager keeps open for copies.
const FILES_MAX: usize = 48;
/// The file systems that a fault server may read, since they wait for no process and no network.
const LOCAL: [&str; 10] = ["ext4", "ext3", "xfs", "btrfs", "f2fs", "zfs", "erofs", "squashfs", "tmpfs", "overlay"];

/// The files behind the task's copies, by device and inode.
#[derive(Default)]
pub struct Originals(HashMap<(u64, u64), Weak<File>>);

/// A table that is to be copied.
#[derive(Clone)]
pub struct Wanted {
    pub table: RelocatedTable,
    file: Arc<File>,
}

impl Originals {
    fn of(&mut self, id: Tid, table: &RelocatedTable) -> Option<Arc<File>> {
        self.0.retain(|_, file| file.strong_count() > 0);
        let file = open_original(id, table)?;
        // The numbers in `maps` are not unique across a btrfs's subvolumes or an overlay's layers. Those of `stat` are.
        let key = file.metadata().map(|it| (it.dev(), it.ino())).ok()?;
        self.0.get(&key).and_then(Weak::upgrade).or_else(|| {
            let file = Arc::new((self.0.len() < FILES_MAX).then_some(file)?);
            self.0.insert(key, Arc::downgrade(&file));
            Some(file)
        })
    }
}

/// Opens a table's file by its path, without waiting for any file system on the way.
fn open_original(id: Tid, table: &RelocatedTable) -> Option<File> {
    let root = open(format!("/proc/{}/root", id.0), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let how = ResolveFlags::CACHED | ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS;
    // A mount anywhere on the host makes such a look-up give up.
    let found =
        (0..4).find_map(|_| openat2(&root, &table.path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), how).ok())?;
    let (device, kind) = proc::mount_of(id, &found)?;
    let found = (device == table.file.0 && LOCAL.contains(&&*kind)).then(|| File::from(found))?;
    found.metadata().ok().filter(|it| it.is_file() && it.ino() == table.file.1)?;
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&found));
    open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok().map(File::from)
}

impl Tracer {
    fn is_worth_copying(&self, pages: u64) -> bool {
        let budget = &self.pager.budget;
        pages >= PAGES_MIN && (budget.has_evicted() || pages >= budget.cap().cast_unsigned() / CAP_SHARE)
    }

    /// Chooses which of a process's `tables` it is to copy before it goes on.
    pub(in crate::trace) fn choose_tables(&mut self, id: Tid, mut tables: Vec<RelocatedTable>) {
        tables.retain(|it| {
            self.is_worth_copying(it.written_pages) && self.census.threads[&id].confinement.allows_copying()
        });
        let wanted =
            tables.into_iter().filter_map(|table| Some(Wanted { file: self.originals.of(id, &table)?, table }));
        self.census.thread(id).tables = wanted.collect();
    }

    /// Looks for tables after an `mprotect` that may have been a loader's.
    pub(super) fn find_tables(&mut self, id: Tid, call: &Registers) {
        let is_alone = self.census.is_alone(id);
        if int(call.rdx) == libc::PROT_READ
            && self.census.thread(id).tables.is_empty()
            && self.is_worth_copying(call.rsi / PAGE)
            && self.census.image(id).is_some_and(|it| !it.space.pages_any(&span(call.rdi, 1)))
            && (is_alone || proc::is_in_loader(id, call.rip))
            && let Ok(Layout { mut tables, .. }) = proc::layout(id)
        {
            // A library that is being loaded is its loader's alone. Another thread could unload or patch any other.
            tables.retain(|table| is_alone || table.addresses == (call.rdi..call.rdi.saturating_add(call.rsi)));
            self.choose_tables(id, tables);
        }
    }

    /// Has a thread that is between calls copy the chosen tables, and returns whether it does. It waits only if the space
    /// has other threads, or has an evictor and eviction has not been paused.
    pub(in crate::trace) fn copy_tables(&mut self, id: Tid, group_stopped: bool) -> Result<bool, Unhandled> {
        let has_tables = !self.census.thread(id).tables.is_empty();
        let image = self.census.image(id).filter(|it| has_tables && !it.locks_new_mappings);
        let Some(space) = image.map(|image| Arc::clone(&image.space)) else { return Ok(false) };
        let registers = id.registers()?;
        if is_restarting(&registers) {
            return Ok(false);
        } else if self.control.is_untraced(id) {
            self.release(id);
            return Ok(self.borrow(id, Errand::GoOn));
        }
        self.census.wait_for_owner(id)?;
        // A copy may land on addresses that an eviction has been ordered for.
        self.census.pause_eviction(id, &space)?;
        self.begin_copying(id, registers, group_stopped).map(|()| true)
    }

    /// Starts paging the copy that a thread has made.
    pub(in crate::trace) fn adopt_table(&mut self, id: Tid, Wanted { table, file }: Wanted) -> Handled {
        let Some(image) = self.census.image(id) else { return Ok(()) };
        let copied = image.space.update()?.copied(pages(table.addresses), file, table.offset / PAGE);
        self.pager.make_room();
        copied.map_err(to("page a copy of a program's tables"))
    }
}
