//! What happens to shared memory with no call that stops: its last mapping goes, or an outsider reaches for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use fatewire_sys::ptrace::Tracee;

use super::survey::Survey;
use super::{EVERYTHING, Reason, allows_huge_pages};
use crate::memory::space::Space;
use crate::memory::table::PageCounts;
use crate::shmem::{Hold, Object};
use crate::trace::memory::calls::Call;
use crate::trace::{Phase, Tracer};

const PERIOD: Duration = Duration::from_millis(100);
/// The least time between surveys, and how many times as long as the last one took it is at least.
const SURVEY_PERIOD: Duration = Duration::from_millis(500);
const SURVEY_REST: u32 = 50;
/// An address space that outlasts its last thread by this long is being read by someone who waits for a page.
const LINGERING_MAX: Duration = Duration::from_secs(10);
/// A reason is given on stderr once it keeps more than the cap divided by this local.
const NOTICE_SHARE: i64 = 8;

#[derive(Default)]
pub struct Review {
    /// When the next is due, once the task has made any shared memory.
    due: Option<Instant>,
    /// The survey under way. It runs on a thread of its own, since it may take long.
    running: Option<JoinHandle<(Survey, Duration)>>,
    survey_due: Option<Instant>,
    survey: Survey,
    /// The objects that are being brought back for an outsider.
    returning: Vec<Hold>,
    /// The address spaces whose threads have gone, and since when. Whoever still has hold of one would put zeros into
    /// an object if its userfaultfd were closed.
    lingering: Vec<(Arc<Space>, Instant)>,
    /// What the budget has been told.
    counted: PageCounts,
}

impl Review {
    pub fn begin(&mut self) {
        self.due.get_or_insert_with(Instant::now);
    }
}

impl Tracer {
    /// Looks over the shared memory if that is due. Says whether something waits for pages.
    pub(in crate::trace) fn review_shared(&mut self) -> bool {
        if self.shared.review.due.is_some_and(|due| due <= Instant::now()) && !self.dying {
            self.notice_outsiders();
            self.adopt_closed_memfds();
            self.review_segments();
            self.forget_unmapped_objects();
            self.survey_shared();
            self.count_shared();
            self.shared.review.due = Some(Instant::now() + PERIOD);
        }
        let returning = &mut self.shared.review.returning;
        if let Some(image) = self.images.values().next() {
            for hold in returning.extract_if(.., |hold| hold.is_ready(&image.space)) {
                hold.object().memory.end_lease();
            }
        }
        self.progressed |= !returning.is_empty() && !self.frozen;
        !returning.is_empty()
    }

    /// Takes note that an address space has lost its last thread.
    pub(in crate::trace) fn close_shared(&mut self, space: &Arc<Space>) {
        let lingering = &mut self.shared.review.lingering;
        lingering.extend(space.maps.get().map(|_| (Arc::clone(space), Instant::now())));
        lingering.retain(|(space, _)| exists(space));
        if self.images.is_empty() {
            self.forget_unmapped_objects();
        }
    }

    fn notice_outsiders(&mut self) {
        if self.pager.objects.cannot_check_pins() {
            // No thread waits for the evictions that are under way.
            let _ = self.inhibitor_shared(Reason::NoPinCheck);
        }
        for object in self.pager.objects.all() {
            if self.shared.reasons.get(&object.file) != Some(&Reason::Outsider) && !object.memory.is_leased() {
                self.bring_back(object);
            }
        }
        for (space, since) in std::mem::take(&mut self.shared.review.lingering) {
            if since.elapsed() > LINGERING_MAX {
                let windows = self.pager.objects.within(&space, EVERYTHING).unwrap_or_default();
                let is_whole = |object: &Object| object.keep_local() && object.remote_pages() == 0;
                let is_safe = windows.iter().all(|window| is_whole(&window.object));
                windows.into_iter().for_each(|window| self.bring_back(window.object));
                if is_safe {
                    continue;
                }
            }
            self.shared.review.lingering.extend(exists(&space).then_some((space, since)));
        }
    }

    fn bring_back(&mut self, object: Arc<Object>) {
        if self.shared.reasons.insert(object.file, Reason::Outsider) != Some(Reason::Outsider) {
            object.keep_local();
            self.shared.review.returning.push(Hold::whole(object));
        }
    }

