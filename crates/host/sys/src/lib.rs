//! Kernel interfaces behind safe types. This is the one host-side crate that may use `unsafe`.
#![allow(unsafe_code)]

pub mod account;
pub mod child;
pub mod companion;
pub mod control_page;
pub mod cooperative;
pub mod fanotify;
pub mod folder;
pub mod frames;
pub mod heap;
pub mod inherit;
pub mod keep_alive;
pub mod kernel;
mod lease_keeper;
pub mod liveness_link;
pub mod loop_device;
pub mod mapped_buffer;
pub mod maps;
pub mod mount;
pub mod packet;
pub mod page_map;
pub mod pins;
pub mod priority;
pub mod ptrace;
mod raw;
pub mod ring;
pub mod scheduling;
pub mod segment;
pub mod shared;
pub mod shmem;
pub mod spin_wait;
pub mod stall_probe;
pub mod tcp;
pub mod uffd;
pub mod untrusted;
pub mod watchdog;
pub mod workers;
