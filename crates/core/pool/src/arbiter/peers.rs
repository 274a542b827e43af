//! What an arbiter knows of the host's other arbiters: which have stopped answering, and which have died.

use super::Surroundings;
use crate::ledger::{Entry, Ledger, Process};
use fatewire_wire::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// How often the arbiter looks whether the others live.
const ROLL_CALL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Peers {
    /// Those that have yet to hear a ring: when that was, the bell, and its count before.
    unanswered: BTreeMap<Process, (Time, usize, u64)>,
    dead: BTreeSet<Process>,
    roll_call_due: Time,
    /// The number of blades that have busy tasks.
    pub busy: u32,
}

impl Peers {
    /// Marks the entries of arbiters that do not answer as stuck. A dead blade's entries count until their pagers have gone
    /// too, and are then freed.
    pub fn review(
        &mut self,
        now: Time,
        patience: Duration,
        ledger: &Ledger,
        me: Process,
        entries: &mut Vec<(usize, Entry)>,
        host: &impl Surroundings,
    ) {
        self.unanswered.retain(|_, (_, bell, count)| ledger.heard(*bell).load(SeqCst) <= *count);
        if now >= self.roll_call_due {
            self.roll_call_due = now + ROLL_CALL_PERIOD;
            let others = BTreeSet::from_iter(entries.iter().map(|(_, it)| it.owner).filter(|owner| *owner != me));
            self.unanswered.retain(|owner, _| others.contains(owner));
            self.dead = others.into_iter().filter(|owner| !host.is_alive(*owner)).collect();
            entries.retain(|(place, it)| {
                let is_over = self.dead.contains(&it.owner) && !host.is_alive(it.pager);
                if is_over && ledger.take_over(*place, it.owner, me) {
                    ledger.free(*place);
                }
                !is_over
            });
        }
        let mut busy = BTreeSet::new();
        for (_, Entry { owner, claim, .. }) in entries {
            if self.dead.contains(owner) || self.unanswered.get(owner).is_some_and(|it| now.since(it.0) > patience) {
                (claim.is_stuck, claim.is_busy, claim.is_in_need) = (true, false, false);
            } else if claim.is_busy {
                busy.insert(*owner);
            }
        }
        self.busy = u32::try_from(busy.len()).unwrap_or(u32::MAX);
    }

    /// Rings the arbiter of `entry`, unless it has yet to hear the last ring. Returns whether it is likely to act.
    pub fn ring(&mut self, now: Time, entry: &Entry, ledger: &Ledger, host: &impl Surroundings) -> bool {
        if !self.dead.contains(&entry.owner) {
            self.unanswered.entry(entry.owner).or_insert_with(|| {
                let count = ledger.bell(entry.bell).load(SeqCst);
                host.ring(ledger.bell(entry.bell));
                (now, entry.bell, count)
            });
        }
        !entry.claim.is_stuck
    }
}
