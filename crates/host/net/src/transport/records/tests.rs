use super::*;
use crate::queue::next_marked_frame;
use fatewire_wire::machine::SEALED_PAGE_BYTES;
use rand::prelude::*;
use std::collections::BTreeSet;

const HEAD: &[u8] = b"\x01a frame's head";

fn end(secret: u8, side: Side) -> Records {
    Records::new(&Key([secret; 32]), side)
}

fn wire(sender: &mut Records, bodies: &[&[u8]]) -> Vec<u8> {
    let mut output = Queue::default();
    bodies.iter().for_each(|body| sender.queue(HEAD, body, &mut output));
    sender.finish_record(&mut output);
    output.unsent().to_vec()
}

/// The bodies in `wire`, when it arrives in pieces of `piece` bytes. Sealed ones are opened if `opens`.
fn bodies(receiver: &mut Records, wire: &[u8], piece: usize, opens: bool) -> Result<Vec<Vec<u8>>, LinkError> {
    let (mut plain, mut bodies) = (Vec::new(), Vec::new());
    wire.to_vec().chunks_mut(piece).try_for_each(|bytes| receiver.decode(bytes, &mut plain))?;
    let mut rest = &plain[..];
    while let Some((frame, is_sealed)) = next_marked_frame(&mut rest, usize::MAX)? {
        let body = frame.strip_prefix(HEAD).unwrap();
        let opened = bodies.push_mut(body.to_vec());
        if is_sealed && opens {
            seal::open(body, opened)?;
        }
    }
    Ok(bodies)
}

#[test]
fn frames_of_any_size_arrive_whole_however_the_stream_is_cut_and_across_a_change_of_keys() {
    let (mut near, mut far, mut random) = (end(1, Side::Dialler), end(1, Side::Listener), StdRng::seed_from_u64(1));
    (near.sending.uses, far.receiving.uses) = (USES_PER_KEY - 50, USES_PER_KEY - 50);
    for _ in 0..100 {
        let body = |_| {
            let length = *[0, 1, BLOCK_BYTES, PAGE_SIZE, PAGE_SIZE, PAGE_SIZE - 1, 40_000].choose(&mut random).unwrap();
            (&mut random).random_iter().take(length).collect()
        };
        let sent: Vec<Vec<u8>> = (0..30).map(body).collect();
        let wire = wire(&mut near, &sent.iter().map(Vec::as_slice).collect::<Vec<_>>());
        assert!(
            bodies(&mut far, &wire, 1 + (random.random_range(0..100_000) >> random.random_range(0..17)), true).unwrap()
                == sent
        );
    }
}

#[test]
fn a_page_crosses_two_links_with_one_sealing_and_shows_nothing_on_either() {
    let page = [7; PAGE_SIZE];
    let first = wire(&mut end(1, Side::Listener), &[&page]);
    let sealed = bodies(&mut end(1, Side::Dialler), &first, 999, false).unwrap().remove(0);
    let second = wire(&mut end(2, Side::Listener), &[&sealed]);
    assert_eq!(first[..HEADER_BYTES + PAGE_SIZE], second[..HEADER_BYTES + PAGE_SIZE]);
    assert_eq!(bodies(&mut end(2, Side::Dialler), &second, 999, true).unwrap(), [page]);
    for secret in [&page[..8], &HEAD[..8], &sealed[SEALED_PAGE_BYTES - KEY_BYTES..][..8]] {
        assert!([&first, &second].iter().all(|wire| wire.windows(8).all(|bytes| bytes != secret)));
    }
}

#[test]
fn a_body_of_whole_blocks_crosses_two_links_with_one_sealing_and_no_padding() {
    for length in (BLOCK_BYTES..=PAGE_SIZE).step_by(BLOCK_BYTES) {
        let first = wire(&mut end(1, Side::Listener), &[&vec![7; length]]);
        let sealed = bodies(&mut end(1, Side::Dialler), &first, 999, false).unwrap().remove(0);
        let second = wire(&mut end(2, Side::Listener), &[&sealed]);
        assert!(first[..HEADER_BYTES + length] == second[..HEADER_BYTES + length] && second.len() < length + 100);
        assert_eq!(bodies(&mut end(2, Side::Dialler), &second, 999, true).unwrap(), [vec![7; length]]);
    }
}

