//! An interpreter for the subset of classic BPF that seccomp allows. [`super::confinement`] runs the program's own
//! filters on it.

use foldhash::HashSet;
use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_DIV, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_JSET, BPF_LD,
    BPF_LDX, BPF_LEN, BPF_LSH, BPF_MEM, BPF_MISC, BPF_MUL, BPF_NEG, BPF_OR, BPF_RET, BPF_RSH, BPF_ST, BPF_STX, BPF_SUB,
    BPF_X, BPF_XOR,
};

/// One `sock_filter`, read as a little-endian word.
pub type Instruction = u64;

const RETURN_A: u32 = 0x10;
const X_TO_A: u32 = 0x80;

/// Runs a program on `data`. Returns `None` if it does something that seccomp does not allow, or divides by zero.
pub fn run(program: &[Instruction], data: &[u8]) -> Option<u32> {
    let (mut a, mut x, mut memory, mut next) = (0_u32, 0_u32, [0_u32; 16], 0);
    // The loop terminates because classic BPF can only jump forwards.
    loop {
        let (code, k, if_so, if_not) = decode(*program.get(next)?);
        let (class, mode, operation) = (code & 0x07, code & 0xE0, code & 0xF0);
        let operand = if code & BPF_X == 0 { k } else { x };
        next += 1;
        match class {
            BPF_LD | BPF_LDX => {
                *(if class == BPF_LD { &mut a } else { &mut x }) = match mode {
                    BPF_ABS => u32::from_le_bytes(*data.get(k as usize..)?.first_chunk()?),
                    BPF_IMM => k,
                    BPF_MEM => *memory.get(k as usize)?,
                    BPF_LEN => u32::try_from(data.len()).ok()?,
                    _ => return None,
                };
            }
            BPF_ST => *memory.get_mut(k as usize)? = a,
            BPF_STX => *memory.get_mut(k as usize)? = x,
            BPF_ALU => a = calculate(operation, a, operand)?,
            BPF_JMP if operation == BPF_JA => next += k as usize,
            BPF_JMP => next += usize::from(if compare(operation, a, operand)? { if_so } else { if_not }),
            BPF_RET => return Some(if code & RETURN_A == 0 { k } else { a }),
            BPF_MISC if code & X_TO_A == 0 => x = a,
            _ => a = x,
        }
    }
}

/// Whether a program may return `action` for some `seccomp_data` that begins with the words `known`. If in doubt, it
/// says so.
pub fn may_return(program: &[Instruction], known: &[u32], action: u32) -> bool {
    // A state is the next instruction, and the accumulator if that is known.
    let (mut states, mut seen) = (vec![(0, Some(0))], HashSet::default());
    while let Some(state @ (at, a)) = states.pop() {
        let Some(instruction) = program.get(at).filter(|_| seen.insert(state)) else { continue };
        let (code, k, if_so, if_not) = decode(*instruction);
        let (class, operation, operand) = (code & 0x07, code & 0xF0, (code & BPF_X == 0).then_some(k));
        match class {
            BPF_RET => {
                let result = if code & RETURN_A == 0 { Some(k) } else { a };
                if result.is_none_or(|result| result & libc::SECCOMP_RET_ACTION_FULL == action) {
                    return true;
                }
            }
            BPF_JMP if operation == BPF_JA => states.push((at + 1 + k as usize, a)),
            BPF_JMP => {
                let outcome = a.zip(operand).and_then(|(a, b)| compare(operation, a, b));
                let branches = [(true, if_so), (false, if_not)].into_iter().filter(|(so, _)| outcome != Some(!so));
                states.extend(branches.map(|(_, skip)| (at + 1 + usize::from(skip), a)));
            }
            BPF_LD if code & 0xE0 == BPF_ABS => states.push((at + 1, known.get(k as usize / 4).copied())),
            BPF_LDX | BPF_ST | BPF_STX => states.push((at + 1, a)),
            _ => states.push((at + 1, None)),
        }
    }
    false
}

