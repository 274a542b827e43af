//! The language as a JSON Schema, for editors.

use crate::LANGUAGE_VERSION;
use crate::keys::{DETECT_KEYS, KEYS, Key, Kind};
use serde_json::{Map, Value, json};

fn properties(keys: &[Key]) -> Map<String, Value> {
    let property = |key: &Key| {
        let mut property = match &key.kind {
            Kind::Time(_) | Kind::Size(_) => json!({"type": "string", "pattern": "^[0-9]"}),
            Kind::Count(range) => json!({"type": "integer", "minimum": range.start(), "maximum": range.end()}),
            Kind::Flag => json!({"type": "boolean"}),
            Kind::Word(words) => json!({"enum": words.iter().map(|(word, _)| word).collect::<Vec<_>>()}),
        };
        property["description"] = format!("{} It takes {}.", key.about, key.kind.expected()).into();
        (key.name.to_owned(), property)
    };
    keys.iter().map(property).collect()
}

/// The JSON Schema of a specification. It cannot express the rules that relate two keys, which only [`crate::parse()`]
/// checks.
pub fn schema() -> Value {
    let mut class = properties(KEYS);
    let about = "The class whose settings this one starts from. By default `mirrored`, or the built-in of its name.";
    class.insert("extends".to_owned(), json!({"type": "string", "description": about}));
    json!({
        "$schema": "https://json-schema.org/draft/2020-12/schema",
        "title": "Fatewire fate specification",
        "type": "object",
        "additionalProperties": false,
        "properties": {
            "version": {"const": LANGUAGE_VERSION, "description": "The version of the language."},
            "default": {"type": "string", "description": "The class of tasks and regions that name none."},
            "floor": {
                "type": "object",
                "description": "No part is watched more strictly than this, whatever its classes ask.",
                "additionalProperties": false,
                "properties": properties(DETECT_KEYS),
            },
            "class": {
                "type": "object",
                "description": "The classes, by name.",
                "additionalProperties": {"type": "object", "additionalProperties": false, "properties": class},
            },
        },
    })
}
