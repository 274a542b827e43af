//! The controller has a cold start, and its log may lack something about a task.

use crate::bench::*;
use fatewire_wire::command::TaskKind::Library;
use fatewire_wire::command::{Command, Refusal};
use fatewire_wire::control_page::State;
use fatewire_wire::domain::Edge;
use fatewire_wire::era::{Era, Progress};
use fatewire_wire::view::*;
use fatewire_wire::*;

const TASK: TaskId = TaskId(10);
const MAPPING: MapId = MapId(11);
const REGION: RegionId = RegionId(12);
const MOUNT: TaskId = TaskId(5);
const NEXT: EraId = EraId(7);

/// The rows of the next era, with all about the task. They say that the log has gone back.
fn rows() -> View {
    let mut view = View { version: Version(1), era: Era { id: NEXT, ..Era::default() }, ..View::default() };
    let rule = Rule { depends: Edge::NONE, dies_when_hurt: false, taints: false };
    let region =
        RegionRow { state: RegionState::Sound, generation: Generation(1), is_read_only: false, extents: Vec::new() };
    for change in [
        Change::Part(ME.part, part("proc", PartKind::Processor, PartState::Live)),
        user_of_mount(),
        Change::Mapping(MAPPING, Some(MappingRow { task: TASK, region: REGION, rule })),
        Change::Region(REGION, Some(region)),
    ] {
        view.change(&change);
    }
    view
}

fn user_of_mount() -> Change {
    let Change::Task(id, Some(row)) = task_row(TASK.0, TaskState::Running) else { unreachable!() };
    Change::Task(id, Some(TaskRow { mounts: vec![MOUNT], ..row }))
}

/// Whether a task fails when the leader confirms an era whose rows have had this `edit`.
fn fails(edit: impl FnOnce(&mut View)) -> bool {
    let (mut bench, mut view) = (Bench::new(), rows());
    let control_page = bench.open(TASK.0, Library);
    control_page.record(control_page.cell(MAPPING).unwrap(), Generation(1), Edge::READ);
    bench.update(vec![user_of_mount()]);
    edit(&mut view);
    bench.snapshot(view);
    let (question, _) = bench.proposal();
    assert_eq!(control_page.state(), State::Open, "one replica's rows may be those of an abandoned era");
    bench.settle(question, Err(Refusal::OtherEra { named: EraId(0), present: NEXT }));
    let condemns = |(_, command): &(_, Command)| matches!(command, Command::Condemn { .. });
    control_page.state() == State::Failed || bench.proposals().iter().any(condemns)
}

#[test]
fn a_task_fails_if_the_log_has_lost_anything() {
    assert!(fails(|_| ()));
    assert!(fails(|view| view.tasks.clear()));
}

#[test]
fn a_command_that_is_unanswered_fails_no_task_if_the_log_is_whole() {
    assert!(!fails(|view| {
        view.era.past = vec![(EraId(0), Progress { version: Version(2), last_id: MAPPING.0 })];
        view.mappings.clear();
    }));
}

#[test]
fn a_tenants_key_gets_no_answer_during_a_roll_call() {
    let (mut bench, link) = (Bench::new(), LinkId(90));
    bench.event(Event::Accepted(link, Identity::Tenant("ann".into())));
    for absent in [vec![PartId(9)], vec![]] {
        bench.update(vec![Change::Era(Era { absent: absent.iter().copied().collect(), ..Era::default() })]);
        bench.pass(std::time::Duration::from_millis(10));
        bench.event(Event::Frame(link, &encode(&processor::Question::Tasks)));
        assert_eq!(matches!(&bench.take(link)[..], [processor::Answer::Tasks(_)]), absent.is_empty());
    }
}

#[test]
fn a_processor_stays_out_of_a_log_that_was_begun_afresh() {
    let mut bench = Bench::new();
    bench.snapshot(View { era: Era { id: NEXT, origin: 9, ..Era::default() }, ..View::default() });
    assert!(bench.proposals().is_empty() && bench.processor.exit().is_none());
}

#[test]
fn a_generation_that_late_rows_lack_fails_a_task_only_if_the_switch_does_not_vouch() {
    for vouches in [false, true] {
        let has_failed = fails(|view| {
            view.era.past = vec![(EraId(0), Progress { version: Version(2), last_id: MAPPING.0 })];
            view.regions.get_mut(&REGION).unwrap().generation = Generation(0);
            view.change(&promotion(if vouches { 1 } else { SwitchEpoch(1).next(NEXT).0 }));
        });
        assert_eq!(has_failed, !vouches);
    }
}
