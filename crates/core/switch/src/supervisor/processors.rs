//! The active switch's links from processor blades: their leases, holds and notices.

use crate::Mail;
use fatewire_wire::switch::ToProcessor;
use fatewire_wire::time::outlast;
use fatewire_wire::view::{Change, Detect, PartKind, RegionState, TaskState, Update, View};
use fatewire_wire::{Incarnation, Io, LinkId, PartId, TaskId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long `run` tasks may go on without word from the switch. It ends well before silence counts as death.
fn lease_length(detect: Detect, slack: Duration) -> Duration {
    detect.silence / 2 + slack
}

/// The processor blades that have not been declared dead.
pub fn living(view: &View) -> impl Iterator<Item = Incarnation> {
    view.parts.iter().filter(|(_, row)| row.kind == PartKind::Processor).filter_map(|(part, _)| view.incarnation(*part))
}

#[derive(Default)]
struct Processor {
    link: Option<LinkId>,
    /// It has told this switch epoch what its tasks touched.
    reported: bool,
    /// It was alive before this switch epoch, so an earlier switch may have granted it a lease and seen its touches.
    inherited: bool,
    /// No lease that this switch epoch granted outlasts this.
    leased_until: Time,
    /// A heartbeat that has yet to be answered, by its own clock.
    beat: Option<Time>,
    /// The first and the last of an unbroken run of heartbeats that have been answered, by the same clock.
    answered: Option<(Time, Time)>,
    /// How far the answers that it had received lagged behind those that had been sent, at its last heartbeat.
    lag: Duration,
    held: Vec<TaskId>,
    /// The hold that it has yet to confirm, and the end of the last lease that was sent before it.
    unconfirmed: Option<(u64, Time)>,
}

#[derive(Default)]
pub struct Processors {
    processors: BTreeMap<Incarnation, Processor>,
    /// The longest lease that an earlier switch epoch may have granted.
    inherited_lease: Duration,
    /// When all of those are over, once that is known.
    inherited_until: Option<Time>,
    hold_serial: u64,
}

impl Processors {
    pub fn inherit(view: &View, slack: Duration) -> Self {
        let mut all = Self { inherited_lease: lease_length(Detect::default(), slack), ..Self::default() };
        all.processors.extend(
            living(view).map(|incarnation| (incarnation, Processor { inherited: true, ..Processor::default() })),
        );
        for row in view.parts.values().filter(|row| row.kind == PartKind::Processor) {
            all.inherited_lease = all.inherited_lease.max(lease_length(row.detect, slack));
        }
        all
    }

    /// Earlier switch epochs granted nothing after `at`.
    pub fn switch_epoch_started(&mut self, at: Time) {
        self.inherited_until = Some(at + outlast(self.inherited_lease));
    }

    pub fn on_link(&self, link: LinkId) -> Option<Incarnation> {
        self.processors.iter().find(|(_, processor)| processor.link == Some(link)).map(|(incarnation, _)| *incarnation)
    }

    /// Takes a processor's new link. Notices go first, then what is held, and only then any lease.
    /// Returns the link that this one replaces.
    pub fn report(
        &mut self,
        view: &View,
        incarnation: Incarnation,
        link: LinkId,
        io: &mut impl Io<Mail>,
    ) -> Option<LinkId> {
        let processor = self.processors.entry(incarnation).or_default();
        let failed = view.tasks.iter().filter(|(_, row)| row.processor == incarnation.part);
        let notices: Vec<_> = failed.filter_map(|(id, row)| Some((*id, failure(&row.state)?))).collect();
        if !notices.is_empty() {
            io.say(link, &ToProcessor::Notice(notices));
        }
        let serial = processor.unconfirmed.map_or(0, |(serial, _)| serial);
        io.say(link, &ToProcessor::Hold { serial, tasks: processor.held.clone() });
        processor.reported = true;
        processor.link.replace(link).filter(|old| *old != link)
    }

    pub fn closed(&mut self, link: LinkId) {
        self.processors.values_mut().for_each(|processor| _ = processor.link.take_if(|open| *open == link));
    }

    pub fn beat(&mut self, incarnation: Incarnation, asked: Time, leased: Time) {
        let processor = self.processors.entry(incarnation).or_default();
        if processor.beat.replace(asked).is_some() {
            processor.answered = None;
        }
        processor.lag = processor.answered.map_or(Duration::ZERO, |(first, last)| last.since(first.max(leased)));
    }

    /// For how long a processor that this switch hears has not heard this switch.
    pub fn lag(&self, incarnation: Incarnation) -> Duration {
        self.processors.get(&incarnation).map_or(Duration::ZERO, |processor| processor.lag)
    }

    /// Answers the heartbeats that have come. Only a switch that holds its own lease may.
    ///
    /// A lease follows every earlier hold on its link, and a processor extends no held task's. So a program that does
    /// not confirm its hold runs out of lease alone.
    pub fn grant(&mut self, now: Time, view: &View, slack: Duration, io: &mut impl Io<Mail>) {
        for (incarnation, processor) in &mut self.processors {
            let (Some(asked), Some(link)) = (processor.beat.take(), processor.link) else { continue };
            let length = lease_length(view.parts[&incarnation.part].detect, slack);
            processor.leased_until = processor.leased_until.max(now + outlast(length));
            processor.answered.get_or_insert((asked, asked)).1 = asked;
            io.say(link, &ToProcessor::Lease { asked, length });
        }
    }

    pub fn confirmed(&mut self, incarnation: Incarnation, serial: u64) {
        if let Some(processor) = self.processors.get_mut(&incarnation) {
            processor.unconfirmed.take_if(|(awaited, _)| *awaited == serial);
        }
    }

    /// When a processor's `run` tasks must be frozen, if it has had no lease that ends after `own`.
    fn frozen_at(&self, processor: &Processor, own: Time) -> Time {
        if processor.inherited { own.max(self.inherited_until.unwrap_or(Time::NEVER)) } else { own }
    }

    /// Whether it has hung up, and not come back within its lease.
    pub fn has_left(&self, now: Time, incarnation: Incarnation) -> bool {
        let gone = self.processors.get(&incarnation).filter(|processor| processor.reported && processor.link.is_none());
        gone.is_some_and(|processor| self.frozen_at(processor, processor.leased_until) <= now)
    }

    /// Whether this switch or an earlier one may have served its tasks.
    pub fn has_been_served(&self, incarnation: Incarnation) -> bool {
        self.processors.get(&incarnation).is_some_and(|processor| processor.inherited || processor.reported)
    }

    /// Living processors that have yet to report, whether or not they have anything to tell.
    pub fn unreported<'a>(&'a self, view: &'a View) -> impl Iterator<Item = Incarnation> {
        living(view).filter(|incarnation| self.processors.get(incarnation).is_none_or(|it| !it.reported))
    }

    /// Those of them that know of touches which this switch does not.
    pub fn owing_touches(&self) -> impl Iterator<Item = Incarnation> {
        self.processors.iter().filter(|(_, it)| it.inherited && !it.reported).map(|(incarnation, _)| *incarnation)
    }

    /// Tells each processor whose share of `tasks` has changed.
    pub fn hold(&mut self, view: &View, tasks: impl Iterator<Item = TaskId>, io: &mut impl Io<Mail>) {
        let mut shares: BTreeMap<_, _> = self.processors.keys().map(|incarnation| (*incarnation, Vec::new())).collect();
        for (incarnation, task) in
            tasks.filter_map(|task| Some((view.incarnation(view.tasks.get(&task)?.processor)?, task)))
        {
            shares.entry(incarnation).or_default().push(task);
        }
        for (incarnation, tasks) in shares {
            let processor = self.processors.entry(incarnation).or_default();
            if tasks == processor.held {
                continue;
            }
            self.hold_serial += 1;
            let grows = tasks.iter().any(|task| processor.held.binary_search(task).is_err());
            let binds_at = if grows { Some(processor.leased_until) } else { processor.unconfirmed.map(|(_, at)| at) };
            processor.unconfirmed = binds_at.filter(|_| !tasks.is_empty()).map(|at| (self.hold_serial, at));
            processor.held.clone_from(&tasks);
            if let Some(link) = processor.link {
                io.say(link, &ToProcessor::Hold { serial: self.hold_serial, tasks });
            }
        }
    }

    /// Whether some processor has yet to confirm its hold.
    pub fn are_awaited(&self) -> bool {
        self.processors.values().any(|processor| processor.unconfirmed.is_some())
    }

    /// When every held task is certain to be gated or frozen.
    pub fn hold_binds_at(&self) -> Time {
        let waits = self.processors.values().filter_map(|it| Some(self.frozen_at(it, it.unconfirmed?.1)));
        waits.max().unwrap_or(Time(0))
    }

    /// Sends the notices of an update: one frame for each processor.
    pub fn notify(&mut self, view: &View, update: &Update, io: &mut impl Io<Mail>) {
        let mut notices = BTreeMap::<PartId, Vec<_>>::new();
        let mut broken = BTreeSet::new();
        for change in &update.changes {
            match change {
                Change::Task(id, Some(row)) if let Some(cause) = failure(&row.state) => {
                    notices.entry(row.processor).or_default().push((*id, cause));
                }
                Change::Region(id, Some(row)) if row.state != RegionState::Sound => _ = broken.insert(*id),
                _ => {}
            }
        }
        for (part, notices) in notices {
            self.say(view, part, &ToProcessor::Notice(notices), io);
        }
        let dead = self.processors.extract_if(.., |incarnation, _| view.alive(*incarnation).is_none());
        dead.filter_map(|(_, processor)| processor.link).for_each(|link| io.say(link, &ToProcessor::Fenced));

        let mut survivors = BTreeMap::<_, Vec<_>>::new();
        for row in view.mappings.values().take_while(|_| !broken.is_empty()).filter(|row| broken.contains(&row.region))
        {
            survivors.entry((view.tasks[&row.task].processor, row.region)).or_default().push(row.task);
        }
        for ((part, region), tasks) in survivors {
            if let RegionState::Tainted(text) | RegionState::Lost(text) = &view.regions[&region].state {
                self.say(view, part, &ToProcessor::Advise { tasks, text: text.clone() }, io);
            }
        }
    }

    fn say(&self, view: &View, part: PartId, message: &ToProcessor, io: &mut impl Io<Mail>) {
        if let Some(link) = view.incarnation(part).and_then(|incarnation| self.processors.get(&incarnation)?.link) {
            io.say(link, message);
        }
    }
}

fn failure(state: &TaskState) -> Option<String> {
    match state {
        TaskState::Failed(cause) => Some(cause.clone()),
        TaskState::Running | TaskState::Condemned(_) => None,
    }
}
