//! The fate specification: a TOML file of classes that say how a death is detected, how far it spreads, and what is
//! done about it.
//!
//! [`parse()`] turns a file into a [`Spec`], and [`compile`] turns a spec's classes into the switch's rules.
//!
//! ```
//! let spec = fatewire_spec::parse("[class.cache]\nreplicas = 3\n").unwrap();
//! assert_eq!(spec.classes["cache"].replicas, 3);
//! assert_eq!(spec.classes["mirrored"].replicas, 2);
//! ```

pub mod compile;
mod keys;
mod limits;
mod parse;
mod problem;
mod schema;

pub use fatewire_wire::class::Spec;
pub use keys::{describe, signal_name};
pub use limits::{CLASSES_MAX, NAME_BYTES_MAX, check, check_name};
pub use parse::{builtin, parse, syntax_problem};
pub use problem::{Problem, Problems, nearest};
pub use schema::schema;

/// The version of the language.
pub const LANGUAGE_VERSION: i64 = 1;

/// The text that defines the built-in classes.
pub const BUILTIN: &str = include_str!("builtin.toml");
