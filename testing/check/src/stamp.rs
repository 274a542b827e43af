//! Page contents that identify the write and the page they belong to, so that a torn or misplaced page is detected.

/// The value recorded for a read that returned neither a complete stamp nor a hole. No write stores it.
pub const GARBAGE: u64 = u64::MAX;

/// The bit of a value whose stamp ends in zeros, so that it packs to five eighths, about as programs' pages do.
pub const PACKABLE: u64 = 1 << 40;

const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

/// Returns a generator of the stamp's words after the first one. The first word is `value` itself.
fn words(place: u64, value: u64) -> impl FnMut() -> u64 {
    let first = (value ^ place.wrapping_mul(STRIDE).rotate_left(32)).wrapping_mul(STRIDE);
    // Adding a step each time, and not multiplying an index, lets the compiler use vector instructions.
    let mut word = first;
    move || {
        word = word.wrapping_add(STRIDE);
        word
    }
}

/// Makes three of four consecutive values [`PACKABLE`].
pub fn mostly_packable(value: u64) -> u64 {
    if value.is_multiple_of(4) { value } else { value | PACKABLE }
}

/// How many of `all` words after the first are not zeros.
fn noisy_words(all: usize, value: u64) -> usize {
    match value {
        0 => 0,
        _ if value & PACKABLE != 0 => all * 9 / 16,
        _ => all,
    }
}

/// Fills `image` with the stamp of `value`, for the page that `place` names.
pub fn fill(image: &mut [u8], place: u64, value: u64) {
    let (chunks, _) = image.as_chunks_mut::<8>();
    let Some((head, rest)) = chunks.split_first_mut() else { return };
    *head = value.to_le_bytes();
    let mut next = words(place, value);
    let (noise, zeros) = rest.split_at_mut(noisy_words(rest.len(), value));
    for chunk in noise {
        *chunk = next().to_le_bytes();
    }
    zeros.fill([0; 8]);
}

/// The value stamped on `image`: zero for a hole, and [`GARBAGE`] unless every byte is right for `place`.
pub fn read(image: &[u8], place: u64) -> u64 {
    let (chunks, _) = image.as_chunks::<8>();
    let Some((head, rest)) = chunks.split_first() else { return 0 };
    let value = u64::from_le_bytes(*head);
    let ((noise, zeros), mut next) = (rest.split_at(noisy_words(rest.len(), value)), words(place, value));
    let wrong_bits = noise.iter().fold(0, |bits, word| bits | (u64::from_le_bytes(*word) ^ next()));
    let wrong_bits = zeros.iter().fold(wrong_bits, |bits, word| bits | u64::from_le_bytes(*word));
    if wrong_bits == 0 { value } else { GARBAGE }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_stamp_in_its_own_place_reads_back() {
        let (mut old, mut new) = ([0; 4096], [0; 4096]);
        assert_eq!(read(&old, 7), 0);
        fill(&mut old, 7, 1);
        fill(&mut new, 7, 2);
        assert_eq!((read(&old, 7), read(&new, 7)), (1, 2));
        assert_eq!(read(&old, 8), GARBAGE, "foreign");
        new[4088..].copy_from_slice(&old[4088..]);
        assert_eq!(read(&new, 7), GARBAGE, "torn");
        old[..512].fill(0);
        assert_eq!(read(&old, 7), GARBAGE, "partly zeroed");
        fill(&mut new, 7, 2 | PACKABLE);
        assert_eq!(read(&new, 7), 2 | PACKABLE);
        new[4095] = 1;
        assert_eq!(read(&new, 7), GARBAGE, "torn in its zeros");
    }
}
