//! Tests of the store on real files, and of opening the formats of earlier releases.

use fatewire_blade::{Content, Edit, Pages, Store};
use fatewire_disk::fake::{FakeDisk, TINY};
use fatewire_disk::{DiskPages, DiskStore, FORMAT_VERSION, Medium};
use fatewire_wire::blade::checksum;
use fatewire_wire::lineage::{Form, Pedigree, Term};
use fatewire_wire::retry_table::{RetryRecord, RetryTable};
use fatewire_wire::{EXTENT_PAGES_MAX, Epoch, Generation, GroupId, MapId, PAGE_SIZE, Page, PortId, Position, TaskId};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use tempfile::{TempDir, tempdir};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MIB: u64 = 1 << 20;
const LAST: u32 = EXTENT_PAGES_MAX - 1;

const SHUTDOWN: Epoch = Epoch(4);

fn pedigree(form: Form) -> Pedigree {
    let term = Term {
        id: u64::MAX,
        start: at(1),
        members: vec!["disk0".into(), "disk1".into()],
        seals: true,
        is_degraded: false,
    };
    Pedigree { lineage: vec![Term::numbered(3), term], position: at(1), form }
}

fn retry_record(task: u64) -> RetryRecord {
    let port = PortId { task: TaskId(task), index: 1 };
    RetryRecord { port, slot: 2, serial: 41, mapping: MapId(task + 10), generation: Generation(3) }
}

fn retry_table(tasks: &[u64]) -> RetryTable {
    let mut table = RetryTable::default();
    for task in tasks {
        table.record(&retry_record(*task));
    }
    table
}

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

/// The blocks of a fixture, each with its offset in the file.
fn fixture_blocks(version: u32) -> Vec<(u64, Page)> {
    let parse = |entry: &[u8]| {
        let (offset, image) = entry.split_first_chunk().unwrap();
        (u64::from_le_bytes(*offset), image.try_into().unwrap())
    };
    fs::read(fixture(version)).unwrap().chunks(8 + PAGE_SIZE).map(parse).collect()
}

fn unpack_fixture(version: u32) -> TempDir {
    let dir = tempdir().unwrap();
    let file = File::create(dir.path().join("pages")).unwrap();
    for (offset, image) in fixture_blocks(version) {
        file.write_all_at(&image, offset).unwrap();
    }
    dir
}

/// Writes a checkpoint, followed by a journal that has every kind of change.
fn write_sample(dir: &Path) {
    let store = DiskStore::open(dir).unwrap();
    let [mut copy, mut other] = [7, 9].map(|group| store.open(GroupId(group), EXTENT_PAGES_MAX).unwrap());
    copy.commit(&[Edit::Write(0, &[1; _]), Edit::Write(1, &[2; _]), Edit::Write(LAST, &[3; _])], at(1)).unwrap();
    copy.commit(&[Edit::Record(retry_record(1)), Edit::Pedigree(&pedigree(Form::Whole))], at(1)).unwrap();
    store.open(GroupId(10), 1).unwrap().commit(&[Edit::CleanShutdowns(&[SHUTDOWN])], at(1)).unwrap();
    store.open(GroupId(8), 1).unwrap().commit(&[], at(1)).unwrap();
    store.remove(GroupId(8)).and_then(|()| store.reclaim()).unwrap();
    copy.commit(
        &[Edit::Discard(1..9), Edit::Poison(5, None), Edit::Write(6, &[4; _]), Edit::Record(retry_record(2))],
        at(2),
    )
    .unwrap();
    other.commit(&[Edit::Pedigree(&pedigree(Form::Stub))], at(1)).unwrap();
    other.commit(&[Edit::RetryTable(&retry_table(&[3])), Edit::CleanShutdowns(&[SHUTDOWN])], at(1)).unwrap();
    other.sync().unwrap();
}

