//! What every subcommand shares: options, errors and output.

use clap::error::ErrorKind;
use fatewire_client::{Options, TaskKind};
use fatewire_config::{Config, DEFAULT_TENANT, Folder};
use fatewire_wire::RackId;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

/// Options that work with every subcommand.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Global options", about = None, long_about = None)]
pub struct Global {
    /// The cluster's folder, which FATEWIRE_DIR also sets
    #[arg(long, global = true, default_value_os_t = Folder::default_dir())]
    pub dir: PathBuf,
    /// Print only JSON on stdout
    #[arg(long, global = true)]
    pub json: bool,
    /// The tenant to act as
    #[arg(long, global = true, env = "FATEWIRE_TENANT", value_name = "NAME")]
    pub tenant: Option<String>,
    /// The rack to act on [default: this host's first; listings cover all]
    #[arg(long, global = true, value_name = "N", value_parser = |text: &str| text.parse().map(RackId))]
    pub rack: Option<RackId>,
}

impl Global {
    /// Loads the cluster's configuration from its folder.
    pub fn config(&self) -> anyhow::Result<Config> {
        Ok(Config::load(&self.dir)?)
    }

    /// The tenant that new things belong to.
    pub fn tenant(&self) -> &str {
        self.tenant.as_deref().unwrap_or(DEFAULT_TENANT)
    }

    /// Prints a result: `value` with `--json`, and otherwise the lines that `text` makes.
    pub fn print(&self, value: &impl serde::Serialize, text: impl FnOnce() -> String) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string(value)? } else { text() };
        if !text.is_empty() {
            writeln!(std::io::stdout(), "{}", text.trim_end_matches('\n'))?;
        }
        Ok(())
    }
}

/// The `--fate` option, which every command that creates a task, a region or a volume takes.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct FateArgs {
    /// Its fate class [default: the specification's, at first mirrored]
    #[arg(long = "fate", value_name = "CLASS")]
    pub class: Option<String>,
}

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

/// Prints one line on stderr. Control characters are escaped, since the text may quote a user's input.
pub fn complain(text: &str) {
    let escape =
        |letter: char| if letter.is_control() { letter.escape_default().collect() } else { letter.to_string() };
    let line = format!("fatewire: {}\n", text.chars().map(escape).collect::<String>());
    let _ = std::io::stderr().write_all(line.as_bytes());
}

/// Returns the last line of another `fatewire` process's stderr, without its `fatewire: ` prefix.
pub fn complaint(stderr: &[u8]) -> String {
    String::from_utf8_lossy(stderr).lines().last().unwrap_or_default().trim_start_matches("fatewire: ").to_owned()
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
