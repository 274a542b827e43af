//! Lists what an epoll instance watches, in terms that a process can repeat.

use crate::inspect::{Place, copy, info};
use crate::sockets::readiness;
use anyhow::{Context, ensure};
use fatewire_sys::thread::Tid;
use rustix::event::PollFlags;
use rustix::event::epoll::EventFlags;
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::fd::OwnedFd;

/// One file that an epoll instance watches.
#[derive(Serialize, Deserialize)]
pub struct Watch {
    /// A process that has both, and the instance's descriptor there.
    pub epoll: Place,
    /// The file's descriptor there, which is part of the watch's name.
    pub descriptor: u32,
    /// The events that it is watched for, with the flags.
    pub events: u32,
    /// What the instance reports with them.
    pub data: u64,
}

impl Watch {
    /// Whether it was for one event, and has had that.
    pub fn is_spent(&self) -> bool {
        !EventFlags::from_bits_retain(self.events).contains(EventFlags::HUP)
    }
}

/// The watches of the instance that processes have in these `places`, spent ones first. `sockets` has the inode of each
/// process's descriptor that is a socket.
pub(crate) fn list(
    epoll: &OwnedFd,
    places: &[Place],
    sockets: &BTreeMap<(i32, u32), u64>,
) -> anyhow::Result<Vec<Watch>> {
    let (mut watches, mut counts) = (Vec::new(), BTreeMap::<u32, u32>::new());
    // Such as `tfd: 7 events: 19 data: 7 pos:0 ino:4f2a sdev:9`.
    for line in info(epoll)?.lines().filter(|line| line.starts_with("tfd:")) {
        let number = |label: &str, radix| {
            let word = line.split_once(label).and_then(|(_, rest)| rest.split_whitespace().next());
            word.and_then(|it| u64::from_str_radix(it, radix).ok()).context("the kernel describes epoll in a new way")
        };
        let (descriptor, inode) = (number("tfd:", 10)?.try_into()?, number("ino:", 16)?);
        let nth = *counts.entry(descriptor).and_modify(|it| *it += 1).or_default();
        // The kernel's comparison takes as long as there are watches.
        let has_it = |it: &&Place| match sockets.get(&(it.process, descriptor)) {
            Some(own) => *own == inode,
            None => fatewire_sys::carry::is_watched(Tid(it.process), it.descriptor, descriptor, nth),
        };
        let epoll =
            *places.iter().find(has_it).context("its epoll watches a file under a descriptor that it has closed")?;
        let watch = Watch { epoll, descriptor, events: number("events:", 16)?.try_into()?, data: number("data:", 16)? };
        if watch.is_spent() {
            // A watch is spent again by an event. Without one it would still report a hang-up.
            let file = copy(Tid(epoll.process), descriptor.cast_signed())?;
            let can_hang_up =
                matches!(FileType::from_raw_mode(rustix::fs::fstat(&file)?.st_mode), FileType::Fifo | FileType::Socket)
                    && rustix::net::sockopt::socket_acceptconn(&file) != Ok(true);
            ensure!(
                !can_hang_up || readiness(&file)? != PollFlags::empty(),
                "its epoll has a spent EPOLLONESHOT for a file that is not ready"
            );
        }
        watches.push(watch);
    }
    watches.sort_by_key(|it| !it.is_spent());
    Ok(watches)
}