/// Checks the sample as the code of format `version` wrote it. Format 1 had only group 7, and no metadata.
fn check_sample(store: &impl Store, version: u32) {
    let expected: &[(u64, &[u64], &[Epoch])] = match version {
        1 => &[(7, &[], &[])],
        _ => &[(7, &[1, 2], &[]), (9, &[3], &[SHUTDOWN]), (10, &[], &[SHUTDOWN])],
    };
    assert_eq!(store.groups(), Vec::from_iter(expected.iter().map(|(group, ..)| GroupId(*group))));
    for (group, writers, clean_shutdowns) in expected {
        let copy = store.open(GroupId(*group), EXTENT_PAGES_MAX).unwrap();
        assert_eq!(copy.retry_table().unwrap(), retry_table(writers));
        assert_eq!(copy.clean_shutdowns().unwrap(), *clean_shutdowns);
        let form = [(7, Form::Whole), (9, Form::Stub)].into_iter().find(|it| it.0 == *group && version >= 3);
        assert_eq!(copy.pedigree().unwrap(), form.map(|(_, form)| pedigree(form)));
    }
    let mut copy = store.open(GroupId(7), EXTENT_PAGES_MAX).unwrap();
    assert_eq!(copy.position(), at(2));
    assert_eq!([0, 1, 2].map(|seq| copy.unchanged_since(seq).unwrap().len()), [0, 1, 2]);
    assert_eq!(copy.read(0), Ok(Content::Data(&[1; _])));
    assert_eq!(copy.read(1), Ok(Content::Hole));
    assert_eq!(copy.read(5), Ok(Content::Corrupt(None)));
    assert_eq!(copy.read(6), Ok(Content::Data(&[4; _])));
    assert_eq!(copy.next_filled(7), Some(LAST));
    assert_eq!(copy.read(LAST), Ok(Content::Data(&[3; _])));
}

#[test]
fn every_released_format_opens() {
    for version in 1..=FORMAT_VERSION {
        let dir = unpack_fixture(version);
        // The first opening converts the store, and the second reads the result.
        for _ in 0..2 {
            check_sample(&DiskStore::open(dir.path()).unwrap(), version);
        }
    }
}

#[test]
fn a_power_cut_at_any_step_of_the_conversion_from_an_earlier_format_loses_nothing() {
    (1..FORMAT_VERSION).for_each(convert_with_power_cuts);
}

fn convert_with_power_cuts(version: u32) {
    let original = FakeDisk::default();
    for (offset, image) in fixture_blocks(version) {
        original.pages.write((offset / PAGE_SIZE as u64).try_into().unwrap(), &image).unwrap();
    }
    original.pages.sync().unwrap();
    for steps in 0.. {
        let mut converted = false;
        for seed in 0..20 {
            let disk = original.snapshot();
            disk.pages.fail_after(Some(steps));
            converted = disk.open(TINY).is_ok();
            disk.cut_power(seed);
            disk.pages.fail_after(None);
            check_sample(&disk.open(TINY).unwrap(), version);
        }
        if converted {
            return assert!(steps > 4, "the conversion took only {steps} steps");
        }
    }
}

/// A `will` file of format 1 that lists group 7 at `at(seq)`, with a retry table of one write, and [`SHUTDOWN`].
fn shutdown_file(seq: u8) -> Vec<u8> {
    let body = [0, 1, 7, 3, seq, 1, 7, 1, 3, 0, 0, 42, 1, 9, 3, 1, 4, 9];
    [&body[..], &xxh3_64_with_seed(&body, 1).to_le_bytes()].concat()
}

