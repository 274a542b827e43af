//! Ends an evictor before the last thread of the program leaves their address space.
//!
//! The evictor keeps that space alive, and with it every mapped file and its locks. They must be gone by the time that
//! the parent's wait returns, or that an exec's new program runs.

use std::time::Duration;

use fatewire_paging::abi::STRANDED;
use fatewire_paging::{Failure, Pager};
use fatewire_sys::ptrace::Stop;
use fatewire_sys::thread::Tid;

use super::Helpers;
use crate::trace::census::Census;
use crate::trace::control::Control;
use crate::trace::thread::{Phase, Thread};

/// How long a process may outlive its evictor before the task fails. A command such as `pkill -f` matches both, and may
/// kill the evictor first.
const LOST_EVICTOR_WAIT: Duration = Duration::from_millis(200);

impl Helpers {
    pub fn has_lost_evictor(&self) -> bool {
        !self.lost_evictors.is_empty()
    }

    /// Whether an exiting thread must wait for the evictors that [`Helpers::begin_teardown`] has killed.
    pub fn must_go_later(&self, id: Tid) -> bool {
        !self.first_to_go.is_empty() && !self.first_to_go.contains(&id)
    }

    /// Records that a thread has ended.
    pub fn note_gone(&mut self, id: Tid) {
        self.first_to_go.remove(&id);
    }

    /// Kills and forgets the evictor of the space with this place, and returns its threads.
    pub fn kill_evictor(&mut self, census: &mut Census, place: u32) -> Vec<Tid> {
        self.lost_evictors.retain(|(lost, _)| *lost != place);
        let is_its = |_: &Tid, thread: &mut Thread| matches!(thread.phase, Phase::Evictor(its) if its == place);
        let threads: Vec<Tid> = census.threads.extract_if(is_its).map(|(id, _)| id).collect();
        for id in &threads {
            // It fails only for a thread that has gone.
            let _ = id.signal_process(libc::SIGKILL);
        }
        threads
    }

    /// Fails the task if a process has outlived its evictor for too long.
    pub fn check_lost_evictors(&mut self, census: &Census, control: &Control, pager: &Pager) {
        let overdue: Vec<_> =
            self.lost_evictors.extract_if(.., |(_, when)| control.clock.since(*when) > LOST_EVICTOR_WAIT).collect();
        for (place, _) in overdue {
            let mut users = census.threads.iter().filter(|(_, thread)| thread.image == Some(place));
            if users.any(|(id, _)| !census.is_leaving(*id)) {
                pager.fail(Failure::LostEvictor);
            }
        }
    }

    /// Acts on the end of a thread, if that was an evictor's.
    pub fn judge_evictors_end(&mut self, census: &Census, control: &Control, pager: &Pager, id: Tid, stop: Stop) {
        if let Some(&Thread { phase: Phase::Evictor(place), .. }) = census.threads.get(&id) {
            match stop {
                _ if self.first_to_go.contains(&id) => {}
                Stop::Exited(STRANDED) => pager.fail(Failure::StrandedPage),
                Stop::Exited(_) if census.images.get(&place).is_some_and(|image| image.space.forget_evictor()) => {}
                _ => self.lost_evictors.push((place, control.clock.now())),
            }
        }
    }

    /// Kills the evictors of a program that has been killed. The program's threads are kept in their exit stops until
    /// the evictors have gone.
    pub fn begin_teardown(&mut self, census: &Census) {
        let evictors = census.threads.iter().filter(|(_, thread)| matches!(thread.phase, Phase::Evictor(_)));
        self.first_to_go.extend(evictors.map(|(id, _)| *id).filter(|id| id.signal_process(libc::SIGKILL).is_ok()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::fixtures::{FIRST, add, pager, thread};
    use std::time::Instant;

    const EVICTOR: Tid = thread(1);

    /// Kills the evictor of the space that `user` is in. Returns whether the task has failed at once, and after the wait.
    fn lose_evictor(user: Tid) -> [bool; 2] {
        let (mut helpers, mut census, mut control, pager) =
            (Helpers::default(), Census::default(), Control::default(), pager());
        add(&mut census, EVICTOR, Phase::Evictor(7));
        add(&mut census, user, Phase::Running).image = Some(7);
        helpers.judge_evictors_end(&census, &control, &pager, EVICTOR, Stop::Killed(libc::SIGKILL));
        let began = Instant::now();
        [0..0, 1..9].map(|ticks| {
            ticks.for_each(|tick| control.clock.tick(began + LOST_EVICTOR_WAIT * tick, false));
            helpers.check_lost_evictors(&census, &control, &pager);
            matches!(pager.failure(), Some(Failure::LostEvictor))
        })
    }

    #[test]
    fn a_lost_evictor_fails_the_task_only_if_its_process_outlives_the_wait() {
        // The test's own thread stands for one that lives on. It is only looked at.
        assert_eq!(lose_evictor(Tid(rustix::thread::gettid().as_raw_pid())), [false, true]);
        assert_eq!(lose_evictor(FIRST), [false, false]);
    }

    #[test]
    fn an_evictor_that_strands_a_page_fails_the_task_at_once() {
        let (mut census, pager) = (Census::default(), pager());
        add(&mut census, EVICTOR, Phase::Evictor(7));
        Helpers::default().judge_evictors_end(&census, &Control::default(), &pager, EVICTOR, Stop::Exited(STRANDED));
        assert!(matches!(pager.failure(), Some(Failure::StrandedPage)));
    }

    #[test]
    fn killing_an_evictor_forgets_its_threads_and_its_loss_and_no_others() {
        let (mut helpers, mut census, other) = (Helpers::default(), Census::default(), thread(2));
        add(&mut census, EVICTOR, Phase::Evictor(7));
        add(&mut census, other, Phase::Evictor(8));
        helpers.judge_evictors_end(&census, &Control::default(), &pager(), EVICTOR, Stop::Killed(libc::SIGKILL));
        assert!(helpers.has_lost_evictor());
        assert_eq!(helpers.kill_evictor(&mut census, 7), [EVICTOR]);
        assert!(!helpers.has_lost_evictor() && census.threads.keys().eq([&other]));
    }
}
