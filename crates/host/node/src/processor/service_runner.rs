//! Does the blocking work for detached tasks, on separate threads: it starts their processes, waits for them, and reads
//! their logs.

use super::handover::{Bequest, Number, Pass};
use super::logs::Logs;
use super::pool::FloorTrials;
use fatewire_checkpoint::locker::Lockers;
use fatewire_config::{CREDENTIALS_VARIABLE, Config, Part};
use fatewire_net::{Authority, Keyring, Mailbox};
use fatewire_processor::{BlockingJob, HostEvent};
use fatewire_sys::workers::Workers;
use fatewire_sys::{account, exec};
use fatewire_wire::pass::{self, Generation};
use fatewire_wire::permit::{Permit, Permits};
use fatewire_wire::processor::Answer;
use fatewire_wire::service::{Account, DEFERRED_PREFIX, Launch, ServiceRow, User, Workload};
use fatewire_wire::{RackId, ServiceId, TenantId};
use minicbor::{Decode, Encode};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::SendFlags;
use rustix::process::{self, Pid, PidfdFlags, WaitOptions, WaitStatus};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

/// The status of a `fatewire run` that could not start.
const CANNOT_START: i32 = 125;

/// The attempts that one tenant may have running at once. Each has a thread.
const ATTEMPTS_PER_TENANT_MAX: usize = 2048;

/// Each tenant has one thread that reads its logs.
static LOG_READERS: Workers<String> = Workers::new("logs");

static TRIALS: Workers<String> = Workers::new("trials");

/// Each tenant has one thread that looks for the holders of its dead mounts.
static HOLDER_CHECKS: Workers<String> = Workers::new("holders");

pub(super) struct ServiceRunner {
    processor: String,
    rack: RackId,
    cluster: PathBuf,
    /// The folder that holds, for each attempt, a file with its tenant's credentials.
    keys: PathBuf,
    authority: Authority,
    keyring: Keyring,
    logs: Logs,
    mailbox: Mailbox<HostEvent>,
    floors: FloorTrials,
    /// Each running attempt holds one of its tenant's permits.
    permits: Mutex<BTreeMap<String, Permits>>,
    /// The attempts whose processes have yet to be reaped, by process id. It changes only under a [`Pass`].
    running: Mutex<BTreeMap<i32, Arc<Attempt>>>,
    amendments: Mutex<Amendments>,
}

/// The socket on which each attempt of a service from a tenant's file hears of changes to that.
type Amendments = BTreeMap<(ServiceId, u32), Arc<UnixDatagram>>;

/// One run of a service, with its open log.
struct Attempt {
    service: ServiceId,
    row: ServiceRow,
    log: File,
}

/// A running attempt, as it is [handed over](super::handover). Its process stays a child of this one.
#[derive(Encode, Decode)]
#[cbor(map)]
pub(super) struct SuspendedAttempt {
    #[n(0)]
    pid: i32,
    #[n(1)]
    service: ServiceId,
    #[n(2)]
    row: ServiceRow,
    #[n(3)]
    log: Number,
    #[n(2400)]
    amendments: Option<Number>,
}

impl ServiceRunner {
    /// A runner that first takes over the attempts of its `predecessor`, if it has one.
    pub fn new(
        config: &Config,
        part: &Part,
        authority: Authority,
        keyring: Keyring,
        mailbox: Mailbox<HostEvent>,
        floors: FloorTrials,
        predecessor: Option<Vec<SuspendedAttempt>>,
    ) -> io::Result<Arc<Self>> {
        let cluster = config.folder.root().to_owned();
        let keys = cluster.join("services").join(&part.name);
        if predecessor.is_none() {
            let _ = fs::remove_dir_all(&keys);
        }
        fs::create_dir_all(&keys)?;
        keys.ancestors().take(2).try_for_each(|folder| fs::set_permissions(folder, Permissions::from_mode(0o711)))?;
        let logs = Logs::new(&config.folder, part.rack);
        let (processor, permits, running) = (part.name.clone(), Mutex::default(), Mutex::default());
        let this = Arc::new(Self {
            processor,
            rack: part.rack,
            cluster,
            keys,
            authority,
            keyring,
            logs,
            mailbox,
            floors,
            permits,
            running,
            amendments: Mutex::default(),
        });
        let adopt = |SuspendedAttempt { pid, service, row, log, amendments }| {
            if let Some(socket) = amendments {
                this.amendments().insert((service, row.attempt), Arc::new(exec::adopt(socket)?.into()));
            }
            Ok((pid, Arc::new(Attempt { service, row, log: exec::adopt(log)?.into() })))
        };
        let adopted = predecessor.into_iter().flatten().map(adopt).collect::<io::Result<BTreeMap<_, _>>>()?;
        this.running().clone_from(&adopted);
        for (pid, attempt) in adopted {
            let (runner, permit) = (this.clone(), this.permit(&attempt.row));
            thread::Builder::new().name("service_runner".into()).spawn(move || runner.follow(pid, &attempt, permit))?;
        }
        Ok(this)
    }

