//! A host's pool of local memory, from which tasks borrow above their floors.
//!
//! The pool has no leader. Each processor blade has an [`Arbiter`], which writes its own tasks' claims into a [`Ledger`] that
//! the host's blades share. It applies one law to the whole ledger, and carries out the part that concerns its own tasks. So
//! a blade that stops or dies holds up no other. See `journal/decisions/one-pool-for-a-host.md`.
//!
//! Nothing here does I/O. The crate `fatewire-node` supplies the [`Surroundings`].

mod arbiter;
mod law;
mod ledger;
mod queue;

pub use arbiter::{Arbiter, Member, Spare, Surroundings};
pub use ledger::{Ledger, Process};
