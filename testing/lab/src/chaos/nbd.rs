//! The kind of `chaos` client that starts a `fatewire export`, and uses it through NBD.

use super::now;
use super::trial::{Trial, place};
use super::worker::{Noticed, TaskClient, TaskSpec};
use fatewire_check::record::{Action, Op, Outcome};
use fatewire_check::stamp;
use fatewire_cluster::subcommand;
use fatewire_nbd_client::{self as nbd_client, FLUSH, READ, WRITE, WRITE_ZEROES, connect, take};
use fatewire_wire::PAGE_SIZE;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::Signal;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

struct Export<'a> {
    trial: &'a Trial,
    spec: &'a TaskSpec,
    /// One connection for each region that the task maps.
    connections: Vec<UnixStream>,
    server: OwnedFd,
}

pub fn open<'a>(trial: &'a Trial, spec: &'a TaskSpec) -> Result<Box<dyn TaskClient + 'a>, String> {
    let socket = trial.scratch.path().join(&spec.name);
    let names = || spec.maps.iter().map(|region| &trial.regions[*region].name);
    let attach = || -> anyhow::Result<_> {
        subcommand::output(
            trial.fatewire().arg("export").args(spec.arguments()).arg("--socket").arg(&socket).args(names()),
        )?;
        let connections = names().map(|name| connect(&socket, name)).collect::<io::Result<Vec<_>>>()?;
        Ok(Export { trial, spec, server: nbd_client::server(&connections[0])?, connections })
    };
    attach().map(|export| Box::new(export) as _).map_err(|error| format!("{error:#}"))
}

impl Export<'_> {
    fn exchange(&mut self, ops: &mut [Op]) -> io::Result<()> {
        for (cookie, op) in (0_u64..).zip(ops.iter()) {
            let page = (op.page * PAGE_SIZE as u64, u32::try_from(PAGE_SIZE).expect("a small page"));
            let (command, span, mut body) = match op.action {
                Action::Read(_) => (READ, page, Vec::new()),
                Action::Write(_) => (WRITE, page, vec![0; PAGE_SIZE]),
                Action::Discard => (WRITE_ZEROES, page, Vec::new()),
                Action::Flush => (FLUSH, (0, 0), Vec::new()),
            };
            if let Action::Write(value) = op.action {
                stamp::fill(&mut body, place(op.region, op.page), value);
            }
            let mut frame = Vec::new();
            nbd_client::request(&mut frame, command, cookie, span, &body);
            self.connections[self.spec.slot(op.region)].write_all(&frame)?;
        }
        for region in ops.iter().map(|op| op.region).collect::<Vec<_>>() {
            let connection = &mut self.connections[self.spec.slot(region)];
            let (cookie, done) = nbd_client::reply(&take(connection)?);
            let op = usize::try_from(cookie).ok().and_then(|at| ops.get_mut(at)).ok_or(io::ErrorKind::InvalidData)?;
            if let (true, Action::Read(value)) = (done, &mut op.action) {
                *value = stamp::read(&take::<PAGE_SIZE>(connection)?, place(op.region, op.page));
            }
            op.outcome = if done { Outcome::Done } else { Outcome::Failed };
            op.end = now();
        }
        Ok(())
    }
}

impl TaskClient for Export<'_> {
    fn perform(&mut self, ops: &mut [Op]) -> Result<(), Noticed> {
        self.exchange(ops).map_err(|_| Noticed(now()))
    }

    /// No request is outstanding, so the connection becomes readable only when the export closes it, which is its
    /// failure notice.
    fn rest(&mut self, span: Duration) -> Result<(), Noticed> {
        let mut connections = [PollFd::new(&self.connections[0], PollFlags::IN)];
        match rustix::event::poll(&mut connections, Timespec::try_from(span).ok().as_ref()) {
            Ok(1..) => Err(Noticed(now())),
            _ => Ok(()),
        }
    }

    fn close(self: Box<Self>, _: u8) -> bool {
        let stopped = subcommand::output(self.trial.fatewire().args(["stop", &self.spec.name])).is_ok();
        // `stop` cannot find the task while the controller is down. SIGTERM also ends the export cleanly.
        let _ = rustix::process::pidfd_send_signal(&self.server, Signal::TERM);
        stopped
    }

    fn crash(self: Box<Self>) {
        let _ = rustix::process::pidfd_send_signal(&self.server, Signal::KILL);
    }
}
