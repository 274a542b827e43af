//! Connects a `Session` to a scripted client and to a fake rack, which answers page requests in a seeded random order.

use fatewire_nbd::{Catalog, Export, Pages, Session, Tag};
use fatewire_port::{Error, Op as Asked};
use fatewire_wire::command::Attachment;
use fatewire_wire::page::{Op, PROBE_PAGES_MAX};
use fatewire_wire::view::Extent;
use fatewire_wire::{GroupId, MapId, PipelineId, RegionId, Time};
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

pub const PAGE: u64 = 4096;
/// The export's extents, in pages. Two are short, so that ordinary commands cross their ends.
const EXTENTS: [u32; 3] = [5, 11, 100_000];
pub const BYTES: u64 = 100_016 * PAGE;

pub use fatewire_nbd_client::{BLOCK_STATUS as STATUS, DISC, FLUSH, READ, TRIM, WRITE, WRITE_ZEROES as ZEROES};

pub fn at(offset: u64) -> usize {
    usize::try_from(offset).unwrap()
}

fn extents() -> Vec<Extent> {
    let mut next = 0;
    let extent = |pages: u32| {
        let first = next;
        next = first + u64::from(pages);
        Extent { first, pages, group: GroupId(first), pipeline: PipelineId(0) }
    };
    EXTENTS.map(extent).to_vec()
}

#[derive(Default)]
pub struct Rack {
    pub slots: usize,
    pub pages: BTreeMap<u64, Vec<u8>>,
    /// Pages changed since their extent's last flush.
    pub unflushed: BTreeSet<u64>,
    /// A page on which every request fails.
    pub broken: Option<u64>,
    /// For each page, the arrival time of the last command that used it.
    pub arrivals: BTreeMap<u64, Time>,
    pub pending: Vec<(Tag, Op, u64, u32, Vec<u8>)>,
}

impl Pages for Rack {
    fn submit(&mut self, arrived: Time, tag: Tag, _: MapId, asked: Asked<'_>) -> Result<(), Error> {
        let (op, page, arg, body) = match asked {
            Asked::Read { page } => (Op::Read, page, 0, &[][..]),
            Asked::Write { page, offset, data } => (Op::Write, page, u32::try_from(offset).unwrap(), data),
            Asked::Discard { page, pages } => (Op::Discard, page, pages, &[][..]),
            Asked::Flush { page } => (Op::Flush, page, 0, &[][..]),
            Asked::Probe { page, pages } => (Op::Probe, page, pages, &[][..]),
        };
        let extent = *Extent::find(&extents(), page).expect("the page is in the export");
        match op {
            Op::Write => assert!(!body.is_empty() && arg as usize + body.len() <= 4096),
            Op::Discard | Op::Probe => assert!(arg > 0 && page + u64::from(arg) <= extent.end()),
            Op::Read | Op::Flush => {}
        }
        assert!(op != Op::Probe || arg <= PROBE_PAGES_MAX);
        if self.pending.len() == self.slots {
            return Err(Error::Full);
        }
        self.arrivals.insert(page, arrived);
        self.pending.push((tag, op, page, arg, body.to_vec()));
        Ok(())
    }
}

impl Rack {
    fn apply(&mut self, op: Op, page: u64, arg: u32, body: &[u8]) -> Vec<u8> {
        let range = page..page + u64::from(arg);
        match op {
            Op::Read => return self.pages.get(&page).cloned().unwrap_or_default(),
            Op::Probe => {
                let mut bitmap = vec![0; (arg as usize).div_ceil(8)];
                for (held, _) in self.pages.range(range) {
                    bitmap[at(held - page) / 8] |= 1 << ((held - page) % 8);
                }
                return bitmap;
            }
            Op::Write => {
                let held = self.pages.entry(page).or_insert_with(|| vec![0; 4096]);
                held[arg as usize..][..body.len()].copy_from_slice(body);
                self.unflushed.insert(page);
            }
            Op::Discard => self.unflushed.extend(self.pages.extract_if(range, |_, _| true).map(|(page, _)| page)),
            Op::Flush => {
                let extent = *Extent::find(&extents(), page).unwrap();
                self.unflushed.retain(|page| !(extent.first..extent.end()).contains(page));
            }
        }
        Vec::new()
    }
}

