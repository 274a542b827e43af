//! A volume that is served as a FUSE file, for [`FileSystem`](crate::FileSystem) to mount.

use crate::fuse::{Users, show};
use crate::mount_point::path_of;
use crate::{Device, Error};
use rustix::fs::{Mode, OFlags};
use rustix::mount::{UnmountFlags, unmount};
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

/// The name of an image's file, while it has one.
pub(crate) const FILE_NAME: &str = "fatewire-volume";

/// A device that this process serves as a file, for as long as anybody has that file open.
#[derive(Debug)]
pub struct Image(JoinHandle<io::Result<()>>);

impl Image {
    /// Serves the device. The file has a path only during `open`, which must have another process open it.
    pub fn serve<T>(device: Arc<impl Device>, open: impl FnOnce(&Path) -> T) -> Result<(Self, T), Error> {
        // The temporary folder is reached through a descriptor, because the new file system may cover it.
        let unusable = |error| Error::Path(std::env::temp_dir(), error);
        let temporary = rustix::fs::open(std::env::temp_dir(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let temporary = temporary.map_err(|error| unusable(error.into()))?;
        let private =
            tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in(path_of(&temporary));
        let private = private.map_err(unusable)?;
        let path = private.path().join(FILE_NAME);
        let server = show(Arc::new(Strict::new(device)), &path, Users::FileSystem)?;
        let opened = open(&path);
        unmount(&path, UnmountFlags::DETACH).map_err(|error| Error::Fuse(error.into()))?;
        Ok((Self(server), opened))
    }

    /// Whether the file system has been unmounted everywhere, and the kernel has closed the file after its last write.
    pub fn is_released(&self) -> bool {
        self.0.is_finished()
    }
}

/// A device that refuses every change and flush once a change has failed, with the same kind of error.
///
/// FUSE cuts a loop device's large write in two. If only the second piece fails, the write returns short, and some kernels
/// take that for success.
///
/// It passes a flush on only if that has something to save. ext4 asks for one at every `fsync`, even of a clean file, and a
/// database that recovers syncs all its files in turn.
struct Strict<D> {
    device: Arc<D>,
    loss: OnceLock<io::ErrorKind>,
    /// How many changes have finished. What an earlier user of the device left unflushed counts as the first.
    finished: AtomicU64,
    /// How many of those are durable.
    durable: AtomicU64,
}

impl<D> Strict<D> {
    fn new(device: Arc<D>) -> Self {
        Self { device, loss: OnceLock::new(), finished: AtomicU64::new(1), durable: AtomicU64::new(0) }
    }

    fn unless_lost(&self, call: impl FnOnce(&D) -> io::Result<()>) -> io::Result<()> {
        self.loss.get().map_or(Ok(()), |kind| Err(io::Error::from(*kind)))?;
        call(&self.device).inspect_err(|error| _ = self.loss.set(error.kind()))
    }

    fn change(&self, change: impl FnOnce(&D) -> io::Result<()>) -> io::Result<()> {
        self.unless_lost(change).inspect(|()| _ = self.finished.fetch_add(1, SeqCst))
    }
}

impl<D: Device> Device for Strict<D> {
    fn bytes(&self) -> u64 {
        self.device.bytes()
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.device.read(offset, into)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.change(|device| device.write(offset, data))
    }

    fn zero(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.change(|device| device.zero(offset, bytes))
    }

    fn flush(&self) -> io::Result<()> {
        self.unless_lost(|device| {
            let covers = self.finished.load(SeqCst);
            if self.durable.load(SeqCst) < covers {
                device.flush()?;
                self.durable.fetch_max(covers, SeqCst);
            }
            Ok(())
        })
    }

    fn is_blank(&self, offset: u64, bytes: u64) -> io::Result<bool> {
        self.device.is_blank(offset, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;
    use std::sync::Mutex;

    /// It takes writes only within its first MiB.
    #[derive(Default)]
    struct Faulty {
        flushes: AtomicU64,
        /// Each flush holds this while it runs.
        disk: Mutex<()>,
    }

    impl Device for Faulty {
        fn bytes(&self) -> u64 {
            4 << 20
        }

        fn read(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
            Ok(())
        }

        fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
            self.zero(offset, data.len() as u64)
        }

        fn zero(&self, offset: u64, bytes: u64) -> io::Result<()> {
            if offset + bytes <= 1 << 20 { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
        }

        fn flush(&self) -> io::Result<()> {
            self.flushes.fetch_add(1, SeqCst);
            drop(self.disk.lock());
            Ok(())
        }

        fn is_blank(&self, _: u64, _: u64) -> io::Result<bool> {
            Ok(true)
        }
    }

    #[test]
    fn no_flush_succeeds_after_a_short_write() {
        let script =
            "sync $0 && echo synced; dd if=/dev/zero of=$0 bs=1280K count=1 conv=notrunc; sync $0 || echo refused";
        let run = |path: &Path| Command::new("sh").args(["-c", script]).arg(path).output().unwrap();
        assert_eq!(Image::serve(Arc::new(Faulty::default()), run).unwrap().1.stdout, b"synced\nrefused\n");
    }

    #[test]
    fn only_the_first_flush_and_those_after_a_change_reach_the_device() {
        let strict = Strict::new(Arc::new(Faulty::default()));
        let after_two_flushes = || {
            strict.flush().and_then(|()| strict.flush()).unwrap();
            strict.device.flushes.load(SeqCst)
        };
        assert_eq!(after_two_flushes(), 1);
        strict.write(0, b"new").unwrap();
        assert_eq!(after_two_flushes(), 2);
        strict.zero(0, 3).unwrap();
        assert_eq!(after_two_flushes(), 3);
    }

    #[test]
    fn a_flush_does_not_cover_a_write_that_finishes_while_it_runs() {
        let strict = Strict::new(Arc::new(Faulty::default()));
        std::thread::scope(|scope| {
            let _slow = strict.device.disk.lock();
            scope.spawn(|| strict.flush().unwrap());
            while strict.device.flushes.load(SeqCst) == 0 {
                std::thread::yield_now();
            }
            strict.write(0, b"late").unwrap();
        });
        strict.flush().unwrap();
        assert_eq!(strict.device.flushes.load(SeqCst), 2);
    }
}
