//! The `bpf` system call: makes maps, loads and attaches programs, and finds those that another process has loaded.

pub mod assembler;
mod lent_words;

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use self::assembler::Code;
pub use self::lent_words::LentWords;
use crate::raw::{check, new_fd};

/// A `bpf_attr` or one of the kernel's descriptions, as halves of words. Each field is named by its offset in bytes.
struct Fields([u32; 64]);

impl Fields {
    fn new() -> Self {
        Self([0; _])
    }

    fn half(mut self, offset: usize, value: impl TryInto<u32>) -> Self {
        self.0[offset / 4] = value.try_into().unwrap_or(u32::MAX);
        self
    }

    fn descriptor(self, offset: usize, descriptor: impl AsFd) -> Self {
        self.half(offset, descriptor.as_fd().as_raw_fd())
    }

    fn pointer<T: ?Sized>(self, offset: usize, pointer: *const T) -> Self {
        let address = pointer.expose_provenance();
        self.half(offset, address & 0xFFFF_FFFF).half(offset + 4, address >> 32)
    }

    fn name(self, offset: usize, name: &str) -> Self {
        let mut padded = [0; NAME_BYTES];
        padded[..name.len()].copy_from_slice(name.as_bytes());
        (0..)
            .zip(padded.as_chunks().0)
            .fold(self, |it, (index, part)| it.half(offset + 4 * index, u32::from_ne_bytes(*part)))
    }

    fn get(&self, offset: usize) -> u32 {
        self.0[offset / 4]
    }

    /// # Safety
    /// Every pointer must be valid for what `command` does with it.
    unsafe fn submit(&mut self, command: i32) -> i64 {
        // SAFETY: the caller vouches for the pointers, and the kernel accepts zeros past the fields that it knows.
        unsafe { libc::syscall(libc::SYS_bpf, command, self.0.as_mut_ptr(), size_of::<Self>()) }
    }

    /// # Safety
    /// As for [`Fields::submit`], and `command` must return a descriptor.
    unsafe fn open(mut self, command: i32) -> io::Result<OwnedFd> {
        // SAFETY: the caller vouches for both.
        unsafe { new_fd(self.submit(command)) }
    }
}

const NAME_BYTES: usize = 16;

const CREATE_MAP: i32 = 0;
const LOAD_PROGRAM: i32 = 5;
const RUN_PROGRAM: i32 = 10;
const DESCRIBE: i32 = 15;
const ATTACH_TO_TRACEPOINT: i32 = 17;
const LOAD_TYPES: i32 = 18;

/// The flag of a map that allocates each entry as it is added.
const ON_DEMAND: u32 = 1;

fn load_types(types: &[u32], names: &[u8]) -> io::Result<OwnedFd> {
    let [types_bytes, names_bytes] = [4 * types.len(), names.len()].map(|bytes| bytes.try_into().unwrap_or(0));
    let header = [0x0001_EB9F, 24, 0, types_bytes, types_bytes, names_bytes];
    let mut bytes: Vec<u8> = header.iter().chain(types).flat_map(|word| word.to_ne_bytes()).collect();
    bytes.extend(names);
    // SAFETY: the pointer is to as many bytes as the request says.
    unsafe { Fields::new().pointer(0, bytes.as_ptr()).half(16, bytes.len()).open(LOAD_TYPES) }
}

/// Makes an array with one value of this size, which processes can map.
pub fn mappable_value(bytes: usize) -> io::Result<OwnedFd> {
    const ARRAY: u32 = 2;
    const MAPPABLE: u32 = 1 << 10;
    // SAFETY: there are no pointers.
    unsafe { Fields::new().half(0, ARRAY).half(4, 4).half(8, bytes).half(12, 1).half(16, MAPPABLE).open(CREATE_MAP) }
}

fn table_request(name: &str, record_bytes: u32, records_max: u32) -> Fields {
    const HASH: u32 = 1;
    Fields::new()
        .half(0, HASH)
        .half(4, 8)
        .half(8, record_bytes)
        .half(12, records_max)
        .half(16, ON_DEMAND)
        .name(28, name)
}

/// Makes a hash table from words to records, which allocates each record as it is added.
pub fn hash_table(name: &str, record_bytes: u32, records_max: u32) -> io::Result<OwnedFd> {
    // SAFETY: there are no pointers.
    unsafe { table_request(name, record_bytes, records_max).open(CREATE_MAP) }
}

