//! Tests the client's status call against three mock replicas, some of which fall silent when they are asked.

use super::*;
use crate::RackReport;
use fatewire_config::{Config, Folder, Part};
use fatewire_control_state::status::{PartHealth, RackStatus};
use fatewire_net::{Authority, Credentials, Driver, Listener};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Event, Io, Version};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const RACK: RackId = RackId(0);
const WITHIN: Duration = Duration::from_secs(2);

/// What a mock does when it is asked for a status.
#[derive(Clone, Copy)]
enum Behaviour {
    Answers,
    AnswersStale,
    /// The mock answers nothing from then on, as if it had been paused or cut off.
    FallsSilent,
    /// The mock answers probes at once, but gives the status only after the caller's time limit.
    IsSlow,
}

/// Runs mock replica `number` until `is_over` is set. Replica 0 is the leader. Each mock reports its number as the
/// rack's version, so that a test can tell which one answered.
fn mock(number: u64, behaviour: Behaviour, credentials: &Credentials, listener: Listener, is_over: &AtomicBool) {
    let mut driver = Driver::<()>::new(credentials).unwrap();
    driver.listen(listener).unwrap();
    let (leads, declared_at, without_vote, trouble) = (number == 0, Time(0), None, None);
    let (rack, recovering, caught_up, term, applied, compacted) = (RACK, false, true, 1, 9 - number, 0);
    let mine = RackReport {
        rack,
        recovering,
        caught_up,
        without_vote,
        leads,
        term,
        applied,
        stored: applied,
        compacted,
        declared_at,
        trouble,
    };
    let report = Report {
        pid: 1,
        data_dir: String::new(),
        unheard: Vec::new(),
        racks: vec![mine],
        left_out: Vec::new(),
        strangers: Vec::new(),
    };
    let racks = vec![RackStatus { version: Version(number), ..RackStatus::default() }];
    let stale = matches!(behaviour, Behaviour::AnswersStale).then(|| "unconfirmed".to_owned());
    let reading = Reading { answer: Answer::Status(Status { racks, ..Status::default() }), stale };
    let (mut is_silent, mut owed) = (false, None);
    while !is_over.load(Relaxed) {
        driver.poll(now() + WAIT_STEP, |now, event, driver| {
            let Event::Frame(link, frame) = event else { return };
            let (serial, body) = calls::split(frame).unwrap();
            match (postcard::from_bytes(body).unwrap(), behaviour) {
                _ if is_silent => {}
                (Call::Report, _) => driver.send(link, &calls::frame(serial, &Ok::<_, String>(&report)), &[]),
                (_, Behaviour::FallsSilent) => is_silent = true,
                (_, Behaviour::IsSlow) => owed = Some((now + WITHIN + WITHIN / 4, link, serial)),
                _ => owed = Some((now, link, serial)),
            }
        });
        if let Some((_, link, serial)) = owed.take_if(|(due, ..)| *due <= now()) {
            driver.send(link, &calls::frame(serial, &Ok::<_, String>(&reading)), &[]);
        }
    }
}

/// Gets a status from mocks with these behaviours, and checks that the client did not run into its final deadline.
fn status_from(behaviours: [Behaviour; 3]) -> Status {
    let (dir, authority, is_over) = (tempfile::tempdir().unwrap(), Authority::generate(), &AtomicBool::new(false));
    let mut config = Config::new(Folder::at(dir.path()).unwrap(), "here");
    let (status, waited) = std::thread::scope(|scope| {
        for (number, behaviour) in (0..).zip(behaviours) {
            let (name, listener) = (format!("c{number}"), Listener::bind(([127, 0, 0, 1], 0).into()).unwrap());
            let (credentials, bind) = (authority.part(&name), listener.address());
            let (kind, host, advertise) = (PartKind::Controller, "here".to_owned(), bind.ip());
            config.parts.push(Part {
                name,
                kind,
                rack: RACK,
                host,
                bind,
                advertise,
                http: None,
                capacity: 0,
                is_on_disk: false,
                data_dir: None,
            });
            scope.spawn(move || mock(number, behaviour, &credentials, listener, is_over));
        }
        let start = now();
        let status = Client::new(&config, &authority.operator()).unwrap().status_within(&[RACK], true, WITHIN);
        is_over.store(true, Relaxed);
        (status.unwrap(), now().since(start))
    });
    assert!(waited < WITHIN + config.timing.command_deadline(), "it waited {waited:?}");
    status
}

#[test]
fn another_replica_speaks_for_a_leader_that_falls_silent_in_mid_call() {
    let status = status_from([Behaviour::FallsSilent, Behaviour::FallsSilent, Behaviour::Answers]);
    assert_eq!((status.stale, status.racks[0].version), (false, Version(2)));
}

#[test]
fn a_stale_answer_comes_with_the_name_of_the_silent_leader() {
    let status = status_from([Behaviour::FallsSilent, Behaviour::AnswersStale, Behaviour::AnswersStale]);
    assert_eq!((status.stale, status.racks[0].version), (true, Version(1)));
    assert_eq!((&*status.parts[0].name, status.parts[0].state), ("c0", PartHealth::Suspect));
}

#[test]
fn a_caller_that_is_cut_off_in_mid_call_says_that_the_fault_is_not_known() {
    let why = status_from([Behaviour::FallsSilent; 3]).racks.remove(0).stale.unwrap();
    assert!(why.contains("c0 or c1 or c2") && why.contains("not known"), "{why}");
}

#[test]
fn a_leader_that_is_slow_to_build_a_large_status_is_waited_for() {
    let status = status_from([Behaviour::IsSlow, Behaviour::AnswersStale, Behaviour::AnswersStale]);
    assert_eq!((status.stale, status.racks[0].version), (false, Version(0)));
}
