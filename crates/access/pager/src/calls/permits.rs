//! Lets the stub make the two calls that containers' filters forbid, `io_uring_setup` and `userfaultfd`.
//!
//! The kernel gets a copy of such a filter that leaves those calls to the tracer if they carry the stub's mark. The tracer
//! lets one run only at the step that needs it. The program's own calls get the filter's verdict.

use fatewire_paging::abi::UNTRACED;
use fatewire_paging::filter::PERMIT_TAG;
use libc::{BPF_ABS, BPF_IMM, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, SECCOMP_RET_TRACE};

use super::bpf::{Instruction, encode};
use super::filter::{ARCHITECTURE, ARCHITECTURE_X86_64, NUMBER, argument};

/// The calls that a copy leaves to the tracer.
pub const CALLS: [i64; 2] = [libc::SYS_io_uring_setup, libc::SYS_userfaultfd];

/// The instructions with which a copy begins.
pub fn preface() -> [Instruction; 9] {
    let [first, second] = CALLS.map(|number| u32::try_from(number).expect("call numbers are small"));
    [
        encode(BPF_LD | BPF_ABS, ARCHITECTURE, 0, 0),
        encode(BPF_JMP | BPF_JEQ, ARCHITECTURE_X86_64, 0, 6),
        encode(BPF_LD | BPF_ABS, NUMBER, 0, 0),
        encode(BPF_JMP | BPF_JEQ, first, 1, 0),
        encode(BPF_JMP | BPF_JEQ, second, 0, 3),
        encode(BPF_LD | BPF_ABS, argument(5), 0, 0),
        encode(BPF_JMP | BPF_JEQ, UNTRACED, 0, 1),
        encode(BPF_RET, SECCOMP_RET_TRACE | PERMIT_TAG, 0, 0),
        // A filter starts with zero in its accumulator.
        encode(BPF_LD | BPF_IMM, 0, 0, 0),
    ]
}
