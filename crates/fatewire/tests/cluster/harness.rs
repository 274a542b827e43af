//! A cluster of real processes in a temporary folder, driven through the `fatewire` command as a user would.

use fatewire_control_state::status::{PartHealth, PartStatus, RegionHealth, RegionStatus, Role, Status, TaskStatus};
use fatewire_wire::view::PartKind;
use rustix::process::{Pid, PidfdFlags, Signal};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{Read, Seek};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// The binary under test.
pub const FATEWIRE: &str = env!("CARGO_BIN_EXE_fatewire");

/// How long any one condition or command may take. It is generous, so that only a hang reaches it.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// The limit on any one notice in a run of `chaos`. It is the longest stall of the machine's disk that the tests ride out.
pub const NOTICE_WITHIN: &str = "3s";

/// The number of cores budgeted for each cluster, which limits how many tests run at once.
const CORES_PER_CLUSTER: usize = 4;

/// Polls `look` until it returns a value, and panics after [`PATIENCE`].
#[track_caller]
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} for {what}");
        std::thread::sleep((start.elapsed() / 10).clamp(Duration::from_millis(2), Duration::from_millis(200)));
    }
}

/// Polls `holds` until it returns true, and panics after [`PATIENCE`].
#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

/// Sends a signal to a process that must exist.
#[track_caller]
pub fn signal(pid: u32, signal: Signal) {
    let target = Pid::from_raw(pid.cast_signed()).expect("a process has a pid above zero");
    let held = rustix::process::pidfd_open(target, PidfdFlags::empty()).expect("the process exists");
    assert!(!is_another_tests(pid), "process {pid} has ended, and another test has its id");
    rustix::process::pidfd_send_signal(held, signal).expect("the process exists");
}

/// A process's state letter, as `ps` shows it, unless it has ended.
pub fn process_state(pid: u32) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next().filter(|state| !"ZX".contains(*state) && !is_another_tests(pid))
}

/// Whether `pid` is in the cgroup that the runner has made for another test. Under the whole suite, ids repeat every 20 s.
fn is_another_tests(pid: u32) -> bool {
    let test_of = |pid: u32| {
        let cgroups = std::fs::read_to_string(format!("/proc/{pid}/cgroup")).ok()?;
        let path = cgroups.lines().find_map(|line| line.strip_prefix("0::"))?;
        path.split('/').find(|name| name.starts_with("fatewire-test-")).map(String::from)
    };
    test_of(pid).zip(test_of(std::process::id())).is_some_and(|(its, own)| its != own)
}

/// How a command ended.
#[derive(Debug)]
pub struct Output {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    /// Asserts that the command succeeded, and returns its stdout.
    #[track_caller]
    pub fn ok(self) -> String {
        assert!(self.status.success(), "{}\nstdout: {}\nstderr: {}", self.status, self.stdout, self.stderr);
        self.stdout
    }

    /// Asserts that the command failed with one line on stderr that contains `text`, and returns that line.
    #[track_caller]
    pub fn refused(self, text: &str) -> String {
        assert!(self.status.code().is_some_and(|code| code != 0), "it should have been refused: {self:?}");
        assert!(
            self.stderr.contains(text) && self.stderr.lines().count() == 1,
            "wanted one line with {text:?}: {self:?}"
        );
        self.stderr
    }
}

/// A command in the background, whose process group is killed if it is dropped while it runs.
pub struct Background {
    pub child: Child,
    command: String,
    /// The command's stdout and stderr. They are files, because a pipe could fill up, or be held open by a daemon that
    /// the command leaves behind.
    streams: [File; 2],
}

