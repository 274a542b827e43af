//! Finds processes' cgroups, and moves other processes into this one's.

pub mod task;

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use procfs::{FromRead, ProcessCGroups};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::host_memory::{Ceiling, HostMemory};
use crate::thread::Tid;

/// A mounted hierarchy of cgroups.
pub(crate) struct Hierarchy {
    /// The controller for which it was found, unless it is the unified one.
    pub controller: Option<&'static str>,
    /// The cgroup that is mounted, and where.
    pub root: PathBuf,
    pub folder: PathBuf,
}

impl Hierarchy {
    /// The unified hierarchy, and that of the first version which has `controller`.
    pub fn find(controller: &'static str) -> Vec<Self> {
        let found = crate::proc::mounts("/proc/self/mountinfo").into_iter().filter_map(|it| {
            let has_it = it.fs_type == "cgroup" && it.super_options.contains_key(controller);
            let hierarchy =
                Self { controller: has_it.then_some(controller), root: it.root.into(), folder: it.mount_point };
            (has_it || it.fs_type == "cgroup2").then_some(hierarchy)
        });
        found.collect()
    }

    /// The cgroup of `process` in the hierarchy that has `controller`.
    pub fn folder_of(process: Tid, controller: &'static str) -> Option<PathBuf> {
        let (all, cgroups) = (Self::find(controller), of(process));
        let wanted = all.iter().find_map(|it| it.controller);
        let mut having = all.iter().filter(|it| it.controller == wanted);
        having.find_map(|it| Some(it.folder.join(it.place(&cgroups)?).components().collect()))
    }

    /// Where a process that is in `cgroups` is, below the mount point.
    pub fn place<'a>(&self, cgroups: &'a ProcessCGroups) -> Option<&'a Path> {
        Path::new(name(cgroups, self.controller)?).strip_prefix(&self.root).ok()
    }
}

fn name<'a>(cgroups: &'a ProcessCGroups, controller: Option<&str>) -> Option<&'a str> {
    let found = cgroups.0.iter().find(|it| match controller {
        None => it.hierarchy == 0,
        Some(controller) => it.controllers.iter().any(|name| name == controller),
    });
    found.map(|it| &*it.pathname)
}

/// The cgroups of a process, which are none if it has gone.
pub(crate) fn of(process: Tid) -> ProcessCGroups {
    // A name that is not UTF-8 in one hierarchy must not hide the others.
    let text = std::fs::read(format!("/proc/{}/cgroup", process.0)).unwrap_or_default();
    ProcessCGroups::from_read(String::from_utf8_lossy(&text).as_bytes()).unwrap_or(ProcessCGroups(Vec::new()))
}

/// A memory cgroup.
pub struct MemoryCgroup(PathBuf);

impl MemoryCgroup {
    /// That of `process`, unless this process is in it too.
    pub fn apart(process: Tid) -> Option<Self> {
        let own = Hierarchy::folder_of(this_process(), "memory")?;
        Hierarchy::folder_of(process, "memory").filter(|theirs| !own.starts_with(theirs)).map(Self)
    }

    /// The text of a file that each version names differently.
    fn read(&self, files: [&str; 2]) -> String {
        files.iter().find_map(|file| std::fs::read_to_string(self.0.join(file)).ok()).unwrap_or_default()
    }

    /// Its own limit. The first version gives a huge one for none.
    pub fn limit(&self) -> Option<u64> {
        self.read(["memory.max", "memory.limit_in_bytes"]).trim().parse().ok()
    }

    /// Its own ceiling, if it has one.
    pub fn ceiling(&self) -> Option<Ceiling> {
        Ceiling::of_cgroup(&self.0, task::is_unified(&self.0), HostMemory::of_host()?.total)
    }

    /// Whether it has been full, and the kernel has killed one of its processes for want of memory.
    pub fn has_killed(&self) -> bool {
        let events = self.read(["memory.events", "memory.oom_control"]);
        let count = |label| events.lines().find_map(|line| line.strip_prefix(label)?.parse::<u64>().ok());
        let refusals = || std::fs::read_to_string(self.0.join("memory.failcnt")).ok()?.trim().parse().ok();
        count("oom_kill ") > Some(0) && count("oom ").or_else(refusals) > Some(0)
    }
}

/// Where a process is and where this one is, in a hierarchy that can freeze, if those differ.
pub struct Apart {
    process: Tid,
    handle: OwnedFd,
    top: PathBuf,
    theirs: PathBuf,
    own: PathBuf,
}

impl Apart {
    /// In the first version's freezer, which has no limits.
    pub fn in_freezer(process: Tid) -> Option<Self> {
        Self::find(process, Some("freezer"))
    }

    /// In the unified hierarchy, where a cgroup that can be frozen also has the limits on processes, devices and time.
    pub fn in_unified(process: Tid) -> Option<Self> {
        Self::find(process, None)
    }

    fn find(process: Tid, controller: Option<&str>) -> Option<Self> {
        let (own, theirs) = (of(this_process()), of(process));
        if name(&own, controller) == name(&theirs, controller) {
            return None;
        }
        let handle = pidfd_open(Pid::from_raw(process.0)?, PidfdFlags::empty()).ok()?;
        let mut mounts = Hierarchy::find("freezer").into_iter().filter(|it| it.controller == controller);
        let (theirs, own, top) = mounts
            .find_map(|it| Some((it.folder.join(it.place(&theirs)?), it.folder.join(it.place(&own)?), it.folder)))?;
        Some(Self { process, handle, top, theirs, own })
    }

    /// Whether its unified cgroup, or one above that, has been told to freeze.
    pub fn is_frozen(&self) -> bool {
        let mut folders = self.theirs.ancestors().take_while(|folder| folder.starts_with(&self.top));
        folders.any(|folder| std::fs::read(folder.join("cgroup.freeze")).is_ok_and(|state| state == b"1\n"))
    }

    /// Moves it into this process's cgroup. The kernel takes milliseconds for that.
    pub fn move_here(&self) -> io::Result<()> {
        std::fs::write(self.own.join("cgroup.procs"), self.process.0.to_string())
    }

    /// Waits until its unified cgroup has been thawed, and moves it back unless it has ended.
    pub fn move_back_when_thawed(&self) -> io::Result<()> {
        // A freeze that is withdrawn before it is complete makes no event.
        const PERIOD: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
        let events = File::open(self.theirs.join("cgroup.events"))?;
        loop {
            events.read_at(&mut [0], 0)?;
            let is_frozen = self.is_frozen();
            let mut fds = [PollFd::new(&self.handle, PollFlags::IN), PollFd::new(&events, PollFlags::PRI)];
            retry_on_intr(|| poll(&mut fds, Some(&if is_frozen { PERIOD } else { Timespec::default() })))?;
            if !fds[0].revents().is_empty() {
                return Ok(());
            } else if !is_frozen {
                return std::fs::write(self.theirs.join("cgroup.procs"), self.process.0.to_string());
            }
        }
    }
}

/// Whether `process` is in another cgroup of the unified hierarchy than this one.
pub fn is_apart(process: Tid) -> bool {
    name(&of(this_process()), None) != name(&of(process), None)
}

pub(crate) fn this_process() -> Tid {
    Tid(std::process::id().cast_signed())
}
