//! Tests that a blade which sends wrong answers cannot crash a pipeline or corrupt its replies.

use super::rig::{PAGES, Rig, TERM, assignment, group, holder, pedigree};
use crate::mail::Message;
use fatewire_wire::Incarnation;
use fatewire_wire::blade::{Call, CorruptPage, Fetched, FromBlade, Inbound, Patch, SeqPoint, Tag, ToBlade};
use fatewire_wire::lineage::{Form, Term};
use fatewire_wire::page::{Op, Status};
use fatewire_wire::retry_table::RetryTable;
use fatewire_wire::{Closure, Epoch, Event, GroupId, Machine, PAGE_SIZE, Position, encode};
use rand::prelude::*;
use std::time::Duration;
use zerocopy::IntoBytes;

const GROUP: GroupId = GroupId(1 << 16);

/// Returns a rig with one region on `blades`, and one write in flight.
fn writing(blades: &[u16]) -> Rig {
    let mut rig = Rig::new();
    rig.admit(1, 1, 1);
    rig.serve(1, &assignment(1, false, blades));
    rig.request((1, 0, 0), Op::Write, 0, 0);
    rig
}

/// Has a blade confirm this many writes, which follow the term's first record.
fn applied(rig: &mut Rig, blade: u16, writes: u64) {
    let seq = 1 + writes;
    rig.hear(rig.io.links[&blade], SeqPoint { tag: Tag::Applied, group: GROUP.0.into(), seq: seq.into() }.as_bytes());
}

#[test]
fn a_blade_that_confirms_a_write_that_was_never_sent_loses_its_link() {
    let mut rig = writing(&[1, 2]);
    applied(&mut rig, 2, 1);
    applied(&mut rig, 1, 2);
    assert!(rig.io.links.keys().eq(&[2]));
    assert_eq!((rig.count(Status::Ok), rig.count(Status::Retry), rig.pipeline.shared.counters.malformed), (0, 1, 1));
}

#[test]
fn a_memory_blade_that_has_lost_a_confirmed_write_serves_nothing_and_its_tasks_are_told_why() {
    let mut rig = writing(&[1]);
    applied(&mut rig, 1, 1);
    rig.pipeline.handle(rig.now, Event::Closed { link: rig.io.links[&1], closure: Closure::Broken }, &mut rig.io);
    rig.pass(10);
    rig.open_copies(&assignment(1, false, &[1]));
    rig.request((1, 0, 0), Op::Read, 0, 0);
    for _ in 0..5 {
        rig.pass(250);
    }
    assert!(rig.take_frames().iter().all(|(_, frame)| matches!(Inbound::parse(frame), Ok(Inbound::Control(_)))));
    assert!(matches!(&rig.io.replies[1..], [(Status::Waiting, reason)] if reason.contains("lost")));
}

#[test]
fn a_blade_that_acknowledges_writes_is_not_stuck_while_its_pings_wait_behind_them() {
    let mut rig = writing(&[1, 2]);
    for slot in 1..40 {
        rig.request((1, 0, slot), Op::Write, 0, slot.into());
    }
    for seq in 1..40 {
        rig.pass(250);
        applied(&mut rig, 1, seq);
    }
    let Some(Message::Report(_, report)) = rig.io.messages.last() else { panic!("each round ends with a report") };
    let seconds: Vec<_> = report.unanswered.iter().map(|(blade, wait)| (blade.part.0, wait.as_secs())).collect();
    assert_eq!(seconds, [(1, 0), (2, 9)]);
}

#[test]
fn a_blade_is_not_stuck_while_no_link_to_it_can_be_made() {
    for (closure, turned_away) in [(Closure::Exhausted, &[][..]), (Closure::Ended, &[(1, 9)])] {
        let mut rig = writing(&[1, 2]);
        for _ in 0..40 {
            if let Some(link) = rig.io.links.remove(&1) {
                rig.pipeline.handle(rig.now, Event::Closed { link, closure }, &mut rig.io);
            }
            rig.pass(250);
        }
        let Some(Message::Report(_, report)) = rig.io.messages.last() else { panic!("each round ends with a report") };
        let seconds = |waits: &[(Incarnation, Duration)]| -> Vec<_> {
            waits.iter().map(|(blade, wait)| (blade.part.0, wait.as_secs())).collect()
        };
        assert_eq!(seconds(&report.unanswered), [(1, 0), (2, 9)]);
        assert_eq!(seconds(&report.turned_away), turned_away);
    }
}

#[test]
fn a_new_link_that_carries_nothing_shows_a_stuck_lane_only_once_it_has_outlived_any_dial() {
    for was_linked in [false, true] {
        let mut rig = if was_linked { writing(&[1]) } else { Rig::new() };
        match rig.io.links.remove(&1) {
            Some(link) => rig.pipeline.handle(rig.now, Event::Closed { link, closure: Closure::Broken }, &mut rig.io),
            None => rig.mail(Message::Assign(vec![(GROUP, assignment(1, false, &[1]))])),
        }
        let mut seconds_after = |rounds| {
            (0..rounds).for_each(|_| rig.pass(250));
            let Some(Message::Report(_, report)) = rig.io.messages.last() else { panic!("a round ends with a report") };
            [&report.unanswered, &report.turned_away].map(|waits| waits.first().map(|(_, wait)| wait.as_secs()))
        };
        assert_eq!(seconds_after(20), [Some(0), Some(4)]);
        assert_eq!(seconds_after(8), [Some(6), None]);
    }
}

