//! The programs that a porter or a pager runs. Each takes the words that [`word`] describes, and returns zero if it has
//! done what was asked.

use fatewire_sys::bpf::assembler::Arithmetic::{And, Or, ShiftLeft};
use fatewire_sys::bpf::assembler::Comparison::{Equal, SharesBits, SignedBelow, Unequal};
use fatewire_sys::bpf::assembler::Register::{R0, R1, R2, R3, R6, R7, R8, R9, Stack};
use fatewire_sys::bpf::assembler::{Assembler, Atomic, Label};

use super::pagers::record_pager;
use super::steps::{DRAFT, draft_copy};
use super::steps::{SPARE, add, delete, helper, look_up, own_global_id, read, read_id, summon, wait_when_summoned};
use super::{Context, record, role};
use crate::protocol::REGISTER_WORDS;

/// The offsets of a request's words.
pub mod word {
    pub const SECRET: i16 = 0;
    /// One of [`super::action`].
    pub const ACTION: i16 = 8;
    /// A thread's id in the caller's pid namespace. If it is zero, `GLOBAL_ID` names the thread.
    pub const ID: i16 = 16;
    pub const GLOBAL_ID: i16 = 24;
    /// Zero or one, or a pace.
    pub const FLAG: i16 = 32;
    // `INSPECT` fills in `ID`, and these.
    pub const PLACE: i16 = 40;
    pub const MAILED: i16 = 48;
    pub const OWN_PENDING: i16 = 56;
    /// `INSPECT` puts the record's `PASSED` and `OWED` in these two. `SET_PACE` fills in all three.
    pub const CALL: i16 = 64;
    pub const DRAWN: i16 = 72;
    pub const EXIT_WORD: i16 = 80;
    pub const REGISTERS: i16 = 88;
    /// How many words there are.
    pub const COUNT: usize = REGISTERS as usize / 8 + super::REGISTER_WORDS;
}

pub mod action {
    /// Makes the calling thread a member, which is lent if `FLAG` is set.
    pub const JOIN: i32 = 0;
    pub const SUMMON: i32 = 1;
    /// Lends the thread if `FLAG` is set, and otherwise takes it back. It must be the caller, or in a tracing stop.
    pub const LEND: i32 = 2;
    pub const INSPECT: i32 = 3;
    /// Answers the thread if its `ANSWERED` equals `CALL`, and puts what that was in `CALL`. If `FLAG` is set, it waits again
    /// when its call returns.
    pub const ANSWER: i32 = 4;
    /// Checks that the task's porter and the holder of its bells both live.
    pub const CHECK: i32 = 5;
    /// Sets the thread's pace to `FLAG`, and takes what it has drawn.
    pub const SET_PACE: i32 = 6;
    /// Puts the task's `SIGNAL` in `FLAG`.
    pub const READ_SIGNAL: i32 = 10;
    /// Sets the thread's `WATCHES_PATHS` to `FLAG`.
    pub const WATCH_PATHS: i32 = 20;
}

/// Opens a task whose porter is the calling thread. `ID` names the holder of its bells. Only root gets this program.
pub fn open(code: &mut Assembler, context: &Context<'_>) {
    let (undo, refused) = (code.label(), code.label());
    code.set(R8, R1);
    code.set_sum(R6, Stack, DRAFT);
    (DRAFT..SPARE).step_by(8).for_each(|offset| code.store(Stack, offset, 0));
    code.load(R1, R8, word::ID);
    code.call_kernel(context.kernel.thread_by_id);
    code.go_if(R0, Equal, 0, refused);
    code.set(R9, R0);
    read(code, R9, context.kernel.global_id, 4);
    code.store(R6, record::HOLDER, R0);
    code.set(R1, R9);
    code.call_kernel(context.kernel.release_thread);
    own_global_id(code);
    code.store(R6, record::PORTER, R0);
    code.store(R6, record::ROLE, role::PORTER);
    code.load(R8, R8, word::SECRET);
    code.store(R6, record::SECRET, R8);
    code.call(helper::OWN_ADDRESS);
    code.set(R7, R0);
    add(code, context, R8, 0, refused);
    add(code, context, R7, 0, undo);
    code.give(0);
    code.place(undo);
    delete(code, context, R8, 0);
    code.place(refused);
    code.give(1);
}

