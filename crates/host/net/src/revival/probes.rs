//! A probe is a new TCP connection to a part's port, on which the part echoes more than the largest packet holds. It meets the
//! firewalls and the MTU that a new link would. It has no key, since a forged pass can only cause a dial.

use super::Pass;
use crate::error::LinkError;
use crate::socket::LinkSocket;
use crate::stream::Stream;
use fatewire_sys::tcp;
use fatewire_wire::Time;
use rustix::event::epoll::{self, EventData, EventFlags};
use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::Duration;

/// All that a probe sends. It fills a jumbo frame, and fits in TCP's first window.
static FILLING: [u8; 10 << 10] = [Echo::BYTE; _];

/// Probes follow each other after a sixteenth of the time since one passed, within these bounds.
const INTERVAL_MIN: Duration = Duration::from_millis(20);
const INTERVAL_MAX: Duration = Duration::from_millis(250);
const PAUSE_AFTER_PASS: Duration = Duration::from_millis(60);

/// A further probe of one path replaces the oldest.
const IN_FLIGHT_MAX: usize = 4;

/// The listener's end of a probe.
#[derive(Default)]
pub struct Echo(usize);

impl Echo {
    /// A probe's first byte, which begins no TLS handshake.
    pub const BYTE: u8 = b'?';

    /// Sends back what has arrived. A new socket has room for all of it.
    pub fn answer(&mut self, socket: &LinkSocket) -> Result<(), LinkError> {
        let count = socket.read(&mut [0; FILLING.len()])?;
        self.0 += count;
        socket.write(FILLING.get(..count).filter(|_| self.0 <= FILLING.len()).ok_or(LinkError::Malformed)?).map(drop)
    }
}

struct Probe {
    socket: LinkSocket,
    began: Time,
    /// The bytes that have come back, once it has connected.
    echoed: Option<usize>,
}

impl Probe {
    /// Takes the probe's next step, and returns what is new.
    fn advance(&mut self, poller: &OwnedFd) -> Result<Option<Pass>, LinkError> {
        if let Some(error) = self.socket.take_error()? {
            return Err(error.into());
        }
        let Some(echoed) = &mut self.echoed else {
            if self.socket.write(&FILLING)? == 0 {
                return Ok(None);
            }
            self.echoed = Some(0);
            epoll::modify(poller, &self.socket, EventData::new_u64(Probes::TOKEN), EventFlags::IN)
                .expect("the socket is registered");
            return Ok(Some(Pass { began: self.began, echo: None }));
        };
        *echoed += self.socket.read(&mut [0; FILLING.len()])?;
        Ok((*echoed >= FILLING.len()).then(|| Pass { began: self.began, echo: Some(tcp::flow(&self.socket)) }))
    }

    fn end(&self, poller: &OwnedFd) {
        epoll::delete(poller, &self.socket).expect("the socket is registered");
    }
}

struct Path {
    began: Time,
    next_at: Time,
    round_trip: Duration,
    is_wanted: bool,
    in_flight: VecDeque<Probe>,
    /// The probes since the last one that passed.
    launched: u32,
}

impl Path {
    fn launch(&mut self, now: Time, address: SocketAddr, poller: &OwnedFd) {
        self.next_at = now + (now.since(self.began) / 16).clamp(INTERVAL_MIN, INTERVAL_MAX) + 2 * self.round_trip;
        self.launched = self.launched.saturating_add(1);
        if self.in_flight.len() == IN_FLIGHT_MAX {
            self.in_flight.pop_front().inspect(|oldest| oldest.end(poller));
        }
        // Without a descriptor, the link is left to TCP.
        let Ok(socket) = Stream::connect(address).map(Stream::into_socket) else { return };
        let _ = socket.set_linger(Some(Duration::ZERO));
        if epoll::add(poller, &socket, EventData::new_u64(Probes::TOKEN), EventFlags::OUT).is_ok() {
            self.in_flight.push_back(Probe { socket, began: now, echoed: None });
        }
    }
}

/// One thread's probes, by the address that they go to.
#[derive(Default)]
pub struct Probes(BTreeMap<SocketAddr, Path>);

impl Probes {
    /// The epoll token of every probe. No link has it.
    pub const TOKEN: u64 = 0;

    /// Asks for probes of `address`. That must be repeated before each call of [`Probes::forget_unwanted`].
    pub fn want(&mut self, now: Time, address: SocketAddr, round_trip: Duration) {
        let fresh =
            Path { began: now, next_at: now, round_trip, is_wanted: true, in_flight: VecDeque::new(), launched: 0 };
        self.0.entry(address).or_insert(fresh).is_wanted = true;
    }

    pub fn forget_unwanted(&mut self, poller: &OwnedFd) {
        for (_, path) in self.0.extract_if(.., |_, path| !std::mem::take(&mut path.is_wanted)) {
            path.in_flight.iter().for_each(|probe| probe.end(poller));
        }
    }

    /// How many probes in a row have had their time and no answer.
    pub fn unanswered(&self, address: SocketAddr) -> u32 {
        self.0.get(&address).map_or(0, |path| path.launched.saturating_sub(1))
    }

    pub fn next_launch(&self) -> Option<Time> {
        self.0.values().map(|path| path.next_at).min()
    }

    pub fn launch(&mut self, now: Time, poller: &OwnedFd) {
        for (address, path) in self.0.iter_mut().filter(|(_, path)| path.next_at <= now) {
            path.launch(now, *address, poller);
        }
    }

    /// Advances every probe, and returns those that have got through.
    pub fn collect(&mut self, now: Time, poller: &OwnedFd) -> Vec<(SocketAddr, Pass)> {
        let mut passes = Vec::new();
        for (address, path) in &mut self.0 {
            path.in_flight.retain_mut(|probe| {
                let (pass, has_ended) = match probe.advance(poller) {
                    Ok(pass) => (pass, pass.is_some_and(|it| it.echo.is_some())),
                    Err(LinkError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
                        (Some(Pass { began: probe.began, echo: None }), true)
                    }
                    Err(_) => (None, true),
                };
                if pass.is_some_and(|it| it.echo.is_some()) {
                    (path.began, path.launched, path.next_at) = (now, 0, now + PAUSE_AFTER_PASS + 2 * path.round_trip);
                }
                passes.extend(pass.map(|pass| (*address, pass)));
                if has_ended {
                    probe.end(poller);
                }
                !has_ended
            });
        }
        passes
    }
}
