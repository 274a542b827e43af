//! Remembers the pages that a copy has failed to read, and has them [read again](super::scrub) until every copy can.
//!
//! A failed read may pass, and a repair may not take. So a page is forgotten only once it has been read back, and `status` names
//! the group meanwhile.

use super::Group;
use super::scrub::{Errand, Findings};
use crate::mail::{Mail, Report};
use crate::pipeline::Turn;
use fatewire_wire::Io;
use fatewire_wire::switch::{Flaw, FlawKind, Scrubbed};
use std::ops::Range;

/// Beyond this many ranges, they are merged into one.
const RANGES_MAX: usize = 1024;

/// The pause between two rechecks doubles from one second to about an hour, since a bad sector is slow to read.
const PAUSE_ROUNDS: Range<u32> = 4..1 << 14;

#[derive(Default)]
pub struct Flaws {
    /// The pages for the next recheck. The first `in_hand` ranges are those of the one that runs.
    ranges: Vec<Range<u32>>,
    in_hand: usize,
    /// What the last recheck found, and its first bad page, unless it found none.
    found: Option<(Scrubbed, u32)>,
    pause_rounds: u32,
    rounds_left: u32,
}

impl Flaws {
    /// Notes that a copy may lack some of these pages.
    pub fn suspect(&mut self, pages: Range<u32>) {
        let fresh = &mut self.ranges[self.in_hand..];
        if fresh.iter().any(|it| it.start <= pages.start && pages.end <= it.end) {
            return;
        }
        let is_full = fresh.len() >= RANGES_MAX;
        match fresh.last_mut().filter(|last| is_full || last.end == pages.start) {
            Some(last) => *last = last.start.min(pages.start)..last.end.max(pages.end),
            None => self.ranges.push(pages),
        }
        self.rounds_left = 0;
    }

    pub fn rechecked(&mut self, Findings { counts, lacking }: Findings) {
        self.ranges.drain(..std::mem::take(&mut self.in_hand));
        self.found = lacking.iter().map(|pages| pages.start).min().map(|first| (counts, first));
        let pause = (2 * self.pause_rounds).clamp(PAUSE_ROUNDS.start, PAUSE_ROUNDS.end);
        self.pause_rounds = if self.found.is_some() { pause } else { 0 };
        let has_new = self.ranges.iter().any(|new| lacking.iter().all(|it| new.start < it.start || it.end < new.end));
        lacking.into_iter().for_each(|pages| self.suspect(pages));
        self.rounds_left = if has_new { 0 } else { self.pause_rounds };
    }

    /// Has the next recheck come at once, because the copies or their pages have changed.
    pub fn hasten(&mut self) {
        (self.pause_rounds, self.rounds_left) = (0, 0);
    }

    /// Notes that these pages have been written, which may have mended them.
    #[inline]
    pub fn wrote(&mut self, pages: Range<u32>) {
        if self.found.as_ref().is_some_and(|(_, first)| pages.contains(first)) {
            self.hasten();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }
}

impl Group {
    /// Handles a blade's report that its copy lacks these pages.
    pub fn lacks(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, pages: Range<u32>) {
        self.flaws.suspect(pages);
        self.recheck(turn);
    }

    fn recheck(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        let is_running = self.passes.iter().any(|pass| pass.errand == Errand::Recheck);
        if !self.flaws.is_empty() && self.flaws.rounds_left == 0 && self.serving() && !is_running {
            self.flaws.in_hand = self.flaws.ranges.len();
            self.begin_pass(turn, Errand::Recheck, self.flaws.ranges.clone());
        }
    }

    pub(super) fn watch_flaws(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, report: &mut Report) {
        self.flaws.rounds_left = self.flaws.rounds_left.saturating_sub(1);
        self.recheck(turn);
        let of_members = self.flaws.found.as_ref().map(|(counts, first)| match counts.unrepaired {
            0 => (FlawKind::Unreadable, counts.differing, *first),
            pages => (FlawKind::Unrepaired, pages, *first),
        });
        let of_target = self.rebuild.as_ref().and_then(|it| it.unread.as_ref());
        let of_target = of_target.map(|it| (FlawKind::HoldsMove, it.counts.differing, it.lacking[0].start));
        for (kind, pages, first) in of_target.into_iter().chain(of_members) {
            let blades = self.assignment.row.members.iter().map(|member| member.part).collect();
            report.flaws.push(Flaw { group: self.id, blades, kind, pages, first });
        }
    }
}
