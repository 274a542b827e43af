//! `fatewire run`.

use crate::cli::{self, Global, TaskArgs};
use crate::units;
use fatewire_client::{Options, Task, TaskKind};
use fatewire_files::{Map, Maps};
use fatewire_pager::{Ending, Exit, Job, LOCAL_BYTES_MIN};
use std::ffi::OsString;
use std::process::ExitCode;

/// The status of a program that its fate ended.
const ENDED_BY_FATE: u8 = 123;

/// Run an unmodified program with most of its memory on memory blades
///
/// Its input, output, signals and exit status pass through, as with `env`. If its fate ends it, the cause goes to
/// stderr and the status is 123. If it cannot be started the status is 125, or 126 or 127 where the command is at
/// fault.
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  fatewire run --local 64MiB -- redis-server
  fatewire run --local 1G --fate process --name build -- make -j8")]
pub struct Args {
    /// The most of its private anonymous memory to keep local, over all its processes
    #[arg(long, value_name = "SIZE", value_parser = local_size)]
    local: u64,
    /// Show the program a region or volume as a file, whose reads and writes are touches of this task
    #[arg(long = "map", value_name = "NAME:PATH")]
    maps: Vec<Map>,
    #[command(flatten)]
    task: TaskArgs,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

fn local_size(text: &str) -> Result<u64, String> {
    let too_small = || format!("a program needs at least {}", units::show_size(LOCAL_BYTES_MIN));
    units::size(text).and_then(|bytes| if bytes >= LOCAL_BYTES_MIN { Ok(bytes) } else { Err(too_small()) })
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    let maps = Maps::prepare(&args.maps)?;
    let options =
        Options { private_bytes: Job::PRIVATE_BYTES, ..args.task.options(global, TaskKind::Run, maps.names()) };
    let task = Task::open(&global.dir, &options)?;
    fatewire_sys::tenant::without_signals(|| maps.show(&task))
        .inspect_err(|_| drop(task.close(cli::CANNOT_START.into())))?;
    let job = Job { command: &args.command, local_bytes: args.local };
    let exit = match job.run(&task, &cli::complain)? {
        Ending::Exit(exit) => exit,
        Ending::Fate(cause) => {
            cli::complain(&format!("task {} was ended: {cause}", task.name()));
            return Ok(ENDED_BY_FATE.into());
        }
    };
    match &exit {
        Exit::Code(_) => {}
        Exit::Signal { number, .. } => fatewire_sys::tenant::act_on_signal(*number),
        Exit::NotExecuted(error) => cli::complain(&format!("cannot run {}: {error}", args.command[0].display())),
    }
    Ok(exit.status().into())
}
