//! Learning which kinds of guess are right often enough to pay.
//!
//! The pager cannot see whether a page that it brought in early is ever used. So now and then it leaves one of the pages
//! that it would guess where it is, and watches whether a thread soon faults on it. A kind of guess that is not being made
//! is tried in the same way, which costs nothing.

use std::collections::VecDeque;
use std::ops::Range;

use crate::evict::clock::{MOMENTS_PER_CAP, Moment};

/// A guess is right if its page is wanted within this time. Any page is wanted eventually.
const SOON: Moment = MOMENTS_PER_CAP / 64;
/// A wrong guess costs about as much as a right one saves, since some other page has to be evicted for it.
const SCORE_MIN: u8 = 140;
/// Each trial moves a score by its distance from the outcome, divided by this.
const SMOOTHING: u8 = 8;
/// One in this many guesses has a trial. A trial that succeeds costs a fault.
const GUESSES_PER_TRIAL: u8 = 8;
const OPEN_MAX: usize = 32;
/// Each rule has at most this many variants.
const VARIANTS: usize = 16;

/// A reason to guess, with the variant that is judged by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Guess(pub Rule, pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An access runs on into the next page, as it does through a large object. The variant is the sixteenth of its page.
    Spill,
    /// A stream goes on through remote pages. The window has two to the power of the variant pages, as for the next three.
    RemoteStream,
    UntouchedStream,
    /// The rest of a block is wanted, since much of it has been.
    RemoteBlock,
    UntouchedBlock,
}

#[derive(Clone, Copy)]
struct Record {
    /// The share of recent trials that succeeded, out of 255.
    score: u8,
    guesses: u8,
}

struct Trial {
    page: u64,
    guess: Guess,
    began: Moment,
}

pub struct Trials {
    records: [[Record; VARIANTS]; 5],
    /// The oldest first.
    open: VecDeque<Trial>,
}

impl Default for Trials {
    fn default() -> Self {
        let mut records = [[Record { score: SCORE_MIN + 2 * SMOOTHING, guesses: 0 }; _]; _];
        records[Rule::Spill as usize].fill(Record { score: SCORE_MIN / 2, guesses: 0 });
        Self { records, open: VecDeque::new() }
    }
}

impl Trials {
    fn record(&mut self, Guess(rule, variant): Guess) -> &mut Record {
        &mut self.records[rule as usize][usize::from(variant)]
    }

    pub fn pays(&mut self, guess: Guess) -> bool {
        self.record(guess).score >= SCORE_MIN
    }

    /// Whether a page has to stay where it is.
    pub fn is_on_trial(&self, page: u64) -> bool {
        self.open.iter().any(|trial| trial.page == page)
    }

    /// Ends the trial of a page that a thread wants, and those whose time is up.
    pub fn note_fault(&mut self, page: u64, now: Moment) {
        while let Some(trial) = self.open.pop_front_if(|trial| now.wrapping_sub(trial.began) > SOON) {
            let record = self.record(trial.guess);
            record.score -= record.score / SMOOTHING;
        }
        if let Some(trial) = self.open.iter().position(|trial| trial.page == page).and_then(|at| self.open.remove(at)) {
            let record = self.record(trial.guess);
            record.score += (u8::MAX - record.score) / SMOOTHING;
        }
    }

    /// Counts a guess of these pages. If its turn has come, one of them that `is_absent` is put on trial.
    pub fn consider(&mut self, guess: Guess, pages: Range<u64>, now: Moment, is_absent: impl Fn(u64) -> bool) {
        let record = self.record(guess);
        record.guesses = record.guesses.wrapping_add(1);
        let count = record.guesses;
        // Until something has been evicted, a wrong guess displaces nothing.
        if count.is_multiple_of(GUESSES_PER_TRIAL) && now != 0 && self.open.len() < OPEN_MAX && !pages.is_empty() {
            let start = pages.start + u64::from(count / GUESSES_PER_TRIAL) * 37 % (pages.end - pages.start);
            let mut candidates = (start..pages.end).chain(pages.start..start);
            if let Some(page) = candidates.find(|page| is_absent(*page) && !self.is_on_trial(*page)) {
                self.open.push_back(Trial { page, guess, began: now });
            }
        }
    }
}
