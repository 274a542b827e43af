//! Recovery, which a replica runs at every start before it takes any part in Raft.
//!
//! Raft is unsafe if a voter forgets a vote or an entry, and a replica cannot tell whether its disk was wiped or rolled
//! back. So it asks the other replicas for their votes and logs, and adopts a vote and a log that cover anything that
//! its earlier incarnations may have promised. After that it is an ordinary member.
//!
//! Storing that log may take any time, and the others may commit meanwhile. So recovery adds nothing to a log that
//! could make it win an election over those commits.
//!
//! The group of a rack that the topology leaves out is *dormant*. It recovers, so that a fresh disk gets the log, but does
//! not go on to Raft. To the others it is a replica that has restarted as soon as it had recovered.

#[cfg(test)]
mod search;

use super::era::Start;
use super::lineage::{self, Lineage};
use super::log::{Image, Log};
use super::peers::Peers;
use super::voters::{self, Voters};
use super::{Entry, LogId, ReplicaId, Vote, era};
use crate::calls::PeerCall;
use crate::charter::{Charter, Difference};
use fatewire_wire::RackId;
use futures_util::future::join_all;
use openraft::vote::RaftLeaderId;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// How long a round of questions waits for its answers.
const ROUND: Duration = Duration::from_millis(250);
const ROUND_GAP: Duration = Duration::from_millis(20);
/// The gap for a dormant group, on which no command waits.
const DORMANT_ROUND_GAP: Duration = Duration::from_millis(200);

type Each<T> = BTreeMap<ReplicaId, T>;

/// What a replica tells a recovering replica about its vote and its log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LogStatus {
    /// Whether the replica has finished its own recovery, so that its vote and log can be trusted.
    pub member: bool,
    /// Whether the replica is the leader that `vote` elected.
    pub leads: bool,
    /// Whether the replica is recovering, and the operator has told it to abandon a log.
    pub forced: bool,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// See [`super::voters::partner`].
    pub partner: Option<ReplicaId>,
    /// Whether the replica has led, or has followed a leader, since it started.
    pub in_touch: bool,
    /// See [`super::machine::origin`].
    pub origin: Option<u64>,
}

impl LogStatus {
    /// Whether the log holds nothing beyond the entry with which every log begins.
    fn blank(&self) -> bool {
        self.last.next_index() <= 1
    }

    /// Counts a recovering replica as if it had an empty disk.
    fn disown(&mut self) {
        if !self.member {
            *self = Self { forced: self.forced, ..Self::default() };
        }
    }

    /// Whether this replica took part in every election and commit, and `replica` is its only fellow voter.
    ///
    /// A cold or forced start may have gone on without it. Its log shows that only once it has the entries that followed, and
    /// its vote only once it has heard from a leader.
    fn vouches_for(&self, replica: ReplicaId) -> bool {
        self.in_touch && self.partner == Some(replica) && self.last >= Some(era::start(self.vote))
    }
}

/// What a replica knows after one round of questions.
struct Round<'a> {
    count: u64,
    me: ReplicaId,
    /// The status of this replica, and of each other replica that answered.
    heard: BTreeMap<ReplicaId, LogStatus>,
    abandoned: &'a BTreeSet<ReplicaId>,
}

#[derive(Debug, PartialEq, Eq)]
enum Plan {
    /// Copy the log of replica `from`.
    Adopt { from: ReplicaId, start: Start },
    /// Try again, because these replicas have not answered.
    Wait(Vec<ReplicaId>),
    /// Try again, because these replicas have empty disks, and may have been the only ones with some commands.
    Emptied(Vec<ReplicaId>),
}

