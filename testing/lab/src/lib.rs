//! The test tools that ship inside the `fatewire` command: `fatewire chaos` and `fatewire bench`.
//!
//! Both drive real processes, and leave the judgement of what their clients saw to `fatewire-check`.

pub mod bench;
pub mod chaos;
pub mod judge;
