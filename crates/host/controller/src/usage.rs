//! Asks for what only blades know: each task's process id, memory and stall time, and the memory that pages really take.

use fatewire_control_state::capacity::Capacity;
use fatewire_control_state::status::{PartHealth, PartStatus, Status, TaskStatus};
use fatewire_net::{Credentials, Driver, LinkError, now};
use fatewire_wire::blade::{FromBlade, ToBlade};
use fatewire_wire::pool::{BYTES_MAX, Sample, Standing, Totals};
use fatewire_wire::processor::{Answer, Question, Usage};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Endpoint, Event, Io, Lane, PAGE_SIZE, RackId, TaskId, decode};
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// Asks these processor blades for their tasks, all at once, and blocks for at most `time_limit`. Returns each one's
/// answer, or [`io::ErrorKind::TimedOut`] if it was silent, or [`io::ErrorKind::Unsupported`] if it runs another protocol.
pub fn ask_for_tasks(
    credentials: &Credentials,
    processors: impl Iterator<Item = (String, SocketAddr)>,
    time_limit: Duration,
) -> io::Result<Vec<Result<Vec<Usage>, io::ErrorKind>>> {
    let read = |frame: &[u8]| if let Ok(Answer::Tasks(tasks)) = decode(frame) { Some(tasks) } else { None };
    ask_all(credentials, processors, &Question::Tasks, read, time_limit)
}

/// Puts a question about their pool to the processor blades of one host, and returns the first one's answer.
pub fn ask_for_pool(
    credentials: &Credentials,
    processors: impl Iterator<Item = (String, SocketAddr)>,
    question: &Question,
    time_limit: Duration,
) -> io::Result<Option<Totals>> {
    let read = |frame: &[u8]| if let Ok(Answer::Pool(totals)) = decode(frame) { Some(totals) } else { None };
    Ok(ask_all(credentials, processors, question, read, time_limit)?.into_iter().find_map(Result::ok))
}

/// Asks every live memory blade what it uses, and blocks for at most `time_limit`.
pub fn add_memory_use(credentials: &Credentials, capacity: &mut Capacity, time_limit: Duration) -> io::Result<()> {
    let blades = capacity.blades.iter_mut().filter(|blade| blade.kind == PartKind::Memory);
    let (parts, uses): (Vec<_>, Vec<_>) =
        blades.filter_map(|blade| Some(((blade.name.clone(), blade.address?), &mut blade.memory))).unzip();
    let read = |frame: &[u8]| if let Ok(FromBlade::MemoryUse(memory)) = decode(frame) { memory } else { None };
    let answers = ask_all(credentials, parts.into_iter(), &ToBlade::MemoryUse, read, time_limit)?;
    uses.into_iter().zip(answers).for_each(|(memory, answer)| *memory = answer.ok());
    Ok(())
}

fn ask_all<T: Clone>(
    credentials: &Credentials,
    parts: impl Iterator<Item = (String, SocketAddr)>,
    question: &impl serde::Serialize,
    read: impl Fn(&[u8]) -> Option<T>,
    time_limit: Duration,
) -> io::Result<Vec<Result<T, io::ErrorKind>>> {
    let mut driver = Driver::<()>::new(credentials)?;
    let mut awaited = BTreeMap::new();
    for (index, (name, address)) in parts.enumerate() {
        let link = driver.dial(&Endpoint { name, address, lane: Lane::Control });
        driver.say(link, question);
        awaited.insert(link, index);
    }
    let mut answers = vec![Err(io::ErrorKind::TimedOut); awaited.len()];
    let deadline = now() + time_limit;
    while !awaited.is_empty() && now() < deadline {
        driver.poll(deadline, |_, event, driver| {
            let (link, answer) = match event {
                Event::Frame(link, frame) if let Some(answer) = read(frame) => (link, Ok(answer)),
                Event::Closed { link, .. } if matches!(driver.take_failure(), Some(LinkError::Version(_))) => {
                    (link, Err(io::ErrorKind::Unsupported))
                }
                Event::Frame(link, _) | Event::Closed { link, .. } => (link, Err(io::ErrorKind::ConnectionAborted)),
                Event::Accepted(..) | Event::Mail(()) => return,
            };
            if let Some(index) = awaited.remove(&link) {
                answers[index] = answer;
            }
        });
    }
    Ok(answers)
}

/// The hosts' pools of local memory, and their tasks' recent past.
#[derive(Default)]
pub struct Pools {
    /// Each host's, unless none of its processor blades has answered.
    pub hosts: BTreeMap<String, Totals>,
    samples: BTreeMap<(RackId, TaskId), Vec<Sample>>,
}

/// A task's figures at every [`HISTORY_PERIOD`](fatewire_wire::pool::HISTORY_PERIOD), oldest first, and then its present ones.
#[derive(Debug, serde::Serialize)]
#[allow(missing_docs, reason = "the fields are those of `TaskStatus`")]
pub struct History {
    pub loan_bytes: Vec<u64>,
    pub stall_share: Vec<f64>,
}

