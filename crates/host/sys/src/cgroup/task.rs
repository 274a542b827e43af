//! Makes and removes a task's cgroups, beneath those in which its pager was started.
//!
//! The weight covers the pager too, so that a task pays for its own faults. The limit on memory covers only the program, so that
//! the kernel never chooses the pager, which must name the cause. See `journal/decisions/a-tasks-own-cgroup.md`.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use fatewire_wire::limits::{CPU_WEIGHT_USUAL, CPU_WEIGHTS, Limits};

use super::Hierarchy;
use crate::proc;
use crate::thread::Tid;

/// A task's cgroup is named with this, and then the id and the start time of the process that has made it.
pub const PREFIX: &str = "fatewire-task-";
/// In the unified hierarchy a cgroup has either processes or children with limits. So its processes move to this child.
const REST: &str = "fatewire-rest";
/// Where systemd runs a delegated unit's `ExecReload`.
const SYSTEMD_CONTROL: &str = ".control";
/// Processes that fork all the time can keep a cgroup from being emptied.
const EMPTYING_ROUNDS_MAX: usize = 100;
/// What the first version calls [`CPU_WEIGHT_USUAL`].
const SHARES_USUAL: u32 = 1024;

/// A task's cgroup in one hierarchy.
struct Own {
    controller: &'static str,
    /// The cgroup in which the pager was started, or the one that was emptied of it.
    home: PathBuf,
    /// Where the program's processes go.
    program: PathBuf,
}

/// The cgroups that this process has made for one task.
pub struct TaskCgroups {
    pager: Tid,
    name: String,
    all: Vec<Own>,
}

impl TaskCgroups {
    /// None as yet, for the task of this pager.
    pub fn new(pager: Tid) -> io::Result<Self> {
        Ok(Self { pager, name: name_for(Tid::own_process())?, all: Vec::new() })
    }

    /// Makes those that `limits` need, and moves the pager into the one with the weight.
    pub fn make(&mut self, Limits { memory_max, cpu_weight }: Limits) -> io::Result<()> {
        let cpu = cpu_weight.map(|weight| io::Result::Ok((weight, self.add("cpu")?))).transpose()?;
        let memory = memory_max.map(|bytes| io::Result::Ok((bytes, self.add("memory")?))).transpose()?;
        let mut for_pager = cpu.as_ref().map(|(_, folder)| folder.clone());
        if let Some((bytes, mut folder)) = memory {
            if let Some(shared) = for_pager.as_mut().filter(|it| **it == folder) {
                enable(shared, "memory")?;
                folder.push("program");
                shared.push("pager");
                [&folder, &*shared].into_iter().try_for_each(create)?;
                self.all.iter_mut().for_each(|it| it.program.clone_from(&folder));
            }
            if is_unified(&folder) {
                write(&folder, "memory.max", bytes)?;
                write_if_there(&folder, "memory.swap.max", 0)?;
                write_if_there(&folder, "cpu.weight", usual_weight()?)?;
            } else {
                write(&folder, "memory.limit_in_bytes", bytes)?;
                // A limit on memory and swap together would be met first, and leave no count of refusals here.
                write(&folder, "memory.swappiness", 0)?;
                // It may have inherited the setting with which a full cgroup hangs.
                write(&folder, "memory.oom_control", 0)?;
            }
        }
        let Some(((weight, folder), for_pager)) = cpu.zip(for_pager) else { return Ok(()) };
        let weight = u32::from(weight.clamp(*CPU_WEIGHTS.start(), *CPU_WEIGHTS.end()));
        if is_unified(&folder) {
            write(&folder, "cpu.weight", weight)?;
        } else {
            write(&folder, "cpu.shares", weight * SHARES_USUAL / u32::from(CPU_WEIGHT_USUAL))?;
        }
        write(&for_pager, "cgroup.procs", self.pager.0)
    }

    /// Makes the task's cgroup in the hierarchy that has `controller`, unless it has one there, and returns that.
    fn add(&mut self, controller: &'static str) -> io::Result<PathBuf> {
        let home = home_of(self.pager, controller)?;
        sweep_beneath(&home);
        enable(&home, controller)?;
        // A cgroup that has been emptied must leave its processes a `memory.max`, in which they can be shown a size.
        if is_unified(&home) {
            let _ = enable(&home, "memory");
        }
        let folder = home.join(&self.name);
        if self.all.iter().all(|it| it.home != home) {
            create(&folder)?;
            self.all.push(Own { controller, home, program: folder.clone() });
        }
        Ok(folder)
    }

    /// Moves a process of the program in. It must be where the pager was, so that it leaves no limit behind.
    pub fn admit(&self, process: Tid) -> io::Result<()> {
        for Own { controller, home, program } in &self.all {
            if home_of(process, controller)? != *home {
                return Err(io::Error::other(format!("process {} is not in {}", process.0, home.display())));
            }
            write(program, "cgroup.procs", process.0)?;
        }
        Ok(())
    }

    /// Removes those that have no process left, and returns whether that is all of them.
    pub fn remove(&mut self) -> bool {
        self.all.retain(|it| !remove_tree(&it.home.join(&self.name)));
        self.all.is_empty()
    }
}

/// Moves a process to the memory cgroup in which it will stay, if another task's limits could later have it moved. It stays where
/// it is if that cgroup is not delegated.
pub fn settle(process: Tid) {
    let _ = home_of(process, "memory").and_then(|home| enable(&home, "memory"));
}