impl Round<'_> {
    fn vote(&self) -> Option<Vote> {
        self.heard.values().map(|log_status| log_status.vote).fold(None, later)
    }

    /// Whether the operator has abandoned a log. Every replica that hears of it counts its own recovery as forced, so
    /// that none serves before the next leader has taken note.
    fn forced(&self) -> bool {
        self.heard.values().any(|log_status| log_status.forced)
    }

    /// The vote to adopt.
    fn next_vote(&self, start: Start) -> Option<Vote> {
        later(self.vote(), start.vote(self.vote()))
    }

    /// The id of the entry that makes every replica a voter again, if this replica must append one to a log that ends
    /// at `last` with these `voters`. Without it, one of two voters could never be elected once the other is abandoned.
    ///
    /// No leader wrote this entry. So only one of the two may add it, because they commit nothing while one recovers.
    /// It stays in the term of `last`, so that any later leader's entries outrank it, under an id that no replica has.
    fn restoration(&self, start: Start, last: LogId, voters: &Voters) -> Option<LogId> {
        let author = RaftLeaderId::new(last.leader_id.term, last.leader_id.node_id + self.count);
        let partner = voters::needed_with(voters, self.me)?;
        (start == Start::Forced && !self.heard.contains_key(&partner)).then(|| LogId::new(author, last.index + 1))
    }

    /// Decides whose log to adopt. The newest log among the answers is adopted in any of these cases:
    ///
    /// 1. A majority of the other replicas are members, and the latest leader is one of them. The leader's log then
    ///    holds every entry that this replica acknowledged and that can still be committed. The leader must be among
    ///    them, because it may yet count an acknowledgement that only it remembers. A vote that this replica has
    ///    forgotten is known to one of them, or does not count: see [`super::campaign`].
    /// 2. A member has this replica as its only fellow voter. That member took part in every election and commit.
    /// 3. Every replica has answered. The start is cold if those that have restarted could have committed by themselves.
    /// 4. The operator has abandoned every replica that is silent.
    ///
    /// Case 3 needs the operator too if a majority has empty disks, and another log shows that the group has had a
    /// leader. A disk that is not mounted yet looks the same, and so does an answer from before the first election.
    fn plan(&self) -> Plan {
        let silent: Vec<_> = (0..self.count).filter(|id| !self.heard.contains_key(id)).collect();
        let count = |wanted: fn(&LogStatus) -> bool| self.heard.values().filter(|it| wanted(it)).count() as u64;
        let led = self.heard.values().any(|log_status| log_status.leads && log_status.vote == self.vote());
        let leader_has_all = led && count(|log_status| log_status.member) > (self.count - 1) / 2;
        let best = self.heard.iter().max_by_key(|(id, log_status)| (log_status.last, **id == self.me));
        let (&from, best) = best.expect("a replica hears itself");
        let partner_has_all = self.heard.values().any(|log_status| log_status.vouches_for(self.me));
        if partner_has_all || leader_has_all {
            Plan::Adopt { from, start: Start::Warm }
        } else if silent.is_empty() {
            let is_empty = |it: &LogStatus| it.last.is_none() && !it.member;
            let emptied: Vec<_> = self.heard.iter().filter(|(_, it)| is_empty(it)).map(|(id, _)| *id).collect();
            let start = match count(|it| !it.member) > self.count / 2 {
                _ if self.forced() => Start::Forced,
                _ if emptied.len() as u64 > self.count / 2 && !best.blank() => return Plan::Emptied(emptied),
                true => Start::Cold,
                false => Start::Warm,
            };
            Plan::Adopt { from, start }
        } else if silent.iter().all(|id| self.abandoned.contains(id)) {
            Plan::Adopt { from, start: Start::Forced }
        } else {
            Plan::Wait(silent)
        }
    }
}

fn later(one: Option<Vote>, other: Option<Vote>) -> Option<Vote> {
    if other > one { other } else { one }
}

/// How a group comes to be started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// The topology has the rack, and earlier lives of this replica may have taken part in it.
    Restart,
    /// The topology leaves the rack out.
    Dormant,
    /// The rack has been added, and no replica had its log when this one started. So this one has promised nothing, and
    /// has nothing to recover.
    NewRack,
}

