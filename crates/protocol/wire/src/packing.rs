//! The one way in which a page is compressed: as an LZ4 block.

use crate::{Malformed, PAGE_SIZE, Page};
use lz4_flex::block;

/// A page that would keep more bytes than this is not worth unpacking at each read.
pub const PACKED_BYTES_MAX: usize = PAGE_SIZE / 8 * 7;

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
