//! The table of the keys that a class has. The parser, the limits, the JSON Schema and `fate rules` are all driven by
//! it.

use fatewire_wire::class::{Class, DependsOn, DiesOn, FailsOn, Placement, SecondCopy};
use std::ops::RangeInclusive;
use std::time::Duration;

/// The type and range of a key's values. Every value is represented as a `u64`: nanoseconds, bytes, a count, or the
/// code of a word.
pub(crate) enum Kind {
    Time(RangeInclusive<Duration>),
    Size(RangeInclusive<u64>),
    Count(RangeInclusive<u64>),
    Flag,
    Word(&'static [(&'static str, u64)]),
}

pub(crate) struct Key {
    pub name: &'static str,
    pub about: &'static str,
    pub kind: Kind,
    pub get: fn(&Class) -> u64,
    /// Sets the key in a class. The value must be one that `kind` allows.
    pub set: fn(&mut Class, u64),
}

const fn millis(low: u64, high: u64) -> Kind {
    Kind::Time(Duration::from_millis(low)..=Duration::from_millis(high))
}

pub(crate) fn nanos(time: Duration) -> u64 {
    u64::try_from(time.as_nanos()).unwrap_or(u64::MAX)
}

const SIGNALS: &[(&str, u64)] = &[
    ("SIGKILL", 9),
    ("SIGTERM", 15),
    ("SIGINT", 2),
    ("SIGHUP", 1),
    ("SIGQUIT", 3),
    ("SIGABRT", 6),
    ("SIGBUS", 7),
    ("SIGUSR1", 10),
    ("SIGUSR2", 12),
];

/// The keys that set the timeouts for detecting a death. `[floor]` takes these too.
pub(crate) const DETECT_KEYS: &[Key] = KEYS.split_at(3).0;

pub(crate) const KEYS: &[Key] = &[
    Key {
        name: "heartbeat",
        about: "The time between a part's heartbeats.",
        kind: millis(1, 10_000),
        get: |class| nanos(class.detect.heartbeat),
        set: |class, value| class.detect.heartbeat = Duration::from_nanos(value),
    },
    Key {
        name: "silence",
        about: "The silence that counts as death. At least three heartbeats.",
        kind: millis(20, 600_000),
        get: |class| nanos(class.detect.silence),
        set: |class, value| class.detect.silence = Duration::from_nanos(value),
    },
    Key {
        name: "last_copy_grace",
        about: "The silence that counts as death when it would cost mirrored memory its last copy.",
        kind: millis(20, 3_600_000),
        get: |class| nanos(class.detect.last_copy_grace),
        set: |class, value| class.detect.last_copy_grace = Duration::from_nanos(value),
    },
    Key {
        name: "depends_on",
        about: "For a task: the regions whose fate it shares.",
        kind: Kind::Word(&[("nothing", 0), ("read", 1), ("touched", 2), ("mapped", 3)]),
        get: |class| class.depends_on as u64,
        set: |class, value| {
            class.depends_on = match value {
                0 => DependsOn::Nothing,
                1 => DependsOn::Read,
                2 => DependsOn::Touched,
                _ => DependsOn::Mapped,
            }
        },
    },
    Key {
        name: "dies_on",
        about: "For a task: whether it fails only when such a region breaks, or when any blade with a copy dies.",
        kind: Kind::Word(&[("last_copy", 0), ("any_copy", 1)]),
        get: |class| class.dies_on as u64,
        set: |class, value| class.dies_on = if value == 0 { DiesOn::LastCopy } else { DiesOn::AnyCopy },
    },
    Key {
        name: "fails_on",
        about: "For a task: whether only a crash is a failure, or also a non-zero status and death by any signal.",
        kind: Kind::Word(&[("crash", 0), ("error", 1)]),
        get: |class| class.mitigation.fails_on as u64,
        set: |class, value| class.mitigation.fails_on = if value == 0 { FailsOn::Crash } else { FailsOn::Error },
    },
    Key {
        name: "taintable",
        about: "For a region: whether it breaks when a task that wrote it fails. A volume cannot have this.",
        kind: Kind::Flag,
        get: |class| class.taintable.into(),
        set: |class, value| class.taintable = value != 0,
    },
    Key {
        name: "replicas",
        about: "For a region: the copies of each page.",
        kind: Kind::Count(1..=3),
        get: |class| class.replicas.into(),
        set: |class, value| class.replicas = value.try_into().expect("within the key's range"),
    },
    Key {
        name: "second_copy",
        about: "For a new region: whether its copies after the first are in DRAM, or on disk-memory blades.",
        kind: Kind::Word(&[("memory", 0), ("disk", 1)]),
        get: |class| class.second_copy as u64,
        set: |class, value| class.second_copy = if value == 0 { SecondCopy::Memory } else { SecondCopy::Disk },
    },
    Key {
        name: "compress",
        about: "For a region: whether its pages are compressed between hosts, which shows their lengths on the wire.",
        kind: Kind::Flag,
        get: |class| class.compress.into(),
        set: |class, value| class.compress = value != 0,
    },
    Key {
        name: "placement",
        about: "For a region: on as few blades as will hold it, over the whole rack, or packed and never moved for load.",
        kind: Kind::Word(&[("packed", 0), ("spread", 1), ("fixed", 2)]),
        get: |class| class.placement as u64,
        set: |class, value| {
            class.placement = match value {
                0 => Placement::Packed,
                1 => Placement::Spread,
                _ => Placement::Fixed,
            }
        },
    },
    Key {
        name: "rebuild_rate",
        about: "For a region: the bytes copied in a second while one of its mirror groups is rebuilt.",
        kind: Kind::Size(1 << 20..=1 << 40),
        get: |class| class.rebuild_rate,
        set: |class, value| class.rebuild_rate = value,
    },
    Key {
        name: "signal",
        about: "For a `run` task: the signal that it gets when it fails.",
        kind: Kind::Word(SIGNALS),
        get: |class| class.mitigation.signal.try_into().unwrap_or(0),
        set: |class, value| class.mitigation.signal = value.try_into().expect("one of the key's words"),
    },
    Key {
        name: "grace",
        about: "For a `run` task: the time from any other signal to SIGKILL.",
        kind: millis(0, 10_000),
        get: |class| nanos(class.mitigation.grace),
        set: |class, value| class.mitigation.grace = Duration::from_nanos(value),
    },
    Key {
        name: "stop_timeout",
        about: "For a task: the time that it has to end at `stop`, `down` or `restart`, before it is killed.",
        kind: Kind::Time(Duration::ZERO..=fatewire_wire::stop::TIMEOUT_MAX),
        get: |class| nanos(class.mitigation.stop_timeout),
        set: |class, value| class.mitigation.stop_timeout = Duration::from_nanos(value),
    },
    Key {
        name: "restart",
        about: "For a detached task: whether it starts again, on another processor, after it fails.",
        kind: Kind::Flag,
        get: |class| class.mitigation.restart.into(),
        set: |class, value| class.mitigation.restart = value != 0,
    },
    Key {
        name: "movable",
        about: "For a detached task that restarts: whether `move` and `drain` can move it with its memory.",
        kind: Kind::Flag,
        get: |class| class.mitigation.movable.into(),
        set: |class, value| class.mitigation.movable = value != 0,
    },
];