impl Background {
    /// Starts any program, and keeps what it prints.
    #[track_caller]
    pub fn spawn(command: &mut Command) -> Self {
        let streams = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let append = |file: &File| File::options().append(true).open(proc_path(file)).unwrap();
        command.stdout(append(&streams[0])).stderr(append(&streams[1])).process_group(0);
        let child = command.spawn().unwrap_or_else(|error| panic!("cannot start {command:?}: {error}; see .ci/run"));
        Self { child, command: format!("{command:?}"), streams }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    /// Returns what the command has written to stdout so far.
    pub fn stdout(&self) -> String {
        contents(&self.streams[0])
    }

    /// Returns what the command has written to stderr so far.
    pub fn stderr(&self) -> String {
        contents(&self.streams[1])
    }

    /// Closes the command's stdin, and waits for it to exit.
    #[track_caller]
    pub fn finish(mut self) -> Output {
        drop(self.child.stdin.take());
        let status = wait_for(&format!("{} to end", self.command), || self.child.try_wait().unwrap());
        Output { status, stdout: self.stdout(), stderr: self.stderr() }
    }
}

thread_local! {
    /// The process groups that this thread's test has killed by dropping them.
    static KILLED: std::cell::RefCell<Vec<Pid>> = const { std::cell::RefCell::new(Vec::new()) };
}

/// Whether the process has gone, or is about to because the test has killed it.
fn is_killed(pid: u32) -> bool {
    let group = fatewire_sys::thread::Tid(pid.cast_signed()).group();
    group.is_none_or(|group| KILLED.with_borrow(|killed| killed.iter().any(|it| it.as_raw_pid() == group)))
}

impl Drop for Background {
    fn drop(&mut self) {
        if self.is_running() {
            KILLED.with_borrow_mut(|killed| killed.push(Pid::from_child(&self.child)));
            let _ = rustix::process::kill_process_group(Pid::from_child(&self.child), Signal::KILL);
            let _ = self.child.wait();
            if std::thread::panicking() {
                eprintln!("--- {}\n{}{}", self.command, self.stdout(), self.stderr());
            }
        }
    }
}

fn proc_path(file: &File) -> String {
    format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))
}

fn contents(mut file: &File) -> String {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}

/// Runs any program to its end.
#[track_caller]
pub fn output(command: &mut Command) -> Output {
    Background::spawn(command).finish()
}

/// A permit to run a cluster. Permits limit concurrency, because clusters that starve each other of cores would declare
/// healthy parts dead.
struct Permit(usize);

static RUNNING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

