//! Keeps a dead thread's address space until its shared robust mutexes have been released.
//!
//! An untraced thread has no exit stop at which to fetch their pages for the kernel. Each release counts as a user of the space.

use fatewire_paging::Failure;
use fatewire_sys::thread::Tid;

use crate::trace::Tracer;

impl Tracer {
    /// Begins the release for a thread that has ended, if the gate has reported a list and its exit was not prepared.
    pub(super) fn release_mutexes(&mut self, id: Tid) {
        let head = self
            .census
            .threads
            .get(&id)
            .filter(|it| !it.has_finished && !self.control.dying)
            .map_or(0, |it| it.last_list);
        let Some(image) = self.census.image(id).filter(|_| head != 0) else { return };
        match image.space.release_mutexes(id, head) {
            Ok(None) => {}
            Ok(Some(release)) => {
                image.users += 1;
                let place = image.space.place;
                self.releases.push((place, release));
            }
            Err(error) => self.pager.fail(Failure::step("release a dead thread's mutexes")(error)),
        }
    }

    /// Lets go of the spaces whose releases have ended. A task that is being killed waits for none.
    pub(in crate::trace) fn end_releases(&mut self) {
        let ended = self.releases.extract_if(.., |(_, release)| self.control.dying || release.is_finished());
        for (place, _) in ended.collect::<Vec<_>>() {
            let killed = self.remove_user(place);
            self.control.gate().outliving.extend(killed);
        }
    }
}
