//! What every subcommand shares: options, errors and output.

use clap::error::ErrorKind;
use fatewire_client::{Options, TaskKind};
pub use fatewire_cluster::cli::{FateArgs, Global, complain, complaint};
use fatewire_wire::service::Membership;
use std::process::ExitCode;

/// The options that every command that creates a task takes.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct TaskArgs {
    #[command(flatten)]
    pub fate: FateArgs,
    /// The task's name [default: made up]
    #[arg(long = "name", id = "task_name", value_name = "TASK")]
    pub name: Option<String>,
    /// The processor blade to run on
    #[arg(long, value_name = "PROCESSOR")]
    pub on: Option<String>,
    /// A declared group, whose tasks fail together
    #[arg(long, value_name = "NAME")]
    pub group: Option<String>,
}

impl TaskArgs {
    /// The options that a service keeps for each of its attempts.
    pub fn membership(&self) -> Membership {
        Membership { class: self.fate.class.clone(), group: self.group.clone() }
    }

    /// Converts these flags into the client library's options for opening a task.
    pub fn options(&self, global: &Global, kind: TaskKind, maps: Vec<String>) -> Options {
        let Self { fate: FateArgs { class }, name, on, group } = self.clone();
        Options {
            name,
            tenant: global.tenant.clone(),
            class,
            group,
            on,
            rack: global.rack,
            kind,
            maps,
            ..Options::default()
        }
    }
}

/// The status of a command line that does not parse.
const USAGE: u8 = 2;

/// The status of a `run` whose program could not be started, as with `env`.
pub const CANNOT_START: u8 = 125;

/// Prints an error and its causes as one line.
pub fn report(error: &anyhow::Error) -> ExitCode {
    // A broken pipe means that a reader such as `head` has closed stdout, which is not a failure of this command.
    if error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe)
        && error.chain().count() == 1
    {
        return ExitCode::SUCCESS;
    }
    complain(&format!("{error:#}"));
    failure(1)
}

/// Handles an error from clap. Help and version text is printed unchanged, and a usage error is condensed to one line.
pub fn report_usage(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    if error.kind() == ErrorKind::MissingSubcommand && std::env::args_os().len() == 1 {
        eprint!("{}", <crate::Cli as clap::CommandFactory>::command().render_help());
        return USAGE.into();
    }
    let text = error.to_string();
    let paragraphs = text.split("\n\n").filter(|text| !text.starts_with("Usage:") && !text.starts_with("For more"));
    let paragraphs: Vec<_> = paragraphs.map(|text| text.split_whitespace().collect::<Vec<_>>().join(" ")).collect();
    complain(&format!("{}; see --help", paragraphs.join("; ").trim_start_matches("error: ")));
    failure(USAGE)
}

/// Returns `status` as the exit code, or [`CANNOT_START`] if the subcommand is `run`. `run` passes on its program's
/// exit status, so its own failures need a code that programs rarely use.
fn failure(status: u8) -> ExitCode {
    let matches = <crate::Cli as clap::CommandFactory>::command().ignore_errors(true).try_get_matches();
    ExitCode::from(if matches.is_ok_and(|found| found.subcommand_name() == Some("run")) {
        CANNOT_START
    } else {
        status
    })
}
