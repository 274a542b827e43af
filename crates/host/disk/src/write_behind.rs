//! Writes one run of blocks on a thread of its own, so that a lane can fill the next while the disk is busy.

use crate::medium::{Aligned, bytes};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use zerocopy::IntoBytes;

/// It keeps the run's images until they are known to be written, so reads find them and no later sync can miss a failure.
#[derive(Debug, Default)]
pub struct WriteBehind {
    first: u32,
    images: Arc<Vec<Aligned>>,
    writer: Option<JoinHandle<io::Result<()>>>,
}

impl WriteBehind {
    /// Starts to write `images`, and leaves that empty. The last run must have been settled.
    pub fn begin(&mut self, file: Arc<File>, first: u32, images: &mut Vec<Aligned>) {
        assert!(self.images.is_empty(), "the last run may not have been written");
        std::mem::swap(Arc::make_mut(&mut self.images), images);
        self.first = first;
        let images = self.images.clone();
        let write = move || file.write_all_at(images.as_bytes(), bytes(first));
        self.writer = thread::Builder::new().name("write-behind".into()).spawn(write).ok();
    }

    /// The block's image, if it is in the run.
    pub fn image(&self, block: u32) -> Option<&Aligned> {
        self.images.get(block.checked_sub(self.first)? as usize)
    }

    /// Waits for the run. If its thread failed or could not be started, the run goes to `write`.
    pub fn settle(&mut self, write: impl FnOnce(u32, &[Aligned]) -> io::Result<()>) -> io::Result<()> {
        let is_written = matches!(self.writer.take().map(JoinHandle::join), Some(Ok(Ok(()))));
        if !is_written && !self.images.is_empty() {
            write(self.first, &self.images)?;
        }
        Arc::make_mut(&mut self.images).clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fatewire_wire::PAGE_SIZE;

    #[test]
    fn a_run_that_failed_is_kept_until_somebody_has_written_it() {
        let (mut behind, read_only) = (WriteBehind::default(), Arc::new(File::open("/dev/null").unwrap()));
        behind.begin(read_only, 7, &mut vec![Aligned([1; PAGE_SIZE])]);
        for _ in 0..2 {
            assert!(behind.settle(|_, _| Err(io::ErrorKind::StorageFull.into())).is_err());
            assert_eq!([6, 7, 8].map(|block| behind.image(block).map(|it| it.0[0])), [None, Some(1), None]);
        }
        behind.settle(|_, _| Ok(())).unwrap();
        assert!(behind.image(7).is_none());
    }
}