    fn running(&self) -> MutexGuard<'_, BTreeMap<i32, Arc<Attempt>>> {
        self.running.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn permit(&self, row: &ServiceRow) -> Option<Permit> {
        let mut permits = self.permits.lock().unwrap_or_else(PoisonError::into_inner);
        permits.entry(row.tenant.clone()).or_default().try_take(ATTEMPTS_PER_TENANT_MAX)
    }

    /// Whether each of these attempts has a process that has yet to be reaped.
    pub fn runs_all(&self, mut attempts: impl Iterator<Item = (ServiceId, u32)>) -> bool {
        let running: BTreeSet<_> = self.running().values().map(|it| (it.service, it.row.attempt)).collect();
        attempts.all(|attempt| running.contains(&attempt))
    }

    pub fn suspend(&self, bequest: &mut Bequest) -> Vec<SuspendedAttempt> {
        let suspend = |(pid, it): (&i32, &Arc<Attempt>)| SuspendedAttempt {
            pid: *pid,
            service: it.service,
            row: it.row.clone(),
            log: bequest.descriptor(&it.log),
            amendments: self.amendments().get(&(it.service, it.row.attempt)).map(|it| bequest.descriptor(it)),
        };
        self.running().iter().map(suspend).collect()
    }

    /// Starts a blocking job. Its result comes back as mail.
    pub fn start(self: &Arc<Self>, job: BlockingJob) {
        let runner = self.clone();
        let (service, row, generation) = match job {
            BlockingJob::ReadLog(link, wanted) => {
                return LOG_READERS.run(wanted.tenant.clone(), move || {
                    let unreadable =
                        |error| Answer::Refused(format!("{} cannot read the log: {error}", runner.processor));
                    let answer = runner.logs.read(&wanted).map_or_else(unreadable, Answer::Output);
                    runner.mailbox.post(HostEvent::Reply(link, answer));
                });
            }
            BlockingJob::CompareSecrets(link, row, digest) => {
                let launch = self.keyring.unseal(&row.tenant, &row.launch);
                let is_same = launch.is_ok_and(|it| Keyring::digest(it, digest.covers_checks) == digest);
                return self.mailbox.post(HostEvent::Reply(link, Answer::Same(is_same)));
            }
            BlockingJob::TryStart(link, trial) => {
                return TRIALS.run(trial.row.tenant.clone(), move || {
                    let outcome = (runner.logs.make_folder(&trial.row))
                        .and_then(|logs| {
                            [&logs, &runner.keys].into_iter().try_for_each(|it| super::trial::check_room(it))
                        })
                        .map_err(|why| {
                            io::Error::other(format!("the cluster's folder has no room for its files: {why}"))
                        })
                        .and_then(|()| runner.floors.obtain(TenantId::of(&trial.row.tenant), trial.floor_bytes))
                        .and_then(|()| super::trial::try_start(&runner.keyring, &trial, &runner.notes(&trial.row)));
                    let outcome = outcome
                        .and_then(|stays| if stays { runner.lockers(&trial.row).open_for_heir() } else { Ok(()) });
                    let answer = outcome.map_or_else(|why| Answer::Refused(why.to_string()), |()| Answer::Prepared);
                    runner.mailbox.post(HostEvent::Reply(link, answer));
                });
            }
            BlockingJob::ReadClocks(link) => {
                let answer = fatewire_checkpoint::clocks::read()
                    .map_or_else(|why| Answer::Refused(why.to_string()), Answer::Clocks);
                return self.mailbox.post(HostEvent::Reply(link, answer));
            }
            BlockingJob::Survey(link, row, pid, clocks) => {
                return TRIALS.run(row.tenant.clone(), move || {
                    let refuse = |why| Answer::Refused(format!("{why:#}"));
                    let answer = super::trial::take_survey(&row, pid, &runner.notes(&row), clocks)
                        .and_then(|survey| Ok(runner.lockers(&row).open_for_source().map(|()| survey)?))
                        .map_or_else(refuse, |it| Answer::Survey(it.into()));
                    runner.mailbox.post(HostEvent::Reply(link, answer));
                });
            }
            BlockingJob::Amend(service, row) => {
                if let Err(error) = self.amend(service, &row) {
                    tracing::warn!(name = row.name, %error, "a service keeps its old checks until it starts again");
                }
                return;
            }
            BlockingJob::CheckHolders(client, volume) => {
                // A handover would leave the call unanswered.
                let pass = Pass::take();
                return HOLDER_CHECKS.run(volume.tenant.clone(), move || {
                    let found = super::orphans::check_holders(&runner.cluster, runner.rack, &volume);
                    runner.mailbox.post(HostEvent::Checked(client, found));
                    drop(pass);
                });
            }
            BlockingJob::FindHolders(link, volume) => {
                let pass = Pass::take();
                return HOLDER_CHECKS.run(volume.tenant.clone(), move || {
                    let found = super::orphans::check_holders(&runner.cluster, runner.rack, &volume);
                    runner
                        .mailbox
                        .post(HostEvent::Reply(link, found.map_or_else(Answer::Refused, |()| Answer::Prepared)));
                    drop(pass);
                });
            }
            BlockingJob::Launch(service, row, generation) => (service, row, generation),
        };
        let failure = HostEvent::Exited { service, attempt: row.attempt, status: CANNOT_START };
        // The file may change before the process has started.
        let Ok(ends) = row.launch.declared().map(|_| UnixDatagram::pair()).transpose() else {
            return self.mailbox.post(failure);
        };
        let (key, (near, far)) = ((service, row.attempt), ends.unzip());
        self.amendments().extend(near.map(|it| (key, Arc::new(it))));
        let (permit, pass) = (self.permit(&row), Pass::take());
        let has_room = permit.is_some();
        let work = move || match runner.launch(service, &row, generation, far) {
            Ok((pid, attempt)) => {
                drop(pass);
                runner.follow(pid, &attempt, permit);
            }
            Err(error) => runner.finish(service, &row, &Err(error), permit),
        };
        if !has_room || thread::Builder::new().name("service_runner".into()).spawn(work).is_err() {
            tracing::warn!(service = service.0, "no thread is left for a tenant's detached task");
            self.amendments().remove(&key);
            self.mailbox.post(failure);
        }
    }

