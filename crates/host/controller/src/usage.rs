//! Adds to a status what only the processor blades know: each task's process id, memory use and stall time.

use fatewire_control_state::status::{PartHealth, Status};
use fatewire_net::{Credentials, Driver, now};
use fatewire_wire::processor::{Answer, Question, Usage};
use fatewire_wire::{Endpoint, Event, Io, Lane, RackId, TaskId, decode};
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

/// Asks every processor blade that runs tasks, all at once, and blocks for at most `time_limit`.
pub fn add_usage(credentials: &Credentials, status: &mut Status, time_limit: Duration) -> io::Result<()> {
    let mut driver = Driver::<()>::new(credentials)?;
    let mut awaited = BTreeMap::new();
    let busy = status.parts.iter().enumerate().filter(|(_, part)| part.tasks > 0 && part.state != PartHealth::Dead);
    for (index, part) in busy {
        let link = driver.dial(&Endpoint { name: part.name.clone(), address: part.address, lane: Lane::Control });
        driver.say(link, &Question::Tasks);
        awaited.insert(link, index);
    }
    let mut usages = BTreeMap::<(RackId, TaskId), Usage>::new();
    let deadline = now() + time_limit;
    while !awaited.is_empty() && now() < deadline {
        driver.poll(deadline, |_, event, _| match event {
            Event::Frame(link, frame) => {
                if let (Some(index), Ok(Answer::Tasks(tasks))) = (awaited.remove(&link), decode(frame)) {
                    let part = &mut status.parts[index];
                    usages.extend(tasks.into_iter().map(|usage| ((part.rack, usage.task), usage)));
                    if part.state == PartHealth::Suspect && part.cause.is_some() {
                        let cause = "it answers this host but not the active switch, so the network is at fault";
                        part.cause = Some(cause.to_owned());
                    }
                }
            }
            Event::Closed { link, .. } => drop(awaited.remove(&link)),
            Event::Accepted(..) | Event::Mail(()) => {}
        });
    }
    for index in awaited.into_values() {
        let cause = "it did not answer this host in time, so the memory of its tasks is not known";
        status.parts[index].cause.get_or_insert_with(|| cause.to_owned());
    }
    for task in &mut status.tasks {
        let Some(Usage { pid, paging, waiting, .. }) = usages.remove(&(task.rack, task.id)) else { continue };
        task.pid = Some(pid).filter(|pid| *pid != 0);
        // For a held task, keep the switch's explanation. The switch knows whose death the task is held for, and the
        // task does not.
        task.waiting = waiting.filter(|_| !task.held).or(task.waiting.take());
        task.local_bytes = paging.local.total_bytes();
        task.pinned_bytes = paging.local.pinned_bytes();
        task.local = paging.local;
        task.remote_bytes = paging.remote_bytes;
        task.local_limit_bytes = paging.cap_bytes;
        task.faults = paging.faults;
        task.remote_faults = paging.remote_faults;
        task.stall_seconds = Duration::from_nanos(paging.stall_nanos).as_secs_f64();
        task.stall_share = paging.stall_share.fraction();
        task.stall_budget = Some(paging.stall_budget.fraction()).filter(|budget| *budget > 0.0);
    }
    Ok(())
}