impl Pools {
    /// The history of a task whose usage was added with these.
    pub fn history_of(&self, task: &TaskStatus) -> History {
        let past = self.samples.get(&(task.rack, task.id)).into_iter().flatten();
        let all =
            past.map(|it| (it.loan_bytes, it.stall_share.fraction())).chain([(task.loan_bytes, task.stall_share)]);
        let (loan_bytes, stall_share) = all.unzip();
        History { loan_bytes, stall_share }
    }
}

/// Works like [`add_usage`], and asks the processor blades without tasks too.
pub fn add_usage_and_pools(credentials: &Credentials, status: &mut Status, time_limit: Duration) -> io::Result<Pools> {
    let is_asked = |part: &PartStatus| part.kind == PartKind::Processor && part.state != PartHealth::Dead;
    let asked = Vec::from_iter(status.parts.iter().filter(|it| is_asked(it)));
    let read =
        |frame: &[u8]| if let Ok(Answer::Borrowers(tasks, pool)) = decode(frame) { Some((tasks, pool)) } else { None };
    let addresses = asked.iter().map(|part| (part.name.clone(), part.address));
    let (answers, mut pools) =
        (ask_all(credentials, addresses, &Question::Borrowers, read, time_limit)?, Pools::default());
    let split = |(part, answer): (&PartStatus, Result<(Vec<(Usage, _)>, _), _>)| {
        let (tasks, totals) = answer?;
        pools.hosts.insert(part.host.clone(), totals);
        let keep = |(usage, samples): (Usage, _)| {
            pools.samples.insert((part.rack, usage.task), samples);
            usage
        };
        Ok(tasks.into_iter().map(keep).collect())
    };
    let answers = asked.into_iter().zip(answers).map(split).collect();
    merge(status, is_asked, answers);
    Ok(pools)
}

/// Asks every processor blade that runs tasks, and blocks for at most `time_limit`.
pub fn add_usage(credentials: &Credentials, status: &mut Status, time_limit: Duration) -> io::Result<()> {
    let is_busy = |part: &PartStatus| part.tasks > 0 && part.state != PartHealth::Dead;
    let busy = status.parts.iter().filter(|it| is_busy(it)).map(|part| (part.name.clone(), part.address));
    let answers = ask_for_tasks(credentials, busy, time_limit)?;
    merge(status, is_busy, answers);
    Ok(())
}

/// Puts into `status` the answers of the parts that were asked, which are in the same order.
fn merge(
    status: &mut Status,
    was_asked: impl Fn(&PartStatus) -> bool,
    answers: Vec<Result<Vec<Usage>, io::ErrorKind>>,
) {
    let mut usages = BTreeMap::<(RackId, TaskId), Usage>::new();
    for (part, answer) in status.parts.iter_mut().filter(|it| was_asked(it)).zip(answers) {
        match answer {
            Ok(tasks) => {
                usages.extend(tasks.into_iter().map(|usage| ((part.rack, usage.task), usage)));
                if part.state == PartHealth::Suspect && part.cause.is_some() {
                    let cause = "it answers this host but not the active switch, so the network is at fault";
                    part.cause = Some(cause.to_owned());
                }
            }
            Err(io::ErrorKind::TimedOut) => {
                let cause = "it did not answer this host in time, so the memory of its tasks is not known";
                part.cause.get_or_insert_with(|| cause.to_owned());
            }
            Err(_) => {}
        }
    }
    for task in &mut status.tasks {
        let Some(Usage { pid, keeper, is_ready, paging, standing, waiting, .. }) = usages.remove(&(task.rack, task.id))
        else {
            continue;
        };
        task.pid = Some(pid).filter(|pid| *pid != 0);
        (task.keeper_pid, task.is_ready) = (keeper, is_ready);
        // For a held task, keep the switch's explanation. The switch knows whose death the task is held for, and the
        // task does not.
        task.waiting = waiting.filter(|_| !task.held).or(task.waiting.take());
        task.local_bytes = paging.local.total_bytes();
        task.pinned_bytes = paging.local.pinned_bytes();
        task.local = paging.local;
        task.remote_bytes = paging.remote_bytes;
        task.copied_bytes = paging.copied_bytes;
        task.local_limit_bytes = paging.cap_bytes;
        task.faults = paging.faults;
        task.remote_faults = paging.remote_faults;
        task.stall_seconds = Duration::from_nanos(paging.stall_nanos).as_secs_f64();
        task.stall_share = paging.stall_share.fraction();
        task.stall_budget = Some(paging.stall_budget.fraction()).filter(|budget| *budget > 0.0);
        task.followed_by = (paging.cap_bytes > 0).then(|| paging.watch.describe().into());
        if let Some(standing @ Standing { floor, grant, demand }) = standing {
            task.local_floor_bytes = floor;
            task.local_max_bytes = Some(demand.max).filter(|max| *max < BYTES_MAX);
            task.loan_bytes = standing.loan();
            task.owed_bytes = demand.held.saturating_sub(grant.cap.max(floor));
            task.gain_per_mib = f64::from(demand.gain) * 1e-9 * ((1 << 20) / PAGE_SIZE) as f64;
            task.limited_by = (demand.max > floor).then_some(grant.bound);
        }
    }
}
