//! Gathering a file's writes into runs of neighbouring blocks.

use fatewire_wire::{PAGE_SIZE, Page};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use zerocopy::{Immutable, IntoBytes};

/// A run is written when it reaches this length, if nothing ends it sooner.
const RUN_BLOCKS_MAX: usize = 256;

/// A run this long bypasses the page cache, which costs more than the disk does. Shorter ones go through it, so that
/// the next sync sends them to the disk all at once.
const DIRECT_BLOCKS_MIN: usize = 32;

pub fn bytes(blocks: u32) -> u64 {
    u64::from(blocks) * PAGE_SIZE as u64
}

#[derive(Debug, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Aligned(Page);

#[derive(Debug, Default)]
struct Run {
    first: u32,
    images: Vec<Aligned>,
}

impl Run {
    fn index(&self, block: u32) -> Option<usize> {
        block.checked_sub(self.first).map(|index| index as usize)
    }

    fn find(&self, block: u32) -> Option<&Page> {
        Some(&self.images.get(self.index(block)?)?.0)
    }

    fn write(&self, file: &File) -> io::Result<()> {
        file.write_all_at(self.images.as_bytes(), bytes(self.first))
    }
}

/// Writes that the file may not show yet: one run that grows, while a thread waits for the disk to take the last.
#[derive(Debug)]
pub struct Writes {
    growing: Run,
    flying: Option<Arc<Run>>,
    /// The buffer of the last run that landed.
    spare: Run,
    launches: Sender<Arc<Run>>,
    landings: Receiver<io::Result<()>>,
}

impl Writes {
    /// `direct` is the file, opened with `O_DIRECT`.
    pub fn new(direct: File) -> io::Result<Self> {
        let ((launches, runs), (outcomes, landings)) = (channel::<Arc<Run>>(), channel());
        let write = move || runs.iter().map(|run| run.write(&direct)).try_for_each(|outcome| outcomes.send(outcome));
        std::thread::Builder::new().name("disk".into()).spawn(write)?;
        Ok(Self { growing: Run::default(), flying: None, spare: Run::default(), launches, landings })
    }

    /// The newest image of a block, unless the file has it.
    pub fn find(&self, block: u32) -> Option<&Page> {
        self.growing.find(block).or_else(|| self.flying.as_ref()?.find(block))
    }

    /// Adds a write. An error may be that of an earlier one.
    pub fn push(&mut self, file: &File, block: u32, image: &Page) -> io::Result<()> {
        let length = self.growing.images.len();
        if self.growing.index(block) != Some(length) || length == RUN_BLOCKS_MAX {
            self.end_run(file)?;
            self.growing.first = block;
        }
        self.growing.images.push(Aligned(*image));
        Ok(())
    }

    /// Returns once the file shows every write.
    pub fn finish(&mut self, file: &File) -> io::Result<()> {
        self.end_run(file)?;
        self.land()
    }

    fn end_run(&mut self, file: &File) -> io::Result<()> {
        // Runs may overlap, so they go in order.
        self.land()?;
        if self.growing.images.len() < DIRECT_BLOCKS_MIN {
            self.growing.write(file)?;
        } else {
            let run = Arc::new(std::mem::replace(&mut self.growing, std::mem::take(&mut self.spare)));
            self.launches.send(self.flying.insert(run).clone()).expect("the thread outlives its sender");
        }
        self.growing.images.clear();
        Ok(())
    }

    fn land(&mut self) -> io::Result<()> {
        let Some(run) = self.flying.take() else { return Ok(()) };
        let outcome = self.landings.recv().expect("the thread outlives its sender");
        self.spare = Arc::into_inner(run).unwrap_or_default();
        outcome
    }
}

impl Drop for Writes {
    /// The next owner of the file must not race with a write of ours.
    fn drop(&mut self) {
        let _ = self.land();
    }
}
