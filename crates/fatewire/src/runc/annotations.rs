//! Turns the runtime's environment and the annotations of a container's bundle into `run`'s options.
//!
//! The runtime has the operator's rights, and an annotation may come from an image or from any user of the manager. So by itself
//! one decides only the container's cap and its task's name. The operator sets or permits the rest in the runtime's *wrapper*.

use crate::cli::{Global, TaskArgs};
use crate::tasks::cap::CapArgs;
use anyhow::{Context, anyhow, ensure};
use clap::Parser;
use fatewire_config::{DEFAULT_TENANT, Folder};
use std::collections::BTreeMap;
use std::path::Path;

pub const PREFIX: &str = "fatewire.";
const STOP_SIGNAL: &str = "org.opencontainers.image.stopSignal";
/// The options that any annotation may give.
const FREE: [&str; 3] = ["local", "stall", "name"];
/// The options that the wrapper sets or permits.
const GUARDED: [&str; 7] = ["dir", "rack", "tenant", "fate", "group", "on", "memory-on"];
/// Holds words that permit an annotation: its name for any value, or `NAME=VALUE` for one.
const PERMIT: &str = "FATEWIRE_PERMIT";

#[derive(Debug, Parser)]
#[command(no_binary_name = true, args_override_self = true)]
pub struct Annotations {
    #[command(flatten)]
    pub global: Global,
    #[command(flatten)]
    pub cap: CapArgs,
    #[command(flatten)]
    pub task: TaskArgs,
    #[arg(long, value_delimiter = ',', action = clap::ArgAction::Set)]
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
        let annotations = configuration.annotations.unwrap_or_default();
        let mut words = vec!["--local=auto".into(), format!("--name={id}")];
        let mut add = |source: String, name: &str, value: &str| {
            words.push(format!("--{name}={value}"));
            Self::try_parse_from(&words).map(drop).map_err(|error| {
                let why = std::error::Error::source(&error).map_or(error.kind().to_string(), ToString::to_string);
                anyhow!("{source} cannot be {value:?}: {why}")
            })
        };
        for name in GUARDED {
            setting(&variable(name)).map(|value| add(variable(name), name, &value)).transpose()?;
        }
        for (key, value) in &annotations {
            let Some(name) = key.strip_prefix(PREFIX) else { continue };
            let names = [&FREE[..], &GUARDED].concat();
            ensure!(names.contains(&name), "there is no annotation {key}; after {PREFIX} comes {}", names.join(", "));
            ensure!(
                FREE.contains(&name) || is_permitted(name, value),
                "the annotation {key} cannot be {value:?}: the runtime's wrapper must set {}, or add {name}={value} to {PERMIT}",
                variable(name)
            );
            add(format!("the annotation {key}"), name, value)?;
        }
        let stop_signal = annotations.get(STOP_SIGNAL).and_then(|word| super::signal_number(word));
        Ok(Self { stop_signal, ..Self::try_parse_from(&words)? })
    }
}

/// The variable with which the wrapper sets an option.
fn variable(name: &str) -> String {
    format!("FATEWIRE_{}", name.to_uppercase().replace('-', "_"))
}

fn setting(variable: &str) -> Option<String> {
    std::env::var(variable).ok().filter(|value| !value.is_empty())
}

/// Whether the wrapper permits this annotation, or it only repeats what holds anyway.
fn is_permitted(name: &str, value: &str) -> bool {
    let is_repeated = match (name, setting(&variable(name))) {
        ("dir", _) => Folder::default_dir() == Path::new(value),
        ("tenant", None) => value == DEFAULT_TENANT,
        (_, set) => set.is_some_and(|set| set == value),
    };
    let permits = |word: &str| word == name || word.split_once('=') == Some((name, value));
    is_repeated || setting(PERMIT).is_some_and(|words| words.split_whitespace().any(permits))
}