/// Removes the empty cgroups beside this process whose makers were killed.
pub fn sweep() {
    ["memory", "cpu"].iter().filter_map(|it| home_of(Tid::own_process(), it).ok()).for_each(|it| sweep_beneath(&it));
}

fn sweep_beneath(home: &Path) {
    for name in children(home) {
        let maker = name.strip_prefix(PREFIX).and_then(|it| it.split('-').next()?.parse().ok()).map(Tid);
        if maker.is_some_and(|it| proc::state(it) == Some('Z') || name_for(it).ok().as_ref() != Some(&name)) {
            remove_tree(&home.join(name));
        }
    }
}

fn name_for(maker: Tid) -> io::Result<String> {
    Ok(format!("{PREFIX}{}-{}", maker.0, proc::start_time(maker)?))
}

/// Returns whether the cgroup has gone.
fn remove_tree(folder: &Path) -> bool {
    let children = fs::read_dir(folder).into_iter().flatten().flatten();
    children.filter(|it| it.file_type().is_ok_and(|it| it.is_dir())).for_each(|it| _ = remove_tree(&it.path()));
    fs::remove_dir(folder).err().is_none_or(|error| error.kind() == ErrorKind::NotFound)
}

/// The cgroup in which a process was started.
fn home_of(process: Tid, controller: &'static str) -> io::Result<PathBuf> {
    let missing = || io::Error::other(format!("no cgroups with the {controller} controller are mounted"));
    let mut folder = Hierarchy::folder_of(process, controller).ok_or_else(missing)?;
    if folder.ends_with(REST) || (folder.ends_with(SYSTEMD_CONTROL) && folder.parent().is_some_and(is_delegated)) {
        folder.pop();
    }
    Ok(folder)
}

pub(super) fn is_unified(folder: &Path) -> bool {
    folder.join("cgroup.controllers").exists()
}

/// Whether whoever has made this unified cgroup leaves its inside to others, as systemd marks it, or as a container has its top one.
fn is_delegated(folder: &Path) -> bool {
    let is_marked = |name| {
        let mut value = [0];
        rustix::fs::getxattr(folder, name, &mut value[..]).is_ok() && value == *b"1"
    };
    is_marked("trusted.delegate") || is_marked("user.delegate") || !folder.parent().is_some_and(is_unified)
}

/// Lets the children of a cgroup use `controller`.
fn enable(folder: &Path, controller: &str) -> io::Result<()> {
    let list = |file| fs::read_to_string(folder.join(file)).unwrap_or_default();
    let has = |file| list(file).split_whitespace().any(|it| it == controller);
    // A task with a weight makes its cgroup only once `cpu` is enabled, so those that are there before that have none.
    let tasks = children(folder).filter(|name| name.starts_with(PREFIX));
    let unweighted = if controller == "cpu" { tasks.chain([REST.into()]).collect() } else { Vec::new() };
    if !is_unified(folder) || has("cgroup.subtree_control") {
        return Ok(());
    }
    // Only the host's top cgroup has no type, and may keep its processes.
    let must_be_emptied = || folder.join("cgroup.type").exists() && !list("cgroup.procs").is_empty();
    if !has("cgroup.controllers") || (must_be_emptied() && !is_delegated(folder)) {
        return Err(io::Error::other(format!(
            "the {controller} controller is not delegated to {}; start Fatewire from its systemd unit, or under \
             `systemd-run --scope -p Delegate=yes`",
            folder.display()
        )));
    }
    let rest = folder.join(REST);
    for _ in (0..EMPTYING_ROUNDS_MAX).take_while(|_| must_be_emptied()) {
        create(&rest)?;
        // One that has ended meanwhile needs no move, and any other failure shows below.
        list("cgroup.procs").lines().for_each(|process| _ = write(&rest, "cgroup.procs", process));
    }
    write(folder, "cgroup.subtree_control", format_args!("+{controller}"))?;
    unweighted.iter().try_for_each(|name| write_if_there(&folder.join(name), "cpu.weight", usual_weight()?))
}

/// The weight with which the rack, or a task that has asked for none, counts as one busy thread on each core.
fn usual_weight() -> io::Result<usize> {
    let cores = std::thread::available_parallelism()?.get();
    Ok((cores * usize::from(CPU_WEIGHT_USUAL)).min((*CPU_WEIGHTS.end()).into()))
}

fn children(folder: &Path) -> impl Iterator<Item = String> + use<> {
    fs::read_dir(folder).into_iter().flatten().filter_map(|it| it.ok()?.file_name().into_string().ok())
}

fn create(folder: &PathBuf) -> io::Result<()> {
    match fs::create_dir(folder) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => {
            Err(io::Error::other(format!("cannot make {}: {error}", folder.display())))
        }
        _ => Ok(()),
    }
}

/// Works like [`write`], for a file that only some kernels and cgroups have.
fn write_if_there(folder: &Path, file: &str, value: impl ToString) -> io::Result<()> {
    write(folder, file, value).or_else(|error| if folder.join(file).exists() { Err(error) } else { Ok(()) })
}

fn write(folder: &Path, file: &str, value: impl ToString) -> io::Result<()> {
    let path = folder.join(file);
    fs::write(&path, value.to_string())
        .map_err(|error| io::Error::other(format!("cannot write {}: {error}", path.display())))
}
