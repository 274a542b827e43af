//! The kind of `chaos` client that uses the client library.

use super::now;
use super::trial::{Trial, place};
use super::worker::{Noticed, TaskClient, TaskSpec};
use fatewire_check::record::{Action, Op, Outcome};
use fatewire_check::stamp;
use fatewire_client::pipelined::{self, Completion, Error, Time};
use fatewire_client::{Event, Events, Options, PAGE_SIZE, Port, Task};
use std::time::Duration;

struct Library<'a> {
    spec: &'a TaskSpec,
    task: Task,
    port: Port,
    events: Events,
}

pub fn options(trial: &Trial) -> Options {
    Options { tenant: Some(trial.tenant.clone()), rack: Some(trial.rack), ..Options::default() }
}

pub fn open<'a>(trial: &'a Trial, spec: &'a TaskSpec) -> Result<Box<dyn TaskClient + 'a>, String> {
    let options = Options {
        name: Some(spec.name.clone()),
        class: Some(spec.class.name.to_owned()),
        group: spec.group.clone(),
        on: Some(spec.processor.clone()),
        maps: spec.maps.iter().map(|region| trial.regions[*region].name.clone()).collect(),
        ..options(trial)
    };
    let task = Task::open_in(&trial.config, &options).map_err(|error| error.to_string())?;
    let options = pipelined::Options { spin: Duration::ZERO, direct_after: 16, ..task.port_options() };
    let (port, events) =
        task.port_with(options).and_then(|port| Ok((port, task.events()?))).expect("there are descriptors");
    Ok(Box::new(Library { spec, task, port, events }))
}

fn complete(op: &mut Op, Completion { at, result, .. }: Completion<'_>) {
    op.pending = at.0.max(op.start);
    op.end = now();
    op.outcome = match result {
        Ok(image) => {
            if let Action::Read(value) = &mut op.action {
                *value = stamp::read(image, place(op.region, op.page));
            }
            Outcome::Done
        }
        Err(Error::Broken(_)) => Outcome::Broken,
        Err(Error::TimedOut(_)) => Outcome::TimedOut,
        Err(_) => Outcome::Failed,
    };
}

impl TaskClient for Library<'_> {
    fn perform(&mut self, ops: &mut [Op]) -> Result<(), Noticed> {
        let (port, mut image) = (self.port.pipelined(), [0; PAGE_SIZE]);
        for (token, &Op { region, page, action, .. }) in (0..).zip(ops.iter()) {
            let request = match action {
                Action::Read(_) => pipelined::Op::Read { page },
                Action::Discard => pipelined::Op::Discard { page, pages: 1 },
                Action::Flush => pipelined::Op::Flush { page },
                Action::Write(value) => {
                    stamp::fill(&mut image, place(region, page), value);
                    pipelined::Op::Write { page, offset: 0, data: &image }
                }
            };
            let attachment = &self.task.maps()[self.spec.slot(region)];
            // If the port refuses a request, it stays unanswered in the record, and the call of `rest` below picks up
            // the failure notice.
            let _ = port.attach(attachment).and_then(|()| port.submit(token, attachment.mapping, request));
        }
        while port.outstanding() > 0 {
            port.poll(Time::NEVER, |done| complete(&mut ops[usize::try_from(done.token).expect("an index")], done));
        }
        self.rest(Duration::ZERO)
    }

    fn rest(&mut self, span: Duration) -> Result<(), Noticed> {
        match self.events.next(Some(span)) {
            Some(Event::Failed(_) | Event::Ended) => Err(Noticed(now())),
            Some(_) => self.rest(Duration::ZERO),
            None => Ok(()),
        }
    }

    fn close(self: Box<Self>, status: u8) -> bool {
        self.task.close(status.into()).is_ok()
    }

    fn crash(self: Box<Self>) {}
}
