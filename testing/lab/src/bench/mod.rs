//! `fatewire bench`: measurements on the running cluster.

mod fate;
mod pages;
mod starts;

use fatewire_cluster::cli::Global;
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
    Paging(pages::paging::Args),
    Fate(fate::Args),
    Tasks(starts::Args),
    FateMember(fate::member::Args),
}

/// Runs the chosen benchmark.
pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    match args.benchmark {
        Benchmark::Pages(args) => pages::run(global, args),
        Benchmark::Paging(args) => pages::paging::run(global, &args),
        Benchmark::Fate(args) => fate::run(global, args),
        Benchmark::Tasks(args) => starts::run(global, args).map(|()| ExitCode::SUCCESS),
        Benchmark::FateMember(args) => fate::member::run(global, args).map(|()| ExitCode::SUCCESS),
    }
}
