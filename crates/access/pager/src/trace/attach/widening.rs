//! The calls with which a thread widens its [light](super::light) filter.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use fatewire_paging::STUB;
use fatewire_paging::abi::{TRAP_CALL, area};
use fatewire_sys::child::Instruction;
use fatewire_sys::proc;
use fatewire_sys::ptrace::{Registers, Tracee};
use fatewire_sys::thread::Tid;
use rustix::process::Pid;
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities};
use zerocopy::IntoBytes;

use crate::calls::confinement::place_filter;
use crate::calls::filter::Width;
use crate::calls::{bpf, filter};

/// What the tracer needs for a task that starts with the light filter.
pub struct LightFilter {
    /// These select the calls before which it is widened, and those that have a handler.
    pub(super) widening: Vec<bpf::Instruction>,
    pub(super) whole: Vec<bpf::Instruction>,
}

impl LightFilter {
    /// Returns `None` unless this process can write to the memory of any program, as widening does.
    pub fn new(whole: &[Instruction]) -> Option<Self> {
        let may_write = capabilities(None).is_ok_and(|own| own.effective.contains(CapabilitySet::SYS_PTRACE));
        (may_write && rustix::process::geteuid().is_root())
            .then(|| Self { widening: bpf::encode_all(&filter::program_for_widening()), whole: bpf::encode_all(whole) })
    }
}

/// The calls with which a thread widens its filter, and the memory that they borrow. No other thread runs in its process.
pub struct Widening {
    /// The width that it will have.
    pub(super) to: Width,
    pub(super) memory: File,
    /// An address in code, and the word that [`BOOTSTRAP`] has replaced there.
    pub(super) code: (u64, u64),
    /// An address of unpaged data, and the bytes that the calls' arguments have replaced there.
    pub(super) scratch: (u64, Vec<u8>),
    /// The calls that are left, with the next one last.
    pub(super) calls: Vec<Call>,
    /// What to do if the filter is refused.
    pub(super) second_try: Vec<Call>,
}

/// A call's number and its arguments.
pub type Call = (i64, [u64; 3]);

/// The header and the data of a `capset` that sets these for the calling thread.
pub fn capset_arguments(sets: CapabilitySets) -> [u32; 8] {
    const VERSION_3: u32 = 0x2008_0522;
    let [effective, permitted, inheritable]: [[u32; 2]; 3] =
        zerocopy::transmute!([sets.effective, sets.permitted, sets.inheritable].map(|set| set.bits()));
    [VERSION_3, 0, effective[0], permitted[0], inheritable[0], effective[1], permitted[1], inheritable[1]]
}

impl Widening {
    /// A paged process borrows from the area of its `stub`, since it may have unmapped its vDSO or its first stack.
    pub(super) fn prepare(id: Tid, stub: Option<u64>, from: Width, to: Width) -> io::Result<Self> {
        let rest = &bpf::encode_all(&filter::program_between(from, to))[..];
        const SPARE_CODE: u64 = area::CODE_END - size_of::<u64>() as u64;
        const { assert!(STUB.len() as u64 <= SPARE_CODE, "an evictor may be running the stub") };
        let [text, data] = match stub {
            Some(stub) => [stub + SPARE_CODE, stub + area::FILTER],
            None => proc::starts_of(id, ["[vdso]", "[stack]"])?,
        };
        let own = capabilities(Pid::from_raw(id.0))?;
        let raised = CapabilitySets { effective: own.effective | (own.permitted & CapabilitySet::SYS_ADMIN), ..own };
        let sets = [raised, own].map(capset_arguments);
        let [raise, lower, program] = [0, 1, 2].map(|index| data + index * size_of_val(&sets[0]) as u64);

        let memory = File::options().read(true).write(true).open(format!("/proc/{}/mem", id.0))?;
        let mut former = vec![0; size_of_val(&sets) + size_of::<libc::sock_fprog>() + size_of_val(rest)];
        memory.read_exact_at(&mut former, data)?;
        let code = (text, id.swap_word(text, BOOTSTRAP)?);
        memory.write_all_at(sets.as_bytes(), data)?;
        place_filter(id, program, rest)?;

        let mode = libc::SECCOMP_SET_MODE_FILTER.into();
        let install = (libc::SYS_seccomp, [mode, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW, program]);
        let capset = |header| (libc::SYS_capset, [header, header + 8, 0]);
        // Root's program has its capabilities only in reserve if it is setuid to another user.
        let calls = if raised == own { vec![install] } else { vec![capset(lower), install, capset(raise)] };
        let forgo_privileges = (libc::SYS_prctl, [libc::PR_SET_NO_NEW_PRIVS.cast_unsigned().into(), 1, 0]);
        Ok(Self { to, memory, code, scratch: (data, former), calls, second_try: vec![install, forgo_privileges] })
    }

    /// The registers with which the thread makes its next call and then traps, if any is left.
    pub(super) fn next_call(&self, others: Registers) -> Option<Registers> {
        let &(number, [rdi, rsi, rdx]) = self.calls.last()?;
        let (rip, rbp, rbx) = (self.code.0, number.cast_unsigned(), TRAP_CALL.into());
        Some(Registers { rip, rbp, rbx, rdi, rsi, rdx, r10: 0, r8: 0, r9: 0, ..others })
    }

    /// Takes the result of that call.
    pub(super) fn note_result(&mut self, result: io::Result<()>) -> io::Result<()> {
        let made = self.calls.pop();
        match result {
            Err(error) if error.raw_os_error() == Some(libc::EACCES) && made.as_ref() == self.second_try.first() => {
                self.calls.append(&mut self.second_try);
                Ok(())
            }
            _ => result,
        }
    }

    /// Whether the thread has yet to give a capability back.
    pub(super) fn has_raised_capability(&self) -> bool {
        self.calls.iter().any(|(number, _)| *number == libc::SYS_capset)
    }

    pub(super) fn restore_memory(&self, id: Tid) -> io::Result<()> {
        id.swap_word(self.code.0, self.code.1)?;
        self.memory.write_all_at(&self.scratch.1, self.scratch.0)
    }
}

/// `xchg eax, ebp; syscall; xchg rax, rbx; syscall`: makes the call in `ebp`, then traps with its result in `rbx`.
pub const BOOTSTRAP: u64 = u64::from_le_bytes([0x95, 0x0F, 0x05, 0x48, 0x93, 0x0F, 0x05, 0xCC]);
