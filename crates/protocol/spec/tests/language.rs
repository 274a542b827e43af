//! Tests the specification language through the texts that users write and the errors that they get.
#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "these tests read the shipped examples")]

use fatewire_spec::{BUILTIN, CLASSES_MAX, builtin, check, compile, describe, parse, schema};
use fatewire_wire::class::{DependsOn, DiesOn, FailsOn};
use fatewire_wire::view::Detect;
use proptest::prelude::*;
use std::path::{Path, PathBuf};
use std::time::Duration;

fn examples() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples")
}

#[test]
fn built_in_classes_are_the_documented_ones() {
    use {DependsOn::*, DiesOn::*};
    let expected = [
        ("complete", Mapped, AnyCopy, 2, false),
        ("independent", Nothing, LastCopy, 2, false),
        ("mirrored", Touched, LastCopy, 2, false),
        ("process", Touched, AnyCopy, 2, false),
        ("tainted", Touched, AnyCopy, 2, true),
        ("unmirrored", Touched, LastCopy, 1, false),
    ];
    let spec = builtin();
    let found = spec.classes.iter().map(|(name, it)| (&**name, it.depends_on, it.dies_on, it.replicas, it.taintable));
    assert_eq!(found.collect::<Vec<_>>(), expected);
    assert_eq!(spec.default, "mirrored");
    let strict = spec.classes.iter().filter(|(_, class)| class.mitigation.fails_on == FailsOn::Error);
    assert_eq!(strict.map(|(name, _)| name).collect::<Vec<_>>(), ["tainted"]);
    for class in spec.classes.values() {
        assert_eq!((class.detect, class.mitigation.signal, class.mitigation.restart), (Detect::default(), 9, false));
    }
    assert_eq!(check(&spec), Ok(()));
    assert_eq!(parse(BUILTIN), Ok(spec.clone()));
    assert_eq!(parse(""), Ok(spec));
}

#[test]
fn a_class_starts_from_the_one_that_it_extends_wherever_that_stands() {
    let text = "default = 'a'\n[class.a]\nextends = 'z'\n[class.z]\nextends = 'tainted'\nreplicas = 3\n\
                [class.tainted]\nsilence = '2s'\n[class.plain]\n";
    let spec = parse(text).unwrap();
    let a = spec.classes["a"];
    assert_eq!((a.replicas, a.taintable, a.detect.silence), (3, true, Duration::from_secs(2)));
    assert_eq!(spec.classes["plain"], spec.classes["mirrored"]);
    assert_eq!(spec.default, "a");
}

#[test]
fn changing_a_built_in_class_changes_no_other_built_in_class() {
    let spec = parse("[class.mirrored]\nreplicas = 3\n[class.mine]\n").unwrap();
    assert_eq!(["mirrored", "mine", "process"].map(|name| spec.classes[name].replicas), [3, 3, 2]);
}

#[test]
fn each_mistake_is_pointed_at_with_its_fix() {
    let cases = [
        ("[class.a]\nreplica = 2", "replica", "did you mean `replicas`?"),
        ("[class.a]\ndies_on = 'any-copy'", "'any-copy'", "did you mean \"any_copy\"?"),
        ("[class.a]\nfails_on = 'errors'", "'errors'", "did you mean \"error\"?"),
        ("[class.a]\nsignal = 'term'", "'term'", "did you mean \"SIGTERM\"?"),
        ("[class.a]\nsignal = 15", "15", "one of \"SIGKILL\""),
        ("[class.a]\nreplicas = 4", "4", "from 1 to 3"),
        ("[class.a]\nreplicas = -1", "-1", "from 1 to 3"),
        ("[class.a]\nreplicas = '2'", "'2'", "without quotes"),
        ("[class.a]\ntaintable = 'yes'", "'yes'", "true or false"),
        ("[class.a]\nsilence = 500", "500", "a time from \"20ms\""),
        ("[class.a]\ngrace = '1h'", "'1h'", "to \"10s\""),
        ("[class.a]\nrebuild_rate = 'fast'", "'fast'", "a size from \"1MiB\""),
        ("[class.a]\nheartbeat = '1s'", "'1s'", "set silence to \"3s\""),
        ("[class.a]\nsilence = '1m'", "'1m'", "set last_copy_grace to \"1m\""),
        ("[class.a]\nextends = 'proces'", "'proces'", "did you mean `process`?"),
        ("[class.a]\nextends = 'b'\n[class.b]\nextends = 'a'", "'a'", "extend another class"),
        ("[class.a]\nextends = 'a'", "'a'", "extend another class"),
        ("[class.a]\ndefault = 'a'", "default", "above the first section"),
        ("[classes.a]", "classes", "did you mean `class`?"),
        ("[class.'a b']", "'a b'", "rename"),
        ("class = 3", "3", "[class.NAME]"),
        ("replicas = 3", "replicas", "under a [class.NAME]"),
        ("default = 'nope'", "'nope'", "use one of: complete"),
        ("version = 2", "2", "version = 1"),
        ("[floor]\nreplicas = 2", "replicas", "heartbeat, silence"),
        ("[class.a]\nsilence = 1s", "1s", "key = \"value\""),
        ("[class.a]\n[class.a]", "a", "each once"),
        ("version =\u{a0}1", "\u{a0}", "plain spaces"),
        ("[class.a]\nsilence = \u{201c}1s\u{201d}", "\u{201c}", "straight quotes"),
        ("\u{feff}version = one # caf\u{e9}", "one", "this is not TOML"),
        ("```toml\nversion = 1\n```", "", "Markdown fence"),
    ];
    for (text, culprit, fix) in cases {
        let problems = parse(text).expect_err(text).0;
        assert_eq!(problems.len(), 1, "{text}: {problems:?}");
        assert_eq!(&text[problems[0].span.clone()], culprit, "{text}");
        assert!(problems[0].fix.contains(fix), "{text}: {problems:?}");
    }
}

