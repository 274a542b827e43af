//! The spaces that forks have made of one another.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use crate::memory::space::Space;
use crate::threads::lock;

/// The address spaces that descend by fork from one exec, oldest first.
#[derive(Default)]
pub struct Family(Mutex<Vec<Weak<Space>>>);

impl Family {
    pub fn add_child(parent: &Arc<Space>, child: &Arc<Space>) {
        let family = parent.family.get_or_init(Arc::default);
        let mut members = lock(&family.0);
        members.retain(|member| member.strong_count() > 0);
        if members.is_empty() {
            members.push(Arc::downgrade(parent));
        }
        members.push(Arc::downgrade(child));
        let _ = child.family.set(Arc::clone(family));
        child.inherited.store(child.local_pages.load(Relaxed), Relaxed);
    }

    /// Records that `space` shares `shared` pages. For the oldest space it records zero, since that one inherited
    /// nothing.
    pub(super) fn set_shared(&self, space: &Space, shared: i64) {
        let oldest = lock(&self.0).iter().find(|member| member.strong_count() > 0).map(Weak::as_ptr);
        space.inherited.store(if oldest == Some(&raw const *space) { 0 } else { shared }, Relaxed);
    }

    pub(super) fn has_several(&self) -> bool {
        lock(&self.0).iter().filter(|member| member.strong_count() > 0).nth(1).is_some()
    }

    /// The spaces that still exist, the oldest first.
    pub(super) fn members(&self) -> Vec<Arc<Space>> {
        lock(&self.0).iter().filter_map(Weak::upgrade).collect()
    }
}
