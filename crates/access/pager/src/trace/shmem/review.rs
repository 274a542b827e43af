//! A periodic review of shared memory, for changes that no traced call reveals. It finds objects that are no longer
//! mapped, segments that can now be paged, and *outsiders*: processes that reach an object other than
//! through the task's mappings. It also counts the shared memory that stays local.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fatewire_paging::shmem::{EvictionGuard, Object};
use fatewire_paging::{Pager, Space};
use fatewire_sys::segment;
use fatewire_sys::thread::Tid;

use super::survey::Survey;
use super::{EVERYTHING, Reason, Shared, allows_huge_pages};
use crate::trace::census::Census;
use crate::trace::control::Control;
use crate::trace::helpers::Helpers;
use crate::trace::memory::call::Call;
use crate::trace::notices::Notices;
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

/// Whether the kernel still has this address space.
fn exists(space: &Space) -> bool {
    space.maps.get().is_some_and(|maps| maps.at(0).is_ok())
}

/// The least time for which a process outside the task can still attach a marked segment.
const GRACE: Duration = Duration::from_secs(1);

impl Shared {
    /// Reviews the shared memory if that is due. Returns whether pages are still being fetched for an outsider.
    pub fn review_shared(
        &mut self,
        census: &Census,
        control: &Control,
        helpers: &Helpers,
        pager: &Arc<Pager>,
        notices: &mut Notices,
    ) -> bool {
        if self.review.due.is_some_and(|due| due <= Instant::now()) && !control.dying {
            self.notice_outsiders(pager);
            self.review_segments(pager);
            self.forget_unmapped_objects(census, pager);
            self.survey_shared(census, helpers, pager);
            self.count_shared(pager, notices);
            self.review.due = Some(Instant::now() + PERIOD);
        }
        let returning = &mut self.review.returning;
        if let Some(image) = census.images.values().next() {
            for guard in returning.extract_if(.., |guard| guard.is_ready(&image.space)) {
                guard.object().memory.end_lease();
            }
        }

        !returning.is_empty()
    }

    /// Records that an address space has lost its last thread.
    pub fn close_shared(&mut self, census: &Census, pager: &Pager, space: &Arc<Space>) {
        let lingering = &mut self.review.lingering;
        if space.maps.get().is_some() {
            lingering.push((Arc::clone(space), Instant::now()));
        }
        lingering.retain(|(space, _)| exists(space));
        if census.images.is_empty() {
            self.forget_unmapped_objects(census, pager);
        }
    }

    /// Makes an object local for good if an outsider has opened its file, which breaks the pager's lease on it, or
    /// keeps alive an address space that maps it.
    fn notice_outsiders(&mut self, pager: &Pager) {
        if pager.objects.cannot_check_pins() {
            // The result is ignored, because no thread has to wait for the evictions that are under way.
            let _ = self.inhibit_shared_eviction(pager, Reason::NoPinCheck);
        }
        for object in pager.objects.all() {
            if self.reasons.get(&object.file) != Some(&Reason::Outsider) && object.memory.is_lease_broken() {
                self.bring_back(object);
            }
        }
        for (space, since) in std::mem::take(&mut self.review.lingering) {
            if since.elapsed() > LINGERING_MAX {
                let windows = pager.objects.within(&space, EVERYTHING).unwrap_or_default();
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
                self.review.lingering.push((space, since));
            }
        }
    }

    fn bring_back(&mut self, object: Arc<Object>) {
        if self.reasons.insert(object.file, Reason::Outsider) != Some(Reason::Outsider) {
            object.keep_local();
            self.review.returning.push(EvictionGuard::whole(object));
        }
    }

