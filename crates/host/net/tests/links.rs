//! Tests of links on real sockets, against a part that echoes frames.

use fatewire_net::{Authority, Connection, Credentials, Driver, LinkError, Listener, Options, now, serve};
use fatewire_wire::machine::Exit;
use fatewire_wire::page::PORT_FRAME_BYTES_MAX;
use fatewire_wire::{Endpoint, Event, Io, Lane, LinkId, Machine, PipelineId, RackId, TaskId, Time};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use rustix::event::{PollFd, PollFlags, poll};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(60);
const DATA: Lane = Lane::Data(PipelineId(0));

/// A machine that echoes each frame, after passing it through the other data lane. The frame `bye` gets a long answer,
/// after which the link is closed.
struct Echo {
    lane: Lane,
    closed: mpsc::Sender<()>,
}

impl Machine for Echo {
    type Mail = (Lane, LinkId, Vec<u8>);

    fn handle(&mut self, _: Time, event: Event<'_, Self::Mail>, io: &mut impl Io<Self::Mail>) {
        match event {
            Event::Frame(link, b"bye") => {
                io.send(link, &vec![7; 8 << 20], &[]);
                io.close(link);
            }
            Event::Frame(link, frame) => io.post(Lane::Data(PipelineId(1)), (self.lane, link, frame.to_vec())),
            Event::Mail((home, link, frame)) if home == self.lane => io.send(link, &frame, &[]),
            Event::Mail(mail) => io.post(mail.0, mail),
            Event::Closed { .. } => drop(self.closed.send(())),
            Event::Accepted(..) => {}
        }
    }

    fn tick(&mut self, _: Time, _: &mut impl Io<Self::Mail>) -> Time {
        Time::NEVER
    }
}

/// The transport for data links from callers on the part's own host.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Near {
    Unix,
    Shared,
}

struct Part {
    authority: Authority,
    address: SocketAddr,
    closed: mpsc::Receiver<()>,
}

fn listener() -> Listener {
    Listener::bind(([127, 0, 0, 1], 0).into()).unwrap()
}

impl Part {
    fn start() -> Self {
        Self::with(Near::Shared)
    }

    fn with(near: Near) -> Self {
        let (authority, listener, (sender, closed)) = (Authority::generate(), listener(), mpsc::channel());
        let (address, credentials) = (listener.address(), authority.part("echo"));
        let listener = listener.with_local(address).unwrap();
        let echo = move |lane| Echo { lane, closed: sender.clone() };
        let options = Options {
            lane_cores: vec![None; 2],
            spin: true,
            shared_memory: near == Near::Shared,
            descriptors: 256,
            ..Options::default()
        };
        thread::spawn(move || {
            serve(listener, &credentials, echo(Lane::Control), move |p| echo(Lane::Data(p)), options)
        });
        Self { authority, address, closed }
    }

    fn at(&self, lane: Lane) -> Endpoint {
        Endpoint { name: "echo".into(), address: self.address, lane }
    }

    fn port(&self) -> Credentials {
        self.authority.ticket(RackId(0), TaskId(1)).port(0)
    }

    fn answers(&self) -> bool {
        let mut connection = Connection::open(&self.authority.operator(), &self.at(Lane::Control)).unwrap();
        connection.call::<String>(&"hello", PATIENCE).unwrap() == "hello"
    }
}

/// Receives up to `count` frames. Returns them with the link's error, if it closed first.
fn collect(driver: &mut Driver, count: usize) -> (Vec<Vec<u8>>, Option<LinkError>) {
    let (mut frames, mut failure, deadline) = (Vec::new(), None, now() + PATIENCE);
    while frames.len() < count && failure.is_none() {
        assert!(now() < deadline, "only {} frames came", frames.len());
        driver.poll(deadline, |_, event, driver| match event {
            Event::Frame(_, frame) => frames.push(frame.to_vec()),
            Event::Closed { closure, .. } => {
                failure = driver.take_failure();
                assert_eq!(closure, failure.as_ref().unwrap().closure());
            }
            _ => {}
        });
    }
    (frames, failure)
}

fn failure(credentials: &Credentials, to: &Endpoint, encrypt: bool) -> LinkError {
    let mut driver = Driver::new(credentials).unwrap();
    if encrypt {
        driver.encrypt_local();
    }
    driver.dial(to);
    collect(&mut driver, 1).1.unwrap()
}

