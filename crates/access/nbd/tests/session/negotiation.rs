//! Tests of the handshake and of option negotiation.

use crate::rig::*;

const UNSUP: u64 = 1 << 31 | 1;
const POLICY: u64 = 1 << 31 | 2;
const INVALID: u64 = 1 << 31 | 3;
const UNKNOWN: u64 = 1 << 31 | 6;

fn haggling() -> Rig {
    let mut rig = Rig::new(0);
    rig.send(&[0, 0, 0, 3]);
    rig
}

fn kinds(replies: Vec<(u64, Vec<u8>)>) -> Vec<u64> {
    replies.into_iter().map(|(kind, _)| kind).collect()
}

fn go(name: &[u8]) -> Vec<u8> {
    [counted(name), vec![0, 0]].concat()
}

fn queries(name: &[u8], queries: &[&[u8]]) -> Vec<u8> {
    let count = vec![0, 0, 0, u8::try_from(queries.len()).unwrap()];
    [counted(name), count, queries.iter().flat_map(|query| counted(query)).collect()].concat()
}

#[test]
fn go_describes_the_default_export() {
    let replies = haggling().option(7, &[counted(b""), vec![0, 2, 0, 1, 0x77, 0x77]].concat());
    let export = [&[0, 0], &BYTES.to_be_bytes()[..], &0b1001_0110_1101_u16.to_be_bytes()].concat();
    let sizes = vec![0, 3, 0, 0, 0, 1, 0, 0, 16, 0, 2, 0, 0, 0];
    assert_eq!(replies, [(3, export), (3, sizes), (3, b"\0\x01disk".to_vec()), (1, vec![])]);
}

#[test]
fn the_oldest_option_is_padded_unless_the_client_declined() {
    for (flags, length) in [(0, 134), (1, 134), (3, 10)] {
        let mut rig = Rig::new(0);
        rig.send(&[0, 0, 0, flags]);
        rig.send_option(1, b"other");
        assert_eq!(rig.take(length)[..8], BYTES.to_be_bytes());
        assert_eq!(rig.call(READ, 0, 1, 2, &[]), Ok(vec![0, 0]));
    }
}

#[test]
fn a_refused_option_leaves_the_client_free_to_try_another() {
    let mut rig = haggling();
    for (option, data, refusal) in [
        (5, vec![], UNSUP),
        (11, vec![], UNSUP),
        (999, vec![1, 2, 3], UNSUP),
        (3, vec![0], INVALID),
        (8, vec![0], INVALID),
        (7, go(b"absent"), UNKNOWN),
        (7, vec![0xff; 6], INVALID),
        (6, [counted(b"disk"), vec![0, 1]].concat(), INVALID),
        (9, [counted(b"disk"), vec![0xff; 4]].concat(), INVALID),
        (10, queries(b"disk", &[b"base:allocation"]), INVALID),
    ] {
        assert_eq!(kinds(rig.option(option, &data)), [refusal], "option {option}");
    }
    assert_eq!(rig.option(3, &[]), [(2, counted(b"disk")), (2, counted(b"other")), (1, vec![])]);
}

#[test]
fn secret_exports_are_neither_listed_nor_the_default() {
    let mut rig = haggling();
    rig.catalog.secret = true;
    assert_eq!(kinds(rig.option(3, &[])), [POLICY]);
    assert_eq!(kinds(rig.option(7, &go(b""))), [UNKNOWN]);
    assert_eq!(kinds(rig.option(7, &go(b"disk"))), [3, 3, 1]);
}

#[test]
fn a_namespace_lists_its_context_and_does_not_select_it() {
    let mut rig = haggling();
    rig.option(8, &[]);
    for (option, asked, found) in [
        (9, &[][..], true),
        (9, &[&b"base:"[..]], true),
        (9, &[b"qemu:allocation-depth"], false),
        (10, &[], false),
        (10, &[b"base:"], false),
        (10, &[b"qemu:allocation-depth", b"base:allocation"], true),
    ] {
        assert_eq!(kinds(rig.option(option, &queries(b"disk", asked))), if found { &[4, 1][..] } else { &[1] });
    }
}

#[test]
fn a_context_holds_only_for_its_export_and_until_the_next_selection() {
    for (later, export) in [(None, &b"other"[..]), (Some(vec![0xff]), b"disk")] {
        let mut rig = haggling();
        rig.structured = true;
        rig.option(8, &[]);
        rig.option(10, &queries(b"disk", &[b"base:allocation"]));
        later.map(|data| rig.option(10, &data));
        rig.option(7, &go(export));
        assert_eq!(rig.call(STATUS, 0, 0, 512, &[]).unwrap_err().0, 22);
    }
}

#[test]
fn what_cannot_be_answered_ends_the_session() {
    for bytes in [
        &b"\0\0\0\x04"[..],
        b"\0\0\0\x03GET / HTTP/1.1\r\n",
        b"\0\0\0\x03IHAVEOPT\0\0\0\x07\x7f\0\0\0",
        b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x01x",
    ] {
        let mut rig = Rig::new(0);
        rig.send(bytes);
        rig.settle();
        assert!(rig.session.is_over() && rig.heard.is_empty(), "{bytes:?}");
    }
    let mut rig = haggling();
    assert_eq!(kinds(rig.option(2, &[])), [1]);
    assert!(rig.session.is_over());
}
