//! Tests of the processor's state machine, with orders of events that real processes rarely produce.

mod bench;
mod eras;

use bench::*;
use fatewire_processor::{ClientId, HostEvent, Signal};
use fatewire_wire::command::TaskKind::{Library, Run};
use fatewire_wire::command::{Admission, Attachment, Command, Refusal, Reply, TaskEnd};
use fatewire_wire::control_page::{Delivery, Gauge, MAPPINGS_PER_TASK_MAX, State};
use fatewire_wire::domain::{Edge, Touch};
use fatewire_wire::local::{Answer, Call, FromProcessor, FromTask};
use fatewire_wire::machine::Exit;
use fatewire_wire::processor::{self, Question};
use fatewire_wire::switch::{ToProcessor, ToSwitch};
use fatewire_wire::view::{Change, PartKind, PartState, TaskState};
use fatewire_wire::*;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn hold(serial: u64, tasks: &[u64]) -> ToProcessor {
    ToProcessor::Hold { serial, tasks: tasks.iter().copied().map(TaskId).collect() }
}

fn notice(tasks: &[u64]) -> ToProcessor {
    ToProcessor::Notice(tasks.iter().map(|id| (TaskId(*id), "its blade died".into())).collect())
}

fn ended(command: &Command) -> Vec<u64> {
    let Command::EndTasks { tasks } = command else { panic!("{command:?} ends no task") };
    tasks.iter().map(|(id, _)| id.0).collect()
}

#[test]
fn a_hold_is_confirmed_only_once_every_program_is_frozen_for_that_hold() {
    let mut bench = Bench::new();
    let (library, program) = (bench.open(10, Library), bench.open(20, Run));
    bench.switch_says(&hold(1, &[10, 20]));
    assert_eq!((library.state(), program.state()), (State::Held(1), State::Held(1)));
    assert_eq!(bench.heard(), [(20, FromProcessor::Ring)], "a library task sleeps through a hold");

    bench.switch_says(&hold(2, &[10]));
    assert_eq!((bench.reported(), program.state()), (vec![ToSwitch::Held(2)], State::Open));
    bench.switch_says(&hold(3, &[10, 20]));
    bench.say(20, FromTask::Frozen(1));
    assert_eq!(bench.reported(), [], "it has thawed since that hold");
    bench.say(20, FromTask::Frozen(2));
    assert_eq!(bench.reported(), [ToSwitch::Held(3)]);
}

#[test]
fn a_dozing_program_is_woken_for_nothing_but_its_notice() {
    let mut bench = Bench::new();
    let program = bench.open(20, Run);
    program.gauge(Gauge::Dozing).store(1, SeqCst);
    for (serial, held, state) in [(1, &[20][..], State::Held(1)), (2, &[], State::Open)] {
        bench.switch_says(&hold(serial, held));
        assert_eq!((bench.reported(), bench.heard(), program.state()), (vec![ToSwitch::Held(serial)], vec![], state));
    }
    bench.switch_says(&notice(&[20]));
    assert_eq!(bench.heard().len(), 1);
}

#[test]
fn programs_wake_in_turns_that_end_when_they_say_so_or_run_out() {
    let mut bench = Bench::new();
    let ids = [10, 20, 30, 40, 50];
    let pages = ids.map(|id| bench.open(id, Run));
    let turns = || pages.each_ref().map(|page| page.gauge(Gauge::Turn).load(SeqCst));
    for id in [10, 20, 30, 40, 50, 30] {
        bench.say(id, FromTask::Waking(true));
    }
    bench.pass(Duration::from_millis(1));
    assert_eq!(turns(), [1, 1, 0, 0, 0]);
    bench.say(40, FromTask::Waking(false));
    bench.say(10, FromTask::Waking(false));
    bench.pass(Duration::from_millis(1));
    assert_eq!(turns(), [1, 1, 1, 0, 0]);
    bench.pass(local::WAKING_MAX);
    assert_eq!(turns(), [1, 1, 1, 0, 1]);
}