/// A reply as a client sees it: the payload without a data chunk's offset, or the error and its message.
pub type Outcome = Result<Vec<u8>, (u32, String)>;

pub struct Rig {
    pub session: Session,
    pub catalog: Catalog,
    pub rack: Rack,
    pub random: StdRng,
    pub now: Time,
    /// What the client has received and not yet parsed.
    pub heard: Vec<u8>,
    pub structured: bool,
    /// The offset and length of each read that awaits its reply, by cookie.
    reads: BTreeMap<u64, (u64, u32)>,
    cookie: u64,
}

pub fn counted(text: &[u8]) -> Vec<u8> {
    [&u32::try_from(text.len()).unwrap().to_be_bytes(), text].concat()
}

impl Rig {
    /// A session that has greeted its client, for the exports `disk` and `other`.
    pub fn new(seed: u64) -> Self {
        let attachment = Attachment {
            mapping: MapId(1),
            region: RegionId(2),
            bytes: BYTES,
            durable: true,
            last_mounted_at: None,
            is_read_only: false,
            compress: false,
            extents: extents(),
        };
        let exports = ["disk", "other"].map(|name| Export::new(name.into(), name, &attachment, None)).into();
        let mut random = StdRng::seed_from_u64(seed);
        let rack = Rack { slots: *[1, 3, 256].choose(&mut random).unwrap(), ..Rack::default() };
        let (session, heard, reads) = Default::default();
        let catalog = Catalog { exports, secret: false };
        let mut rig = Self { session, catalog, rack, random, now: Time(0), heard, structured: false, reads, cookie: 0 };
        rig.settle();
        assert_eq!(rig.take(18), b"NBDMAGICIHAVEOPT\0\x03");
        rig
    }

    /// A session in its transmission phase.
    pub fn ready(seed: u64, structured: bool) -> Self {
        let mut rig = Self { structured, ..Self::new(seed) };
        rig.send(&[0, 0, 0, 3]);
        if structured {
            rig.option(8, &[]);
            rig.option(10, &[counted(b"disk"), vec![0, 0, 0, 1], counted(b"base:allocation")].concat());
        }
        assert_eq!(rig.option(7, &[counted(b"disk"), vec![0, 0]].concat()).last().unwrap().0, 1);
        rig
    }

    /// Advances the session, answers one page request, and consumes some output. Returns whether there was anything to
    /// do.
    fn step(&mut self) -> bool {
        self.session.advance(&self.catalog, &mut self.rack);
        let waiting = self.rack.pending.len();
        if waiting > 0 {
            let (tag, op, page, arg, body) = self.rack.pending.swap_remove(self.random.random_range(0..waiting));
            let answer = (self.rack.broken != Some(page)).then(|| self.rack.apply(op, page, arg, &body));
            self.session.answer(tag, answer.as_deref().ok_or(&Error::Corrupt("the page is broken".into())));
        }
        let output = self.session.output();
        let taken = output.len().min(self.random.random_range(1..20_000));
        self.heard.extend(&output[..taken]);
        self.session.sent(taken);
        waiting + taken > 0
    }

    pub fn settle(&mut self) {
        while self.step() {}
    }

