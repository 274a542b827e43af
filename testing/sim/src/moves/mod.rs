//! Moves a service with its memory again and again, with a fault at a random moment of each move.
//!
//! The controller, the processor blades and the page path are the product's. An [`Attempt`] stands for the pager and its program,
//! and panics if that program ever runs twice, goes back or reads what it has not written.

mod attempt;

use self::attempt::{Attempt, Ledger};
use crate::rig::PATIENCE;
use crate::world::{Launch, Shared, share};
use crate::{Fault, MILLISECOND, PartIndex, Report, Rig, SECOND, Shape, log_uniform};
use fatewire_processor::BlockingJob;
use fatewire_wire::cap::Cap;
use fatewire_wire::command::{Command, DEFAULT_TENANT};
use fatewire_wire::service::{self, Account, NewService, Program, Turn, Workload};
use fatewire_wire::view::PartKind;
use fatewire_wire::{Identity, class};
use rand::prelude::*;

/// The names of the service and of its class.
pub(crate) const SERVICE: &str = "counter";
const CLASS: &str = "movable";
const LOCAL_BYTES: u64 = 16 << 20;
const MOVES: usize = 6;

/// The service's attempts, oldest first.
#[derive(Default)]
pub(crate) struct Attempts {
    all: Vec<Shared<Attempt>>,
    ledger: Shared<Ledger>,
}

/// What interrupts a move.
#[derive(Debug)]
enum Mishap {
    None,
    Declines,
    /// The program must keep its memory if the flag is set.
    Fault(Fault, bool),
    AttemptCrashes,
    Handover(PartIndex),
    LogGoesBack,
}

/// Plays the run that `seed` stands for.
pub fn moves(seed: u64) -> Report {
    let mut rig = Rig::new(Shape { processors: 3, ..Shape::default() }, seed);
    rig.start_service();
    for _ in 0..MOVES {
        rig.move_service();
    }
    let stop = Command::RemoveService { tenant: DEFAULT_TENANT.into(), name: SERVICE.into() };
    rig.command(stop).expect("it runs");
    rig.require("its memory to be freed", |rig| rig.view().regions.is_empty() && rig.view().tasks.is_empty());
    rig.finish()
}

impl Rig {
    fn start_service(&mut self) {
        let mut spec = self.consensus.rack.rules(&Identity::Operator).spec;
        let mut movable: class::Class = spec.classes["mirrored"];
        (movable.mitigation.restart, movable.mitigation.movable) = (true, true);
        spec.classes.insert(CLASS.into(), movable);
        self.command(Command::ApplySpec { spec, dry_run: false }).expect("the class is valid");
        self.set_user();
        self.attempts = Some(Attempts::default());

        let program = Program { cap: Cap::Fixed(LOCAL_BYTES), ..Program::default() };
        let launch = service::Launch { workload: Workload::Run(<_>::default(), program), ..<_>::default() };
        let (name, tenant, class) = (Some(SERVICE.into()), DEFAULT_TENANT.into(), Some(CLASS.into()));
        let service = Box::new(NewService { name, tenant, class, launch, ..NewService::default() });
        let (part, _) = self.view().part_named("proc0").expect("it has joined");
        let (processor, caller) = (self.view().incarnation(part), Account { uid: 0, gid: 0, groups: Vec::new() });
        let command = Command::AddService { processor: processor.expect("it is alive"), caller, service };
        self.consensus.order_as(Identity::Part("proc0".into()), command);
        self.await_service();
    }

    /// Lets the service run on every host. A rack whose log has gone back must be told again.
    fn set_user(&mut self) {
        let command = Command::SetUser { tenant: DEFAULT_TENANT.into(), user: Some("root".into()) };
        self.command(command).expect("the rack is healthy");
    }

    fn ledger(&self) -> Shared<Ledger> {
        self.attempts.as_ref().expect("the service has been started").ledger.clone()
    }

    /// Waits until the rack has settled and the program counts.
    fn await_service(&mut self) {
        let (ledger, deadline) = (self.ledger(), self.now() + PATIENCE);
        loop {
            let (reads, version) = (ledger.borrow().reads, self.view().version);
            self.run_for(SECOND / 4);
            let is_staying = self.view().services.values().all(|row| !row.is_leaving);
            let is_calm = is_staying && version == self.view().version && self.first_problem().is_none();
            if is_calm && ledger.borrow().reads > reads + 10 {
                return assert_eq!(self.view().regions.len(), 1, "a region has outlived its program");
            }
            assert!(self.now() < deadline, "the service is down: {:?} {:?}", self.first_problem(), self.view());
        }
    }

