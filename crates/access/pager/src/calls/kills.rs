//! Gives the tracer a stop before a program's seccomp filter kills it, so that its core dump can have the remote pages.
//!
//! The kernel gets a copy of the filter in which a kill is a trap, unless the call carries [`MARK`]. A trap outranks
//! every verdict but a kill, so the call still never runs. At its SIGSYS the tracer fetches the pages, and has the thread
//! repeat the call with that mark.
//!
//! A trap on a thread that blocks SIGSYS resets the process's action for it, which matters if the process lives on. So
//! `SECCOMP_RET_KILL_THREAD` is changed only if dumps are turned on and that action is the default.

use fatewire_sys::proc;
use fatewire_sys::thread::Tid;
use libc::{
    BPF_A, BPF_ABS, BPF_ALU, BPF_AND, BPF_JA, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MISC, BPF_RET, BPF_TAX, BPF_TXA,
    SECCOMP_RET_ACTION_FULL, SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_KILL_THREAD, SECCOMP_RET_TRAP,
};

use super::bpf::{Instruction, decode, encode};
use super::filter::{ARCHITECTURE, ARCHITECTURE_X86_64, argument};

/// The upper half of the sixth argument of a call that is to be killed.
pub const MARK: u32 = 0xFA7E_DEAD;

/// Where `seccomp_data` has the upper half of the instruction pointer.
const ADDRESS_HIGH: u32 = 12;

/// The length of a [`tail`].
const TAIL: usize = 8;

/// The verdicts that a new filter of this thread should trap before it gives them.
pub fn worth_trapping(id: Tid) -> Vec<u32> {
    let [soft, hard] = proc::limits(id, ["Max core file size"])[0].unwrap_or_default();
    let process = (hard > 0).then_some(SECCOMP_RET_KILL_PROCESS);
    let thread = (soft > 0 && proc::leaves_to_default(id, libc::SIGSYS)).then_some(SECCOMP_RET_KILL_THREAD);
    process.into_iter().chain(thread).collect()
}

/// A filter like `filter` that traps before it gives one of the verdicts `kills`. Returns `None` if it never gives one,
/// or is invalid.
pub fn with_traps(filter: &[Instruction], kills: &[u32]) -> Option<Vec<Instruction>> {
    // The copy ends with a tail for each kill, and then with the code that sends a computed verdict to its tail. A filter
    // can only jump forwards, so that code has tails of its own.
    let tails: Vec<_> = kills.iter().flat_map(|kill| tail(*kill)).collect();
    let mut copy = Vec::new();
    for (at, instruction) in filter.iter().enumerate() {
        let ((code, k, if_so, if_not), left) = (decode(*instruction), filter.len() - at - 1);
        let skip = match code {
            _ if code == BPF_JMP | BPF_JA => k as usize,
            _ if code & 0x07 == BPF_JMP => if_so.max(if_not).into(),
            _ => 0,
        };
        if code & 0x07 != BPF_RET && skip >= left {
            return None;
        }
        let target = match code {
            BPF_RET => kills.iter().position(|kill| k & SECCOMP_RET_ACTION_FULL == *kill).map(|index| index * TAIL),
            _ => (code == BPF_RET | BPF_A && !kills.is_empty()).then_some(tails.len()),
        };
        copy.push(match target {
            Some(target) => encode(BPF_JMP | BPF_JA, u32::try_from(left + target).ok()?, 0, 0),
            None => *instruction,
        });
    }
    if copy == filter {
        return None;
    }
    copy.extend(tails);
    if filter.iter().any(|instruction| decode(*instruction).0 == BPF_RET | BPF_A) {
        copy.extend([encode(BPF_MISC | BPF_TAX, 0, 0, 0), encode(BPF_ALU | BPF_AND, SECCOMP_RET_ACTION_FULL, 0, 0)]);
        for kill in kills {
            copy.push(encode(BPF_JMP | BPF_JEQ, *kill, 0, u8::try_from(TAIL).ok()?));
            copy.extend(tail(*kill));
        }
        copy.extend([encode(BPF_MISC | BPF_TXA, 0, 0, 0), encode(BPF_RET | BPF_A, 0, 0, 0)]);
    }
    Some(copy)
}

/// The code that traps in place of `kill`, unless the call is marked.
fn tail(kill: u32) -> [Instruction; TAIL] {
    // The tracer cannot repeat a 32-bit call, or a vsyscall, which has an address in the kernel.
    [
        encode(BPF_LD | BPF_ABS, ARCHITECTURE, 0, 0),
        encode(BPF_JMP | BPF_JEQ, ARCHITECTURE_X86_64, 0, 4),
        encode(BPF_LD | BPF_ABS, ADDRESS_HIGH, 0, 0),
        encode(BPF_JMP | BPF_JEQ, u32::MAX, 2, 0),
        encode(BPF_LD | BPF_ABS, argument(5) + 4, 0, 0),
        encode(BPF_JMP | BPF_JEQ, MARK, 0, 1),
        encode(BPF_RET, kill, 0, 0),
        encode(BPF_RET, SECCOMP_RET_TRAP, 0, 0),
    ]
}

#[cfg(test)]
mod tests {
    use zerocopy::IntoBytes;

    use super::super::bpf::run;
    use super::super::bpf::tests::sample_filter;
    use super::*;

    #[test]
    fn a_kill_becomes_a_trap_unless_the_call_is_marked_or_foreign() {
        let filter = sample_filter();
        let copy = with_traps(&filter, &[SECCOMP_RET_KILL_PROCESS]).unwrap();
        for (number, architecture, mark) in (1..4)
            .flat_map(|number| [(number, ARCHITECTURE_X86_64, 0), (number, ARCHITECTURE_X86_64, MARK), (number, 3, 0)])
        {
            let mut data = [0; 16];
            (data[0], data[1], data[15]) = (number, architecture, mark);
            let is_trapped = number == 2 && architecture == ARCHITECTURE_X86_64 && mark == 0;
            let expected = if is_trapped { Some(SECCOMP_RET_TRAP) } else { run(&filter, data.as_bytes()) };
            assert_eq!(run(&copy, data.as_bytes()), expected);
        }
        assert_eq!(
            with_traps(&filter[..filter.len() - 1], &[SECCOMP_RET_KILL_PROCESS]),
            None,
            "a jump beyond the end must stay invalid"
        );
    }

    #[test]
    fn a_computed_kill_of_either_kind_becomes_a_trap_and_other_verdicts_stay() {
        let filter = [encode(BPF_LD | BPF_ABS, argument(0), 0, 0), encode(BPF_RET | BPF_A, 0, 0, 0)];
        let kills = [SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_KILL_THREAD];
        let copy = with_traps(&filter, &kills).unwrap();
        for verdict in kills.into_iter().chain([libc::SECCOMP_RET_ERRNO | 7, libc::SECCOMP_RET_ALLOW]) {
            let results = [0, MARK].map(|mark| {
                let mut data = [0; 16];
                (data[1], data[4], data[15]) = (ARCHITECTURE_X86_64, verdict, mark);
                run(&copy, data.as_bytes()).unwrap()
            });
            assert_eq!(results, [if kills.contains(&verdict) { SECCOMP_RET_TRAP } else { verdict }, verdict]);
        }
    }
}
