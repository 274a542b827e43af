//! Parses TOML into a [`Spec`]. Parsing continues after a mistake, so that one run reports all the mistakes.

use crate::keys::{DETECT_KEYS, KEYS, Key, Kind, nanos};
use crate::limits::{Conflict, conflict};
use crate::{BUILTIN, CLASSES_MAX, LANGUAGE_VERSION, Problem, Problems, check_name, nearest};
use fatewire_wire::class::{Class, DependsOn, DiesOn, FailsOn, Placement, SecondCopy, Spec};
use fatewire_wire::command::Mitigation;
use fatewire_wire::view::Detect;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

/// The most mistakes that are reported at once.
const PROBLEMS_MAX: usize = 20;

/// The class that others extend unless they say otherwise.
const BASE: &str = "mirrored";

const TOP_KEYS: [&str; 4] = ["version", "default", "floor", "class"];

type Value<'t> = Spanned<DeValue<'t>>;

/// The specification of a rack that has been given none.
pub fn builtin() -> Spec {
    // These are placeholders. The built-in text sets every key of the base class, which overwrites them all.
    let blank = Class {
        detect: Detect::default(),
        depends_on: DependsOn::Nothing,
        dies_on: DiesOn::AnyCopy,
        taintable: true,
        replicas: 0,
        second_copy: SecondCopy::Disk,
        compress: true,
        placement: Placement::Spread,
        rebuild_rate: 0,
        mitigation: Mitigation {
            signal: 0,
            grace: Duration::ZERO,
            restart: true,
            movable: true,
            fails_on: FailsOn::Crash,
            stop_timeout: fatewire_wire::stop::DEFAULT_TIMEOUT,
        },
    };
    let blank = Spec { default: BASE.to_owned(), floor: blank.detect, classes: [(BASE.to_owned(), blank)].into() };
    parse_over(blank, BUILTIN).expect("the built-in classes are valid")
}

/// Parses a specification. The result holds the built-in classes too, as the text leaves them.
pub fn parse(text: &str) -> Result<Spec, Problems> {
    parse_over(builtin(), text)
}

fn parse_over(base: Spec, text: &str) -> Result<Spec, Problems> {
    let document =
        DeTable::parse(text).map_err(|error| Problems(vec![syntax_problem(text, &error, "[class.NAME]")]))?;
    let mut walk = Walk { spec: base, problems: Vec::new() };
    walk.document(document.get_ref());
    if walk.problems.is_empty() {
        return Ok(walk.spec);
    }
    walk.problems.sort_by_key(|problem| problem.span.start);
    walk.problems.truncate(PROBLEMS_MAX);
    Err(Problems(walk.problems))
}

/// Explains a syntax error. The TOML parser's own message misleads if the text has characters that were pasted from a
/// web page or a word processor. `section` shows how the file's sections begin.
pub fn syntax_problem(text: &str, error: &toml::de::Error, section: &str) -> Problem {
    let span = error.span().unwrap_or_default();
    let start = text.get(..span.start).and_then(|before| before.rfind('\n')).map_or(0, |newline| newline + 1);
    let line = text[start..].split(['\n', '#']).next().unwrap_or_default();
    let is_foreign = |(at, letter): &(usize, char)| !letter.is_ascii() && (start + at, *letter) != (0, '\u{feff}');
    if let Some((at, letter)) = line.char_indices().find(is_foreign) {
        let what = format!("character U+{:04X} cannot stand here", u32::from(letter));
        let fix = "type the line again, with plain spaces and straight quotes".to_owned();
        return Problem { span: start + at..start + at + letter.len_utf8(), what, fix };
    }
    let fix = match line.trim_start().starts_with("```") {
        true => "this line is a Markdown fence: delete it, and the one that matches it".to_owned(),
        false => format!("this is not TOML: write sections as {section}, and settings as key = \"value\", each once"),
    };
    Problem { span, what: error.message().to_owned(), fix }
}

