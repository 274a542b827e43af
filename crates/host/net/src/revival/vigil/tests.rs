use super::*;
use fatewire_wire::PipelineId;

const PAGES: Lane = Lane::Data(PipelineId(0));
const MS: Duration = Duration::from_millis(1);

fn at(millis: u32) -> Time {
    Time(0) + Duration::from_secs(100) + MS * millis
}

fn idle() -> Flow {
    Flow { delivered: 7, ..Flow::default() }
}

fn waiting() -> Flow {
    Flow { is_waiting: true, ..idle() }
}

fn resent() -> Flow {
    Flow { has_backed_off: true, ..waiting() }
}

/// An open link that has rested, and has then sent `frames`.
fn used(lane: Lane, frames: u32) -> Vigil {
    let mut vigil = Vigil::new(at(0), ([192, 0, 2, 1], 1).into(), lane);
    vigil.heard(false);
    assert_eq!(vigil.look(at(0), 0, idle), Finding::Rests);
    assert_eq!((0..frames).filter(|_| vigil.sent()).count(), 1);
    vigil
}

/// Looks every 25 ms in this range of milliseconds, or until the link rests.
fn looks(vigil: &mut Vigil, range: std::ops::Range<u32>, unanswered: u32, flow: Flow) -> Vec<Finding> {
    let mut found = Vec::new();
    for millis in range.step_by(25) {
        found.push(vigil.look(at(millis), unanswered, || flow));
        if found.last() == Some(&Finding::Rests) {
            break;
        }
    }
    found
}

fn is_replaced(vigil: &Vigil, millis: u32, echo: Flow, flow: Flow, patience: &mut Patience) -> bool {
    vigil.is_overtaken(at(millis), Pass { began: at(millis - 1), echo: Some(echo) }, patience, || flow)
}

#[test]
fn a_lone_request_that_is_answered_costs_no_system_call_and_no_nudge() {
    let mut vigil = used(PAGES, 1);
    vigil.heard(false);
    assert_eq!(vigil.look(at(25), 0, || unreachable!()), Finding::Rests);
}

#[test]
fn a_burst_is_nudged_once_and_an_unanswered_request_until_it_would_have_timed_out() {
    let nudges = |found: &[Finding]| found.iter().filter(|it| **it == Finding::NeedsNudge).count();
    let mut burst = used(PAGES, 9);
    burst.heard(false);
    let found = looks(&mut burst, 0..1000, 0, idle());
    assert_eq!((nudges(&found), found.last()), (1, Some(&Finding::Rests)));
    let found = looks(&mut used(PAGES, 1), 0..40_000, 0, idle());
    assert!((110..130).contains(&nudges(&found)) && found.last() == Some(&Finding::Rests));
    assert_eq!(looks(&mut used(Lane::Control, 9), 0..1000, 0, idle()), [Finding::Rests]);
}

#[test]
fn a_slow_link_that_makes_progress_is_never_probed() {
    let mut vigil = used(PAGES, 200);
    for step in 0..400 {
        assert_eq!(vigil.look(at(25 * step), 9, || Flow { delivered: step / 2, ..resent() }), Finding::Busy);
    }
}

#[test]
fn after_an_outage_the_first_pass_replaces_a_link_even_if_its_own_data_has_just_got_through() {
    for flow in [waiting(), Flow { delivered: 8, ..idle() }] {
        let mut vigil = used(PAGES, 1);
        assert_eq!(looks(&mut vigil, 0..110, 2, waiting()).last(), Some(&Finding::Stuck(Duration::ZERO)));
        looks(&mut vigil, 125..130, 2, flow);
        assert!(is_replaced(&vigil, 130, idle(), flow, &mut Patience::default()));
        vigil.heard(false);
        assert!(!is_replaced(&vigil, 130, idle(), flow, &mut Patience::default()));
    }
}

#[test]
fn one_lost_packet_is_left_to_tcp_and_a_lost_connection_is_not() {
    let (mut vigil, patience) = (used(PAGES, 1), &mut Patience::default());
    looks(&mut vigil, 0..210, 0, waiting());
    assert!(!is_replaced(&vigil, 210, idle(), waiting(), patience));
    looks(&mut vigil, 225..230, 0, resent());
    assert!(!is_replaced(&vigil, 230, idle(), Flow { delivered: 8, ..idle() }, patience));
    assert!(is_replaced(&vigil, 230, idle(), resent(), patience));
}

#[test]
fn a_probe_that_queued_or_lost_packets_replaces_nothing_for_two_seconds() {
    for echo in [Flow { least_round_trip: 30 * MS, ..idle() }, Flow { has_lost: true, ..idle() }] {
        let (mut vigil, patience) = (used(PAGES, 1), &mut Patience::default());
        looks(&mut vigil, 0..1900, 9, resent());
        assert!(!is_replaced(&vigil, 1900, echo, resent(), patience));
        assert!(is_replaced(&vigil, 2100, echo, resent(), patience));
    }
}

#[test]
fn a_host_that_only_answers_dials_has_a_dial_repeated_and_no_link_replaced() {
    let (pass, patience) = (Pass { began: at(3000), echo: None }, &mut Patience::default());
    let mut vigil = used(PAGES, 1);
    looks(&mut vigil, 0..3000, 9, resent());
    assert!(!vigil.is_overtaken(at(3001), pass, patience, resent));
    let dial = Vigil::new(at(0), vigil.address, PAGES);
    assert!(dial.is_overtaken(at(3001), pass, patience, || Flow { is_connecting: true, ..waiting() }));
}

#[test]
fn connections_that_keep_getting_lost_are_replaced_ever_later() {
    let mut patience = Patience::default();
    let mut needed = |millis| (1..).map(|n| 100 * n).find(|age| patience.is_spent(at(millis), MS * *age)).unwrap();
    assert_eq!([0, 50, 1000, 2000, 3000, 5000, 11_000].map(&mut needed), [200, 200, 400, 800, 1600, 1600, 200]);
}
