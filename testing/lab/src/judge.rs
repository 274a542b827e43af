//! `fatewire judge`, through which the audit's scripts use the checkers of `fatewire-check`.

use anyhow::Context;
use fatewire_check::query::Query;
use fatewire_cluster::cli::Global;
use std::io::Write;

/// Read a recorded history and a question about it as JSON from stdin, and print the checkers' answer
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {}

/// Answers one [`Query`]. It needs no cluster.
pub fn run(_: &Global, _: Args) -> anyhow::Result<()> {
    let text = std::io::read_to_string(std::io::stdin())?;
    let query: Query = serde_json::from_str(&text).context("stdin does not hold a query for the checkers")?;
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string(&query.answer())?)?)
}
