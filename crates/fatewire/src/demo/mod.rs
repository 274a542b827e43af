//! `fatewire demo`, which shows fate sharing on a temporary rack, with the same commands that a user would type.

mod drain;
mod task;

use crate::cli::{self, Global};
use crate::launch::up;
use anyhow::{Context, bail, ensure};
use fatewire_cluster::{ready, stop};
use fatewire_config::Config;
use fatewire_control_state::status::{PartHealth, RegionHealth, Status, TaskStatus};
use rustix::process::Signal;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;
use task::{DemoTask, Library, Sort};

/// With three blades and two copies, any two tasks share a blade, and one blade is left to rebuild on.
const MEMORY_BLADES: u16 = 3;

/// Start a small rack, run real programs on its memory, kill blades under them, and clean up
///
/// It uses a temporary folder, and touches no other cluster. Paging an unmodified program takes root; without
/// that, the same story is told with tasks of the client library.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire demo
  fatewire demo --json")]
pub struct Args {}

/// What happened, for `--json`.
#[derive(Default, serde::Serialize)]
struct Report {
    /// Whether the tasks were unmodified programs, as opposed to tasks of the client library.
    unmodified: bool,
    killed: Vec<String>,
    survived: Vec<&'static str>,
    died: Vec<Death>,
    /// Whether a Redis has left a drained processor blade with its memory.
    moved: bool,
}

#[derive(serde::Serialize)]
struct Death {
    task: &'static str,
    cause: String,
}

/// One of the demo's tasks: its name, its fate class and group, and a description of that fate for the user.
#[derive(Clone, Copy)]
struct TaskSpec {
    name: &'static str,
    class: &'static str,
    group: Option<&'static str>,
    description: &'static str,
}

const CACHE: TaskSpec =
    TaskSpec { name: "cache", class: "mirrored", group: None, description: "lives as long as one copy does" };
const WORKER: TaskSpec =
    TaskSpec { name: "worker", class: "process", group: Some("job"), description: "dies with any blade it touched" };
const DRIVER: TaskSpec =
    TaskSpec { name: "driver", class: "mirrored", group: Some("job"), description: "dies with its group" };

/// The demo's cluster, with helpers to run commands on it and to narrate them.
struct Demo<'a> {
    config: &'a Config,
    quiet: bool,
    interrupted: &'a AtomicBool,
}

pub fn run(global: &Global, _: Args) -> anyhow::Result<()> {
    let interrupted = fatewire_cluster::catch_interrupts()?;
    let folder =
        tempfile::Builder::new().prefix("fatewire-demo-").tempdir().context("cannot make a temporary folder")?;
    let own = Global { dir: folder.path().to_owned(), json: global.json, tenant: None, rack: None };
    let mut shape = up::Args::default();
    shape.counts.memory = Some(MEMORY_BLADES);
    shape.counts.storage = Some(0);
    let config = up::bring_up(&own, &shape, &interrupted)?.config;

    let demo = Demo { config: &config, quiet: global.json, interrupted: &interrupted };
    let report = demo.play();
    stop::stop_everything(&config.folder)?;
    demo.check_interrupt()?;
    global.print(&report?, || "\nThe rack is stopped and its folder removed. Next: `fatewire up --detach`.".to_owned())
}

