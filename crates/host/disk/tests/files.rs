//! The store on real files.

use fatewire_blade::{Content, Edit, Pages, Store};
use fatewire_disk::{DiskStore, FORMAT_VERSION};
use fatewire_wire::{EXTENT_PAGES_MAX, GroupId, PAGE_SIZE, Position};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use tempfile::tempdir;
use xxhash_rust::xxh3::xxh3_64;

const MIB: u64 = 1 << 20;
const LAST: u32 = EXTENT_PAGES_MAX - 1;

fn at(seq: u64) -> Position {
    Position { term: 3, seq }
}

fn room(dir: &Path) -> u64 {
    fs::metadata(dir.join("pages")).unwrap().blocks() * 512
}

/// A fixture lists the blocks of a `pages` file that are not zeros, each after its offset.
fn fixture(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-{version}.blocks"))
}

/// Leaves a checkpoint, and a journal with each kind of change after it.
fn write_sample(dir: &Path) {
    let store = DiskStore::open(dir).unwrap();
    let mut copy = store.open(GroupId(7), EXTENT_PAGES_MAX).unwrap();
    copy.commit(&[Edit::Write(0, &[1; _]), Edit::Write(1, &[2; _]), Edit::Write(LAST, &[3; _])], at(1)).unwrap();
    store.open(GroupId(8), 1).unwrap().commit(&[], at(1)).unwrap();
    store.remove(GroupId(8)).unwrap();
    copy.commit(&[Edit::Discard(1..9), Edit::Poison(5), Edit::Write(6, &[4; _])], at(2)).unwrap();
    copy.sync().unwrap();
}

fn check_sample(dir: &Path) {
    let store = DiskStore::open(dir).unwrap();
    assert_eq!(store.groups(), [GroupId(7)]);
    let mut copy = store.open(GroupId(7), EXTENT_PAGES_MAX).unwrap();
    assert_eq!(copy.position(), at(2));
    assert_eq!(copy.read(0), Ok(Content::Data(&[1; _])));
    assert_eq!(copy.read(1), Ok(Content::Hole));
    assert_eq!(copy.read(5), Ok(Content::Corrupt));
    assert_eq!(copy.read(6), Ok(Content::Data(&[4; _])));
    assert_eq!(copy.next_filled(7), Some(LAST));
    assert_eq!(copy.read(LAST), Ok(Content::Data(&[3; _])));
}

#[test]
fn every_released_format_opens() {
    for version in 1..=FORMAT_VERSION {
        let dir = tempdir().unwrap();
        let file = File::create(dir.path().join("pages")).unwrap();
        for entry in fs::read(fixture(version)).unwrap().chunks(8 + PAGE_SIZE) {
            let (offset, image) = entry.split_first_chunk().unwrap();
            file.write_all_at(image, u64::from_le_bytes(*offset)).unwrap();
        }
        check_sample(dir.path());
    }
}

#[test]
#[ignore = "a tool, not a test: run it once for each new format version"]
fn record_fixture() {
    let dir = tempdir().unwrap();
    write_sample(dir.path());
    let mut entries = Vec::new();
    for (image, offset) in
        fs::read(dir.path().join("pages")).unwrap().chunks(PAGE_SIZE).zip((0u64..).step_by(PAGE_SIZE))
    {
        if image != [0; PAGE_SIZE] {
            entries.extend([&offset.to_le_bytes(), image].concat());
        }
    }
    File::create_new(fixture(FORMAT_VERSION)).unwrap().write_all_at(&entries, 0).unwrap();
}

#[test]
fn a_newer_format_is_refused_and_left_alone() {
    let dir = tempdir().unwrap();
    write_sample(dir.path());
    let path = dir.path().join("pages");
    let mut bytes = fs::read(&path).unwrap();
    bytes[16] += 1;
    let hash = xxh3_64(&bytes[8..PAGE_SIZE / 2]);
    bytes[..8].copy_from_slice(&hash.to_le_bytes());
    fs::write(&path, &bytes).unwrap();

    let error = DiskStore::open(dir.path()).unwrap_err();
    assert!(error.0.contains("run a newer release"), "{error}");
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn a_folder_serves_one_blade_at_a_time() {
    let dir = tempdir().unwrap();
    write_sample(dir.path());
    let first = DiskStore::open(dir.path()).unwrap();
    std::thread::scope(|scope| {
        let second = scope.spawn(|| check_sample(dir.path()));
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert!(!second.is_finished());
        drop(first);
    });
}

#[test]
fn terabytes_of_sparse_copies_take_the_room_of_what_was_written() {
    let dir = tempdir().unwrap();
    let store = DiskStore::open(dir.path()).unwrap();
    let mut copies: Vec<_> = (0..512).map(|group| store.open(GroupId(group), EXTENT_PAGES_MAX).unwrap()).collect();
    copies.iter_mut().for_each(|copy| copy.commit(&[Edit::Write(LAST, &[9; _])], at(1)).unwrap());
    copies.into_iter().for_each(|mut copy| copy.sync().unwrap());
    drop(store);

    let store = DiskStore::open(dir.path()).unwrap();
    assert_eq!(store.open(GroupId(511), EXTENT_PAGES_MAX).unwrap().read(LAST), Ok(Content::Data(&[9; _])));
    assert!(room(dir.path()) < 8 * MIB, "8 TiB of copies take {} bytes", room(dir.path()));
}

#[test]
fn room_is_reused_after_overwrites_and_given_back_after_a_removal() {
    let dir = tempdir().unwrap();
    let store = DiskStore::open(dir.path()).unwrap();
    let mut copy = store.open(GroupId(1), EXTENT_PAGES_MAX).unwrap();
    for page in 0..60_000 {
        copy.commit(&[Edit::Write(page % 256, &[1; _])], at(page.into())).unwrap();
    }
    assert!(room(dir.path()) < 80 * MIB, "1 MiB, written 234 times, takes {} bytes", room(dir.path()));

    for page in 0..40_000 {
        copy.commit(&[Edit::Write(page, &[2; _])], at(page.into())).unwrap();
    }
    assert!(room(dir.path()) > 150 * MIB);
    drop(copy);
    store.remove(GroupId(1)).unwrap();
    assert!(room(dir.path()) < 20 * MIB, "an empty store takes {} bytes", room(dir.path()));
}

#[test]
fn a_page_reads_back_at_every_stage_of_its_way_to_the_disk() {
    let dir = tempdir().unwrap();
    let mut copy = DiskStore::open(dir.path()).unwrap().open(GroupId(1), 4096).unwrap();
    let image = |page: u32| [(page % 251) as u8; PAGE_SIZE];
    for page in 0..4096 {
        copy.commit(&[Edit::Write(page, &image(page))], at(page.into())).unwrap();
        for earlier in [0, 1, 200, 300, 600].map(|back| page.saturating_sub(back)) {
            assert!(copy.read(earlier) == Ok(Content::Data(&image(earlier))), "page {earlier}, after {page}");
        }
    }
}
