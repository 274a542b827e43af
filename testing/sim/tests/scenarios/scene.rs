//! The fixture for scripted scenarios: a region on blades A and B, an unused blade C, and two tasks on two processors.

use fatewire_check::oracle::Class;
use fatewire_check::record::{NEVER, RegionIndex, TaskIndex};
use fatewire_sim::{Fault, MILLISECOND, PartIndex, Rig, SECOND, Shape, TaskSpec, Verb};
use fatewire_wire::command::{Command, NewRegion};
use fatewire_wire::switch::{Answer, Question};
use fatewire_wire::view::PartKind;

/// Each scenario runs once for each assignment of the three blades to the roles A, B and C.
const ROLE_ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [1, 0, 2], [0, 2, 1], [2, 0, 1], [1, 2, 0], [2, 1, 0]];

/// The number of pages in the region, which is more than a rebuild copies in one chunk.
pub const PAGES: u64 = 80;

pub struct Scene {
    pub rig: Rig,
    pub region: RegionIndex,
    pub pages: u64,
    pub a: PartIndex,
    pub b: PartIndex,
    pub c: PartIndex,
    /// The switch that is active at first, and the standby.
    pub s0: PartIndex,
    pub s1: PartIndex,
    pub p0: PartIndex,
    pub p1: PartIndex,
    pub t0: TaskIndex,
    pub t1: TaskIndex,
    faults: Vec<Fault>,
}

/// Runs `script` on a mirrored region. See [`play_on`].
pub fn play(script: impl Fn(&mut Scene)) {
    play_on(Class::MIRRORED, false, script);
}

/// Runs `script` on a region of `class`, or on a volume if `durable` is true. Afterwards it lifts all faults, waits for
/// recovery, and checks every promise.
pub fn play_on(class: Class, durable: bool, script: impl Fn(&mut Scene)) {
    play_in(Shape::default(), PAGES, class, durable, script);
}

/// Like [`play`], on a region of so many pages, where blades send a rebuild's chunks to each other.
pub fn play_between_hosts(pages: u64, script: impl Fn(&mut Scene)) {
    play_in(Shape { pushes: true, ..Shape::default() }, pages, Class::MIRRORED, false, script);
}

fn play_in(shape: Shape, pages: u64, class: Class, durable: bool, script: impl Fn(&mut Scene)) {
    let _printing =
        std::env::var("FATEWIRE_TRACE").ok().map(|level| fatewire_sim::trace::print(level.parse().unwrap()));
    for (seed, roles) in (0..).zip(ROLE_ORDERS) {
        let mut scene = Scene::new(shape, pages, seed, roles, class, durable);
        script(&mut scene);
        scene.heal();
        let tally = scene.rig.finish().tally;
        assert_eq!(tally.broken(), [], "with roles {roles:?}:\n{tally}");
    }
}

/// Runs `script` on a region of `class`, and checks only what it asserts. The checkers assume that no declaration or task is
/// ever forgotten.
pub fn play_unjudged(class: Class, script: impl Fn(&mut Scene)) {
    play_unjudged_on(class, false, script);
}

/// The same, on a volume if `durable` is true.
pub fn play_unjudged_on(class: Class, durable: bool, script: impl Fn(&mut Scene)) {
    for (seed, roles) in (0..).zip(ROLE_ORDERS) {
        script(&mut Scene::new(Shape::default(), PAGES, seed, roles, class, durable));
    }
}

impl Scene {
    fn new(shape: Shape, pages: u64, seed: u64, roles: [usize; 3], class: Class, durable: bool) -> Self {
        let mut rig = Rig::new(Shape { storage: if durable { 3 } else { 0 }, ..shape }, seed);
        let [a, b, c] = roles.map(|index| format!("{}{index}", if durable { "disk" } else { "mem" }));
        let place = |spec: &mut NewRegion| {
            spec.durable = durable;
            spec.on = vec![a.clone(), b.clone()];
        };
        let region = rig.create(class, (0..pages).collect(), place).unwrap();
        let [a, b, c, p0, p1] = [&a, &b, &c, "proc0", "proc1"].map(|name| rig.part(name));
        let s0 = rig.active_switch();
        let s1 = rig.parts(PartKind::Switch).into_iter().find(|switch| *switch != s0).unwrap();
        let [t0, t1] = [p0, p1].map(|processor| rig.start_task(TaskSpec::on(processor, &[region])));
        let mut scene = Self { rig, region, pages, a, b, c, s0, s1, p0, p1, t0, t1, faults: Vec::new() };
        // Make both ports connect now, so that a later cut holds back their requests and not a handshake.
        for task in [t0, t1] {
            scene.complete(task, Verb::Read, 0);
        }
        scene.rig.run_for(200 * MILLISECOND);
        scene
    }

    pub fn controllers(&self) -> Vec<PartIndex> {
        self.rig.parts(PartKind::Controller)
    }

    /// Makes a request, and runs for long enough that it completes unless a fault blocks it.
    pub fn begin(&mut self, task: TaskIndex, verb: Verb, page: u64) {
        self.rig.request(task, verb, self.region, page);
        self.rig.run_for(2 * MILLISECOND);
    }

