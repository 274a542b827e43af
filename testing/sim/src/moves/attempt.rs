//! One simulated attempt of a movable service. Its program counts in two remote pages by turns, and reads each number back.

use crate::RACK;
use crate::client::Order;
use crate::world::{ProcessId, Shared, WorldHandle};
use fatewire_port::{Completion, Core, Op, Options};
use fatewire_processor::{ClientId, HostEvent};
use fatewire_wire::checks::{Checks, Serial};
use fatewire_wire::command::{NewTask, TaskKind};
use fatewire_wire::control_page::{ControlPage, Gauge, State};
use fatewire_wire::local::{Answer, Call, FromProcessor, FromTask, Welcome};
use fatewire_wire::machine::Exit;
use fatewire_wire::moving::Bequest;
use fatewire_wire::service::ServiceRow;
use fatewire_wire::{Event, Identity, Io, Machine, MapId, PAGE_SIZE, PROTOCOL_VERSION, PortId, ServiceId, Time};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// The page that holds the state which a source leaves.
const WILL: u64 = 2;
/// The time between two of the program's requests.
const THINKING: Duration = Duration::from_millis(4);
/// The token of a write that a source leaves in flight.
const STRAY: u64 = 1;

/// What the programs of all attempts have done, as a client of the service would know it.
#[derive(Default)]
pub struct Ledger {
    /// For each start with empty memory, the attempt in which that program now runs and the last number that it has stored.
    pub lives: Vec<(ProcessId, u64)>,
    pub inheritances: u64,
    pub reads: u64,
    /// Whether the next source finds that it cannot move.
    pub declines: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Opening,
    ReadWill,
    Read,
    Write,
    WriteWill(Serial),
    Closing,
}

pub struct Attempt {
    pub process: ProcessId,
    pub processor: ProcessId,
    pub identity: Shared<Identity>,
    service: (ServiceId, u32),
    world_handle: WorldHandle,
    ledger: Shared<Ledger>,
    port: Option<(Core, ControlPage, MapId)>,
    /// The program's local memory: its index in [`Ledger::lives`], and its number.
    life: usize,
    count: u64,
    step: Step,
    /// When the step's request is to be made, unless it is in flight.
    due: Time,
    seen: (State, Serial),
    over: bool,
}

fn image(life: usize, count: u64) -> [u8; PAGE_SIZE] {
    let mut page = [0; PAGE_SIZE];
    page[..8].copy_from_slice(&(life as u64).to_le_bytes());
    page[8..16].copy_from_slice(&count.to_le_bytes());
    page
}

fn contents(page: &[u8]) -> (usize, u64) {
    let word = |at: usize| u64::from_le_bytes(page[at..at + 8].try_into().expect("8 bytes"));
    (usize::try_from(word(0)).expect("64 bits"), word(8))
}

impl Attempt {
    /// Asks `processor` to admit it.
    pub fn new(
        [process, processor]: [ProcessId; 2],
        (service, row): (ServiceId, &ServiceRow),
        world_handle: WorldHandle,
        ledger: Shared<Ledger>,
    ) -> Self {
        let attempt = Self {
            process,
            processor,
            identity: crate::world::share(Identity::Operator),
            service: (service, row.attempt),
            world_handle,
            ledger,
            port: None,
            life: 0,
            count: 0,
            step: Step::Opening,
            due: Time::NEVER,
            seen: (State::Open, 0),
            over: false,
        };
        let task = NewTask {
            name: Some(row.name.clone()),
            tenant: row.tenant.clone(),
            class: Some(super::CLASS.into()),
            kind: TaskKind::Run,
            private_pages: WILL + 1,
            local_bytes: super::LOCAL_BYTES,
            ..NewTask::default()
        };
        let open = Call::Open { version: PROTOCOL_VERSION, credential: Vec::new(), task, service: Some(service) };
        attempt.tell(FromTask::Call(open));
        attempt
    }

    fn tell(&self, message: FromTask) {
        self.world_handle.post(self.processor, HostEvent::Message(ClientId(self.process as u64), message));
    }

    /// Tells the processor blade that its process has ended.
    pub fn end(&mut self, status: i32) {
        let (service, attempt) = self.service;
        if !std::mem::replace(&mut self.over, true) {
            self.world_handle.post(self.processor, HostEvent::Gone(ClientId(self.process as u64)));
            self.world_handle.post(self.processor, HostEvent::Exited { service, attempt, status });
        }
    }

    fn close(&mut self) {
        (self.step, self.due) = (Step::Closing, Time::NEVER);
        self.tell(FromTask::Call(Call::Close(0)));
    }

    fn welcomed(&mut self, now: Time, Welcome { admission, .. }: Welcome, control_page: ControlPage) {
        tracing::info!("is task {}, with {:?}", admission.task, admission.bequest);
        *self.identity.borrow_mut() = Identity::Port(RACK, PortId { task: admission.task, index: 0 });
        let options = Options { deadline: None, direct_after: 1, ..Options::default() };
        let (mut core, private) = (Core::new(now, control_page.clone(), options), admission.private.expect("it asked"));
        if core.attach(&private).is_err() {
            return self.end(125);
        }
        control_page.gauge(Gauge::Pid).store(1, SeqCst);
        (self.port, self.due) = (Some((core, control_page, private.mapping)), now);
        let ledger = &mut *self.ledger.borrow_mut();
        if let Some(Bequest { hash, .. }) = admission.bequest {
            ((self.life, self.count), self.step) = (contents(&hash), Step::ReadWill);
        } else {
            (self.life, self.step) = (ledger.lives.len(), Step::Write);
            ledger.lives.push((self.process, 0));
        }
    }