    /// The file with an attempt's credentials.
    fn key(&self, service: ServiceId, row: &ServiceRow) -> PathBuf {
        self.keys.join(format!("{service}-{}", row.attempt))
    }

    /// The file in which this host notes the hashes of what a moving service has open.
    fn notes(&self, row: &ServiceRow) -> PathBuf {
        self.keys.join(format!("{}{} {}", fatewire_checkpoint::survey::NOTES_PREFIX, row.tenant, row.name))
    }

    /// A service's lockers, which are the same for all of this host's processor blades.
    fn lockers(&self, row: &ServiceRow) -> Lockers {
        Lockers::of(&self.cluster.join("services"), &row.tenant, &row.name)
    }

    /// Sends a running attempt what its file now declares.
    fn amend(&self, service: ServiceId, row: &ServiceRow) -> io::Result<()> {
        let socket = self.amendments().get(&(service, row.attempt)).cloned().ok_or(io::ErrorKind::NotFound)?;
        let launch = self.keyring.unseal(&row.tenant, &row.launch)?;
        Ok(rustix::net::send(socket, &fatewire_wire::encode(&launch.declared()), SendFlags::DONTWAIT).map(drop)?)
    }

    fn amendments(&self) -> MutexGuard<'_, Amendments> {
        self.amendments.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts an attempt's process, or says in its log why not.
    fn launch(
        &self,
        service: ServiceId,
        row: &ServiceRow,
        generation: Generation,
        amendments: Option<UnixDatagram>,
    ) -> io::Result<(i32, Arc<Attempt>)> {
        let mut log = self.logs.open(service, row)?;
        let pid = self.spawn(service, row, generation, &log, amendments).or_else(|error| {
            let (name, folder) = (&row.name, Path::new(&row.launch.folder));
            writeln!(log, "fatewire: cannot start {name} on {} in {folder:?}: {error}", self.processor)?;
            Err(error)
        })?;
        let attempt = Arc::new(Attempt { service, row: row.clone(), log });
        self.running().insert(pid, attempt.clone());
        Ok((pid, attempt))
    }