    fn draw_mishap(&mut self, ends: [PartIndex; 2]) -> Mishap {
        let [blades, controllers] = [PartKind::Memory, PartKind::Controller].map(|kind| self.parts(kind));
        let blade = *blades.choose(&mut self.random).expect("there are some");
        let (switch, end) = (self.active_switch(), ends[self.random.random_range(0..2)]);
        let pagers = [blades.clone(), vec![switch]].concat();
        match self.random.random_range(0..16) {
            0 => Mishap::None,
            1 => Mishap::Declines,
            2 => Mishap::Fault(Fault::Election, true),
            3 => Mishap::Fault(Fault::Crash(self.leader()), true),
            4 => Mishap::Fault(Fault::Crash(switch), true),
            5 => Mishap::Fault(Fault::Crash(blade), true),
            6 => Mishap::Fault(Fault::Split(vec![end], controllers), true),
            7 => Mishap::Fault(Fault::ResetAll(end, *pagers.choose(&mut self.random).expect("some")), true),
            8 => {
                let delay = log_uniform(&mut self.random, MILLISECOND, 30 * MILLISECOND);
                Mishap::Fault(Fault::SlowPageLinks(vec![ends[0]], pagers, delay), true)
            }
            9 => Mishap::Fault(Fault::Crash(end), false),
            10 => Mishap::Fault(Fault::PowerLoss(vec![end]), false),
            11 => Mishap::Fault(Fault::PauseHost(end), false),
            12 => Mishap::Fault(Fault::Reboot(blades), false),
            13 => Mishap::AttemptCrashes,
            14 => Mishap::Handover(end),
            _ => Mishap::LogGoesBack,
        }
    }

    fn move_service(&mut self) {
        let (&service, row) = self.view().services.iter().next().expect("it runs");
        let from = self.part(&self.view().parts[&row.processor.part].name);
        let others = self.parts(PartKind::Processor).into_iter().filter(|part| *part != from);
        let to = others.choose(&mut self.random).expect("there are three");
        let (ledger, mishap) = (self.ledger(), self.draw_mishap([from, to]));
        let before = (ledger.borrow().lives.len(), ledger.borrow().inheritances);
        tracing::info!("MOVE from {from} to {to}, with {mishap:?}");
        ledger.borrow_mut().declines = matches!(mishap, Mishap::Declines);
        let to = self.view().part_named(&self.parts[to].name).map(|(id, _)| id);
        let turn = Turn { service, seen: Vec::new(), to, is_amendment: false, is_warm: true };
        self.consensus.order(Command::MoveService { tenant: DEFAULT_TENANT.into(), turn });
        // A move has three commits, and the mishap follows one of them.
        let version = self.view().version.0 + self.random.random_range(1..=3);
        self.run_until(20 * MILLISECOND, |rig| rig.view().version.0 >= version);
        let moment = log_uniform(&mut self.random, MILLISECOND / 100, 8 * MILLISECOND);
        self.run_for(moment);
        self.cover(match (self.view().services.values().next(), self.view().tasks.values().next()) {
            (Some(row), _) if row.is_warm => "mishaps while the source leaves",
            (_, None) => "mishaps while only the region is left",
            _ => "mishaps before or after a move",
        });
        let span = log_uniform(&mut self.random, MILLISECOND, 4 * SECOND);
        self.suffer(&mishap, span);
        self.await_service();

        let outcome = (ledger.borrow().lives.len() - before.0, ledger.borrow().inheritances - before.1);
        match mishap {
            Mishap::None | Mishap::Fault(_, true) | Mishap::Handover(_) => assert_eq!(outcome, (0, 1), "{mishap:?}"),
            Mishap::Declines => assert_eq!(outcome, (0, 0), "{mishap:?}"),
            Mishap::Fault(_, false) | Mishap::AttemptCrashes | Mishap::LogGoesBack => {}
        }
        self.cover(match outcome {
            (0, 0) => "moves after which the source ran on",
            (0, _) => "moves that kept the memory",
            _ => "moves that ended in a start with empty memory",
        });
    }

    fn suffer(&mut self, mishap: &Mishap, span: u64) {
        let fault = match mishap {
            Mishap::None | Mishap::Declines => return,
            Mishap::Fault(fault, _) => {
                self.inject(fault);
                fault.clone()
            }
            Mishap::AttemptCrashes => {
                let last = self.attempts.as_ref().and_then(|it| it.all.last().cloned()).expect("one has run");
                self.world.kill(last.borrow().process);
                return last.borrow_mut().end(137);
            }
            Mishap::Handover(part) => {
                let pause = self.hand_over(*part);
                self.run_for(span.min(20 * MILLISECOND));
                return self.lift(&pause);
            }
            Mishap::LogGoesBack => {
                let state = self.controller_state();
                self.run_for(span);
                self.recover_controller(state);
                self.run_for(SECOND);
                self.require("the operator to proceed", |rig| rig.first_problem().is_none());
                return self.set_user();
            }
        };
        self.run_for(span);
        self.lift(&fault);
    }

    /// Does what the host of each processor blade would: it starts the attempts that are due, and ends those of a blade that has gone.
    pub(crate) fn host_attempts(&mut self) {
        let Some(Attempts { all, ledger }) = &mut self.attempts else { return };
        for part in &self.parts {
            let jobs = part.processor.iter().flat_map(|processor| processor.borrow_mut().take_blocking_jobs());
            for job in jobs.filter(|_| self.world.is_alive(part.process)).collect::<Vec<_>>() {
                let BlockingJob::Launch(service, row, _) = job else { continue };
                let processes = [self.world.next_process(), part.process];
                let attempt = Attempt::new(processes, (service, &row), self.world.world_handle(), ledger.clone());
                let (name, identity) = (format!("attempt{}", row.attempt), attempt.identity.clone());
                let control = Box::new(all.push_mut(share(attempt)).clone());
                self.world.spawn(Launch { name, site: part.site, identity, address: None, control, lanes: None });
            }
        }
        for attempt in all.iter().map(|it| it.borrow()) {
            if self.world.is_alive(attempt.process) && !self.world.is_alive(attempt.processor) {
                self.world.kill(attempt.process);
            }
        }
    }
}
