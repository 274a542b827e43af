//! The one rule for which copy of a group is current. It is a pure function of the row and of the blades' pedigrees.
//!
//! A *witness* knows that the group has not gone on without it. That is a member which has neither restarted nor been
//! declared dead, or the switch that served the group. Neither counts while the row is
//! [inherited](fatewire_wire::view::GroupRow::inherited), since the log may have gone back.
//!
//! Without a witness, any blade may have been rolled back or left behind. So the group waits for everyone *named*: the row's
//! members, and the members of the row's term and of each later term in their answers. A blade that lacks the term which
//! names it is *blank*, and cannot say who came after it. A volume then waits for every storage blade, and a region is in
//! doubt.
//!
//! The copy that serves must be named, must reach the row's floor and whatever the switch remembers, and must descend from
//! everything that any blade has shown. Anything else is a fork, which only the operator settles.

use fatewire_wire::Position;
use fatewire_wire::lineage::{Form, Pedigree, Term};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// What the row says of a blade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Witness,
    Member,
    Other,
}

/// A blade that may have a copy.
#[derive(Clone, Debug)]
pub struct Blade {
    pub name: String,
    pub standing: Standing,
    pub is_live: bool,
    /// `None` until it has answered.
    pub pedigree: Option<Pedigree>,
}

/// All that a verdict depends on. Blades are referred to by their index in `blades`.
#[derive(Clone, Copy, Debug)]
pub struct Case<'a> {
    /// The row's floor, which only a volume has.
    pub floor: Option<Position>,
    pub replicas: usize,
    /// Whether the group is a volume's that is known never to have served.
    pub is_new: bool,
    /// A position that this switch knows the group to have reached for good.
    pub remembered: Option<Position>,
    /// The witnesses, or else every blade of the group's kind.
    pub blades: &'a [Blade],
}

/// How a group goes on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The members of the next term. The first has the current copy, and the others have a prefix of its records.
    pub members: Vec<usize>,
    /// The other blades that must learn of that term, so that they can name its members if the log forgets them.
    pub told: Vec<usize>,
    pub is_witnessed: bool,
    /// Whether a named blade was blank, so that the group may have gone on in a term of which nobody knows.
    pub is_any_blank: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Serve(Plan),
    /// These blades must answer first. The rack may not know them all.
    Wait(Vec<String>),
    /// Only the operator can choose.
    Fork,
    /// Everyone has answered, and nobody has a copy that is recent enough.
    NoCopy,
    /// A region's copies may be stale. These are the latest that are left. A blade that may yet join is `unknown`.
    Doubt {
        latest: Vec<usize>,
        is_any_unknown: bool,
    },
}

/// The blades that an opening without a witness must hear.
#[derive(Default)]
struct Named<'a> {
    names: BTreeSet<&'a str>,
    is_any_blank: bool,
}

impl<'a> Case<'a> {
    pub fn verdict(&self) -> Verdict {
        let witnesses = self.those(|it| it.standing == Standing::Witness);
        let live_members = self.those(|it| it.standing == Standing::Member && it.is_live);
        let first = if witnesses.is_empty() { &live_members } else { &witnesses };
        if let Some(wait) = self.wait_for(first.iter().map(|at| &*self.blades[*at].name)) {
            return wait;
        }
        if !witnesses.is_empty() {
            return self.compare(&witnesses, true);
        }
        if self.is_new && !live_members.is_empty() {
            let has_records = self.answers().any(|(_, it)| it.position.seq > 0);
            return if has_records { Verdict::Fork } else { self.compare(&live_members, true) };
        }
        if self.remembered.is_some() && live_members.iter().any(|at| self.is_usable(*at)) {
            return self.compare(&live_members, true);
        }
        let Named { mut names, is_any_blank } = self.named();
        if self.floor.is_none() {
            return self.of_region(&names, is_any_blank);
        }
        // Blades that have started on each other's folders may know every term, and have only stubs.
        let has_no_copy = |names: &BTreeSet<&str>| {
            self.wait_for(names.iter().copied()).is_none()
                && !self.those(|it| names.contains(&*it.name)).into_iter().any(|at| self.is_usable(at))
        };
        let is_any_blank = is_any_blank || has_no_copy(&names);
        if is_any_blank {
            names.extend(self.blades.iter().map(|it| &*it.name));
        }
        let pool = self.those(|it| names.contains(&*it.name));
        match self.wait_for(names.iter().copied()).unwrap_or_else(|| self.compare(&pool, false)) {
            Verdict::Serve(plan) => Verdict::Serve(Plan { is_any_blank, ..plan }),
            other => other,
        }
    }

