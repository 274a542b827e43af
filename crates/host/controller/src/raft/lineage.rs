//! Tells the logs of two histories apart.
//!
//! A cluster that goes back to a backup uses its terms again, so a log from the abandoned history can look like the
//! newest. Each leader therefore commits a random *mark* before its first command. Raft guarantees that a log has every
//! committed entry that sorts before its last. A log that lacks such a mark has *forked* from the one that has it.

use super::log::Image;
use super::{Entry, LogId, Record, ReplicaId, Types};
use fatewire_wire::stored::{self, Unreadable};
use minicbor::{Decode, Encode};
use openraft::alias::SnapshotMetaOf;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const MARKS_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
struct Mark {
    #[cbor(n(0), with = "super::records::log_id")]
    entry: LogId,
    #[n(1)]
    random: u64,
    /// Nothing is decided by this.
    #[n(2)]
    unix_ns: u64,
}

/// The latest marks of a log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Lineage {
    #[n(0)]
    marks: VecDeque<Mark>,
    /// The last mark that a command of the same leader follows, which shows that this leader committed it.
    #[n(1)]
    committed: Option<Mark>,
    /// The log's last entry. A snapshot has it among Raft's own values.
    #[cbor(skip)]
    last: Option<LogId>,
}

impl Lineage {
    /// The lineage of a whole log, whether or not its entries are committed.
    pub fn of(image: &Image) -> Self {
        let snapshot = image.snapshot.as_ref();
        let mut lineage = snapshot.and_then(|(meta, state)| Self::split(meta, state).ok()).unwrap_or_default().0;
        for (_, entry) in image.entries.range(lineage.last.next_index()..) {
            lineage.apply(entry);
        }
        lineage
    }

    /// Splits a snapshot into its lineage and its encoded rack.
    pub fn split<'a>(meta: &SnapshotMetaOf<Types>, snapshot: &'a [u8]) -> Result<(Self, &'a [u8]), Unreadable> {
        stored::take(snapshot).map(|(lineage, rack)| (Self { last: meta.last_log_id, ..lineage }, rack))
    }

    pub fn apply(&mut self, entry: &Entry) {
        self.last = Some(entry.log_id);
        let EntryPayload::Normal(record) = &entry.payload else { return };
        match **record {
            Record::Mark { random, unix_ns } => {
                self.marks.drain(..(self.marks.len() + 1).saturating_sub(MARKS_MAX));
                self.marks.push_back(Mark { entry: entry.log_id, random, unix_ns });
            }
            Record::Command { .. } => {
                let own = self.marks.back().filter(|mark| mark.entry.leader_id == entry.log_id.leader_id);
                self.committed = own.copied().or(self.committed);
            }
            _ => {}
        }
    }

    /// Whether this log would win an election against `other`, and yet lacks a mark that `other` has committed. That includes a
    /// mark from before all that this log remembers, since nothing shows that it ever had that one.
    fn lacks(&self, other: &Self) -> bool {
        other.committed.is_some_and(|mark| self.last >= Some(mark.entry) && !self.marks.contains(&mark))
    }

    pub fn has_forked_from(&self, other: &Self) -> bool {
        self.lacks(other) || other.lacks(self)
    }
}

/// The replicas whose logs are from a history that the cluster has abandoned, as far as that is certain.
///
/// A history wins if a forced recovery has replaced the other, or else if more replicas hold it. It must also be one that a
/// running member holds. Otherwise only the operator knows which folders were put back.
pub fn outvoted(logs: &BTreeMap<ReplicaId, Lineage>, is_member: impl Fn(ReplicaId) -> bool) -> BTreeSet<ReplicaId> {
    let era = |side: &[(&ReplicaId, &Lineage)]| side.iter().map(|(_, log)| super::era::of(log.last)).max();
    let beaten_by = |candidate: &Lineage| {
        let rivals: Vec<_> = logs.iter().filter(|(_, log)| log.has_forked_from(candidate)).collect();
        let side: Vec<_> = logs.iter().filter(|(_, log)| rivals.iter().all(|it| it.1.has_forked_from(log))).collect();
        let serves = |side: &[(&ReplicaId, &Lineage)]| side.iter().any(|(id, _)| is_member(**id));
        let is_stronger = (era(&side), side.len()) > (era(&rivals), rivals.len());
        (!rivals.is_empty() && is_stronger && serves(&side)).then_some((candidate.last, rivals))
    };
    let (_, rivals) = logs.values().filter_map(beaten_by).max_by_key(|(last, _)| *last).unwrap_or_default();
    rivals.into_iter().map(|(id, _)| *id).collect()
}

