use super::*;
use fatewire_wire::lineage::History;

/// A copy that has begun its `id`th term with these one-letter members, and has had `writes` in it.
fn then(before: &Pedigree, id: u64, members: &str, seals: bool, writes: u64) -> Pedigree {
    let stamped = stamp(before, id, members, seals);
    let first = stamped.lineage.last().unwrap().first_record();
    Pedigree { position: Position { seq: first.seq + writes, ..first }, ..stamped }
}

/// A copy that has only been stamped with a term.
fn stamp(before: &Pedigree, id: u64, members: &str, seals: bool) -> Pedigree {
    let lineage = before.history().continued(u64::MAX - id, members.chars().map(String::from).collect(), seals);
    Pedigree { lineage, ..before.clone() }
}

fn ahead(copy: &Pedigree, writes: u64) -> Pedigree {
    Pedigree { position: Position { seq: copy.position.seq + writes, ..copy.position }, ..copy.clone() }
}

fn first(members: &str) -> Pedigree {
    then(&Pedigree::default(), 1, members, false, 5)
}

fn numbered(term: u64, seq: u64) -> Pedigree {
    Pedigree { lineage: vec![Term::numbered(term)], position: Position { term, seq }, form: Form::Whole }
}

/// The row has the last term of `floor`, or is a region's. `answers` are those of A, B and C, and the others are dead.
fn judge(
    floor: Option<&Pedigree>,
    members: &str,
    remembered: Option<Position>,
    answers: [Option<&Pedigree>; 3],
) -> String {
    let blade = |(name, pedigree): (char, Option<&Pedigree>)| Blade {
        name: name.into(),
        standing: if members.contains(name) { Standing::Member } else { Standing::Other },
        is_live: pedigree.is_some(),
        pedigree: pedigree.cloned(),
    };
    let blades: Vec<_> = "ABC".chars().zip(answers).map(blade).collect();
    let floor = floor.and_then(|it| it.lineage.last()).map(|term| Position { term: term.id, seq: term.start.seq });
    let names = |all: Vec<usize>| all.into_iter().map(|at| &*blades[at].name).collect::<String>();
    match (Case { floor, replicas: 2, is_new: false, remembered, blades: &blades }).verdict() {
        Verdict::Serve(Plan { members, told, .. }) if told.is_empty() => format!("serve {}", names(members)),
        Verdict::Serve(Plan { members, told, .. }) => format!("serve {}, tell {}", names(members), names(told)),
        Verdict::Wait(names) => format!("wait {}", names.concat()),
        Verdict::Doubt { latest, .. } => format!("doubt {}", names(latest)),
        other => format!("{other:?}"),
    }
}

fn volume(floor: &Pedigree, members: &str, answers: [Option<&Pedigree>; 3]) -> String {
    judge(Some(floor), members, None, answers)
}

#[test]
fn without_a_witness_every_member_answers_and_the_longest_wins() {
    let (old, blank) = (first("AB"), Pedigree::default());
    assert_eq!(volume(&old, "AB", [Some(&old), None, None]), "wait B");
    assert_eq!(volume(&old, "AB", [Some(&old), Some(&ahead(&old, 1)), None]), "serve BA");
    assert_eq!(volume(&old, "AB", [Some(&old), Some(&blank), None]), "wait C");
    assert_eq!(volume(&old, "AB", [Some(&old), Some(&blank), Some(&blank)]), "serve A");
    assert_eq!(volume(&old, "AB", [Some(&blank); 3]), "NoCopy");
    let stub = Pedigree { form: Form::Stub, ..old.clone() };
    assert_eq!(volume(&old, "AB", [Some(&stub), Some(&stub), Some(&old)]), "serve C, tell AB");
}

#[test]
fn the_switch_is_a_witness_for_a_copy_with_every_flush_that_it_remembers() {
    let old = first("AB");
    let remembered = Some(ahead(&old, 2).position);
    assert_eq!(judge(Some(&old), "AB", remembered, [Some(&ahead(&old, 2)), None, None]), "serve A");
    assert_eq!(judge(Some(&old), "AB", remembered, [Some(&ahead(&old, 1)), None, None]), "wait B");
    let elsewhere = then(&old, 2, "AB", false, 9);
    assert_eq!(judge(Some(&old), "AB", remembered, [Some(&elsewhere); 3]), "NoCopy");
}

#[test]
fn terms_that_the_log_has_forgotten_are_followed_through_leavers_and_stubs() {
    let old = first("A");
    let leaver = then(&old, 2, "AC", true, 0);
    let moved = then(&leaver, 3, "C", true, 4);
    assert_eq!(volume(&old, "A", [Some(&leaver), None, None]), "wait C");
    assert_eq!(volume(&old, "A", [Some(&leaver), None, Some(&moved)]), "serve CA");
    let stub = Pedigree { form: Form::Stub, ..moved.clone() };
    assert_eq!(volume(&old, "A", [Some(&stub), None, Some(&moved)]), "serve C, tell A");
    assert_eq!(volume(&old, "A", [Some(&stub), Some(&old), Some(&old)]), "Fork");
}

