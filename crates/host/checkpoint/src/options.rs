//! Carries the options of a socket that is made anew on another host.

use fatewire_sys::carry::{option, set_option};
use libc::{IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP, IPPROTO_UDP, SOL_SOCKET};
use serde::{Deserialize, Serialize};
use std::os::fd::OwnedFd;

/// The number of each option that can be both read and set, by level. One that changes another comes before that.
const CARRIED: [(i32, &[i32]); 5] = [
    (IPPROTO_IP, &[1, 2, 4, 6, 7, 8, 10, 11, 12, 13, 15, 18, 19, 20, 21, 23, 24, 25, 26, 33, 34, 49, 51]),
    (IPPROTO_IPV6, &[2, 3, 4, 5, 8, 11, 16, 18, 19, 23, 24, 25, 26, 29, 31, 33, 49, 51, 53, 54, 55, 56, 57]),
    (IPPROTO_IPV6, &[58, 59, 60, 62, 66, 67, 70, 72, 73, 74, 75, 77, 78]),
    (IPPROTO_TCP, &[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 13, 16, 18, 23, 25, 27, 30, 34, 36, 37, 44, 45, 46]),
    (IPPROTO_UDP, &[1, 100, 101, 102, 103, 104]),
];
const CARRIED_FOR_ALL: &[i32] = &[
    1, 2, 5, 6, 7, 8, 9, 10, 11, 12, 13, 15, 16, 18, 19, 20, 21, 29, 34, 35, 36, 37, 40, 41, 42, 43, 44, 45, 46, 47,
    60, 61, 63, 64, 65, 69, 72, 73, 74, 75, 76, 82, 83,
];

/// The options that name one of the host's interfaces: `SO_BINDTOIFINDEX`, and each `MULTICAST_IF` and `UNICAST_IF`.
const INTERFACES: [(i32, i32); 5] =
    [(SOL_SOCKET, 62), (IPPROTO_IP, 32), (IPPROTO_IP, 50), (IPPROTO_IPV6, 17), (IPPROTO_IPV6, 76)];

/// The options in which a socket differs from a new one.
#[derive(Serialize, Deserialize)]
pub struct Options(Vec<(i32, i32, Vec<u8>)>);

impl Options {
    /// Those of `socket`, or why another host could not have them. They are tried on the `new` one.
    pub fn of(socket: &OwnedFd, new: &OwnedFd) -> Result<Self, String> {
        const SO_MEMINFO: i32 = 55;
        const OPTION_MEMORY: std::ops::Range<usize> = 24..28;
        let own = |(level, name)| {
            option(socket, level, name).ok().filter(|it| option(new, level, name).ok().as_ref() != Some(it))
        };
        if INTERFACES.into_iter().any(|it| own(it).is_some()) {
            return Err("a socket that is tied to a network interface".into());
        }
        // What cannot be read back is charged there.
        if !option(socket, SOL_SOCKET, SO_MEMINFO).is_ok_and(|it| it.get(OPTION_MEMORY) == Some(&[0; 4])) {
            return Err("a socket that has a multicast group, a filter or a key".into());
        }
        let levels = CARRIED.into_iter().chain([(SOL_SOCKET, CARRIED_FOR_ALL)]);
        let all = levels.flat_map(|(level, names)| names.iter().map(move |name| (level, *name)));
        let this = Self(all.filter_map(|(level, name)| Some((level, name, own((level, name))?))).collect());
        this.apply(new).map(|()| this)
    }

    /// Sets them, and reads them back.
    pub fn apply(&self, socket: &OwnedFd) -> Result<(), String> {
        for (level, name, value) in &self.0 {
            // The kernel doubles these two.
            let half = || value.first_chunk().map_or([0; 4], |it| (i32::from_ne_bytes(*it) / 2).to_ne_bytes());
            let _ = match (*level, *name) {
                (SOL_SOCKET, libc::SO_SNDBUF) => set_option(socket, *level, libc::SO_SNDBUFFORCE, &half()),
                (SOL_SOCKET, libc::SO_RCVBUF) => set_option(socket, *level, libc::SO_RCVBUFFORCE, &half()),
                _ => set_option(socket, *level, *name, value),
            };
        }
        let lost =
            self.0.iter().find(|(level, name, value)| option(socket, *level, *name).ok().as_ref() != Some(value));
        lost.map_or(Ok(()), |(level, name, _)| {
            Err(format!("a socket whose option {name} of level {level} cannot be set again"))
        })
    }
}