/// Acts on a thread of the task whose secret the caller knows. Tenants get this program.
pub fn steer(code: &mut Assembler, context: &Context<'_>) {
    let (found, done, release, refused) = (code.label(), code.label(), code.label(), code.label());
    code.set(R8, R1);
    code.load(R0, R8, word::ACTION);
    code.unless(R0, Unequal, action::JOIN, |code| join(code, context, refused));
    code.unless(R0, Unequal, action::READ_SIGNAL, |code| {
        find_task(code, context, refused);
        code.load(R0, R6, record::SIGNAL);
        code.store(R8, word::FLAG, R0);
        code.give(0);
    });
    code.unless(R0, Unequal, action::CHECK, |code| check(code, context, refused));

    code.load(R1, R8, word::ID);
    code.unless(R1, Equal, 0, |code| {
        code.call_kernel(context.kernel.thread_by_id);
        code.go_to(found);
    });
    code.load(R1, R8, word::GLOBAL_ID);
    code.call_kernel(context.kernel.thread_by_global_id);
    code.place(found);
    code.go_if(R0, Equal, 0, refused);
    code.set(R9, R0);
    // The key is the thread's address as a plain number.
    code.store(Stack, SPARE, R9);
    read(code, Stack, SPARE.into(), 8);
    code.set(R7, R0);
    code.store(Stack, SPARE, 1);
    look_up(code, context, R7, 0, release);
    code.set(R6, R0);
    code.load(R0, R6, record::SECRET);
    code.load(R1, R8, word::SECRET);
    code.go_if(R0, Unequal, R1, release);
    code.load(R0, R6, record::ROLE);
    code.go_if(R0, Equal, role::PORTER, release);

    let mut case = |action: i32, body: &dyn Fn(&mut Assembler)| {
        code.load(R0, R8, word::ACTION);
        code.unless(R0, Unequal, action, |code| {
            code.load(R1, R8, word::FLAG);
            code.apply(R1, And, 1);
            body(code);
            code.go_to(done);
        });
    };
    case(action::SUMMON, &|code| summon(code, context, R9));
    case(action::LEND, &|code| {
        /// `JOBCTL_TRACED`.
        const IN_TRACING_STOP: i32 = 1 << 27;
        // An exec may have given the id to a thread that the pager did not mean.
        code.call(helper::OWN_ADDRESS);
        code.unless(R0, Equal, R7, |code| {
            read(code, R7, context.kernel.job_control, 8);
            code.unless(R0, SharesBits, IN_TRACING_STOP, |code| code.go_to(release));
        });
        code.load(R1, R8, word::FLAG);
        code.apply(R1, And, role::LENT);
        code.store(R6, record::ROLE, R1);
        read_id(code, context, R7);
        code.store(R6, record::ID, R0);
    });
    case(action::WATCH_PATHS, &|code| code.store(R6, record::WATCHES_PATHS, R1));
    case(action::SET_PACE, &|code| {
        // A thread sets `CALL` before it reads its pace, so one of us sees the other.
        code.load(R1, R8, word::FLAG);
        code.atomic(R6, record::PACE, Atomic::Swap, R1);
        code.load(R0, R6, record::CALL);
        code.store(R8, word::CALL, R0);
        code.set(R1, 0);
        code.atomic(R6, record::DRAWN, Atomic::Swap, R1);
        code.store(R8, word::DRAWN, R1);
        read(code, R7, context.kernel.exit_word, 8);
        code.store(R8, word::EXIT_WORD, R0);
    });
    case(action::INSPECT, &|code| inspect(code, context));
    case(action::ANSWER, &|code| {
        code.load(R0, R6, record::FOLLOWED);
        code.apply(R0, Or, R1);
        code.store(R6, record::FOLLOWED, R0);
        code.load(R0, R8, word::CALL);
        code.set(R1, 1);
        code.atomic(R6, record::ANSWERED, Atomic::CompareAndSwap, R1);
        code.store(R8, word::CALL, R0);
    });
    code.place(done);
    code.store(Stack, SPARE, 0);
    code.place(release);
    code.set(R1, R9);
    code.call_kernel(context.kernel.release_thread);
    code.load(R0, Stack, SPARE);
    code.give(R0);
    code.place(refused);
    code.give(1);
    wait_when_summoned(code, context);
}