/// Returns a random well-formed frame from a blade. It names a recent call or ticket, and its numbers are often
/// extreme.
fn nonsense(random: &mut StdRng, calls: &[Call], tickets: &[u64]) -> Vec<u8> {
    fn recent<T: Copy>(random: &mut StdRng, all: &[T]) -> Option<T> {
        all[all.len().saturating_sub(3)..].choose(random).copied()
    }
    let call = recent(random, calls).expect("the group has been opened");
    let ticket = recent(random, tickets).unwrap_or(0).into();
    let [term, seq, start] = [(); 3].map(|()| *[0, 1, 1, 1, 2, 2, 3, 4, u64::MAX].choose(random).unwrap());
    let [page, end, next_end] = [(); 3].map(|()| *[0, 0, 1, 64, 64, PAGES, PAGES, u32::MAX].choose(random).unwrap());
    let group = GROUP.0.into();
    match random.random_range(0..10) {
        0 => SeqPoint { tag: *[Tag::Applied, Tag::Synced].choose(random).unwrap(), group, seq: seq.into() }
            .as_bytes()
            .into(),
        1 => {
            let head = Fetched { tag: *[Tag::Data, Tag::Corrupt].choose(random).unwrap(), group, ticket };
            [head.as_bytes(), &vec![0; *[0, 1, PAGE_SIZE, 2 * PAGE_SIZE].choose(random).unwrap()]].concat()
        }
        2..5 => {
            let mut pedigree = pedigree(&["blade1".into(), "blade2".into()][..random.random_range(1..=2)], seq);
            match random.random_range(0..12) {
                0 => pedigree.position.term = term,
                1 => pedigree.lineage[0].start = Position { term, seq: start },
                2 => pedigree.lineage.push(Term {
                    id: TERM - 1,
                    start: Position { term: TERM, seq: start },
                    ..Term::numbered(0)
                }),
                3 => pedigree.lineage = vec![Term::numbered(term); random.random_range(0..3)],
                4 => pedigree.form = *[Form::Partial, Form::Stub, Form::Deleted].choose(random).unwrap(),
                _ => {}
            }
            encode(&FromBlade::Opened {
                call,
                pedigree,
                retry_table: RetryTable::default(),
                clean_shutdowns: Vec::new(),
            })
        }
        5 | 6 => {
            let corrupt = vec![
                CorruptPage { page, sum: random.random::<bool>().then_some(1), unchanged_since: None };
                random.random_range(0..2)
            ];
            encode(&FromBlade::Patch { call, end, next_end, patch: Patch { corrupt, ..Patch::default() } })
        }
        7 => encode(&FromBlade::Digests { call, end, digests: vec![(page, random.random::<bool>().then_some(1))] }),
        _ => encode(&FromBlade::Done { call }),
    }
}

#[test]
fn no_frames_from_blades_end_the_switch_or_make_it_send_a_port_more_than_a_page() {
    let (mut served, mut refused) = (0, 0);
    for seed in 0..1500 {
        let (mut random, mut rig) = (StdRng::seed_from_u64(seed), Rig::new());
        let mut row = assignment(1, random.random(), &[1, 2][..random.random_range(1..=2)]);
        row.rebuild_target = random.random::<bool>().then(|| holder(3));
        row.row.rebuild_target = row.rebuild_target.as_ref().map(|it| it.incarnation);
        if row.row.floor.is_some() && random.random() {
            // Every member has restarted, so the volume opens from its disks.
            for member in &mut row.row.members {
                member.epoch = Epoch(0);
            }
        }
        rig.admit(1, 1, 1);
        // Blade 4 has a link to the pipeline, and no copy of the group.
        rig.serve(1, &assignment(2, false, &[4]));
        rig.mail(Message::Assign(vec![(group(1, 0), row)]));
        let (mut calls, mut tickets) = (Vec::new(), Vec::new());
        for slot in 0..256 {
            for (_, frame) in rig.take_frames() {
                match Inbound::parse(&frame) {
                    Ok(Inbound::Fetch(fetch)) => tickets.push(fetch.ticket.get()),
                    Ok(Inbound::Control(
                        ToBlade::Open { call, .. }
                        | ToBlade::Stamp { call, .. }
                        | ToBlade::Build { call, .. }
                        | ToBlade::Free { call, .. }
                        | ToBlade::Adopt { call, .. }
                        | ToBlade::Digest { call, .. }
                        | ToBlade::Export { call, .. },
                    )) if call.group == GROUP => calls.push(call),
                    _ => {}
                }
            }
            for message in std::mem::take(&mut rig.io.messages) {
                match message {
                    Message::Commit(id, epoch, _) if random.random() => rig.mail(Message::Refused(id, epoch)),
                    Message::QueryWatermarks(id) => rig.mail(Message::WatermarkReport(id, Vec::new())),
                    _ => {}
                }
            }
            let op = *[Op::Read, Op::Read, Op::Write, Op::Probe, Op::Flush].choose(&mut random).unwrap();
            match (random.random_range(0..20), rig.io.links.values().copied().choose(&mut random)) {
                (0, _) => rig.mail(Message::Scrub(GROUP, None)),
                (6, _) => rig.mail(Message::Stray(GROUP, holder(4))),
                (1..4, _) => rig.request((1, 0, slot), op, 0, random.random_range(0..3)),
                (4..6, _) | (_, None) => rig.pass(60),
                (_, Some(link)) => rig.hear(link, &nonsense(&mut random, &calls, &tickets)),
            }
        }
        assert!(rig.io.replies.iter().all(|(_, body)| body.len() <= PAGE_SIZE), "seed {seed}");
        served += rig.count(Status::Ok);
        refused += rig.pipeline.shared.counters.malformed;
    }
    assert!(served > 200 && refused > 200, "{served} requests were served, and {refused} frames refused");
}
