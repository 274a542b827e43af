//! The one way in which a page is compressed: as an LZ4 block.
//!
//! In a frame, a packed page is a *packed body*: two bytes of length, the block, and zeros up to a multiple of [`GRAIN_BYTES`].

use crate::{Malformed, PAGE_SIZE, Page};
use lz4_flex::block;

/// A page that would keep more bytes than this is not worth unpacking at each read.
pub const PACKED_BYTES_MAX: usize = PAGE_SIZE / 8 * 7;

/// The wire shows a packed page's length only in these units.
pub const GRAIN_BYTES: usize = 512;

/// The room that [`pack`] needs.
pub type Buffer = [u8; block::get_maximum_output_size(PAGE_SIZE)];

/// Compresses a page into `buffer`, if that is worthwhile. It skips through random bytes quickly.
pub fn pack<'a>(image: &Page, buffer: &'a mut Buffer) -> Option<&'a [u8]> {
    let length = block::compress_into(image, buffer).expect("the buffer holds any page");
    (length <= PACKED_BYTES_MAX).then(|| &buffer[..length])
}

/// Undoes [`pack`]. It is safe on any input, and fails unless that stands for exactly one page.
pub fn unpack(packed: &[u8], image: &mut Page) -> Result<(), Malformed> {
    block::decompress_into(packed, image).is_ok_and(|length| length == PAGE_SIZE).then_some(()).ok_or(Malformed)
}

/// Whether a packed body can have this length. It is always shorter than a page.
#[inline]
pub fn is_body(length: usize) -> bool {
    length.is_multiple_of(GRAIN_BYTES) && (1..PAGE_SIZE).contains(&length)
}

/// Makes a packed body in `buffer` of what [`pack`] has returned, unless that would be as long as a page.
pub fn wrap<'a>(packed: &[u8], buffer: &'a mut Page) -> Option<&'a [u8]> {
    let prefix = u16::try_from(packed.len()).ok()?.to_le_bytes();
    let length = Some((prefix.len() + packed.len()).next_multiple_of(GRAIN_BYTES)).filter(|it| is_body(*it))?;
    let (head, rest) = buffer[..length].split_at_mut(prefix.len());
    head.copy_from_slice(&prefix);
    rest[..packed.len()].copy_from_slice(packed);
    rest[packed.len()..].fill(0);
    Some(&buffer[..length])
}

/// Undoes [`wrap`]. What it returns has at least one byte, and may still fail to unpack.
pub fn unwrap(body: &[u8]) -> Result<&[u8], Malformed> {
    let (length, rest) = body.split_first_chunk().filter(|_| is_body(body.len())).ok_or(Malformed)?;
    rest.get(..u16::from_le_bytes(*length).into()).filter(|packed| !packed.is_empty()).ok_or(Malformed)
}

/// Makes a page's packed body in `buffer`, if that is worthwhile.
#[inline(never)]
pub fn pack_body<'a>(image: &Page, buffer: &'a mut Page) -> Option<&'a [u8]> {
    wrap(pack(image, &mut [0; _])?, buffer)
}

/// Undoes [`pack_body`]. It is safe on any input.
pub fn unpack_body(body: &[u8], image: &mut Page) -> Result<(), Malformed> {
    unpack(unwrap(body)?, image)
}

/// Whether a blade keeps this page in its index alone.
pub fn is_free(image: &Page) -> bool {
    *image == [0; PAGE_SIZE]
}

/// The bytes that a page takes once it has been packed, or left whole. A page of zeros takes none.
pub fn size(image: &Page) -> usize {
    if is_free(image) {
        return 0;
    }
    pack(image, &mut [0; _]).map_or(PAGE_SIZE, <[u8]>::len)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// A page that begins with so many bytes of noise.
    fn page(noise: usize) -> Page {
        let mut state = 1_u64;
        std::array::from_fn(|at| {
            state = state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
            if at < noise { state.to_be_bytes()[0] } else { 0 }
        })
    }

    #[test]
    fn a_body_has_one_of_seven_lengths_and_nothing_of_the_last_in_its_buffer() {
        let mut lengths = BTreeSet::new();
        for image in (0..=PAGE_SIZE).map(page) {
            let (mut one, mut other, mut found) = ([1; _], [2; _], [3; _]);
            let Some(body) = pack_body(&image, &mut one) else { continue };
            assert_eq!(Some(body), pack_body(&image, &mut other));
            assert!(unpack_body(body, &mut found).is_ok() && found == image);
            lengths.insert(body.len());
        }
        assert_eq!(Vec::from_iter(lengths), [512, 1024, 1536, 2048, 2560, 3072, 3584]);
    }

    #[test]
    fn a_spoilt_body_is_refused_or_gives_every_replica_the_same_page() {
        let genuine = pack_body(&page(100), &mut [0; _]).unwrap().to_vec();
        let mut refused = 0;
        for (at, byte) in (0..130).flat_map(|at| (0..=u8::MAX).step_by(5).map(move |byte| (at, byte))) {
            let mut body = genuine.clone();
            body[at] = byte;
            let [one, other] = [[1; _], [2; _]].map(|mut image| unpack_body(&body, &mut image).map(|()| image));
            assert!(one == other);
            refused += usize::from(one.is_err());
        }
        assert!(refused > 100);
    }
}
