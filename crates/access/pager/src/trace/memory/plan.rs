//! The calls that stand for an `mremap` of several mappings. See [`super::pieces`].

use std::ops::Range;

use fatewire_paging::abi::PAGE;
use fatewire_paging::{Space, pages};
use fatewire_sys::ptrace::Registers;
use fatewire_sys::thread::Tid;
use fatewire_sys::{kernel, proc};

use super::call::Call;
use crate::calls::confinement::Confinement;
use crate::calls::registers::{has, int, result_of, span};

/// A thread that is making the calls which stand for its `mremap`. It owns its space, and takes no signal.
pub struct Piecing {
    pub(super) plan: Plan,
    pub(super) step: Step,
    /// The move that it is in.
    pub announced: Option<Call>,
    pub(super) signal_mask: u64,
    pub(super) group_stopped: bool,
}

pub struct Plan {
    /// The program's call.
    pub(super) call: Registers,
    /// The offsets of the mappings that its range is made of.
    pub(super) pieces: Vec<Range<u64>>,
}

#[derive(Clone, Copy)]
pub enum Step {
    /// Grow the last piece where it is.
    Grow,
    /// Move the first piece, and grow it to the size of the whole.
    Lead,
    /// Find addresses for the whole, for a call that may not grow a piece.
    Reserve,
    /// Move one piece, the last first, to its place in the whole that begins at `target`.
    Move {
        piece: usize,
        target: u64,
        resizes: bool,
    },
    Return(u64),
}

impl Plan {
    /// How to make a `call` that has failed, if it did so only because its paged range is in pieces.
    pub(super) fn of(id: Tid, space: &Space, call: Registers) -> Option<Self> {
        let (source, kept) = (span(call.rdi, call.rsi), span(call.rdi, call.rsi.min(call.rdx)));
        if call.rax.cast_signed() != -i64::from(libc::EFAULT) || !space.pages_all(&kept) {
            return None;
        }
        let mappings = proc::mapping_flags(id).ok()?.into_iter().map(|(addresses, flags)| (pages(addresses), flags));
        let mappings: Vec<_> = mappings.filter(|(it, _)| it.start < kept.end && kept.start < it.end).collect();
        // Such a call may natively take mappings of any kinds.
        let may_differ =
            has(call.r10, libc::MREMAP_FIXED) && source == span(call.rdi, call.rdx) && kernel::is_at_least((6, 17));
        let is_whole = mappings
            .windows(2)
            .all(|pair| pair[0].0.end == pair[1].0.start && (may_differ || traits(&pair[0].1).eq(traits(&pair[1].1))));
        let is_sealed = mappings.iter().any(|(_, flags)| traits(flags).any(|flag| flag == "sl"));
        let [(first, _), .., (last, _)] = &mappings[..] else { return None };
        if !is_whole || is_sealed || first.start > kept.start || last.end < kept.end {
            return None;
        }
        // Before Linux 6.17, a call that shrinks has unmapped the rest by now.
        let end = if kernel::is_at_least((6, 17)) { source.end } else { kept.end };
        let offset = |page: u64| page.saturating_sub(kept.start) * PAGE;
        let pieces = mappings.iter().map(|(it, _)| offset(it.start)..offset(if it == last { end } else { it.end }));
        Some(Self { call, pieces: pieces.collect() })
    }

    pub(super) fn is_allowed(&self, confinement: &Confinement) -> bool {
        let steps = [Step::Grow, Step::Reserve, self.move_last(self.call.rdi)];
        steps.into_iter().all(|step| confinement.allows_instead(&self.registers(step), &self.call))
    }

    pub(super) fn first(&self) -> Step {
        if has(self.call.r10, libc::MREMAP_FIXED) {
            self.move_last(self.call.r8)
        } else if has(self.call.r10, libc::MREMAP_DONTUNMAP) {
            Step::Reserve
        } else {
            Step::Grow
        }
    }

    pub(super) fn last(&self) -> usize {
        self.pieces.len() - 1
    }

    pub(super) fn move_last(&self, target: u64) -> Step {
        Step::Move { piece: self.last(), target, resizes: true }
    }