#[test]
fn a_program_that_ends_in_its_turn_makes_way_for_the_next() {
    let mut bench = Bench::new();
    let [.., last] = [10, 20, 30].map(|id| bench.open(id, Run));
    for id in [10, 20, 30] {
        bench.say(id, FromTask::Waking(true));
    }
    bench.vanish(10);
    bench.pass(Duration::from_millis(1));
    assert_eq!(last.gauge(Gauge::Turn).load(SeqCst), 1);
}

#[test]
fn every_control_page_shuts_before_anyone_is_woken_and_a_second_notice_changes_nothing() {
    let mut bench = Bench::new();
    let control_pages = [10, 20, 30].map(|id| bench.open(id, Library));
    bench.update([10, 20, 30].map(|id| task_row(id, TaskState::Failed("first".into()))).into());
    let open_at_each_ring: Vec<_> = bench.processor.host().sent.drain(..).map(|(.., open)| open).collect();
    assert_eq!(open_at_each_ring, [0, 0, 0]);

    bench.switch_says(&notice(&[10, 20, 30]));
    assert_eq!((bench.heard(), control_pages[0].cause()), (vec![], "first".into()));
    bench.pass(SECOND);
    assert_eq!(ended(&bench.proposal().1), [10, 20, 30], "one command confirms them all");
}

#[test]
fn a_hold_or_a_notice_that_overtakes_an_admission_still_reaches_the_task() {
    let mut bench = Bench::new();
    bench.ask_to_open(10, Library, "ann");
    bench.ask_to_open(20, Library, "ann");
    let requests = bench.proposals();
    bench.switch_says(&hold(1, &[10, 20]));
    bench.switch_says(&notice(&[20]));
    bench.settle(requests[0].0, admitted(10));
    bench.settle(requests[1].0, admitted(20));
    assert_eq!((bench.control_page(10).state(), bench.control_page(20).state()), (State::Held(1), State::Failed));
}

#[test]
fn a_new_switch_hears_the_touches_of_a_crashed_task_and_the_old_one_is_shut_out() {
    let mut bench = Bench::new();
    let (crashed, alive) = (bench.open(10, Library), bench.open(20, Library));
    crashed.check_delivery(crashed.cell(MapId(11)).unwrap(), Generation(4), Edge::WROTE, SwitchEpoch(1));
    bench.vanish(10);
    let (request, command) = bench.proposal();
    assert!(matches!(command, Command::Condemn { tasks } if tasks[0].0 == TaskId(10)));
    bench.settle(request, Ok(Reply::Done(Version(1))));

    bench.update(vec![promotion(2)]);
    let touches = vec![Touch { mapping: MapId(11), generation: Generation(4), edge: Edge::WROTE }];
    assert_eq!(bench.reported()[0], ToSwitch::Report { processor: ME, switch: SwitchEpoch(2), touches });
    let cell = alive.cell(MapId(21)).unwrap();
    assert_eq!(alive.check_delivery(cell, Generation(0), Edge::READ, SwitchEpoch(1)), Delivery::OtherSwitchEpoch);
    assert_eq!(bench.heard(), [(20, FromProcessor::Ring)]);
}

#[test]
fn an_admission_that_commits_after_its_refusal_leaves_no_row() {
    let mut bench = Bench::new();
    bench.ask_to_open(10, Library, "ann");
    bench.pass(4 * SECOND);
    assert!(matches!(bench.heard()[..], [(10, FromProcessor::Answer(Err(Refusal::NoMajority(_))))]));
    bench.proposals();

    // Either row may belong to the admission in flight, so the processor must not end either yet.
    bench.ask_to_open(20, Library, "ann");
    bench.update(vec![task_row(10, TaskState::Running), task_row(20, TaskState::Running)]);
    bench.pass(SECOND);
    let (request, _) = bench.proposal();
    bench.settle(request, admitted(20));
    bench.pass(SECOND);
    assert_eq!(ended(&bench.proposal().1), [10]);
}