/// The progress of one group's recovery, which the rest of the replica can read and influence.
pub struct Recovery {
    /// The origin of the log on this replica's disk.
    origin: Mutex<Option<u64>>,
    abandoned: Mutex<BTreeSet<ReplicaId>>,
    obstacle: Mutex<Obstacle>,
    is_dormant: watch::Sender<bool>,
    is_new: bool,
}

/// What kept the last round from ending the recovery.
#[derive(Default)]
enum Obstacle {
    #[default]
    None,
    Silent {
        replicas: Vec<ReplicaId>,
        all_blank: bool,
    },
    /// See [`Plan::Emptied`].
    Emptied(Vec<ReplicaId>),
    Differs(ReplicaId, Difference),
    /// These two replicas hold logs of different origins.
    Foreign(ReplicaId, ReplicaId),
    /// The logs of these two replicas have forked, and neither is [`lineage::outvoted`].
    Forked(ReplicaId, ReplicaId),
}

impl Recovery {
    pub fn new(origin: Option<u64>, occasion: Occasion) -> Self {
        let (is_dormant, is_new) = (watch::Sender::new(occasion == Occasion::Dormant), occasion == Occasion::NewRack);
        Self { origin: Mutex::new(origin), abandoned: Mutex::default(), obstacle: Mutex::default(), is_dormant, is_new }
    }

    /// Lets the recovery of a dormant group end.
    pub fn wake(&self) {
        self.is_dormant.send_replace(false);
    }

    /// The origin of the log that this replica started with, or has adopted.
    pub fn origin(&self) -> Option<u64> {
        *self.origin.lock()
    }

    /// Stops waiting for the log of `replica`.
    pub fn abandon(&self, replica: ReplicaId) {
        self.abandoned.lock().insert(replica);
    }

    /// Whether the operator has abandoned a log.
    pub fn is_forced(&self) -> bool {
        !self.abandoned.lock().is_empty()
    }

    /// A message that says which replicas the recovery is waiting for, and what the operator can do about it.
    pub fn reason(&self, peers: &Peers) -> String {
        let me = peers.name(peers.me);
        match &*self.obstacle.lock() {
            Obstacle::Differs(other, difference) => format!(
                "{me} refuses {}, whose topology differs: {difference}; \
                 start the host that is wrong from the others' topology, in a new folder",
                peers.name(*other)
            ),
            Obstacle::Foreign(one, other) => format!(
                "{} hold the logs of different clusters; \
                 `fatewire controller replace NAME --force` sets the one that is wrong aside",
                peers.list([*one, *other])
            ),
            Obstacle::Forked(one, other) => format!(
                "the logs of {} have gone different ways, as after a return to a backup; restore the right folder, \
                 or set the wrong one aside with `fatewire controller replace NAME --force`",
                peers.list([*one, *other])
            ),
            Obstacle::Emptied(replicas) => format!(
                "{} have empty disks, and may have been the only ones with the last commands; put their folders back \
                 and restart them, or go on without those commands with `fatewire controller replace {} --force`",
                peers.list(replicas.iter().copied()),
                peers.name(replicas[0])
            ),
            Obstacle::Silent { replicas, all_blank } => {
                let Some(first) = replicas.first().map(|id| peers.name(*id)) else {
                    return format!("{me} is catching up");
                };
                let (plight, first_step) = match all_blank {
                    true => {
                        ("cannot begin a new log", "in a new cluster, run `fatewire up` on the other hosts; otherwise ")
                    }
                    false => ("has restarted and cannot catch up", ""),
                };
                format!(
                    "{me} {plight} without {}; {first_step}run `fatewire start {first}`, \
                     or if it is lost for good, `fatewire controller replace {first} --force`",
                    peers.list(replicas.iter().copied())
                )
            }
            Obstacle::None => format!("{me} is catching up"),
        }
    }