#[test]
fn frames_of_every_size_cross_lanes_whole_and_in_order() {
    let plain = [Near::Unix, Near::Shared].map(|near| (near, false, DATA));
    for (near, encrypt, lane) in
        [&plain[..], &[(Near::Shared, true, DATA), (Near::Shared, false, Lane::Control)]].concat()
    {
        let part = Part::with(near);
        let mut random = StdRng::seed_from_u64(2);
        let mut driver = Driver::new(&part.authority.part("peer")).unwrap();
        if encrypt {
            driver.encrypt_local();
        }
        let link = driver.dial(&part.at(lane));
        let mut sent = Vec::new();
        for _ in 0..300 {
            let longest = 1 << random.random_range(0..22);
            let mut frame = vec![0; random.random_range(0..longest)];
            random.fill_bytes(&mut frame);
            let (head, body) = frame.split_at(frame.len() / 3);
            driver.send(link, head, body);
            sent.push(frame);
        }
        assert!(collect(&mut driver, sent.len()).0 == sent, "{near:?}, encrypt: {encrypt}");
        assert_eq!(driver.shared_links(), usize::from((near, encrypt, lane) == (Near::Shared, false, DATA)));
    }
}

/// Dials a link, and uses it enough that it switches to shared memory if the part offers that.
fn busy_link(part: &Part, driver: &mut Driver) -> LinkId {
    let link = driver.dial(&part.at(DATA));
    for round in 0..100_u8 {
        driver.send(link, &[round], &[]);
        assert_eq!(collect(driver, 1).0, [[round]]);
    }
    link
}

#[test]
fn large_batches_arrive_whole_and_before_the_close() {
    let (part, mut random) = (Part::with(Near::Unix), StdRng::seed_from_u64(5));
    let mut driver = Driver::new(&part.authority.part("peer")).unwrap();
    let link = driver.dial(&part.at(DATA));
    for _ in 0..200 {
        let mut frames = vec![vec![0; random.random_range(20_000..40_000)]; random.random_range(1..50)];
        for frame in &mut frames {
            random.fill_bytes(frame);
            driver.send(link, frame, &[]);
        }
        assert!(collect(&mut driver, frames.len()).0 == frames);
    }
    driver.send(link, b"bye", &[]);
    let (frames, failure) = collect(&mut driver, 2);
    assert!(frames == [vec![7; 8 << 20]] && matches!(failure, Some(LinkError::Ended)), "{failure:?}");
}

#[test]
fn a_shared_link_delivers_its_last_words_before_its_end() {
    let part = Part::start();
    let mut driver = Driver::new(&part.authority.part("peer")).unwrap();
    let link = busy_link(&part, &mut driver);
    assert_eq!(driver.shared_links(), 1);
    driver.send(link, b"bye", &[]);
    driver.send(link, &vec![1; 2 << 20], &[]);
    let (frames, failure) = collect(&mut driver, 2);
    assert!(frames == [vec![7; 8 << 20]] && matches!(failure, Some(LinkError::Ended)), "{failure:?}");
    assert_eq!(driver.shared_links(), 0);
}

#[test]
fn an_owner_that_waits_elsewhere_hears_of_every_answer_in_shared_memory() {
    let (part, mut random) = (Part::start(), StdRng::seed_from_u64(4));
    let mut driver = Driver::new(&part.port()).unwrap();
    let link = busy_link(&part, &mut driver);
    assert_eq!(driver.shared_links(), 1);
    for _ in 0..500 {
        let mut awaited = random.random_range(1..=200) >> random.random_range(0..8) | 1;
        for _ in 0..awaited {
            driver.send(link, &[1; 4096], &[]);
        }
        while awaited > 0 {
            driver.flush();
            let ready = poll(&mut [PollFd::new(&driver, PollFlags::IN)], Some(&PATIENCE.try_into().unwrap()));
            assert_eq!(ready, Ok(1), "a wake-up was lost");
            driver.poll(Time::default(), |_, event, _| awaited -= i32::from(matches!(event, Event::Frame(..))));
        }
    }
}

#[test]
fn a_driver_that_spins_misses_neither_an_answer_nor_its_other_descriptors() {
    let part = Part::start();
    let mut driver = Driver::new(&part.port()).unwrap();
    let link = busy_link(&part, &mut driver);
    let deadline = now() + PATIENCE;
    let spin = |driver: &mut Driver| {
        while driver.is_quiet(now()) {}
        assert!(now() < deadline, "the driver noticed nothing");
        let mut frames = 0;
        driver.poll(Time::default(), |_, event, _| frames += usize::from(matches!(event, Event::Frame(..))));
        frames + driver.take_ready().len()
    };
    while !driver.is_quiet(now()) {
        driver.poll(Time::default(), |_, event, _| panic!("{event:?}"));
        assert!(now() < deadline, "an idle driver keeps asking the kernel");
    }
    driver.send(link, b"ping", &[]);
    assert!(!driver.is_quiet(now()));
    while spin(&mut driver) == 0 {}
    let (near, mut far) = std::os::unix::net::UnixStream::pair().unwrap();
    driver.watch(&near, 1, fatewire_net::Interest::Read).unwrap();
    far.write_all(b"x").unwrap();
    while spin(&mut driver) == 0 {}
}