    /// A memory blade that has died never returns with its copy, so a region waits only for live ones.
    fn of_region(&self, names: &BTreeSet<&str>, is_any_blank: bool) -> Verdict {
        let live = self.those(|it| it.is_live && names.contains(&*it.name));
        if let Some(wait) = self.wait_for(live.iter().map(|at| &*self.blades[*at].name)) {
            return wait;
        }
        // Blades that were never told of a term cannot name a member that the row has lost.
        let is_short = live.len() < self.replicas && self.answers().all(|(_, it)| it.lineage.is_empty());
        match self.compare(&live, false) {
            serve @ Verdict::Serve(_) if !is_any_blank && !is_short && live.len() == names.len() => serve,
            _ => {
                let has_served = self.answers().any(|(_, it)| it.position.seq > 0);
                let whole =
                    self.answers().filter(|(_, it)| it.form == Form::Whole && (it.position.seq > 0) == has_served);
                // A rebuild that ended as it began leaves an empty replica, which was never a copy.
                let whole = whole.filter(|(at, it)| has_served || it.is_copy() || self.is_member(*at));
                let best = whole.max_by_key(|(at, it)| (it.position.seq, self.is_member(*at)));
                Verdict::Doubt {
                    latest: best.map(|(best, _)| self.with_equals(best)).unwrap_or_default(),
                    is_any_unknown: names.iter().any(|name| self.find(name).is_none()),
                }
            }
        }
    }

    fn those(&self, test: impl Fn(&Blade) -> bool) -> Vec<usize> {
        (0..self.blades.len()).filter(|at| test(&self.blades[*at])).collect()
    }