    /// Returns once `log` is safe to vote with, and the group is not dormant.
    pub async fn run(&self, peers: &Peers, rack: RackId, log: &Log) -> io::Result<()> {
        if self.is_new && log.image().last().is_none() {
            let mut image = Image::default();
            make_all_voters(&mut image, first_entry(), peers.count());
            return log.adopt(image).await;
        }
        self.adopt_best(peers, rack, log).await?;
        if *self.is_dormant.borrow() {
            drop(self.is_dormant.subscribe().wait_for(|is_dormant| !is_dormant).await);
            self.adopt_best(peers, rack, log).await?;
        }
        Ok(())
    }

    async fn adopt_best(&self, peers: &Peers, rack: RackId, log: &Log) -> io::Result<()> {
        let mut begun = false;
        loop {
            let (mut heard, mut lineages, mut refused) = ask_around(peers, rack).await;
            let mut image = log.image().clone();
            let mut abandoned = self.abandoned.lock().clone();
            let forced = !abandoned.is_empty();
            heard.insert(
                peers.me,
                LogStatus {
                    forced,
                    vote: image.vote,
                    last: image.last(),
                    origin: self.origin(),
                    ..LogStatus::default()
                },
            );
            refused.extend(take_foreign(&mut heard, peers.me));
            lineages.insert(peers.me, Lineage::of(&image));
            lineages.retain(|id, _| heard.contains_key(id));
            for id in lineage::outvoted(&lineages, |id| heard[&id].member) {
                lineages.remove(&id);
                heard.entry(id).and_modify(LogStatus::disown);
                if id == peers.me {
                    image = Image::default();
                }
            }
            refused.extend(take_forked(&mut heard, &lineages, peers.me));
            // A replica that is refused may be running Raft, so it is not given up until it stops.
            abandoned.retain(|id| !refused.contains_key(id));
            let round = Round { count: peers.count(), me: peers.me, heard, abandoned: &abandoned };
            begun |= !round.heard.values().all(LogStatus::blank);
            match round.plan() {
                Plan::Wait(replicas) => {
                    let silent = Obstacle::Silent { replicas, all_blank: !begun };
                    *self.obstacle.lock() = refused.into_values().next().unwrap_or(silent);
                }
                Plan::Emptied(replicas) => *self.obstacle.lock() = Obstacle::Emptied(replicas),
                Plan::Adopt { from, start } => {
                    *self.obstacle.lock() = Obstacle::None;
                    if from != peers.me {
                        let Some(copy) = copy_log(peers, from, rack, round.heard[&from].last).await else { continue };
                        image = copy;
                    }
                    image.vote = later(image.vote, round.next_vote(start));
                    complete(&mut image, &round, start);
                    tracing::info!(%rack, from = peers.name(from), ?start, entries = image.last().next_index(), "took the best log");
                    *self.origin.lock() = round.heard[&from].origin.or(self.origin());
                    return log.adopt(image).await;
                }
            }
            let gap = if *self.is_dormant.borrow() { DORMANT_ROUND_GAP } else { ROUND_GAP };
            sleep(gap).await;
        }
    }
}

/// Copies the log of replica `from`, at least up to `last`. The pieces are consistent even if that log changes
/// meanwhile: each follows an entry that the source still has, and two Raft logs that share an entry share all earlier
/// ones.
async fn copy_log(peers: &Peers, from: ReplicaId, rack: RackId, last: Option<LogId>) -> Option<Image> {
    let mut copy: Image = peers.call_in_turn(from, rack, PeerCall::Image).await.ok()?;
    while copy.last() < last {
        copy.trim();
        let mut piece = peers.call_in_turn(from, rack, PeerCall::EntriesAfter(copy.last()?)).await.ok()?;
        copy.entries.append(&mut piece);
    }
    Some(copy)
}

