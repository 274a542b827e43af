//! Finds out whether a service could start on this host, before it is stopped on another.

use super::service_runner::account_for;
use fatewire_net::Keyring;
use fatewire_sys::account;
use fatewire_wire::processor::Trial;
use fatewire_wire::service::{Account, Workload};
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

/// The files are looked at by `fatewire check-start`, which runs as the service's user.
pub(super) fn try_start(keyring: &Keyring, Trial { row, address }: &Trial) -> io::Result<()> {
    let Account { uid, gid, groups } = account_for(&row.user)?;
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
    let mut command = Command::new("/proc/self/exe");
    command.arg0("fatewire").arg("check-start").env_clear().current_dir("/");
    if is_root {
        account::become_user(&mut command, uid, gid, groups);
    }
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let sent = child.stdin.take().expect("it is piped").write_all(&fatewire_wire::encode(&launch));
    let output = child.wait_with_output()?;
    if output.status.success() {
        return sent;
    }
    Err(io::Error::other(format!("for user {uid}, {}", String::from_utf8_lossy(&output.stdout).trim())))
}