#[test]
fn a_genuine_seal_with_an_impossible_length_is_refused() {
    for blocks in [0, 9] {
        let (mut sealed, key) = (vec![0; PAGE_SIZE], [5; KEY_BYTES]);
        let (nonce, text) = (Nonce::assume_unique_for_key([0; _]), &mut sealed[..BLOCK_BYTES]);
        let tag = seal::cipher(&key).seal_in_place_separate_tag(nonce, Aad::empty(), text).unwrap();
        sealed.extend([&[blocks], tag.as_ref(), &key].concat());
        assert!(matches!(seal::open(&sealed, &mut Vec::new()), Err(LinkError::Malformed)));
    }
}

/// A record with a genuine tag and any contents, as a tenant with its own port code can send.
fn record(pages: u8, blocks: u8, mut secret: Vec<u8>) -> Vec<u8> {
    let header = header(pages, blocks, two_bytes(secret.len())).to_vec();
    let tag = end(1, Side::Dialler).sending.seal(&header, &mut secret);
    [&header, &vec![0; usize::from(blocks) * BLOCK_BYTES], &secret, tag.as_ref()].concat()
}

#[test]
fn a_genuine_record_passes_only_if_its_pages_have_exactly_its_blocks() {
    let mut random = StdRng::seed_from_u64(1);
    let mut is_accepted = || {
        let (lengths, blocks) = ([(); 3].map(|()| random.random_range(0..10)), random.random_range(0..18));
        let offsets = [(); 2].map(|()| random.random_range(0..5));
        let mut record = record(2, blocks, [&lengths, offsets.map(two_bytes).as_flattened()].concat());
        let claimed: Option<u8> = offsets.iter().map(|at| lengths.get(*at).filter(|it| (1..=8).contains(*it))).sum();
        let is_accepted = end(1, Side::Listener).decode(&mut record, &mut Vec::new()).is_ok();
        assert_eq!(is_accepted, offsets.is_sorted() && claimed == Some(blocks), "{lengths:?} {offsets:?} {blocks}");
        is_accepted
    };
    assert!((0..20_000).filter(|_| is_accepted()).count() > 0);
}

#[test]
fn no_byte_can_change() {
    let wires = [PAGE_SIZE, BLOCK_BYTES].map(|length| wire(&mut end(1, Side::Dialler), &[&vec![1; length], b"short"]));
    for (genuine, at) in wires.iter().flat_map(|wire| (0..wire.len()).map(move |at| (wire, at))) {
        let mut altered = genuine.clone();
        altered[at] ^= 1 << (at % 8);
        let outcome = bodies(&mut end(1, Side::Listener), &altered, usize::MAX, true);
        assert!(outcome.is_err(), "byte {at}");
    }
}

#[test]
fn nothing_can_be_swapped_replayed_dropped_or_reflected() {
    let mut near = end(1, Side::Dialler);
    let [first, second] = [1, 2].map(|byte| wire(&mut near, &[&[byte; PAGE_SIZE], &[3; PAGE_SIZE]]));
    let passes = |secret, side, wire: &[&[u8]]| bodies(&mut end(secret, side), &wire.concat(), 999, true).is_ok();
    let (mut swapped, mut stale, page) = (first.clone(), second.clone(), HEADER_BYTES..HEADER_BYTES + PAGE_SIZE);
    swapped[HEADER_BYTES..][..2 * PAGE_SIZE].rotate_left(PAGE_SIZE);
    stale[page.clone()].copy_from_slice(&first[page]);
    assert!(passes(1, Side::Listener, &[&first, &second]));
    for wire in [&[&swapped[..]][..], &[&first, &stale], &[&first, &first], &[&second]] {
        assert!(!passes(1, Side::Listener, wire));
    }
    assert!(!passes(1, Side::Dialler, &[&first]) && !passes(2, Side::Listener, &[&first]));
}

#[test]
fn no_page_key_repeats() {
    let ends = [(1, Side::Dialler), (1, Side::Listener), (2, Side::Dialler)].map(|(secret, side)| end(secret, side));
    let keys: BTreeSet<_> = ends.into_iter().flat_map(|mut it| (0..1000).map(move |_| it.page_key())).collect();
    assert_eq!(keys.len(), 3000);
}
