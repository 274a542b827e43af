//! What a new mount waits for, of the dead ones before it.

use crate::register::{self, Site};
use fatewire_client::{Event, Task};
use fatewire_config::Config;
use fatewire_files::Holding;
use fatewire_wire::cut::VolumeNews;
use fatewire_wire::service::Need;
use rustix::event::{PollFd, PollFlags, poll};
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::time::{Duration, Instant};

/// A search reads the mappings of every process, so the pause grows with the wait.
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// The processes that are dying with the last mount have gone by then.
const EXPLAIN_AFTER: Duration = Duration::from_secs(1);

/// The most processes that the rack is told of.
const NAMES_MAX: usize = 10;

/// The site of a new task's mount, once the dead mounts there have had their time to stop answering.
pub fn clear_site(config: &Config, task: &Task, volume: (&str, &str), folder: Option<&Path>) -> Site {
    let real = folder.map(|it| it.canonicalize().unwrap_or_else(|_| it.into()).to_string_lossy().into());
    let site = Site { volume: Site::volume_of(task.rack(), volume), folder: real };
    register::await_predecessors(&config.folder, &site);
    site
}

/// Waits until no process has a file of a dead mount of `volume` mapped, and has the rack name those that do. It passes over open
/// folders, since an idle shell must not keep a service down.
///
/// Returns false if the task is to end first, or `end` can be read. The task has the volume meanwhile, so no other host writes it.
pub fn await_release(config: &Config, task: &Task, volume: (&str, &str), end: BorrowedFd<'_>) -> anyhow::Result<bool> {
    let (mut events, began, mut told) = (task.events()?, Instant::now(), None);
    loop {
        let mut holders = register::holders(&config.folder, task.rack(), volume, Holding::Pages);
        holders.truncate(NAMES_MAX);
        let names = (!holders.is_empty() && began.elapsed() >= EXPLAIN_AFTER).then(|| holders.join(", "));
        // Without a majority it is told at a later turn.
        if names != told && task.need_mount(Need::Release(names.clone())).is_ok() {
            told = names;
        }
        if holders.is_empty() {
            return Ok(true);
        }
        if std::iter::from_fn(|| events.try_next())
            .any(|it| matches!(it, Event::Stop | Event::Failed(_) | Event::Ended))
        {
            return Ok(false);
        }
        for news in task.volume_news() {
            // A snapshot need not wait, since there is no cache yet.
            if let VolumeNews::WriteCache(cut) = news {
                task.cache_written(cut);
            }
        }
        let mut sources = [PollFd::new(&end, PollFlags::IN), PollFd::new(&events, PollFlags::IN)];
        let _ = poll(&mut sources, (began.elapsed() / 10).clamp(PAUSE_MIN, PAUSE_MAX).try_into().ok().as_ref());
        if !sources[0].revents().is_empty() {
            return Ok(false);
        }
    }
}