/// Sets `R9` to the caller's secret, and `R6` to its task's record.
fn find_task(code: &mut Assembler, context: &Context<'_>, refused: Label) {
    code.load(R9, R8, word::SECRET);
    code.go_if(R9, SignedBelow, 0, refused);
    look_up(code, context, R9, 0, refused);
    code.set(R6, R0);
}

fn check(code: &mut Assembler, context: &Context<'_>, refused: Label) {
    const EXITING: i32 = 0x4;
    find_task(code, context, refused);
    code.load(R1, R6, record::HOLDER);
    code.call_kernel(context.kernel.thread_by_global_id);
    code.go_if(R0, Equal, 0, refused);
    code.set(R9, R0);
    read(code, R9, context.kernel.flags, 4);
    code.set(R7, R0);
    code.set(R1, R9);
    code.call_kernel(context.kernel.release_thread);
    code.go_if(R7, SharesBits, EXITING, refused);
    code.give(0);
}

/// Whoever has the secret can read a member's registers. So, as for a seccomp filter, only root may join while it could
/// still run a setuid program.
fn join(code: &mut Assembler, context: &Context<'_>, refused: Label) {
    let undo = code.label();
    code.call(helper::OWN_ADDRESS);
    code.set(R7, R0);
    read(code, R7, context.kernel.atomic_flags, 8);
    code.unless(R0, SharesBits, 1, |code| {
        code.call(helper::OWN_USER);
        code.apply(R0, ShiftLeft, 32);
        code.go_if(R0, Unequal, 0, refused);
    });
    find_task(code, context, refused);
    record_pager(code, context);
    draft_copy(code);
    code.set_sum(R6, Stack, DRAFT);
    read(code, R7, context.kernel.ids, 8);
    read(code, R0, context.kernel.level, 4);
    code.store(R6, record::LEVEL, R0);
    code.store(R6, record::IS_FIRST, 1);
    read_id(code, context, R7);
    code.store(R6, record::ID, R0);
    code.load(R0, R8, word::FLAG);
    code.apply(R0, And, role::LENT);
    code.store(R6, record::ROLE, R0);
    add(code, context, R7, 0, refused);
    add(code, context, R7, 1, undo);
    // The porter may have ended meanwhile, and missed this thread.
    look_up(code, context, R9, 0, undo);
    code.set(R1, 1);
    code.atomic(R0, record::MEMBERS, Atomic::FetchAdd, R1);
    code.go_if(R1, SignedBelow, 0, undo);
    code.give(0);
    code.place(undo);
    delete(code, context, R7, 1);
    delete(code, context, R7, 0);
    code.go_to(refused);
}

/// This must change nothing, since the porter and the pager both look at threads whose waits they then do not report.
fn inspect(code: &mut Assembler, context: &Context<'_>) {
    code.load(R0, R6, record::PLACE);
    code.store(R8, word::PLACE, R0);
    code.load(R0, R6, record::OWED);
    code.store(R8, word::DRAWN, R0);
    code.load(R0, R6, record::PASSED);
    code.store(R8, word::CALL, R0);
    code.load(R0, R6, record::MAILED);
    code.store(R8, word::MAILED, R0);
    code.load(R0, R6, record::ID);
    code.store(R8, word::ID, R0);
    read(code, R7, context.kernel.own_pending, 8);
    code.store(R8, word::OWN_PENDING, R0);
    code.set(R1, R9);
    code.call(helper::REGISTERS_OF);
    code.set(R3, R0);
    code.set_sum(R1, R8, word::REGISTERS);
    code.set(R2, i32::try_from(8 * REGISTER_WORDS).expect("there are few registers"));
    code.call(helper::READ_KERNEL);
}