/// The status of each replica that answers with this one's charter, and why each of the others that answer is refused.
async fn ask_around(peers: &Peers, rack: RackId) -> (Each<LogStatus>, Each<Lineage>, Each<Obstacle>) {
    let deadline = Instant::now() + ROUND + peers.timing.slack() * 2;
    let ask = |id| async move { Some((id, peers.call(id, rack, PeerCall::LogStatus, deadline).await.ok()?)) };
    let answers: Vec<Option<(_, (Charter, _))>> = join_all(peers.others().map(ask)).await;
    let (mut heard, mut lineages, mut differing) = (Each::new(), Each::new(), Each::new());
    for (id, (charter, (log_status, lineage))) in answers.into_iter().flatten() {
        match peers.charter.difference(&charter) {
            None => _ = (heard.insert(id, log_status), lineages.insert(id, lineage)),
            Some(difference) => _ = differing.insert(id, Obstacle::Differs(id, difference)),
        }
    }
    (heard, lineages, differing)
}

/// Removes the replicas whose logs have another origin than this one's, or than a member's if this one's has none. Terms
/// say nothing about which of two such logs is the one to keep.
fn take_foreign(heard: &mut BTreeMap<ReplicaId, LogStatus>, me: ReplicaId) -> Vec<(ReplicaId, Obstacle)> {
    let origins = heard.iter().filter_map(|(id, it)| Some((*id == me, it.member, *id, it.origin?)));
    let Some((.., holder, origin)) = origins.max() else { return Vec::new() };
    let foreign = heard.extract_if(.., |_, it| it.origin.is_some_and(|theirs| theirs != origin));
    foreign.map(|(id, _)| (id, Obstacle::Foreign(holder, id))).collect()
}

/// Removes the other replicas whose logs have forked from any that is left.
fn take_forked(heard: &mut Each<LogStatus>, lineages: &Each<Lineage>, me: ReplicaId) -> Vec<(ReplicaId, Obstacle)> {
    let rival = |lineage| lineages.iter().find(|(_, other)| other.has_forked_from(lineage)).map(|(id, _)| *id);
    let others = lineages.iter().filter(|(id, _)| **id != me);
    let forked: Vec<_> = others.filter_map(|(id, it)| Some((*id, Obstacle::Forked(rival(it)?, *id)))).collect();
    heard.retain(|id, _| forked.iter().all(|(other, _)| other != id));
    forked
}

/// Prepares an adopted log for use. An empty log gets its first entry, which is the same on every replica.
fn complete(image: &mut Image, round: &Round<'_>, start: Start) {
    image.trim();
    let log_id = match image.last() {
        None => Some(first_entry()),
        Some(last) => round.restoration(start, last, &image.voters()),
    };
    if let Some(log_id) = log_id {
        make_all_voters(image, log_id, round.count);
    }
}

fn first_entry() -> LogId {
    LogId::new(RaftLeaderId::new(0, 0), 0)
}

fn make_all_voters(image: &mut Image, log_id: LogId, count: u64) {
    let all = openraft::Membership::new_with_defaults(vec![(0..count).collect()], []);
    image.entries.insert(log_id.index, Entry { log_id, payload: EntryPayload::Membership(all) });
}

#[cfg(test)]
mod tests {
    use super::Start::{Cold, Forced, Warm};
    use super::*;

    /// The status of a recovering replica that voted for replica 1 in `term`, and has `entries` entries from that term.
    fn restarted(term: u64, entries: u64) -> LogStatus {
        let last = entries.checked_sub(1).map(|index| LogId::new(RaftLeaderId::new(term, 1), index));
        LogStatus { vote: Some(Vote::new_committed(term, 1)), last, ..LogStatus::default() }
    }

    fn follower(term: u64, entries: u64) -> LogStatus {
        LogStatus { member: true, ..restarted(term, entries) }
    }

    fn leader(term: u64, entries: u64) -> LogStatus {
        LogStatus { leads: true, ..follower(term, entries) }
    }

    /// The plan of replica 0 among `count` replicas, when the first few of them answer with `heard`.
    fn plan(count: u64, heard: &[LogStatus], abandoned: &[ReplicaId]) -> Plan {
        let (heard, abandoned) = ((0..).zip(heard.iter().copied()).collect(), abandoned.iter().copied().collect());
        Round { count, me: 0, heard, abandoned: &abandoned }.plan()
    }

