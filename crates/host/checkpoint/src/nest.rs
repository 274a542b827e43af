//! The *nest*: a process id namespace for one attempt of a movable service, so that its program finds its ids free on any host.
//!
//! The pager is in there too, and numbers its own processes from a range that the program does not use.

use fatewire_sys::child::fork_lone_thread;
use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::mount::{MountFlags, mount};
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitOptions, WaitStatus};
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

/// The address of the loop in which a program's threads wait while no pager follows them. Nothing else is mapped near it.
pub const PARKING_PLACE: u64 = (1 << 46) + (1 << 30);

/// Every host allows the process ids below this.
const PIDS: u32 = 1 << 15;

/// How often init looks for parked processes once the pager has gone.
const SWEEP_PERIOD: Duration = Duration::from_millis(10);

/// The view from inside a nest.
pub struct Nest {
    /// The host's `/proc`.
    outside: File,
}

impl Nest {
    /// The path of the cluster's folder, which is the same in the nest of every attempt on every host.
    pub const CLUSTER: &str = "/proc/1/cwd";
    /// The same for the attempt's credentials.
    pub const CREDENTIALS: &str = "/proc/1/fd/0";

    /// Goes on in a new nest, as its process `first_pid`. This process must be root's, and have one thread. It stays behind,
    /// and exits as the one inside has once the nest is empty. The `cluster`'s folder and the attempt's `credentials` are then at
    /// [`Nest::CLUSTER`] and [`Nest::CREDENTIALS`].
    pub fn enter(first_pid: u32, cluster: &Path, credentials: &Path) -> io::Result<Self> {
        let (outside, own) = (File::open("/proc")?, process::pidfd_open(process::getpid(), PidfdFlags::empty())?);
        fatewire_sys::child::send_children_to_new_namespace()?;
        if fork_lone_thread()?.is_some() {
            exit_with(retry_on_intr(|| process::wait(WaitOptions::empty()))?.map(|(_, status)| status));
        }
        fatewire_sys::mount::isolate()?;
        mount("proc", "/proc", "proc", MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC, None)?;
        std::fs::write("/proc/sys/kernel/ns_last_pid", first_pid.saturating_sub(1).to_string())?;
        let (stdin, folder) = (rustix::io::fcntl_dupfd_cloexec(io::stdin(), 3)?, std::env::current_dir()?);
        rustix::stdio::dup2_stdin(File::open(credentials)?)?;
        std::env::set_current_dir(cluster)?;
        match fork_lone_thread()? {
            Some(pager) => be_init(Pid::from_raw(pager.0).expect("a child has an id"), own),
            None => {
                rustix::stdio::dup2_stdin(stdin)?;
                std::env::set_current_dir(folder).map(|()| Self { outside })
            }
        }
    }

    /// The id by which the host knows a process of the nest.
    pub fn id_outside(&self, process: Tid) -> Option<u32> {
        let handle = process::pidfd_open(Pid::from_raw(process.0)?, PidfdFlags::empty()).ok()?;
        let path = format!("/proc/self/fd/{}/self/fdinfo/{}", self.outside.as_raw_fd(), handle.as_raw_fd());
        proc::word_after(&std::fs::read_to_string(path).ok()?, "Pid:")?.parse().ok()
    }
}

/// The mounts of this process's namespace that do not follow one of the host's, each by its id and its folder.
pub fn own_mounts() -> io::Result<BTreeSet<String>> {
    let table = String::from_utf8_lossy(&std::fs::read("/proc/self/mountinfo")?).into_owned();
    let own = table.lines().filter(|line| !line.contains(" master:"));
    Ok(own.map(|line| Vec::from_iter(line.split(' ').step_by(4).take(2)).join(" ")).collect())
}

/// The start of the longest run of process ids that are not among `used`.
pub fn free_pid(used: impl Iterator<Item = u32>) -> u32 {
    let mut used: Vec<_> = used.filter(|id| *id < PIDS).chain([1, PIDS]).collect();
    used.sort_unstable();
    used.array_windows().max_by_key(|[low, high]| high - low).map_or(1, |[low, _]| *low) + 1
}

fn exit_with(status: Option<WaitStatus>) -> ! {
    let code = status.and_then(|it| it.exit_status().or(it.terminating_signal().map(|signal| 128 + signal)));
    std::process::exit(code.unwrap_or(255))
}

/// Reaps every process, and kills the pager if `parent` ends. The end of init would kill the rest, but the pager's mounts may
/// have to finish first.
fn be_init(pager: Pid, parent: OwnedFd) -> io::Result<Nest> {
    let handle = process::pidfd_open(pager, PidfdFlags::empty())?;
    std::thread::Builder::new().spawn(move || {
        let mut ends = [&parent, &handle].map(|it| PollFd::new(it, PollFlags::IN));
        let _ = retry_on_intr(|| poll(&mut ends, None));
        let _ = process::pidfd_send_signal(&handle, Signal::KILL);
        // No tracer's end kills these. CRIU may still be making some, or may wait for ever for one that has been killed.
        loop {
            kill_parked();
            std::thread::sleep(SWEEP_PERIOD);
        }
    })?;
    let mut status = None;
    loop {
        match process::wait(WaitOptions::empty()) {
            Ok(Some((id, end))) if id == pager => status = status.or(Some(end)),
            Ok(_) | Err(Errno::INTR) => {}
            Err(_) => exit_with(status),
        }
    }
}

/// Kills the nest's parked processes, and any CRIU that may be making more.
pub fn kill_parked() {
    proc::processes()
        .filter(|it| is_parked(*it) || is_criu(*it))
        .for_each(|it| _ = it.signal_process(Signal::KILL.as_raw()));
}

fn is_criu(process: Tid) -> bool {
    proc::read(process, "cmdline").is_ok_and(|words| words.split('\0').any(|it| it == crate::criu::FOLDER_OPTION))
}

fn is_parked(process: Tid) -> bool {
    proc::read(process, "maps")
        .is_ok_and(|maps| maps.lines().filter_map(proc::addresses).any(|it| it.start == PARKING_PLACE))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_heir_gets_the_longest_free_run_of_ids() {
        let runs: [&[u32]; 4] = [&[], &[9, 10], &[9, 30_000], &[20_000, 3_000_000]];
        assert_eq!(runs.map(|used| super::free_pid(used.iter().copied())), [2, 11, 10, 2]);
    }
}
