//! The source's side of a [move](fatewire_wire::moving).
//!
//! | Step | If it fails |
//! | --- | --- |
//! | The program is surveyed, most of its memory is evicted, and its tables are drafted, while it serves. | It runs on. |
//! | Its threads are held, and the rest is evicted. | It runs on. |
//! | It is parked, CRIU saves it, and that is stored in the region. | It is taken back. If CRIU was killed or that fails, so does the task. |
//! | The processor blade is given the bequest, and the program is killed. | It never runs here again, whatever the rack decides. |

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use fatewire_checkpoint::clocks::{self, Clocks};
use fatewire_checkpoint::{Descriptors, free_pid, own_mounts, survey};
use fatewire_paging::{Draft, Failure, Pinned, RemotePages};
use fatewire_sys::child::without_signals;
use fatewire_sys::thread::Tid;
use fatewire_wire::checks::{Checks, Serial};
use fatewire_wire::moving::Bequest;

use super::Supervisor;
use super::emptying::{Emptying, WHILE_HELD, WHILE_SERVING};
use super::will::{Movable, POLL, Will, beside};
use crate::trace::{SavedProcess, Snapshots};

/// The longest that some threads are held while others are not.
const HOLD_WAIT: Duration = Duration::from_secs(2);
/// How often a move begins again because the pause has met something that the program may have for just a moment.
const RETRIES: u32 = 8;
/// The most paged memory that may go into CRIU's image, in all and besides for each process. It is copied in the pause.
const UNSAVED_BYTES_MAX: u64 = 8 << 20;
const UNSAVED_BYTES_PER_PROCESS: u64 = 256 << 10;
/// The pause and the faults that follow it take about a hundred round trips to the memory blades.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(40);
const CHECK_WAIT: Duration = Duration::from_millis(500);
const SERVING_POLL: Duration = Duration::from_millis(5);

/// A move that has not parked its program yet.
pub struct Departure {
    serial: Serial,
    /// It is `None` if the move is to begin again.
    step: Option<Step>,
    retries: u32,
}

/// The refusal of the survey in the pause, though the one before it has passed.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
struct Untimely(anyhow::Error);

enum Step {
    /// It has the time by which the program must be free of obstacles. A thread that is starting looks like one.
    Checking(Instant),
    Surveying(JoinHandle<anyhow::Result<()>>),
    Emptying(Emptying),
    Drafting(JoinHandle<anyhow::Result<Drafts>>),
    /// It has the time by which the threads must be held.
    Holding(Groundwork, Instant),
    Squeezing(Groundwork, Emptying),
    /// It has the time by which no page may be on its way.
    Settling(Groundwork, Instant),
}

/// By process id.
type Drafts = BTreeMap<i32, Draft>;

/// What was done before the pause, and when that began.
struct Groundwork {
    drafts: Drafts,
    paused: i64,
}

fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> std::io::Result<JoinHandle<T>> {
    without_signals(|| std::thread::Builder::new().name("move".into()).spawn(work))
}

fn check_round_trip(pager: &fatewire_paging::Pager) -> anyhow::Result<()> {
    let time = pager.round_trip(ROUND_TRIP_MAX).context("it cannot write to its region")?;
    ensure!(
        time <= ROUND_TRIP_MAX,
        "the rack takes {} ms for a write, which would make its pause too long",
        time.as_millis()
    );
    Ok(())
}

