//! Tests a process that has run out of descriptors. The limit applies to the whole process, so this test has its own
//! binary.

use fatewire_net::{Authority, Driver, Listener, now};
use fatewire_wire::{Endpoint, Event, Io, Lane};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs::File;
use std::time::Duration;

#[test]
fn links_wait_or_fail_alone_while_descriptors_are_short() {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let own = Endpoint { name: "part".into(), address: listener.address(), lane: Lane::Control };
    let mut part: Driver = Driver::new(&Authority::generate().part("part")).unwrap();
    part.listen(listener).unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let mut files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();

    let failing = part.dial(&own);
    // This dial gets the last descriptor, which leaves none to accept it with.
    files.pop();
    let waiting = part.dial(&own);
    part.send(waiting, b"late", &[]);
    let mut heard = Vec::new();
    let mut listen = |part: &mut Driver, until| {
        part.poll(until, |_, event, _| match event {
            Event::Closed { link, closure } => heard.push(format!("closed: {}, {closure:?}", link == failing)),
            Event::Frame(_, frame) => heard.push(String::from_utf8_lossy(frame).into()),
            _ => {}
        });
        heard.len()
    };
    let pause = now() + Duration::from_millis(100);
    while now() < pause {
        assert_eq!(listen(&mut part, pause), 1);
    }
    drop(files);
    let deadline = now() + Duration::from_secs(60);
    while listen(&mut part, deadline) < 2 && now() < deadline {}
    assert_eq!(heard, ["closed: true, Exhausted", "late"]);
}