    /// Removes the objects that no address space maps any more. Only `fork` and `mremap` could hide a mapping from the
    /// search. It gives up if either is under way, and neither can start meanwhile, because this thread is the tracer.
    fn forget_unmapped_objects(&mut self, census: &Census, pager: &Pager) {
        let mut unseen: BTreeSet<_> = pager.objects.all().iter().map(|object| object.file).collect();
        for job in self.jobs.values() {
            if let Some(object) = job.object() {
                unseen.remove(&object.file);
            }
        }
        for image in census.images.values().filter(|image| image.space.maps.get().is_some()) {
            let phase = image.owner.and_then(|owner| census.threads.get(&owner)).map(|thread| &thread.phase);
            if unseen.is_empty() || matches!(phase, Some(Phase::Calling(Call::Fork | Call::Remap(_)))) {
                return;
            }
            match pager.objects.within(&image.space, EVERYTHING) {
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
            self.review.returning.iter().any(|guard| Arc::ptr_eq(guard.object(), object)) && !census.images.is_empty()
        };
        for object in pager.objects.all().iter().filter(|it| unseen.contains(&it.file) && !is_returning(it)) {
            pager.objects.remove(object);
            self.reasons.remove(&object.file);
            self.segments.retain(|segment| segment.object.file != object.file);
        }
    }

    /// Starts or collects a survey.
    fn survey_shared(&mut self, census: &Census, helpers: &Helpers, pager: &Pager) {
        let review = &mut self.review;
        if let Some(thread) = review.running.take_if(|thread| thread.is_finished()) {
            let (survey, took) = thread.join().unwrap_or_default();
            review.survey_due = Some(Instant::now() + SURVEY_PERIOD.max(SURVEY_PAUSE_FACTOR * took));
            review.survey = survey;
            // The result is ignored, because no thread has to wait for the evictions that are under way.
            if pager.objects.is_any() && allows_huge_pages() {
                let _ = self.inhibit_shared_eviction(pager, Reason::HugePages);
            }
        } else if review.running.is_none() && review.survey_due.is_none_or(|due| due <= Instant::now()) {
            let objects: Vec<u64> = pager.objects.all().iter().map(|object| object.file.1).collect();
            let leaders = census.program_threads().filter(|(_, thread)| thread.leads_process);
            let processes: Vec<Tid> = leaders.map(|(id, _)| *id).filter(|id| !helpers.is_helper(census, *id)).collect();
            let survey = move || {
                let began = Instant::now();
                (Survey::take(&processes, &objects), began.elapsed())
            };
            self.review.running = std::thread::Builder::new().name("shared".into()).spawn(survey).ok();
        }
    }

    /// Tells the budget how much shared memory stays local, and the user why.
    fn count_shared(&mut self, pager: &Arc<Pager>, notices: &mut Notices) {
        let mut pages = BTreeMap::<Reason, i64>::new();
        for (reason, kib) in &self.review.survey.unpaged {
            // If no mapping was ever refused, a large one without a reason has become paged since the survey began.
            if let Some(reason) = reason.as_ref().or(self.refusal.as_ref()) {
                *pages.entry(reason.clone()).or_default() += kib / 4;
            }
        }
        for object in pager.objects.all() {
            // An object that stays local and is not in `reasons` is a System V segment that still has its id.
            let reason = self.reasons.get(&object.file).unwrap_or(&Reason::SystemV);
            *pages.entry(reason.clone()).or_default() += object.kept_pages();
        }

        pager.count_local_shared(pages.values().sum());
        for (reason, _) in pages.into_iter().filter(|(_, pages)| *pages > pager.ledger.budget.reach() / NOTICE_SHARE) {
            notices.say_once(reason.to_string(), "shared memory stays local: ");
        }
    }

    /// Drops the pager's own attachments of marked segments if memory is short, so that the kernel frees their ids.
    /// Starts to page the segments whose ids have been freed.
    fn review_segments(&mut self, pager: &Pager) {
        let is_short =
            pager.ledger.budget.has_evicted() || pager.ledger.budget.pinned() > pager.ledger.budget.reach() / 2;
        for segment in self.segments.iter_mut().filter(|segment| !segment.is_forgotten) {
            let may_page = !self.reasons.contains_key(&segment.object.file);
            segment.attachment.take_if(|_| may_page && is_short && segment.marked.elapsed() > GRACE);
            segment.is_forgotten = segment.attachment.is_none() && !segment::exists(segment.id);
            // Scan the file again, because other attachments may have added pages to it.
            if segment.is_forgotten && may_page && segment.object.find_pages().is_ok() {
                segment.object.allow_eviction();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::fixtures::pager;
    use crate::trace::shmem::adoption::new_file;

    #[test]
    fn objects_stay_local_for_the_first_reason_and_are_forgotten_once_nothing_maps_them() {
        let (mut shared, pager) = (Shared::default(), pager());
        let object = Object::new(&pager, new_file(1 << 20).unwrap(), (0, 1)).unwrap();
        pager.objects.add(&object);
        for reason in [Reason::HugePages, Reason::NoPinCheck] {
            assert!(shared.inhibit_shared_eviction(&pager, reason).is_ok());
        }
        assert_eq!(shared.reasons.get(&object.file), Some(&Reason::HugePages));
        shared.forget_unmapped_objects(&Census::default(), &pager);
        assert!(!pager.objects.is_any() && shared.reasons.is_empty());
        assert_eq!(shared.inhibitor, Some(Reason::HugePages));
    }
}