/// Removes a record from a [`hash_table`] whose records are single words, and returns it.
pub fn take_word(table: BorrowedFd<'_>, key: u64) -> Option<u64> {
    const LOOK_UP_AND_DELETE: i32 = 21;
    // This is room for the largest record that the kernel allows on a program's stack, in case the table is another.
    let mut record = [0_u64; 64];
    let mut request = Fields::new().descriptor(0, table).pointer(8, &raw const key).pointer(16, &raw mut record);
    // SAFETY: the key and the record are at least as large as those of any table that this module makes.
    (unsafe { request.submit(LOOK_UP_AND_DELETE) } == 0).then_some(record[0])
}

/// The type information that the kernel needs for programs that queue task work.
#[derive(Debug)]
pub struct Types {
    information: OwnedFd,
    record_bytes: u32,
}

impl Types {
    const WORD: u32 = 1;
    const RECORD: u32 = 3;
    const FUNCTION: u32 = 5;

    /// Describes records of this size, which begin with a `bpf_task_work`.
    pub fn load(record_bytes: u32) -> io::Result<Self> {
        const NAMES: &[u8; 20] = b"\0bpf_task_work\0it\0\0\0";
        let (work, it) = (1, 15);
        let [integer, structure, function, prototype] = [1, 4, 12, 13].map(|kind: u32| kind << 24);
        let types = [
            &[it, integer, 8, 64][..],
            &[work, structure | 1, 8, it, Self::WORD, 0],
            &[it, structure | 1, record_bytes, it, 2, 0],
            &[0, prototype, Self::WORD],
            &[it, function, 4],
        ]
        .concat();
        Ok(Self { information: load_types(&types, NAMES)?, record_bytes })
    }

    /// Makes a [`hash_table`] of such records.
    pub fn hash_table(&self, name: &str, records_max: u32) -> io::Result<OwnedFd> {
        let request = table_request(name, self.record_bytes, records_max).descriptor(48, &self.information);
        // SAFETY: there are no pointers.
        unsafe { request.half(52, Self::WORD).half(56, Self::RECORD).open(CREATE_MAP) }
    }
}

/// What runs a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// A perf event.
    PerfEvent,
    /// A tracepoint.
    Tracepoint,
    /// A system call's tracepoint, at which the program may sleep.
    SleepableTracepoint,
    /// A call of [`run`].
    Request,
}

/// Loads a program, whose name has at most 15 bytes. One with a callback needs `types`. If the verifier refuses it, the
/// error has the last lines of its explanation.
pub fn load(name: &str, trigger: Trigger, licence: &CStr, code: &Code, types: Option<&Types>) -> io::Result<OwnedFd> {
    const SLEEPABLE: u32 = 1 << 4;
    let (kind, flags) = match trigger {
        Trigger::PerfEvent => (7, 0),
        Trigger::Tracepoint => (17, 0),
        Trigger::SleepableTracepoint => (17, SLEEPABLE),
        Trigger::Request => (31, SLEEPABLE),
    };
    let starts = code.callback.into_iter().flat_map(|callback| [0, callback]);
    let functions: Vec<_> = starts.map(|start| [start.try_into().unwrap_or(0), Types::FUNCTION]).collect();
    let attempt = |log: &mut [u8]| {
        let program =
            Fields::new().half(0, kind).half(4, code.instructions.len()).pointer(8, code.instructions.as_ptr());
        let mut request = program.pointer(16, licence.as_ptr()).half(44, flags).name(48, name);
        if let Some(types) = types.filter(|_| !functions.is_empty()) {
            request = request.descriptor(72, &types.information).half(76, 8);
            request = request.pointer(80, functions.as_ptr()).half(88, functions.len());
        }
        if !log.is_empty() {
            request = request.half(24, 1).half(28, log.len()).pointer(32, log.as_mut_ptr());
        }
        // SAFETY: each pointer is to as much as the request says, or to a terminated string.
        unsafe { request.open(LOAD_PROGRAM) }
    };
    attempt(&mut []).map_err(|error| {
        let mut log = [0; 1024];
        drop(attempt(&mut log));
        let log = CStr::from_bytes_until_nul(&log).unwrap_or_default().to_string_lossy();
        // The very last line only counts the instructions.
        let reason: Vec<_> = log.lines().rev().skip(1).take(2).collect();
        io::Error::new(error.kind(), format!("{error}; {}", reason.join(", at ")).trim_end_matches("; "))
    })
}

