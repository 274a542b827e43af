//! A periodic review of shared memory, for changes that no traced call reveals. It finds objects that are no longer
//! mapped, segments that can now be paged, and *outsiders*: processes that reach an object other than
//! through the task's mappings. It also counts the shared memory that stays local.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_paging::Space;
use fatewire_paging::shmem::{EvictionGuard, Object};
use fatewire_sys::segment;
use fatewire_sys::thread::Tid;

use super::survey::Survey;
use super::{EVERYTHING, Reason, allows_huge_pages};
use crate::trace::Tracer;
use crate::trace::memory::call::Call;
use crate::trace::thread::Phase;

const PERIOD: Duration = Duration::from_millis(100);
/// The pause after a [`Survey`] is at least `SURVEY_PERIOD`, and at least `SURVEY_PAUSE_FACTOR` times as long as that survey
/// took.
const SURVEY_PERIOD: Duration = Duration::from_millis(500);
const SURVEY_PAUSE_FACTOR: u32 = 50;
/// If an address space outlasts its last thread by this long, an outsider is assumed to be reading it and waiting for a
/// page. The objects that it maps are then made local.
const LINGERING_MAX: Duration = Duration::from_secs(10);
/// A [`Reason`] is printed on stderr once the memory that it keeps local exceeds the cap divided by this.
const NOTICE_SHARE: i64 = 8;

impl Tracer {
    /// Reviews the shared memory if that is due. Returns whether pages are still being fetched for an outsider.
    pub(in crate::trace) fn review_shared(&mut self) -> bool {
        if self.shared.review.due.is_some_and(|due| due <= Instant::now()) && !self.control.dying {
            self.notice_outsiders();
            self.review_segments();
            self.forget_unmapped_objects();
            self.survey_shared();
            self.count_shared();
            self.shared.review.due = Some(Instant::now() + PERIOD);
        }
        let returning = &mut self.shared.review.returning;
        if let Some(image) = self.census.images.values().next() {
            for guard in returning.extract_if(.., |guard| guard.is_ready(&image.space)) {
                guard.object().memory.end_lease();
            }
        }
        self.progressed |= !returning.is_empty() && !self.control.frozen;
        !returning.is_empty()
    }

    /// Records that an address space has lost its last thread.
    pub(in crate::trace) fn close_shared(&mut self, space: &Arc<Space>) {
        let lingering = &mut self.shared.review.lingering;
        if space.maps.get().is_some() {
            lingering.push((Arc::clone(space), Instant::now()));
        }
        lingering.retain(|(space, _)| exists(space));
        if self.census.images.is_empty() {
            self.forget_unmapped_objects();
        }
    }

    /// Makes an object local for good if an outsider has opened its file, which breaks the pager's lease on it, or
    /// keeps alive an address space that maps it.
    fn notice_outsiders(&mut self) {
        if self.pager.objects.cannot_check_pins() {
            // The result is ignored, because no thread has to wait for the evictions that are under way.
            let _ = self.shared.inhibit_shared_eviction(&self.pager, Reason::NoPinCheck);
        }
        for object in self.pager.objects.all() {
            if self.shared.reasons.get(&object.file) != Some(&Reason::Outsider) && object.memory.is_lease_broken() {
                self.bring_back(object);
            }
        }
        for (space, since) in std::mem::take(&mut self.shared.review.lingering) {
            if since.elapsed() > LINGERING_MAX {
                let windows = self.pager.objects.within(&space, EVERYTHING).unwrap_or_default();
                let is_whole = |object: &Object| object.keep_local() && object.remote_pages() == 0;
                let is_safe = windows.iter().all(|window| is_whole(&window.object));
                for window in windows {
                    self.bring_back(window.object);
                }
                if is_safe {
                    continue;
                }
            }
            if exists(&space) {
                self.shared.review.lingering.push((space, since));
            }
        }
    }

    fn bring_back(&mut self, object: Arc<Object>) {
        if self.shared.reasons.insert(object.file, Reason::Outsider) != Some(Reason::Outsider) {
            object.keep_local();
            self.shared.review.returning.push(EvictionGuard::whole(object));
        }
    }

