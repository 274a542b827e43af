//! Finds out whether a service could start on this host, before it is stopped on another, and what one would need of another.

use super::service_runner::accounts_for;
use fatewire_checkpoint::{Criu, survey};
use fatewire_net::Keyring;
use fatewire_sys::thread::Tid;
use fatewire_sys::{account, exec};
use fatewire_wire::moving::{Reading, Survey};
use fatewire_wire::processor::Trial;
use fatewire_wire::service::{Account, ServiceRow, Workload};
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

/// More than a start writes in any folder.
const START_BYTES: usize = 64 << 10;

/// Fails if a start could not write its files in `folder`.
pub(super) fn check_room(folder: &Path) -> io::Result<()> {
    tempfile::tempfile_in(folder)?.write_all(&vec![1; START_BYTES])
}

/// The files are looked at by `fatewire check-start`, which runs as the service's user. Returns whether a service that moves
/// with its memory would stay in its network.
pub(super) fn try_start(
    keyring: &Keyring,
    Trial { row, address, survey, .. }: &Trial,
    notes: &Path,
) -> io::Result<bool> {
    let (_, Account { uid, gid, groups }) = accounts_for(row)?;
    let launch = keyring.unseal(&row.tenant, &row.launch)?;
    let is_root = rustix::process::geteuid().is_root();
    if !is_root && matches!(&launch.workload, Workload::Run(_, program) if !program.volumes.is_empty()) {
        return Err(io::Error::other("its volumes take a cluster that root started"));
    }
    if let Some(address) = address
        && TcpListener::bind(address).is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
    {
        return Err(io::Error::other(format!("another program listens on {address}")));
    }
    let mut keeps_connections = false;
    if let Some(survey) = survey {
        let outcome = Criu::of_this_process()
            .check()
            .and_then(|()| survey::check_devices(survey))
            .and_then(|()| survey::compare(survey, notes));
        keeps_connections = outcome.map_err(|why| io::Error::other(format!("{why:#}")))?;
    }
    let mut command = Command::new("/proc/self/exe");
    command.arg0("fatewire").arg("check-start").env_clear().current_dir("/");
    if is_root {
        account::become_user(&mut command, uid, gid, groups);
    }
    let mut child = exec::spawn_urgently(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    let sent = child.stdin.take().expect("it is piped").write_all(&fatewire_wire::encode(&launch));
    let output = child.wait_with_output()?;
    if output.status.success() {
        return sent.map(|()| keeps_connections);
    }
    Err(io::Error::other(format!("for user {uid}, {}", String::from_utf8_lossy(&output.stdout).trim())))
}

/// What the program of a movable service needs of a host.
pub(super) fn take_survey(row: &ServiceRow, pid: u32, notes: &Path, clocks: Vec<Reading>) -> anyhow::Result<Survey> {
    // The task has named the process.
    anyhow::ensure!(accounts_for(row)?.1.uid == 0, "it does not run as root");
    let Workload::Run(_, program) = &row.launch.workload else { anyhow::bail!("it is no program") };
    let volumes = Vec::from_iter(program.volumes.iter().map(|it| it.path.clone().into()));
    Criu::of_this_process().check()?;
    survey::take(Tid(pid.try_into()?), &volumes, notes, clocks)
}
