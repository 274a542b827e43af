//! `fatewire credentials`.

use crate::cli::Global;
use std::path::Path;

/// Make each host's credentials
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: &Global, _: Args) -> anyhow::Result<()> {
    anyhow::bail!("not built yet")
}

pub fn install(_: &fatewire_config::Config, _: Option<&Path>, _: Option<&Path>) -> anyhow::Result<()> {
    Ok(())
}
