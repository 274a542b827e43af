//! A task's private region on the rack's memory blades, as a [`Remote`].

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicU64, Ordering::Acquire, Ordering::Release};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fatewire_client::pipelined::{self, Op, Time, now, split};
use fatewire_client::{Attachment, Error, Port, Refusal, Task};
use fatewire_sys::cores;
use fatewire_wire::PipelineId;
use fatewire_wire::control_page::State;
use fatewire_wire::usage::Paging;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::Failure;
use crate::remote::{LANES_MAX, Link, NoRoom, Remote, Request};
use crate::threads::lock;

/// A pager stays away from its home for this long after a pipeline was busy with others. Its ports reach different pipelines, so
/// going by the latest answer alone would send it back and forth.
const ABSENCE: Duration = Duration::from_millis(100);

/// A task's private region on a rack.
pub struct PrivateRegion {
    task: Task,
    latest: Arc<Latest>,
    /// Pages of the region that the pager has given up, and that the controller may not have dropped yet.
    unconfirmed: Mutex<Option<Range<u64>>>,
}

/// Maps the pager's page numbers, which run through the extents without gaps, to the region's. The region has gaps
/// where it has shrunk.
#[derive(Clone)]
struct ExtentMap {
    attachment: Attachment,
    /// The end of each extent, in the pager's page numbers.
    ends: Vec<u32>,
}

impl ExtentMap {
    fn of(attachment: Attachment) -> Self {
        let mut end = 0_u32;
        let ends = attachment.extents.iter().map(|extent| {
            end = end.saturating_add(extent.pages);
            end
        });
        Self { ends: ends.collect(), attachment }
    }

    /// The region's number for one of the pager's pages.
    fn locate(&self, page: u32) -> Option<u64> {
        let index = self.ends.partition_point(|end| *end <= page);
        let first = self.ends[..index].last().copied().unwrap_or(0);
        Some(self.attachment.extents.get(index)?.first + u64::from(page - first))
    }
}

/// The current extent map, and a count of its changes that links can check without taking the lock.
struct Latest {
    layout: Mutex<ExtentMap>,
    changes: AtomicU64,
    /// The pipeline that serves the region, as the link that last saw it change has it.
    home: Mutex<Option<PipelineId>>,
    /// Until when the home counts as taken, by a pipeline that polls for other ports or rebuilds.
    home_taken_until: AtomicU64,
}

impl Latest {
    fn set(&self, attachment: Attachment) {
        *lock(&self.layout) = ExtentMap::of(attachment);
        self.changes.fetch_add(1, Release);
    }
}

impl PrivateRegion {
    /// Uses the region with which `task` was opened.
    pub fn new(task: Task, attachment: Attachment) -> Self {
        let home = Mutex::new(attachment.extents.first().map(|extent| extent.pipeline));
        let latest = Arc::new(Latest {
            home,
            home_taken_until: 0.into(),
            layout: Mutex::new(ExtentMap::of(attachment)),
            changes: 0.into(),
        });
        Self { task, latest, unconfirmed: Mutex::default() }
    }

    /// Asks the controller to drop the pages in `unconfirmed`, if there are any.
    fn confirm_shrink(&self) -> Result<(), Error> {
        let mut unconfirmed = lock(&self.unconfirmed);
        if let Some(pages) = unconfirmed.clone() {
            self.task.shrink(pages)?;
        }
        *unconfirmed = None;
        Ok(())
    }
}

impl Remote for PrivateRegion {
    fn link(&self, room_wait: Duration) -> Result<Box<dyn Link>, String> {
        let options =
            pipelined::Options { links_max: LANES_MAX.into(), direct_after: 16, room_wait, ..self.task.port_options() };
        let mut port = self.task.port_with(options).map_err(|error| error.to_string())?;
        let changes = self.latest.changes.load(Acquire);
        let layout = lock(&self.latest.layout).clone();
        port.pipelined().attach(&layout.attachment).map_err(|error| error.to_string())?;
        Ok(Box::new(RackLink { port, layout, changes, latest: Arc::clone(&self.latest) }))
    }

    fn grow(&self, pages: u32, lanes: u16) -> Result<(), NoRoom> {
        // Finish any pending shrink first. Otherwise the answer could list extents that the shrink then takes away.
        self.confirm_shrink().map_err(|error| NoRoom::Later(error.to_string()))?;
        let grown = self.task.grow_across(pages.into(), lanes).map_err(|error| match error {
            Error::Refused(Refusal::Full(cause) | Refusal::Invalid(cause)) => NoRoom::Refused(cause),
            error => NoRoom::Later(error.to_string()),
        })?;
        self.latest.set(grown);
        Ok(())
    }