#[test]
fn a_short_frame_overtakes_another_port_s_batch_of_pages() {
    let authority = Authority::generate();
    let credentials = authority.part("part");
    let (listener, lane) = (listener(), Order::default());
    let address = listener.address();
    let (listener, seen, stalled) = (listener.with_local(address).unwrap(), lane.seen.clone(), lane.stalled.clone());
    let ticket = authority.ticket(RackId(0), TaskId(1));
    let options = Options { lane_cores: vec![None], ..Options::default() };
    thread::spawn(move || serve(listener, &credentials, Order::default(), move |_| lane.clone(), options));
    let to = Endpoint { name: "part".into(), address, lane: DATA };
    let mut drivers = [0, 1].map(|index| Driver::<()>::new(&ticket.port(index)).unwrap());
    let [(writer, bulk), (reader, light)] = drivers.each_mut().map(|driver| {
        let link = driver.dial(&to);
        driver.send(link, &[1; 4096], &[]);
        assert_eq!(collect(driver, 1).0.len(), 1);
        (driver, link)
    });
    reader.send(light, b"read", &[]);
    assert_eq!(collect(reader, 1).0.len(), 1);

    // Block the lane inside a turn, so that the frames of both ports are waiting when it continues.
    let stall = stalled.lock().unwrap();
    seen.lock().unwrap().clear();
    writer.send(bulk, &[1; 4100], &[]);
    writer.flush();
    while seen.lock().unwrap().is_empty() {
        thread::yield_now();
    }
    for _ in 0..30 {
        writer.send(bulk, &[1; 4096], &[]);
    }
    writer.flush();
    reader.send(light, b"read", &[]);
    reader.flush();
    drop(stall);
    assert_eq!(collect(writer, 31).0.len(), 31);
    assert_eq!(seen.lock().unwrap()[..3], [4100, 4, 4096]);
}

/// A machine that answers each frame, and records the frames' lengths in the order in which it handles them.
#[derive(Clone, Default)]
struct Order {
    seen: Arc<Mutex<Vec<usize>>>,
    /// The machine takes this lock for each frame, so a test can block it.
    stalled: Arc<Mutex<()>>,
}

impl Machine for Order {
    type Mail = ();

    fn handle(&mut self, _: Time, event: Event<'_, ()>, io: &mut impl Io<()>) {
        if let Event::Frame(link, frame) = event {
            self.seen.lock().unwrap().push(frame.len());
            drop(self.stalled.lock().unwrap());
            io.send(link, b"done", &[]);
        }
    }

    fn tick(&mut self, _: Time, _: &mut impl Io<()>) -> Time {
        Time::NEVER
    }
}

#[test]
fn a_lane_has_few_rings_and_takes_them_back_from_idle_links() {
    let part = Part::start();
    let mut idle = Driver::new(&part.port()).unwrap();
    let quiet: Vec<_> = (0..16).map(|_| busy_link(&part, &mut idle)).collect();
    assert_eq!(idle.shared_links(), 16);

    let mut late = Driver::new(&part.port()).unwrap();
    let (link, deadline) = (busy_link(&part, &mut late), now() + PATIENCE);
    let mut next_trickle = now();
    while late.shared_links() == 0 {
        assert!(now() < deadline, "idle links keep their rings");
        // An occasional frame does not make a link count as busy.
        if now() > next_trickle {
            next_trickle = now() + Duration::from_secs(1);
            for link in &quiet {
                idle.send(*link, b"trickle", &[]);
            }
            idle.flush();
        }
        late.send(link, b"again", &[]);
        assert_eq!(collect(&mut late, 1).0, [b"again"]);
    }
    assert!(matches!(collect(&mut idle, usize::MAX).1, Some(LinkError::Ended)));
    assert_eq!(idle.shared_links(), 15);
}

#[test]
fn what_was_queued_before_a_close_arrives() {
    let part = Part::start();
    for encrypt in [false, true] {
        let mut driver = Driver::new(&part.authority.operator()).unwrap();
        if encrypt {
            driver.encrypt_local();
        }
        let link = driver.dial(&part.at(Lane::Control));
        driver.send(link, b"bye", &[]);
        driver.send(link, &vec![1; 2 << 20], &[]);
        let (frames, failure) = collect(&mut driver, 2);
        assert!(frames == [vec![7; 8 << 20]] && matches!(failure, Some(LinkError::Ended)), "{failure:?}");
    }
}

