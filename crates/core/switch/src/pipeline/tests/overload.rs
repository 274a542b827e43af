//! Tests of a pipeline whose host or links are overloaded.

use super::rig::{Rig, assignment, holder};
use crate::mail::Message;
use fatewire_wire::blade::{FromBlade, Inbound};
use fatewire_wire::encode;
use fatewire_wire::page::Op;

/// Returns a rig with one read in flight, which no blade answers.
fn reading() -> Rig {
    let mut rig = Rig::new();
    rig.admit(1, 1, 1);
    rig.serve(1, &assignment(1, false, &[1, 2]));
    rig.request((1, 0, 0), Op::Read, 0, 0);
    rig.take_frames();
    rig
}

/// Returns the number of turns, `millis` apart, after which the read is also sent to the other replica.
fn turns_until_second_fetch(millis: u64) -> Option<u32> {
    let mut rig = reading();
    (1..100).find(|_| {
        rig.pass(millis);
        rig.take_frames().iter().any(|(_, frame)| matches!(Inbound::parse(frame), Ok(Inbound::Fetch(_))))
    })
}

#[test]
fn a_pipeline_that_is_itself_kept_waiting_gives_its_blades_more_turns_to_answer() {
    assert_eq!(turns_until_second_fetch(10), Some(3));
    assert!(turns_until_second_fetch(50).is_some_and(|turns| turns > 6));
}

#[test]
fn a_report_says_when_each_blade_last_sent_anything() {
    let mut rig = reading();
    let opened = rig.now;
    rig.pass(100);
    let answered = rig.now;
    rig.hear(rig.io.links[&2], &encode(&FromBlade::Pong));
    rig.pass(150);
    let Some(Message::Report(_, mut report)) = rig.io.messages.pop() else { panic!("no report") };
    report.heard.sort();
    assert_eq!(report.heard, [(holder(1).incarnation, opened), (holder(2).incarnation, answered)]);
}
