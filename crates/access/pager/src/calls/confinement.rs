//! Works out what the program's own seccomp filters allow the stub to do, since they apply to the stub too.
//!
//! A filter may kill the process for a forbidden call, so the stub cannot just try one. The tracer reads each filter as
//! it is installed, and evaluates it on every call that the stub might make.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use fatewire_paging::abi::{PAGE, UNTRACED};
use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;
use zerocopy::IntoBytes;

use super::filter::{ARCHITECTURE_X86_64, Width};
use super::obstacle::Obstacle;
use super::registers::int;
use super::stub_calls::{self, Call};
use super::supervised::hidden_call;
use super::{bpf, kills, permits};

/// A thread's own filters, and what they keep the stub from doing.
#[derive(Clone, Default)]
pub struct Confinement {
    filters: Vec<Arc<[bpf::Instruction]>>,
    is_unknown: bool,
    /// Whether the stub may make calls that the program may not. See [`permits`].
    pub has_permits: bool,
    /// The name of the first forbidden call among those that attaching needs.
    attach: Option<&'static str>,
    /// The name of the first forbidden call among those that an evictor needs.
    evict: Option<&'static str>,
    /// Whether an evictor must make do with one thread.
    pub forbids_threads: bool,
    /// Whether a thread of a task that uses the gate has the tracer's whole filter too.
    pub is_handed_over: bool,
    /// How much of the tracer's filter a traced thread has.
    pub width: Width,
    /// Whether it is a launcher that has been seen to drop every descriptor under the evictor's filter.
    pub is_evictors: bool,
}

impl Confinement {
    /// Whether the program has installed any filter.
    pub fn is_any(&self) -> bool {
        self.is_unknown || !self.filters.is_empty()
    }

    /// Records that a thread which is being left unpaged could not widen its filter. Only its next program tries again.
    pub fn give_up_widening(&mut self) {
        self.width = Width::Light;
    }

    pub fn against_attaching(&self) -> Option<Obstacle> {
        self.attach.map(Obstacle::Forbidden).or(self.is_unknown.then_some(Obstacle::UnknownFilter))
    }

    pub fn against_evicting(&self) -> Option<Obstacle> {
        self.evict.map(Obstacle::Forbidden).or(self.is_unknown.then_some(Obstacle::UnknownFilter))
    }

    /// Whether the stub may copy a relocated table.
    pub fn allows_copying(&self) -> bool {
        let allows =
            |filter: &[bpf::Instruction]| stub_calls::COPY.iter().all(|call| is_allowing(verdict(filter, call)));
        !self.is_unknown && self.filters.iter().all(|filter| allows(filter))
    }

    /// Whether the stub may search with this advice for the place where a discard stopped.
    pub fn allows_probing(&self, advice: u64) -> bool {
        let allows = |filter: &[bpf::Instruction]| {
            is_allowing(evaluate(filter, libc::SYS_madvise, stub_calls::ADDRESS, &[stub_calls::ADDRESS, PAGE, advice]))
                && is_allowing(verdict(filter, &stub_calls::TRAP))
                && (int(advice) != libc::MADV_COLD || is_allowing(verdict(filter, &stub_calls::CHECK_LOCK)))
        };
        !self.is_unknown && self.filters.iter().all(|filter| allows(filter))
    }

    /// Whether the thread may be made to issue `call` in place of `own`, a call that its filters have let through.
    pub fn allows_instead(&self, call: &Registers, own: &Registers) -> bool {
        self.verdicts(call).all(is_allowing) && (!self.is_unknown || call.orig_rax == own.orig_rax)
    }

    /// Whether the filters, as the program wrote them, give this verdict for the call.
    pub fn gives(&self, verdict: u32, call: &Registers) -> bool {
        self.verdicts(call).any(|given| given == verdict)
    }

    fn verdicts(&self, call: &Registers) -> impl Iterator<Item = u32> {
        self.filters.iter().map(|filter| evaluate_call(filter, call))
    }

    /// What one filter forbids. If the kernel `has_copy` in its place, the stub has its permits.
    pub fn of(filter: &[bpf::Instruction], has_copy: bool) -> Self {
        let allows = |call: &Call| is_allowing(verdict(filter, call)) || (has_copy && permits::CALLS.contains(&call.1));
        let first_forbidden = |calls: &[Call]| calls.iter().find(|call| !allows(call)).map(|call| call.0);
        let optional = &stub_calls::MAKE_EXECUTABLE;
        let is_fatal = !allows(optional) && verdict(filter, optional) != libc::SECCOMP_RET_ERRNO;
        let evict = first_forbidden(stub_calls::EVICT).or(is_fatal.then_some(optional.0));
        let attach = first_forbidden(stub_calls::ATTACH).or_else(|| hidden_call(filter));
        let forbids_threads = first_forbidden(stub_calls::ADD_THREAD).is_some();
        let has_permits = needs_permits(filter);
        Self { filters: vec![filter.into()], has_permits, attach, evict, forbids_threads, ..Self::default() }
    }

    pub fn and(&self, other: &Self) -> Self {
        Self {
            filters: [&self.filters[..], &other.filters].concat(),
            is_unknown: self.is_unknown || other.is_unknown,
            has_permits: self.has_permits || other.has_permits,
            attach: self.attach.or(other.attach),
            evict: self.evict.or(other.evict),
            forbids_threads: self.forbids_threads || other.forbids_threads,
            is_handed_over: self.is_handed_over,
            width: self.width,
            is_evictors: false,
        }
    }

    /// What a filter that could not be read may forbid.
    pub fn unknown() -> Self {
        Self { is_unknown: true, ..Self::default() }
    }
}

