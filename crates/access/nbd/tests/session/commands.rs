//! Tests of the transmission phase, with one test for each rule about commands.

use crate::rig::*;

fn descriptors(payload: &[u8]) -> Vec<(u32, u32)> {
    let words: Vec<_> = payload.as_chunks().0.iter().map(|word| u32::from_be_bytes(*word)).collect();
    words.chunks(2).map(|pair| (pair[0], pair[1])).collect()
}

#[test]
fn a_bad_command_gets_its_error_and_changes_nothing() {
    for structured in [false, true] {
        let mut rig = Rig::ready(0, structured);
        let too_long = (32 << 20) + 1;
        let overflow = if structured { 75 } else { 22 };
        for (command, flags, offset, length, errno) in [
            (READ, 0, BYTES - 1, 2, 22),
            (READ, 0, u64::MAX, 2, 22),
            (TRIM, 0, BYTES, 1, 22),
            (STATUS, 0, BYTES, 1, 22),
            (WRITE, 0, BYTES - 1, 2, 28),
            (ZEROES, 0, BYTES - 1, 2, 28),
            (READ, 0, 0, 0, 22),
            (WRITE, 2, 0, 9000, 22),
            (READ, 1 << 15, 0, 1, 22),
            (ZEROES, 2 | 16, 0, 1, 95),
            (99, 0, 0, 1, 22),
            (READ, 0, 0, too_long, overflow),
            (WRITE, 0, 0, too_long, overflow),
        ] {
            let payload = vec![7; if command == WRITE { length as usize } else { 0 }];
            assert_eq!(rig.call(command, flags, offset, length, &payload).unwrap_err().0, errno, "command {command}");
        }
        assert!(rig.rack.pages.is_empty());
        assert_eq!(rig.call(READ, 1, BYTES - 1, 1, &[]), Ok(vec![0]), "any command may carry FUA");
    }
}

#[test]
fn fua_and_flush_reach_every_extent_that_they_must() {
    let mut rig = Rig::ready(0, true);
    rig.call(WRITE, 0, BYTES - 1, 1, &[1]).unwrap();
    rig.call(WRITE, 1, 5 * PAGE - 1, 2, &[1, 1]).unwrap();
    assert_eq!(rig.rack.unflushed, [BYTES / PAGE - 1].into());
    rig.call(TRIM, 1, 0, 8 * 4096, &[]).unwrap();
    assert_eq!(rig.rack.unflushed, [BYTES / PAGE - 1].into());
    rig.call(WRITE, 0, 0, 1, &[1]).unwrap();
    rig.call(FLUSH, 0, 0, 0, &[]).unwrap();
    assert!(rig.rack.unflushed.is_empty());
}

#[test]
fn zeroes_make_holes_unless_told_not_to() {
    let mut rig = Rig::ready(0, true);
    rig.call(ZEROES, 2, 20 * PAGE, 6 * 4096, &[]).unwrap();
    rig.call(ZEROES, 16, 21 * PAGE + 1, 3 * 4096, &[]).unwrap();
    let status = rig.call(STATUS, 0, 19 * PAGE + 96, 8 * 4096, &[]).unwrap();
    assert_eq!(descriptors(&status), [(4000, 3), (8192, 0), (8192, 3), (8192, 0), (4096 + 96, 3)]);
    assert_eq!(descriptors(&rig.call(STATUS, 8, 20 * PAGE, 1 << 20, &[]).unwrap()), [(8192, 0)]);
    assert_eq!(descriptors(&rig.call(STATUS, 0, 26 * PAGE, 300 << 20, &[]).unwrap()), [(128 << 20, 3)]);
}

#[test]
fn one_failed_page_fails_its_command_and_no_other() {
    for seed in 0..20 {
        let mut rig = Rig::ready(seed, true);
        rig.rack.broken = Some(2);
        let broken = Err((5, "the page is broken".to_owned()));
        assert_eq!(rig.call(WRITE, 1, 0, 1 << 20, &vec![1; 1 << 20]), broken);
        assert_eq!(rig.call(READ, 0, 0, 1 << 20, &[]), broken);
        assert_eq!(rig.call(READ, 0, 2 << 20, 1, &[]), Ok(vec![0]));
    }
}

#[test]
fn commands_before_a_disconnect_are_carried_out() {
    for seed in 0..20 {
        let mut rig = Rig::ready(seed, false);
        let write = rig.submit(WRITE, 1, 0, 40_000, &[1; 40_000]);
        if seed % 2 == 0 {
            rig.submit(DISC, 0, 0, 0, &[]);
        } else {
            // The client vanishes in the middle of a page, none of which may be written.
            rig.submit(WRITE, 0, 50 * PAGE, 8192, &[2; 6000]);
            rig.session.received(rig.now, 0);
        }
        assert_eq!(rig.replies(), [(write, Ok(vec![]))].into());
        assert!(rig.session.is_over() && rig.rack.pages.contains_key(&9) && !rig.rack.pages.contains_key(&51));
    }
}