#[cfg(test)]
mod tests {
    use super::super::era::TERMS;
    use super::*;
    use fatewire_wire::Identity;
    use fatewire_wire::command::Command;
    use fatewire_wire::controller::RequestId;
    use openraft::vote::RaftLeaderId;
    use std::sync::Arc;

    impl Lineage {
        fn then(&self, term: u64, record: Option<Record>) -> Self {
            let (mut next, log_id) = (self.clone(), LogId::new(RaftLeaderId::new(term, 0), self.last.next_index()));
            next.apply(&Entry {
                log_id,
                payload: record.map_or(EntryPayload::Blank, |it| EntryPayload::Normal(Arc::new(it))),
            });
            next
        }

        fn marked(&self, term: u64, unix_ns: u64) -> Self {
            self.then(term, None).then(term, Some(Record::Mark { random: unix_ns, unix_ns }))
        }

        fn command(&self, term: u64) -> Self {
            let (id, command) = (RequestId { client: 1, serial: 1 }, Command::Tick);
            self.then(term, Some(Record::Command { sender: Identity::Operator, id, command, unix_ns: 0 }))
        }

        fn led(&self, term: u64, unix_ns: u64) -> Self {
            self.marked(term, unix_ns).command(term)
        }
    }

    fn losers(logs: &[&Lineage], members: &[ReplicaId]) -> Vec<ReplicaId> {
        let logs = (0..).zip(logs.iter().copied().cloned()).collect();
        outvoted(&logs, |id| members.contains(&id)).into_iter().collect()
    }

    #[test]
    fn what_raft_itself_leaves_behind_is_no_fork() {
        let base = Lineage::default().led(1, 10);
        // The mark of term 2 reached a majority only under the leader of term 4, so term 3 could do without it.
        let (second, third) = (base.marked(2, 20), base.marked(3, 30));
        let fourth = second.then(4, None).command(4);
        let long = (5..200).fold(fourth.clone(), |log, term| log.led(term, term * 10));
        let logs = [Lineage::default(), base.command(1), base, second, third, fourth, long];
        assert!(logs.iter().all(|one| logs.iter().all(|other| !one.has_forked_from(other))));
    }

    #[test]
    fn an_abandoned_history_loses_to_one_that_more_replicas_hold_and_that_is_in_use() {
        let monday = Lineage::default().led(1, 10);
        let wednesday = monday.led(2, 9000);
        let long = (2..600).fold(monday.clone(), |log, term| log.led(term, term * 10));
        for tuesday in [monday.led(2, 20), monday.led(2, 20).led(3, 30), monday.then(3, None), long] {
            assert!(tuesday.has_forked_from(&wednesday));
            assert_eq!(losers(&[&wednesday, &tuesday, &wednesday], &[0]), [1]);
            assert_eq!(losers(&[&wednesday, &tuesday, &wednesday], &[]), [0; 0]);
            assert_eq!(losers(&[&wednesday, &tuesday, &tuesday], &[0]), [0; 0]);
            assert_eq!(losers(&[&wednesday, &tuesday, &tuesday], &[]), [0; 0]);
            assert_eq!(losers(&[&wednesday, &tuesday, &monday], &[]), [0; 0]);
        }
    }

    #[test]
    fn a_log_that_a_forced_recovery_gave_up_loses_even_to_one_replica() {
        let kept = Lineage::default().led(1, 10);
        let (lost, forced) = (kept.led(2, 20), kept.led(TERMS + 1, 30));
        assert_eq!(losers(&[&lost, &lost, &forced], &[0, 2]), [0, 1]);
        assert_eq!(losers(&[&lost, &lost, &forced], &[0]), [0; 0], "the forced one may be the current history");
    }
}