#[test]
fn a_clean_shutdown_of_format_1_counts_unless_its_file_is_damaged_or_the_copy_has_changed() {
    let mut damaged = shutdown_file(2);
    damaged[17] ^= 1;
    for (file, expected) in [(shutdown_file(2), &[SHUTDOWN][..]), (shutdown_file(3), &[]), (damaged, &[])] {
        let dir = unpack_fixture(1);
        let path = dir.path().join("will");
        // The second round is a crash before the file's removal was durable, and the third is an ordinary start.
        for round in 0..3 {
            if round < 2 {
                fs::write(&path, &file).unwrap();
            }
            let copy = DiskStore::open(dir.path()).unwrap().open(GroupId(7), EXTENT_PAGES_MAX).unwrap();
            assert_eq!(copy.clean_shutdowns().unwrap(), expected);
            assert!(!path.exists());
        }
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
        let second = scope.spawn(|| check_sample(&DiskStore::open(dir.path()).unwrap(), FORMAT_VERSION));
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
    for copy in &mut copies {
        copy.commit(&[Edit::Write(LAST, &[9; _])], at(1)).unwrap();
    }
    for mut copy in copies {
        copy.sync().unwrap();
    }
    drop(store);

    let store = DiskStore::open(dir.path()).unwrap();
    assert_eq!(store.open(GroupId(511), EXTENT_PAGES_MAX).unwrap().read(LAST), Ok(Content::Data(&[9; _])));
    assert!(room(dir.path()) < 14 * MIB, "8 TiB of copies take {} bytes", room(dir.path()));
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
    store.remove(GroupId(1)).and_then(|()| store.reclaim()).unwrap();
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

#[test]
fn a_corrupt_page_names_the_checksum_that_it_should_have() {
    let (disk, sum) = (FakeDisk::default(), Some(checksum(xxh3_64(&[1; PAGE_SIZE]))));
    let mut copy = disk.open(TINY).unwrap().open(GroupId(1), 8).unwrap();
    copy.commit(&[Edit::Write(0, &[1; _]), Edit::Poison(1, sum), Edit::Poison(2, Some(0))], at(1)).unwrap();
    copy.sync().unwrap();
    drop(copy);
    for block in disk.pages.used_blocks() {
        disk.pages.damage(block, |image| image[9] ^= u8::from(*image == [1; _]));
    }
    let mut copy = disk.open(TINY).unwrap().open(GroupId(1), 8).unwrap();
    for (page, sum) in [(0, sum), (1, sum), (2, None)] {
        assert_eq!(copy.read(page), Ok(Content::Corrupt(sum)));
    }
}

#[test]
fn an_uncached_read_rewrites_a_leaf_that_is_damaged_beneath_the_cache() {
    for is_changed in [false, true] {
        let disk = FakeDisk::default();
        let open = || disk.open(TINY).unwrap().open(GroupId(1), 8).unwrap();
        let mut copy = open();
        copy.commit(&[Edit::Write(0, &[1; _])], at(1)).unwrap();
        copy.sync().unwrap();
        drop(copy);
        let mut copy = open();
        if is_changed {
            copy.commit(&[Edit::Discard(1..2)], at(2)).unwrap();
            copy.sync().unwrap();
        }
        let (link, mut leaves) = (checksum(xxh3_64(&[1; PAGE_SIZE])).to_le_bytes(), 0);
        for block in disk.pages.used_blocks() {
            disk.pages.damage(block, |image| {
                leaves += usize::from(image[4..8] == link);
                image[100] ^= u8::from(image[4..8] == link);
            });
        }
        assert_eq!(leaves, 2);
        copy.read_uncached(&[0], |_, content| assert_eq!(content, Content::Data(&[1; _]))).unwrap();
        drop(copy);
        assert_eq!(open().read(0), Ok(Content::Data(&[1; _])));
    }
}

#[test]
fn a_leaf_that_failed_to_load_once_is_read_again_for_a_read_a_write_or_a_scrub() {
    for next in ["read", "write", "scrub"] {
        let disk = FakeDisk::default();
        let open = || disk.open(TINY).unwrap().open(GroupId(1), 8).unwrap();
        let mut copy = open();
        copy.commit(&[Edit::Write(0, &[1; _])], at(1)).and_then(|()| copy.sync()).unwrap();
        drop(copy);
        drop(open());
        let mut copy = open();
        let toggle =
            || disk.pages.used_blocks().into_iter().for_each(|block| disk.pages.damage(block, |it| it[9] ^= 1));
        toggle();
        assert_eq!(copy.read(0), Ok(Content::Corrupt(None)));
        toggle();
        match next {
            "write" => copy.commit(&[Edit::Write(1, &[2; _])], at(2)).unwrap(),
            "scrub" => copy.read_uncached(&[0], |_, content| assert_eq!(content, Content::Data(&[1; _]))).unwrap(),
            _ => {}
        }
        assert_eq!(copy.read(0), Ok(Content::Data(&[1; _])), "{next}");
    }
}

#[test]
fn a_change_while_a_leaf_cannot_be_read_costs_no_other_page_in_the_copy_or_its_clone() {
    for (restarts, changes_clone) in [(false, false), (true, false), (true, true)] {
        let disk = FakeDisk::default();
        let open = || {
            let store = disk.open(TINY).unwrap();
            [1, 2].map(|group| store.open(GroupId(group), 8).unwrap())
        };
        let [mut copy, mut clone] = open();
        copy.commit(&[Edit::Write(0, &[1; _]), Edit::Write(1, &[2; _]), Edit::Write(2, &[3; _])], at(1)).unwrap();
        clone.commit(&[Edit::Clone(GroupId(1))], at(1)).and_then(|()| clone.sync()).unwrap();
        drop((copy, clone));
        drop(open());
        let (mut copies, link) = (open(), checksum(xxh3_64(&[1; PAGE_SIZE])).to_le_bytes());
        let mut leaves = disk.pages.used_blocks();
        leaves.retain(|block| {
            let mut image = [0; _];
            disk.pages.read(*block, &mut image).is_ok() && image[4..8] == link
        });
        let toggle = || leaves.iter().for_each(|block| disk.pages.damage(*block, |image| image[100] ^= 1));
        toggle();
        copies[0]
            .commit(&[Edit::Write(1, &[4; _]), Edit::Discard(2..3)], at(2))
            .and_then(|()| copies[0].sync())
            .unwrap();
        assert_eq!((copies[0].take_lacking(), copies[0].read(0)), (Some(0..512), Ok(Content::Corrupt(None))));
        if restarts {
            drop(copies);
            drop(open());
            copies = open();
        }
        toggle();
        // The clone gives up the pages that the two shared, and reuses whatever that has freed.
        for seq in (2..200).filter(|_| changes_clone) {
            copies[1].commit(&[Edit::Write(0, &[9; _]), Edit::Write(1, &[9; _])], at(seq)).unwrap();
        }
        for (page, wanted) in
            [Content::Data(&[1; _]), Content::Data(&[4; _]), Content::Hole, Content::Hole].iter().enumerate()
        {
            assert!(copies[0].read(page.try_into().unwrap()).unwrap() == *wanted, "page {page}");
        }
        assert!(copies[1].read(2) == Ok(Content::Data(&[3; _])));
    }
}

#[test]
fn a_page_that_no_mirror_could_read_keeps_an_image_that_has_its_checksum() {
    let mut copy = FakeDisk::default().open(TINY).unwrap().open(GroupId(1), 8).unwrap();
    let sum = Some(checksum(xxh3_64(&[1; PAGE_SIZE])));
    copy.commit(&[Edit::Write(0, &[1; _]), Edit::Write(1, &[2; _])], at(1)).unwrap();
    copy.commit(&[Edit::Poison(0, sum), Edit::Poison(1, sum)], at(1)).unwrap();
    assert_eq!(copy.read(0), Ok(Content::Data(&[1; _])));
    assert_eq!(copy.read(1), Ok(Content::Corrupt(sum)));
}

#[test]
fn a_leaf_outlives_the_loss_of_either_of_its_blocks_even_under_a_write() {
    let disk = FakeDisk::default();
    let open = |disk: &FakeDisk| disk.open(TINY).unwrap().open(GroupId(1), 8).unwrap();
    let mut copy = open(&disk);
    copy.commit(&[Edit::Write(0, &[1; _])], at(1)).and_then(|()| copy.sync()).unwrap();
    drop((copy, open(&disk)));
    let (link, mut leaves) = (checksum(xxh3_64(&[1; PAGE_SIZE])).to_le_bytes(), 0);
    for block in disk.pages.used_blocks() {
        let disk = disk.snapshot();
        disk.pages.damage(block, |image| {
            if image[4..8] == link {
                leaves += 1;
                image.fill(0);
            }
        });
        let mut copy = open(&disk);
        copy.commit(&[Edit::Write(1, &[2; _])], at(2)).unwrap();
        assert_eq!(copy.read(0), Ok(Content::Data(&[1; _])), "block {block}");
    }
    assert_eq!(leaves, 2);
}

#[test]
fn the_pages_of_a_lost_leaf_remember_its_last_change_through_later_writes_and_starts() {
    let disk = FakeDisk::default();
    let open = || disk.open(TINY).unwrap().open(GroupId(1), 1024).unwrap();
    let mut copy = open();
    copy.commit(&[Edit::Write(0, &[1; _])], at(5 << 32)).unwrap();
    copy.commit(&[Edit::Write(600, &[2; _])], at(6 << 32)).and_then(|()| copy.sync()).unwrap();
    drop((copy, open()));
    let link = checksum(xxh3_64(&[1; PAGE_SIZE])).to_le_bytes();
    for block in disk.pages.used_blocks() {
        disk.pages.damage(block, |image| image[100] ^= u8::from(image[4..8] == link));
    }
    let mut copy = open();
    copy.commit(&[Edit::Write(1, &[3; _])], at(7 << 32)).and_then(|()| copy.sync()).unwrap();
    drop((copy, open()));
    let mut copy = open();
    assert_eq!(copy.read(0), Ok(Content::Corrupt(None)));
    assert_eq!([0, 1].map(|page| copy.lost_unchanged_since(page).unwrap()), [Some(5 << 32), None]);
    assert_eq!(copy.unchanged_since(6 << 32).unwrap(), Vec::from_iter(Some(512..1024)));

    // The leaves of a copy that has been rebuilt may have kept the numbers of another history.
    copy.commit(&[], Position { term: 0, seq: 8 << 32 }).and_then(|()| copy.commit(&[], at(8 << 32))).unwrap();
    assert_eq!(copy.unchanged_since(7 << 32).unwrap(), []);
}

#[test]
fn each_page_of_a_lost_leaf_knows_whether_an_absent_mirror_has_missed_a_write_to_it() {
    let disk = FakeDisk::default();
    let open = || disk.open(TINY).unwrap().open(GroupId(1), 1024).unwrap();
    let term =
        |is_degraded| Pedigree { lineage: vec![Term { is_degraded, ..Term::numbered(1) }], ..Pedigree::default() };
    let commit = |copy: &mut DiskPages<_>, edit: Edit<'_>, seq| {
        copy.commit(&[edit], at(seq)).and_then(|()| copy.sync()).unwrap()
    };
    commit(&mut open(), Edit::Write(0, &[1; _]), 1);
    let mut copy = open();
    commit(&mut copy, Edit::Write(1, &[2; _]), 2);
    commit(&mut copy, Edit::Write(2, &[3; _]), 3);
    commit(&mut copy, Edit::Pedigree(&term(true)), 3);
    commit(&mut copy, Edit::Write(3, &[4; _]), 4);
    drop(copy);
    commit(&mut open(), Edit::Discard(4..5), 5);
    drop(open());
    let link = checksum(xxh3_64(&[1; PAGE_SIZE])).to_le_bytes();
    for block in disk.pages.used_blocks() {
        disk.pages.damage(block, |image| image[100] ^= u8::from(image[4..8] == link));
    }
    let ages = |copy: &DiskPages<_>| [0, 1, 2, 3, 4, 5].map(|page| copy.lost_unchanged_since(page).unwrap().unwrap());
    let mut copy = open();
    assert_eq!(ages(&copy), [1, 2, 3, 5, 5, 1]);

    // A rebuild on a third blade ends the term, and the mirror may still return.
    commit(&mut copy, Edit::Pedigree(&term(false)), 5);
    drop(copy);
    assert_eq!(ages(&open()), [1, 2, 3, 5, 5, 1]);
}

#[test]
fn a_store_whose_root_or_anchors_are_lost_is_left_alone() {
    let dir = tempdir().unwrap();
    write_sample(dir.path());
    drop(DiskStore::open(dir.path()).unwrap());
    let path = dir.path().join("pages");
    let whole = fs::read(&path).unwrap();
    let is_twinned = |block: &[u8]| block[..PAGE_SIZE / 2] == block[PAGE_SIZE / 2..] && block[0] != block[1];
    let root = whole.chunks(PAGE_SIZE).rposition(is_twinned).unwrap();
    for blocks in [root..root + 1, 0..2] {
        let mut damaged = whole.clone();
        damaged[blocks.start * PAGE_SIZE..blocks.end * PAGE_SIZE].fill(0);
        fs::write(&path, &damaged).unwrap();
        let error = DiskStore::open(dir.path()).unwrap_err();
        assert!(error.0.contains("left as they are") && fs::read(&path).unwrap() == damaged, "{error}");
    }
    fs::write(&path, &whole).unwrap();
    check_sample(&DiskStore::open(dir.path()).unwrap(), FORMAT_VERSION);
}

#[test]
fn nothing_is_synced_once_a_file_has_been_moved_deleted_or_replaced() {
    for (name, is_replaced) in [("pages", false), ("pages", true), ("seal", false)] {
        let dir = tempdir().unwrap();
        let mut copy = DiskStore::open(dir.path()).unwrap().open(GroupId(1), 8).unwrap();
        let (path, away) = (dir.path().join(name), dir.path().join("away"));
        fs::rename(&path, &away).unwrap();
        if is_replaced {
            fs::copy(&away, &path).unwrap();
        }
        let error = copy.commit(&[Edit::Write(0, &[1; _])], at(1)).and_then(|()| copy.sync()).unwrap_err();
        assert!(error.0.contains("has been moved"), "{error}");
    }
}

#[test]
fn a_stamp_outlives_the_process_once_it_or_a_commit_is_synced() {
    let (dir, mut view) = (tempdir().unwrap(), fatewire_wire::view::View::default());
    let mut durable = None;
    for how in ["not at all", "alone", "not at all", "with a commit"] {
        let store = DiskStore::open(dir.path()).unwrap();
        assert_eq!(store.stamp(), durable);
        view.version.0 += 1;
        assert!(store.set_stamp(view.stamp()) && !store.set_stamp(view.stamp()));
        let mut pages = store.open(GroupId(1), 1).unwrap();
        match how {
            "alone" => store.sync_stamp().unwrap(),
            "with a commit" => pages.commit(&[], at(1)).and_then(|()| pages.sync()).unwrap(),
            _ => continue,
        }
        durable = Some(view.stamp());
    }
    assert_eq!(DiskStore::open(dir.path()).unwrap().stamp(), durable);
}