#[test]
fn a_client_that_leaves_during_its_admission_ends_cleanly() {
    let mut bench = Bench::new();
    bench.ask_to_open(10, Library, "ann");
    let (request, _) = bench.proposal();
    bench.vanish(10);
    bench.settle(request, admitted(10));
    assert_eq!((ended(&bench.proposal().1), bench.processor.task_count()), (vec![10], 0));
}

#[test]
fn a_close_without_a_majority_is_refused_in_time_and_recorded_later() {
    let mut bench = Bench::new();
    let control_page = bench.open(10, Library);
    bench.say(10, FromTask::Call(Call::Close(7)));
    assert_eq!(control_page.state(), State::Ended);
    bench.pass(4 * SECOND);
    assert!(matches!(bench.heard().last(), Some((10, FromProcessor::Answer(Err(Refusal::NoMajority(_)))))));
    bench.vanish(10);
    let (request, command) = bench.proposals().pop().unwrap();
    assert_eq!(command, Command::EndTasks { tasks: vec![(TaskId(10), TaskEnd::exited(7))] }, "its going is no crash");
    bench.settle(request, Ok(Reply::Done(Version(1))));
    assert_eq!(bench.processor.task_count(), 0);
}

#[test]
fn a_close_that_loses_to_a_declaration_says_so() {
    let mut bench = Bench::new();
    bench.open(10, Library);
    bench.say(10, FromTask::Call(Call::Close(0)));
    let (request, _) = bench.proposal();
    bench.switch_says(&notice(&[10]));
    bench.settle(request, Ok(Reply::Done(Version(1))));
    assert_eq!(bench.heard().pop(), Some((10, FromProcessor::Answer(Err(Refusal::Fenced("its blade died".into()))))));
}

#[test]
fn a_close_with_the_status_of_a_failure_cannot_be_taken_for_a_confirmed_notice() {
    let mut bench = Bench::new();
    let _control_pages = [10, 20].map(|id| bench.open(id, Library));
    bench.switch_says(&notice(&[20]));
    bench.say(10, FromTask::Call(Call::Close(123)));
    let tasks = vec![(TaskId(20), TaskEnd::Confirmed), (TaskId(10), TaskEnd::exited(123))];
    assert_eq!(bench.proposal().1, Command::EndTasks { tasks });
}

#[test]
fn a_pager_that_ignores_its_notice_is_woken_and_then_killed() {
    let mut bench = Bench::new();
    bench.open(10, Run);
    bench.switch_says(&notice(&[10]));
    bench.pass(SECOND);
    assert_eq!(bench.processor.host().signals, [(ClientId(10), Signal::Continue)]);
    assert_eq!(bench.proposals(), [], "its program has had no signal yet");
    bench.pass(10 * SECOND);
    assert_eq!(bench.processor.host().signals[1..], [(ClientId(10), Signal::Kill)]);
    bench.vanish(10);
    bench.pass(SECOND);
    assert_eq!(ended(&bench.proposal().1), [10]);
}

#[test]
fn a_task_that_fails_alone_may_exit_at_once_and_a_crowd_leaves_in_turn() {
    let mut bench = Bench::new();
    let alone = bench.open(5, Library);
    let ids: Vec<_> = (1..=2000).map(|id| id * 10).collect();
    let processors_per_core: Vec<_> = ids.iter().map(|id| bench.open(*id, Library)).collect();
    bench.switch_says(&notice(&[5]));
    bench.switch_says(&notice(&ids));
    let waits: Vec<_> =
        processors_per_core.iter().map(|control_page| control_page.teardown().since(bench.now)).collect();
    assert_eq!(alone.teardown(), bench.now);
    assert!(waits[0] >= SECOND / 20 && waits.is_sorted_by(|one, next| one < next) && waits[1999] <= SECOND);
}