thread_local! {
    /// The number of permits that this thread holds. Only the first one counts against the limit, so a test with
    /// several clusters cannot deadlock on itself.
    static HELD: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

impl Permit {
    /// Waits until there is capacity for `clusters` more clusters, and reserves it. A larger request than the limit
    /// reserves everything.
    fn take(clusters: usize) -> Self {
        let most = (fatewire_config::allowed_cores().len() / CORES_PER_CLUSTER).max(1);
        let room = clusters.min(most);
        if HELD.replace(HELD.get() + 1) == 0 {
            *RUNNING.1.wait_while(RUNNING.0.lock().unwrap(), |running| *running + room > most).unwrap() += room;
        }
        Self(room)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if HELD.replace(HELD.get() - 1) == 1 {
            *RUNNING.0.lock().unwrap() -= self.0;
            RUNNING.1.notify_all();
        }
    }
}

/// Runs a test that would disturb any other cluster on the machine.
pub fn alone(test: impl FnOnce()) {
    let _permit = Permit::take(usize::MAX);
    test();
}

/// A cluster that is stopped and removed when dropped. If the test has panicked, its logs are printed first.
pub struct Cluster {
    dir: PathBuf,
    scratch: tempfile::TempDir,
    _permit: Permit,
}

impl Cluster {
    /// Starts a cluster of the default shape: `r0-proc0..3`, `r0-mem0..3`, `r0-disk0..2`, `r0-switch0..1` and
    /// `ctl0..2`.
    #[track_caller]
    pub fn up() -> Self {
        Self::up_with(&[])
    }

    /// Starts a cluster with these extra arguments to `fatewire up`, and returns once it is serving.
    #[track_caller]
    pub fn up_with(args: &[&str]) -> Self {
        let cluster = Self::unstarted("cluster");
        cluster.ok(&[&["up", "--detach"], args].concat());
        cluster
    }

    /// Prepares a cluster without starting it. Its folder is `path` inside a new temporary folder that any user may
    /// enter.
    pub fn unstarted(path: &str) -> Self {
        let permit = Permit::take(1);
        let scratch = tempfile::Builder::new().prefix("fatewire-test-").tempdir().unwrap();
        std::fs::set_permissions(scratch.path(), PermissionsExt::from_mode(0o755)).unwrap();
        Self { dir: scratch.path().join(path), scratch, _permit: permit }
    }

    /// The cluster's folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A path for the test's own use, removed with the cluster.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// Builds a command for any program, with `FATEWIRE_DIR` set to this cluster and the scratch folder as its working
    /// folder.
    pub fn program(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.env("FATEWIRE_DIR", &self.dir).env_remove("FATEWIRE_TENANT").env_remove("FATEWIRE_CREDENTIALS");
        command.current_dir(self.scratch.path()).stdin(Stdio::null());
        command
    }

    /// A `fatewire` command for this cluster.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = self.program(FATEWIRE);
        command.args(args);
        command
    }

    /// Starts a `fatewire` command in the background.
    #[track_caller]
    pub fn spawn(&self, args: &[&str]) -> Background {
        Background::spawn(&mut self.command(args))
    }

    /// Runs a `fatewire` command to its end.
    #[track_caller]
    pub fn run(&self, args: &[&str]) -> Output {
        self.spawn(args).finish()
    }

    /// The stdout of a `fatewire` command that must succeed.
    #[track_caller]
    pub fn ok(&self, args: &[&str]) -> String {
        self.run(args).ok()
    }

    /// What a `fatewire` command that must succeed prints with `--json`.
    #[track_caller]
    pub fn json<T: serde::de::DeserializeOwned>(&self, args: &[&str]) -> T {
        let text = self.ok(&[&["--json"], args].concat());
        serde_json::from_str(&text).unwrap_or_else(|error| panic!("{args:?} printed {text:?}: {error}"))
    }

    #[track_caller]
    pub fn status(&self) -> Status {
        self.json(&["status"])
    }

    /// Everything that `fatewire events` has.
    #[track_caller]
    pub fn events(&self) -> Vec<serde_json::Value> {
        self.ok(&["events", "--json"]).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Waits for the rack to be sealed, and accepts the loss.
    #[track_caller]
    pub fn accept_loss(&self) {
        self.wait_for("the seal", |status| status.racks.iter().any(|it| it.sealed).then_some(()));
        self.ok(&["controller", "proceed", "--accept-loss"]);
    }

    /// Polls `status` until `look` yields something.
    #[track_caller]
    pub fn wait_for<T>(&self, what: &str, mut look: impl FnMut(Status) -> Option<T>) -> T {
        wait_for(what, || look(serde_json::from_str(&self.run(&["status", "--json"]).stdout).ok()?))
    }

    #[track_caller]
    pub fn part(&self, name: &str) -> PartStatus {
        self.status().parts.into_iter().find(|part| part.name == name).expect("the part is listed")
    }

    /// The names of the parts of one kind.
    #[track_caller]
    pub fn parts(&self, kind: PartKind) -> Vec<String> {
        self.status().parts.into_iter().filter(|part| part.kind == kind).map(|part| part.name).collect()
    }

    /// Waits until a live part has this role, and returns it.
    #[track_caller]
    pub fn with_role(&self, role: Role) -> PartStatus {
        let has_it = |part: &PartStatus| part.role == Some(role) && part.state == PartHealth::Live;
        self.wait_for(&format!("a live part that is {role:?}"), |status| status.parts.into_iter().find(has_it))
    }

    /// Waits until the part is in this state, and returns it.
    #[track_caller]
    pub fn wait_part(&self, name: &str, state: PartHealth) -> PartStatus {
        let is_it = |part: &PartStatus| part.name == name && part.state == state;
        self.wait_for(&format!("{name} to be {state:?}"), |status| status.parts.into_iter().find(is_it))
    }

    /// Waits until `ready` holds for the newest task of this name, and returns that task.
    #[track_caller]
    pub fn wait_task(&self, name: &str, ready: impl Fn(&TaskStatus) -> bool) -> TaskStatus {
        let look = |status: Status| status.tasks.into_iter().find(|task| task.name == name).filter(&ready);
        self.wait_for(&format!("task {name} to reach the wanted state"), look)
    }

    /// Waits until the region or volume is in this state, and returns it.
    #[track_caller]
    pub fn wait_region(&self, name: &str, state: RegionHealth) -> RegionStatus {
        let is_it = |region: &RegionStatus| region.name == name && region.state == state;
        let look = |status: Status| status.regions.into_iter().chain(status.volumes).find(is_it);
        self.wait_for(&format!("{name} to be {state:?}"), look)
    }

    /// The process that holds the part's lock. Unlike `status`, this needs no controller and is never out of date.
    pub fn pid(&self, part: &str) -> Option<u32> {
        let pid = fatewire_cluster::lock::holder(&fatewire_config::Folder::at(&self.dir).unwrap(), part).unwrap()?;
        Some(pid.as_raw_nonzero().get().cast_unsigned())
    }

    /// Kills parts in quick succession, and waits until their processes have exited.
    #[track_caller]
    pub fn kill_all(&self, parts: &[impl AsRef<str>]) {
        let pids: Vec<_> = parts.iter().map(|part| self.pid(part.as_ref()).expect("the part runs")).collect();
        for &pid in pids.iter() {
            signal(pid, Signal::KILL);
        }
        wait_until("the killed parts to end", || parts.iter().all(|part| self.pid(part.as_ref()).is_none()));
    }

    /// Kills a part, and returns when its process has gone.
    #[track_caller]
    pub fn kill(&self, part: &str) {
        self.kill_all(&[part]);
    }

    /// Stops a part's process, as a long stall would.
    #[track_caller]
    pub fn pause(&self, part: &str) {
        let pid = self.pid(part).expect("the part runs");
        signal(pid, Signal::STOP);
        wait_until("the part to stop", || process_state(pid) == Some('T'));
    }

    #[track_caller]
    pub fn resume(&self, part: &str) {
        signal(self.pid(part).expect("the part runs"), Signal::CONT);
    }

    /// Starts a part that has exited, and returns once it has joined.
    #[track_caller]
    pub fn start(&self, part: &str) {
        self.ok(&["start", part, "--wait", &PATIENCE.as_secs().to_string()]);
    }

    /// What `down` may say of the tasks that the test has killed, and whose deaths the rack has yet to see.
    fn excuses_for_killed_tasks(&self) -> Vec<String> {
        const CAUSE: &str = "died while it was stopping (its connection ended without a close)";
        let status =
            KILLED.with_borrow(|killed| !killed.is_empty()).then(|| self.command(&["status", "--json"]).output());
        let status = status.and_then(|output| serde_json::from_slice::<Status>(&output.ok()?.stdout).ok());
        let killed = status.into_iter().flat_map(|status| status.tasks).filter(|task| task.pid.is_none_or(is_killed));
        killed.map(|task| format!("task {} did not end cleanly: {CAUSE}\n", task.name)).collect()
    }

    fn print_logs(&self) {
        print_tails(&self.dir.join("logs"));
        for report in ["events", "status"] {
            let Ok(output) = self.command(&[report]).output() else { continue };
            eprintln!("--- {report}\n{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
        }
    }
}

/// Prints the last lines of every file in a folder and below it.
fn print_tails(folder: &Path) {
    let mut logs: Vec<_> = folder.read_dir().into_iter().flatten().flatten().map(|it| it.path()).collect();
    logs.sort();
    for log in logs {
        if log.is_dir() {
            print_tails(&log);
        } else {
            let text = String::from_utf8_lossy(&std::fs::read(&log).unwrap_or_default()).into_owned();
            let tail: Vec<_> = text.lines().skip(text.lines().count().saturating_sub(12)).collect();
            eprintln!("--- {}\n{}", log.display(), tail.join("\n"));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
            self.scratch.disable_cleanup(std::env::var_os("KEEP_LOGS").is_some());
        }
        let excuses = self.excuses_for_killed_tasks();
        let down = self.command(&["down"]).output();
        let is_clean = |down: &std::process::Output| {
            let stderr = String::from_utf8_lossy(&down.stderr);
            down.status.success() || (stderr.lines().count() == 1 && excuses.iter().any(|it| stderr.ends_with(it)))
        };
        assert!(std::thread::panicking() || down.as_ref().is_ok_and(is_clean), "down: {down:?}");
    }
}