fn suggest<'a>(word: &str, candidates: impl IntoIterator<Item = &'a str>) -> String {
    let candidates: Vec<_> = candidates.into_iter().collect();
    match nearest(word, candidates.iter().copied()) {
        Some(candidate) => format!("did you mean `{candidate}`?"),
        None => format!("use one of: {}", candidates.join(", ")),
    }
}

fn integer(value: &DeValue) -> Option<i64> {
    value.as_integer().and_then(|number| i64::from_str_radix(number.as_str(), number.radix()).ok())
}

fn number(kind: &Kind, value: &DeValue) -> Option<u64> {
    match kind {
        Kind::Time(_) => humantime::parse_duration(value.as_str()?).ok().map(nanos),
        Kind::Size(_) => value.as_str()?.trim_end_matches("/s").parse().ok().map(|bytesize::ByteSize(bytes)| bytes),
        Kind::Count(_) => integer(value)?.try_into().ok(),
        Kind::Flag => value.as_bool().map(u64::from),
        Kind::Word(words) => words.iter().find(|(word, _)| Some(*word) == value.as_str()).map(|(_, code)| *code),
    }
}

struct Walk {
    spec: Spec,
    problems: Vec<Problem>,
}

/// A class that the text defines.
struct Definition<'a, 't> {
    span: Range<usize>,
    table: &'a DeTable<'t>,
}

impl Walk {
    fn problem(&mut self, span: Range<usize>, what: impl Into<String>, fix: impl Into<String>) {
        self.problems.push(Problem { span, what: what.into(), fix: fix.into() });
    }

    fn section<'a, 't>(&mut self, value: &'a Value<'t>, header: &str) -> Option<&'a DeTable<'t>> {
        let table = value.get_ref().as_table();
        if table.is_none() {
            self.problem(value.span(), "expected a section", format!("write [{header}] on a line of its own"));
        }
        table
    }

    fn document(&mut self, document: &DeTable) {
        for (key, _) in document.iter().filter(|(key, _)| !TOP_KEYS.contains(&key.get_ref().as_ref())) {
            let name: &str = key.get_ref();
            let fix = match KEYS.iter().any(|key| key.name == name) {
                true => "it belongs to a class: put it under a [class.NAME] line".to_owned(),
                false => suggest(name, TOP_KEYS),
            };
            self.problem(key.span(), format!("unknown key `{name}` at the top of the file"), fix);
        }
        if let Some(version) = document.get("version").filter(|v| integer(v.get_ref()) != Some(LANGUAGE_VERSION)) {
            let (what, fix) = match integer(version.get_ref()) {
                Some(_) => ("unknown version", "this release reads"),
                None => ("`version` must be a whole number, without quotes", "write"),
            };
            self.problem(version.span(), what, format!("{fix} version = {LANGUAGE_VERSION}"));
        }
        if let Some(table) = document.get("floor").and_then(|floor| self.section(floor, "floor")) {
            let mut floor = Class { detect: self.spec.floor, ..self.spec.classes[BASE] };
            self.settings(&mut floor, table, DETECT_KEYS, None);
            self.spec.floor = floor.detect;
        }
        if let Some(table) = document.get("class").and_then(|classes| self.section(classes, "class.NAME")) {
            self.classes(table);
        }
        let known: Vec<_> = self.spec.classes.keys().cloned().collect();
        if let Some(default) = document.get("default").and_then(|default| self.class_name(default, &known)) {
            self.spec.default = default;
        }
    }

    fn class_name(&mut self, value: &Value, known: &[String]) -> Option<String> {
        let name = value.get_ref().as_str().unwrap_or_default();
        let found = known.iter().find(|class| *class == name).cloned();
        if found.is_none() {
            self.problem(value.span(), "no class has this name", suggest(name, known.iter().map(String::as_str)));
        }
        found
    }