/// Whether a filter forbids a call that the stub can have a permit for.
fn needs_permits(filter: &[bpf::Instruction]) -> bool {
    let mut calls = stub_calls::ATTACH.iter().chain(stub_calls::EVICT).filter(|call| permits::CALLS.contains(&call.1));
    calls.any(|call| !is_allowing(verdict(filter, call)))
}

/// The filter that the kernel gets in place of the thread's `filter`, if that needs any change and still fits.
pub fn amended(id: Tid, filter: &[bpf::Instruction]) -> Option<Vec<bpf::Instruction>> {
    let preface = needs_permits(filter).then(permits::preface);
    let with_preface = |body: Vec<_>| {
        let copy: Vec<_> = preface.into_iter().flatten().chain(body).collect();
        (copy != filter && copy.len() <= libc::BPF_MAXINSNS.cast_unsigned() as usize).then_some(copy)
    };
    let trapping = kills::with_traps(filter, &kills::worth_trapping(id));
    trapping.and_then(with_preface).or_else(|| with_preface(filter.to_vec()).filter(|_| !filter.is_empty()))
}

/// Makes a thread that is entering `call` install `copy`, and returns whether it does. It is written at `address`.
pub fn replace_filter(id: Tid, address: u64, call: &Registers, copy: &[bpf::Instruction]) -> io::Result<bool> {
    let Ok(rdx) = place_filter(id, address, copy) else { return Ok(false) };
    id.set_registers(&Registers { rdx, ..*call }).map(|()| true)
}

/// Writes a filter behind its `sock_fprog`, and returns the address of that. To use the stub's area, the thread must own its space.
pub fn place_filter(id: Tid, address: u64, filter: &[bpf::Instruction]) -> io::Result<u64> {
    let words = [&[filter.len() as u64, address + 16], filter].concat();
    File::options()
        .write(true)
        .open(format!("/proc/{}/mem", id.0))?
        .write_all_at(words.as_bytes(), address)
        .map(|()| address)
}

fn verdict(filter: &[bpf::Instruction], &(_, number, given): &Call) -> u32 {
    evaluate(filter, number, stub_calls::ADDRESS, given)
}

fn is_allowing(verdict: u32) -> bool {
    matches!(verdict, libc::SECCOMP_RET_ALLOW | libc::SECCOMP_RET_LOG)
}

/// The action of a filter for a call from the instruction that ends at `address`. Arguments that are not `given` are the
/// stub's.
fn evaluate(filter: &[bpf::Instruction], number: i64, address: u64, given: &[u64]) -> u32 {
    // This is laid out as `seccomp_data`.
    let call = u64::from(ARCHITECTURE_X86_64) << 32 | number.cast_unsigned();
    let mut data = [call, address, 0, 0, 0, 0, 0, UNTRACED.into()];
    data[2..2 + given.len()].copy_from_slice(given);
    bpf::run(filter, data.as_bytes()).unwrap_or(libc::SECCOMP_RET_KILL_THREAD) & libc::SECCOMP_RET_ACTION_FULL
}

/// The action of a filter for the call that a thread is entering.
pub fn evaluate_call(filter: &[bpf::Instruction], call: &Registers) -> u32 {
    evaluate(filter, call.orig_rax.cast_signed(), call.rip, &[call.rdi, call.rsi, call.rdx, call.r10, call.r8, call.r9])
}

pub fn installs_filter(call: &Registers) -> bool {
    if call.orig_rax.cast_signed() == libc::SYS_prctl {
        int(call.rdi) == libc::PR_SET_SECCOMP
    } else {
        int(call.rdi).cast_unsigned() == libc::SECCOMP_SET_MODE_FILTER
    }
}

/// Reads a filter from the program's memory. The kernel has just copied it, so its pages are local.
pub fn read_filter(id: Tid, address: u64) -> Option<Vec<bpf::Instruction>> {
    let memory = File::open(format!("/proc/{}/mem", id.0)).ok()?;
    // This is laid out as `sock_fprog`.
    let mut program = [0_u64; 2];
    memory.read_exact_at(program.as_mut_bytes(), address).ok()?;
    let mut filter = vec![0; usize::try_from(program[0] & u64::from(u16::MAX)).ok()?];
    memory.read_exact_at(filter.as_mut_bytes(), program[1]).ok()?;
    Some(filter)
}

#[cfg(test)]
mod tests {
    use super::*;
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET};

    fn forbidding(number: i64) -> [bpf::Instruction; 4] {
        [
            bpf::encode(BPF_LD | BPF_ABS, 0, 0, 0),
            bpf::encode(BPF_JMP | BPF_JEQ, number.try_into().unwrap(), 0, 1),
            bpf::encode(BPF_RET, libc::SECCOMP_RET_KILL_PROCESS, 0, 0),
            bpf::encode(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
        ]
    }

    #[test]
    fn a_permit_counts_only_in_a_copy_and_every_filter_of_a_thread_must_allow_the_stub() {
        let ring = forbidding(libc::SYS_io_uring_setup);
        assert!(matches!(
            Confinement::of(&ring, false).against_attaching(),
            Some(Obstacle::Forbidden("io_uring_setup"))
        ));
        let both = Confinement::of(&ring, true).and(&Confinement::of(&forbidding(libc::SYS_setsid), true));
        assert!(both.has_permits && both.against_attaching().is_none());
        assert!(matches!(both.against_evicting(), Some(Obstacle::Forbidden("setsid"))));
        assert!(matches!(both.and(&Confinement::unknown()).against_attaching(), Some(Obstacle::UnknownFilter)));
    }
}