    /// Sends `bytes` in pieces of random size, and lets the rack answer at random moments in between. Returns early if
    /// the session ends.
    pub fn send(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let most = *[7, 5000, 1 << 20].choose(&mut self.random).unwrap();
            let room = self.session.room();
            let length = bytes.len().min(room.len()).min(self.random.random_range(1..most));
            room[..length].copy_from_slice(bytes.split_off(..length).unwrap());
            if length > 0 {
                self.session.received(self.now, length);
            }
            if (length == 0 || self.random.random()) && !self.step() && self.session.room().is_empty() {
                return assert!(self.session.is_over(), "the session is stuck");
            }
        }
    }

    pub fn take(&mut self, bytes: usize) -> Vec<u8> {
        self.heard.drain(..bytes).collect()
    }

    pub fn number(&mut self, bytes: usize) -> u64 {
        self.take(bytes).iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
    }

    pub fn send_option(&mut self, option: u32, data: &[u8]) {
        self.send(&[b"IHAVEOPT", &option.to_be_bytes()[..], &counted(data)].concat());
        self.settle();
    }

    /// Sends an option, and returns the type and data of each reply.
    pub fn option(&mut self, option: u32, data: &[u8]) -> Vec<(u64, Vec<u8>)> {
        self.send_option(option, data);
        let mut replies = Vec::new();
        while !self.heard.is_empty() {
            assert_eq!((self.number(8), self.number(4)), (0x3e889045565a9, option.into()));
            let (kind, length) = (self.number(4), self.number(4));
            replies.push((kind, self.take(at(length))));
        }
        replies
    }

    /// Encodes a command's header with a new cookie, and returns both.
    pub fn head(&mut self, command: u16, flags: u16, offset: u64, length: u32) -> (Vec<u8>, u64) {
        self.cookie += 1;
        if command == READ {
            self.reads.insert(self.cookie, (offset, length));
        }
        (fatewire_nbd_client::header(command, flags, self.cookie, offset, length).into(), self.cookie)
    }

    pub fn submit(&mut self, command: u16, flags: u16, offset: u64, length: u32, payload: &[u8]) -> u64 {
        let (head, cookie) = self.head(command, flags, offset, length);
        self.send(&[&head, payload].concat());
        cookie
    }

    /// Runs the session until it is idle, and returns its replies by cookie.
    pub fn replies(&mut self) -> BTreeMap<u64, Outcome> {
        self.settle();
        let mut replies = BTreeMap::new();
        while !self.heard.is_empty() {
            let (magic, middle, cookie) = (self.number(4), self.number(4), self.number(8));
            let read = self.reads.remove(&cookie);
            let outcome = if magic == 0x67446698 {
                assert!(!self.structured || read.is_none(), "a read must get a structured reply");
                let length = read.filter(|_| middle == 0).map_or(0, |(_, length)| length as usize);
                if middle == 0 { Ok(self.take(length)) } else { Err((u32::try_from(middle).unwrap(), String::new())) }
            } else {
                assert!(self.structured && magic == 0x668e33ef && middle >> 16 == 1, "one chunk, marked as the last");
                let length = at(self.number(4));
                self.chunk(middle & 0xffff, length, read)
            };
            assert!(replies.insert(cookie, outcome).is_none(), "one reply to each command");
        }
        replies
    }

    fn chunk(&mut self, kind: u64, length: usize, read: Option<(u64, u32)>) -> Outcome {
        match kind {
            1 => assert_eq!(Some((self.number(8), u32::try_from(length - 8).unwrap())), read),
            5 => assert_eq!(self.number(4), 1),
            0x8001 => {
                let errno = u32::try_from(self.number(4)).unwrap();
                assert_eq!(at(self.number(2)), length - 6);
                return Err((errno, String::from_utf8(self.take(length - 6)).unwrap()));
            }
            _ => panic!("a chunk of type {kind}"),
        }
        Ok(self.take(length - if kind == 1 { 8 } else { 4 }))
    }

    /// Sends one command and returns its reply.
    pub fn call(&mut self, command: u16, flags: u16, offset: u64, length: u32, payload: &[u8]) -> Outcome {
        let cookie = self.submit(command, flags, offset, length, payload);
        self.replies().remove(&cookie).expect("a reply")
    }
}