    fn shrink(&self, pages: u32) -> bool {
        let ExtentMap { mut attachment, ends } = lock(&self.latest.layout).clone();
        let dropped = attachment.extents.split_off(ends.partition_point(|end| *end <= pages));
        if let (Some(first), Some(last)) = (dropped.first(), dropped.last()) {
            let mut unconfirmed = lock(&self.unconfirmed);
            *unconfirmed = Some(first.first..unconfirmed.as_ref().map_or(last.end(), |earlier| earlier.end));
            self.latest.set(attachment);
        }
        self.confirm_shrink().is_ok()
    }

    fn stripes(&self) -> Vec<u32> {
        lock(&self.latest.layout).ends.clone()
    }

    fn home(&self) -> Option<usize> {
        self.task
            .core_of((*lock(&self.latest.home))?)
            .filter(|_| Time(self.latest.home_taken_until.load(Acquire)) < now())
    }

    fn has_ended(&self) -> bool {
        matches!(self.task.control_page().state(), State::Failed | State::Ended)
    }

    fn report(&self, paging: &Paging) {
        self.task.control_page().set_paging(paging);
    }

    fn set_waiting(&self, reason: &str) {
        self.task.control_page().set_waiting(reason);
    }
}

struct RackLink {
    port: Port,
    /// The extent map that `port` is attached with.
    layout: ExtentMap,
    /// The value of [`Latest::changes`] when `layout` was copied.
    changes: u64,
    latest: Arc<Latest>,
}

impl Link for RackLink {
    fn room(&mut self) -> usize {
        self.port.pipelined().room()
    }

    fn submit(&mut self, token: u64, page: u32, request: Request<'_>) -> Result<(), String> {
        let (changes, port) = (self.latest.changes.load(Acquire), self.port.pipelined());
        if changes != self.changes {
            self.changes = changes;
            self.layout = lock(&self.latest.layout).clone();
            port.attach(&self.layout.attachment).map_err(|error| error.to_string())?;
        }
        let page = self.layout.locate(page).ok_or("a page lies outside the private region")?;
        let op = match request {
            Request::Read => Op::Read { page },
            Request::Write(data) => Op::Write { page, offset: 0, data },
            // Only the part in the first extent is discarded. The rest stays on the blades until its slots are reused,
            // which is harmless.
            Request::Discard(pages) => split::discards(&self.layout.attachment.extents, page..page + u64::from(pages))
                .next()
                .ok_or("a discard lies outside the private region")?,
        };
        port.submit(token, self.layout.attachment.mapping, op).map_err(|error| error.to_string())
    }

    fn poll(&mut self, limit: Duration, answer: &mut dyn FnMut(u64, &[u8])) -> Result<(), Failure> {
        self.port.pipelined().set_frugal(cores::are_scarce());
        let home = self.port.pipelined().home();
        let mut failure = None::<pipelined::Error>;
        let until = if limit.is_zero() { Time::default() } else { now() + limit };
        let answers = self.port.pipelined().poll(until, |completion| match completion.result {
            Ok(data) => answer(completion.token, data),
            Err(error) => failure = Some(error),
        });
        if answers > 0 && cores::are_scarce() && self.port.pipelined().has_eager_pipeline() {
            self.latest.home_taken_until.store((now() + ABSENCE).0, Release);
        }
        if self.port.pipelined().home() != home {
            *lock(&self.latest.home) = self.port.pipelined().home();
        }
        match failure {
            None => Ok(()),
            Some(pipelined::Error::NoSpace(cause)) => Err(Failure::Quota(cause)),
            Some(error) => Err(Failure::Remote(error.to_string())),
        }
    }

    fn visit_writes(&mut self, visit: &mut dyn FnMut(u64, &[u8])) {
        for (token, data) in self.port.pipelined().unanswered_writes() {
            visit(token, data);
        }
    }

    fn refused_writes(&mut self) -> usize {
        self.port.pipelined().refused_writes()
    }

    fn set_room_wait(&mut self, room_wait: Duration) {
        self.port.pipelined().set_room_wait(room_wait);
    }

    fn wait(&mut self, also: BorrowedFd<'_>, limit: Duration) {
        let port = self.port.pipelined();
        port.flush();
        let limit = limit.min(port.deadline().since(now()));
        let mut fds = [port.as_fd(), also].map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        // Waking early does no harm.
        let _ = poll(&mut fds, Timespec::try_from(limit).ok().as_ref());
    }
}
