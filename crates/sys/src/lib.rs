//! Kernel interfaces behind safe types. This is the one host-side crate that may use `unsafe`.
#![allow(unsafe_code)]

pub mod account;
pub mod inherit;
pub mod lifeline;
pub mod mount;
pub mod packet;
pub mod priority;
pub mod shared;

pub mod anchor;
pub mod frames;
pub mod heap;
pub mod ptrace;
mod raw;
pub mod stretch;
pub mod tenant;
pub mod uffd;

/// An experiment's setting, from the words of the file that `KNOBS` names.
pub fn knob(index: usize) -> u64 {
    static WORDS: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
        use rustix::mm::{MapFlags, ProtFlags, mmap};
        static USUAL: [u64; 10] = [30, 5, 16, 2, 0, 8, 40, 50_000, 1, 0];
        let Ok(path) = std::env::var("KNOBS") else { return USUAL.as_ptr() as usize };
        let file = std::fs::File::open(path).unwrap();
        unsafe { mmap(std::ptr::null_mut(), 4096, ProtFlags::READ, MapFlags::SHARED, &file, 0) }.unwrap() as usize
    });
    unsafe { (*WORDS as *const u64).add(index).read_volatile() }
}