    fn classes(&mut self, table: &DeTable) {
        let mut pending = BTreeMap::new();
        for (name, value) in table {
            if let Err(what) = check_name("class", name.get_ref()) {
                self.problem(name.span(), what, "rename it");
            } else if let Some(table) = self.section(value, "class.NAME") {
                pending.insert(name.get_ref().to_string(), Definition { span: name.span(), table });
            }
        }
        let added = pending.iter().filter(|(name, _)| !self.spec.classes.contains_key(*name));
        if let Some((_, extra)) = added.clone().nth(CLASSES_MAX - self.spec.classes.len()) {
            let what = format!("too many classes: the class table has {CLASSES_MAX} rows, built-in ones included");
            return self.problem(extra.span.clone(), what, "merge or remove some");
        }
        let known: Vec<_> = self.spec.classes.keys().chain(added.map(|(name, _)| name)).cloned().collect();
        while let Some(name) = pending.keys().next().cloned() {
            self.resolve(&name, &mut pending, &known, &mut Vec::new());
        }
    }

    /// Resolves the class `name`, after first resolving the class that it extends. `path` lists the classes that are
    /// waiting for this one, and is used to detect cycles.
    fn resolve(
        &mut self,
        name: &str,
        pending: &mut BTreeMap<String, Definition>,
        known: &[String],
        path: &mut Vec<String>,
    ) {
        let Some(Definition { span, table }) = pending.remove(name) else { return };
        let extends = table.get("extends");
        let implied = if self.spec.classes.contains_key(name) { name } else { BASE };
        let parent = extends.and_then(|value| self.class_name(value, known)).unwrap_or_else(|| implied.to_owned());
        // A built-in class that the text redefines extends its own built-in version, which is not a cycle.
        if path.contains(&parent) || (parent == name && implied != name) {
            let circle = [&path[..], &[name.to_owned(), parent.clone()]].concat().join(" extends ");
            let span = extends.map_or(span, Spanned::span);
            self.problem(span, format!("classes extend each other in a circle: {circle}"), "extend another class");
        }
        path.push(name.to_owned());
        self.resolve(&parent, pending, known, path);
        path.pop();
        let mut class = *self.spec.classes.get(&parent).unwrap_or(&self.spec.classes[BASE]);
        self.settings(&mut class, table, KEYS, Some("extends"));
        self.spec.classes.insert(name.to_owned(), class);
    }

    fn settings(&mut self, class: &mut Class, table: &DeTable, keys: &[Key], also: Option<&str>) {
        let before = self.problems.len();
        for (spanned, value) in table.iter().filter(|(name, _)| Some(name.get_ref().as_ref()) != also) {
            let name: &str = spanned.get_ref();
            match keys.iter().find(|key| key.name == name) {
                Some(key) => self.setting(class, key, value),
                None if TOP_KEYS[..2].contains(&name) => {
                    self.problem(
                        spanned.span(),
                        format!("`{name}` is inside a section"),
                        "move it above the first section",
                    );
                }
                None => {
                    let fix = suggest(name, keys.iter().map(|key| key.name).chain(also));
                    self.problem(spanned.span(), format!("unknown key `{name}`"), fix);
                }
            }
        }
        // Report a conflict only if this table sets one of its keys. An inherited conflict was reported for the parent.
        if self.problems.len() == before
            && let Some(Conflict { keys, what, fix }) = conflict(&class.detect)
            && let Some(value) = keys.iter().find_map(|key| table.get(*key))
        {
            self.problem(value.span(), what, fix);
        }
    }

    fn setting(&mut self, class: &mut Class, key: &Key, value: &Value) {
        if matches!(key.kind, Kind::Size(_)) && value.get_ref().as_str().is_some_and(|it| it.ends_with("b/s")) {
            return self.problem(value.span(), "`b/s` could mean bits or bytes", "give it in bytes, as in \"10MB/s\"");
        }
        if let Some(number) = number(&key.kind, value.get_ref()).filter(|number| key.kind.allows(*number)) {
            return (key.set)(class, number);
        }
        let meant = match (&key.kind, value.get_ref().as_str()) {
            (Kind::Word(words), Some(text)) => nearest(text, words.iter().map(|(word, _)| *word)),
            _ => None,
        };
        let fix = match meant {
            Some(word) => format!("did you mean \"{word}\"?"),
            None => format!("it takes {}", key.kind.expected()),
        };
        self.problem(value.span(), format!("`{}` cannot have this value", key.name), fix);
    }
}