    /// Waits for the end of an attempt's process, and reports it.
    fn follow(&self, pid: i32, Attempt { service, row, .. }: &Attempt, permit: Option<Permit>) {
        let child = Pid::from_raw(pid).expect("a child has an id");
        let exit = process::pidfd_open(child, PidfdFlags::empty());
        while exit.as_ref().is_ok_and(|exit| poll(&mut [PollFd::new(exit, PollFlags::IN)], None) != Ok(1)) {}
        let _pass = Pass::take();
        let ended = exit.and_then(|_| retry_on_intr(|| process::waitpid(Some(child), WaitOptions::empty())));
        self.running().remove(&pid);
        let code = |(_, it): (_, WaitStatus)| it.exit_status().or(it.terminating_signal().map(|signal| 128 + signal));
        let status = ended.map(|ended| ended.and_then(code).unwrap_or(CANNOT_START));
        self.finish(*service, row, &status.map_err(Into::into), permit);
    }

    fn finish(&self, service: ServiceId, row: &ServiceRow, status: &io::Result<i32>, permit: Option<Permit>) {
        self.logs.keep(row);
        self.amendments().remove(&(service, row.attempt));
        let _ = fs::remove_file(self.key(service, row));
        log_exit(service, row, status);
        drop(permit);
        let status = *status.as_ref().unwrap_or(&CANNOT_START);
        self.mailbox.post(HostEvent::Exited { service, attempt: row.attempt, status });
    }

    /// Reaps an exited child that an earlier program of this process started, and returns whether any may be left. Those are
    /// the children of the main thread, which must be the caller. An attempt that was handed over is left to its thread.
    pub fn reap_inherited(&self) -> bool {
        use nix::sys::wait::{Id, WaitPidFlag as Flag, waitid, waitpid};
        let found = waitid(Id::All, Flag::WEXITED | Flag::WNOHANG | Flag::WNOWAIT | Flag::__WNOTHREAD);
        if let Some(pid) = found.ok().and_then(|it| it.pid()).filter(|pid| !self.running().contains_key(&pid.as_raw()))
        {
            let _ = waitpid(pid, Some(Flag::WNOHANG | Flag::__WNOTHREAD));
        }
        found != Err(nix::errno::Errno::ECHILD)
    }

