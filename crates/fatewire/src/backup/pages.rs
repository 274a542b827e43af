//! Copies a volume's pages to and from an [`Archive`]. A chunk is a bitmap of its pages that are no holes, and then those pages.

use super::archive::{Archive, Chunks};
use anyhow::Context;
use fatewire_client::{Attachment, Options, PAGE_SIZE, Port, Task};
use fatewire_config::Config;
use fatewire_wire::RackId;
use fatewire_wire::page::PROBE_PAGES_MAX;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

const PAGE: u64 = PAGE_SIZE as u64;
const CHUNK_PAGES: usize = 1024;
const THREADS: usize = 4;

/// Passes each of `jobs` to `work` on one of a few threads, until one fails. `start` makes each thread's state.
fn in_parallel<J, S, T: Send>(
    jobs: impl Iterator<Item = J> + Send,
    start: impl Fn() -> anyhow::Result<S> + Sync,
    work: impl Fn(&mut S, J) -> anyhow::Result<T> + Sync,
) -> anyhow::Result<Vec<T>> {
    let jobs = Mutex::new(Some(jobs));
    let jobs = || jobs.lock().expect("a panic ends the process");
    let thread = || {
        let mut state = start()?;
        let results = std::iter::from_fn(|| jobs().as_mut()?.next()).map(|job| work(&mut state, job));
        results.collect::<anyhow::Result<Vec<_>>>().inspect_err(|_| *jobs() = None)
    };
    let results = std::thread::scope(|scope| {
        [(); THREADS].map(|()| scope.spawn(thread)).map(|it| it.join().expect("a panic ends the process"))
    });
    Ok(results.into_iter().collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Runs `work` as a task that maps a volume of [`super::TENANT`].
fn with_volume<T>(
    config: &Config,
    (rack, name): (RackId, &str),
    work: impl FnOnce(&Task, &Attachment) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let options =
        Options { tenant: Some(super::TENANT.into()), rack: Some(rack), maps: vec![name.into()], ..Options::default() };
    let task = Task::open_in(config, &options)?;
    let outcome = work(&task, &task.maps()[0]);
    let closed = task.close(0);
    outcome.and_then(|it| Ok(closed.map(|()| it)?))
}

/// Stores a snapshot. Returns its chunks, and the number of bytes that the archive lacked.
pub fn save(config: &Config, snapshot: (RackId, &str), archive: &Archive) -> anyhow::Result<(Chunks, u64)> {
    with_volume(config, snapshot, |task, volume| {
        let (mut prober, end) = (task.port()?, volume.bytes / PAGE);
        let chunks = (0..end).step_by(PROBE_PAGES_MAX as usize).flat_map(move |first| {
            let chunk_of = |page: &u64| page / CHUNK_PAGES as u64;
            match prober.filled_pages(volume, first..end.min(first + u64::from(PROBE_PAGES_MAX))) {
                Ok(pages) => {
                    pages.chunk_by(|one, next| chunk_of(one) == chunk_of(next)).map(|it| Ok(it.to_vec())).collect()
                }
                Err(error) => vec![Err(error)],
            }
        });
        let copy = |port: &mut Port, pages: Result<Vec<u64>, _>| {
            let (first, chunk) = read_chunk(port, volume, &pages?)?;
            archive.put(&chunk).map(|(hash, is_new)| (first, hash, if is_new { chunk.len() as u64 } else { 0 }))
        };
        let saved = in_parallel(chunks, || Ok(task.port()?), copy)?;
        Ok((saved.iter().map(|it| (it.0, it.1)).collect(), saved.iter().map(|it| it.2).sum()))
    })
}

/// Reads these ascending pages of one chunk, and returns that with its first page.
fn read_chunk(port: &mut Port, volume: &Attachment, pages: &[u64]) -> anyhow::Result<(u64, Vec<u8>)> {
    let first = pages[0] - pages[0] % CHUNK_PAGES as u64;
    let (mut span, mut chunk) =
        (vec![0; (pages[0]..=pages[pages.len() - 1]).count() * PAGE_SIZE], vec![0; CHUNK_PAGES / 8]);
    port.read(volume, pages[0] * PAGE, &mut span)?;
    for &page in pages {
        let bit = (first..page).count();
        chunk[bit / 8] |= 1 << (bit % 8);
        chunk.extend(&span[(pages[0]..page).count() * PAGE_SIZE..][..PAGE_SIZE]);
    }
    Ok((first, chunk))
}

/// Reads every chunk, and fails at one that is missing or damaged.
pub fn verify(archive: &Archive, chunks: &Chunks) -> anyhow::Result<()> {
    in_parallel(chunks.values(), || Ok(()), |(), hash| archive.get(hash).map(drop)).map(drop)
}

/// Makes a volume that holds the chunks `old` hold `new`, durably. It writes only the pages that differ.
pub fn load(
    config: &Config,
    volume: (RackId, &str),
    archive: &Archive,
    old: &Chunks,
    new: &Chunks,
) -> anyhow::Result<()> {
    with_volume(config, volume, |task, volume| {
        let copy = |port: &mut Port, first: &u64| {
            let read = |chunks: &Chunks| chunks.get(first).map(|hash| archive.get(hash)).transpose();
            let (old, new) = (read(old)?, read(new)?);
            let (old, new) = (images(*first, old.as_deref())?, images(*first, new.as_deref())?);
            let gone = Vec::from_iter(old.keys().filter(|page| !new.contains_key(page)));
            for run in gone.chunk_by(|one, next| **one + 1 == **next) {
                port.discard(volume, run[0] * PAGE, run.len() as u64 * PAGE)?;
            }
            let changed = Vec::from_iter(new.iter().filter(|(page, image)| old.get(page) != Some(image)));
            changed.chunk_by(|one, next| one.0 + 1 == *next.0).try_for_each(|run| {
                let data = Vec::from_iter(run.iter().map(|(_, image)| **image)).concat();
                Ok(port.write(volume, run[0].0 * PAGE, &data)?)
            })
        };
        let differing: BTreeSet<_> = old.keys().chain(new.keys()).filter(|it| old.get(it) != new.get(it)).collect();
        in_parallel(differing.into_iter(), || Ok(task.port()?), copy)?;
        Ok(task.port()?.flush(volume)?)
    })
}

/// The pages of the chunk that begins at page `first`, by their numbers.
fn images(first: u64, chunk: Option<&[u8]>) -> anyhow::Result<BTreeMap<u64, &[u8]>> {
    let Some(chunk) = chunk else { return Ok(BTreeMap::new()) };
    let (bitmap, mut data) = chunk.split_at_checked(CHUNK_PAGES / 8).context("a chunk has no bitmap")?;
    let image = |page| Ok((page, data.split_off(..PAGE_SIZE).context("a chunk lacks some of its pages")?));
    fatewire_wire::page::filled(first, bitmap).map(image).collect()
}
