//! Fails a program with a mount of another rack.
//!
//! Racks share no state, so no controller can record that dependency. The mount keeps a connection to the program's
//! `run` process instead, which fails its own task if that connection ends without a word.

use super::class_of;
use crate::cli::{self, Global, TaskArgs};
use crate::tasks::attempt::notes;
use fatewire_client::{Cause, Task};
use fatewire_wire::RackId;
use fatewire_wire::class::DependsOn;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;

const LISTENER: &str = "run";

/// The mount's tenant, its rack and its task's name.
type Note = (String, RackId, String);

/// A mount's connections to its users in other racks.
#[derive(Default)]
pub struct FarUsers(Mutex<Vec<UnixStream>>);

impl FarUsers {
    fn links(&self) -> MutexGuard<'_, Vec<UnixStream>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Tells the `run` process `pid` that its program uses this mount. It fails unless that task then depends on it.
    pub fn add(&self, pid: u32, tenant: &str, mount: &Task) -> io::Result<()> {
        let note: Note = (tenant.into(), mount.rack(), mount.name().into());
        let mut link = notes::send(LISTENER, pid, &note)?;
        link.read_exact(&mut [0])?;
        link.set_nonblocking(true)?;
        let mut links = self.links();
        // An empty write fails once the other end is closed.
        links.retain_mut(|link| link.write(&[]).is_ok());
        links.push(link);
        Ok(())
    }

    /// Ends the dependencies, and fails the users unless the mount has ended cleanly.
    pub fn release(&self, is_clean: bool) {
        for mut link in self.links().drain(..).filter(|_| is_clean) {
            let _ = link.write(&[0]);
        }
    }
}

/// For `run`: follows, on other threads, the mounts of other racks that the program uses.
pub fn listen(global: &Global, membership: &TaskArgs, task: &Task) {
    let (global, membership, task) =
        (Global { rack: Some(task.rack()), ..global.clone() }, membership.clone(), task.clone());
    let hear = move |(tenant, rack, name): Note, mut link: UnixStream| {
        if rack == task.rack() || !depends_on_mounts_of(&global, &membership, &tenant) {
            return Ok(());
        }
        link.write_all(&[0])?;
        let task = task.clone();
        let follow = move || {
            if link.read_exact(&mut [0]).is_err() {
                task.crash(Cause::Crashed(format!("it uses the mount {name} of rack {rack}, which has failed")));
            }
        };
        thread::Builder::new().name("mount".into()).spawn(follow).map(drop)
    };
    // Any user can take the socket's name, which must not keep the task from starting.
    if let Err(error) = notes::listen(LISTENER, hear) {
        cli::complain(&format!("cannot hear which mounts of other racks the task uses: {error}"));
    }
}

/// Whether a task depends on those mounts of `tenant` that it uses.
pub fn depends_on_mounts_of(global: &Global, task: &TaskArgs, tenant: &str) -> bool {
    let own = || Some(global.config().ok()?.tenant(global.tenant.as_deref()).ok()?.0);
    let class = || class_of(global, task).ok().flatten();
    own().is_none_or(|own| own == tenant) && class().is_none_or(|class| class.depends_on != DependsOn::Nothing)
}
