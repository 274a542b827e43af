//! Starts a service, for `fatewire run --detach` and for a mount whose class restarts it.

use super::ClusterSnapshot;
use super::logs::HostLog;
use crate::cli::{self, Global};
use anyhow::{Context, ensure};
use fatewire_client::Options;
use fatewire_wire::processor::{Answer, LogRange, Question};
use fatewire_wire::service::{Launch, Placed, Progress, Workload};
use rustix::fs::Mode;
use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// How long the first attempt may take to start its program.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const START_POLL: Duration = Duration::from_millis(5);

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
    };
    let config = global.config()?;
    let Placed { service, name, processor } = fatewire_client::detach(&config, options, launch)?;

    let snapshot =
        ClusterSnapshot::take(&Global { rack: Some(config.part(&processor)?.rack), ..global.clone() }, false)?;
    let (mut link, start) = (snapshot.dial(&processor)?, Instant::now());
    loop {
        match link.ask(&Question::Progress(service))? {
            Answer::Progress(Progress::Starting) => std::thread::sleep(START_POLL),
            Answer::Progress(Progress::Unstarted(status)) => {
                let parts = snapshot.status.parts.iter().filter(|part| part.name == processor).collect();
                let range = LogRange { tenant: config.tenant(global.tenant.as_deref())?.0, name, from: 0 };
                let output = HostLog::new(&snapshot, parts, range).next(service)?;
                std::io::stderr()
                    .write_all(&output.with_context(|| format!("it could not start; see {processor}'s log"))?)?;
                return Ok(Err(u8::try_from(status).unwrap_or(cli::CANNOT_START)));
            }
            _ => break,
        }
        ensure!(start.elapsed() < START_TIMEOUT, "{name} has yet to start; see `fatewire logs {name}`, or stop it");
    }
    Ok(Ok(Placed { service, name, processor }))
}