    /// Starts an attempt's process, and returns its id.
    fn spawn(
        &self,
        service: ServiceId,
        row: &ServiceRow,
        generation: Generation,
        log: &File,
        amendments: Option<UnixDatagram>,
    ) -> io::Result<i32> {
        let key = &self.key(service, row);
        let (given, account) = accounts_for(row)?;
        let terms =
            pass::Pass::Attempt { generation, processor: self.processor.clone(), service, attempt: row.attempt };
        self.authority.holder(&row.tenant, terms).save(key).map_err(io::Error::other)?;
        // It has the arguments in plain text, so it must never reach a disk.
        let mut workload = File::from(rustix::fs::memfd_create("workload", rustix::fs::MemfdFlags::CLOEXEC)?);
        let mut launch = self.keyring.unseal(&row.tenant, &row.launch)?;
        let (job, folder) = job_and_folder(&launch);
        workload.write_all(&fatewire_wire::encode(&job))?;
        // `/proc/self/exe` is the release that the cluster runs. Any user can execute it, even if the file is in a
        // private folder or has been replaced.
        let mut command = Command::new("/proc/self/exe");
        command.arg("attempt").arg("--dir").arg(&self.cluster);
        command.args([format!("--service={}", service.0), format!("--attempt={}", row.attempt)]);
        command.arg(format!("--grace={}ms", row.grace.as_millis()));
        command.args(["--tenant", &row.tenant, "--rack", &self.rack.to_string(), &row.name, &self.processor]);
        // The rack places such a service only if root has detached it, so its paths are root's choice.
        let has_volumes = matches!(&job, Workload::Run(_, program) if !program.volumes.is_empty());
        let stays_root = account.uid != 0 && (has_volumes || given.uid == 0);
        command.arg(workload.as_raw_fd().to_string());
        for (name, value) in launch.take_secrets().variables {
            let is_deferred = stays_root && !name.as_encoded_bytes().starts_with(b"FATEWIRE_");
            command.env(OsString::from_iter([if is_deferred { DEFERRED_PREFIX } else { "" }.into(), name]), value);
        }
        command.env("FATEWIRE_DIR", &self.cluster).env(CREDENTIALS_VARIABLE, key);
        if matches!(job, Workload::Mount(..)) {
            // The caller's may be gone by now.
            command.env("TMPDIR", std::env::temp_dir());
        }
        let (input, output, uid) = (self.logs.open_lock(row)?.into(), log.try_clone()?.into(), account.uid);
        let mut session =
            exec::Session { input, output, kept: vec![workload.into()], account: None, umask: row.launch.umask };
        if process::geteuid().is_root() {
            // A program that has given up root must not have credentials with which it could detach a task of root's.
            chown(key, Some(given.uid), Some(given.gid))?;
            if stays_root {
                command.arg("--account").arg(serde_json::to_string(&account)?);
            } else {
                session.account = Some(account);
            }
        }
        // The attempt enters its working folder itself, since that may lie on a mount that is not back yet.
        command.arg("--folder").arg(folder);
        if let Some(folder) = row.launch.volume_folder() {
            command.arg("--volume-folder").arg(folder);
        }
        if let Some(first_pid) = row.first_pid.filter(|_| uid == 0) {
            command.arg(format!("--first-pid={first_pid}")).arg("--notes").arg(self.notes(row));
            command.arg("--lockers").arg(self.lockers(row).0);
            command.arg("--criu").arg(fatewire_checkpoint::Criu::of_this_process().0);
        }
        if let Some(socket) = amendments {
            command.arg(format!("--amendments={}", socket.as_raw_fd()));
            session.kept.push(socket.into());
        }
        Ok(session.start(&command, "fatewire")?.as_raw_pid())
    }
}

/// What an attempt does, and its working folder. A mount's is `/`, because changing into the caller's folder would follow
/// whatever links a user has put in its path since.
fn job_and_folder(launch: &Launch) -> (Workload, PathBuf) {
    let (mut job, folder) = (launch.workload.clone(), PathBuf::from(&launch.folder));
    let Workload::Mount(_, mount) = &mut job else { return (job, folder) };
    mount.path = folder.join(&mount.path).into();
    (job, "/".into())
}

fn log_exit(service: ServiceId, row: &ServiceRow, status: &io::Result<i32>) {
    let (service, name, attempt) = (service.0, &row.name, row.attempt);
    match status {
        Ok(status) => tracing::info!(service, name, attempt, status, "a detached task ended"),
        Err(error) => tracing::warn!(service, name, attempt, %error, "a detached task could not start"),
    }
}

/// The account that the rack gives a service, if this process can become it, and the one that its program runs as.
pub(super) fn accounts_for(row: &ServiceRow) -> io::Result<(Account, Account)> {
    let given = match &row.user {
        User::Caller(account) => account.clone(),
        User::Named(name) => account::look_up(name)?.ok_or_else(|| {
            io::Error::other(format!("its tenant's user {name:?} does not exist on that host; add it"))
        })?,
    };
    let (uid, own) = (given.uid, process::geteuid());
    if !own.is_root() && uid != own.as_raw() {
        return Err(io::Error::other(format!("it must run as user {uid}, which takes a cluster that root started")));
    }
    let asked = if let Workload::Run(_, program) = &row.launch.workload { program.user.as_deref() } else { None };
    let chosen = account::in_place_of(uid, asked)?.unwrap_or_else(|| given.clone());
    Ok((given, chosen))
}
