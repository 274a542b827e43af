//! The `fatewire` command. This file lists the subcommands and dispatches to them.

mod apply;
mod background;
mod backup;
mod cli;
mod completions;
mod debug;
mod demo;
mod doctor;
#[cfg(test)]
mod examples;
mod export;
mod inject;
mod launch;
mod operate;
mod page;
mod part;
mod porter;
mod run;
mod runc;
mod tasks;
mod text_file;
mod warden;

use clap::Parser;
use fatewire_cluster::{faults, units};
use fatewire_lab::{bench, chaos, judge};
use fatewire_sys::kernel::{self, LINK_CALLS, PAGER_CALLS, PART_CALLS};
use std::process::ExitCode;

/// Declares the subcommands. Each has an `Args`, whose doc comment is its help, and a function
/// `fn(&cli::Global, Args) -> anyhow::Result<T>`, where `T` is `()` or an `ExitCode`.
macro_rules! commands {
    ($($name:ident($args:ty) => $run:path,)*) => {
        #[derive(clap::Subcommand)]
        enum Command {
            $($name($args),)*
        }

        impl Command {
            fn run(self, global: &cli::Global) -> anyhow::Result<ExitCode> {
                match self {
                    $(Self::$name(args) => $run(global, args).map(std::process::Termination::report),)*
                }
            }
        }
    };
}

commands! {
    Demo(demo::Args) => demo::run,
    Up(launch::up::Args) => launch::up::run,
    Down(launch::down::Args) => launch::down::run,
    Start(launch::start::Args) => launch::start::run,
    Restart(launch::restart::Args) => launch::restart::run,
    Export(export::Args) => export::run,
    Run(run::Args) => run::run,
    Apply(apply::Args) => apply::run,
    Logs(tasks::logs::Args) => tasks::logs::run,
    Debug(debug::Args) => debug::run,
    Resize(tasks::resize::Args) => tasks::resize::run,
    Move(tasks::moving::Args) => tasks::moving::run,
    Stop(tasks::stop::Args) => tasks::stop::run,
    Attempt(tasks::attempt::Args) => tasks::attempt::run,
    CheckReady(tasks::readiness::Args) => tasks::readiness::run,
    CheckStart(tasks::readiness::CheckStart) => tasks::readiness::check_start,
    Unprivileged(tasks::unprivileged::Args) => tasks::unprivileged::run,
    Controller(launch::controller::Args) => launch::controller::run,
    Page(page::Args) => page::run,
    Status(operate::status::Args) => operate::status::run,
    Top(operate::top::Args) => operate::top::run,
    Events(operate::events::Args) => operate::events::run,
    Region(operate::region::Args) => operate::region::run,
    Volume(operate::volume::Args) => operate::volume::run,
    Backup(backup::save::Args) => backup::save::run,
    Restore(backup::restore::Args) => backup::restore::run,
    Fate(operate::fate::Args) => operate::fate::run,
    Capacity(operate::capacity::Args) => operate::capacity::run,
    Pool(operate::pool::Args) => operate::pool::run,
    WhatIf(operate::domain::WhatIf) => operate::domain::what_if,
    Why(operate::domain::Why) => operate::domain::why,
    Drain(operate::parts::Drain) => operate::parts::drain,
    Undrain(operate::parts::Undrain) => operate::parts::undrain,
    Remove(operate::parts::Remove) => operate::parts::remove,
    DeclareDead(operate::parts::DeclareDead) => operate::parts::declare_dead,
    Scrub(operate::scrub::Args) => operate::scrub::run,
    Tenant(operate::tenant::Args) => operate::tenant::run,
    Credentials(launch::bundle::Args) => launch::bundle::run,
    Doctor(doctor::Args) => doctor::run,
    Bench(bench::Args) => bench::run,
    Fabric(operate::fabric::Args) => operate::fabric::run,
    Inject(inject::Args) => inject::run,
    FaultAgent(faults::agent::Args) => faults::agent::run,
    Chaos(chaos::Args) => chaos::run,
    Judge(judge::Args) => judge::run,
    Completions(completions::Args) => completions::run,
    Part(part::Args) => part::run,
    Porter(porter::Args) => porter::run,
    Warden(warden::Args) => warden::run,
}

impl Command {
    /// Fails before the command has done anything, if it would need a system call that this host refuses.
    fn check_calls(&self) -> anyhow::Result<()> {
        Ok(kernel::require(match self {
            Self::Doctor(_) | Self::Completions(_) | Self::Judge(_) => &[],
            Self::Up(_) | Self::Start(_) | Self::Restart(_) | Self::Part(_) | Self::Demo(_) => {
                &[LINK_CALLS, PART_CALLS]
            }
            Self::Run(_) => &[LINK_CALLS, PAGER_CALLS],
            _ => &[LINK_CALLS],
        })?)
    }
}

/// An emulated disaggregated rack, in which you choose what dies together.
#[derive(Parser)]
#[command(name = "fatewire", version, after_help = EXAMPLES)]
struct Cli {
    #[command(flatten)]
    global: cli::Global,
    #[command(subcommand)]
    command: Command,
}

const EXAMPLES: &str = "Examples:
  fatewire demo
  fatewire up --detach
  fatewire run --local 64MiB -- redis-server
  fatewire down";

fn main() -> ExitCode {
    if runc::is_called() {
        return runc::main();
    }
    match Cli::try_parse() {
        Ok(cli) => cli
            .command
            .check_calls()
            .and_then(|()| cli.command.run(&cli.global))
            .unwrap_or_else(|error| cli::report(&error)),
        Err(error) => cli::report_usage(&error),
    }
}
