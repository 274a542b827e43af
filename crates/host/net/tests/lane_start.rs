//! Tests a part that cannot start a data lane. The limit on descriptors applies to the whole process, so this test has
//! its own binary.

use fatewire_net::{Authority, Connection, Listener, Options, serve};
use fatewire_wire::{Endpoint, Event, Io, Lane, Machine, PipelineId, Time};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs::File;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(60);

/// Echoes each frame, and posts mail to the data lane if the frame says `true`. It reports the mail that it gets.
struct Forward(mpsc::Sender<()>);

impl Machine for Forward {
    type Mail = ();

    fn handle(&mut self, _: Time, event: Event<'_, ()>, io: &mut impl Io<()>) {
        match event {
            Event::Frame(link, frame) => {
                if fatewire_wire::decode(frame) == Ok(true) {
                    io.post(Lane::Data(PipelineId(0)), ());
                }
                io.send(link, frame, &[]);
            }
            Event::Mail(()) => self.0.send(()).unwrap(),
            _ => {}
        }
    }

    fn tick(&mut self, _: Time, _: &mut impl Io<()>) -> Time {
        Time::NEVER
    }
}

#[test]
fn a_part_outlives_a_lane_that_cannot_start_and_keeps_its_mail() {
    let (authority, (sender, mail)) = (Authority::generate(), mpsc::channel());
    let (listener, credentials) = (Listener::bind(([127, 0, 0, 1], 0).into()).unwrap(), authority.part("part"));
    let control = Endpoint { name: "part".into(), address: listener.address(), lane: Lane::Control };
    let options = Options { lane_cores: vec![None], ..Options::default() };
    thread::spawn(move || {
        serve(listener, &credentials, Forward(sender.clone()), move |_| Forward(sender.clone()), options)
    });
    let mut connection = Connection::open(&authority.operator(), &control).unwrap();
    assert!(!connection.call::<bool>(&false, PATIENCE).unwrap());

    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    assert!(connection.call::<bool>(&true, PATIENCE).unwrap());
    assert!(!connection.call::<bool>(&false, PATIENCE).unwrap());
    assert!(mail.try_recv().is_err());
    drop(files);
    mail.recv_timeout(PATIENCE).unwrap();
}