#[test]
fn a_later_copy_that_nobody_names_is_a_fork_unless_it_has_no_write() {
    let old = first("A");
    assert_eq!(volume(&old, "A", [Some(&old), None, Some(&then(&old, 2, "AC", true, 1))]), "Fork");
    assert_eq!(volume(&old, "A", [Some(&old), None, Some(&then(&old, 2, "AC", true, 0))]), "serve A");
}

#[test]
fn an_unanswered_write_loses_to_a_term_that_has_served_and_only_a_witness_may_discard_it() {
    let (old, longer) = (first("AB"), ahead(&first("AB"), 1));
    assert_eq!(volume(&old, "AB", [Some(&longer), Some(&stamp(&old, 2, "B", true)), None]), "serve AB");
    assert_eq!(volume(&old, "AB", [Some(&longer), Some(&then(&old, 2, "B", true, 0)), None]), "serve B, tell A");
    assert_eq!(volume(&old, "AB", [Some(&longer), Some(&then(&old, 2, "B", false, 0)), None]), "Fork");
}

#[test]
fn a_copy_from_before_the_row_s_term_never_serves() {
    let (old, blank) = (first("AB"), Pedigree::default());
    let row = then(&old, 2, "A", true, 0);
    assert_eq!(volume(&row, "A", [Some(&blank), Some(&ahead(&old, 9)), Some(&blank)]), "NoCopy");
}

#[test]
fn a_region_is_in_doubt_unless_everyone_named_has_kept_its_copy() {
    let (old, blank) = (first("AB"), Pedigree::default());
    let region = |members, answers| judge(None, members, None, answers);
    assert_eq!(region("AB", [Some(&old), Some(&old), None]), "serve AB");
    assert_eq!(region("A", [Some(&old), None, None]), "doubt A");
    assert_eq!(region("A", [Some(&old), Some(&blank), None]), "doubt A");
    assert_eq!(region("AB", [Some(&blank), Some(&blank), None]), "serve AB");
    assert_eq!(region("A", [Some(&blank), None, None]), "doubt A");
    let (unserved, none) = (stamp(&blank, 1, "AB", true), Pedigree::none());
    assert_eq!(region("A", [Some(&unserved), Some(&none), None]), "doubt A");
    let went_on = then(&then(&old, 2, "B", true, 1), 3, "BC", true, 1);
    assert_eq!(region("AB", [Some(&old), Some(&went_on), Some(&went_on)]), "serve BC, tell A");
    assert_eq!(region("AB", [Some(&old), Some(&went_on), None]), "doubt B");
}

#[test]
fn a_rebuild_s_target_that_has_yet_to_take_its_term_puts_no_region_in_doubt() {
    let partial = |copy: &Pedigree| Pedigree { form: Form::Partial, ..copy.clone() };
    let (old, blank) = (first("AB"), Pedigree::default());
    let ending = then(&old, 2, "ABC", true, 0);
    let with_target = |target| judge(None, "AB", None, [Some(&ending), Some(&ending), Some(&target)]);
    assert_eq!(with_target(partial(&old)), "serve AB, tell C");
    assert_eq!(with_target(partial(&blank)), "serve AB");
    assert_eq!(with_target(Pedigree::none()), "doubt BA");
    // It may have gone on without them, lost its copy, and been given another.
    assert_eq!(with_target(partial(&then(&ending, 3, "C", true, 1))), "doubt BA");
    assert_eq!(with_target(partial(&then(&old, 4, "D", false, 1))), "doubt BA");
}

#[test]
fn the_copies_of_an_earlier_release_keep_their_order() {
    let (floor, blank) = (numbered(40, 9), Pedigree::default());
    assert_eq!(volume(&floor, "AB", [Some(&floor), Some(&numbered(40, 11)), None]), "serve BA");
    assert_eq!(volume(&floor, "A", [Some(&floor), Some(&numbered(30, 11)), None]), "serve A");
    let read_alone = numbered(50, 9);
    assert_eq!(volume(&floor, "AB", [Some(&read_alone), Some(&numbered(40, 10)), None]), "wait C");
    assert_eq!(volume(&floor, "AB", [Some(&read_alone), Some(&numbered(40, 10)), Some(&blank)]), "serve A, tell B");
    assert_eq!(volume(&floor, "A", [Some(&floor), None, Some(&numbered(50, 12))]), "Fork");
    let abandoned = numbered((1 << 40) + 35, 20);
    assert_eq!(volume(&floor, "AB", [Some(&floor), Some(&abandoned), Some(&blank)]), "Fork");
}

#[test]
fn a_copy_that_parted_before_the_oldest_term_that_is_kept_is_no_ancestor() {
    let old = first("AB");
    let mut copy = old.clone();
    for id in 2..=fatewire_wire::lineage::TERMS_MAX as u64 {
        copy = then(&copy, id, "A", true, 1);
    }
    let supersedes = |history: History<'_>| history.supersedes(&old, false);
    assert!(supersedes(copy.history()) && !supersedes(then(&copy, 0, "A", true, 1).history()));
}
