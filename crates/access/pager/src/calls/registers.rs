//! Reads and rewrites the registers of a thread that is in a system call.

use std::ops::Range;

use fatewire_paging::pages;
use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;

use super::outcome::Handled;

/// The `int` that a call finds in a register.
pub fn int(register: u64) -> i32 {
    u32::try_from(register & u64::from(u32::MAX)).map_or(0, u32::cast_signed)
}

/// Every page of an address space.
pub const ALL: Range<u64> = 0..u64::MAX;

pub fn has(bits: u64, flag: i32) -> bool {
    bits & u64::from(flag.cast_unsigned()) != 0
}

pub fn span(address: u64, bytes: u64) -> Range<u64> {
    pages(address..address.saturating_add(bytes))
}

/// Makes the system call that the thread is about to enter fail with `error`.
pub fn refuse(id: Tid, registers: &Registers, error: i32) -> Handled {
    Ok(id.set_registers(&Registers { orig_rax: u64::MAX, rax: i64::from(-error).cast_unsigned(), ..*registers })?)
}

/// What a system call returns, unless that is an error.
pub fn result_of(registers: &Registers) -> Option<u64> {
    (registers.rax.wrapping_neg().wrapping_sub(1) >= 4095).then_some(registers.rax)
}

/// The length of the `syscall` instruction.
pub const CALL_BYTES: u64 = 2;

/// Rewinds the registers of a thread that is stopped in a system call, so that it makes the same call again.
pub fn again(registers: Registers) -> Registers {
    Registers { rip: registers.rip - CALL_BYTES, rax: registers.orig_rax, orig_rax: u64::MAX, ..registers }
}

/// Whether the thread's call was interrupted, and the kernel will restart it on the way through its signal handling.
pub fn is_restarting(registers: &Registers) -> bool {
    (-516..=-512).contains(&registers.rax.cast_signed())
}

pub const CODE_SEGMENT_64_BIT: u64 = 0x33;
