//! Turns the annotations of a container's bundle into `run`'s options.

use crate::cli::{Global, TaskArgs};
use crate::tasks::cap::CapArgs;
use anyhow::{Context, anyhow, ensure};
use clap::Parser;
use fatewire_config::DEFAULT_TENANT;
use std::collections::BTreeMap;
use std::path::Path;

const PREFIX: &str = "fatewire.";
const STOP_SIGNAL: &str = "org.opencontainers.image.stopSignal";
const NAMES: [&str; 9] = ["local", "stall", "fate", "group", "tenant", "rack", "on", "memory-on", "dir"];

#[derive(Debug, Parser)]
#[command(no_binary_name = true, args_override_self = true)]
pub struct Annotations {
    #[command(flatten)]
    pub global: Global,
    #[command(flatten)]
    pub cap: CapArgs,
    #[command(flatten)]
    pub task: TaskArgs,
    #[arg(long, value_delimiter = ',')]
    pub memory_on: Vec<String>,
    #[arg(skip)]
    pub stop_signal: Option<i32>,
}

#[derive(serde::Deserialize)]
struct Configuration {
    annotations: Option<BTreeMap<String, String>>,
}

impl Annotations {
    pub fn read(bundle: &Path, id: &str) -> anyhow::Result<Self> {
        let path = bundle.join("config.json");
        let read = || anyhow::Ok(serde_json::from_slice::<Configuration>(&std::fs::read(&path)?)?);
        let configuration = read().with_context(|| format!("cannot read {}", path.display()))?;
        let mut words = vec!["--local=auto".into(), format!("--name={id}")];
        let annotations = configuration.annotations.unwrap_or_default();
        let own_tenant = Self::try_parse_from(&words)?.global.tenant.unwrap_or_else(|| DEFAULT_TENANT.into());
        for (key, value) in &annotations {
            let Some(name) = key.strip_prefix(PREFIX) else { continue };
            ensure!(NAMES.contains(&name), "there is no annotation {key}; after {PREFIX} comes {}", NAMES.join(", "));
            // The runtime has the operator's rights, and an annotation may come from an image or from any user of the manager.
            ensure!(
                name != "tenant" || *value == own_tenant,
                "the annotation {key} cannot be {value:?}: this runtime acts as {own_tenant}, and only its FATEWIRE_TENANT changes that"
            );
            words.push(format!("--{name}={value}"));
            Self::try_parse_from(&words).map_err(|error| {
                let why = std::error::Error::source(&error).map_or(error.kind().to_string(), ToString::to_string);
                anyhow!("the annotation {key} cannot be {value:?}: {why}")
            })?;
        }
        let stop_signal = annotations.get(STOP_SIGNAL).and_then(|word| super::signal_number(word));
        Ok(Self { stop_signal, ..Self::try_parse_from(&words)? })
    }
}
