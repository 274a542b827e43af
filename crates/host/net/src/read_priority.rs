//! Reads go ahead of other ports' writes.
//!
//! A thread that has faulted waits for one page, while its pager evicts hundreds through another port. A lane that took
//! in such a batch whole would keep the read waiting, in itself and then in the blades. So a turn first serves the ports
//! that send no pages. While there are any, it then takes only a few pages from each of the others, and the rest of
//! their writes stay in their own rings or sockets.

use crate::stream::Scratch;
use fatewire_wire::page::PORT_FRAME_BYTES_MAX;
use fatewire_wire::{LinkId, PAGE_SIZE, Time};
use std::time::Duration;

/// For how long after a port's lone requests the lane expects more.
const EXPECTED: Duration = Duration::from_millis(1);

/// The writes that one turn takes from a port meanwhile. A turn that makes system calls needs more to be worth them.
const WRITES_POLLED: usize = 4;
const WRITES_WAKING: usize = 12;

/// What a port has lately sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    /// Less than a page at once, which is how reads look.
    Light,
    Bulk,
}

#[derive(Default)]
pub struct ReadPriority {
    /// The last link that had light traffic, and until when more is expected.
    light: Option<(LinkId, Time)>,
    /// Passing on the last writes took system calls.
    pub wakes_peers: bool,
}

impl ReadPriority {
    /// Classifies the `bytes` that a port's link has brought.
    #[inline]
    pub fn observe(&mut self, now: Time, link: LinkId, bytes: usize) -> Traffic {
        if bytes >= PAGE_SIZE {
            return Traffic::Bulk;
        }
        self.light = Some((link, now + EXPECTED));
        Traffic::Light
    }

    /// The most to read from a link with bulk traffic in this turn.
    #[inline]
    pub fn quantum(&self, now: Time, link: LinkId) -> usize {
        match self.light {
            Some((other, until)) if other != link && now < until => {
                let writes = if self.wakes_peers { WRITES_WAKING } else { WRITES_POLLED };
                writes * (size_of::<u32>() + PORT_FRAME_BYTES_MAX)
            }
            _ => Scratch::READ_BYTES,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_traffic_is_read_in_small_pieces_only_while_another_link_has_light_traffic() {
        let (mut read_priority, now, [reader, writer]) = (ReadPriority::default(), Time(1), [LinkId(1), LinkId(2)]);
        assert!(read_priority.observe(now, writer, PAGE_SIZE) == Traffic::Bulk);
        assert_eq!(read_priority.quantum(now, writer), Scratch::READ_BYTES);
        assert!(read_priority.observe(now, reader, 100) == Traffic::Light);
        assert_eq!(read_priority.quantum(now, writer) / PAGE_SIZE, WRITES_POLLED);
        assert_eq!(read_priority.quantum(now, reader), Scratch::READ_BYTES);
        assert_eq!(read_priority.quantum(now + EXPECTED, writer), Scratch::READ_BYTES);
    }
}
