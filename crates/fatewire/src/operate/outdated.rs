//! Finds the processes of this host that still run an older binary, as those of tasks do after an upgrade.

use super::table::some_of;
use fatewire_control_state::status::Status;
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};
use serde::Serialize;

/// The most names that the text has of each kind.
const NAMES_MAX: usize = 20;

#[derive(Serialize)]
pub struct Outdated<'a> {
    parts: Vec<&'a str>,
    tasks: Vec<Task<'a>>,
}

#[derive(Serialize)]
struct Task<'a> {
    name: &'a str,
    tenant: &'a str,
    rack: fatewire_wire::RackId,
}

/// The file that a process runs. A tenant may have chosen its file system, so that is not asked.
fn binary_of(process: impl std::fmt::Display) -> Option<Statx> {
    statx(CWD, format!("/proc/{process}/exe"), AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).ok()
}

impl<'a> Outdated<'a> {
    /// A binary counts as older if it has been replaced, or if it has another size than this command's and was written before it.
    pub fn find(status: &'a Status, host: &str) -> Self {
        let own = binary_of("self");
        let is_earlier = |it: &Statx| {
            own.is_some_and(|own| it.stx_size != own.stx_size && it.stx_mtime.tv_sec < own.stx_mtime.tv_sec)
        };
        let is_older = |pid: u32| binary_of(pid).is_some_and(|it| it.stx_nlink == 0 || is_earlier(&it));
        let here = Vec::from_iter(status.parts.iter().filter(|it| it.host == host));
        let tasks = status.tasks.iter().filter(|task| here.iter().any(|it| it.name == task.processor));
        let tasks = tasks.filter(|it| it.keeper_pid.is_some_and(is_older));
        Self {
            parts: here.iter().filter(|it| is_older(it.pid)).map(|it| &*it.name).collect(),
            tasks: tasks.map(|it| Task { name: &it.name, tenant: &it.tenant, rack: it.rack }).collect(),
        }
    }

    /// A line for the parts and one for the tasks, if there are any.
    pub fn lines(&self) -> String {
        let parts = Vec::from_iter(self.parts.iter().map(|it| (*it).to_owned()));
        let tasks = Vec::from_iter(self.tasks.iter().map(|it| format!("{} of {}", it.name, it.tenant)));
        let kinds = [("parts", parts, "`fatewire restart --all`"), ("tasks", tasks, "they are started again")];
        let line = |(kind, names, until): (_, Vec<_>, _)| {
            format!("{kind} of this host that run an older binary, until {until}: {}\n", some_of(&names, NAMES_MAX))
        };
        kinds.into_iter().filter(|(_, names, _)| !names.is_empty()).map(line).collect()
    }
}