/// Makes a program run at a tracepoint, until every descriptor of the link that this returns has been closed.
pub fn attach(program: BorrowedFd<'_>, tracepoint: &CStr) -> io::Result<OwnedFd> {
    // SAFETY: the pointer is to a terminated string.
    unsafe { Fields::new().pointer(0, tracepoint.as_ptr()).descriptor(8, program).open(ATTACH_TO_TRACEPOINT) }
}

/// Runs a [`Trigger::Request`] program, which may read and change `words`, and returns its result. It allocates nothing.
pub fn run(program: BorrowedFd<'_>, words: &mut [u64]) -> io::Result<u32> {
    let mut request = Fields::new().descriptor(0, program).half(40, size_of_val(words)).pointer(48, words.as_mut_ptr());
    // SAFETY: the pointer is to as many bytes as the request says, and any bits are a valid word.
    check(unsafe { request.submit(RUN_PROGRAM) })?;
    Ok(request.get(4))
}

/// The kinds of object that the kernel lists, each with the commands that find the next id and that open one.
#[derive(Clone, Copy)]
struct Listing(i32, i32);
const PROGRAMS: Listing = Listing(11, 13);
const MAPS: Listing = Listing(12, 14);
const LINKS: Listing = Listing(31, 30);

impl Listing {
    fn open(self, id: u32) -> io::Result<OwnedFd> {
        // SAFETY: there are no pointers.
        unsafe { Fields::new().half(0, id).open(self.1) }
    }

    /// Opens each object that is newer than the one with this id, oldest first. It skips those that go away meanwhile.
    fn after(self, id: u32) -> impl Iterator<Item = (u32, OwnedFd)> {
        let next = move |after: &u32| {
            let mut request = Fields::new().half(0, *after);
            // SAFETY: there are no pointers.
            (unsafe { request.submit(self.0) } == 0).then(|| request.get(4))
        };
        std::iter::successors(next(&id), next).filter_map(move |id| Some((id, self.open(id).ok()?)))
    }
}

/// # Safety
/// Every pointer in `description` must be valid for the kernel to fill.
unsafe fn describe(object: BorrowedFd<'_>, mut description: Fields) -> io::Result<Fields> {
    let request = Fields::new().descriptor(0, object).half(4, size_of::<Fields>());
    // SAFETY: the description has the size that the request says, and the caller vouches for the rest.
    check(unsafe { request.pointer(8, description.0.as_mut_ptr()).submit(DESCRIBE) })?;
    Ok(description)
}

/// What the kernel says of a program.
#[derive(Debug)]
pub struct Description {
    /// Its id.
    pub id: u32,
    /// Its name.
    pub name: String,
    /// The ids of its first three maps, or zeros.
    pub maps: [u32; 3],
    /// Whether the kernel has ever skipped it, because it was already running on that core.
    pub was_skipped: bool,
}

/// Describes a program.
pub fn describe_program(program: BorrowedFd<'_>) -> io::Result<Description> {
    let mut maps = [0_u32; 3];
    // SAFETY: there is room for the ids that are asked for.
    let found = unsafe { describe(program, Fields::new().half(52, maps.len()).pointer(56, &raw mut maps)) }?;
    let name: Vec<u8> = (64..64 + NAME_BYTES).step_by(4).flat_map(|offset| found.get(offset).to_ne_bytes()).collect();
    let name = CStr::from_bytes_until_nul(&name).unwrap_or_default().to_string_lossy().into();
    Ok(Description { id: found.get(4), name, maps, was_skipped: found.get(208) | found.get(212) != 0 })
}

/// The machine's programs whose ids are above `id`. Only a process with `CAP_SYS_ADMIN` finds any.
pub fn programs_after(id: u32) -> impl Iterator<Item = (Description, OwnedFd)> {
    PROGRAMS.after(id).filter_map(|(_, program)| Some((describe_program(program.as_fd()).ok()?, program)))
}

/// Like [`programs_after`], for all links, oldest first. Each comes with the id of its program.
pub fn links() -> impl Iterator<Item = (u32, OwnedFd)> {
    // SAFETY: there are no pointers.
    LINKS.after(0).filter_map(|(_, link)| Some((unsafe { describe(link.as_fd(), Fields::new()) }.ok()?.get(8), link)))
}

/// Opens the program with this id, which needs `CAP_SYS_ADMIN`.
pub fn open_program(id: u32) -> io::Result<OwnedFd> {
    PROGRAMS.open(id)
}

/// Opens the map with this id, which needs `CAP_SYS_ADMIN`.
pub fn open_map(id: u32) -> io::Result<OwnedFd> {
    MAPS.open(id)
}
