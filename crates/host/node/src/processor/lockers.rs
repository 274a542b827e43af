//! The [lockers](Locker) in which the connections of services that move here wait for their next attempts.

use fatewire_checkpoint::Locker;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

const POLL: Duration = Duration::from_secs(1);
/// For how many polls a locker waits to be filled, and then to be claimed.
const FILLING_POLLS: usize = 3600;
const CLAIMING_POLLS: usize = 10;

#[derive(Clone, Default)]
pub(super) struct Lockers(Arc<Mutex<BTreeMap<PathBuf, Arc<Locker>>>>);

impl Lockers {
    fn all(&self) -> MutexGuard<'_, BTreeMap<PathBuf, Arc<Locker>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Opens one, and closes it again if no attempt comes for it.
    pub fn open(&self, path: PathBuf) -> std::io::Result<()> {
        let (this, locker) = (self.clone(), Arc::new(Locker::open(&path)?));
        let own = Arc::downgrade(&locker);
        self.all().insert(path, locker);
        let expire = move || {
            let looks = std::iter::repeat_with(|| (std::thread::sleep(POLL), own.upgrade()).1).take(FILLING_POLLS);
            looks.map_while(|it| it.map(|it| it.is_filled())).filter(|it| *it).take(CLAIMING_POLLS).for_each(drop);
            this.all().retain(|_, it| Arc::as_ptr(it) != own.as_ptr());
        };
        std::thread::Builder::new().name("locker".into()).spawn(expire).map(drop)
    }

    /// Gives one up to an attempt.
    pub fn claim(&self, path: &Path) -> Option<std::os::fd::OwnedFd> {
        self.all().remove(path)?.0.try_clone().ok().map(Into::into)
    }
}
