//! The pager's own seccomp filter, and the checks on filters that the program installs.

pub mod bpf;
pub mod confinement;
pub mod filter;
mod kills;
pub mod stub_calls;
mod supervised;
