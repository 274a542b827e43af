//! A *bundle* holds the packed pages of one *span* of neighbouring pages, end to end, in any frames.
//!
//! It starts with a directory, and is known by its first frame. Its pages never change, and are never added to: the span gets a
//! new bundle instead. So there are no size classes and no free lists, and a bundle wastes half a frame.
//!
//! A page that is written packed first gets a *lone* bundle of one frame, and joins its span's once it is cold.

use super::table::Node;
use super::{FRAME_BYTES, Frame, file};
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, ptr};

/// The number of pages in a span.
pub const SPAN: u32 = 64;

/// The most bytes that a packed page may have. A bundle then never has more frames than pages.
pub const PACKED_BYTES_MAX: usize = FRAME_BYTES - DIRECTORY_BYTES;

/// The directory starts with a word for each page, which has its offset above its length.
const LENGTH_BITS: u32 = 12;
/// Then come the numbers of the frames, a lone bundle's mark, how many frames it has, and the pages and the bytes that are still wanted.
const FRAMES: usize = SPAN as usize;
const LONE: usize = 124;
const FRAME_COUNT: usize = 125;
const LIVE_PAGES: usize = 126;
const LIVE_BYTES: usize = 127;
const DIRECTORY_WORDS: usize = 128;
const DIRECTORY_BYTES: usize = DIRECTORY_WORDS * size_of::<u32>();

const _: () = assert!(FRAMES + frames_for(SPAN as usize * PACKED_BYTES_MAX) <= LONE);

const fn frames_for(bytes: usize) -> usize {
    (DIRECTORY_BYTES + bytes).div_ceil(FRAME_BYTES)
}

fn word(value: usize) -> u32 {
    value.try_into().expect("a bundle is small")
}

/// The one or two frames that hold a page, each with its range of bytes. Whatever `directory` holds, those lie within a frame, and
/// add up to less than one.
#[inline]
pub(super) fn locate(directory: &Node, page: u32) -> impl Iterator<Item = (u32, Range<usize>)> {
    let place = directory[(page % SPAN) as usize].load(Relaxed) as usize;
    let (offset, length) = (place >> LENGTH_BITS, place % (1 << LENGTH_BITS));
    let (start, end) = (offset % FRAME_BYTES, offset % FRAME_BYTES + length);
    let frames = directory[FRAMES + offset / FRAME_BYTES..].iter().map(|number| number.load(Relaxed));
    frames.zip([start..end.min(FRAME_BYTES), 0..end.saturating_sub(FRAME_BYTES)]).filter(|(_, bytes)| !bytes.is_empty())
}

/// A bundle that a table's entries refer to. The table owns it, and makes these only from its own entries.
#[derive(Clone, Copy)]
pub(super) struct Bundle(pub NonZeroU32);

impl Bundle {
    fn directory(&self) -> &Node {
        // SAFETY: the frame is mapped, and nothing writes it except through these atomics.
        unsafe { &*ptr::with_exposed_provenance(file::address(self.0.get() as usize)) }
    }

    fn count(self, at: usize) -> usize {
        self.directory()[at].load(Relaxed) as usize
    }

    /// The bytes of a page, in order.
    #[inline]
    pub fn pieces(&self, page: u32) -> impl Iterator<Item = &[u8]> {
        locate(self.directory(), page).map(|(frame, bytes)| {
            let start = ptr::with_exposed_provenance(file::address(frame as usize) + bytes.start);
            // SAFETY: the bytes lie in a frame of this bundle, beyond the directory, where nothing changes.
            unsafe { std::slice::from_raw_parts(start, bytes.len()) }
        })
    }

    /// If the bundle is lone, whether a pass of ageing has seen it.
    #[inline]
    pub fn is_aged(self) -> Option<bool> {
        self.count(LONE).checked_sub(1).map(|passes| passes > 0)
    }

    pub fn is_lone(self) -> bool {
        self.is_aged().is_some()
    }

    /// Makes a bundle of one page lone.
    pub fn set_aged(self, is_aged: bool) {
        self.directory()[LONE].store(1 + u32::from(is_aged), Relaxed);
    }

    /// Notes that a page's entry no longer refers to the bundle. Returns whether that was the last.
    pub fn forget(self, page: u32) -> bool {
        self.directory()[LIVE_BYTES].fetch_sub(word(self.pieces(page).map(<[u8]>::len).sum()), Relaxed);
        self.directory()[LIVE_PAGES].fetch_sub(1, Relaxed) == 1
    }

    /// Whether the remaining pages would take less memory if they were not packed at all.
    pub fn is_a_loss(self) -> bool {
        self.count(LIVE_PAGES) < self.count(FRAME_COUNT)
    }

    /// Whether a new bundle would save an eighth of the frames.
    pub fn is_wasteful(self) -> bool {
        frames_for(self.count(LIVE_BYTES)) * 8 <= self.count(FRAME_COUNT) * 7
    }

    /// Takes the frames of a bundle to which no entry refers.
    pub fn dissolve(self) -> Vec<Frame> {
        let numbers = &self.directory()[FRAMES..][..self.count(FRAME_COUNT)];
        numbers.iter().filter_map(|number| NonZeroU32::new(number.load(Relaxed)).map(Frame)).collect()
    }
}

/// A bundle that is being written.
pub(super) struct Builder {
    directory: [u32; DIRECTORY_WORDS],
    frames: Vec<Frame>,
    end: usize,
}

impl Builder {
    pub fn new() -> Self {
        Self { directory: [0; _], frames: Vec::new(), end: DIRECTORY_BYTES }
    }

    pub fn add<'a>(&mut self, page: u32, pieces: impl IntoIterator<Item = &'a [u8]>) -> io::Result<()> {
        let start = self.end;
        for mut piece in pieces {
            while !piece.is_empty() {
                if self.frames.len() * FRAME_BYTES <= self.end {
                    self.frames.push(Frame::take()?);
                }
                let room = &mut self.frames[self.end / FRAME_BYTES][self.end % FRAME_BYTES..];
                self.end += io::Read::read(&mut piece, room)?;
            }
        }
        assert!(self.end - start <= PACKED_BYTES_MAX);
        self.directory[(page % SPAN) as usize] = word(start << LENGTH_BITS | (self.end - start));
        self.directory[LIVE_PAGES] += 1;
        Ok(())
    }

    /// Returns the bundle, unless it has no page.
    pub fn finish(mut self) -> Option<Bundle> {
        self.directory[FRAME_COUNT] = word(self.frames.len());
        self.directory[LIVE_BYTES] = word(self.end - DIRECTORY_BYTES);
        for (number, frame) in self.directory[FRAMES..].iter_mut().zip(self.frames) {
            *number = frame.into_number();
        }
        let bundle = Bundle(NonZeroU32::new(self.directory[FRAMES])?);
        bundle.directory().iter().zip(self.directory).for_each(|(place, value)| place.store(value, Relaxed));
        Some(bundle)
    }
}
