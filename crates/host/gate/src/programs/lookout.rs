//! The [lookout](crate::Lookout)'s programs. They share a hash table of their own:
//!
//! | Key | Record |
//! | --- | --- |
//! | The address of a thread's `task_struct` | A [`thread`], which is removed at its end |
//! | A tracer's global id, and below it the id by which that knows one of its threads | That thread's last [`call`] |
//!
//! Two of them run at every system call. So those load the running thread's fields through its typed pointer, which takes
//! one instruction, and leave before they look in the table wherever they can.

use fatewire_sys::bpf::Trigger;
use fatewire_sys::bpf::assembler::Arithmetic::{Add, And, Multiply, Or, ShiftLeft, Subtract};
use fatewire_sys::bpf::assembler::Comparison::{Below, Equal, SharesBits, Unequal};
use fatewire_sys::bpf::assembler::Register::{R0, R1, R6, R7, R8, R9, Stack};
use fatewire_sys::bpf::assembler::{Assembler, Atomic, Label, Register};
use fatewire_sys::ptrace::NUDGE;

use super::arrivals::{find_file, pick_file};
use super::hooks::{ARGUMENTS, NUMBER, go_if_among, near, own_registers, small};
use super::steps::{DRAFT, SPARE, add, delete, helper, look_up, own_global_id, read};
use super::{Context, Program};
use crate::calls::{ON_DESCRIPTORS, TIMED};

pub const RECORD_BYTES: u16 = 48;

mod thread {
    /// If it is a tracer that has enlisted, the depth of its pid namespace plus one.
    pub const DEPTH: i16 = 0;
    /// The key of its call, or zero.
    pub const CALL_KEY: i16 = 8;
    /// If it is a tracer, not zero while its threads are to stop after each `fcntl`.
    pub const WATCHES_LOCKS: i16 = 16;
}

mod call {
    /// The address of the thread.
    pub const THREAD: i16 = 0;
    /// Not zero from the call's entry until it returns with no wake for a signal.
    pub const IS_UNFINISHED: i16 = 8;
    /// Its descriptors, the first one twice if it has no other or -1 if it has none, and what [`super::identify_file`] gave for each at its entry.
    pub const DESCRIPTORS: [i16; 2] = [16, 24];
    pub const FILES: [i16; 2] = [32, 40];
}

/// The first takes requests.
pub const ALL: [Program; 4] = [
    Program::request(None, answer),
    Program::hook(Trigger::Tracepoint, c"sched_process_exit", thread_ends),
    Program::hook(Trigger::Tracepoint, c"sys_enter", call_begins),
    Program::hook(Trigger::Tracepoint, c"sys_exit", call_ends),
];

/// Sets `R0` to the record whose key is in `key`, which is made of zeros if it is new.
fn find_or_add(code: &mut Assembler, context: &Context<'_>, key: Register, failed: Label) {
    let present = code.label();
    (0..RECORD_BYTES.cast_signed()).step_by(8).for_each(|offset| code.store(Stack, DRAFT + offset, 0));
    add(code, context, key, 0, present);
    code.place(present);
    look_up(code, context, key, 0, failed);
}

/// Replaces the file in `R0` with a number that stands for it. It changes `R8`.
fn identify_file(code: &mut Assembler, context: &Context<'_>) {
    // A new file can have the address of one that has gone.
    code.set(R8, R0);
    read(code, R0, context.kernel.inode, 8);
    read(code, R0, context.kernel.inode_number, 8);
    code.apply(R0, ShiftLeft, 32);
    code.apply(R0, Add, R8);
}

/// Takes three words. If the first is zero, it enlists the caller with the second as its `WATCHES_LOCKS`, and returns one.
///
/// Otherwise that is the id of a thread that the caller traces, and it returns one if that has an unfinished call. The other
/// two words then have the call's descriptors, each with bit 32 set if it no longer refers to the same file.
fn answer(code: &mut Assembler, context: &Context<'_>) {
    let (enlist, none) = (code.label(), code.label());
    code.set(R9, R1);
    code.load_half(R8, R9, 0);
    code.go_if(R8, Equal, 0, enlist);
    own_global_id(code);
    code.apply(R0, ShiftLeft, 32);
    code.apply(R0, Or, R8);
    look_up(code, context, R0, 0, none);
    code.set(R6, R0);
    code.load(R0, R6, call::IS_UNFINISHED);
    code.go_if(R0, Equal, 0, none);
    code.load(R7, R6, call::THREAD);
    for ((descriptor, file), word) in call::DESCRIPTORS.into_iter().zip(call::FILES).zip([8, 16]) {
        code.load(R8, R6, descriptor);
        find_file(code, context);
        identify_file(code, context);
        code.load(R1, R6, file);
        code.load(R8, R6, descriptor);
        code.unless(R0, Equal, R1, |code| {
            code.set_wide(R0, 1 << 32);
            code.apply(R8, Or, R0);
        });
        code.store(R9, word, R8);
    }
    code.give(1);

    code.place(enlist);
    code.call(helper::OWN_ADDRESS);
    code.set(R7, R0);
    find_or_add(code, context, R7, none);
    code.set(R6, R0);
    read(code, R7, context.kernel.ids, 8);
    read(code, R0, context.kernel.level, 4);
    code.apply(R0, Add, 1);
    code.store(R6, thread::DEPTH, R0);
    code.load(R0, R9, 8);
    code.atomic(R6, thread::WATCHES_LOCKS, Atomic::Swap, R0);
    code.give(1);
    code.place(none);
    code.give(0);
}

