//! Takes the files that the pager carries out of a parked program, and puts them into one.

use std::io;
use std::os::fd::BorrowedFd;

use fatewire_checkpoint::{Descriptors, Place, Watch};
use fatewire_sys::thread::Tid;
use rustix::event::{Timespec, epoll};

use super::injection::Caller;
use crate::calls::inspect;

pub fn take_out(caller: &Caller, descriptors: &Descriptors) -> io::Result<()> {
    for run in descriptors.places(caller.id).chunk_by(|(one, _), (next, _)| one.descriptor + 1 == next.descriptor) {
        let [first, last] = [&run[0], &run[run.len() - 1]].map(|(it, _)| it.descriptor.into());
        caller.call(libc::SYS_close_range, [first, last, 0, 0, 0])?;
    }
    Ok(())
}

pub fn put_in(caller: &Caller, descriptors: &Descriptors) -> io::Result<()> {
    let places = descriptors.places(caller.id);
    let open = inspect::descriptors(caller.id).filter_map(|it| it.parse().ok());
    let used = std::collections::BTreeSet::from_iter(open.chain(places.iter().map(|(it, _)| it.descriptor)));
    let spare = (0..).find(|it| !used.contains(it)).expect("few are used");
    let pager = settle(caller, caller.open_pager()?, spare, true)?;
    for (Place { descriptor, closes_on_exec, .. }, file) in places {
        settle(caller, caller.take(pager, file)?, descriptor, closes_on_exec)?;
    }
    caller.close(pager)
}

/// Gives a new descriptor, which an `exec` would close, the number `wanted`.
fn settle(caller: &Caller, new: u64, wanted: u32, closes_on_exec: bool) -> io::Result<u64> {
    let wanted = wanted.into();
    if new != wanted {
        let flags = (i32::from(closes_on_exec) * libc::O_CLOEXEC).cast_unsigned().into();
        caller.call(libc::SYS_dup3, [new, wanted, flags, 0, 0]).and_then(|_| caller.close(new))?;
    } else if !closes_on_exec {
        caller.call(libc::SYS_fcntl, [new, libc::F_SETFD.cast_unsigned().into(), 0, 0, 0])?;
    }
    Ok(wanted)
}

/// Fills new epoll instances, once every process has its files.
pub fn watch_again(descriptors: &Descriptors) -> io::Result<()> {
    for watches in Vec::from_iter(descriptors.watches()).chunk_by(|(a, _), (b, _)| a.epoll.process == b.epoll.process) {
        let caller = Caller::new(Tid(watches[0].0.epoll.process))?;
        watches.iter().try_for_each(|(watch, epoll)| add(&caller, watch, *epoll))?;
    }
    Ok(())
}

fn add(caller: &Caller, watch: &Watch, epoll: BorrowedFd<'_>) -> io::Result<()> {
    let control = |action: i32, events: u32| {
        let event = caller.place(&[&events.to_ne_bytes()[..], &watch.data.to_ne_bytes()].concat())?;
        let arguments =
            [watch.epoll.descriptor.into(), action.cast_unsigned().into(), watch.descriptor.into(), event, 0];
        caller.call(libc::SYS_epoll_ctl, arguments).map(drop)
    };
    if !watch.is_spent() {
        return control(libc::EPOLL_CTL_ADD, watch.events);
    }
    // Only an event spends a watch. The instance has no others yet that could report one.
    control(libc::EPOLL_CTL_ADD, watch.events | (libc::EPOLLIN | libc::EPOLLOUT).cast_unsigned())?;
    let mut events = [std::mem::MaybeUninit::uninit()];
    let has_fired = !epoll::wait(epoll, &mut events, Some(&Timespec::default()))?.0.is_empty();
    if has_fired { Ok(()) } else { control(libc::EPOLL_CTL_MOD, watch.events) }
}
