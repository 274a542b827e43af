//! The store of a memory blade.

use crate::store::{Content, Edit, Pages, Store, StoreError};
use fatewire_sys::frames::Frame;
use fatewire_wire::{GroupId, Page, Position};
use std::ops::Range;

/// Pages under one leaf of the index. A full leaf costs 0.2% of its pages, and a lone page pays 12%.
const LEAF_PAGES: u32 = 64;

/// Freeing more leaves than this takes long enough to delay a heartbeat, so another thread does it.
const LEAVES_FREED_IN_LINE_MAX: usize = 64;

type Leaf = [Option<Frame>; LEAF_PAGES as usize];

/// Keeps pages in this process's memory, and nothing across a restart.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryStore;

impl Store for MemoryStore {
    type Pages = MemoryPages;

    fn open(&self, _: GroupId, _: u32) -> Result<MemoryPages, StoreError> {
        Ok(MemoryPages { leaves: Vec::new(), position: Position::default() })
    }

    fn remove(&self, _: GroupId) -> Result<(), StoreError> {
        Ok(())
    }

    fn groups(&self) -> Vec<GroupId> {
        Vec::new()
    }
}

/// One copy in memory. Holes take no room.
#[derive(Debug)]
pub struct MemoryPages {
    leaves: Vec<Option<Box<Leaf>>>,
    position: Position,
}

fn split(page: u32) -> (usize, usize) {
    ((page / LEAF_PAGES) as usize, (page % LEAF_PAGES) as usize)
}

impl MemoryPages {
    fn write(&mut self, page: u32, image: &Page) -> Result<(), StoreError> {
        let (leaf, index) = split(page);
        if self.leaves.len() <= leaf {
            self.leaves.resize_with(leaf + 1, || None);
        }
        match &mut self.leaves[leaf].get_or_insert_with(|| Box::new([const { None }; _]))[index] {
            Some(frame) => frame.copy_from_slice(image),
            hole => {
                *hole = Some(Frame::new(image).map_err(|error| StoreError(format!("it is out of memory: {error}")))?)
            }
        }
        Ok(())
    }

    fn discard(&mut self, mut pages: Range<u32>) {
        while !pages.is_empty() {
            let (leaf, index) = split(pages.start);
            let count = (LEAF_PAGES - pages.start % LEAF_PAGES).min(pages.end - pages.start);
            let Some(entry) = self.leaves.get_mut(leaf) else { return };
            if let Some(frames) = entry {
                frames[index..][..count as usize].fill_with(|| None);
                if frames.iter().all(Option::is_none) {
                    *entry = None;
                }
            }
            pages.start += count;
        }
    }
}

impl Pages for MemoryPages {
    fn position(&self) -> Position {
        self.position
    }

    fn read(&mut self, page: u32) -> Result<Content<'_>, StoreError> {
        let (leaf, index) = split(page);
        let frame = self.leaves.get(leaf).and_then(|leaf| leaf.as_ref()?[index].as_deref());
        Ok(frame.map_or(Content::Hole, Content::Data))
    }

    fn next_filled(&self, page: u32) -> Option<u32> {
        let leaves = (page / LEAF_PAGES..).zip(self.leaves.get(split(page).0..)?);
        let mut frames =
            leaves.filter_map(|(number, leaf)| Some((number * LEAF_PAGES..).zip(leaf.as_deref()?))).flatten();
        frames.find(|(number, frame)| *number >= page && frame.is_some()).map(|(number, _)| number)
    }

    fn commit(&mut self, edits: &[Edit<'_>], position: Position) -> Result<(), StoreError> {
        for edit in edits {
            match edit {
                Edit::Write(page, image) => self.write(*page, image)?,
                Edit::Discard(pages) => self.discard(pages.clone()),
                Edit::Poison(page) => return Err(StoreError(format!("it was sent page {page} as corrupt"))),
            }
        }
        self.position = position;
        Ok(())
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
}

impl Drop for MemoryPages {
    fn drop(&mut self) {
        if self.leaves.iter().flatten().count() > LEAVES_FREED_IN_LINE_MAX {
            let leaves = std::mem::take(&mut self.leaves);
            // If no thread can be had, the closure is dropped here, which frees the pages all the same.
            let _ = std::thread::Builder::new().name("free".into()).spawn(move || drop(leaves));
        }
    }
}
