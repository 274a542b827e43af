//! The kind of `chaos` client that runs under `fatewire run`. It is an ordinary program that checks its own memory, and
//! accesses mapped files on request.
//!
//! The program reads requests from stdin, one on each line: `MEMORY`, `EXIT STATUS` or `VERB FILE PAGE PLACE VALUE`. It
//! answers with the current time, followed by a value or an error message.

use super::trial::{Trial, lock, place};
use super::worker::{Noticed, TaskClient, TaskSpec};
use super::{now, pool};
use anyhow::{Context, bail};
use fatewire_check::record::{Action, Nanos, Op, Outage, Outcome, Span};
use fatewire_check::{Promise, stamp};
use fatewire_cluster::subcommand;
use fatewire_sys::thread::Tid;
use fatewire_wire::PAGE_SIZE;
use rand::Rng;
use rustix::process::{Pid, Signal};
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

/// The size of the program's memory in pages. It keeps an eighth of that local, or borrows up to three quarters.
const MEMORY_PAGES: usize = 8192;
const LOCAL: [&str; 2] = ["4MiB", "8MiB..24MiB"];

/// The number of pages that the program checks, and may rewrite, for each `MEMORY` request.
const STEP_PAGES: usize = 24;

const PAGER_PAUSE: Duration = Duration::from_secs(2);
const ENDED_BY_FATE: i32 = 123;

/// Runs as the program itself, and serves the requests on stdin.
pub fn serve(paths: &[PathBuf]) -> anyhow::Result<ExitCode> {
    let files =
        paths.iter().map(|path| File::options().read(true).write(true).open(path)).collect::<Result<Vec<_>, _>>()?;
    let (mut memory, mut versions) = (vec![[0_u8; PAGE_SIZE]; MEMORY_PAGES], vec![0; MEMORY_PAGES]);
    for line in std::io::stdin().lines() {
        let line = line?;
        let (verb, numbers) = line.split_once(' ').unwrap_or((&line, ""));
        let answer = match *numbers.split_whitespace().map(str::parse).collect::<Result<Vec<u64>, _>>()? {
            [file, page, place, value] => {
                let file = files.get(usize::try_from(file)?).context("there is no such file")?;
                use_file(file, verb, page * PAGE_SIZE as u64, place, value).map_or("error".into(), |it| it.to_string())
            }
            [status] => return Ok(u8::try_from(status)?.into()),
            [] => churn(&mut memory, &mut versions).err().unwrap_or("0".into()),
            _ => bail!("{line:?} is not a request"),
        };
        writeln!(std::io::stdout(), "{} {answer}", now())?;
    }
    Ok(ExitCode::SUCCESS)
}

fn use_file(file: &File, verb: &str, offset: u64, place: u64, value: u64) -> std::io::Result<u64> {
    let mut image = [0; PAGE_SIZE];
    match verb {
        "READ" => return file.read_exact_at(&mut image, offset).map(|()| stamp::read(&image, place)),
        "FLUSH" => return file.sync_data().map(|()| 0),
        "WRITE" => stamp::fill(&mut image, place, value),
        _ => {}
    }
    file.write_all_at(&image, offset).map(|()| value)
}

fn churn(memory: &mut [[u8; PAGE_SIZE]], versions: &mut [u64]) -> Result<(), String> {
    for _ in 0..STEP_PAGES {
        let page = rand::rng().random_range(0..memory.len());
        // Stamps differ between processes, so a page from another task is caught too.
        let place = u64::from(std::process::id()) << 32 | page as u64;
        let found = stamp::read(std::hint::black_box(&memory[page]), place);
        if found != versions[page] {
            return Err(format!("wrong: page {page} holds version {found}, not {}", versions[page]));
        }
        if found == 0 || rand::random() {
            versions[page] += 1;
            stamp::fill(&mut memory[page], place, versions[page]);
        }
    }
    Ok(())
}

fn path_of(trial: &Trial, region: &str) -> PathBuf {
    trial.scratch.path().join(region)
}

fn run_command(trial: &Trial, arguments: &[&str], regions: &[usize]) -> Command {
    let (mut command, names) = (trial.fatewire(), || regions.iter().map(|region| &trial.regions[*region].name));
    let caps = if trial.is_only_pool { pool::LOCAL } else { LOCAL };
    command.args(["run", "--local", caps[usize::from(rand::random::<bool>())]]).args(arguments).process_group(0);
    for name in names() {
        let _ = command.arg("--map").arg(format!("{name}:{}", path_of(trial, name).display()));
    }
    command
        .arg("--")
        .arg(subcommand::this_program())
        .args(["chaos", "--program"])
        .args(names().map(|name| path_of(trial, name)));
    command
}

/// Tries `fatewire run` without and with a mapped file, and returns the error of each attempt, if any.
pub fn obstacles(trial: &Trial) -> (Option<String>, Option<String>) {
    let obstacle =
        |regions| subcommand::output(&mut run_command(trial, &[], regions)).err().map(|why| format!("{why:#}"));
    (obstacle(&[]), obstacle(&[0]))
}

struct Program<'a> {
    trial: &'a Trial,
    spec: &'a TaskSpec,
    /// The `fatewire run` process, or `None` once it has been reaped.
    pager: Option<Child>,
    pager_id: Tid,
    /// When to pause its pager, apart from the pauses that come by chance.
    pause_due: Option<Instant>,
    answers: BufReader<ChildStdout>,
    last_ran: Nanos,
}

