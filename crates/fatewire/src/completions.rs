//! `fatewire completions`.

use crate::cli::Global;
use clap::CommandFactory;
use std::io::Write;

/// Print a shell's completion script
#[derive(clap::Args)]
#[command(after_help = "Examples:
  fatewire completions bash > ~/.local/share/bash-completion/completions/fatewire
  fatewire completions fish > ~/.config/fish/completions/fatewire.fish")]
pub struct Args {
    /// The shell
    shell: clap_complete::Shell,
}

pub fn run(_: &Global, args: Args) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "fatewire", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
