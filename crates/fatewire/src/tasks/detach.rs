//! Starts a service, for `fatewire run --detach` and for a mount whose class restarts it.

use super::ClusterSnapshot;
use super::logs::HostLog;
use crate::cli::{self, Global};
use crate::operate::Session;
use anyhow::{Context, bail};
use fatewire_client::Options;
use fatewire_control_state::query::Listing;
use fatewire_control_state::query::{self, Query};
use fatewire_control_state::status::PartHealth;
use fatewire_controller::Reading;
use fatewire_wire::ServiceId;
use fatewire_wire::processor::{Answer, LogRange, Question};
use fatewire_wire::service::{Folder, Launch, Placed, Program, Progress, Turn, Workload};
use fatewire_wire::view::PartKind;
use rustix::fs::Mode;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// How long the first attempt may take to start its program.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const START_POLL: Duration = Duration::from_millis(5);

/// How long a processor blade may take to hear that a service has moved to it.
const MOVE_LAG: Duration = Duration::from_secs(2);
const SEARCH_POLL: Duration = Duration::from_millis(50);

/// Starts `workload` as a service and prints its name. It returns once the program is running or has failed to start.
pub fn start(global: &Global, options: &Options, workload: Workload) -> anyhow::Result<ExitCode> {
    let Placed { name, processor, .. } = match launch(global, options, workload)? {
        Ok(placed) => placed,
        Err(status) => return Ok(status.into()),
    };
    global.print(&serde_json::json!({ "task": name, "processor": processor }), || name.clone())?;
    Ok(ExitCode::SUCCESS)
}

/// Starts `workload` as a service, and waits for its first attempt to start. If that fails, this prints the attempt's
/// output and returns its exit status.
pub fn launch(global: &Global, options: &Options, workload: Workload) -> anyhow::Result<Result<Placed, u8>> {
    let launch = Launch {
        workload,
        environment: std::env::vars_os().collect(),
        folder: std::env::current_dir().context("cannot tell the working folder")?.into(),
        umask: rustix::process::umask(Mode::empty()).bits(),
        ..Launch::default()
    };
    await_first_attempt(global, submit(global, options, launch, None)?)
}

/// The first half of [`launch`], which takes nothing from the caller's process.
pub fn submit(
    global: &Global,
    options: &Options,
    mut launch: Launch,
    replaces: Option<Turn>,
) -> anyhow::Result<Placed> {
    let mut options = options.clone();
    // Each attempt is admitted anew, so a service that named no class would follow a later change of the default.
    if let Workload::Run(membership, _) | Workload::Mount(membership, _) = &mut launch.workload
        && membership.class.is_none()
    {
        options.class = Some(default_class(&mut Session::open_for_task(global, options.on.as_deref())?)?);
        membership.class.clone_from(&options.class);
    }
    if let Workload::Run(_, program) = &mut launch.workload {
        program.folders = Some(folders_around(launch.folder.as_ref(), program).context("cannot list the mounts")?);
    }
    if replaces.is_none() && matches!(launch.workload, Workload::Run(..)) {
        check_other_racks(global, &options)?;
    }
    Ok(fatewire_client::detach(&global.config()?, &options, launch, replaces)?)
}

/// Refuses a service that would share its user with another tenant's in another rack on this host. Its own rack checks that too.
fn check_other_racks(global: &Global, options: &Options) -> anyhow::Result<()> {
    let mut session = Session::open_for_task(global, options.on.as_deref())?;
    let (tenant, host, uid) = (session.tenant(), session.config.host.clone(), rustix::process::geteuid().as_raw());
    let query = Query::SharedUser { tenant, host, uid };
    for rack in session.config.near_racks(None)?.into_iter().filter(|rack| *rack != session.racks[0]) {
        // A rack that cannot answer must not keep the others from starting services.
        if let Ok(Reading { answer: query::Answer::SharedUser(Some(why)), .. }) =
            session.client.query(rack, query.clone())
        {
            bail!(why);
        }
    }
    Ok(())
}

