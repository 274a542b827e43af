//! Library tasks that record every request and answer, so that a test can have `fatewire-check` judge the record.

use crate::harness::{Cluster, PATIENCE, wait_until};
use fatewire_check::oracle::Class;
use fatewire_check::record::{Action, Copies, Death, Mapping, NEVER, Op, Outage, Outcome, Region, Span};
use fatewire_check::{Limits, Record, judge, record, stamp};
use fatewire_client::pipelined::{self, Error, Time};
use fatewire_client::{Event, Options, PAGE_SIZE, Port, Task};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

/// The error, in nanoseconds, allowed when an event's wall-clock timestamp is converted to the monotonic clock.
const SLEW: u64 = 1_000_000;

fn now() -> u64 {
    pipelined::now().0
}

/// One test's record.
#[derive(Default)]
pub struct Recorder {
    record: Mutex<Record>,
    copies: Mutex<BTreeMap<usize, Copies>>,
    last_value: AtomicU64,
    stop: AtomicBool,
}

/// A task, with one request in flight at most.
pub struct RecordedTask {
    recorder: Arc<Recorder>,
    index: usize,
    pub task: Task,
    port: Port,
    maps: Vec<usize>,
    in_flight: usize,
}

impl Recorder {
    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap()
    }

    /// Creates a region on these blades, or a volume if they are storage blades.
    pub fn region(&self, cluster: &Cluster, class: Class, blades: [&str; 2]) -> usize {
        let (index, durable) = (self.record().regions.len(), blades[0].contains("disk"));
        let (noun, name) = (if durable { "volume" } else { "region" }, format!("r{index}"));
        cluster.ok(&[noun, "create", &name, "--size", "1MiB", "--fate", class.name, "--on", &blades.join(",")]);
        self.record().regions.push(Region::new(name, class, durable));
        let copies = Copies { whole: vec![blades.map(String::from).into()], ..Copies::default() };
        self.copies.lock().unwrap().insert(index, copies);
        index
    }

    pub fn task(
        self: &Arc<Self>,
        cluster: &Cluster,
        name: &str,
        class: Class,
        on: &str,
        maps: &[usize],
    ) -> RecordedTask {
        let options = Options {
            name: Some(name.into()),
            class: Some(class.name.into()),
            on: Some(on.into()),
            maps: maps.iter().map(|region| format!("r{region}")).collect(),
            ..Options::default()
        };
        let (start, task) = (now(), Task::open(cluster.dir(), &options).unwrap());
        let admitted = Span { start, end: now() };
        let mappings =
            maps.iter().map(|&region| Mapping { region, attached: admitted, detached: Span::NEVER }).collect();
        let mut record = self.record();
        record.tasks.push(record::Task {
            admitted,
            mappings,
            ..record::Task::new(name.into(), on.into(), class, start)
        });
        let (index, port) = (record.tasks.len() - 1, task.port().unwrap());
        RecordedTask { recorder: self.clone(), index, task, port, maps: maps.into(), in_flight: 0 }
    }

    /// Records that this processor blade is cut off from now on, which excuses late notices to its tasks.
    pub fn excuse(&self, processor: &str) {
        self.record().outages.push(Outage { processor: Some(processor.into()), during: Span::open(now()) });
    }

    /// Stops the load, asserts that the record breaks no promise, and returns the names of the tasks that failed.
    pub fn judge(&self, cluster: &Cluster, load: Vec<JoinHandle<()>>) -> Vec<String> {
        self.stop.store(true, Relaxed);
        for thread in load.into_iter() {
            thread.join().unwrap();
        }
        cluster.ok(&["scrub"]);
        let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap();
        let offset = u64::try_from(wall.as_nanos()).unwrap() - now();
        let (mut record, mut copies, mut failed) = (self.record(), self.copies.lock().unwrap(), Vec::new());
        let events: Vec<_> = cluster.events().into_iter().filter(|event| event["event"] == "declared").collect();
        for together in events.chunk_by(|a, b| a["seq"] == b["seq"]) {
            let names = |field: &str| serde_json::from_value::<Vec<String>>(together[0][field].clone()).unwrap();
            let at = together[0]["unix_ns"].as_u64().unwrap() - offset;
            let death = Death {
                declared: Span { start: at - SLEW, end: at + SLEW },
                parts: together.iter().filter_map(|event| Some(event["part"].as_str()?.to_owned())).collect(),
                copies: copies.clone(),
                rolled_back: Vec::new(),
                unheard: Vec::new(),
                tasks: (0..record.tasks.len()).filter(|it| names("tasks").contains(&record.tasks[*it].name)).collect(),
                regions: names("regions").iter().map(|name| name[1..].parse().unwrap()).collect(),
            };
            for placed in copies.values_mut() {
                placed.outdated |= placed.whole[0].iter().any(|blade| death.parts.contains(blade));
            }
            failed.extend(names("tasks"));
            record.deaths.push(death);
        }
        let patience = u64::try_from(PATIENCE.as_nanos()).unwrap();
        let tally = judge(&record, Limits { notice: patience, answer: patience }).tally;
        assert_eq!(tally.broken(), [], "\n{tally}");
        failed.sort();
        failed
    }
}

