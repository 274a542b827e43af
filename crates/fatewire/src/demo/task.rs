//! The demo's tasks. Each stores data on the memory blades, and then waits until the demo has it read the data back.

use super::{Demo, TaskSpec};
use anyhow::{Context, bail, ensure};
use fatewire_client::{Event, Options, PAGE_SIZE, Task};
use std::io::{Read, Write};
use std::process::{Child, Stdio};

/// The number of lines in the data. Each line fills a page. The number is a power of two, so stepping by the odd
/// `STRIDE` visits every line once.
const LINES: usize = 1 << 14;
const STRIDE: usize = 7919;

/// The size of the data.
pub const BYTES: usize = LINES * PAGE_SIZE;

/// The cap on a program's local memory, which is a quarter of the data.
pub const LOCAL: &str = "16MiB";

/// The exit status of `fatewire run` when the rack has declared its task failed.
const FAILED_STATUS: i32 = 123;

/// Builds a line by repeating its number, so that lines sort by number and every part of a line identifies it.
fn line(number: usize) -> Vec<u8> {
    let mut line = format!("{number:07} ").repeat(PAGE_SIZE / 8).into_bytes();
    line[PAGE_SIZE - 1] = b'\n';
    line
}

pub trait DemoTask {
    /// Waits for the task to fail, and returns the cause that the rack gave.
    fn await_death(self: Box<Self>, demo: &Demo<'_>) -> anyhow::Result<String>;

    /// Makes the task read all of its data, and checks the result.
    fn finish(self: Box<Self>, demo: &Demo<'_>) -> anyhow::Result<()>;
}

/// The system's `sort` under `fatewire run`. It holds its input in memory until stdin is closed.
pub struct Sort(Child);

impl Sort {
    pub(super) fn start(demo: &Demo<'_>, spec: TaskSpec) -> anyhow::Result<Self> {
        let group = spec.group.map(|group| ["--group", group]);
        let fate = [&["run", "--name", spec.name, "--fate", spec.class], group.as_slice().as_flattened()].concat();
        // `-S` gives `sort` a buffer for the whole input, so that it writes no temporary files.
        let args = [&fate[..], &["--local", LOCAL, "--", "sort", "-S", "256M"]].concat();
        demo.say(&format!("   $ fatewire {}", args.join(" ")))?;
        let mut command = demo.command(&args);
        command.env("LC_ALL", "C").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut sort = Self(command.spawn()?);
        let input = sort.0.stdin.as_mut().expect("it is piped");
        if (0..LINES).try_for_each(|index| input.write_all(&line(index * STRIDE % LINES))).is_err() {
            bail!("{} ended early: {}", spec.name, sort.complaint()?);
        }
        Ok(sort)
    }

    fn complaint(&mut self) -> anyhow::Result<String> {
        let text = std::io::read_to_string(self.0.stderr.as_mut().expect("it is piped"))?;
        Ok(crate::cli::complaint(text.as_bytes()))
    }
}

impl DemoTask for Sort {
    fn await_death(mut self: Box<Self>, demo: &Demo<'_>) -> anyhow::Result<String> {
        let status = demo.until("a program that should have died still runs", || Ok(self.0.try_wait()?))?;
        let cause = self.complaint()?;
        ensure!(status.code() == Some(FAILED_STATUS), "a program ended with {status}, not {FAILED_STATUS}: {cause}");
        Ok(cause)
    }

    fn finish(mut self: Box<Self>, demo: &Demo<'_>) -> anyhow::Result<()> {
        drop(self.0.stdin.take());
        let (mut output, mut got) = (self.0.stdout.take().expect("it is piped"), [0; PAGE_SIZE]);
        for number in 0..LINES {
            demo.check_interrupt()?;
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
    pub(super) fn start(demo: &Demo<'_>, spec: TaskSpec) -> anyhow::Result<Self> {
        let (name, class, group) = (Some(spec.name.into()), Some(spec.class.into()), spec.group.map(Into::into));
        let options = Options { name, class, group, private_bytes: BYTES as u64, ..Options::default() };
        let task = Task::open_in(demo.config, &options)?;
        task.port()?.write(task.private().context("it has no private region")?, 0, &data())?;
        Ok(Self(task))
    }
}

fn data() -> Vec<u8> {
    (0..LINES).flat_map(line).collect()
}

impl DemoTask for Library {
    fn await_death(self: Box<Self>, demo: &Demo<'_>) -> anyhow::Result<String> {
        let mut events = self.0.events()?;
        demo.until("a task that should have died has had no notice", || {
            Ok(if let Some(Event::Failed(cause)) = events.try_next() { Some(cause) } else { None })
        })
    }

    fn finish(self: Box<Self>, _: &Demo<'_>) -> anyhow::Result<()> {
        let mut got = vec![0; BYTES];
        self.0.port()?.read(self.0.private().context("it has no private region")?, 0, &mut got)?;
        ensure!(got == data(), "the task read back other data than it wrote");
        Ok(self.0.close(0)?)
    }
}
