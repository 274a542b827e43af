//! Memory and storage blades. Both run the same replica logic; only the [`Store`] differs.

pub mod store;

pub use store::{Edit, Pages, Store, StoreError};
