//! One extent's part in a [cut](fatewire_wire::cut): it holds its writes until every extent does, and then has its members
//! give their pages to a new group. Writes go on at once, because a blade takes a link's frames in order.

use super::Group;
use crate::mail::{CutStep, Mail, Message};
use crate::pipeline::Turn;
use fatewire_wire::blade::{Call, FromBlade, ToBlade};
use fatewire_wire::cut::Offshoot;
use fatewire_wire::lineage::{Form, Pedigree};
use fatewire_wire::{GroupId, Incarnation, Io};

/// What the supervisor wants of a group.
#[derive(Clone, Copy, Debug)]
pub enum CutOrder {
    Hold,
    Release,
    /// Make this group, and release the writes.
    Clone(GroupId),
}

#[derive(Default)]
pub struct Cutting {
    /// The number of the attempt for which writes are held.
    held_for: Option<u64>,
    cloning: Option<Cloning>,
}

struct Cloning {
    attempt: u64,
    call: Call,
    offshoot: Offshoot,
    awaited: Vec<Incarnation>,
}

impl Cutting {
    pub fn holds_writes(&self) -> bool {
        self.held_for.is_some()
    }

    pub fn has_call(&self, call: Call) -> bool {
        self.cloning.as_ref().is_some_and(|it| it.call == call)
    }

    pub fn awaited(&self) -> &[Incarnation] {
        self.cloning.as_ref().map_or(&[], |it| &it.awaited)
    }
}

impl Group {
    pub fn cut(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, attempt: u64, order: CutOrder) {
        let was_held = self.cutting.held_for.take() == Some(attempt);
        turn.wake_at(turn.now, self.id);
        let members = self.replicas.iter().filter(|it| it.whole).map(|it| it.incarnation).collect::<Vec<_>>();
        let step = match order {
            CutOrder::Release => return self.cutting.cloning = None,
            // A cut reads every page.
            CutOrder::Hold if !self.serving() || !self.may_read(turn) => CutStep::Failed,
            CutOrder::Hold => match members.iter().find(|it| turn.shared.blades.room(**it).writes == 0) {
                Some(full) => CutStep::Refused(self.full_disk(*full)),
                None => {
                    self.cutting.held_for = Some(attempt);
                    CutStep::Held
                }
            },
            CutOrder::Clone(_) if !was_held => CutStep::Failed,
            CutOrder::Clone(to) => {
                let names = members.iter().map(|it| self.name_of(*it).to_owned()).collect();
                let (call, lineage) = self.next_term(turn, Pedigree::default().history(), names, true);
                let floor = lineage[0].first_record();
                let pedigree = Pedigree { lineage, position: floor, form: Form::Whole };
                let (pages, version) = (self.assignment.row.pages, self.assignment.version);
                let clone = ToBlade::Clone { call, to, pages, version, pedigree };
                members.iter().for_each(|member| self.say(turn, *member, &clone));
                let (awaited, offshoot) = (members.clone(), Offshoot { members, floor });
                return self.cutting.cloning = Some(Cloning { attempt, call, offshoot, awaited });
            }
        };
        turn.tell(Message::CutStep(self.id, attempt, step));
    }

    pub(super) fn cloned(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, from: Incarnation, answer: &FromBlade<'_>) {
        let Some(mut cloning) = self.cutting.cloning.take() else { return };
        cloning.awaited.retain(|it| *it != from);
        let step = match answer {
            FromBlade::Done { .. } if !cloning.awaited.is_empty() => return self.cutting.cloning = Some(cloning),
            FromBlade::Done { .. } => CutStep::Cloned(cloning.offshoot),
            FromBlade::NoRoom { .. } => CutStep::Refused(self.full_disk(from)),
            _ => CutStep::Failed,
        };
        turn.tell(Message::CutStep(self.id, cloning.attempt, step));
    }

    pub(super) fn abandon_cut(&mut self, turn: &mut Turn<'_, impl Io<Mail>>) {
        if let Some(cloning) = std::mem::take(&mut self.cutting).cloning {
            turn.tell(Message::CutStep(self.id, cloning.attempt, CutStep::Failed));
        }
    }
}