impl Demo<'_> {
    fn play(&self) -> anyhow::Result<Report> {
        self.say(&format!("1. Started {}.\n   Each is a process of its own.", up::shape(self.config)))?;
        let trial = self.command(&["run", "--local", task::LOCAL, "--", "sort"]).output()?;
        let mut report = Report { unmodified: trial.status.success(), ..Report::default() };
        if report.unmodified {
            let size = crate::units::show_size(task::BYTES as u64);
            self.say(&format!("\n2. Three unmodified programs each take in {size}, and keep {} local.", task::LOCAL))?;
        } else {
            let why = cli::complaint(&trial.stderr);
            self.say(&format!("\n2. No unmodified program can be paged here:\n     {why}"))?;
            self.say("   So three tasks of the client library each store data on the memory blades.")?;
        }
        let start = |spec| -> anyhow::Result<Box<dyn DemoTask>> {
            Ok(if report.unmodified {
                Box::new(Sort::start(self, spec)?)
            } else {
                Box::new(Library::start(self, spec)?)
            })
        };
        let (cache, worker, driver) = (start(CACHE)?, start(WORKER)?, start(DRIVER)?);
        let status = ready::status(self.config, true)?;
        for spec in [CACHE, WORKER, DRIVER] {
            let blades = task(&status, spec)?.blades.join(" and ");
            self.say(&format!("   {:6}  on {blades}; {}", spec.name, spec.description))?;
        }

        let began_on = task(&status, CACHE)?.private.as_ref().and_then(|private| private.extents.first());
        let (copies, others) = (&began_on.context("cache has no memory")?.blades, &task(&status, WORKER)?.blades);
        let first = copies.iter().find(|blade| others.contains(blade)).context("the tasks share no blade")?;
        self.say(&format!("\n3. Who would die with {first}?"))?;
        self.show(&["what-if", first])?;
        self.say(&format!("\n4. Kill {first}."))?;
        self.kill(first, &mut report)?;
        for (spec, running) in [(WORKER, worker), (DRIVER, driver)] {
            let cause = running.await_death(self)?;
            self.say(&format!("   {:6}  died: {cause}", spec.name))?;
            report.died.push(Death { task: spec.name, cause });
        }
        self.show(&["why", DRIVER.name])?;

        let rebuilt = self.wait("cache has not got a new copy", |status| {
            let private = task(status, CACHE).ok()?.private.as_ref()?;
            (private.state == RegionHealth::Healthy && !private.blades.contains(first))
                .then(|| private.blades.join(" and "))
        })?;
        self.say(&format!("   cache   lives, and is mirrored again on {rebuilt}"))?;
        let second = copies.iter().find(|blade| *blade != first).context("cache had one copy")?;
        self.say(&format!("\n5. Kill {second} too. Now both of the blades that cache began on are gone."))?;
        self.kill(second, &mut report)?;
        let started = Instant::now();
        cache.finish(self)?;
        self.say(&format!("   cache   finished in {:.1?}, and every byte of its result is right", started.elapsed()))?;
        report.survived.push(CACHE.name);
        report.moved = self.drain_a_cache(&report.killed)?;
        Ok(report)
    }

    fn check_interrupt(&self) -> anyhow::Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    fn say(&self, text: &str) -> anyhow::Result<()> {
        self.check_interrupt()?;
        Ok(if self.quiet { Ok(()) } else { writeln!(std::io::stdout(), "{text}") }?)
    }

    /// A `fatewire` command for the demo's cluster.
    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new("/proc/self/exe");
        command.args(args).env("FATEWIRE_DIR", self.config.folder.root()).stdin(Stdio::null());
        command.env_remove("FATEWIRE_TENANT");
        command
    }

    /// Runs a command that must succeed, and returns all that it has printed.
    fn run(&self, args: &[&str]) -> anyhow::Result<String> {
        let output = self.command(args).output()?;
        ensure!(output.status.success(), "{}", cli::complaint(&output.stderr));
        Ok(String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned())
    }

    /// Runs a command, and shows it with its output.
    fn show(&self, args: &[&str]) -> anyhow::Result<()> {
        let output = self.run(args)?;
        self.say(&format!("   $ fatewire {}", args.join(" ")))?;
        output.lines().try_for_each(|line| self.say(format!("   {line}").trim_end()))
    }

    /// Polls until `look` yields something.
    fn until<T>(&self, unmet: &str, mut look: impl FnMut() -> anyhow::Result<Option<T>>) -> anyhow::Result<T> {
        let mut found = None;
        ready::wait(ready::TIMEOUT, || {
            self.check_interrupt()?;
            found = look()?;
            Ok(found.is_none().then(|| unmet.to_owned()))
        })?;
        found.with_context(|| format!("after {:?}, {unmet}", ready::TIMEOUT))
    }

    /// Polls the status until `look` yields something.
    fn wait<T>(&self, unmet: &str, mut look: impl FnMut(&Status) -> Option<T>) -> anyhow::Result<T> {
        self.until(unmet, || Ok(look(&ready::status(self.config, true)?)))
    }

    fn kill(&self, blade: &str, report: &mut Report) -> anyhow::Result<()> {
        let Some(pid) = fatewire_cluster::lock::holder(&self.config.folder, blade)? else {
            bail!("{blade} had stopped")
        };
        self.say(&format!("   $ kill -9 {pid}"))?;
        rustix::process::kill_process(pid, Signal::KILL)?;
        report.killed.push(blade.to_owned());
        self.wait(&format!("{blade} has not been declared dead"), |status| {
            status.parts.iter().any(|part| part.name == blade && part.state == PartHealth::Dead).then_some(())
        })
    }
}

fn task(status: &Status, spec: TaskSpec) -> anyhow::Result<&TaskStatus> {
    status.tasks.iter().find(|task| task.name == spec.name).with_context(|| format!("{} is not listed", spec.name))
}