    const fn adopt(from: ReplicaId, start: Start) -> Plan {
        Plan::Adopt { from, start }
    }

    #[test]
    fn one_of_two_others_is_no_majority() {
        assert_eq!(plan(3, &[restarted(2, 9), leader(2, 9)], &[]), Plan::Wait(vec![2]));
    }

    #[test]
    fn five_ride_out_a_death_and_a_restart() {
        let heard = [LogStatus::default(), leader(2, 9), follower(2, 8), follower(2, 8)];
        assert_eq!(plan(5, &heard, &[]), adopt(1, Warm));
    }

    #[test]
    fn a_majority_without_the_latest_leader_is_not_enough() {
        let leaderless = [restarted(1, 3), follower(2, 8), follower(2, 8), follower(2, 8)];
        assert_eq!(plan(5, &leaderless, &[]), Plan::Wait(vec![4]));
        let deposed = [restarted(1, 3), leader(2, 8), follower(2, 8), follower(3, 9)];
        assert_eq!(plan(5, &deposed, &[]), Plan::Wait(vec![4]));
    }

    #[test]
    fn replicas_that_recover_do_not_vouch_for_each_other() {
        let heard = [restarted(1, 3), leader(2, 8), follower(2, 8), restarted(2, 8)];
        assert_eq!(plan(5, &heard, &[]), Plan::Wait(vec![4]));
    }

    #[test]
    fn in_a_cold_start_the_later_term_beats_the_longer_log() {
        assert_eq!(plan(3, &[restarted(2, 50), LogStatus::default(), restarted(3, 9)], &[]), adopt(2, Cold));
        assert_eq!(plan(3, &[LogStatus::default(); 3], &[]), adopt(0, Cold));
        assert_eq!(plan(1, &[restarted(2, 50)], &[]), adopt(0, Cold));
    }

    #[test]
    fn a_first_start_is_not_taken_for_lost_logs() {
        let (recovering, waiting) = (LogStatus::default(), LogStatus { member: true, ..LogStatus::default() });
        assert_eq!(plan(5, &[recovering, waiting, waiting, follower(1, 30), waiting], &[]), adopt(3, Warm));
        // The first leader had passed no entry on when all stopped.
        assert_eq!(plan(3, &[restarted(1, 1), restarted(1, 2), recovering], &[]), adopt(1, Cold));
    }

    #[test]
    fn a_start_is_cold_only_if_a_majority_has_restarted() {
        assert_eq!(plan(3, &[restarted(2, 8), follower(2, 9), follower(2, 9)], &[]), adopt(2, Warm));
        assert_eq!(plan(3, &[restarted(2, 8), restarted(2, 8), leader(2, 9)], &[]), adopt(2, Cold));
    }

    #[test]
    fn a_majority_of_empty_disks_waits_for_the_operator() {
        let (empty, forced) = (LogStatus::default(), LogStatus { forced: true, ..LogStatus::default() });
        assert_eq!(plan(3, &[empty, empty, follower(2, 9)], &[]), Plan::Emptied(vec![0, 1]));
        assert_eq!(plan(3, &[restarted(2, 9), empty, empty], &[]), Plan::Emptied(vec![1, 2]));
        assert_eq!(plan(3, &[forced, empty, follower(2, 9)], &[1]), adopt(2, Forced));
    }

    #[test]
    fn a_replica_that_hears_of_a_forced_recovery_is_forced_too() {
        let forced = LogStatus { forced: true, ..restarted(2, 9) };
        assert_eq!(plan(3, &[restarted(2, 8), LogStatus::default(), forced], &[]), adopt(2, Forced));
    }

    #[test]
    fn a_forced_recovery_waits_for_those_that_were_not_given_up() {
        assert_eq!(plan(3, &[restarted(2, 8), restarted(2, 9)], &[2]), adopt(1, Forced));
        assert_eq!(plan(3, &[restarted(2, 8)], &[2]), Plan::Wait(vec![1, 2]));
    }
}