    /// Removes the objects that no address space maps any more. Only `fork` and `mremap` could hide a mapping from the
    /// search. It gives up if either is under way, and neither can start meanwhile, because this thread is the tracer.
    fn forget_unmapped_objects(&mut self) {
        let mut unseen: BTreeSet<_> = self.pager.objects.all().iter().map(|object| object.file).collect();
        for job in self.shared.jobs.values() {
            if let Some(object) = job.object() {
                unseen.remove(&object.file);
            }
        }
        for image in self.census.images.values().filter(|image| image.space.maps.get().is_some()) {
            let phase = image.owner.and_then(|owner| self.census.threads.get(&owner)).map(|thread| &thread.phase);
            if unseen.is_empty() || matches!(phase, Some(Phase::Calling(Call::Fork | Call::Remap(_)))) {
                return;
            }
            match self.pager.objects.within(&image.space, EVERYTHING) {
                Ok(windows) => {
                    for window in &windows {
                        unseen.remove(&window.object.file);
                    }
                }
                Err(error) if error.raw_os_error() == Some(libc::ESRCH) => {}
                Err(_) => return,
            }
        }
        let is_returning = |object: &Arc<Object>| {
            self.shared.review.returning.iter().any(|guard| Arc::ptr_eq(guard.object(), object))
                && !self.census.images.is_empty()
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
            review.survey_due = Some(Instant::now() + SURVEY_PERIOD.max(SURVEY_PAUSE_FACTOR * took));
            review.survey = survey;
            // The result is ignored, because no thread has to wait for the evictions that are under way.
            if self.pager.objects.is_any() && allows_huge_pages() {
                let _ = self.shared.inhibit_shared_eviction(&self.pager, Reason::HugePages);
            }
        } else if review.running.is_none() && review.survey_due.is_none_or(|due| due <= Instant::now()) {
            let objects: Vec<u64> = self.pager.objects.all().iter().map(|object| object.file.1).collect();
            let leaders = self.census.program_threads().filter(|(_, thread)| thread.leads_process);
            let processes: Vec<Tid> =
                leaders.map(|(id, _)| *id).filter(|id| !self.helpers.is_helper(&self.census, *id)).collect();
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
            // If no mapping was ever refused, a large one without a reason has become paged since the survey began.
            if let Some(reason) = reason.as_ref().or(self.shared.refusal.as_ref()) {
                *pages.entry(reason.clone()).or_default() += kib / 4;
            }
        }
        for object in self.pager.objects.all() {
            // An object that stays local and is not in `reasons` is a System V segment that still has its id.
            let reason = self.shared.reasons.get(&object.file).unwrap_or(&Reason::SystemV);
            *pages.entry(reason.clone()).or_default() += object.kept_pages();
        }
        let pager = Arc::clone(&self.pager);
        pager.count_local_shared(pages.values().sum());
        for (reason, _) in pages.into_iter().filter(|(_, pages)| *pages > pager.ledger.budget.cap() / NOTICE_SHARE) {
            self.notices.say_once(reason.to_string(), "shared memory stays local: ");
        }
    }

    /// Drops the pager's own attachments of marked segments if memory is short, so that the kernel frees their ids.
    /// Starts to page the segments whose ids have been freed.
    fn review_segments(&mut self) {
        let is_short = self.pager.ledger.budget.has_evicted()
            || self.pager.ledger.budget.pinned() > self.pager.ledger.budget.cap() / 2;
        for segment in self.shared.segments.iter_mut().filter(|segment| !segment.is_forgotten) {
            let may_page = !self.shared.reasons.contains_key(&segment.object.file);
            segment.attachment.take_if(|_| may_page && is_short && segment.marked.elapsed() > GRACE);
            segment.is_forgotten = segment.attachment.is_none() && !segment::exists(segment.id);
            // Scan the file again, because other attachments may have added pages to it.
            if segment.is_forgotten && may_page && segment.object.find_pages().is_ok() {
                segment.object.allow_eviction();
            }
        }
    }
}

/// Whether the kernel still has this address space.
fn exists(space: &Space) -> bool {
    space.maps.get().is_some_and(|maps| maps.at(0).is_ok())
}

/// The least time for which a process outside the task can still attach a marked segment.
const GRACE: Duration = Duration::from_secs(1);
