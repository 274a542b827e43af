//! One replica in memory.

use crate::heat::Sampler;
use crate::{Shared, packer};
use fatewire_blade::{Content, Edit, Pages, StoreError};
use fatewire_sys::cooperative::Yielder;
use fatewire_sys::frames::{Frame, Packing, PageTable, SPAN, Stored};
use fatewire_wire::retry_table::RetryTable;
use fatewire_wire::{GroupId, MapId, PAGE_SIZE, Page, Position, TaskId, packing};
use std::io;
use std::sync::Arc;

/// Freeing more pages than this takes long enough to delay a heartbeat, so another thread does it.
const PAGES_FREED_IN_LINE_MAX: usize = 4096;

/// That thread frees this many pages between its chances to yield.
const PAGES_FREED_AT_ONCE: u32 = 64;

/// What a corrupt page is packed to. No page unpacks from it, so a window leaves the read to the blade.
const CORRUPT: &[u8] = &[0xFF];

/// One replica in memory.
pub struct MemoryPages {
    shared: Arc<Shared>,
    group: GroupId,
    pub(crate) table: PageTable,
    position: Position,
    retry_table: RetryTable,
    /// The last packed page that was read. The packer takes it away, so an idle replica has none.
    pub(crate) unpacked: Option<Box<Page>>,
    sampler: Sampler,
}

fn out_of_memory(error: &io::Error) -> StoreError {
    StoreError(format!("it is out of memory: {error}"))
}

impl MemoryPages {
    pub(crate) fn new(shared: Arc<Shared>, group: GroupId) -> Self {
        let (table, position, retry_table, unpacked, sampler) = Default::default();
        Self { shared, group, table, position, retry_table, unpacked, sampler }
    }

    fn write(&mut self, page: u32, image: &Page) -> Result<(), StoreError> {
        if let Some(frame) = self.table.get_mut(page) {
            frame.copy_from_slice(image);
            return Ok(());
        }
        self.shared.gauge.took(image.len());
        let placed = Frame::new(image).and_then(|frame| self.place(page, frame));
        placed.map(drop).map_err(|error| out_of_memory(&error))
    }

    /// Makes a page corrupt, because the disk from which this replica is built has lost it.
    fn poison(&mut self, page: u32) -> Result<(), StoreError> {
        self.table.remove(page..page + 1);
        self.write(page, &[0; _])?;
        let packed = self.table.pack_now(page, &[(page, Packing::Packed(CORRUPT.into()))]);
        packed.map(drop).map_err(|error| out_of_memory(&error))
    }

    /// Gives a page the image in `frame`, and returns the frame that it had.
    #[inline]
    pub(crate) fn place(&mut self, page: u32, frame: Frame) -> io::Result<Option<Frame>> {
        // The switch charges an overwrite only for what it adds once packed, and writes can outrun the packer.
        if self.shared.gauge.supply().allowance.is_some() && self.table.is_packed(page) {
            self.table.insert(page, frame)?;
            self.pack_now(&[page]);
            return Ok(None);
        }
        self.table.insert(page, frame)
    }

    /// Packs these pages without waiting for them to go cold.
    fn pack_now(&mut self, pages: &[u32]) {
        for span in pages.chunk_by(|one, next| one / SPAN == next / SPAN) {
            let packings: Vec<_> =
                span.iter().filter_map(|page| Some((*page, packer::pack(self.table.whole(*page)?)))).collect();
            // Without memory for a new bundle, the pages keep their frames.
            let _ = self.table.pack_now(span[0], &packings);
        }
    }

    /// Gives a packed page a frame of its own again.
    pub(crate) fn thaw(&mut self, page: u32) {
        let (buffer, mut image) = (&mut [0; _], [0; _]);
        if let Stored::Packed(bytes) = self.table.get(page, || buffer)
            && packing::unpack(bytes, &mut image).is_ok()
        {
            // Without memory, it stays packed.
            let _ = self.write(page, &image);
        }
    }
}

