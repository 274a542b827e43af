//! Takes a part from one [era](fatewire_wire::era) of the controller's log to the next.
//!
//! Eras have no order, and a replica may be left over from an earlier one. So the uplink holds back the rows of another era
//! until the leader says that this is the present one. The leader says so by refusing the part's answer to the roll call,
//! which it has committed first. So no part enters an era, or is fenced by it, before the log has its stamp.

use crate::{Heard, Uplink};
use fatewire_wire::command::{Attachment, Command, Reply};
use fatewire_wire::controller::{FromController, ToController};
use fatewire_wire::era::{Progress, Stamp};
use fatewire_wire::view::{PartKind, View};
use fatewire_wire::{EraId, Io, Time, Version};

/// Which era a replica's link has shown.
#[derive(Default)]
pub enum Shown {
    /// It has sent no rows.
    #[default]
    Nothing,
    /// The part's own.
    Own,
    /// One that the part has left, or that of a log which the part will never follow.
    Other,
    /// One that the leader has not confirmed, with the replica's rows.
    Unconfirmed(Box<View>),
}

/// The greatest id in `attachment`.
fn last_id(attachment: &Attachment) -> u64 {
    attachment.extents.iter().map(|extent| extent.group.0).fold(attachment.mapping.0, u64::max)
}

impl Uplink {
    /// Whether `view` is of a log that was begun afresh after this part had joined. The part stays out of it, because the
    /// old one's disks may only be unmounted.
    fn is_foreign(&self, view: &View) -> bool {
        self.view.version > Version(0) && view.era.origin != self.view.era.origin
    }

    /// Passes on a message from the replica with this index, unless it belongs to another era.
    pub(crate) fn of_own_era(&mut self, now: Time, index: usize, message: FromController) -> Option<FromController> {
        let is_foreign = matches!(&message, FromController::Snapshot(view) if self.is_foreign(view));
        match (message, &mut self.replicas[index].shown) {
            (FromController::Snapshot(view), shown) if view.era.id == self.era => {
                *shown = Shown::Own;
                Some(FromController::Snapshot(view))
            }
            (FromController::Snapshot(_), _) if is_foreign => {
                tracing::warn!(
                    replica = self.replicas[index].endpoint.name,
                    "it has a new log, which this part stays out of"
                );
                self.replicas[index].shown = Shown::Other;
                None
            }
            (FromController::Snapshot(view), shown) => {
                *shown = Shown::Unconfirmed(Box::new(view));
                self.ask_for_era(now);
                None
            }
            (FromController::Update(update), Shown::Unconfirmed(view)) => {
                view.apply(&update);
                None
            }
            (message @ FromController::Granted(..), Shown::Own) => Some(message),
            (FromController::Granted(..), _) => None,
            (FromController::Update(_) | FromController::Notices(_), Shown::Other | Shown::Unconfirmed(_)) => None,
            (FromController::Outcome(_, Ok(_)), Shown::Other | Shown::Unconfirmed(_)) => None,
            (message, _) => Some(message),
        }
    }

    /// How far this part knows the log to have come.
    fn known(&self) -> Stamp {
        let (stamp, replied) = (self.view.stamp(), self.replied);
        let Progress { version, last_id } = stamp.progress;
        Stamp {
            progress: Progress { version: version.max(replied.version), last_id: last_id.max(replied.last_id) },
            ..stamp
        }
    }

    /// The stamp that a storage blade should have on its disk. A held rack's is left out, so that the later log can still be put
    /// back.
    pub fn stamp(&self) -> Option<Stamp> {
        (self.view.version > Version(0) && !self.view.era.is_held())
            .then(|| Stamp { home: self.home, ..self.view.stamp() })
    }

    /// Sets the [`Stamp::home`] of this part's rack.
    pub fn with_home(self, home: u64) -> Self {
        Self { home: Some(home), ..self }
    }

