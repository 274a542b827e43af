//! Puts the connections that have stayed open in the places of the closed ones that CRIU has restored.

use std::io;
use std::os::fd::AsFd;

use fatewire_checkpoint::{Connections, Way};
use fatewire_sys::thread::Tid;

use super::injection::Caller;

/// The processes must have been taken back, and still have their parking place.
pub fn reconnect(Connections { sockets, holds }: &Connections) -> io::Result<()> {
    for holds in holds.chunk_by(|a, b| a.process == b.process) {
        let caller = Caller::new(Tid(holds[0].process))?;
        let pager = caller.open_pager()?;
        for (hold, socket) in holds.iter().filter_map(|it| Some((it, sockets.get(&it.socket)?))) {
            let descriptor = hold.descriptor.into();
            match hold.way {
                Way::Open { closes_on_exec } => {
                    let (copy, flags) =
                        (caller.take(pager, socket.as_fd())?, i32::from(closes_on_exec) * libc::O_CLOEXEC);
                    caller.call(libc::SYS_dup3, [copy, descriptor, flags.cast_unsigned().into(), 0, 0])?;
                    caller.close(copy)?;
                }
                Way::Watched { epoll, events, data } => {
                    let event = caller.place(&[&events.to_ne_bytes()[..], &data.to_ne_bytes()].concat())?;
                    let add = libc::EPOLL_CTL_ADD.cast_unsigned().into();
                    match caller.call(libc::SYS_epoll_ctl, [epoll.into(), add, descriptor, event, 0]) {
                        // Another descriptor or process has the same instance.
                        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                        added => _ = added?,
                    }
                }
            }
        }
        caller.close(pager)?;
    }
    Ok(())
}
