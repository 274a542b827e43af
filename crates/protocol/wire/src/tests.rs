//! Unit tests of this crate. The computation of domains is tested in the simulator, against an independent oracle.

use crate::blade::{Inbound, Outbound};
use crate::page::{Op, Reply, Request};
use crate::retry_table::{RetryRecord, RetryTable};
use crate::view::{Extent, TaskRow, TaskState, View};
use crate::*;
use zerocopy::IntoBytes;

const PORT: PortId = PortId { task: TaskId(7), index: 1 };

fn write(slot: u16, serial: u64) -> RetryRecord {
    RetryRecord { port: PORT, slot, serial, mapping: MapId(9), generation: Generation(0) }
}

#[test]
fn a_write_that_was_passed_by_a_later_one_is_not_taken_for_applied() {
    let mut retry_table = RetryTable::default();
    retry_table.record(&write(3, 11));
    assert!(retry_table.has(PORT, 3, 11));
    assert!(!retry_table.has(PORT, 2, 10));
    assert!(!retry_table.has(PORT, 3, 12));
    assert!(!retry_table.has(PortId { index: 0, ..PORT }, 3, 11));
}

#[test]
fn an_ended_task_leaves_nothing_in_the_retry_table() {
    let mut retry_table = RetryTable::default();
    retry_table.record(&write(0, 4));
    retry_table.record(&write(0, 5));

    assert!(retry_table.has(PORT, 0, 4) && retry_table.has(PORT, 0, 5));
    retry_table.forget(&[PORT.task], &[MapId(9)]);
    assert_eq!(retry_table, RetryTable::default());
}

#[test]
fn a_full_retry_table_fits_a_frame_serves_its_own_writers_and_has_room_again_when_a_task_ends() {
    let (mut retry_table, huge) = (RetryTable::default(), u64::MAX / 2);
    let port = |number: u64| PortId { task: TaskId(huge + number), index: 1 };
    for (number, slot) in (0..30_000).flat_map(|number| (0..256).map(move |slot| (number, slot))) {
        if retry_table.has_room(port(number), slot) {
            retry_table.record(&RetryRecord { port: port(number), ..write(slot, u64::MAX - 1) });
        }
    }
    let frame = encode(&retry_table);
    assert!((32 << 20..48 << 20).contains(&frame.len()), "{} bytes", frame.len());
    assert!(frame.len() <= retry_table.encoded_bytes_max());
    assert!(decode::<RetryTable>(&frame).unwrap() == retry_table);
    assert!(retry_table.has_room(port(0), 255) && !retry_table.has_room(port(30_000), 0));
    retry_table.forget(&[port(0).task], &[]);
    assert!(retry_table.has_room(port(30_000), 0));
}

#[test]
fn a_page_is_found_in_its_extent_and_nowhere_past_the_end() {
    let extent = |first, pages, group| Extent { first, pages, group: GroupId(group), pipeline: PipelineId(0) };
    let extents = [extent(0, 4, 1), extent(4, 2, 2)];
    let groups = [0, 3, 4, 5, 6, u64::MAX].map(|page| Extent::find(&extents, page).map(|extent| extent.group.0));
    assert_eq!(groups, [Some(1), Some(1), Some(2), Some(2), None, None]);
}

#[test]
fn a_diff_turns_one_view_into_the_other() {
    let view = |version, tasks: &[(u64, u16)]| {
        let row =
            |part| TaskRow { processor: PartId(part), task_group: None, state: TaskState::Running, mounts: Vec::new() };
        let tasks = tasks.iter().map(|(id, part)| (TaskId(*id), row(*part))).collect();
        View { version: Version(version), last_id: version, tasks, ..View::default() }
    };
    let (mut old, new) = (view(3, &[(1, 1), (2, 1), (3, 1)]), view(9, &[(2, 1), (3, 2), (4, 1)]));
    let update = old.diff(&new);
    assert_eq!(update.changes.len(), 3);
    old.apply(&update);
    assert_eq!(old, new);
}

#[test]
fn a_request_must_fit_its_page_and_its_slots() {
    let parses = |op, slot: u16, arg: u32, body: usize| {
        let head = Request {
            op,
            slot: slot.into(),
            serial: 1.into(),
            generation: 0.into(),
            mapping: 1.into(),
            page: 0.into(),
            arg: arg.into(),
            expiry: u64::MAX.into(),
        };
        Request::parse(&[head.as_bytes(), &vec![0; body]].concat()).is_ok()
    };
    assert!(parses(Op::Write, 255, 4095, 1) && parses(Op::Write, 0, 0, 4096) && parses(Op::Discard, 0, 1, 0));
    assert!(!parses(Op::Write, 256, 0, 1));
    assert!(!parses(Op::Write, 0, 1, 4096));
    assert!(!parses(Op::Write, 0, u32::MAX, 1));
    assert!(!parses(Op::Read, 0, 0, 1));
    assert!(!parses(Op::Discard, 0, 0, 0));
}

#[test]
fn the_first_call_of_another_version_is_recognised_and_can_read_its_refusal() {
    use crate::local::{Call, FromProcessor, FromTask};
    let (name, class, group, memory_on, maps) = Default::default();
    let kind = command::TaskKind::Library;
    let task = command::NewTask { name, tenant: "a".into(), class, group, kind, memory_on, maps, ..Default::default() };
    let open = |version| {
        encode(&FromTask::Call(Call::Open { version, credential: Vec::new(), task: task.clone(), service: None }))
    };
    assert_eq!(FromTask::check_version(&open(PROTOCOL_VERSION)), Ok(()));
    assert_eq!(FromTask::check_version(&open(900)), Err(OtherVersion(900)));
    assert_eq!(FromTask::check_version(&[0, 0, 1, 1, 0xff]), Err(OtherVersion(1)));
    assert_eq!(FromTask::check_version(&encode(&FromTask::Call(Call::Map("a".into())))), Ok(()));
    let refusal = FromProcessor::Answer(Err(command::Refusal::Invalid("no".into())));
    assert_eq!(encode(&refusal), [0, 0, 1, 5, 2, b'n', b'o']);
}

#[test]
fn parsers_refuse_or_accept_random_frames_without_a_panic() {
    let (mut state, mut accepted, mut refused) = (0x2545_f491_4f6c_dd1d_u64, 0, 0);
    let mut byte = || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        // Favour small bytes. They are valid tags and lengths, so such frames get furthest into a parser.
        state.to_le_bytes()[1] >> (state % 8)
    };
    for _ in 0..100_000 {
        let frame: Vec<_> = (0..byte() % 80).map(|_| byte()).collect();
        let outcomes = [
            Request::parse(&frame).is_ok(),
            Reply::parse(&frame).is_ok(),
            Inbound::parse(&frame).is_ok(),
            Outbound::parse(&frame).is_ok(),
            decode::<switch::ToSwitch>(&frame).is_ok(),
            decode::<controller::ToController>(&frame).is_ok(),
        ];
        accepted += outcomes.iter().filter(|ok| **ok).count();
        refused += outcomes.iter().filter(|ok| !**ok).count();
    }
    assert!(accepted > 1000 && refused > 1000, "{accepted} accepted, {refused} refused");
}