impl RecordedTask {
    pub fn fresh_write(&self) -> Action {
        Action::Write(self.recorder.last_value.fetch_add(1, Relaxed) + 1)
    }

    /// Puts a request for page 0 into the port's buffer, where it stays until [`RecordedTask::send`] or [`RecordedTask::finish`].
    pub fn queue(&mut self, region: usize, action: Action) {
        let mut image = [0; PAGE_SIZE];
        let op = match action {
            Action::Write(value) => {
                stamp::fill(&mut image, region as u64, value);
                pipelined::Op::Write { page: 0, offset: 0, data: &image }
            }
            _ => pipelined::Op::Read { page: 0 },
        };
        let mut record = self.recorder.record();
        self.in_flight = record.ops.len();
        record.ops.push(Op::begin(self.index, region, 0, action, now()));
        let attachment = &self.task.maps()[self.maps.iter().position(|it| *it == region).unwrap()];
        // A task that has failed is refused here, and the request stays unanswered.
        let port = self.port.pipelined();
        let _ = port.attach(attachment).and_then(|()| port.submit(0, attachment.mapping, op));
    }

    /// Writes the buffered request to the socket without checking the control page, so it is sent even if the task has
    /// failed.
    pub fn send(&mut self) {
        self.port.pipelined().flush();
    }

    /// Waits for the request to end, and returns it as it is in the record.
    pub fn finish(&mut self) -> Op {
        let mut op = self.recorder.record().ops[self.in_flight];
        while self.port.pipelined().outstanding() > 0 {
            self.port.pipelined().poll(Time::NEVER, |done| {
                op.pending = done.at.0.max(op.start);
                op.end = now();
                op.outcome = match (done.result, &mut op.action) {
                    (Ok(image), Action::Read(value)) => {
                        *value = stamp::read(image, op.region as u64);
                        Outcome::Done
                    }
                    (Ok(_), _) => Outcome::Done,
                    (Err(Error::Broken(_)), _) => Outcome::Broken,
                    (Err(_), _) => Outcome::Failed,
                };
            });
        }
        self.recorder.record().ops[self.in_flight] = op;
        op
    }

    pub fn perform(&mut self, region: usize, action: Action) -> Op {
        self.queue(region, action);
        self.finish()
    }

    /// Reads page 0 of the region, and returns the value stamped on it.
    #[track_caller]
    pub fn read(&mut self, region: usize) -> u64 {
        match self.perform(region, Action::Read(0)) {
            Op { action: Action::Read(value), outcome: Outcome::Done, .. } => value,
            op => panic!("the read failed: {op:?}"),
        }
    }

    /// Waits for the task's notice.
    #[track_caller]
    pub fn await_notice(&self) {
        let mut events = self.task.events().unwrap();
        wait_until("a notice", || matches!(events.next(Some(Duration::from_secs(1))), Some(Event::Failed(_))));
        self.recorder.record().tasks[self.index].noticed = now();
    }

    /// Starts a thread that keeps reading the task's first region and writing its last, until the task fails or the
    /// test ends.
    ///
    /// One read and one write have succeeded when this returns. After an error the thread waits for a failure notice,
    /// so an error without one fails the test.
    pub fn keep_busy(mut self) -> JoinHandle<()> {
        let round = |actor: &mut Self| {
            let (first, last, write) = (actor.maps[0], actor.maps[actor.maps.len() - 1], actor.fresh_write());
            [(first, Action::Read(0)), (last, write)]
                .into_iter()
                .all(|(at, it)| actor.perform(at, it).acknowledged() != NEVER)
        };
        assert!(round(&mut self));
        std::thread::spawn(move || {
            loop {
                let last = self.recorder.stop.load(Relaxed);
                if !round(&mut self) {
                    return self.await_notice();
                } else if last {
                    self.recorder.record().tasks[self.index].closed = Span::open(now());
                    return self.task.close(0).unwrap();
                }
                std::thread::sleep(Duration::from_micros(200));
            }
        })
    }
}
