//! Randomised tests: valid commands are compared with a model, and corrupted input is fed to the parsers.

use crate::rig::*;
use rand::prelude::*;

/// Concurrent commands each stay within a separate stripe of the export, because NBD does not order commands that
/// overlap.
const STRIPE: u64 = 30_000;
const STRIPES: u64 = 4;

#[test]
fn random_commands_agree_with_a_plain_array() {
    for seed in 0..200 {
        let mut rig = Rig::ready(seed, seed % 2 == 0);
        let mut model = vec![0_u8; at(STRIPE * STRIPES)];
        for _ in 0..20 {
            let mut expected = std::collections::BTreeMap::new();
            for stripe in 0..STRIPES {
                let offset = rig.random.random_range(stripe * STRIPE..(stripe + 1) * STRIPE);
                let offset = if rig.random.random() { (offset / PAGE * PAGE).max(stripe * STRIPE) } else { offset };
                let most = ((stripe + 1) * STRIPE - offset).min(*[10, PAGE, STRIPE].choose(&mut rig.random).unwrap());
                let length = if rig.random.random() { most } else { rig.random.random_range(1..=most) };
                let bytes = &mut model[at(offset)..at(offset + length)];
                let commands = [(READ, 0), (READ, 0), (WRITE, 0), (WRITE, 1), (TRIM, 0), (ZEROES, 1), (ZEROES, 2)];
                let (command, flags) = *commands.choose(&mut rig.random).unwrap();
                match command {
                    WRITE => rig.random.fill(bytes),
                    TRIM | ZEROES => bytes.fill(0),
                    _ => {}
                }
                let only = |wanted| if command == wanted { bytes.to_vec() } else { Vec::new() };
                let cookie = rig.submit(command, flags, offset, u32::try_from(length).unwrap(), &only(WRITE));
                expected.insert(cookie, Ok(only(READ)));
            }
            assert!(rig.replies() == expected, "seed {seed}");
        }
        assert!(rig.call(READ, 0, 0, u32::try_from(model.len()).unwrap(), &[]) == Ok(model), "seed {seed}");
    }
}

#[test]
fn damaged_conversations_end_without_a_panic_or_a_hang() {
    let option = |option: u8, data: &[u8]| [b"IHAVEOPT", &[0, 0, 0, option][..], &counted(data)].concat();
    let context = [counted(b"disk"), vec![0, 0, 0, 1], counted(b"base:allocation")].concat();
    let go = [counted(b"disk"), vec![0, 1, 0, 1]].concat();
    let mut wrote = 0;
    for seed in 0..3000 {
        let mut rig = Rig::new(seed);
        let options = [option(3, &[]), option(8, &[]), option(9, &context), option(10, &context), option(7, &go)];
        let mut bytes = [vec![0, 0, 0, 3], options.concat()].concat();
        for command in [WRITE, READ, STATUS, FLUSH, ZEROES, TRIM, WRITE] {
            bytes.extend(rig.head(command, 0, 5 * PAGE - 7, 20).0);
            bytes.extend(vec![9; if command == WRITE { 20 } else { 0 }]);
        }
        for _ in 0..rig.random.random_range(1..4) {
            let place = rig.random.random_range(0..bytes.len());
            match rig.random.random_range(0..8) {
                0 => bytes.truncate(place + 1),
                1 => bytes.insert(place, rig.random.random()),
                2 => bytes[place] = 0xff,
                _ => bytes[place] ^= 1 << rig.random.random_range(0..8),
            }
        }
        rig.send(&bytes);
        rig.session.received(rig.now, 0);
        rig.settle();
        assert!(rig.session.is_over(), "seed {seed}");
        wrote += usize::from(!rig.rack.pages.is_empty());
    }
    assert!(wrote > 500, "only {wrote} conversations got as far as a write");
}