fn thread_ends(code: &mut Assembler, context: &Context<'_>) {
    let done = code.label();
    code.call(helper::OWN_ADDRESS);
    code.set(R7, R0);
    look_up(code, context, R7, 0, done);
    code.load(R0, R0, thread::CALL_KEY);
    delete(code, context, R0, 0);
    delete(code, context, R7, 0);
    code.place(done);
    code.give(0);
}

/// Goes to `stranger` unless the running thread is traced. Otherwise sets `R7` to its typed pointer, and `R0` to its flags.
fn require_traced(code: &mut Assembler, context: &Context<'_>, stranger: Label) {
    code.call(helper::OWN_THREAD);
    code.set(R7, R0);
    code.load_half(R0, R7, near(context.kernel.trace_flags));
    code.go_if(R0, Equal, 0, stranger);
}

/// Sets `R0` to what the typed pointer in `R7` leads to by these fields, or goes to `missing`.
fn follow(code: &mut Assembler, fields: &[i32], missing: Label) {
    code.set(R0, R7);
    for field in fields {
        code.load(R0, R0, near(*field));
        code.go_if(R0, Equal, 0, missing);
    }
}

/// Goes to `stranger` unless the tracer of the thread in `R7` has enlisted. Otherwise sets `R9` to the key of its call. It
/// changes `R6`, and puts the tracer's `WATCHES_LOCKS` in the first word of the [`DRAFT`].
fn require_enlisted_tracer(code: &mut Assembler, context: &Context<'_>, stranger: Label) {
    follow(code, &[context.kernel.tracer], stranger);
    code.set(R9, R0);
    look_up(code, context, R9, 0, stranger);
    code.load(R1, R0, thread::WATCHES_LOCKS);
    code.store(Stack, DRAFT, R1);
    code.load(R6, R0, thread::DEPTH);
    code.go_if(R6, Equal, 0, stranger);
    code.load_half(R9, R9, near(context.kernel.global_id));
    code.apply(R9, ShiftLeft, 32);
    code.apply(R6, Subtract, 1);
    code.apply(R6, Multiply, context.kernel.number_bytes);
    follow(code, &[context.kernel.ids], stranger);
    code.apply(R6, And, 0xFFFF);
    code.apply(R0, Add, R6);
    read(code, R0, context.kernel.numbers, 4);
    code.apply(R9, Or, R0);
}

/// Goes to `other` unless the running thread's call, whose number is `R8`, is [`ON_DESCRIPTORS`] or [`TIMED`].
fn require_noted_call(code: &mut Assembler, other: Label) {
    let found = code.label();
    go_if_among(code, ON_DESCRIPTORS.iter().flat_map(|(numbers, _)| numbers.iter().copied()).chain(TIMED), found);
    code.go_to(other);
    code.place(found);
}

/// Notes a call's descriptors and their files.
fn call_begins(code: &mut Assembler, context: &Context<'_>) {
    let [new, found, has_second, noted, done] = [(); 5].map(|()| code.label());
    code.load_half(R8, R1, 8);
    require_noted_call(code, done);
    require_traced(code, context, done);
    require_enlisted_tracer(code, context, done);
    look_up(code, context, R9, 0, new);
    code.set(R6, R0);
    code.call(helper::OWN_ADDRESS);
    code.load(R1, R6, call::THREAD);
    code.go_if(R1, Equal, R0, found);

    // An exec may have changed its id.
    code.place(new);
    find_or_add(code, context, R7, done);
    code.load(R1, R0, thread::CALL_KEY);
    code.store(R0, thread::CALL_KEY, R9);
    delete(code, context, R1, 0);
    find_or_add(code, context, R9, done);
    code.set(R6, R0);
    code.call(helper::OWN_ADDRESS);
    code.store(R6, call::THREAD, R0);

    code.place(found);
    own_registers(code);
    code.load_half(R9, R0, ARGUMENTS[0]);
    TIMED.into_iter().for_each(|number| code.unless(R8, Unequal, small(number), |code| code.set(R9, -1)));
    code.store(R6, call::DESCRIPTORS[0], R9);
    for (numbers, places) in ON_DESCRIPTORS.iter().filter(|(_, places)| places.len() > 1) {
        code.load_half(R1, R0, ARGUMENTS[places[1]]);
        numbers.iter().for_each(|number| code.go_if(R8, Equal, small(*number), has_second));
    }
    code.set(R1, R9);
    code.place(has_second);
    code.store(R6, call::DESCRIPTORS[1], R1);
    code.set(R9, R1);
    // The second is looked at first, and stands for both if they are the same.
    for (index, descriptor) in call::DESCRIPTORS.into_iter().enumerate().rev() {
        code.load(R8, R6, descriptor);
        if index == 0 {
            code.go_if(R8, Equal, R9, noted);
        }
        code.set(R0, 0);
        code.unless(R8, Equal, -1, |code| {
            follow(code, &context.kernel.to_files, done);
            pick_file(code);
            identify_file(code, context);
        });
        call::FILES[..=index].iter().for_each(|file| code.store(R6, *file, R0));
    }
    code.place(noted);
    code.store(R6, call::IS_UNFINISHED, 1);
    code.place(done);
    code.give(0);
}