/// The second half of [`launch`].
pub fn await_first_attempt(
    global: &Global,
    Placed { service, name, processor }: Placed,
) -> anyhow::Result<Result<Placed, u8>> {
    let config = global.config()?;
    // The service exists from here on, so whoever retries after an error could run the program twice.
    let doubt = || format!("the task may have started, as {name}; see `fatewire status` before trying again");
    let rack = Session::open(global).and_then(|mut it| it.rack_of(&processor)).with_context(doubt)?;
    let global = Global { rack: Some(rack), ..global.clone() };
    let snapshot = ClusterSnapshot::take(&global, Listing::PARTS).with_context(doubt)?;
    let deadline = Instant::now() + START_TIMEOUT;
    let (processor, progress) = match await_start(&snapshot, &processor, service, deadline) {
        Ok(progress) => (processor, progress),
        Err(error) => find_start(&global, service, deadline).ok_or(error).with_context(doubt)?,
    };
    match progress {
        Progress::Started | Progress::Ready | Progress::Steady => Ok(Ok(Placed { service, name, processor })),
        Progress::Starting | Progress::Unknown => {
            bail!("{name} has yet to start; see `fatewire logs {name}`, or stop it")
        }
        Progress::Unstarted(status) => {
            let parts = snapshot.status.parts.iter().filter(|part| part.name == processor).cloned().collect();
            let range = LogRange { tenant: config.tenant(global.tenant.as_deref())?.0, name, from: 0 };
            let output = HostLog::new(&snapshot, parts, range).next(service)?;
            std::io::stderr()
                .write_all(&output.with_context(|| format!("it could not start; see {processor}'s log"))?)?;
            Ok(Err(u8::try_from(status).unwrap_or(cli::CANNOT_START)))
        }
    }
}

/// The folders of the volumes that hold a program's working folder or its mapped files.
fn folders_around(working_folder: &Path, program: &Program) -> std::io::Result<Vec<Folder>> {
    let files = program.maps.iter().map(|(_, path)| working_folder.join(path));
    let mut folders = BTreeSet::new();
    for path in files.chain([working_folder.into()]) {
        let real = path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        folders.extend(fatewire_files::volumes_around(&real)?);
    }
    Ok(folders.into_iter().map(|it| Folder(it.into())).collect())
}

/// Asks `processor` about a service until its program has started or failed to, or the `deadline` has passed.
fn await_start(
    snapshot: &ClusterSnapshot,
    processor: &str,
    service: ServiceId,
    deadline: Instant,
) -> anyhow::Result<Progress> {
    let mut link = snapshot.dial(processor)?;
    loop {
        match link.ask(&Question::Progress(service))? {
            Answer::Progress(Progress::Starting | Progress::Unknown) if Instant::now() < deadline => {
                std::thread::sleep(START_POLL)
            }
            Answer::Progress(progress) => return Ok(progress),
            _ => bail!("{processor} gave an unexpected answer"),
        }
    }
}

/// Looks for a service whose processor blade has stopped answering, since the controller moves one that had not started.
/// Returns the blade on which it has started or failed to.
fn find_start(global: &Global, service: ServiceId, deadline: Instant) -> Option<(String, Progress)> {
    let mut hopeful_at = Instant::now();
    while Instant::now() < deadline.min(hopeful_at + MOVE_LAG) {
        let snapshot = ClusterSnapshot::take(global, Listing::PARTS).ok()?;
        let processors = snapshot.status.parts.iter().filter(|part| part.kind == PartKind::Processor);
        for part in processors.filter(|part| part.state != PartHealth::Dead) {
            match await_start(&snapshot, &part.name, service, Instant::now()) {
                Ok(Progress::Unknown) => {}
                Ok(Progress::Starting) | Err(_) => hopeful_at = Instant::now(),
                Ok(progress) => return Some((part.name.clone(), progress)),
            }
        }
        std::thread::sleep(SEARCH_POLL);
    }
    None
}

/// The class that a task gets now if it names none.
pub fn default_class(session: &mut Session) -> anyhow::Result<String> {
    match session.client.query_majority(session.racks[0], Query::Rules)? {
        query::Answer::Rules(rules) => Ok(rules.spec.default),
        _ => bail!("the controller gave an unexpected answer"),
    }
}
