//! The active switch's side of its links with processor blades, on which it sends leases, holds and failure notices.

use crate::Mail;
use fatewire_wire::cut::VolumeNews;
use fatewire_wire::switch::{Beat, ToProcessor};
use fatewire_wire::timeouts::{HANDOVER_SILENCE, outlast};
use fatewire_wire::view::{Change, Detect, GroupRow, MappingRow, PartKind, RegionState, TaskState, Update, View};
use fatewire_wire::{Generation, Incarnation, Io, LinkId, MapId, PartId, RegionId, TaskId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The length of a processor's lease. Its `run` tasks freeze when the lease ends, which is well before the switch
/// treats its silence as a failure.
///
/// No class gets a longer lease than the default one. Every declaration in the rack may have to wait for a lease to
/// end, and a new switch must know the longest that an earlier one can have granted.
fn lease_length(detect: Detect, slack: Duration) -> Duration {
    detect.silence.min(Detect::default().silence) / 2 + slack
}

/// The processor blades that have not been declared dead.
pub fn living(view: &View) -> impl Iterator<Item = Incarnation> {
    view.parts.iter().filter(|(_, row)| row.kind == PartKind::Processor).filter_map(|(part, _)| view.incarnation(*part))
}

/// How far the leases that a processor had received lagged behind those sent to it.
#[derive(Clone, Copy, Default)]
pub struct Lag {
    /// As of its last heartbeat. This keeps growing on a link that works in one direction only.
    pub latest: Duration,
    /// The lesser lag of the last two leases that it has received, which is the delay of a queue.
    pub standing: Duration,
    /// The last lease that it has received, and its lag.
    received: (Time, Duration),
}

#[derive(Default)]
struct Processor {
    link: Option<LinkId>,
    /// Whether the processor has reported to this switch what its tasks touched.
    reported: bool,
    /// Whether its last link closed while it was still being heard.
    hung_up: bool,
    /// Whether the processor was alive before this switch was promoted. If so, an earlier switch may have granted it a
    /// lease and served its tasks.
    inherited: bool,
    /// The time by which every lease that this switch has granted to the processor has expired.
    leased_until: Time,
    /// The timestamp, on the processor's clock, of the heartbeat that has not been answered with a lease yet.
    beat: Option<Time>,
    /// The timestamps of the first and the last heartbeat in the current unbroken run of answered heartbeats.
    answered: Option<(Time, Time)>,
    lag: Lag,
    /// A lease that no heartbeat has acknowledged yet: its heartbeat's timestamp, and when this switch sent it.
    unacknowledged: Option<(Time, Time)>,
    /// A time on this switch's clock after which the last heartbeat was certainly sent, and the tasks that it listed as
    /// failing.
    beat_after: Time,
    failing: Vec<TaskId>,
    /// Whether the last heartbeat announced a handover, and until when silence is put down to that.
    hands_over: bool,
    excused_until: Time,
    held: Vec<TaskId>,
    /// The serial of the hold that the processor has not confirmed yet, and the expiry of the last lease sent before
    /// that hold.
    unconfirmed: Option<(u64, Time)>,
}

#[derive(Default)]
pub struct Processors {
    processors: BTreeMap<Incarnation, Processor>,
    /// The longest lease that an earlier switch may have granted to a processor.
    inherited_lease: Duration,
    /// The time by which all leases from earlier switches have expired, once it is known.
    inherited_until: Option<Time>,
    hold_serial: u64,
}

impl Processors {
    /// `excused` has the last switch's [excuses](Self::excuses).
    pub fn inherit(now: Time, view: &View, slack: Duration, excused: &[(Incarnation, Duration)]) -> Self {
        let mut all = Self { inherited_lease: lease_length(Detect::default(), slack), ..Self::default() };
        all.processors.extend(
            living(view).map(|incarnation| (incarnation, Processor { inherited: true, ..Processor::default() })),
        );
        for (incarnation, left) in excused {
            all.processors.entry(*incarnation).and_modify(|processor| processor.excused_until = now + *left);
        }
        all
    }

    /// Records that no earlier switch can have granted a lease after `at`.
    pub fn switch_epoch_started(&mut self, at: Time) {
        self.inherited_until = Some(at + outlast(self.inherited_lease));
    }

    /// The link on which the processor has reported, while that link is open.
    pub fn link(&self, incarnation: Incarnation) -> Option<LinkId> {
        self.processors.get(&incarnation)?.link
    }

    pub fn on_link(&self, link: LinkId) -> Option<Incarnation> {
        self.processors.iter().find(|(_, processor)| processor.link == Some(link)).map(|(incarnation, _)| *incarnation)
    }

    /// Registers a processor's new link, and resends its notices and then its current hold. Both must precede any lease
    /// on the link. Returns the link that the new one replaces.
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
        if let Some(generations) = generations(view, |_| true).remove(&incarnation.part) {
            io.say(link, &ToProcessor::Generations(generations));
        }
        processor.link.replace(link).filter(|old| *old != link)
    }

    pub fn closed(&mut self, link: LinkId, is_silent: impl Fn(PartId) -> bool) {
        for (incarnation, processor) in &mut self.processors {
            if processor.link == Some(link) {
                processor.link = None;
                processor.hung_up = !is_silent(incarnation.part);
            }
        }
    }

    pub fn beat(&mut self, incarnation: Incarnation, Beat { asked, leased, failing, hands_over }: Beat) {
        let processor = self.processors.entry(incarnation).or_default();
        processor.hands_over = hands_over;
        if let Some((_, sent)) = processor.unacknowledged.take_if(|(lease, _)| *lease <= leased) {
            processor.beat_after = sent;
        }
        processor.failing = failing;
        if processor.beat.replace(asked).is_some() {
            processor.answered = None;
        }
        let lag = &mut processor.lag;
        lag.latest = processor.answered.map_or(Duration::ZERO, |(first, last)| last.since(first.max(leased)));
        if lag.received.0 < leased {
            lag.standing = std::mem::replace(&mut lag.received, (leased, lag.latest)).1.min(lag.latest);
        }
    }

    /// The latest time at which the processor is known to have been alive, and `task` on it not to have been failing.
    pub fn well_at(&self, incarnation: Incarnation, task: TaskId) -> Time {
        let processor = self.processors.get(&incarnation).filter(|it| it.failing.binary_search(&task).is_err());
        processor.map_or(Time(0), |processor| processor.beat_after)
    }

    pub fn lag(&self, incarnation: Incarnation) -> Lag {
        self.processors.get(&incarnation).map_or(Lag::default(), |processor| processor.lag)
    }

    /// Answers each pending heartbeat with a lease. Call it only while the switch holds its own lease.
    ///
    /// A lease arrives after every hold that was sent earlier on the link, and a processor does not extend the lease of
    /// a held task. A held program that does not confirm therefore freezes when its lease ends, while the other
    /// programs keep running.
    pub fn grant(&mut self, now: Time, view: &View, slack: Duration, io: &mut impl Io<Mail>) {
        for (incarnation, processor) in &mut self.processors {
            let (Some(asked), Some(link)) = (processor.beat.take(), processor.link) else { continue };
            let length = lease_length(view.parts[&incarnation.part].detect, slack);
            processor.leased_until = processor.leased_until.max(now + outlast(length));
            processor.excused_until = if processor.hands_over { now + HANDOVER_SILENCE } else { Time(0) };
            processor.answered.get_or_insert((asked, asked)).1 = asked;
            processor.unacknowledged.get_or_insert((asked, now));
            io.say(link, &ToProcessor::Lease { asked, length });
        }
    }

    pub fn confirmed(&mut self, incarnation: Incarnation, serial: u64) {
        if let Some(processor) = self.processors.get_mut(&incarnation) {
            processor.unconfirmed.take_if(|(awaited, _)| *awaited == serial);
        }
    }

    /// The time by which the processor's `run` tasks are certain to be frozen, given that their last lease from this
    /// switch ends at `own`.
    fn frozen_at(&self, processor: &Processor, own: Time) -> Time {
        if processor.inherited { own.max(self.inherited_until.unwrap_or(Time::NEVER)) } else { own }
    }

    /// Whether the processor may be in a handover, so that neither its silence nor its closed link shows a death.
    pub fn is_excused(&self, now: Time, incarnation: Incarnation) -> bool {
        self.processors.get(&incarnation).is_some_and(|processor| now < processor.excused_until)
    }

    /// The processors that are excused, or will be with their next lease, each with the time that it has left.
    pub fn excuses(&self, now: Time) -> Vec<(Incarnation, Duration)> {
        let left = |it: &Processor| {
            if it.hands_over && it.beat.is_some() { HANDOVER_SILENCE } else { it.excused_until.since(now) }
        };
        self.processors.iter().map(|(id, it)| (*id, left(it))).filter(|(_, left)| !left.is_zero()).collect()
    }

    /// Whether the processor has hung up, and its lease has expired without a new link.
    pub fn has_left(&self, now: Time, incarnation: Incarnation) -> bool {
        let gone = self.processors.get(&incarnation).filter(|processor| processor.hung_up && processor.link.is_none());
        gone.is_some_and(|processor| self.frozen_at(processor, processor.leased_until) <= now)
    }

    /// Whether this switch or an earlier one may have served the processor's tasks.
    pub fn has_been_served(&self, incarnation: Incarnation) -> bool {
        self.processors.get(&incarnation).is_some_and(|processor| processor.inherited || processor.reported)
    }

    /// The live processors that have not reported to this switch yet, whether or not they have touches to report.
    pub fn unreported<'a>(&'a self, view: &'a View) -> impl Iterator<Item = Incarnation> {
        living(view).filter(|incarnation| self.processors.get(incarnation).is_none_or(|it| !it.reported))
    }

    /// The unreported processors that were alive before the failover, and so may know of touches that this switch does
    /// not.
    pub fn owing_touches(&self) -> impl Iterator<Item = Incarnation> {
        self.processors.iter().filter(|(_, it)| it.inherited && !it.reported).map(|(incarnation, _)| *incarnation)
    }

    /// Sets the held `tasks`, and sends a new hold to each processor on which the set of held tasks has changed.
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

    /// The time by which every held task is certain to be blocked, because its processor has confirmed the hold or its
    /// lease has expired.
    pub fn hold_binds_at(&self) -> Time {
        let waits = self.processors.values().filter_map(|it| Some(self.frozen_at(it, it.unconfirmed?.1)));
        waits.max().unwrap_or(Time(0))
    }

    /// Sends the failure notices in `update`, in one frame for each processor. It also fences processors that are now
    /// dead, and advises the surviving tasks that map a newly broken region.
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
        for link in dead.filter_map(|(_, processor)| processor.link) {
            io.say(link, &ToProcessor::Fenced);
        }

        if broken.is_empty() {
            return;
        }
        let mut survivors = BTreeMap::<_, Vec<_>>::new();
        for row in view.mappings.values().filter(|row| broken.contains(&row.region)) {
            survivors.entry((view.tasks[&row.task].processor, row.region)).or_default().push(row.task);
        }
        for ((part, region), tasks) in survivors {
            if let RegionState::Tainted(text) | RegionState::Lost(text) = &view.regions[&region].state {
                self.say(view, part, &ToProcessor::Advise { tasks, text: text.clone() }, io);
            }
        }
    }

    /// Tells the processors of the resets in `update`. The tables must have them already. Otherwise a write could carry
    /// the new generation to an old extent, and be applied again to the new one when it is resent.
    pub fn pass_on_resets(&self, view: &View, update: &Update, io: &mut impl Io<Mail>) {
        let mut reset = BTreeSet::new();
        for change in &update.changes {
            if let Change::Region(id, Some(row)) = change
                && row.state == RegionState::Sound
                && row.generation != Generation(0)
            {
                reset.insert(*id);
            }
        }
        if !reset.is_empty() {
            for (part, generations) in generations(view, |region| reset.contains(&region)) {
                self.say(view, part, &ToProcessor::Generations(generations), io);
            }
        }
    }

    /// Tells the tasks that map a volume which has grown in `update`.
    pub fn pass_on_growth(&self, view: &View, update: &Update, io: &mut impl Io<Mail>) {
        for change in &update.changes {
            if let Change::Region(id, Some(row)) = change
                && let [_, .., last] = &row.extents[..]
                && view.groups.get(&last.group).is_some_and(GroupRow::is_new)
            {
                self.tell_of_growth(view, |mapping| mapping.region == *id, io);
            }
        }
    }

    /// Tells the task of each `wanted` mapping that is older than the last extent of its volume.
    pub fn tell_of_growth(&self, view: &View, wanted: impl Fn(&MappingRow) -> bool, io: &mut impl Io<Mail>) {
        let volumes: BTreeSet<_> =
            view.groups.values().filter(|row| row.floor.is_some()).map(|row| row.region).collect();
        for (id, row) in view.mappings.iter().filter(|(_, row)| volumes.contains(&row.region) && wanted(row)) {
            if let Some(last) = view.regions[&row.region].extents.last()
                && last.group.0 > id.0
            {
                self.tell(
                    view,
                    row.task,
                    VolumeNews::Grown(row.region, last.end() * fatewire_wire::PAGE_SIZE as u64),
                    io,
                );
            }
        }
    }

    /// Passes `news` to a task, unless its processor has no link now.
    pub fn tell(&self, view: &View, task: TaskId, news: VolumeNews, io: &mut impl Io<Mail>) {
        self.say(view, view.tasks[&task].processor, &ToProcessor::VolumeNews(task, news), io);
    }

    fn say(&self, view: &View, part: PartId, message: &ToProcessor, io: &mut impl Io<Mail>) {
        if let Some(link) = view.incarnation(part).and_then(|incarnation| self.link(incarnation)) {
            io.say(link, message);
        }
    }
}

/// For each processor, its tasks' mappings of the `wanted` regions that have ever been reset.
fn generations(view: &View, wanted: impl Fn(RegionId) -> bool) -> BTreeMap<PartId, Vec<(TaskId, MapId, Generation)>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    // This runs for each processor at a takeover, when a look-up in the rows for every mapping would cost the switch its lease.
    let reset = view.regions.iter().filter(|(id, row)| row.generation != Generation(0) && wanted(**id));
    let reset: BTreeMap<_, _> = reset.map(|(id, row)| (*id, row.generation)).collect();
    for (id, row) in view.mappings.iter().take_while(|_| !reset.is_empty()) {
        if let Some(&generation) = reset.get(&row.region) {
            all.entry(view.tasks[&row.task].processor).or_default().push((row.task, *id, generation));
        }
    }
    all
}

fn failure(state: &TaskState) -> Option<String> {
    match state {
        TaskState::Failed(cause) => Some(cause.clone()),
        TaskState::Running | TaskState::Condemned(_) => None,
    }
}