    /// The step after one whose call returns with `now`. There is none if a move has failed after another was made.
    pub(super) fn after(&self, step: Step, now: &Registers) -> Option<Step> {
        let may_move = has(self.call.r10, libc::MREMAP_MAYMOVE) && int(now.rax) == -libc::ENOMEM;
        let has_led = matches!(self.first(), Step::Grow);
        Some(match (step, result_of(now)) {
            (Step::Grow, Some(_)) => Step::Return(self.call.rdi),
            (Step::Grow, None) if may_move => Step::Lead,
            (Step::Lead | Step::Reserve, Some(target)) => self.move_last(target),
            (Step::Move { piece, target, .. }, Some(_)) if piece == usize::from(has_led) => Step::Return(target),
            (Step::Move { piece, target, .. }, Some(_)) => Step::Move { piece: piece - 1, target, resizes: false },
            // A limit has counted the growth twice. The first piece's will do, though it leaves one more piece.
            (Step::Move { piece, target, resizes: true }, None) if has_led => {
                Step::Move { piece, target, resizes: false }
            }
            (Step::Move { resizes: false, .. }, None) => return None,
            _ => Step::Return(now.rax),
        })
    }

    /// The call that makes a step, or else the registers with which the program goes on.
    pub(super) fn registers(&self, step: Step) -> Registers {
        let call = self.call;
        let bits = |flags: i32| u64::from(flags.cast_unsigned());
        let remap = |piece: usize, resizes: bool| {
            let Range { start, end } = self.pieces[piece];
            let new_end = if resizes { call.rdx } else { end };
            Registers { rdi: call.rdi + start, rsi: end - start, rdx: new_end - start, ..call }
        };
        match step {
            Step::Grow => Registers { r10: 0, ..remap(self.last(), true) },
            Step::Lead => remap(0, true),
            Step::Reserve => {
                let (orig_rax, r10) = (libc::SYS_mmap.cast_unsigned(), bits(libc::MAP_PRIVATE | libc::MAP_ANONYMOUS));
                Registers { orig_rax, rdi: 0, rsi: call.rdx, rdx: 0, r10, r8: u64::MAX, r9: 0, ..call }
            }
            Step::Move { piece, target, resizes } => {
                let r10 = call.r10 | bits(libc::MREMAP_FIXED);
                Registers { r10, r8: target + self.pieces[piece].start, ..remap(piece, resizes) }
            }
            Step::Return(rax) => Registers { rax, ..call },
        }
    }
}

/// Those of a mapping's flags that must be the same in one with which it merges.
pub fn traits(flags: &str) -> impl Iterator<Item = &str> {
    flags.split(' ').filter(|flag| !["sd", "gu"].contains(flag))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::fixtures::call;

    const SOURCE: u64 = 0x10_0000;
    const TARGET: u64 = 0x90_0000;

    /// Grows three pages in two pieces to five, with these results. Returns each call's address and lengths in pages, and
    /// what the program gets.
    fn grow(results: &[i64]) -> (Vec<[u64; 3]>, Option<u64>) {
        let flags = libc::MREMAP_MAYMOVE.cast_unsigned().into();
        let remap = |result| call(libc::SYS_mremap, [SOURCE, 3 * PAGE, 5 * PAGE, flags, 0], result);
        let plan = Plan { call: remap(-i64::from(libc::EFAULT)), pieces: vec![0..PAGE, PAGE..3 * PAGE] };
        let (mut step, mut calls) = (Some(plan.first()), Vec::new());
        for result in results {
            let made = plan.registers(step.unwrap());
            calls.push([made.rdi - SOURCE, made.rsi, made.rdx].map(|bytes| bytes / PAGE));
            step = plan.after(step.unwrap(), &remap(*result));
        }
        (calls, step.filter(|step| matches!(step, Step::Return(_))).map(|step| plan.registers(step).rax))
    }

    #[test]
    fn the_last_piece_grows_in_place_if_it_can() {
        assert_eq!(grow(&[(SOURCE + PAGE).cast_signed()]), (vec![[1, 2, 4]], Some(SOURCE)));
    }

    #[test]
    fn otherwise_the_first_piece_leads_and_the_others_follow_it() {
        let results = [-i64::from(libc::ENOMEM), TARGET.cast_signed(), (TARGET + PAGE).cast_signed()];
        assert_eq!(grow(&results), (vec![[1, 2, 4], [0, 1, 5], [1, 2, 4]], Some(TARGET)));
    }

    #[test]
    fn a_move_that_fails_halfway_has_no_result_for_the_program() {
        let full = -i64::from(libc::ENOMEM);
        assert_eq!(
            grow(&[full, TARGET.cast_signed(), full, full]),
            (vec![[1, 2, 4], [0, 1, 5], [1, 2, 4], [1, 2, 2]], None)
        );
    }
}