    /// Only `fork` and `mremap` could hide a mapping from this search, and neither can begin while the tracer is here.
    fn forget_unmapped_objects(&mut self) {
        let mut unseen: BTreeSet<_> = self.pager.objects.all().iter().map(|object| object.file).collect();
        for job in self.shared.jobs.values() {
            job.object().inspect(|object| _ = unseen.remove(&object.file));
        }
        for image in self.images.values().filter(|image| image.space.maps.get().is_some()) {
            let phase = image.owner.and_then(|owner| self.threads.get(&owner)).map(|thread| &thread.phase);
            if unseen.is_empty() || matches!(phase, Some(Phase::Calling(Call::Fork | Call::Remap { .. }))) {
                return;
            }
            match self.pager.objects.within(&image.space, EVERYTHING) {
                Ok(windows) => windows.iter().for_each(|window| _ = unseen.remove(&window.object.file)),
                Err(error) if error.raw_os_error() == Some(libc::ESRCH) => {}
                Err(_) => return,
            }
        }
        let is_returning = |object: &Arc<Object>| {
            self.shared.review.returning.iter().any(|hold| Arc::ptr_eq(hold.object(), object))
                && !self.images.is_empty()
        };
        for object in self.pager.objects.all().iter().filter(|it| unseen.contains(&it.file) && !is_returning(it)) {
            self.pager.objects.remove(object);
            self.shared.reasons.remove(&object.file);
            self.shared.segments.retain(|segment| segment.object.file != object.file);
        }
    }

    /// Starts or collects a survey.
    fn survey_shared(&mut self) {
        let review = &mut self.shared.review;
        if let Some(thread) = review.running.take_if(|thread| thread.is_finished()) {
            let (survey, took) = thread.join().unwrap_or_default();
            review.survey_due = Some(Instant::now() + SURVEY_PERIOD.max(SURVEY_REST * took));
            review.survey = survey;
            // No thread waits for the evictions that are under way.
            if self.pager.objects.is_any() && allows_huge_pages() {
                let _ = self.inhibitor_shared(Reason::HugePages);
            }
        } else if review.running.is_none() && review.survey_due.is_none_or(|due| due <= Instant::now()) {
            let objects: Vec<u64> = self.pager.objects.all().iter().map(|object| object.file.1).collect();
            let leaders = self.program_threads().filter(|(_, thread)| thread.leads_process);
            let processes: Vec<Tracee> = leaders.map(|(id, _)| *id).filter(|id| !self.is_helper(*id)).collect();
            let survey = move || {
                let began = Instant::now();
                (Survey::take(&processes, &objects), began.elapsed())
            };
            self.shared.review.running = std::thread::Builder::new().name("shared".into()).spawn(survey).ok();
        }
    }

    /// Tells the budget how much shared memory stays local, and the user why.
    fn count_shared(&mut self) {
        let mut pages = BTreeMap::<Reason, i64>::new();
        for (reason, kib) in &self.shared.review.survey.unpaged {
            // A large mapping that was never refused has become an object since the survey began.
            if let Some(reason) = reason.as_ref().or(self.shared.refusal.as_ref()) {
                *pages.entry(reason.clone()).or_default() += kib / 4;
            }
        }
        for object in self.pager.objects.all() {
            // Only a segment that still has its id stays local without a reason of its own.
            let reason = self.shared.reasons.get(&object.file).unwrap_or(&Reason::SystemV);
            *pages.entry(reason.clone()).or_default() += object.kept_pages();
        }
        let (pager, now) =
            (Arc::clone(&self.pager), PageCounts { pinned: pages.values().sum(), ..PageCounts::default() });
        if now != self.shared.review.counted {
            pager.budget.record(std::mem::replace(&mut self.shared.review.counted, now), now);
            pager.budget.set_unpaged_shared(now.pinned);
            pager.gauges.shared_pages.store(now.pinned, Relaxed);
            pager.make_room();
            pager.report();
        }
        for (reason, _) in pages.into_iter().filter(|(_, pages)| *pages > pager.budget.cap() / NOTICE_SHARE) {
            self.say_once(reason.to_string(), "shared memory stays local: ");
        }
    }
}

fn exists(space: &Space) -> bool {
    space.maps.get().is_some_and(|maps| maps.at(0).is_ok())
}