#[test]
fn a_version_that_is_no_number_is_told_from_an_unknown_one() {
    let what = |text: &str| parse(text).unwrap_err().0.remove(0).what;
    assert_eq!(what("version = 2"), "unknown version");
    for text in ["version = \"1\"", "version = 1.0"] {
        assert_eq!(what(text), "`version` must be a whole number, without quotes");
    }
}

#[test]
fn all_mistakes_are_shown_at_once_under_their_lines() {
    let text = "[class.b]\nreplicas = 0\n\n[class.a]\ndepend_on = \"read\"\n";
    let expected = "\
error: `replicas` cannot have this value
 --> fate.toml:2:12
  |
2 | replicas = 0
  |            ^
  |
  = help: it takes a number from 1 to 3, without quotes

error: unknown key `depend_on`
 --> fate.toml:5:1
  |
5 | depend_on = \"read\"
  | ^^^^^^^^^
  |
  = help: did you mean `depends_on`?";
    assert_eq!(parse(text).unwrap_err().render("fate.toml", text), expected);
}

#[test]
fn the_class_table_has_a_bound() {
    let classes = |count: usize| (0..count).map(|n| format!("[class.c{n}]\n")).collect::<String>();
    let room = CLASSES_MAX - builtin().classes.len();
    assert_eq!(parse(&classes(room)).unwrap().classes.len(), CLASSES_MAX);
    assert!(parse(&classes(room + 1)).unwrap_err().to_string().contains("too many classes"));
}

#[test]
fn examples_parse_the_same_as_windows_saves_them() {
    for name in ["cache", "build-farm", "analytics"] {
        let text = std::fs::read_to_string(examples().join(format!("{name}.toml"))).unwrap();
        let spec = parse(&text).unwrap();
        assert!(spec.classes.len() > builtin().classes.len());
        assert_eq!(parse(&format!("\u{feff}{}", text.replace('\n', "\r\n"))), Ok(spec));
    }
}

#[test]
fn the_shipped_schema_is_current_and_has_every_key() {
    let shipped = std::fs::read(examples().join("fate.schema.json")).unwrap();
    let shipped: serde_json::Value = serde_json::from_slice(&shipped).unwrap();
    assert_eq!(shipped, schema(), "run `fatewire fate schema > examples/fate.schema.json`");
    for (key, _) in describe(&builtin().classes["mirrored"]) {
        assert!(shipped["properties"]["class"]["additionalProperties"]["properties"][key].is_object(), "{key}");
    }
}

#[test]
fn a_part_is_watched_by_its_strictest_class_within_the_floor() {
    let detect = |times: [u64; 3]| {
        let [heartbeat, silence, last_copy_grace] = times.map(Duration::from_millis);
        Detect { heartbeat, silence, last_copy_grace }
    };
    let classes = [detect([5, 900, 5000]), detect([100, 300, 9000])];
    assert_eq!(compile::detect(classes, detect([10, 200, 1000])), Some(detect([10, 300, 5000])));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(3000) })]

    #[test]
    fn a_damaged_file_is_explained_or_means_something_valid(
        edits in prop::collection::vec((any::<prop::sample::Index>(), 0..12_usize, "[\\[\\]\"'=.#\n\r\té界 a-z0-9]{0,3}"), 1..4),
    ) {
        let mut letters: Vec<char> = BUILTIN.chars().collect();
        for (at, removed, inserted) in edits {
            let at = at.index(letters.len());
            letters.splice(at..letters.len().min(at + removed), inserted.chars());
        }
        let text: String = letters.into_iter().collect();
        match parse(&text) {
            Ok(spec) => prop_assert_eq!(check(&spec), Ok(())),
            Err(problems) => prop_assert!(problems.render("f", &text).contains("help: ")),
        }
    }
}