/// Marks a call as finished, or else makes sure that its thread stops before it goes on.
fn call_ends(code: &mut Assembler, context: &Context<'_>) {
    /// The results with which the kernel asks for a restart are the five from this one up.
    const FIRST_RESTART: i32 = -516;
    /// `PT_TRACESYSGOOD`, which a thread lacks between its seizure and its first stop.
    const IS_FOLLOWED: i32 = 1 << 3;
    let [look, forget, woken, done] = [(); 4].map(|()| code.label());
    let kernel = context.kernel;
    code.load(R0, R1, 8);
    code.store(Stack, SPARE, R0);
    require_traced(code, context, done);
    own_registers(code);
    code.load_half(R8, R0, NUMBER);
    code.load_half(R0, R7, near(kernel.trace_flags));
    code.unless(R0, SharesBits, IS_FOLLOWED, |code| code.go_to(look));
    code.load(R0, R7, near(kernel.work));
    code.go_if(R0, SharesBits, kernel.signal_flag, look);
    require_noted_call(code, done);

    code.place(look);
    require_enlisted_tracer(code, context, done);
    // The note may be from an earlier time when it was traced.
    code.load_half(R0, R7, near(kernel.trace_flags));
    code.unless(R0, SharesBits, IS_FOLLOWED, |code| code.go_to(forget));
    code.load(R0, R7, near(kernel.work));
    code.go_if(R0, SharesBits, kernel.signal_flag, woken);
    code.load(R0, Stack, DRAFT);
    code.unless(R0, Equal, 0, |code| code.go_if(R8, Equal, small(libc::SYS_fcntl), woken));
    code.load(R0, Stack, SPARE);
    // This call clears the flag when it finds that its signal has gone.
    code.unless(R8, Unequal, small(libc::SYS_rt_sigtimedwait), |code| code.go_if(R0, Equal, -libc::EINTR, woken));
    code.apply(R0, Subtract, FIRST_RESTART);
    code.go_if(R0, Below, 5, done);
    require_noted_call(code, done);
    code.place(forget);
    look_up(code, context, R9, 0, done);
    code.store(R0, call::IS_UNFINISHED, 0);
    code.go_to(done);

    code.place(woken);
    nudge(code, context, done);
    code.place(done);
    code.give(0);
}

/// Sends the [`NUDGE`] to the running thread in `R7`, unless it is sure to stop anyway. A borrowed thread always is, or else
/// blocks every signal, so none is given back with a nudge pending.
fn nudge(code: &mut Assembler, context: &Context<'_>, done: Label) {
    /// `JOBCTL_TRAP_STOP` and `JOBCTL_TRAP_NOTIFY`.
    const IS_INTERRUPTED: i32 = 3 << 19;
    /// `SYSCALL_WORK_SYSCALL_TRACE`.
    const STOPS_AT_EXIT: i32 = 1 << 2;
    /// Where `pt_regs` has the code segment, and its value in a 64-bit program. No other program's calls are resumed.
    const SEGMENT: (i16, i32) = (136, 0x33);
    let kernel = context.kernel;
    read(code, R7, kernel.job_control, 8);
    code.go_if(R0, SharesBits, IS_INTERRUPTED, done);
    read(code, R7, kernel.call_work, 8);
    code.go_if(R0, SharesBits, STOPS_AT_EXIT, done);
    read(code, R7, kernel.process, 8);
    read(code, R0, kernel.thread_count, 4);
    code.go_if(R0, Equal, 1, done);
    own_registers(code);
    code.load(R0, R0, SEGMENT.0);
    code.apply(R0, And, 0xFFFF);
    code.go_if(R0, Unequal, SEGMENT.1, done);

    read(code, R7, kernel.blocked, 8);
    code.set(R8, R0);
    code.set_wide(R1, 1 << (NUDGE - 1));
    code.go_if(R8, SharesBits, R1, done);
    read(code, R7, kernel.own_pending, 8);
    code.apply(R0, Or, R8);
    code.go_if(R0, Unequal, R8, done);
    code.set(R1, NUDGE);
    code.call(helper::SIGNAL_OWN_THREAD);
}
