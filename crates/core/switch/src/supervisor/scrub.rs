//! Runs a scrub, which compares the replicas of every mirror group in the rack, a few groups at a time.

use super::groups::Groups;
use crate::mail::{Mail, Message};
use fatewire_wire::switch::{Answer, Scrubbed};
use fatewire_wire::view::{GroupRow, View};
use fatewire_wire::{GroupId, Io, Lane, LinkId, PartId};
use std::collections::BTreeSet;

const GROUPS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Scrubs {
    /// `askers` wait for the scrub in progress. `next_askers` asked after it began, so they wait for the next one.
    askers: Vec<LinkId>,
    next_askers: Vec<(LinkId, Option<PartId>)>,
    /// The blade whose mirrors the scrub in progress reads, unless it reads every copy.
    without: Option<PartId>,
    waiting: Vec<GroupId>,
    running: BTreeSet<GroupId>,
    results: Vec<Scrubbed>,
}

/// Whether the group has a copy on `blade`, and a mirror that may lack pages, because it is on a disk or was built from one.
fn has_mirror_on_disk(view: &View, row: &GroupRow, blade: PartId) -> bool {
    let mut mirrors = row.members.iter().filter(|it| it.part != blade).filter_map(|it| view.alive(*it));
    row.has_member(blade)
        && mirrors.any(|mirror| {
            row.floor.is_some() || mirror.is_on_disk || view.parts.get(&blade).is_some_and(|it| it.is_on_disk)
        })
}

impl Scrubs {
    pub fn ask(&mut self, link: LinkId, without: Option<PartId>) {
        self.next_askers.push((link, without));
    }

    pub fn scrubbed(&mut self, result: Scrubbed, groups: &Groups) {
        self.running.remove(&result.group);
        // A pipeline that releases a group in mid-scrub first reports it with zero copies. The group is queued again
        // for its next pipeline.
        if result.copies == 0 && groups.owner(result.group).is_none() {
            self.waiting.push(result.group);
        } else {
            self.results.push(result);
        }
    }

    pub fn tick(&mut self, view: &View, groups: &Groups, io: &mut impl Io<Mail>) {
        while !(self.askers.is_empty() && self.next_askers.is_empty()) && self.running.len() < GROUPS_AT_ONCE {
            match self.waiting.pop().map(|group| (group, groups.owner(group))) {
                Some((group, Some(owner))) => {
                    self.running.insert(group);
                    io.post(Lane::Data(owner), Mail(Message::Scrub(group, self.without)));
                }
                Some((group, None)) if view.groups.get(&group).is_some_and(|row| !row.is_missing()) => {
                    return self.waiting.push(group);
                }
                Some((_, None)) => {}
                None if self.running.is_empty() => {
                    // Groups that were deleted during the scrub are left out of the answer.
                    self.results.retain(|result| view.groups.contains_key(&result.group));
                    let answer = Answer::Scrub(std::mem::take(&mut self.results));
                    for link in &self.askers {
                        io.say(*link, &answer);
                    }
                    let without = self.next_askers.first().and_then(|(_, without)| *without);
                    self.askers = self.next_askers.extract_if(.., |it| it.1 == without).map(|it| it.0).collect();
                    self.without = without;
                    if !self.askers.is_empty() {
                        let is_wanted = |row| without.is_none_or(|blade| has_mirror_on_disk(view, row, blade));
                        self.waiting.extend(view.groups.iter().filter(|(_, row)| is_wanted(row)).map(|(id, _)| *id));
                    }
                }
                None => return,
            }
        }
    }
}