impl Supervisor<'_> {
    /// Takes the next step of a move, if one has been asked for, and returns how soon to call again.
    pub(super) fn follow_move(&mut self) -> Duration {
        let (Some(movable), serial) = (self.movable, Checks::of(self.task.control_page()).move_request()) else {
            return Duration::MAX;
        };
        let (serial, step, retries) = match self.departure.take() {
            Some(Departure { serial, step, retries }) => (serial, step, retries),
            None if std::mem::replace(&mut self.last_move, serial) != serial => (serial, None, 0),
            None => return Duration::MAX,
        };
        match self.advance(movable, serial, step) {
            Ok(Some(step)) => {
                let poll = if matches!(
                    step,
                    Step::Checking(..) | Step::Surveying(..) | Step::Emptying(..) | Step::Drafting(..)
                ) {
                    SERVING_POLL
                } else {
                    POLL
                };
                self.departure = Some(Departure { serial, step: Some(step), retries });
                return poll;
            }
            Ok(None) => {}
            Err(why) => {
                self.tree.pager().empty_to(None);
                // The threads of an heir that is still arriving stay held.
                if !self.tree.tracer.moving.is_arriving() {
                    self.tree.tracer.end_hold();
                }
                if why.is::<Untimely>() && retries < RETRIES {
                    self.departure = Some(Departure { serial, step: None, retries: retries + 1 });
                } else if self.tree.failure().is_none() {
                    // A task that has failed does not run on, and its end is the answer.
                    self.task.moved(serial, Err(format!("{why:#}")));
                }
            }
        }
        Duration::ZERO
    }

    fn check_running(&self) -> anyhow::Result<()> {
        ensure!(!self.stopping && !self.task.control_page().stop_asked(), "it is being stopped");
        let has_ended = self.fate.is_some() || self.overdue || self.tree.first_exit().is_some();
        ensure!(!has_ended && self.tree.failure().is_none(), "it has ended");
        ensure!(self.tree.has_started(), "it has not started yet");
        Ok(())
    }

    /// Returns the next step, or `None` once the program has been left to an heir.
    fn advance(&mut self, movable: &Movable, serial: Serial, step: Option<Step>) -> anyhow::Result<Option<Step>> {
        self.check_running()?;
        let (first, now) = (Tid(self.tree.pid()), Instant::now());
        let check = |it: &Self| {
            let mounts = own_mounts()?;
            ensure!(movable.mounts.get().is_some_and(|known| mounts.is_subset(known)), "it has mounted a file system");
            it.tree.tracer.obstacle_to_moving(first).map_or(Ok(()), |why| Err(anyhow!(why)))
        };
        Ok(Some(match step {
            None => Step::Checking(now + CHECK_WAIT),
            Some(Step::Checking(due)) if let Err(why) = check(self) => {
                if now >= due {
                    return Err(why);
                }
                Step::Checking(due)
            }
            Some(Step::Checking(_)) => {
                let (volumes, notes) = (movable.volumes.clone(), movable.notes.clone());
                let stays = movable.lockers.is_heir_here();
                let survey = move || survey::retake(first, &volumes, &notes, stays).map(drop);
                let pager = self.tree.pager();
                Step::Surveying(spawn(move || survey::patiently(survey).and_then(|()| check_round_trip(&pager)))?)
            }
            Some(Step::Surveying(worker)) if worker.is_finished() => {
                worker.join().expect("a panic ends the process")?;
                Step::Emptying(Emptying::begin(&self.tree.pager(), &WHILE_SERVING))
            }
            Some(Step::Emptying(..) | Step::Drafting(..) | Step::Squeezing(..))
                if !self.tree.pager().ledger.budget.is_emptying() =>
            {
                bail!("its tenant's quota or the memory blades have no room for its local memory")
            }
            Some(Step::Emptying(emptying)) => {
                match emptying.go_on(&self.tree.pager(), self.tree.tracer.unsaved_bytes()) {
                    Some(emptying) => Step::Emptying(emptying),
                    None => {
                        let spaces = self.tree.tracer.paged_processes().map(|(id, it)| (id.0, it.rough_snapshot()));
                        let (spaces, pager) = (Vec::from_iter(spaces), self.tree.pager());
                        let draft = move || {
                            check_round_trip(&pager)?;
                            spaces
                                .into_iter()
                                .map(|(id, it)| Ok((id, it.draft(&pager).context("cannot store its tables")?)))
                                .collect()
                        };
                        Step::Drafting(spawn(draft)?)
                    }
                }
            }
            Some(Step::Drafting(worker)) if worker.is_finished() => {
                let drafts = worker.join().expect("a panic ends the process")?;
                Step::Holding(Groundwork { drafts, paused: clocks::now()[0] }, now + HOLD_WAIT)
            }
            Some(Step::Holding(groundwork, due)) if self.tree.tracer.awaits_continue() => {
                ensure!(now < due, "a SIGCONT is pending for it");
                self.tree.tracer.end_hold();
                Step::Holding(groundwork, due)
            }
            Some(Step::Holding(groundwork, _)) if self.tree.tracer.hold() => {
                Step::Squeezing(groundwork, Emptying::begin(&self.tree.pager(), &WHILE_HELD))
            }
            Some(Step::Squeezing(groundwork, emptying)) => {
                match emptying.go_on(&self.tree.pager(), self.tree.tracer.unsaved_bytes()) {
                    Some(emptying) => Step::Squeezing(groundwork, emptying),
                    None => {
                        let (left, count) =
                            (self.tree.tracer.unsaved_bytes(), self.tree.tracer.paged_processes().count());
                        ensure!(
                            left <= UNSAVED_BYTES_MAX + count as u64 * UNSAVED_BYTES_PER_PROCESS,
                            "{} MiB of its memory could not be written out in time, which would make its pause too long",
                            left >> 20
                        );
                        self.tree.pager().empty_to(None);
                        Step::Settling(groundwork, now + HOLD_WAIT)
                    }
                }
            }
            Some(Step::Settling(groundwork, _))
                if self.tree.tracer.hold()
                    && let Ok(snapshots) = self.tree.tracer.final_snapshots() =>
            {
                check(self)?;
                return self.leave(movable, serial, groundwork, snapshots).map(|()| None);
            }
            Some(Step::Holding(_, due)) if now >= due => bail!("its threads did not come to rest"),
            Some(Step::Settling(_, due)) if now >= due => bail!("its last pages were not stored in time"),
            Some(step) => step,
        }))
    }

    fn leave(
        &mut self,
        movable: &Movable,
        serial: Serial,
        groundwork: Groundwork,
        snapshots: Snapshots,
    ) -> anyhow::Result<()> {
        self.tree.freeze();
        let mut processes = self.tree.tracer.park().map_err(|error| self.give_up(error))?;
        let mut files = Descriptors::default();
        match self.save(movable, (&mut processes, &mut files), &groundwork, &snapshots) {
            Ok((bequest, stored)) => {
                // The program's end frees its other slots, and those may be discarded before the rack has fenced this task.
                std::mem::forget((groundwork, snapshots, stored));
                self.tree.tracer.keep_mutexes(&processes).map_err(|error| self.give_up(error))?;
                files.abandon();
                self.task.moved(serial, Ok(bequest));
                self.tree.before_failure(|| {});
                self.tree.pager().shut_down();
                self.tree.tracer.kill_parked();
                self.has_left = true;
                Ok(())
            }
            Err(why) if self.tree.failure().is_some() || self.tree.tracer.control.dying => {
                self.tree.tracer.kill_parked();
                Err(why)
            }
            Err(why) => {
                self.tree.tracer.unpark(&processes, &files).map_err(|error| self.give_up(error))?;
                Err(why)
            }
        }
    }

    /// Fails a task whose program can go on neither here nor elsewhere.
    fn give_up(&mut self, error: std::io::Error) -> anyhow::Error {
        let why = anyhow!("{error}");
        self.tree.fail(Failure::step("move it")(error));
        self.tree.tracer.kill_parked();
        why
    }

    /// Stores a parked program's state in the region.
    fn save(
        &mut self,
        movable: &Movable,
        (processes, files): (&mut Vec<SavedProcess>, &mut Descriptors),
        Groundwork { drafts, paused }: &Groundwork,
        snapshots: &Snapshots,
    ) -> anyhow::Result<(Bequest, Pinned)> {
        let (first, pager) = (Tid(self.tree.pid()), self.tree.pager());
        let spaces = Vec::from_iter(self.tree.tracer.paged_processes().map(|(_, it)| it));
        let is_confined = self.tree.tracer.is_confined(processes).map_err(|error| self.give_up(error))?;
        ensure!(!is_confined, "it has confined itself with Landlock, or has given up root or its capabilities");
        let (stays, ids) = (movable.lockers.is_heir_here(), Vec::from_iter(processes.iter().map(|it| Tid(it.id))));
        let prepare = || {
            spaces.iter().try_for_each(|it| it.unmark_remote())?;
            // CRIU's own descriptors and mappings must not be in the survey.
            let survey = survey::retake(first, &movable.volumes, &movable.notes, stays).map_err(Untimely)?;
            *files = Descriptors::find(&ids, &movable.volumes, stays).map_err(Untimely)?;
            anyhow::Ok((survey::identify_folders(&survey), survey))
        };
        let (folders, survey) = beside(prepare, || self.wait_parked())??;
        self.tree.tracer.let_go(processes, files).map_err(|error| self.give_up(error))?;
        let mut run = movable.criu.dump(first)?;
        let list = |process: &SavedProcess| {
            let snapshot = snapshots.iter().find(|(id, _)| id.0 == process.id);
            snapshot.map_or_else(|| Ok(RemotePages::default()), |(id, it)| it.list(drafts.get(&id.0)))
        };
        // Whatever this gives, CRIU must be left to tidy up.
        let lists = beside(|| processes.iter().map(list).collect::<Result<_, _>>(), || self.wait_parked());
        while !run.has_ended() {
            self.wait_parked();
            // CRIU could wait for it for ever.
            if processes.iter().any(|it| fatewire_sys::proc::is_dying(Tid(it.id))) {
                drop(run);
                return Err(self.give_up(std::io::Error::other("one of its processes was killed")));
            }
        }
        if !run.has_tidied_up() {
            return Err(self.give_up(std::io::Error::other("CRIU was killed, and may have left the program damaged")));
        }
        // Whoever has stopped it would continue the wrong process.
        ensure!(
            processes.iter().all(|it| fatewire_sys::proc::state(Tid(it.id)) != Some('T')),
            "a signal has stopped it"
        );
        ensure!(!self.tree.tracer.awaits_continue(), "a SIGCONT is pending for it");
        let (lists, clocks) = (lists??, Clocks::of(first, *paused, survey.clocks.clone())?);
        // Children that have yet to be reaped keep their ids too.
        let children = processes.iter().flat_map(|it| fatewire_sys::proc::children(Tid(it.id), true));
        let ids = processes.iter().flat_map(SavedProcess::thread_ids).chain(children);
        let ids = ids.flat_map(|id| [Some(id.0), id.group(), id.session()]).flatten();
        let free_pid = free_pid(ids.map(i32::cast_unsigned));
        let store = |pager: Arc<fatewire_paging::Pager>| {
            let will = Will {
                images: run.images()?,
                first: first.0,
                lists,
                table: std::mem::take(&mut files.table),
                processes: std::mem::take(processes),
                survey,
                folders,
                clocks,
            };
            let state = postcard::to_stdvec(&will);
            (*processes, files.table) = (will.processes, will.table);
            pager.bequeath(state?).context("cannot store its state")
        };
        let (bequest, pinned) = beside(|| store(pager), || self.wait_parked())??;
        self.check_running()?;
        if self.tree.tracer.has_late_signal(processes).map_err(|error| self.give_up(error))? {
            bail!(Untimely(anyhow!("signals keep coming for it")));
        }
        files.check_quiet().map_err(Untimely)?;
        if stays {
            movable.lockers.fill(&files.living()).context("cannot keep its sockets")?;
        }
        Ok((Bequest { free_pid, ..bequest }, pinned))
    }

    /// Waits for a moment while the program is parked, and obeys the rack meanwhile.
    fn wait_parked(&mut self) {
        match self.events.next(Some(POLL)) {
            Some(event) => self.obey(event),
            None => std::thread::yield_now(),
        }
        self.mounts.attend();
        if self.tree.failure().is_some() {
            // CRIU may be waiting for a page.
            self.tree.signal(libc::SIGKILL);
        }
    }
}