    /// Makes the join show this `stamp`.
    pub fn with_stamp(mut self, stamp: Option<Stamp>) -> Self {
        self.join.stamp = stamp.map(|it| Stamp { home: self.home.filter(|own| it.home == Some(*own)), ..it });
        self
    }

    /// Answers the roll call.
    pub(crate) fn ask_for_era(&mut self, now: Time) {
        if let Some(earlier) = self.asking_for_era.take() {
            self.pending.remove(&earlier);
        }
        let stamp = if self.view.version > Version(0) { Some(self.known()) } else { self.join.stamp };
        let answer = Command::Answer { part: self.join.name.clone(), kind: self.join.kind, stamp };
        self.asking_for_era = Some(self.propose(now, answer));
    }

    /// Notes how far the log must have come for this reply.
    pub(crate) fn note_progress(&mut self, reply: &Reply) {
        let Progress { version, last_id: id } = &mut self.replied;
        match reply {
            Reply::Done(done) => *version = (*version).max(*done),
            Reply::Attached(attachment) => *id = (*id).max(last_id(attachment)),
            Reply::Admitted(it) => {
                *id = it.maps.iter().chain(&it.private).map(last_id).fold(it.task.0.max(*id), u64::max)
            }
            _ => {}
        }
    }

    /// Handles the leader's word that the log is in era `present`, which it gave after this part had entered its own.
    pub(crate) fn hear_of_era<M>(&mut self, now: Time, present: EraId, io: &mut impl Io<M>) {
        let is_present = |shown: &Shown| matches!(shown, Shown::Unconfirmed(view) if view.era.id == present);
        if self.me.is_some() && !self.replicas.iter().any(|replica| is_present(&replica.shown)) {
            return;
        }
        let left = std::mem::replace(&mut self.era, present);
        self.tell_all(&ToController::Era(present), io);
        self.inbox.clear();
        self.asking_for_era.take().map(|id| self.pending.remove(&id));
        if self.me.is_none() {
            // The answer to the last request may still arrive, with an incarnation of the era that has ended.
            self.joining.take().map(|id| self.pending.remove(&id));
            self.replacing = None;
            return;
        }
        let mut views = Vec::new();
        for replica in &mut self.replicas {
            (replica.switch_epoch, replica.granted) = Default::default();
            replica.shown = match std::mem::take(&mut replica.shown) {
                Shown::Unconfirmed(view) if view.era.id == present => {
                    replica.switch_epoch = view.active.map(|active| active.epoch).unwrap_or_default();
                    views.push(view);
                    Shown::Own
                }
                Shown::Own => Shown::Other,
                shown => shown,
            };
        }
        self.rejoin(now, left, *views.into_iter().max_by_key(|view| view.version).expect("one was found above"), io);
    }

    /// Replaces the rows of the era that this part has `left`.
    fn rejoin<M>(&mut self, now: Time, left: EraId, view: View, io: &mut impl Io<M>) {
        let known = self.known();
        self.replied = Progress::default();
        let (is_whole, update) = (view.era.follows_on(left, known.progress), self.view.diff(&view));
        let has_copies = self.join.kind == PartKind::Memory && self.is_listed();
        self.view = view;
        tracing::info!(era = %self.era, is_whole, "the controller has had a cold start");
        if self.is_listed() {
            self.heard.extend([Heard::Rejoined { is_whole }, Heard::Update(update)]);
        } else if has_copies && !is_whole {
            // Its copies may be the last, and they show themselves how recent they are. So it joins again as it is.
            (self.me, self.replacing, self.view) = Default::default();
            self.join.stamp = Some(known);
            self.joining.take().map(|id| self.pending.remove(&id));
            // New links have no subscription, as a part must not before it has joined.
            (0..self.replicas.len()).for_each(|index| self.hang_up(now, index, io));
            self.ping_now(now);
        } else {
            self.heard.push_back(Heard::Fenced);
        }
    }
}
