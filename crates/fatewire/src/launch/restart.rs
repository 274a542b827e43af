//! `fatewire restart`.

use crate::cli::Global;

/// Stop parts and start them afresh, one at a time
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: &Global, _: Args) -> anyhow::Result<()> {
    anyhow::bail!("not built yet")
}