impl Kind {
    pub fn allows(&self, value: u64) -> bool {
        match self {
            Self::Time(range) => range.contains(&Duration::from_nanos(value)),
            Self::Size(range) | Self::Count(range) => range.contains(&value),
            Self::Flag => value <= 1,
            Self::Word(words) => words.iter().any(|(_, code)| *code == value),
        }
    }

    /// Formats a value as a user would write it, without quotes.
    pub fn show(&self, value: u64) -> String {
        match self {
            Self::Time(_) => humantime::format_duration(Duration::from_nanos(value)).to_string(),
            Self::Size(_) => bytesize::ByteSize(value).to_string().replace(".0 ", "").replace(' ', ""),
            Self::Flag => (value != 0).to_string(),
            Self::Word(words) => match words.iter().find(|(_, code)| *code == value) {
                Some((word, _)) => (*word).to_owned(),
                None => value.to_string(),
            },
            Self::Count(_) => value.to_string(),
        }
    }

    /// Describes the allowed values, as the end of the sentence "it takes ...".
    pub fn expected(&self) -> String {
        let between = |what, low, high| format!("{what} from \"{}\" to \"{}\"", self.show(low), self.show(high));
        match self {
            Self::Time(range) => between("a time", nanos(*range.start()), nanos(*range.end())),
            Self::Size(range) => between("a size", *range.start(), *range.end()),
            Self::Count(range) => format!("a number from {} to {}, without quotes", range.start(), range.end()),
            Self::Flag => "true or false, without quotes".to_owned(),
            Self::Word(words) => {
                let quoted: Vec<_> = words.iter().map(|(word, _)| format!("\"{word}\"")).collect();
                format!("one of {}", quoted.join(", "))
            }
        }
    }
}

/// Every key of a class, with its value.
pub fn describe(class: &Class) -> Vec<(&'static str, String)> {
    KEYS.iter().map(|key| (key.name, key.kind.show((key.get)(class)))).collect()
}

/// The name of a signal that a class may ask for.
pub fn signal_name(signal: i32) -> String {
    Kind::Word(SIGNALS).show(signal.try_into().unwrap_or(0))
}
