//! The store alone, with no network: `cargo run --release -p fatewire-disk --example speed`.
//!
//! Each thread stands for a lane with one copy. Files go in `TMPDIR`.

use fatewire_blade::{Content, Edit, Pages, Store};
use fatewire_disk::{DiskPages, DiskStore};
use fatewire_wire::retry_table::RetryRecord;
use fatewire_wire::{Generation, GroupId, MapId, PAGE_SIZE, Page, PortId, Position, TaskId};
use rand::Rng;
use std::time::{Duration, Instant};

const COPY_PAGES: u32 = 2048;
const FLUSH_TIME: Duration = Duration::from_secs(4);
const SEQUENTIAL_MIB: u32 = 2048;

fn image(page: u32) -> Page {
    let mut image = [1; PAGE_SIZE];
    image[..4].copy_from_slice(&page.to_le_bytes());
    image
}

fn write(copy: &mut DiskPages, page: u32) {
    let position = Position { term: 1, seq: copy.position().seq + 1 };
    // One port uses all its slots. The ids and the serial are as long as those of a real rack.
    let port = PortId { task: TaskId(1 << 52), index: 0 };
    let (slot, serial) = ((position.seq % 256) as u16, (1 << 60) + position.seq);
    let record = RetryRecord { port, slot, serial, mapping: MapId(1 << 52), generation: Generation(0) };
    copy.commit(&[Edit::Write(page, &image(page)), Edit::Record(record)], position).unwrap();
}

fn fill(copy: &mut DiskPages, pages: u32) {
    for page in 0..pages {
        write(copy, page);
    }
    copy.sync().unwrap();
}

fn flushes(blades: usize, copies: usize) {
    let dir = tempfile::tempdir().unwrap();
    let stores: Vec<_> = (0..blades).map(|at| DiskStore::open(&dir.path().join(at.to_string())).unwrap()).collect();
    let open = |at: usize| stores[at % blades].open(GroupId(at as u64), COPY_PAGES).unwrap();
    let mut lanes: Vec<_> = (0..copies).map(open).collect();
    for copy in &mut lanes {
        fill(copy, COPY_PAGES);
    }
    let start = Instant::now();
    let work = |mut copy: DiskPages| {
        let mut count = 0;
        while start.elapsed() < FLUSH_TIME {
            write(&mut copy, rand::rng().random_range(0..COPY_PAGES));
            copy.sync().unwrap();
            count += 1;
        }
        count
    };
    let count: u64 = std::thread::scope(|scope| {
        let threads: Vec<_> = lanes.into_iter().map(|copy| scope.spawn(|| work(copy))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    println!("{copies} copies on {blades} blades: {} flushed writes/s", count / FLUSH_TIME.as_secs());
}

fn sequential() {
    let (dir, pages) = (tempfile::tempdir().unwrap(), SEQUENTIAL_MIB * 256);
    let open = || DiskStore::open(dir.path()).unwrap().open(GroupId(1), pages).unwrap();
    let rate = |start: Instant| f64::from(SEQUENTIAL_MIB) / start.elapsed().as_secs_f64();
    let mut copy = open();
    for pass in ["write", "overwrite"] {
        let start = Instant::now();
        fill(&mut copy, pages);
        println!("sequential {pass}: {:.0} MiB/s", rate(start));
    }
    drop(copy);
    let start = Instant::now();
    let mut copy = open();
    println!("open: {:.0?}", start.elapsed());
    let start = Instant::now();
    for page in 0..pages {
        assert!(copy.read(page) == Ok(Content::Data(&image(page))));
    }
    println!("sequential read, uncached: {:.0} MiB/s", rate(start));
}

fn main() {
    flushes(1, 1);
    flushes(8, 64);
    flushes(64, 64);
    sequential();
}
