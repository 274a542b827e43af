//! A model checker that explores every history of three replicas which elect leaders, commit entries, change their
//! voters, and restart from outdated or empty disks.
//!
//! It runs the real code for recovery plans and for the steps between configurations. Raft itself is a model in which a
//! call and its answer are one step that may happen at any time or never, which covers every partition. A candidate
//! keeps the votes, and a leader keeps the acknowledgements, of a replica that has restarted since.

use super::{LogStatus, Plan, Round};
use crate::raft::voters::{self, Voters};
use crate::raft::{LogId, ReplicaId, Vote};
use openraft::vote::RaftLeaderId;
use std::collections::{BTreeSet, HashSet, VecDeque};

const REPLICAS: usize = 3;
const ALL: u8 = 0b111;

/// A term, and the replica that was voted for in it.
type Ballot = (u8, u8);
/// Two sets of voters, each as a bit mask. They are equal unless the configuration is joint.
type Config = [u8; 2];

/// A log entry. It carries the configuration that is in force from this entry on.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
struct Entry {
    ballot: Ballot,
    config: Config,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
enum Role {
    /// The flag is set if the replica's disk lost something.
    Recovering(bool),
    Follower,
    /// The bit mask lists the replicas that have voted for this candidate.
    Candidate(u8),
    /// The array holds the length of the log that each replica has acknowledged.
    Leader([u8; REPLICAS]),
}

#[derive(Clone, PartialEq, Eq, Hash, Debug)]
struct Replica {
    role: Role,
    vote: Ballot,
    log: Vec<Entry>,
}

/// How many more of each event a history may have.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
struct Budget {
    campaigns: u8,
    changes: u8,
    restarts: u8,
}

#[derive(Clone, PartialEq, Eq, Hash, Debug)]
struct World {
    replicas: [Replica; REPLICAS],
    committed: Vec<Entry>,
    budget: Budget,
}

/// The rules under test.
#[derive(Clone, Copy)]
struct Rules {
    next_step: fn(&Voters, &BTreeSet<ReplicaId>) -> Option<Voters>,
    partner: fn(&Voters, ReplicaId) -> Option<ReplicaId>,
    may_campaign: fn(&Voters, ReplicaId) -> bool,
}

const SHIPPED: Rules =
    Rules { next_step: voters::next_step, partner: voters::partner, may_campaign: voters::may_campaign };

fn set_of(bits: u8) -> BTreeSet<ReplicaId> {
    (0..REPLICAS as u64).filter(|id| bits >> id & 1 == 1).collect()
}

fn bits_of(set: &BTreeSet<ReplicaId>) -> u8 {
    set.iter().map(|id| 1 << id).sum()
}

fn small(number: usize) -> u8 {
    number.try_into().unwrap()
}

impl Replica {
    fn last(&self) -> Option<(Ballot, usize)> {
        self.log.last().map(|entry| (entry.ballot, self.log.len()))
    }

    fn config(&self) -> Config {
        self.log.last().map_or([ALL; 2], |entry| entry.config)
    }

    fn voters(&self) -> Voters {
        let mut voters = self.config().map(set_of).to_vec();
        voters.dedup();
        voters
    }

    fn is_quorum(&self, bits: u8) -> bool {
        self.config().iter().all(|voters| (voters & bits).count_ones() * 2 > voters.count_ones())
    }

    fn is_member(&self) -> bool {
        !matches!(self.role, Role::Recovering(_))
    }

