//! The demo's tasks. Each holds data on the memory blades, and waits until it is told to use it.

use super::{Role, Stage};
use anyhow::{Context, bail, ensure};
use fatewire_client::{Event, Options, PAGE_SIZE, Task};
use std::io::{Read, Write};
use std::process::{Child, Stdio};

/// The lines of the data, each a page long. It is a power of two, so that an odd stride visits every line.
const LINES: usize = 1 << 14;
const STRIDE: usize = 7919;

/// The size of the data.
pub const BYTES: usize = LINES * PAGE_SIZE;

/// What a program may keep local: a quarter of the data.
pub const LOCAL: &str = "16MiB";

/// The status of a program that fate ended.
const FATED: i32 = 123;

/// A line that sorts by its number, and differs from every other all along its length.
fn line(number: usize) -> Vec<u8> {
    let mut line = format!("{number:07} ").repeat(PAGE_SIZE / 8).into_bytes();
    line[PAGE_SIZE - 1] = b'\n';
    line
}

pub trait Actor {
    /// Waits for it to fail, and returns the cause that it was given.
    fn await_death(self: Box<Self>, stage: &Stage<'_>) -> anyhow::Result<String>;

    /// Has it use all of its data, and checks the result.
    fn finish(self: Box<Self>, stage: &Stage<'_>) -> anyhow::Result<()>;
}

/// The system's own `sort`, which keeps its input in memory until that ends.
pub struct Sort(Child);

impl Sort {
    pub(super) fn start(stage: &Stage<'_>, role: Role) -> anyhow::Result<Self> {
        let group = role.group.map(|group| ["--group", group]);
        let fate = [&["run", "--name", role.name, "--fate", role.class], group.as_slice().as_flattened()].concat();
        // With a buffer that holds the whole input, it writes no temporary files.
        let args = [&fate[..], &["--local", LOCAL, "--", "sort", "-S", "256M"]].concat();
        stage.say(&format!("   $ fatewire {}", args.join(" ")))?;
        let mut command = stage.command(&args);
        command.env("LC_ALL", "C").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut sort = Self(command.spawn()?);
        let input = sort.0.stdin.as_mut().expect("it is piped");
        if (0..LINES).try_for_each(|index| input.write_all(&line(index * STRIDE % LINES))).is_err() {
            bail!("{} ended early: {}", role.name, sort.complaint()?);
        }
        Ok(sort)
    }

    fn complaint(&mut self) -> anyhow::Result<String> {
        let text = std::io::read_to_string(self.0.stderr.as_mut().expect("it is piped"))?;
        Ok(crate::cli::complaint(text.as_bytes()))
    }
}

impl Actor for Sort {
    fn await_death(mut self: Box<Self>, stage: &Stage<'_>) -> anyhow::Result<String> {
        let status = stage.until("a program that should have died still runs", || Ok(self.0.try_wait()?))?;
        let cause = self.complaint()?;
        ensure!(status.code() == Some(FATED), "a program ended with {status}, not {FATED}: {cause}");
        Ok(cause)
    }

    fn finish(mut self: Box<Self>, stage: &Stage<'_>) -> anyhow::Result<()> {
        drop(self.0.stdin.take());
        let (mut output, mut got) = (self.0.stdout.take().expect("it is piped"), [0; PAGE_SIZE]);
        for number in 0..LINES {
            stage.check_interrupt()?;
            if output.read_exact(&mut got).is_err() {
                bail!("sort ended early: {}", self.complaint()?);
            }
            ensure!(got[..] == line(number), "line {number} of sort's output is wrong");
        }
        let status = self.0.wait()?;
        ensure!(status.success() && output.read(&mut got)? == 0, "sort ended badly, with {status}");
        Ok(())
    }
}

impl Drop for Sort {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A task of the client library, in this process.
pub struct Library(Task);

impl Library {
    pub(super) fn start(stage: &Stage<'_>, role: Role) -> anyhow::Result<Self> {
        let (name, class, group) = (Some(role.name.into()), Some(role.class.into()), role.group.map(Into::into));
        let options = Options { name, class, group, private_bytes: BYTES as u64, ..Options::default() };
        let task = Task::open_in(stage.config, &options)?;
        task.port()?.write(task.private().context("it has no private region")?, 0, &data())?;
        Ok(Self(task))
    }
}

fn data() -> Vec<u8> {
    (0..LINES).flat_map(line).collect()
}

impl Actor for Library {
    fn await_death(self: Box<Self>, stage: &Stage<'_>) -> anyhow::Result<String> {
        let mut events = self.0.events()?;
        stage.until("a task that should have died has had no notice", || {
            Ok(if let Some(Event::Failed(cause)) = events.try_next() { Some(cause) } else { None })
        })
    }

    fn finish(self: Box<Self>, _: &Stage<'_>) -> anyhow::Result<()> {
        let mut got = vec![0; BYTES];
        self.0.port()?.read(self.0.private().context("it has no private region")?, 0, &mut got)?;
        ensure!(got == data(), "the task read back other data than it wrote");
        Ok(self.0.close(0)?)
    }
}
