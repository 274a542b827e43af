//! `features`, which is runc's answer with what this runtime changes.

use super::annotations::PREFIX;
use super::line::Line;
use anyhow::Context;
use serde_json::{Map, Value};
use std::io::Write;
use std::process::{ExitCode, Stdio};

#[derive(serde::Deserialize, serde::Serialize)]
#[serde(rename_all = "camelCase")]
struct Features {
    #[serde(flatten)]
    others: Map<String, Value>,
    #[serde(default)]
    annotations: Map<String, Value>,
    #[serde(default)]
    potentially_unsafe_config_annotations: Vec<String>,
}

pub fn print(line: &Line) -> anyhow::Result<ExitCode> {
    let said = line.runc().arg("features").stderr(Stdio::inherit()).output().context("cannot run runc")?;
    if !said.status.success() {
        return Ok(ExitCode::FAILURE);
    }
    let mut features: Features = serde_json::from_slice(&said.stdout).context("cannot read runc's features")?;
    features.annotations.insert("org.opencontainers.runc.checkpoint.enabled".into(), "false".into());
    features.potentially_unsafe_config_annotations.push(PREFIX.into());
    writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(&features)?)?;
    Ok(ExitCode::SUCCESS)
}