pub fn open<'a>(trial: &'a Trial, spec: &'a TaskSpec) -> Result<Box<dyn TaskClient + 'a>, String> {
    let mut command = run_command(trial, &spec.arguments(), &spec.maps);
    let pager = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut pager = pager.map_err(|error| error.to_string())?;
    let answers = BufReader::new(pager.stdout.take().expect("piped"));
    let pager_id = Tid(pager.id().cast_signed());
    let pause_due = trial.is_only_pool.then(|| Instant::now() + PAGER_PAUSE.mul_f64(rand::random_range(0.0..4.0)));
    let mut program = Program { trial, spec, pager: Some(pager), pager_id, pause_due, answers, last_ran: 0 };
    program.step().map_err(|_| "it did not start")?;
    lock(&trial.pagers).push(pager_id);
    Ok(Box::new(program))
}

impl Drop for Program<'_> {
    fn drop(&mut self) {
        lock(&self.trial.pagers).retain(|it| *it != self.pager_id);
    }
}

impl Program<'_> {
    fn send(&mut self, request: &str) {
        if let Some(input) = self.pager.as_mut().and_then(|pager| pager.stdin.as_mut()) {
            // A write error is ignored, because `receive` will find that the program has exited.
            let _ = input.write_all(format!("{request}\n").as_bytes());
        }
    }

    /// Reads one answer. A failed program is notified by never running again, so the time of its notice is the last
    /// time that it was seen running.
    fn receive(&mut self) -> Result<String, Noticed> {
        let mut line = String::new();
        let _ = self.answers.read_line(&mut line);
        let Some((Ok(time), answer)) = line.trim_end().split_once(' ').map(|(time, answer)| (time.parse(), answer))
        else {
            self.wait(0);
            return Err(Noticed(self.last_ran));
        };
        self.last_ran = time;
        Ok(answer.to_owned())
    }

    fn step(&mut self) -> Result<(), Noticed> {
        self.send("MEMORY");
        self.check_memory()
    }

    fn check_memory(&mut self) -> Result<(), Noticed> {
        let answer = self.receive()?;
        self.trial
            .record()
            .expect(Promise::ProgramsSeeTheirMemory, answer == "0", || format!("{}: {answer}", self.spec.name));
        Ok(())
    }

    /// Waits for `run` to exit, and returns whether it exited with `status`. Any other exit breaks promise 8, unless
    /// `run` explains it on stderr.
    fn wait(&mut self, status: u8) -> bool {
        let Some(Ok(output)) = self.pager.take().map(Child::wait_with_output) else { return false };
        let stderr = String::from_utf8_lossy(&output.stderr);
        let ended_well = output.status.code() == Some(status.into());
        let explained =
            stderr.contains("fatewire: ") && (output.status.code() == Some(ENDED_BY_FATE) || self.last_ran == 0);
        self.trial.record().expect(Promise::ProgramsSeeTheirMemory, ended_well || explained, || {
            format!("{} ended with {}: {}", self.spec.name, output.status, stderr.trim())
        });
        ended_well
    }

    fn signal(&self, signal: Signal) {
        if let Some(pager) = &self.pager {
            let _ = rustix::process::kill_process(Pid::from_child(pager), signal);
        }
    }

    /// Stops the pager while the program needs pages.
    fn pause_pager(&mut self) -> Result<(), Noticed> {
        self.trial.count("pagers paused");
        let start = now();
        self.signal(Signal::STOP);
        self.send("MEMORY");
        std::thread::sleep(PAGER_PAUSE);
        self.signal(Signal::CONT);
        let result = self.check_memory();
        let outage = Outage { processor: Some(self.spec.processor.clone()), during: Span { start, end: now() } };
        // An outage excuses every task on the processor blade, so it is recorded only if this task failed during the
        // pause.
        if result.is_err() {
            self.trial.record().outages.push(outage);
        }
        result
    }
}

impl TaskClient for Program<'_> {
    fn perform(&mut self, ops: &mut [Op]) -> Result<(), Noticed> {
        for op in ops {
            let (verb, value) = match op.action {
                Action::Read(_) => ("READ", 0),
                Action::Write(value) => ("WRITE", value),
                Action::Discard => ("ZERO", 0),
                Action::Flush => ("FLUSH", 0),
            };
            op.start = now();
            op.pending = op.start;
            self.send(&format!(
                "{verb} {} {} {} {value}",
                self.spec.slot(op.region),
                op.page,
                place(op.region, op.page)
            ));
            let answer = self.receive()?.parse();
            op.outcome = if answer.is_ok() { Outcome::Done } else { Outcome::Failed };
            op.end = now();
            if let (Action::Read(value), Ok(found)) = (&mut op.action, answer) {
                *value = found;
            }
        }
        Ok(())
    }

    fn rest(&mut self, span: Duration) -> Result<(), Noticed> {
        std::thread::sleep(span);
        let is_due = self.pause_due.take_if(|due| *due <= Instant::now()).is_some();
        if is_due || rand::random_ratio(1, 4000) { self.pause_pager() } else { self.step() }
    }

    fn close(mut self: Box<Self>, status: u8) -> bool {
        self.send(&format!("EXIT {status}"));
        self.wait(status)
    }

    /// Kills the pager while the program needs pages. Any answer that the program still gives must be correct.
    fn crash(mut self: Box<Self>) {
        for _ in 0..8 {
            self.send("MEMORY");
        }
        let Some(mut pager) = self.pager.take() else { return };
        let _ = pager.kill().and_then(|()| pager.wait());
        while self.check_memory().is_ok() {}
    }
}
