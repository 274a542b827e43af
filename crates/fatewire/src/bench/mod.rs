//! `fatewire bench`: measurements on the running cluster.

mod pages;

use crate::cli::Global;
use std::process::ExitCode;

/// Measure the running cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    Pages(pages::Args),
}

/// Runs the chosen benchmark.
pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    match args.benchmark {
        Benchmark::Pages(args) => pages::run(global, args),
    }
}
