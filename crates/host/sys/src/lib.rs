//! Kernel interfaces behind safe types. This is the one host-side crate that may use `unsafe`.
#![allow(unsafe_code)]

pub mod account;
pub mod boost;
pub mod control_page;
pub mod folder;
pub mod inherit;
pub mod kernel;
pub mod liveness_link;
pub mod mount;
pub mod packet;
pub mod priority;
pub mod scheduling;
pub mod shared;
pub mod stall_probe;
pub mod tcp;
pub mod untrusted;
pub mod workers;

pub mod anchor;
pub mod courtesy;
pub mod frames;
pub mod heap;
pub mod hold;
pub mod maps;
pub mod page_map;
pub mod pins;
pub mod ptrace;
mod raw;
pub mod ring;
pub mod segment;
pub mod shmem;
pub mod stretch;
pub mod tenant;
pub mod uffd;
