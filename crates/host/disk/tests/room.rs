//! A store on a full disk, and one with a large root.

use fatewire_blade::{Content, Edit, Pages, Store, StoreError};
use fatewire_disk::Limits;
use fatewire_disk::fake::{FakeDisk, OTHERS_BLOCKS, TINY};
use fatewire_wire::{EXTENT_PAGES_MAX, GroupId, Position};
use std::ops::Range;

const AT: Position = Position { term: 1, seq: 1 };

/// Fills pages with `byte`, in commits as large as those of a rebuild.
fn write(copy: &mut impl Pages, pages: impl Iterator<Item = u32>, byte: u8) -> Result<(), StoreError> {
    let image = [byte; _];
    let edits: Vec<_> = pages.map(|page| Edit::Write(page, &image)).collect();
    edits.chunks(64).try_for_each(|chunk| copy.commit(chunk, AT))?;
    copy.sync()
}

fn check(copy: &mut impl Pages, pages: Range<u32>, byte: u8) {
    for page in pages {
        assert!(copy.read(page) == Ok(Content::Data(&[byte; _])), "page {page}");
    }
}

fn open(disk: &FakeDisk, limits: Limits, group: u64) -> impl Pages + use<> {
    disk.open(limits).unwrap().open(GroupId(group), EXTENT_PAGES_MAX).unwrap()
}

#[test]
fn a_checkpoint_ends_the_need_for_one_however_large_the_root_is() {
    let (disk, limits) = (FakeDisk::default(), Limits { retired_slots: 4, ..Limits::default() });
    write(&mut open(&disk, limits, 1), (0..2000).map(|leaf| leaf * 512), 1).unwrap();
    let mut copy = open(&disk, limits, 1);
    // The root takes more slots than the limit. The fuse ends a loop of checkpoints.
    disk.pages.fail_after(Some(300));
    let syncs = disk.pages.syncs();
    for byte in 0..2 {
        write(&mut copy, 0..1, byte).unwrap();
    }
    assert_eq!(disk.pages.syncs(), syncs + 2);
}

#[test]
fn a_store_that_has_filled_its_disk_starts_and_overwrites_and_frees_a_copy() {
    for (limits, stride) in [(TINY, 1), (Limits::default(), 1), (Limits::default(), 512)] {
        let disk = FakeDisk::default();
        write(&mut open(&disk, limits, 1), 0..1000, 1).unwrap();
        disk.pages.fill_disk();
        let mut next = 0;
        for round in 0..20 {
            let mut scratch = open(&disk, limits, 2);
            while write(&mut scratch, next * stride..next * stride + 1, 9).is_ok() {
                next += 1;
            }
            disk.cut_power(round.into());
            write(&mut open(&disk, limits, 1), 0..1000, round).unwrap();
        }
        assert!(next >= if stride == 1 { 500 } else { 240 }, "only {next} holes could be written");
        let store = disk.open(limits).unwrap();
        store.remove(GroupId(2)).and_then(|()| store.reclaim()).unwrap();
        let mut copy = open(&disk, limits, 1);
        check(&mut copy, 0..1000, 19);
        write(&mut copy, 1000..1200, 1).unwrap();
    }
}

#[test]
fn a_store_finds_its_reserve_again_among_slots_that_it_gave_back() {
    let disk = FakeDisk::default();
    let mut copy = open(&disk, TINY, 1);
    write(&mut copy, 0..6000, 1).unwrap();
    drop(copy);
    let mut copy = open(&disk, TINY, 1);
    for first in [2500, 0] {
        copy.commit(&[Edit::Discard(first..first + 2500)], AT).unwrap();
        write(&mut copy, 5000..5001, 1).unwrap();
    }
    for round in 0..3 {
        disk.pages.fill_disk();
        copy = open(&disk, TINY, 1);
        write(&mut copy, 5000..6000, round).unwrap();
    }
    check(&mut copy, 5000..6000, 2);
}

#[test]
fn a_sparse_copy_of_a_store_can_be_overwritten_once_its_disk_is_full() {
    let disk = FakeDisk::default();
    write(&mut open(&disk, TINY, 1), 0..4000, 0).unwrap();
    disk.pages.make_sparse();
    let mut copy = open(&disk, TINY, 1);
    write(&mut copy, 0..1, 1).unwrap();
    disk.pages.fill_disk();
    write(&mut copy, 0..4000, 1).unwrap();
    check(&mut copy, 0..4000, 1);
}

#[test]
fn lanes_that_race_for_the_reserve_all_overwrite() {
    let disk = FakeDisk::default();
    let store = disk.open(Limits::default()).unwrap();
    let mut copies: Vec<_> = (0..24).map(|group| store.open(GroupId(group), 256).unwrap()).collect();
    for copy in &mut copies {
        write(copy, 0..256, 1).unwrap();
    }
    disk.pages.fill_disk();
    std::thread::scope(|scope| {
        for copy in &mut copies {
            scope.spawn(|| (0..10).for_each(|round| write(copy, 0..256, round).unwrap()));
        }
    });
}

#[test]
fn a_sparse_copy_of_a_store_leaves_room_for_the_disk_s_other_files() {
    let disk = FakeDisk::default();
    write(&mut open(&disk, TINY, 1), 0..8000, 0).unwrap();
    disk.pages.make_sparse();
    disk.pages.leave_room(8000);
    check(&mut open(&disk, TINY, 1), 0..8000, 0);
    assert!(disk.pages.room() > Some(OTHERS_BLOCKS - 128), "{:?} blocks are left", disk.pages.room());
    assert!(!disk.open(TINY).unwrap().room().unwrap().holds_zeros);
}

#[test]
fn writes_that_keep_to_the_reported_room_leave_some_for_other_files_and_so_do_overwrites() {
    let disk = FakeDisk::default();
    disk.pages.leave_room(3 * OTHERS_BLOCKS);
    let store = disk.open(Limits::default()).unwrap();
    let (mut copy, mut end) = (store.open(GroupId(1), EXTENT_PAGES_MAX).unwrap(), 0);
    while let writes @ 1.. = u32::try_from(store.room().unwrap().writes).unwrap() {
        write(&mut copy, end..end + writes, 1).unwrap();
        end += writes;
    }
    for page in (0..end).cycle().take(20_000) {
        write(&mut copy, page..page + 1, 2).unwrap();
    }
    assert!(end > 5000 && disk.pages.room() > Some(OTHERS_BLOCKS - 512), "{end} pages leave {:?}", disk.pages.room());
}