    fn log_status(&self, id: usize, rules: Rules) -> LogStatus {
        let log_id = |((term, leader), length): (Ballot, usize)| {
            LogId::new(RaftLeaderId::new(term.into(), leader.into()), length as u64)
        };
        LogStatus {
            member: self.is_member(),
            leads: matches!(self.role, Role::Leader(_)),
            vote: Some(Vote::new(self.vote.0.into(), self.vote.1.into())),
            last: self.last().map(log_id),
            partner: (rules.partner)(&self.voters(), id as u64),
        }
    }
}

impl World {
    /// The initial state, in which replica 0 leads, and the replicas in the mask `voters` vote and have its whole log.
    fn settled(voters: u8, budget: Budget) -> Self {
        let mut log = vec![Entry { ballot: (1, 0), config: [ALL; 2] }];
        let absent = Replica { role: Role::Follower, vote: (1, 0), log: log.clone() };
        if voters != ALL {
            log.extend([[ALL, voters], [voters; 2]].map(|config| Entry { ballot: (1, 0), config }));
        }
        let mut replicas = [0, 1, 2].map(|id| match voters >> id & 1 {
            1 => Replica { log: log.clone(), ..absent.clone() },
            _ => absent.clone(),
        });
        replicas[0].role = Role::Leader([0; REPLICAS]);
        Self { replicas, committed: log, budget }
    }

    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    /// Adds to `next` every state that one step of replica `me` leads to. It fails if such a step breaks a safety
    /// property.
    fn steps(&self, me: usize, rules: Rules, next: &mut Vec<Self>) -> Result<(), &'static str> {
        let replica = &self.replicas[me];
        let others = (0..REPLICAS).filter(|id| *id != me);
        let willing = others.filter(|id| self.replicas[*id].is_member() && self.replicas[*id].vote <= replica.vote);
        match replica.role {
            Role::Recovering(_) => return self.recoveries(me, rules, next),
            Role::Follower => {}
            Role::Candidate(votes) if replica.is_quorum(votes) => next.push(self.with(|world| {
                let entry = Entry { ballot: replica.vote, config: replica.config() };
                world.replicas[me].role = Role::Leader([0; REPLICAS]);
                world.replicas[me].log.push(entry);
            })),
            Role::Candidate(votes) => {
                for voter in willing.filter(|id| self.replicas[*id].last() <= replica.last()) {
                    next.push(self.with(|world| {
                        world.replicas[voter].vote = replica.vote;
                        world.replicas[voter].role = Role::Follower;
                        world.replicas[me].role = Role::Candidate(votes | 1 << voter);
                    }));
                }
            }
            Role::Leader(mut matched) => {
                matched[me] = small(replica.log.len());
                for follower in willing {
                    for length in usize::from(matched[follower]).max(1)..=replica.log.len() {
                        next.push(self.append(me, follower, length, matched)?);
                    }
                }
                self.changes(me, rules, next);
            }
        }
        let leads = matches!(replica.role, Role::Leader(_));
        if self.budget.campaigns > 0 && !leads && (rules.may_campaign)(&replica.voters(), me as u64) {
            next.push(self.with(|world| {
                world.budget.campaigns -= 1;
                world.replicas[me].vote = (replica.vote.0 + 1, small(me));
                world.replicas[me].role = Role::Candidate(1 << me);
            }));
        }
        self.restarts(me, next);
        Ok(())
    }

    fn append(&self, me: usize, to: usize, length: usize, mut matched: [u8; REPLICAS]) -> Result<Self, &'static str> {
        let (mut world, leader) = (self.clone(), &self.replicas[me]);
        let (follower, sent) = (&mut world.replicas[to], &leader.log[..length]);
        follower.vote = leader.vote;
        follower.role = Role::Follower;
        matched[to] = small(length);
        if !follower.log.starts_with(sent) {
            follower.log = sent.to_vec();
        }
        world.replicas[me].role = Role::Leader(matched);
        let holders = (0..REPLICAS).filter(|id| usize::from(matched[*id]) >= length).map(|id| 1 << id).sum();
        if sent[length - 1].ballot == leader.vote && leader.is_quorum(holders) && !self.committed.starts_with(sent) {
            if !sent.starts_with(&self.committed) {
                return Err("a committed entry was replaced");
            }
            world.committed = sent.to_vec();
        }
        Ok(world)
    }

    /// Adds the states in which the leader changes the voters. It may aim for any set that includes itself, and may
    /// pick another set at every step.
    fn changes(&self, me: usize, rules: Rules, next: &mut Vec<Self>) {
        let leader = &self.replicas[me];
        if self.budget.changes == 0 || !self.committed.starts_with(&leader.log) {
            return;
        }
        for goal in [ALL, 0b011, 0b101, 0b110].into_iter().filter(|goal| goal >> me & 1 == 1) {
            // If the voters already match the goal, the new entry stands for an ordinary command.
            let step = (rules.next_step)(&leader.voters(), &set_of(goal)).unwrap_or_else(|| leader.voters());
            let config = [&step[0], &step[step.len() - 1]].map(bits_of);
            next.push(self.with(|world| {
                world.budget.changes -= 1;
                world.replicas[me].log.push(Entry { ballot: leader.vote, config });
            }));
        }
    }

    /// Adds the states in which replica `me` restarts. It may come back with an outdated or empty disk, unless another
    /// replica is still recovering from that.
    fn restarts(&self, me: usize, next: &mut Vec<Self>) {
        if self.budget.restarts == 0 {
            return;
        }
        let restarted = self.with(|world| {
            world.budget.restarts -= 1;
            world.replicas[me].role = Role::Recovering(false);
        });
        if self.replicas.iter().all(|replica| replica.role != Role::Recovering(true)) {
            next.extend((0..=self.replicas[me].log.len()).map(|kept| {
                restarted.with(|world| {
                    let replica = &mut world.replicas[me];
                    replica.log.truncate(kept);
                    replica.vote = replica.log.last().map_or((0, 0), |entry| entry.ballot);
                    replica.role = Role::Recovering(true);
                })
            }));
        }
        next.push(restarted);
    }

    fn recoveries(&self, me: usize, rules: Rules, next: &mut Vec<Self>) -> Result<(), &'static str> {
        for answering in (0..=ALL).filter(|bits| bits >> me & 1 == 1) {
            let answering = (0..REPLICAS).filter(|id| answering >> id & 1 == 1);
            let heard = answering.clone().map(|id| (id as u64, self.replicas[id].log_status(id, rules))).collect();
            let abandoned = &BTreeSet::new();
            let round = Round { count: 3, me: me as u64, heard, abandoned, campaigns_over: true, begun: true };
            let Plan::Adopt { from, .. } = round.plan() else { continue };
            let log = self.replicas[usize::try_from(from).unwrap()].log.clone();
            // A replica grants leases once it has applied this log, so the log must hold every committed promotion.
            if !log.starts_with(&self.committed) {
                return Err("a replica recovered without a committed entry");
            }
            let vote = answering.map(|id| self.replicas[id].vote).max().unwrap();
            next.push(self.with(|world| world.replicas[me] = Replica { role: Role::Follower, vote, log }));
        }
        Ok(())
    }
}

