//! Follows the seccomp filters that the program installs, and polices the stub under them.

pub mod confinement;
pub mod escort;
mod kills;
mod permits;
