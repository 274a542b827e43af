//! A tenant's file: its volumes, and its services in the order in which they start.

use crate::tasks::cap::{self, CapArgs};
use crate::tasks::limits::{self, LimitArgs};
use crate::units;
use fatewire_spec::Problem;
use fatewire_wire::cap::{Cap, Share};
use fatewire_wire::service::{Declared, Launch, Membership, Mount, Program, Workload};
use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use toml::Spanned;
use toml::de::DeTable;

/// The `PATH` of a service whose file gives none.
const PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
const READY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TenantFile {
    pub tenant: Spanned<String>,
    #[serde(default)]
    pub volume: BTreeMap<Spanned<String>, Volume>,
    #[serde(default)]
    service: BTreeMap<Spanned<String>, Service>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Volume {
    #[serde(deserialize_with = "size")]
    pub size: u64,
    pub fate: Option<Spanned<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    pub command: Spanned<Vec<String>>,
    #[serde(deserialize_with = "local")]
    local: Cap,
    #[serde(default, deserialize_with = "stall")]
    stall: Option<Share>,
    #[serde(default, deserialize_with = "memory")]
    memory: Option<u64>,
    #[serde(default, deserialize_with = "memory")]
    memory_max: Option<u64>,
    #[serde(default, deserialize_with = "weight")]
    cpu_weight: Option<u16>,
    #[serde(default, deserialize_with = "user")]
    pub user: Option<String>,
    pub fate: Option<Spanned<String>>,
    pub group: Option<Spanned<String>>,
    #[serde(default)]
    folder: PathBuf,
    #[serde(default)]
    environment: BTreeMap<String, String>,
    #[serde(default)]
    pub volumes: BTreeMap<Spanned<String>, PathBuf>,
    port: Option<u16>,
    #[serde(default)]
    pub ready: Option<Spanned<Vec<String>>>,
    #[serde(default, deserialize_with = "time")]
    ready_timeout: Option<Duration>,
    #[serde(default, deserialize_with = "time")]
    pub ready_every: Option<Duration>,
    #[serde(default, deserialize_with = "time")]
    min_uptime: Option<Duration>,
    pub before_stop: Option<Spanned<Vec<String>>>,
    #[serde(default)]
    pub apart: Vec<Spanned<String>>,
}

/// Declares functions that read a value as the command line would.
macro_rules! from_text {
    ($($name:ident: $kind:ty = $parse:path;)*) => {$(
        fn $name<'de, D: Deserializer<'de>>(input: D) -> Result<$kind, D::Error> {
            $parse(&String::deserialize(input)?).map(Into::into).map_err(serde::de::Error::custom)
        }
    )*};
}

from_text! {
    size: u64 = units::size;
    local: Cap = cap::local;
    stall: Option<Share> = cap::stall;
    memory: Option<u64> = cap::program_size;
    time: Option<Duration> = units::time;
    user: Option<String> = limits::user;
}

fn weight<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u16>, D::Error> {
    limits::weight(i64::deserialize(input)?).map(Some).map_err(serde::de::Error::custom)
}

pub fn problem<T>(place: &Spanned<T>, what: impl Into<String>, fix: impl Into<String>) -> Problem {
    Problem { span: place.span(), what: what.into(), fix: fix.into() }
}

impl TenantFile {
    pub fn parse(text: &str) -> Result<Self, Problem> {
        DeTable::parse(text).map_err(|error| fatewire_spec::syntax_problem(text, &error, "[service.NAME]"))?;
        toml::from_str(text).map_err(|error| Problem {
            span: error.span().unwrap_or_default(),
            what: error.message().into(),
            fix: "the manual's page on a tenant's file lists the keys".into(),
        })
    }

    /// The services from which one is kept apart, whichever names the other. The rack must know of them before they have started.
    pub fn rivals(&self, name: &str) -> Vec<String> {
        let names = |one: &str, other: &str| {
            self.service.get(one).is_some_and(|it| it.apart.iter().any(|it| it.get_ref() == other))
        };
        let all = self.service.keys().map(|it| it.get_ref().clone());
        all.filter(|other| names(name, other) || names(other, name)).collect()
    }

    pub fn services(&self) -> Vec<(&Spanned<String>, &Service)> {
        let mut all = Vec::from_iter(&self.service);
        all.sort_by_key(|(name, _)| name.span().start);
        all
    }
}

impl Service {
    pub fn cap(&self) -> anyhow::Result<Cap> {
        CapArgs { local: self.local, stall: self.stall }.cap()
    }

    fn limits(&self) -> LimitArgs {
        LimitArgs { memory_max: self.memory_max, cpu_weight: self.cpu_weight, user: self.user.clone() }
    }

    /// Its working folder, if the file is in `home`.
    fn folder(&self, home: &Path) -> PathBuf {
        home.join(&self.folder).components().collect()
    }

    fn environment(&self) -> BTreeMap<String, String> {
        [("PATH".into(), PATH.into())].into_iter().chain(self.environment.clone()).collect()
    }

    /// What the rack stores. The fingerprint covers the environment, which may hold secrets, so it is keyed with `secret`.
    pub fn launch(&self, home: &Path, place: u32, apart: Vec<String>, secret: &str) -> anyhow::Result<Launch> {
        let folder = self.folder(home);
        let mount = |(volume, path): (&Spanned<String>, _)| Mount {
            volume: volume.get_ref().clone(),
            path: folder.join(path).into(),
        };
        let text = |value: &Option<Spanned<String>>| value.clone().map(Spanned::into_inner);
        let membership = Membership { class: text(&self.fate), group: text(&self.group) };
        let command = self.command.get_ref();
        let volumes: Vec<_> = self.volumes.iter().map(mount).collect();
        let words = |value: &Option<Spanned<Vec<String>>>| value.clone().map(Spanned::into_inner).unwrap_or_default();
        let (ready, before_stop) = (words(&self.ready), words(&self.before_stop));
        let beyond_terms =
            (command, &membership, &folder, &self.environment, &volumes, self.memory, self.port, &ready, &before_stop);
        let LimitArgs { memory_max, cpu_weight, user } = self.limits();
        let beyond_terms = (beyond_terms, memory_max, cpu_weight, user);
        let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, secret.as_bytes());
        let declared = Declared {
            fingerprint: ring::hmac::sign(&key, &serde_json::to_vec(&beyond_terms)?).as_ref().into(),
            place,
            port: self.port,
            ready,
            ready_timeout: self.ready_timeout.unwrap_or(READY_TIMEOUT),
            ready_every: self.ready_every,
            min_uptime: self.min_uptime,
            apart,
            before_stop,
        };
        let program = Program {
            command: command.iter().map(Into::into).collect(),
            volumes,
            shown_memory: self.memory,
            declared: Some(declared.into()),
            ..self.limits().program(self.cap()?)?
        };
        let environment = self.environment().into_iter().map(|(name, value)| (name.into(), value.into())).collect();
        Ok(Launch {
            workload: Workload::Run(membership, program),
            environment,
            folder: folder.into(),
            umask: 0o022,
            ..Launch::default()
        })
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn apart_binds_the_service_that_is_named() {
        let service = |name, more| format!("[service.{name}]\ncommand = ['true']\nlocal = '16MiB'\n{more}\n");
        let text = ["tenant = 'web'\n".into(), service("a", ""), service("b", "apart = ['a']"), service("c", "")];
        let file = super::TenantFile::parse(&text.concat()).unwrap();
        assert_eq!(["a", "b", "c"].map(|name| file.rivals(name).concat()), ["b", "a", ""]);
    }
}