    /// Makes a request, and checks that it is not answered at once.
    #[track_caller]
    pub fn stuck(&mut self, task: TaskIndex, verb: Verb, page: u64) {
        self.begin(task, verb, page);
        assert!(!self.rig.task_idle(task), "t{task}'s {verb:?} was answered");
    }

    /// Makes a request, and waits for its answer.
    #[track_caller]
    pub fn complete(&mut self, task: TaskIndex, verb: Verb, page: u64) {
        self.rig.request(task, verb, self.region, page);
        self.answered(task);
    }

    #[track_caller]
    pub fn answered(&mut self, task: TaskIndex) {
        self.rig.require("an answer", |rig| rig.task_idle(task));
        assert!(self.rig.task_lives(task), "t{task} has gone");
    }

    /// Starts another task, and waits while it makes one request.
    pub fn run_extra_task(&mut self, spec: TaskSpec, verb: Verb, page: u64) -> TaskIndex {
        let task = self.rig.start_task(spec);
        self.complete(task, verb, page);
        task
    }

    /// Runs until a frame that starts with these words has been sent.
    #[track_caller]
    pub fn until(&mut self, words: &str) {
        assert!(self.rig.run_until_sent(30 * SECOND, words).is_some(), "no {words} was sent");
    }

    pub fn fault(&mut self, fault: Fault) -> Fault {
        self.rig.inject(&fault);
        self.faults.push_mut(fault).clone()
    }

    /// Has the operator choose a blade's copy of the volume, and waits until the switch has acted on that.
    pub fn choose(&mut self, blade: PartIndex) {
        let mut names = self.rig.view().parts.values().map(|row| row.name.clone());
        let blade = names.find(|name| self.rig.part(name) == blade).unwrap();
        self.rig.command(Command::Choose { name: self.rig.region_name(self.region), blade, may_mix: false }).unwrap();
        self.rig.require("the choice", |rig| rig.view().groups.values().all(|row| row.chosen.is_none()));
        self.rig.run_for(5 * SECOND);
    }

    /// Holds back the frames that `from` sends to `to`. They are lost if `from` crashes in the meantime.
    pub fn delay(&mut self, from: PartIndex, to: PartIndex) -> Fault {
        self.fault(Fault::Cut(vec![from], vec![to]))
    }

    pub fn lift(&mut self, fault: &Fault) {
        self.rig.lift(&self.faults.remove(self.faults.iter().position(|it| it == fault).unwrap()));
    }

    pub fn heal(&mut self) {
        for fault in std::mem::take(&mut self.faults) {
            self.rig.lift(&fault);
        }
    }

    /// Waits until the other switch has taken over from `old`, and the old lease is over.
    #[track_caller]
    pub fn await_takeover(&mut self, old: PartIndex) {
        self.rig.require("a takeover", |rig| rig.active_switch() != old);
        self.rig.run_for(50 * MILLISECOND);
    }

    /// Crashes the active switch, and starts it again as the standby once the other serves.
    pub fn fail_over(&mut self) {
        let old = self.rig.active_switch();
        let crash = self.fault(Fault::Crash(old));
        self.await_takeover(old);
        self.lift(&crash);
        self.rig.run_for(60 * MILLISECOND);
    }

    /// The pages that the active switch has had copied.
    pub fn copied(&mut self) -> u64 {
        self.rig.run_for(500 * MILLISECOND);
        let Some(Answer::Health(health)) = self.rig.ask(Question::Health) else { panic!("the switch is silent") };
        health.pipelines.iter().map(|counters| counters.copied).sum()
    }

    pub fn is_dead(&self, part: PartIndex) -> bool {
        self.rig.has_died(part)
    }

    /// Waits until the part's first incarnation has been declared dead.
    #[track_caller]
    pub fn await_death(&mut self, part: PartIndex) {
        self.rig.require("a declaration", |rig| rig.has_died(part));
    }

    pub fn has_failed(&self, task: TaskIndex) -> bool {
        self.rig.task(task).noticed != NEVER
    }

    /// Has `t0` write page 0, and loses the acknowledgement. `t0` stays paused, and so does not resend the write, until
    /// [`Scene::heal`].
    pub fn write_and_lose_the_answer(&mut self) {
        let switch = self.rig.active_switch();
        let slow = self.delay(switch, self.p0);
        self.stuck(self.t0, Verb::Write, 0);
        self.fault(Fault::PauseTask(self.t0));
        self.fault(Fault::ResetPageLinks(switch, self.p0));
        self.lift(&slow);
    }

    /// Has `t1` read and overwrite page 0, and then lets `t0` resend its write. The final read checks that the resent
    /// write was not applied again.
    pub fn overwrite_and_let_the_retry_in(&mut self) {
        self.complete(self.t1, Verb::Read, 0);
        self.complete(self.t1, Verb::Write, 0);
        self.heal();
        self.answered(self.t0);
        self.complete(self.t1, Verb::Read, 0);
    }
}
