//! The steps of an unprivileged pager that need root. See [`FromTask::PrivilegedChannel`].
//!
//! A tenant chooses the descriptors that arrive here, and can make any use of one block. So each task gets a thread.
//!
//! [`FromTask::PrivilegedChannel`]: fatewire_wire::local::FromTask::PrivilegedChannel

use fatewire_processor::ClientId;
use fatewire_sys::packet::{PacketSocket, Received};
use fatewire_sys::pins::find_unpinned;
use fatewire_sys::uffd::{MemoryKind, Uffd, open_device};
use fatewire_wire::local::{FromProcessor, PrivilegedStep, STEP_BYTES_MAX, Unpinned};
use fatewire_wire::{Malformed, decode, encode};
use rustix::event::{PollFd, PollFlags, poll};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

/// The threads that may outlast their tasks for one user, before that user's new tasks get none.
const BLOCKED_PER_USER_MAX: usize = 64;

/// The threads, each with its client's user.
#[derive(Default)]
pub(super) struct PrivilegedHelpers(BTreeMap<ClientId, (u32, JoinHandle<()>)>);

impl PrivilegedHelpers {
    /// Starts a client's thread, which answers it. `is_connected` says which clients are still there.
    pub fn start(
        &mut self,
        client: ClientId,
        user: u32,
        connection: &Arc<PacketSocket>,
        is_connected: impl Fn(ClientId) -> bool,
    ) {
        self.0.retain(|_, (_, thread)| !thread.is_finished());
        let blocked = self.0.iter().filter(|(id, (owner, _))| *owner == user && !is_connected(**id));
        let started = if self.0.contains_key(&client) {
            Err(io::Error::other("the task has the device already"))
        } else if blocked.count() >= BLOCKED_PER_USER_MAX {
            Err(io::Error::other("descriptors from this user's earlier tasks have yet to close"))
        } else {
            let connection = connection.clone();
            let work = move || serve(&connection).unwrap_or_else(|error| refuse(&connection, &error));
            thread::Builder::new().name("privileged_helpers".into()).spawn(work)
        };
        match started {
            Ok(thread) => drop(self.0.insert(client, (user, thread))),
            Err(error) => refuse(connection, &error),
        }
    }
}

fn refuse(connection: &PacketSocket, error: &io::Error) {
    // A client that has no room for this gives up waiting by itself.
    let _ = connection.send(&encode(&FromProcessor::PrivilegedChannel(Err(error.to_string()))), None);
}

/// Sends a channel, and takes each step that is asked for on it until either it or the connection ends.
fn serve(connection: &PacketSocket) -> io::Result<()> {
    let (channel, far_end) = PacketSocket::pair()?;
    channel.send(&[0], Some(open_device()?.as_fd()))?;
    connection.send(&encode(&FromProcessor::PrivilegedChannel(Ok(()))), Some(far_end.as_fd()))?;
    drop(far_end);
    loop {
        let mut sources = [PollFd::new(&channel, PollFlags::IN), PollFd::new(connection, PollFlags::HUP)];
        rustix::io::retry_on_intr(|| poll(&mut sources, None))?;
        let has_ended = !sources[1].revents().is_empty();
        let mut packet = [0; STEP_BYTES_MAX];
        let (false, Received::Packet(length, Some(file))) = (has_ended, channel.receive(&mut packet)) else {
            return Ok(());
        };
        match decode(&packet[..length]) {
            Ok(PrivilegedStep::Enable { is_for_shared }) => {
                // The pager finds out by using the userfaultfd whether this worked, and the ring only saves it a wait.
                let _ = Uffd::from(file).enable(if is_for_shared { MemoryKind::Shared } else { MemoryKind::Private });
                let _ = connection.send(&encode(&FromProcessor::Ring), None);
            }
            Ok(PrivilegedStep::FindUnpinned(pages)) => {
                let found: Unpinned = find_unpinned(file.as_fd(), &pages).map_err(|it| it.raw_os_error().unwrap_or(0));
                if channel.send(&encode(&found), None).is_err() {
                    return Ok(());
                }
            }
            Err(Malformed) => return Ok(()),
        }
    }
}
