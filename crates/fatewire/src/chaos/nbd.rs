//! A task made by `fatewire export`, used through an NBD client that shares nothing with the server.

use super::scene::{Scene, place};
use super::worker::{Client, Noticed, Wish};
use super::{now, stage};
use fatewire_check::record::{Action, Op, Outcome};
use fatewire_check::stamp;
use fatewire_wire::PAGE_SIZE;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{PidfdFlags, Signal};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

const FIXED_NEWSTYLE_AND_NO_ZEROES: u32 = 3;
const OPTION_EXPORT_NAME: u32 = 1;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const READ: u16 = 0;
const WRITE: u16 = 1;
const FLUSH: u16 = 3;
const WRITE_ZEROES: u16 = 6;

struct Export<'a> {
    scene: &'a Scene,
    wish: &'a Wish,
    /// One for each mapping.
    connections: Vec<UnixStream>,
    server: OwnedFd,
}

fn take<const BYTES: usize>(connection: &mut UnixStream) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    connection.read_exact(&mut bytes).map(|()| bytes)
}

fn connect(socket: &Path, name: &str) -> io::Result<UnixStream> {
    let mut connection = UnixStream::connect(socket)?;
    take::<18>(&mut connection)?;
    let numbers = [OPTION_EXPORT_NAME, u32::try_from(name.len()).expect("a short name")].map(u32::to_be_bytes);
    let option =
        [&FIXED_NEWSTYLE_AND_NO_ZEROES.to_be_bytes()[..], b"IHAVEOPT", numbers.as_flattened(), name.as_bytes()];
    connection.write_all(&option.concat())?;
    take::<10>(&mut connection).map(|_| connection)
}

pub fn open<'a>(scene: &'a Scene, wish: &'a Wish) -> Result<Box<dyn Client + 'a>, String> {
    let socket = scene.scratch.path().join(&wish.name);
    let names = || wish.maps.iter().map(|region| &scene.regions[*region].name);
    let attach = || -> anyhow::Result<_> {
        stage::output(
            scene.fatewire().arg("export").args(wish.arguments()).arg("--socket").arg(&socket).args(names()),
        )?;
        let connections = names().map(|name| connect(&socket, name)).collect::<io::Result<Vec<_>>>()?;
        let server = rustix::net::sockopt::socket_peercred(&connections[0])?.pid;
        Ok(Export { scene, wish, connections, server: rustix::process::pidfd_open(server, PidfdFlags::empty())? })
    };
    attach().map(|export| Box::new(export) as _).map_err(|error| format!("{error:#}"))
}

impl Export<'_> {
    fn exchange(&mut self, ops: &mut [Op]) -> io::Result<()> {
        for (cookie, op) in (0_u64..).zip(ops.iter()) {
            let page = (op.page * PAGE_SIZE as u64, u32::try_from(PAGE_SIZE).expect("a small page"));
            let (command, (offset, length), mut body) = match op.action {
                Action::Read(_) => (READ, page, Vec::new()),
                Action::Write(_) => (WRITE, page, vec![0; PAGE_SIZE]),
                Action::Discard => (WRITE_ZEROES, page, Vec::new()),
                Action::Flush => (FLUSH, (0, 0), Vec::new()),
            };
            if let Action::Write(value) = op.action {
                stamp::fill(&mut body, place(op.region, op.page), value);
            }
            let head = [REQUEST_MAGIC, command.into()].map(u32::to_be_bytes);
            let frame =
                [head.as_flattened(), &cookie.to_be_bytes(), &offset.to_be_bytes(), &length.to_be_bytes(), &body];
            self.connections[self.wish.slot(op.region)].write_all(&frame.concat())?;
        }
        for region in ops.iter().map(|op| op.region).collect::<Vec<_>>() {
            let connection = &mut self.connections[self.wish.slot(region)];
            let (head, cookie) = (take::<8>(connection)?, u64::from_be_bytes(take(connection)?));
            let op = usize::try_from(cookie).ok().and_then(|at| ops.get_mut(at)).ok_or(io::ErrorKind::InvalidData)?;
            let done = head[4..] == [0; 4];
            if let (true, Action::Read(value)) = (done, &mut op.action) {
                *value = stamp::read(&take::<PAGE_SIZE>(connection)?, place(op.region, op.page));
            }
            (op.outcome, op.end) = (if done { Outcome::Done } else { Outcome::Failed }, now());
        }
        Ok(())
    }
}

impl Client for Export<'_> {
    fn perform(&mut self, ops: &mut [Op]) -> Result<(), Noticed> {
        self.exchange(ops).map_err(|_| Noticed(now()))
    }

    /// Nothing is owed, so a connection is readable only once it has closed.
    fn rest(&mut self, span: Duration) -> Result<(), Noticed> {
        let mut connections = [PollFd::new(&self.connections[0], PollFlags::IN)];
        match rustix::event::poll(&mut connections, Timespec::try_from(span).ok().as_ref()) {
            Ok(1..) => Err(Noticed(now())),
            _ => Ok(()),
        }
    }

    fn close(self: Box<Self>) -> bool {
        let stopped = stage::output(self.scene.fatewire().args(["stop", &self.wish.name])).is_ok();
        // Without a controller `stop` cannot find the task, and this ends it cleanly too.
        let _ = rustix::process::pidfd_send_signal(&self.server, Signal::TERM);
        stopped
    }

    fn crash(self: Box<Self>) {
        let _ = rustix::process::pidfd_send_signal(&self.server, Signal::KILL);
    }
}