#[test]
fn a_crowd_of_programs_leaves_more_slowly() {
    let mut bench = Bench::new();
    let ids: Vec<_> = (1..=2000).map(|id| id * 10).collect();
    let processors_per_core: Vec<_> = ids.iter().map(|id| bench.open(*id, Run)).collect();
    bench.switch_says(&notice(&ids));
    assert!((2 * SECOND..3 * SECOND).contains(&processors_per_core[1999].teardown().since(bench.now)));
}

#[test]
fn a_few_tasks_make_way_for_those_of_processors_on_the_same_cores() {
    let mut bench = Bench::new();
    bench.processor.share_host(32, 4);
    let ids = [10, 20, 30, 40, 50, 60];
    let control_pages = ids.map(|id| bench.open(id, Library));
    bench.switch_says(&notice(&ids));
    assert!(control_pages.iter().all(|control_page| control_page.teardown().since(bench.now) >= SECOND / 25));
}

#[test]
fn a_full_rack_on_a_few_cores_has_its_notices_before_any_exit_and_leaves_within_a_second() {
    let mut bench = Bench::new();
    bench.processor.share_host(32, 5);
    let ids: Vec<_> = (1..=10_000 / 32).map(|id| id * 10).collect();
    let control_pages: Vec<_> = ids.iter().map(|id| bench.open(*id, Library)).collect();
    bench.switch_says(&notice(&ids));
    assert!(control_pages.iter().all(|it| (SECOND / 3..=SECOND).contains(&it.teardown().since(bench.now))));
}

#[test]
fn crashes_gather_while_a_batch_is_with_the_controller() {
    let mut bench = Bench::new();
    for id in [10, 20, 30] {
        drop(bench.open(id, Library));
    }
    for id in [10, 20, 30] {
        bench.vanish(id);
    }
    let (first, _) = bench.proposal();
    bench.settle(first, Ok(Reply::Done(Version(1))));
    assert!(matches!(bench.proposal().1, Command::Condemn { tasks } if tasks.len() == 2));
}

#[test]
fn a_shutdown_waits_for_a_crash_to_be_declared_but_not_for_ever() {
    for is_declared in [true, false] {
        let mut bench = Bench::new();
        drop(bench.open(10, Run));
        bench.vanish(10);
        bench.event(Event::Mail(HostEvent::Shutdown));
        bench.pass(SECOND);
        assert_eq!(bench.processor.exit(), None);
        if is_declared {
            bench.switch_says(&notice(&[10]));
        } else {
            bench.pass(2 * stop::END_WAIT);
        }
        assert!(bench.processor.exit().is_some());
    }
}

#[test]
fn a_lease_counts_from_the_beat_and_wakes_only_a_pager_that_may_have_frozen() {
    let mut bench = Bench::new();
    let (control_page, asked) = (bench.open(10, Run), bench.now);
    bench.pass(SECOND / 10);
    bench.switch_says(&ToProcessor::Lease { asked, length: SECOND });
    assert_eq!((control_page.lease(), bench.heard()), (asked + SECOND, vec![(10, FromProcessor::Ring)]));
    bench.switch_says(&ToProcessor::Lease { asked: bench.now, length: SECOND });
    assert_eq!((control_page.lease(), bench.heard()), (bench.now + SECOND, vec![]));
}

#[test]
fn a_processor_that_learns_of_its_death_tells_every_task_first() {
    let mut bench = Bench::new();
    let control_page = bench.open(10, Library);
    bench.update(vec![Change::Part(ME.part, part("proc", PartKind::Processor, PartState::Dead))]);
    assert_eq!((bench.processor.exit(), bench.heard()), (Some(Exit::Fenced), vec![(10, FromProcessor::Ring)]));
    assert_eq!(control_page.cause(), "its processor blade proc was declared dead");
}