/// An instruction's code, its constant, and how far it jumps if its test holds and if not.
pub fn decode(instruction: Instruction) -> (u32, u32, u8, u8) {
    let [low, high, if_so, if_not, k @ ..] = instruction.to_le_bytes();
    (u32::from(u16::from_le_bytes([low, high])), u32::from_le_bytes(k), if_so, if_not)
}

pub fn encode(code: u32, k: u32, if_so: u8, if_not: u8) -> Instruction {
    u64::from(code) | u64::from(if_so) << 16 | u64::from(if_not) << 24 | u64::from(k) << 32
}

pub fn encode_all(program: &[libc::sock_filter]) -> Vec<Instruction> {
    program.iter().map(|it| encode(it.code.into(), it.k, it.jt, it.jf)).collect()
}

fn calculate(operation: u32, a: u32, b: u32) -> Option<u32> {
    Some(match operation {
        BPF_ADD => a.wrapping_add(b),
        BPF_SUB => a.wrapping_sub(b),
        BPF_MUL => a.wrapping_mul(b),
        BPF_DIV => a.checked_div(b)?,
        BPF_OR => a | b,
        BPF_AND => a & b,
        BPF_XOR => a ^ b,
        BPF_LSH => a.wrapping_shl(b),
        BPF_RSH => a.wrapping_shr(b),
        BPF_NEG => a.wrapping_neg(),
        _ => return None,
    })
}

fn compare(operation: u32, a: u32, b: u32) -> Option<bool> {
    Some(match operation {
        BPF_JEQ => a == b,
        BPF_JGT => a > b,
        BPF_JGE => a >= b,
        BPF_JSET => a & b != 0,
        _ => return None,
    })
}

#[cfg(test)]
pub(super) mod tests {
    use super::{encode as step, *};

    /// Call 1 kills its thread, and call 2 its process. Call 28 notifies if its third argument is 4.
    pub fn sample_filter() -> [Instruction; 10] {
        [
            step(BPF_LD | BPF_ABS, 0, 0, 0),
            step(BPF_JMP | BPF_JEQ, 1, 0, 1),
            step(BPF_RET, libc::SECCOMP_RET_KILL_THREAD, 0, 0),
            step(BPF_JMP | BPF_JEQ, 2, 0, 1),
            step(BPF_RET, libc::SECCOMP_RET_KILL_PROCESS, 0, 0),
            step(BPF_JMP | BPF_JEQ, 28, 0, 3),
            step(BPF_LD | BPF_ABS, 32, 0, 0),
            step(BPF_JMP | BPF_JEQ, 4, 0, 1),
            step(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0),
            step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
        ]
    }

    #[test]
    fn an_action_that_depends_on_an_argument_is_found_for_its_call_alone() {
        let program = sample_filter();
        assert_eq!([28, 29].map(|call| may_return(&program, &[call], libc::SECCOMP_RET_USER_NOTIF)), [true, false]);
    }

    #[test]
    fn a_program_loads_calculates_and_branches() {
        let program = [
            step(BPF_LD | BPF_ABS, 4, 0, 0),
            step(BPF_ST, 3, 0, 0),
            step(BPF_LDX | BPF_MEM, 3, 0, 0),
            step(BPF_JMP | BPF_JSET, 1, 0, 2),
            step(BPF_ALU | BPF_MUL | BPF_X, 0, 0, 0),
            step(BPF_RET | RETURN_A, 0, 0, 0),
            step(BPF_ALU | BPF_DIV | BPF_X, 0, 0, 0),
            step(BPF_RET, 77, 0, 0),
        ];
        let results = [5, 4, 0].map(|word| run(&program, &[9, 9, 9, 9, word, 0, 0, 0]));
        assert_eq!(results, [Some(25), Some(77), None]);
        assert_eq!(run(&program, &[0; 7]), None);
    }
}