/// Explores every state within the budget. Returns their number, or the first safety property that one of them breaks.
fn search(rules: Rules, budget: Budget) -> Result<usize, String> {
    let mut queue: VecDeque<_> = [ALL, 0b011].map(|voters| World::settled(voters, budget)).into();
    let (mut seen, mut next) = (HashSet::new(), Vec::new());
    while let Some(world) = queue.pop_front() {
        for me in 0..REPLICAS {
            world.steps(me, rules, &mut next).map_err(|broken| format!("{broken}, by {me} in {world:?}"))?;
        }
        let fingerprint = |world: &World| {
            let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
            std::hash::Hash::hash(world, &mut hasher);
            hasher.digest128()
        };
        queue.extend(next.drain(..).filter(|world| seen.insert(fingerprint(world))));
    }
    Ok(seen.len())
}

const QUICK: Budget = Budget { campaigns: 1, changes: 2, restarts: 2 };

#[test]
fn no_short_history_loses_a_committed_entry() {
    println!("{} states", search(SHIPPED, QUICK).unwrap());
}

#[test]
#[ignore = "takes minutes; run it after a change to recovery or to the voters"]
fn no_longer_history_loses_a_committed_entry() {
    std::thread::scope(|scope| {
        for (campaigns, changes, restarts) in [(1, 4, 2), (2, 2, 2), (1, 2, 3)] {
            let budget = Budget { campaigns, changes, restarts };
            scope.spawn(move || println!("{budget:?}: {} states", search(SHIPPED, budget).unwrap()));
        }
    });
}

#[test]
fn one_of_two_voters_recovers_from_the_other_alone() {
    let world = World::settled(0b011, QUICK);
    let plan = |me: usize, other: usize| {
        let heard =
            [(me as u64, LogStatus::default()), (other as u64, world.replicas[other].log_status(other, SHIPPED))];
        let abandoned = &BTreeSet::new();
        Round { count: 3, me: me as u64, heard: heard.into(), abandoned, campaigns_over: false, begun: true }.plan()
    };
    assert_eq!(plan(0, 1), Plan::Adopt { from: 1, leap: false });
    assert_eq!(plan(1, 0), Plan::Adopt { from: 0, leap: false });
    assert_eq!(plan(2, 0), Plan::Wait(vec![1]));
    assert_eq!(plan(0, 2), Plan::Wait(vec![1]));
}

#[test]
fn the_search_finds_the_loss_if_a_rule_is_left_out() {
    let drops_at_once: fn(&Voters, &BTreeSet<ReplicaId>) -> _ = |now, goal| match &now[..] {
        [all] if all.len() > goal.len() => Some(vec![goal.clone()]),
        _ => voters::next_step(now, goal),
    };
    let adds_at_once: fn(&Voters, &BTreeSet<ReplicaId>) -> _ = |now, goal| match &now[..] {
        [pair] if pair.len() < goal.len() => Some(vec![goal.clone()]),
        _ => voters::next_step(now, goal),
    };
    let trusts_a_joint: fn(&Voters, ReplicaId) -> _ =
        |last, me| last.iter().find_map(|voters| voters::partner(&vec![voters.clone()], me));
    for rules in [
        Rules { next_step: drops_at_once, ..SHIPPED },
        Rules { next_step: adds_at_once, ..SHIPPED },
        Rules { partner: trusts_a_joint, ..SHIPPED },
        Rules { may_campaign: |last, me| last.iter().any(|voters| voters.contains(&me)), ..SHIPPED },
    ] {
        assert!(search(rules, QUICK).unwrap_err().contains("committed entry"));
    }
}
