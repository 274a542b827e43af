use super::*;
use crate::frames::{PACKED_BYTES_MAX, SPAN};
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// In these tests, packing a page drops the zeros at its end.
fn trimmed(image: &[u8]) -> Vec<u8> {
    image[..image.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)].to_vec()
}

fn read(table: &PageTable, page: u32) -> Option<Vec<u8>> {
    let buffer = &mut [0; _];
    match table.get(page, || buffer) {
        Stored::Hole => None,
        Stored::Zeros => Some(Vec::new()),
        Stored::Whole(image) => Some(trimmed(image)),
        Stored::Packed(bytes) => Some(bytes.to_vec()),
    }
}

fn write(table: &mut PageTable, page: u32, bytes: &[u8]) {
    let mut image = [0; FRAME_BYTES];
    image[..bytes.len()].copy_from_slice(bytes);
    match table.get_mut(page) {
        Some(frame) => *frame = image,
        None => drop(table.insert(page, Frame::new(&image).unwrap())),
    }
}

/// Makes a pass, and returns what to pack.
fn age(table: &mut PageTable) -> Vec<(u32, Vec<(u32, Packing)>)> {
    let mut pass = Pass::default();
    let spans: Vec<_> = std::iter::from_fn(|| table.age(&mut pass)).flatten().collect();
    let packing = |page| match read(table, page).unwrap() {
        bytes if bytes.is_empty() => (page, Packing::Zeros),
        bytes if bytes.len() > PACKED_BYTES_MAX => (page, Packing::Whole),
        bytes => (page, Packing::Packed(bytes)),
    };
    spans.into_iter().map(|span| (span.first, span.pages.into_iter().map(packing).collect())).collect()
}

/// The frames that hold these pages.
fn frames(table: &PageTable, pages: Range<u32>) -> usize {
    let numbers = pages.flat_map(|page| match table.place(page) {
        Place::Hole | Place::Zeros => Vec::new(),
        Place::Frame(frame) => vec![frame.get()],
        Place::Bundle(first) => Bundle(first).dissolve().into_iter().map(Frame::into_number).collect(),
    });
    numbers.collect::<BTreeSet<_>>().len()
}

#[test]
fn the_table_agrees_with_a_set_across_nodes() {
    let (mut table, branch) = (PageTable::default(), 1 << ROOT_SHIFT);
    let edges = [ENTRIES, branch, branch + ENTRIES, 5 * branch];
    let near: Vec<_> = edges.into_iter().flat_map(|edge| edge - 2..edge + 2).collect();
    let mut held: BTreeSet<_> = near.iter().copied().collect();
    held.iter().for_each(|page| write(&mut table, *page, &[1]));
    for range in [0..0, ENTRIES - 1..ENTRIES + 1, 2000..branch + 1, 0..4 * branch, 0..u32::MAX] {
        table.remove(range.clone());
        held.retain(|page| !range.contains(page));
        assert_eq!(table.pages(), held.len());
        for &page in &near {
            assert_eq!(read(&table, page).is_some(), held.contains(&page));
            assert_eq!(table.next(page), held.range(page..).next().copied());
        }
    }
    let root = table.root().unwrap();
    assert!(table.node(root).iter().all(|it| it.load(Relaxed) == 0), "an empty table keeps no branch");
}

#[test]
fn the_second_pass_packs_what_was_not_written_and_a_settled_table_needs_no_more() {
    let mut table = PageTable::default();
    (0..3 * SPAN).for_each(|page| write(&mut table, page, &vec![1; [1000, 0, 4000][(page / SPAN) as usize]]));
    assert!(age(&mut table).is_empty());
    write(&mut table, 5, &[2]);
    let pass = |table: &mut PageTable| {
        age(table).iter().for_each(|(first, packings)| drop(table.pack(*first, packings)));
        [0, 1, 2].map(|span| frames(table, span * SPAN..(span + 1) * SPAN))
    };
    assert_eq!([(); 3].map(|()| pass(&mut table)), [[17, 0, 64], [16, 0, 64], [16, 0, 64]]);
    assert_eq!(table.age(&mut Pass::default()), None);
    table.remove(0..SPAN / 2);
    assert_eq!(pass(&mut table), [8, 0, 64]);
}

#[test]
fn pages_in_lone_bundles_share_one_once_they_are_cold_unless_they_are_written_meanwhile() {
    let mut table = PageTable::default();
    assert!((0..SPAN).all(|page| table.insert_lone(page, &[1; 1000]).unwrap()));
    assert!(age(&mut table).is_empty() && frames(&table, 0..SPAN) == 64);
    let cold = age(&mut table);
    assert!(!table.insert_lone(5, &[2]).unwrap());
    drop(table.pack(0, &cold[0].1));
    assert_eq!((frames(&table, 0..SPAN), table.lone(4), table.lone(5)), (17, None, Some(vec![2])));
    for _ in 0..3 {
        age(&mut table).iter().for_each(|(first, packings)| drop(table.pack(*first, packings)));
    }
    assert_eq!((frames(&table, 0..SPAN), table.age(&mut Pass::default())), (16, None));
}

#[test]
fn pages_keep_their_bytes_and_never_take_more_than_a_frame_each() {
    for seed in 0..10 {
        let (mut table, mut random) = (PageTable::default(), StdRng::seed_from_u64(seed));
        let (mut model, mut pending, mut packed) = (BTreeMap::new(), Vec::new(), 0);
        let all = ENTRIES - SPAN..ENTRIES + SPAN;
        for _ in 0..200 {
            let first = random.random_range(all.clone());
            let some = first..all.end.min(first + random.random_range(1..60));
            match random.random_range(0..6) {
                0 | 1 => pending = age(&mut table),
                2 => pending.drain(..).for_each(|(first, packings)| drop(table.pack(first, &packings))),
                3 => {
                    table.remove(some.clone());
                    model.retain(|page, _| !some.contains(page));
                }
                _ => some.for_each(|page| {
                    let lengths = [0, PACKED_BYTES_MAX, random.random_range(1..=FRAME_BYTES)];
                    let mut bytes = vec![0; *lengths.choose(&mut random).unwrap()];
                    random.fill(&mut bytes[..]);
                    match trimmed(&bytes) {
                        packed if (1..=PACKED_BYTES_MAX).contains(&packed.len()) && random.random() => {
                            table.insert_lone(page, &packed).unwrap();
                        }
                        _ => write(&mut table, page, &bytes),
                    }
                    model.insert(page, trimmed(&bytes));
                }),
            }
            assert!(all.clone().all(|page| read(&table, page).as_ref() == model.get(&page)), "seed {seed}");
            assert!(table.pages() == model.len() && frames(&table, all.clone()) <= model.len(), "seed {seed}");
            packed += all.clone().filter(|page| table.is_packed(*page)).count();
        }
        assert!(packed > 1000, "seed {seed}: {packed}");
    }
}
