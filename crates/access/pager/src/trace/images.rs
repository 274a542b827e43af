//! Adds threads to address spaces, and takes them out again.

use std::sync::Arc;

use fatewire_sys::thread::Tid;

use super::Tracer;
use super::census::Census;
use super::control::Control;

impl Tracer {
    /// Detaches a thread that has exited or called exec from its address space, and removes the space if that was its
    /// last user.
    pub(in crate::trace) fn leave_image(&mut self, id: Tid) {
        self.abandon_call(id);
        self.shared.forget_shared_guards(id);
        let Some(thread) = self.census.threads.get_mut(&id) else { return };
        drop(thread.keeping.take_pages());
        thread.robust_list = None;
        let Some(image) = thread.image.take().and_then(|place| self.census.images.get_mut(&place)) else { return };
        image.finished -= usize::from(std::mem::take(&mut thread.has_finished));
        let place = image.space.place;
        self.remove_user(place);
    }

    /// Removes the space if it has no other user. Returns the threads of the evictor that this kills.
    pub(in crate::trace) fn remove_user(&mut self, place: u32) -> Vec<Tid> {
        let Some(image) = self.census.images.get_mut(&place) else { return Vec::new() };
        image.users -= 1;
        image.space.set_users(image.users, None);
        if image.users > 0 {
            return Vec::new();
        }
        let space = Arc::clone(&image.space);
        self.census.unevictable -= image.unevictable;
        self.census.images.remove(&space.place);
        self.pager.remove_space(&space);
        self.shared.close_shared(&self.census, &self.pager, &space);
        // The evictor is still there if the last thread skipped its exit stop. It may be blocked on the
        // userfaultfd, which nobody will read again.
        self.helpers.kill_evictor(&mut self.census, space.place)
    }
}

/// If a thread that has ended stood for its process, has another do so. That may have ended too, and then hands on in its turn.
pub fn appoint_deputy(census: &mut Census, control: &Control, id: Tid) {
    let Some(former) = census.threads.get(&id).filter(|it| it.leads_process && control.gate.is_some()) else {
        return;
    };
    let deputy = census.threads.iter().find(|(_, thread)| !thread.leads_process && thread.is_beside(former));
    if let Some(deputy) = deputy.map(|(deputy, _)| *deputy) {
        census.thread(id).leads_process = false;
        census.thread(deputy).leads_process = true;
    }
}