    fn find(&self, name: &str) -> Option<&'a Blade> {
        self.blades.iter().find(|it| it.name == name)
    }

    fn is_member(&self, at: usize) -> bool {
        self.blades[at].standing != Standing::Other
    }

    fn answers(&self) -> impl Iterator<Item = (usize, &'a Pedigree)> + use<'a> {
        self.blades.iter().enumerate().filter_map(|(at, it)| Some((at, it.pedigree.as_ref()?)))
    }

    fn wait_for<'n>(&self, names: impl Iterator<Item = &'n str>) -> Option<Verdict> {
        let is_silent = |name: &&str| self.find(name).is_none_or(|it| it.pedigree.is_none());
        let silent: Vec<_> = names.filter(is_silent).map(str::to_owned).collect();
        (!silent.is_empty()).then_some(Verdict::Wait(silent))
    }

    /// The terms of an answer whose members must be heard, each with the term that they must know.
    ///
    /// A disk may have gone back, so every term from the row's on counts. Memory never goes back, so its last term does.
    fn naming_terms(&self, pedigree: &'a Pedigree) -> impl Iterator<Item = (&'a Term, u64)> + use<'a> {
        let (terms, floor) = (&pedigree.lineage, self.floor);
        let first = match floor {
            None => terms.len().saturating_sub(1),
            Some(floor) if pedigree.knows(floor.term) => terms.iter().rposition(|it| it.id == floor.term).unwrap_or(0),
            Some(_) => terms.len(),
        };
        terms[first..].iter().map(move |term| (term, if floor.is_some() { term.id } else { pedigree.position.term }))
    }

    fn named(&self) -> Named<'a> {
        let floor = self.floor.unwrap_or_default().term;
        let members = self.blades.iter().filter(|it| it.standing != Standing::Other);
        let mut queue: Vec<_> = members.map(|it| (&*it.name, floor)).collect();
        let mut named = Named::default();
        while let Some((name, naming_term)) = queue.pop() {
            let is_new = named.names.insert(name);
            let Some(blade @ Blade { pedigree: Some(pedigree), .. }) = self.find(name) else { continue };
            // A rebuild's target takes its term last. Had the group gone on, its partial copy in memory would show that.
            let is_target = self.floor.is_none() && pedigree.form == Form::Partial && blade.standing == Standing::Other;
            named.is_any_blank |= !is_target && !pedigree.knows(naming_term) || *pedigree == Pedigree::none();
            for (term, must_know) in self.naming_terms(pedigree).filter(|_| is_new) {
                // An earlier release did not record who else had the term.
                named.is_any_blank |= term.is_numbered() && term.id != floor;
                queue.extend(term.members.iter().map(|member| (&**member, must_know)));
            }
        }
        named
    }

    /// Whether a blade has a whole copy that reaches the floor and whatever the switch remembers.
    pub fn is_usable(&self, at: usize) -> bool {
        let Some(history) = self.whole(at).map(Pedigree::history) else { return false };
        self.floor.into_iter().chain(self.remembered).all(|position| history.contains(position))
    }

    fn whole(&self, at: usize) -> Option<&'a Pedigree> {
        self.blades[at].pedigree.as_ref().filter(|it| it.form == Form::Whole)
    }

    /// Finds the copy in `pool` that descends from every answer.
    fn compare(&self, pool: &[usize], is_witnessed: bool) -> Verdict {
        let usable = pool.iter().filter(|at| self.is_usable(**at));
        let usable: Vec<_> = usable.filter_map(|at| Some((*at, self.whole(*at)?.history()))).collect();
        // In the pool an empty first record counts too, because readers may have seen that its term lacks some write.
        let sources = usable.iter().filter(|(_, history)| {
            self.answers().all(|(at, other)| match usable.iter().any(|it| it.0 == at) || !is_witnessed {
                true if pool.contains(&at) => other.marks().all(|mark| history.descends_from(mark, false)),
                _ => history.supersedes(other, is_witnessed),
            })
        });
        let best = sources.max_by_key(|(at, it)| (it.end.seq, self.is_member(*at), it.terms.len(), Reverse(*at)));
        let Some(&(source, history)) = best else {
            return if usable.is_empty() { Verdict::NoCopy } else { Verdict::Fork };
        };
        let belongs =
            |at: usize| self.is_member(at) || history.terms.last().is_some_and(|it| it.names(&self.blades[at].name));
        let is_fellow = |at: &usize| match self.whole(*at) {
            Some(it) if it.position == history.end => it.position.seq > 0 || belongs(*at),
            Some(it) => belongs(*at) && history.parting(it.history()) == Some(it.position.seq),
            None => false,
        };
        let fellows = pool.iter().copied().filter(is_fellow);
        let members = self.ranked(source, fellows);
        let floor = self.floor.unwrap_or_default().term;
        let knows_floor =
            |at: &usize| self.blades[*at].pedigree.as_ref().is_some_and(|it| it.knows(floor) && !it.lineage.is_empty());
        let told =
            pool.iter().copied().filter(|at| !is_witnessed && !members.contains(at) && knows_floor(at)).collect();
        Verdict::Serve(Plan { members, told, is_witnessed, is_any_blank: false })
    }

    /// `source`, and as many of `fellows` as the group has room for. The longest come first, and then the row's members.
    fn ranked(&self, source: usize, fellows: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut fellows: Vec<_> = fellows.filter(|at| *at != source).collect();
        fellows.sort_by_key(|at| Reverse((self.whole(*at).map(|it| it.position.seq), self.is_member(*at))));
        [source].into_iter().chain(fellows).take(self.replicas.max(1)).collect()
    }

    /// `source`, and the blades that have the same whole copy.
    pub fn with_equals(&self, source: usize) -> Vec<usize> {
        let position = |at| self.whole(at).map(|it| it.position);
        self.ranked(source, (0..self.blades.len()).filter(|at| position(*at) == position(source)))
    }
}

#[cfg(test)]
mod tests;