#[test]
fn a_processor_that_learns_of_its_death_says_why_it_admits_nobody() {
    let mut bench = Bench::new();
    bench.ask_to_open(5, Library, "ann");
    bench.update(vec![Change::Part(ME.part, part("proc", PartKind::Processor, PartState::Dead))]);
    let refusal = Refusal::Fenced("proc was declared dead before a controller majority answered it".into());
    assert_eq!(bench.heard(), [(5, FromProcessor::Answer(Err(refusal)))]);
}

#[test]
fn a_tenant_neither_opens_nor_sees_nor_stops_another_tenants_task() {
    let mut bench = Bench::new();
    bench.ask_to_open(5, Library, "bob");
    assert!(matches!(bench.heard()[..], [(5, FromProcessor::Answer(Err(Refusal::Invalid(_))))]));
    let control_page = bench.open(10, Library);
    for (link, tenant, visible, state) in [(LinkId(90), "bob", 0, State::Open), (LinkId(91), "ann", 1, State::Ended)] {
        bench.event(Event::Accepted(link, Identity::Tenant(tenant.into())));
        bench.event(Event::Frame(link, &encode(&Question::Tasks)));
        assert!(matches!(&bench.take(link)[..], [processor::Answer::Tasks(tasks)] if tasks.len() == visible));
        bench.event(Event::Frame(link, &encode(&Question::Stop(TaskId(10), None))));
        assert_eq!(control_page.state(), state);
    }
    let (request, _) = bench.proposal();
    bench.settle(request, Ok(Reply::Done(Version(1))));
    bench.say(10, FromTask::Call(Call::Close(0)));
    assert_eq!(bench.heard().pop(), Some((10, FromProcessor::Answer(Ok(Answer::Done)))));
}

#[test]
fn a_first_private_region_needs_a_cell_of_the_control_page_like_any_mapping() {
    let mut bench = Bench::new();
    let Ok(Reply::Admitted(admission)) = admitted(10) else { unreachable!() };
    let attachment = |id| Attachment { mapping: MapId(id), ..admission.private.clone().unwrap() };
    let maps: Vec<_> = (100..).map(attachment).take(MAPPINGS_PER_TASK_MAX).collect();
    let grow = || FromTask::Call(Call::Grow { pages: 1, lanes: 1 });
    for (client, private) in [(10, None), (20, Some(maps[0].clone()))] {
        bench.ask_to_open(client, Library, "ann");
        let (request, _) = bench.proposal();
        let full = Admission { task: TaskId(client), private, maps: maps.clone(), ..admission.clone() };
        bench.settle(request, Ok(Reply::Admitted(full)));
    }
    bench.heard();

    bench.say(10, grow());
    assert!(matches!(bench.heard()[..], [(10, FromProcessor::Answer(Err(Refusal::Full(_))))]));
    bench.say(20, grow());
    assert!(matches!(bench.proposal().1, Command::Grow { task: TaskId(20), .. }));
}

#[test]
fn heartbeats_list_a_task_from_its_pagers_warning_until_its_notice() {
    let mut bench = Bench::new();
    let (_, program) = (bench.open(10, Run), bench.open(20, Run));
    let failing = |bench: &mut Bench| {
        bench.pass(SECOND / 10);
        let Some(ToSwitch::Beat(beat)) = bench.reported().pop() else { panic!("a heartbeat was due") };
        beat.failing
    };
    assert_eq!(failing(&mut bench), []);
    program.gauge(control_page::Gauge::Failing).store(1, std::sync::atomic::Ordering::SeqCst);
    assert_eq!(failing(&mut bench), [TaskId(20)]);
    bench.vanish(10);
    assert_eq!(failing(&mut bench), [TaskId(10), TaskId(20)]);
    bench.switch_says(&notice(&[10, 20]));
    assert_eq!(failing(&mut bench), []);
}
