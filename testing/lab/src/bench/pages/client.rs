//! One client of the benchmark. It keeps a fixed number of requests in flight, and checks each read.

use super::transport::{Answer, Transport};
use fatewire_check::online::{OnlineChecker, Write};
use fatewire_check::stamp;
use fatewire_net::now;
use fatewire_wire::{PAGE_SIZE, Time};
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// A prime larger than any count of pages. Multiplying a Zipf rank by it scatters the popular pages over the whole
/// region.
const SHUFFLE: u64 = 11_400_714_819_323_198_549;

/// The shape of the load, and when it is measured.
pub struct Load {
    pub uniform: bool,
    pub start: Time,
    pub end: Time,
}

/// One client's share of a fixed rate: every `step`th request of the whole schedule.
pub struct Schedule {
    pub begin: Time,
    pub rate: u64,
    pub next: u64,
    pub step: u64,
}

impl Schedule {
    fn due(&self) -> Time {
        self.begin
            + Duration::from_secs(self.next / self.rate)
            + Duration::from_nanos(self.next % self.rate * 1_000_000_000 / self.rate)
    }
}

/// The latencies and failures of a set of requests.
pub struct Stats {
    /// The latency in nanoseconds of every request that ended after the measurement began.
    pub latencies: Histogram<u64>,
    /// How many of those requests also ended before the measurement did.
    pub in_time: u64,
    pub wrong: u64,
    pub errors: u64,
    pub first_problem: Option<String>,
}

impl Stats {
    pub fn new() -> Self {
        let latencies = Histogram::new(2).expect("two digits are allowed");
        Self { latencies, in_time: 0, wrong: 0, errors: 0, first_problem: None }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            latencies: self.latencies + other.latencies,
            in_time: self.in_time + other.in_time,
            wrong: self.wrong + other.wrong,
            errors: self.errors + other.errors,
            first_problem: self.first_problem.or(other.first_problem),
        }
    }

    fn fail(&mut self, error: String) {
        self.errors += 1;
        self.first_problem.get_or_insert(error);
    }
}

#[derive(Clone, Copy)]
enum Intent {
    /// A read, with the oldest value that it may return.
    Read(u64),
    Write(Write),
}

#[derive(Clone, Copy)]
struct Request {
    place: u64,
    due: Time,
    intent: Intent,
}

/// What a client should do next: send a request now, wait until a later time, or finish.
pub enum Next {
    Now { place: u64, writes: bool, due: Time },
    At(Time),
    Finished,
}

pub struct LoadClient<'a, W> {
    pub transport: W,
    pub checker: &'a OnlineChecker,
    /// The checker's indexes for the pages of this client's region.
    pub places: Range<u64>,
    pub depth: usize,
    /// The bits that every value has beside its round: none, or [`stamp::PACKABLE`].
    pub marks: u64,
    pub stop: &'a AtomicBool,
}

impl<W: Transport> LoadClient<'_, W> {
    /// Writes each of `places` once.
    pub fn fill(&mut self, mut places: Range<u64>) -> Stats {
        let next = |due| places.next().map_or(Next::Finished, |place| Next::Now { place, writes: true, due });
        self.run(Time::NEVER..Time::NEVER, next)
    }

    /// Offers the load: at `pace`, or else as fast as it is answered.
    pub fn load(&mut self, load: &Load, mut pace: Option<Schedule>) -> Stats {
        let (first, pages) = (self.places.start, self.places.end - self.places.start);
        let (mut random, zipf) = (SmallRng::from_os_rng(), Zipf::new(pages as f64, 0.99).expect("there is a page"));
        // The kernel would otherwise wake a paced client 50 µs late, and that would count against the rack.
        let _ = rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN));
        let stride = SHUFFLE % pages;
        self.run(load.start..load.end, |now| {
            let due = pace.as_ref().map_or(now, Schedule::due);
            if due >= load.end || now >= load.end + load.end.since(load.start) {
                return Next::Finished;
            } else if due > now {
                return Next::At(due);
            }
            if let Some(pace) = &mut pace {
                pace.next += pace.step;
            }
            #[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a rank is a whole number")]
            let (page, writes) = match load.uniform {
                true => (random.random_range(0..pages), random.random_ratio(1, 2)),
                false => ((random.sample(zipf) as u64).wrapping_mul(stride) % pages, random.random_ratio(3, 10)),
            };
            Next::Now { place: first + page, writes, due }
        })
    }

    /// Sends what `next` offers until it finishes or something fails, and then waits for what is in flight.
    pub fn run(&mut self, measured: Range<Time>, mut next: impl FnMut(Time) -> Next) -> Stats {
        let (transport, checker) = (&mut self.transport, self.checker);
        let mut requests = vec![Request { place: 0, due: Time::NEVER, intent: Intent::Read(0) }; self.depth];
        let (mut free, mut stats, mut image) = (Vec::from_iter(0..self.depth), Stats::new(), [0; PAGE_SIZE]);
        loop {
            let (time, mut until) = (now(), Time::NEVER);
            while let Some(&index) = free.last().filter(|_| stats.errors == 0 && !self.stop.load(Relaxed)) {
                let (place, writes, due) = match next(time) {
                    Next::Now { place, writes, due } => (place, writes, due),
                    Next::At(due) => {
                        until = due;
                        break;
                    }
                    Next::Finished => break,
                };
                let page = place - self.places.start;
                let (intent, written) = if writes {
                    let write = checker.begin_write(place);
                    stamp::fill(&mut image, place, write.round | self.marks);
                    (Intent::Write(write), Some(&image))
                } else {
                    (Intent::Read(checker.floor(place)), None)
                };
                requests[index] = Request { place, due, intent };
                match transport.submit(index, page, written) {
                    Ok(()) => free.truncate(free.len() - 1),
                    Err(error) => stats.fail(error),
                }
            }
            if free.len() == self.depth && until == Time::NEVER {
                return stats;
            }
            transport.poll(until, |answer| {
                free.push(answer.slot);
                judge(requests[answer.slot], answer, (checker, self.marks), &measured, &mut stats);
            });
        }
    }
}

fn judge(
    request: Request,
    answer: Answer<'_>,
    (checker, marks): (&OnlineChecker, u64),
    measured: &Range<Time>,
    stats: &mut Stats,
) {
    let Request { place, due, intent } = request;
    match (answer.result, intent) {
        (Err(error), _) => return stats.fail(error),
        (Ok(_), Intent::Write(write)) => checker.end_write(place, write),
        (Ok(image), Intent::Read(floor)) => {
            let (value, allowed) = (stamp::read(image, place) ^ marks, floor..=checker.ceiling(place));
            if !allowed.contains(&value) {
                stats.wrong += 1;
                let found = if value ^ marks == stamp::GARBAGE {
                    "torn or foreign bytes".into()
                } else {
                    format!("write {value}")
                };
                stats.first_problem.get_or_insert_with(|| format!("page {place} held {found}, not one of {allowed:?}"));
            }
        }
    }
    if answer.at >= measured.start {
        stats.latencies.record(answer.at.0.saturating_sub(due.0)).expect("the histogram grows as needed");
        stats.in_time += u64::from(answer.at < measured.end);
    }
}
