//! Stops a volume whose copies have gone different ways, and carries out the operator's choice between them.

use super::Group;
use super::verdict::{Blade, Case, Plan, Standing};
use crate::mail::Mail;
use crate::pipeline::Turn;
use fatewire_wire::blade::FromBlade;
use fatewire_wire::copies::{Aside, GroupChange, Likeness, Side};
use fatewire_wire::lineage::{Form, History, Pedigree};
use fatewire_wire::{Incarnation, Io, Time};

/// What choosing one blade's copy means for the others.
pub struct Choice {
    pub plan: Plan,
    /// The copies to set aside.
    pub losers: Vec<(usize, Likeness)>,
    /// The last sequence number that means the same to the chosen copy and to all of those.
    pub common: u64,
}

/// Whether a whole copy has served in a term that `history` lacks, even if it had no write there. Another extent of its volume
/// may have had some, on a blade that is down.
fn has_served_apart(history: History<'_>, copy: &Pedigree, seals: bool) -> bool {
    copy.is_copy() && !history.descends_from(copy.position, seals)
}

/// Returns `None` unless the blade has a whole copy, or the extent `may_start_empty` and every blade has said that it has no page.
///
/// An extent with siblings cannot tell which copies belong to a losing side, so it sets them all aside. The controller
/// releases the others.
pub fn choose(case: &Case<'_>, chosen: usize, has_siblings: bool, may_start_empty: bool) -> Option<Choice> {
    let pedigree = |at: usize| case.blades[at].pedigree.as_ref();
    let has_none = |at| pedigree(at).is_some_and(|it| !it.is_copy() && it.form != Form::Partial);
    let starts_empty = may_start_empty && (0..case.blades.len()).all(has_none);
    let history = pedigree(chosen).filter(|it| it.is_copy() || starts_empty && it.form == Form::Whole)?.history();
    let members = if has_siblings { vec![chosen] } else { case.with_equals(chosen) };
    let others = (0..case.blades.len()).filter(|at| !members.contains(at));
    let (mut losers, mut common) = (Vec::new(), if case.is_usable(chosen) { history.end.seq } else { 0 });
    for (at, copy) in others.filter_map(|at| Some((at, pedigree(at).filter(|it| !it.lineage.is_empty())?))) {
        let likeness = match copy {
            _ if !history.supersedes(copy, false) || history.only_outnumbers(copy) => {
                common = common.min(history.parting(copy.history()).unwrap_or(0));
                Likeness::Diverged
            }
            _ if !has_siblings || !copy.is_copy() => continue,
            _ if has_served_apart(history, copy, false) => Likeness::Diverged,
            _ if copy.position == history.end => Likeness::Equal,
            _ => Likeness::Behind,
        };
        losers.push((at, likeness));
    }
    Some(Choice { plan: Plan { members, told: Vec::new(), is_witnessed: false, is_any_blank: false }, losers, common })
}

/// What each blade has. The sides' parting does not depend on a blade that is only behind, unless it is a member.
fn sides(blades: &[Blade]) -> Vec<Side> {
    let answers =
        || blades.iter().filter_map(|it| Some((it, it.pedigree.as_ref().filter(|it| !it.lineage.is_empty())?)));
    let is_behind = |one: &Pedigree| {
        let is_ahead = |other: &Pedigree| other.position != one.position || one.form != Form::Whole;
        answers().any(|(_, it)| it.form == Form::Whole && is_ahead(it) && it.history().supersedes(one, false))
    };
    let is_side = |(blade, it): &(&Blade, &Pedigree)| {
        blade.standing != Standing::Other && it.form == Form::Whole || !is_behind(it)
    };
    let sides: Vec<_> = answers().filter(is_side).collect();
    let parting = |one: &Pedigree, other: &Pedigree| one.history().parting(other.history()).unwrap_or(0);
    let common = sides.iter().flat_map(|one| sides.iter().map(|other| parting(one.1, other.1))).min().unwrap_or(0);
    let side = |(blade, it): (&Blade, &Pedigree)| Side {
        blade: blade.name.clone(),
        writes: it.is_copy().then(|| it.history().writes_after(common)),
    };
    answers().filter(|it| it.1.is_copy() || is_side(it)).map(side).collect()
}

impl Group {
    /// Whether one of `blades` may hold part of another side of the volume, although `history` has all its writes.
    pub(super) fn is_any_other_side(&self, history: History<'_>, blades: &[Blade], seals: bool) -> bool {
        self.assignment.has_siblings
            && blades.iter().flat_map(|it| &it.pedigree).any(|it| has_served_apart(history, it, seals))
    }

    /// Stops the group, and has the controller record the fork.
    pub(super) fn report_fork(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, blades: &[Blade]) {
        let sides = sides(blades);
        tracing::warn!(group = %self.id, "its copies have gone different ways: {sides:?}");
        self.stop(turn, Time::NEVER);
        self.change_row(turn, GroupChange::Forked(sides));
        self.open(turn);
    }

    /// Has a copy set aside if it is from an earlier release, since nothing proves such a copy to be an ancestor. Returns
    /// whether it is such a copy.
    pub(super) fn keeps_old_copy(
        &mut self,
        turn: &mut Turn<'_, impl Io<Mail>>,
        blade: Incarnation,
        answer: &FromBlade<'_>,
    ) -> bool {
        let FromBlade::Opened { pedigree, .. } = answer else { return false };
        // A member is dropped before it is overwritten, and is then asked again.
        let keeps = !self.assignment.row.has_member(blade.part) && self.history().only_outnumbers(pedigree);
        if keeps {
            let aside = Aside::new(blade.part, pedigree, Likeness::Diverged);
            self.change_row(turn, GroupChange::SetAside(aside));
        }
        keeps
    }

    /// Whether the copy that a blade has shown to a serving group may be overwritten or freed. If not, the group stops.
    ///
    /// A region has no fork. Its opening has either heard everyone named or tainted it.
    pub(super) fn may_replace(&mut self, turn: &mut Turn<'_, impl Io<Mail>>, name: &str, copy: &Pedigree) -> bool {
        let is_other_side = self.assignment.has_siblings && has_served_apart(self.history(), copy, true);
        if !self.durable() || self.history().supersedes(copy, true) && !is_other_side {
            return true;
        }
        let blade = |name: &str, standing, pedigree| Blade { name: name.into(), standing, is_live: true, pedigree };
        let own = self.intact().map(|it| blade(&it.endpoint.name, Standing::Witness, Some(self.pedigree())));
        let blades: Vec<_> = own.chain([blade(name, Standing::Other, Some(copy.clone()))]).collect();
        self.report_fork(turn, &blades);
        false
    }
}
