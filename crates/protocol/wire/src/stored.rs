//! Reading commands and rows that were stored in an earlier format of the controller's state.
//!
//! Postcard stores a struct as its fields in order, without names, so a reader must know which fields to expect. A field
//! that is new in format 5 or 6 says so with one of these functions:
//!
//! ```
//! #[derive(serde::Deserialize)]
//! struct Row {
//!     first: u8,
//!     #[serde(deserialize_with = "fatewire_wire::stored::since_5")]
//!     added: Option<u8>,
//!     last: u8,
//! }
//!
//! let row: Row = fatewire_wire::stored::read_old(|| postcard::from_bytes(&[1, 2])).unwrap();
//! assert_eq!((row.first, row.added, row.last), (1, None, 2));
//! let row: Row = postcard::from_bytes(&[1, 1, 7, 2]).unwrap();
//! assert_eq!((row.first, row.added, row.last), (1, Some(7), 2));
//! ```
//!
//! A variant is stored as its position, so a stored enum may gain variants only at its end.

use serde::{Deserialize, Deserializer};
use std::cell::Cell;

thread_local! {
    /// Serde passes no context to a derived reader, so the format being read is kept here.
    static FORMAT: Cell<u8> = const { Cell::new(u8::MAX) };
}

/// Runs `read`, which decodes data that was stored before format 5.
pub fn read_old<T>(read: impl FnOnce() -> T) -> T {
    read_format(4, read)
}

/// Runs `read`, which decodes data that was stored in `format`.
pub fn read_format<T>(format: u8, read: impl FnOnce() -> T) -> T {
    let before = FORMAT.replace(format);
    let value = read();
    FORMAT.set(before);
    value
}

/// Reads a field of a snapshot that is new in format 6. Older data lacks it, and gets the type's default.
pub fn since_6<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    if FORMAT.get() < 6 { Ok(T::default()) } else { T::deserialize(from) }
}

/// Reads a field that is new in format 5. Older data lacks it, and gets the type's default.
pub fn since_5<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    changed_in_5(from, |()| T::default())
}

/// Reads a field that had the type `Old` before format 5. For a new field with a default of its own, `Old` is `()`.
pub fn changed_in_5<'de, Old: Deserialize<'de>, T: Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
    convert: impl FnOnce(Old) -> T,
) -> Result<T, D::Error> {
    if FORMAT.get() < 5 { Old::deserialize(from).map(convert) } else { T::deserialize(from) }
}