#[test]
fn only_an_absent_part_counts_as_refused() {
    let part = Part::start();
    let (operator, here) = (part.authority.operator(), part.at(Lane::Control));
    assert!(failure(&operator, &Endpoint { name: "gone".into(), ..here.clone() }, false).refused());

    let bound = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    bound.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let nobody = Endpoint { address: bound.local_addr().unwrap().as_socket().unwrap(), ..here.clone() };
    assert!(failure(&operator, &nobody, false).refused());
    assert!(failure(&part.port(), &Endpoint { lane: DATA, ..nobody }, false).refused());

    let stranger = Authority::generate().operator();
    assert!(matches!(failure(&stranger, &here, false), LinkError::Untrusted));
    assert!(matches!(failure(&stranger, &here, true), LinkError::Tls(_)));

    let paused = listener();
    assert!(matches!(failure(&operator, &Endpoint { address: paused.address(), ..here }, false), LinkError::TimedOut));
}

#[test]
fn an_oversized_frame_closes_its_link_and_no_other() {
    let part = Part::start();
    let mut driver = Driver::new(&part.port()).unwrap();
    let (good, bad) = (driver.dial(&part.at(DATA)), driver.dial(&part.at(DATA)));
    driver.send(bad, &[0; PORT_FRAME_BYTES_MAX + 1], &[]);
    assert!(collect(&mut driver, 1).1.is_some());
    driver.send(good, &[0; PORT_FRAME_BYTES_MAX], &[]);
    assert_eq!(collect(&mut driver, 1).0, [[0; PORT_FRAME_BYTES_MAX]]);
}

#[test]
fn a_peer_that_never_reads_is_dropped() {
    for part in [Near::Unix, Near::Shared].map(Part::with) {
        stop_reading(&part);
    }
}

fn stop_reading(part: &Part) {
    let mut driver = Driver::new(&part.port()).unwrap();
    let link = busy_link(part, &mut driver);
    let deadline = now() + PATIENCE;
    while part.closed.recv_timeout(Duration::from_millis(2)).is_err() {
        assert!(now() < deadline, "the part keeps all that it cannot send");
        for _ in 0..16 {
            driver.send(link, &[0; 4096], &[]);
        }
        driver.flush();
    }
    assert!(part.answers());
}

#[test]
fn noise_and_silence_before_the_handshake_harm_nobody() {
    let part = Part::start();
    let _silent: Vec<_> = (0..50).map(|_| TcpStream::connect(part.address).unwrap()).collect();
    let mut random = StdRng::seed_from_u64(3);
    for round in 0..300 {
        let mut noise = vec![0; random.random_range(8..2000)];
        random.fill_bytes(&mut noise);
        let starts: [&[u8]; 3] = [b"", b"\x16\x03\x01", b"\0\0\0\x04\x01\0\0"];
        noise[..starts[round % 3].len()].copy_from_slice(starts[round % 3]);
        let mut socket = TcpStream::connect(part.address).unwrap();
        socket.write_all(&noise).unwrap();
        let _ = socket.shutdown(std::net::Shutdown::Write);
        let mut answer = Vec::new();
        let _ = socket.read_to_end(&mut answer);
        assert!(answer.len() < 16, "noise got {} bytes back", answer.len());
    }
    assert!(part.answers());
    assert!(part.closed.try_iter().count() <= 1, "noise reached a lane");
}

#[test]
fn a_closed_link_is_never_named_again() {
    let mut driver: Driver = Driver::new(&Authority::generate().operator()).unwrap();
    let address = listener().address();
    let link = driver.dial(&Endpoint { name: "gone".into(), address, lane: Lane::Control });
    driver.flush();
    driver.close(link);
    driver.poll(now() + Duration::from_millis(20), |_, event, _| panic!("{event:?}"));
}

#[test]
fn a_part_ends_when_its_control_machine_says_so() {
    struct Alarm(Time, bool);
    impl Machine for Alarm {
        type Mail = ();
        fn handle(&mut self, _: Time, _: Event<'_, ()>, _: &mut impl Io<()>) {}
        fn tick(&mut self, now: Time, _: &mut impl Io<()>) -> Time {
            self.1 = now >= self.0;
            self.0
        }
        fn exit(&self) -> Option<Exit> {
            self.1.then_some(Exit::Fenced)
        }
    }
    let alarm = || Alarm(now() + Duration::from_micros(300), false);
    let credentials = Authority::generate().part("a");
    assert_eq!(serve(listener(), &credentials, alarm(), move |_| alarm(), Options::default()), Exit::Fenced);
}
