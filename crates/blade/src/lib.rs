//! Memory and storage blades. Both run the same replica logic; only the [`Store`] differs.

pub mod store;

pub use store::{Content, Edit, Pages, Store, StoreError};
