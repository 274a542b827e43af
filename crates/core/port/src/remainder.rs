//! A discard, a probe or a flush that the switch has cut at an extent's end.
//!
//! A mapping's layout can be out of date, because a reset lays a lost region out afresh, and a volume can grow. The port then
//! carries the request out in parts, one after another.

use fatewire_wire::page::{Op, Request};

/// The progress of a request that is carried out in parts.
pub struct Remainder {
    first: u64,
    end: u64,
    /// A probe's answers so far, as one bitmap from `first`.
    pub bitmap: Vec<u8>,
}

impl Remainder {
    /// `pages` are all those of a discard or a probe, or those in a flush's present extent.
    pub fn of(request: &Request, pages: u32) -> Self {
        let first = request.page.get();
        Self { first, end: first + u64::from(pages), bitmap: Vec::new() }
    }

    /// Takes the `answer` to the part in `request`, and changes that to cover the rest. Returns whether any is left.
    pub fn advance(&mut self, request: &mut Request, answer: &[u8]) -> bool {
        if request.op == Op::Flush {
            let was_cut = request.arg.get() == 0;
            (request.page, request.arg) = (self.end.into(), 1.into());
            return was_cut;
        }
        let narrow = |pages: u64| u32::try_from(pages).expect("one request covered these pages");
        let (done, pages) = (narrow(request.page.get() - self.first) as usize, request.pages() as usize);
        for bit in 0..pages.min(answer.len() * 8) {
            self.bitmap.resize((done + bit) / 8 + 1, 0);
            self.bitmap[(done + bit) / 8] |= (answer[bit / 8] >> (bit % 8) & 1) << ((done + bit) % 8);
        }
        request.page += u64::from(request.pages());
        request.arg = narrow(self.end - request.page.get()).into();
        request.arg.get() > 0
    }
}