    fn request(&mut self, now: Time, io: &mut impl Io<Order>) {
        let Some((core, control_page, mapping)) = &mut self.port else { return };
        let serial = Checks::of(control_page).move_request();
        let is_asked = matches!(self.step, Step::Read | Step::Write) && self.count > 0 && serial != self.seen.1;
        if is_asked {
            self.seen.1 = serial;
            if std::mem::take(&mut self.ledger.borrow_mut().declines) {
                return self.tell(FromTask::Moved(serial, Err("it declines".into())));
            }
            self.step = Step::WriteWill(serial);
        }
        let (present, next) = (image(self.life, self.count), image(self.life, self.count + 1));
        let op = match self.step {
            Step::ReadWill => Op::Read { page: WILL },
            Step::Read => Op::Read { page: self.count % 2 },
            Step::Write => Op::Write { page: (self.count + 1) % 2, offset: 0, data: &next },
            Step::WriteWill(_) => Op::Write { page: WILL, offset: 0, data: &present },
            Step::Opening | Step::Closing => return,
        };
        // A port refuses only once the task has failed.
        _ = core.submit(now, 0, *mapping, op, io);
        self.due = Time::NEVER;
    }

    fn complete(&mut self, now: Time, page: &[u8], io: &mut impl Io<Order>) {
        let (ledger, state) = (self.ledger.clone(), (self.life, self.count));
        let ledger = &mut *ledger.borrow_mut();
        if self.step == Step::ReadWill {
            assert_eq!(contents(page), state, "the heir has read another state than it was left");
            let (owner, count) = &mut ledger.lives[self.life];
            assert_eq!((*owner, *count), (ProcessId::MAX, self.count), "an heir continues what has gone on elsewhere");
            (*owner, ledger.inheritances) = (self.process, ledger.inheritances + 1);
        }
        let life = &mut ledger.lives[self.life];
        assert!(self.step == Step::Closing || *life == (self.process, self.count), "one program runs in two attempts");
        (self.step, self.due) = match self.step {
            Step::ReadWill => (Step::Read, now),
            Step::Read => {
                assert_eq!(contents(page), state, "the program has read what it has not written");
                ledger.reads += 1;
                (Step::Write, now + THINKING)
            }
            Step::Write => {
                (self.count, life.1) = (self.count + 1, self.count + 1);
                (Step::Read, now + THINKING)
            }
            Step::WriteWill(serial) => {
                life.0 = ProcessId::MAX;
                return self.leave(now, serial, io);
            }
            Step::Opening | Step::Closing => return,
        };
    }

    /// Gives up the program. A real source frees the slots that it has not listed, so this one spoils the page that its heir
    /// writes first.
    fn leave(&mut self, now: Time, serial: Serial, io: &mut impl Io<Order>) {
        let hash = image(self.life, self.count)[..32].try_into().expect("32 bytes");
        self.tell(FromTask::Moved(serial, Ok(Bequest { pages: Vec::new(), hash, free_pid: 2 })));
        let (core, _, mapping) = self.port.as_mut().expect("it has written");
        let stray = Op::Write { page: (self.count + 1) % 2, offset: 0, data: &[0xFF; PAGE_SIZE] };
        _ = core.submit(now, STRAY, *mapping, stray, io);
        self.close();
    }

    fn follow_control_page(&mut self) {
        let Some((_, control_page, _)) = &self.port else { return };
        let (state, is_asked_to_stop) = (control_page.state(), control_page.stop_asked());
        match state {
            _ if std::mem::replace(&mut self.seen.0, state) == state => {}
            State::Held(hold) => self.tell(FromTask::Frozen(hold)),
            State::Failed => {
                self.tell(FromTask::Signalled);
                self.end(137);
            }
            State::Open | State::Ended => {}
        }
        if is_asked_to_stop && self.step != Step::Closing && !self.over {
            self.close();
        }
    }
}

impl Machine for Attempt {
    type Mail = Order;

    fn handle(&mut self, now: Time, event: Event<'_, Order>, io: &mut impl Io<Order>) {
        match event {
            Event::Mail(Order::Processor(FromProcessor::Answer(Ok(Answer::Welcome(welcome))), control_page)) => {
                self.welcomed(now, *welcome, control_page.expect("with a control page"));
            }
            Event::Mail(Order::Processor(FromProcessor::Answer(answer), _)) => self.end(answer.map_or(125, |_| 0)),
            Event::Mail(_) => {}
            event => {
                let done = self.port.as_mut().and_then(|(core, ..)| core.handle(now, event, io));
                if let Some(Completion { token: 0, result: Ok(page), .. }) = done {
                    let page = page.to_vec();
                    self.complete(now, &page, io);
                }
            }
        }
    }

    fn tick(&mut self, now: Time, io: &mut impl Io<Order>) -> Time {
        self.follow_control_page();
        if self.due <= now {
            self.request(now, io);
        }
        self.port.as_mut().map_or(Time::NEVER, |(core, ..)| core.tick(now, io, drop_completion)).min(self.due)
    }

    fn exit(&self) -> Option<Exit> {
        self.over.then_some(Exit::Fenced)
    }
}

/// A pager's request fails only when its task does.
fn drop_completion(_: Completion<'_>) {}
