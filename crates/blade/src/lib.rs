//! Memory and storage blades. Both run the same replica logic; only the [`Store`] differs.
//!
//! A blade decides nothing. It applies each group's writes in the order that the switch gave them, remembers enough
//! for a new switch to take over, and stops listening to a switch once a later one has spoken.
//!
//! A process is one [`Keeper`] on the control lane and one [`Server`] for each pipeline, around one [`Blade`].

mod blade;
mod keeper;
mod memory;
mod replica;
mod server;
pub mod store;

pub use store::{Content, Edit, Pages, Store, StoreError};
pub use blade::Blade;
pub use keeper::Keeper;
pub use memory::MemoryStore;
pub use server::Server;
pub use store::{Edit, Pages, Store, StoreError};
