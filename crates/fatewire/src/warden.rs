//! `fatewire warden`, which a processor blade starts for each task that asks for [limits](fatewire_wire::limits).
//!
//! It is a process of its own so that it outlives the pager, the blade's death and the blade's handover.

use crate::cli::Global;
use anyhow::{Context, ensure};
use fatewire_sys::cgroup::task::TaskCgroups;
use fatewire_sys::packet::{PacketSocket, Received};
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use fatewire_wire::limits::{ToWarden, WARDEN_PACKET_BYTES_MAX, WardenAnswer};
use fatewire_wire::{decode, encode};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

/// How long the task's processes may outlive its pager. A later sweep removes the cgroups of those that take longer.
const EXIT_WAIT: Duration = Duration::from_secs(600);
const EXIT_POLL_MIN: Duration = Duration::from_millis(2);

/// Keep one task's cgroups, for the pager whose channel is on standard input and whose pidfd is on standard output
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// The pager's user id
    user: u32,
}

pub fn run(_: &Global, Args { user }: Args) -> anyhow::Result<()> {
    let _ = rustix::thread::set_name(c"fw-warden");
    let (channel, pager) = (PacketSocket::from(std::io::stdin().as_fd().try_clone_to_owned()?), std::io::stdout());
    let mut cgroups = TaskCgroups::new(id_of(pager.as_fd())?)?;
    let (mut packet, mut is_made) = (vec![0; WARDEN_PACKET_BYTES_MAX], false);
    loop {
        let mut sources = [PollFd::new(&pager, PollFlags::IN), PollFd::new(&channel, PollFlags::IN)];
        retry_on_intr(|| poll(&mut sources, None))?;
        let Received::Packet(length, process) = channel.receive(&mut packet) else { break };
        let done = match (decode(&packet[..length]), process) {
            (Ok(ToWarden::Make(limits)), None) if !std::mem::replace(&mut is_made, true) => {
                id_of(pager.as_fd()).and_then(|_| Ok(cgroups.make(limits)?))
            }
            (Ok(ToWarden::Admit), Some(process)) => admit(&cgroups, &process, user),
            _ => break,
        };
        let _ = channel.send(&encode(&WardenAnswer::from(done.map_err(|why| format!("{why:#}")))), None);
    }
    retry_on_intr(|| poll(&mut [PollFd::new(&pager, PollFlags::IN)], None))?;
    let ended = Instant::now();
    while !cgroups.remove() && ended.elapsed() < EXIT_WAIT {
        std::thread::sleep(EXIT_POLL_MIN.max(ended.elapsed() / 8));
    }
    Ok(())
}

/// The id of a pidfd's process, unless that has been reaped.
fn id_of(process: BorrowedFd<'_>) -> anyhow::Result<Tid> {
    let id = proc::descriptor_field(Tid::own_process(), &process.as_raw_fd().to_string(), "Pid:", 10);
    id.and_then(|id| id.try_into().ok()).filter(|id| *id > 0).map(Tid).context("the process has ended")
}

/// The pager's user has chosen the process, so it must be one that this user could kill anyway.
fn admit(cgroups: &TaskCgroups, process: &OwnedFd, user: u32) -> anyhow::Result<()> {
    let id = id_of(process.as_fd())?;
    let real_user = proc::status_field(id, "Uid").and_then(|it| it.parse().ok());
    ensure!(user == 0 || real_user == Some(user), "process {} is another user's", id.0);
    Ok(cgroups.admit(id)?)
}
