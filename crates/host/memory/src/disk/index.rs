//! Where each page of one replica is in the file, and what proves its contents.

use std::collections::BTreeMap;
use std::ops::Range;

const LEAF_PAGES: u32 = u64::BITS;

/// One image in the file. A read that finds any other there, even an earlier one of the same page, fails its tag.
#[derive(Clone, Copy)]
pub struct Place {
    pub slot: u32,
    pub nonce: [u8; 8],
    pub tag: [u8; 16],
}

impl Place {
    /// The place of a page that is filled, and has no image in the file.
    pub const NOWHERE: Self = Self { slot: u32::MAX, nonce: [0; _], tag: [0; _] };

    pub fn slot(self) -> Option<u32> {
        Some(self.slot).filter(|slot| *slot != Self::NOWHERE.slot)
    }
}

struct Leaf {
    /// A bit for each page that is not a hole.
    filled: u64,
    places: Box<[Place; LEAF_PAGES as usize]>,
}

#[derive(Default)]
pub struct Index(BTreeMap<u32, Leaf>);

impl Index {
    pub fn get(&self, page: u32) -> Option<Place> {
        let (leaf, bit) = (self.0.get(&(page / LEAF_PAGES))?, page % LEAF_PAGES);
        (leaf.filled >> bit & 1 == 1).then(|| leaf.places[bit as usize])
    }

    pub fn set(&mut self, page: u32, place: Place) {
        let blank = || Leaf { filled: 0, places: Box::new([Place::NOWHERE; _]) };
        let (leaf, bit) = (self.0.entry(page / LEAF_PAGES).or_insert_with(blank), page % LEAF_PAGES);
        leaf.filled |= 1 << bit;
        leaf.places[bit as usize] = place;
    }

    /// The first page from `page` on that is not a hole.
    pub fn next(&self, page: u32) -> Option<u32> {
        self.0.range(page / LEAF_PAGES..).find_map(|(number, leaf)| {
            let first = page.max(number * LEAF_PAGES);
            let later = leaf.filled >> (first % LEAF_PAGES);
            (later != 0).then(|| first + later.trailing_zeros())
        })
    }

    /// Makes holes of these pages, and returns their slots.
    pub fn remove(&mut self, pages: Range<u32>) -> Vec<u32> {
        let (mut slots, first) = (Vec::new(), pages.start / LEAF_PAGES);
        let emptied = self.0.extract_if(first..pages.end.div_ceil(LEAF_PAGES).max(first), |number, leaf| {
            for bit in (0..LEAF_PAGES).filter(|bit| pages.contains(&(number * LEAF_PAGES + bit))) {
                slots.extend(std::mem::replace(&mut leaf.places[bit as usize], Place::NOWHERE).slot());
                leaf.filled &= !(1 << bit);
            }
            leaf.filled == 0
        });
        emptied.for_each(drop);
        slots
    }

    /// The slots of all pages, a few at a time.
    pub fn into_slots(self) -> impl Iterator<Item = Vec<u32>> {
        self.0.into_values().map(|leaf| leaf.places.iter().filter_map(|place| place.slot()).collect())
    }

    /// Whether it has room for more than this many pages.
    pub fn is_larger_than(&self, pages: usize) -> bool {
        self.0.len() > pages / LEAF_PAGES as usize
    }
}
