use super::*;
use crate::queue::next_marked_frame;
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
            let length = *[0, 1, PAGE_SIZE, PAGE_SIZE, PAGE_SIZE - 1, 40_000].choose(&mut random).unwrap();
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
fn one_end_has_both_pack_and_a_packed_page_crosses_another_link_as_it_is() {
    let (mut switch, mut blade, mut random) = (end(1, Side::Dialler), end(1, Side::Listener), StdRng::seed_from_u64(1));
    assert!(wire(&mut end(1, Side::Listener), &[&[0; PAGE_SIZE]]).len() > PAGE_SIZE);
    switch.pack_pages();
    bodies(&mut blade, &wire(&mut switch, &[b"a claim"]), 999, true).unwrap();
    let mut lengths = BTreeSet::new();
    for random_bytes in 0..=PAGE_SIZE {
        let mut page = [0; PAGE_SIZE];
        random.fill(&mut page[..random_bytes]);
        let first = wire(&mut blade, &[&page, &page]);
        let sealed = bodies(&mut switch, &first, 999, false).unwrap();
        let second = wire(&mut end(2, Side::Listener), &[&sealed[0], &sealed[1]]);
        assert!(
            first.len() == second.len() && bodies(&mut end(2, Side::Dialler), &second, 999, true).unwrap() == [page; 2]
        );
        lengths.insert(first.len());
    }
    assert_eq!(lengths.len(), PAGE_SIZE / BLOCK_BYTES);
}

#[test]
fn a_genuine_seal_around_what_is_no_packed_page_is_refused() {
    for (filling, blocks) in [(0, 1), (1, 1), (0xff, 1), (0, 0), (0, 9)] {
        let (mut sealed, key) = (vec![filling; PAGE_SIZE], [5; KEY_BYTES]);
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
fn a_packed_page_that_was_spoilt_before_its_sealing_is_refused_or_is_one_page() {
    let (mut random, key) = (StdRng::seed_from_u64(1), [5; KEY_BYTES]);
    let mut is_accepted = || {
        let (mut page, mut buffer) = ([0; PAGE_SIZE], [0; _]);
        (0..40).for_each(|_| page[random.random_range(0..PAGE_SIZE)] = random.random());
        let packed = fatewire_wire::packing::pack(&page, &mut buffer).unwrap();
        let mut sealed = [&two_bytes(packed.len()), packed].concat();
        *sealed.choose_mut(&mut random).unwrap() = random.random();
        sealed.resize(PAGE_SIZE, 0);
        let (nonce, text) = (Nonce::assume_unique_for_key([0; _]), &mut sealed[..BLOCK_BYTES]);
        let tag = seal::cipher(&key).seal_in_place_separate_tag(nonce, Aad::empty(), text).unwrap();
        sealed.extend([&[1], tag.as_ref(), &key].concat());
        // Each replica must get the same page, whatever its buffer held.
        let [one, other] = [1, 2].map(|stale| {
            let mut plain = vec![stale; 2 * PAGE_SIZE];
            seal::open(&sealed, &mut plain).ok().map(|()| plain)
        });
        assert!(one == other && one.is_none_or(|page| page.len() == PAGE_SIZE));
        other.is_some()
    };
    assert!((1..5000).contains(&(0..5000).filter(|_| is_accepted()).count()));
}

#[test]
fn no_byte_can_change() {
    let mut senders = [end(1, Side::Dialler), end(1, Side::Dialler)];
    senders[1].pack_pages();
    let wires = senders.map(|mut sender| wire(&mut sender, &[&[1; PAGE_SIZE], b"short"]));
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
