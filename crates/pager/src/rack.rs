//! A task's private region on the rack's memory blades, as a [`Remote`].

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fatewire_client::pipelined::{self, Op, Time, now, split};
use fatewire_client::{Attachment, Error, Port, Refusal, Task};
use fatewire_wire::usage::Paging;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::abi::PAGE;
use crate::crew::lock;
use crate::remote::{LANES_MAX, Link, NoRoom, Remote, Request};

pub struct PrivateRegion {
    task: Task,
    attachment: Arc<Mutex<Attachment>>,
}

impl PrivateRegion {
    pub fn new(task: Task, attachment: Attachment) -> Self {
        Self { task, attachment: Arc::new(Mutex::new(attachment)) }
    }
}

impl Remote for PrivateRegion {
    fn link(&self) -> Result<Box<dyn Link>, String> {
        let options = pipelined::Options { links_max: LANES_MAX.into(), direct_after: 16, ..self.task.port_options() };
        let mut port = self.task.port_with(options).map_err(|error| error.to_string())?;
        let attached = lock(&self.attachment).clone();
        port.pipelined().attach(&attached).map_err(|error| error.to_string())?;
        Ok(Box::new(RackLink { port, attached, latest: Arc::clone(&self.attachment) }))
    }

    fn grow(&self, pages: u32, lanes: u16) -> Result<(), NoRoom> {
        let grown = self.task.grow_across(pages.into(), lanes).map_err(|error| match error {
            Error::Refused(Refusal::Full(cause) | Refusal::Invalid(cause)) => NoRoom::Refused(cause),
            error => NoRoom::Later(error.to_string()),
        })?;
        *lock(&self.attachment) = grown;
        Ok(())
    }

    fn stripes(&self) -> Vec<u32> {
        let end = |first: u64, pages: u32| u32::try_from(first + u64::from(pages)).unwrap_or(u32::MAX);
        lock(&self.attachment).extents.iter().map(|extent| end(extent.first, extent.pages)).collect()
    }

    fn report(&self, paging: &Paging) {
        self.task.gate().set_paging(paging);
    }

    fn set_waiting(&self, reason: &str) {
        self.task.gate().set_waiting(reason);
    }
}

struct RackLink {
    port: Port,
    /// The region as the port knows it.
    attached: Attachment,
    latest: Arc<Mutex<Attachment>>,
}

impl Link for RackLink {
    fn room(&mut self) -> usize {
        self.port.pipelined().room()
    }

    fn submit(&mut self, token: u64, page: u32, request: Request<'_>) -> Result<(), String> {
        let (page, port) = (u64::from(page), self.port.pipelined());
        if page * PAGE >= self.attached.bytes {
            self.attached = lock(&self.latest).clone();
            port.attach(&self.attached).map_err(|error| error.to_string())?;
        }
        let op = match request {
            Request::Read => Op::Read { page },
            Request::Write(data) => Op::Write { page, offset: 0, data },
            // What lies beyond the first extent stays on the blades until it is written again.
            Request::Discard(pages) => split::discards(&self.attached.extents, page..page + u64::from(pages))
                .next()
                .ok_or("a discard lies outside the private region")?,
        };
        port.submit(token, self.attached.mapping, op).map_err(|error| error.to_string())
    }

    fn poll(&mut self, answer: &mut dyn FnMut(u64, &[u8])) -> Result<(), String> {
        let mut failure = None::<pipelined::Error>;
        self.port.pipelined().poll(Time::default(), |completion| match completion.result {
            Ok(data) => answer(completion.token, data),
            Err(error) => failure = Some(error),
        });
        failure.map_or(Ok(()), |error| Err(error.to_string()))
    }

    fn wait(&mut self, also: Option<BorrowedFd<'_>>, limit: Duration) {
        let port = self.port.pipelined();
        port.flush();
        let limit = limit.min(port.deadline().since(now()));
        let fds = [Some(port.as_fd()), also].into_iter().flatten();
        let mut fds: Vec<_> = fds.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)).collect();
        // Waking early does no harm.
        let _ = poll(&mut fds, Timespec::try_from(limit).ok().as_ref());
    }
}