impl Pages for MemoryPages {
    fn position(&self) -> Position {
        self.position
    }

    fn retry_table(&self) -> Result<RetryTable, StoreError> {
        Ok(self.retry_table.clone())
    }

    fn forget(&mut self, tasks: &[TaskId], mappings: &[MapId]) -> Result<(), StoreError> {
        self.retry_table.forget(tasks, mappings);
        Ok(())
    }

    fn read(&mut self, page: u32) -> Result<Content<'_>, StoreError> {
        let buffer = &mut None;
        Ok(match self.table.get(page, || buffer.insert([0; _])) {
            Stored::Hole => Content::Hole,
            Stored::Zeros => Content::Data(&[0; PAGE_SIZE]),
            Stored::Whole(image) => Content::Data(image),
            Stored::Packed(bytes) => {
                if self.sampler.picks() {
                    self.shared.heat.add(self.group, page);
                }
                let image = self.unpacked.get_or_insert_with(|| Box::new([0; _]));
                packing::unpack(bytes, image).map_or(Content::Corrupt(None), |()| Content::Data(image))
            }
        })
    }

    fn read_packed<'a>(&self, page: u32, buffer: &'a mut Page) -> Option<&'a [u8]> {
        match self.table.get(page, || buffer) {
            Stored::Packed(bytes) if bytes != CORRUPT => Some(bytes),
            _ => None,
        }
    }

    fn place_packed(&mut self, page: u32, packed: &[u8]) -> Result<bool, StoreError> {
        // During a shortage an overwrite must not take a whole frame.
        if self.shared.gauge.supply().allowance.is_some() {
            return Ok(false);
        }
        if self.table.insert_lone(page, packed).map_err(|error| out_of_memory(&error))? {
            self.shared.gauge.took(PAGE_SIZE);
        }
        Ok(true)
    }

    fn prefetch(&self, page: u32) {
        self.table.prefetch(page);
    }

    fn next_filled(&self, page: u32) -> Option<u32> {
        self.table.next(page)
    }

    fn commit(&mut self, edits: &[Edit<'_>], position: Position) -> Result<(), StoreError> {
        for edit in edits {
            match edit {
                Edit::Write(page, image) => self.write(*page, image)?,
                Edit::Discard(pages) => self.table.remove(pages.clone()),
                Edit::Record(record) => self.retry_table.record(record),
                Edit::RetryTable(table) => self.retry_table.clone_from(table),
                Edit::CleanShutdowns(_) | Edit::Pedigree(_) => {}
                Edit::Clone(_) => unreachable!("this store cannot clone"),
                Edit::Poison(page, _) => self.poison(*page)?,
            }
        }
        // A rebuild would outrun the packer, and be given up though its copy fits.
        if edits.len() > 2 && self.shared.gauge.is_tight() {
            let page = |edit: &Edit<'_>| if let Edit::Write(page, _) = edit { Some(*page) } else { None };
            self.pack_now(&edits.iter().filter_map(page).collect::<Vec<_>>());
        }
        self.position = position;
        Ok(())
    }

    fn sow(&mut self, mut seed: Self) {
        std::mem::swap(&mut self.table, &mut seed.table);
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
}

impl Drop for MemoryPages {
    fn drop(&mut self) {
        if self.table.pages() > PAGES_FREED_IN_LINE_MAX {
            let (table, is_urgent) = (std::mem::take(&mut self.table), self.shared.gauge.is_tight());
            // If the thread cannot be started, the closure is dropped here, which also frees the pages.
            let _ = std::thread::Builder::new().name("free".into()).spawn(move || free(table, is_urgent));
        }
    }
}

/// Frees a dropped replica's pages. The thread inherits the core of the lane that dropped the replica, so it yields
/// often, unless others wait for the memory.
fn free(mut table: PageTable, is_urgent: bool) {
    let (mut yielder, mut end) = (Yielder::begin(), 0);
    while let Some(first) = table.next(end) {
        end = first + PAGES_FREED_AT_ONCE;
        table.remove(first..end);
        if !is_urgent {
            yielder.yield_if_due();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryStore, PipelineEnd};
    use fatewire_blade::Store;
    use fatewire_wire::blade::{Apply, Exposed, Tag};
    use zerocopy::TryFromBytes;

    const GROUP: GroupId = GroupId(0);

    #[test]
    fn a_corrupt_page_is_read_through_no_window_and_stays_corrupt_until_it_is_written() {
        let store = MemoryStore::new().unwrap();
        let (mut pages, window) = (store.open(GROUP, 64).unwrap(), store.window().unwrap());
        let (mut pipeline, root) = (PipelineEnd::open(&window.offer()).unwrap(), window.root(&mut pages).unwrap());
        pipeline.expose(&Exposed { tag: Tag::Exposed, group: GROUP.0.into(), root: root.into(), generation: 0.into() });
        let edits = [Edit::Write(0, &[1; _]), Edit::Write(1, &[1; _]), Edit::Poison(1, None), Edit::Poison(2, None)];
        pages.commit(&edits, Position::default()).unwrap();
        pages.pack_now(&[0, 1, 2]);
        for page in [1, 2] {
            pages.thaw(page);
            assert_eq!(pages.read(page), Ok(Content::Corrupt(None)));
            assert_eq!(pipeline.read(GROUP, page, &mut [0; _]), None);
            pages.write(page, &[2; _]).unwrap();
            assert!(pipeline.read(GROUP, page, &mut [0; _]) == Some(&[2; PAGE_SIZE]));
        }
    }

    #[test]
    fn a_packed_page_comes_back_as_it_was_written_and_is_corrupt_if_it_does_not_unpack() {
        let (mut pages, buffer) = (MemoryStore::new().unwrap().open(GROUP, 64).unwrap(), &mut [0; _]);
        let packed = packing::pack(&[7; _], buffer).unwrap();
        assert_eq!([pages.place_packed(0, packed), pages.place_packed(1, &[1, 2, 3])], [Ok(true), Ok(true)]);
        pages.poison(2).unwrap();
        assert_eq!([pages.read_packed(0, &mut [0; _]), pages.read_packed(2, &mut [0; _])], [Some(packed), None]);
        assert_eq!(pages.read(0), Ok(Content::Data(&[7; _])));
        assert_eq!(pages.read(1), Ok(Content::Corrupt(None)));
    }

    #[test]
    fn a_posted_page_that_is_packed_is_not_read_from_its_old_frame_and_thaws_if_it_is_read_often() {
        let store = MemoryStore::new().unwrap();
        let (mut pages, mut window) = (store.open(GROUP, 1024).unwrap(), store.window().unwrap());
        let (mut pipeline, root) = (PipelineEnd::open(&window.offer()).unwrap(), window.root(&mut pages).unwrap());
        pipeline.expose(&Exposed { tag: Tag::Exposed, group: GROUP.0.into(), root: root.into(), generation: 0.into() });
        window.report(0);
        let mut head = [0; size_of::<Apply>()];
        head[0] = Tag::Write as u8;
        let apply = Apply::try_read_from_bytes(&head).unwrap();
        pipeline.publish(pipeline.spare(GROUP).unwrap(), &[1; _], &apply, 0, true).unwrap();
        let mut read = || pipeline.read(GROUP, 0, &mut [0; _]).map(|body| body == [1; PAGE_SIZE]);

        let posted = window.poll().unwrap();
        window.settle(&posted, Some(&mut pages));
        pages.pack_now(&[0]);
        (1..1024).for_each(|page| pages.write(page, &[2; _]).unwrap());
        assert_eq!(read(), None);

        window.report(0);
        assert!((0..1024).all(|_| read() == Some(true)));
        window.report(0);
        assert_eq!(store.0.heat.take(), [(GROUP, 0)]);
        pages.thaw(0);
        assert!(!pages.table.is_packed(0) && read() == Some(true));
    }
}