fn queue(rig: &mut Rig, length: u32) -> u64 {
    let (head, cookie) = rig.head(READ, 0, 0, length);
    rig.session.room()[..28].copy_from_slice(&head);
    rig.session.received(rig.now, 28);
    rig.session.advance(&rig.catalog, &mut rig.rack);
    cookie
}

#[test]
fn a_failure_fails_what_is_pending_and_sends_no_late_acknowledgement() {
    let mut rig = Rig::ready(0, true);
    let pending = queue(&mut rig, 1);
    rig.session.fail("its blade died");
    assert_eq!(rig.replies(), [(pending, Err((5, "its blade died".to_owned())))].into());
    assert!(rig.session.is_over());

    let mut rig = Rig::ready(0, true);
    queue(&mut rig, 1);
    let (tag, ..) = rig.rack.pending.pop().unwrap();
    rig.session.answer(tag, Ok(&[]));
    rig.session.fail("its blade died");
    assert!(rig.replies().is_empty() && rig.session.is_over());
}

#[test]
fn output_counts_as_an_acknowledgement_until_all_of_it_has_gone_and_an_error_never_does() {
    let mut rig = Rig::ready(0, true);
    for (answer, acknowledges) in [(Ok(&[][..]), true), (Err(&fatewire_port::Error::TimedOut("held".into())), false)] {
        queue(&mut rig, 1);
        let (tag, ..) = rig.rack.pending.pop().unwrap();
        rig.session.answer(tag, answer);
        rig.session.sent(rig.session.output().len() - 1);
        assert_eq!(rig.session.acknowledges(), acknowledges);
        rig.session.sent(1);
        assert!(!rig.session.acknowledges());
    }
}

#[test]
fn a_client_that_does_not_read_holds_a_bounded_backlog() {
    let mut rig = Rig::ready(0, true);
    rig.rack.slots = usize::MAX;
    for _ in 0..100 {
        queue(&mut rig, 1 << 20);
        for (tag, ..) in rig.rack.pending.drain(..) {
            rig.session.answer(tag, Ok(&[]));
        }
    }
    assert!(rig.session.output().len() < 10 << 20);
    while rig.heard.len() < 100 * ((1 << 20) + 28) {
        assert!(!rig.session.output().is_empty(), "the commands that waited are carried out");
        rig.settle();
        rig.session.advance(&rig.catalog, &mut rig.rack);
    }
}

#[test]
fn commands_that_are_read_ahead_in_a_stall_keep_their_times_and_their_payloads() {
    const MIB: u64 = 1 << 20;
    let mut rig = Rig::ready(1, true);
    let usual_room = rig.session.room().len();
    rig.rack.slots = 0;
    for nth in 0..20_u8 {
        rig.now.0 = u64::from(nth) * 1_000_000_000;
        let (head, _) = rig.head(WRITE, 0, u64::from(nth) * MIB, 1 << 20);
        let bytes = [head, vec![nth; at(MIB)]].concat();
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            rig.session.read_ahead();
            let length = std::io::Read::read(&mut rest, rig.session.room()).unwrap();
            assert!(length > 0, "command {nth} is left in the socket");
            rig.session.received(rig.now, length);
            rig.settle();
        }
    }
    rig.rack.slots = 256;
    assert_eq!(rig.replies().into_values().filter(Result::is_ok).count(), 20);
    for (page, image) in &rig.rack.pages {
        let nth = page * PAGE / MIB;
        assert!(image.iter().all(|byte| u64::from(*byte) == nth));
        assert_eq!(rig.rack.arrivals[page].0, nth * 1_000_000_000);
    }
    assert_eq!((rig.rack.pages.len(), rig.session.room().len()), (20 * 256, usual_room));
}

#[test]
fn a_stopping_server_finishes_what_it_began_and_refuses_the_rest_unless_the_client_has_gone() {
    for gone in [false, true] {
        let mut rig = Rig::ready(0, false);
        let begun = queue(&mut rig, 1);
        rig.session.close();
        if gone {
            rig.session.drop_output();
        }
        let (head, late) = rig.head(WRITE, 0, 0, 3);
        rig.session.room()[..31].copy_from_slice(&[head, vec![1; 3]].concat());
        rig.session.received(rig.now, 31);
        let replies = rig.replies();
        assert_eq!(rig.rack.pages.contains_key(&0), gone);
        if !gone {
            assert_eq!(replies, [(begun, Ok(vec![0])), (late, Err((108, String::new())))].into());
            assert!(rig.session.is_over());
        }
    }
}
