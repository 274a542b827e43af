//! Pieces of code that several programs have. Each may change `R0` to `R5`.

use fatewire_sys::bells;
use fatewire_sys::bpf::assembler::Arithmetic::{Add, And, Multiply, Or, ShiftLeft};
use fatewire_sys::bpf::assembler::Comparison::{AtLeast, Below, Equal, Unequal};
use fatewire_sys::bpf::assembler::Register::{R0, R1, R2, R3, R4, R5, R6, R7, R8, R9, Stack};
use fatewire_sys::bpf::assembler::{Assembler, Atomic, Label, Operand, Register};

use super::{Context, NOTICE_SIGNAL, RECORD_BYTES, lent, record};
use crate::Place;
use crate::tally::{MAILBOX_COUNT, word};

/// The numbers of the kernel's helpers.
pub mod helper {
    pub const LOOK_UP: i32 = 1;
    pub const UPDATE: i32 = 2;
    pub const DELETE: i32 = 3;
    pub const NOW: i32 = 5;
    pub const OWN_CORE: i32 = 8;
    pub const OWN_GLOBAL_IDS: i32 = 14;
    pub const OWN_USER: i32 = 15;
    pub const OWN_ADDRESS: i32 = 35;
    pub const READ_USER: i32 = 112;
    pub const READ_KERNEL: i32 = 113;
    pub const SIGNAL_OWN_THREAD: i32 = 117;
    pub const STORAGE_OF: i32 = 156;
    pub const OWN_THREAD: i32 = 158;
    pub const FOR_EACH: i32 = 164;
    pub const REGISTERS_OF: i32 = 175;
    pub const READ_OTHER_PROCESS: i32 = 191;
}

// Words of the stack.
const KEY: i16 = -8;
const SCRATCH: i16 = -16;
const VALUE: i16 = -24;
/// This one is left to the programs.
pub const SPARE: i16 = -32;
/// Where a new record is put together.
pub const DRAFT: i16 = SPARE - RECORD_BYTES.cast_signed();

fn name_record(code: &mut Assembler, context: &Context<'_>, key: Register, offset: i32) {
    code.set_sum(R1, key, offset);
    code.store(Stack, KEY, R1);
    code.set_map(R1, context.table);
    code.set_sum(R2, Stack, KEY);
}

/// Sets `R0` to the record whose key is `key + offset`, or goes to `missing`.
pub fn look_up(code: &mut Assembler, context: &Context<'_>, key: Register, offset: i32, missing: Label) {
    name_record(code, context, key, offset);
    code.call(helper::LOOK_UP);
    code.go_if(R0, Equal, 0, missing);
}

/// Makes the [`DRAFT`] a copy of the record in `R6`.
pub fn draft_copy(code: &mut Assembler) {
    code.store(Stack, DRAFT, 0);
    for offset in (record::SECRET..RECORD_BYTES.cast_signed()).step_by(8) {
        code.load(R0, R6, offset);
        code.store(Stack, DRAFT + offset, R0);
    }
}

/// Adds the [`DRAFT`], unless the key is taken or the table is full. Then it goes to `failed`.
pub fn add(code: &mut Assembler, context: &Context<'_>, key: Register, offset: i32, failed: Label) {
    const ONLY_IF_NEW: i32 = 1;
    name_record(code, context, key, offset);
    code.set_sum(R3, Stack, DRAFT);
    code.set(R4, ONLY_IF_NEW);
    code.call(helper::UPDATE);
    code.go_if(R0, Unequal, 0, failed);
}

pub fn delete(code: &mut Assembler, context: &Context<'_>, key: Register, offset: i32) {
    name_record(code, context, key, offset);
    code.call(helper::DELETE);
}

/// Sets `R7` to the running thread and `R6` to its record, or goes to `stranger`.
pub fn find_own_record(code: &mut Assembler, context: &Context<'_>, stranger: Label) {
    code.call(helper::OWN_ADDRESS);
    code.set(R7, R0);
    look_up(code, context, R7, 0, stranger);
    code.set(R6, R0);
}

/// Goes to `closed` if the porter of the task in `R6` has ended.
pub fn require_open_task(code: &mut Assembler, context: &Context<'_>, closed: Label) {
    code.load(R0, R6, record::SECRET);
    look_up(code, context, R0, 0, closed);
}

/// Sets `R0` to this many bytes of the kernel's memory, or to zero if they cannot be read.
pub fn read(code: &mut Assembler, base: Register, offset: i32, bytes: i32) {
    code.set_sum(R3, base, offset);
    code.store(Stack, SCRATCH, 0);
    code.set_sum(R1, Stack, SCRATCH);
    code.set(R2, bytes);
    code.call(helper::READ_KERNEL);
    code.load(R0, Stack, SCRATCH);
}

/// Sets `R0` to the id that `thread` has in the pid namespace of the pager of the task in `R6`.
pub fn read_id(code: &mut Assembler, context: &Context<'_>, thread: Register) {
    read(code, thread, context.kernel.ids, 8);
    code.load(R1, R6, record::LEVEL);
    code.apply(R1, Multiply, context.kernel.number_bytes);
    code.apply(R0, Add, R1);
    read(code, R0, context.kernel.numbers, 4);
}

/// Sets `R0` to the running thread's global id.
pub fn own_global_id(code: &mut Assembler) {
    code.call(helper::OWN_GLOBAL_IDS);
    code.apply(R0, And, i32::MAX);
}

/// Sends `signal` with the word `value` to the process whose thread has the global id in `R1`. It changes `R9`.
pub fn send(code: &mut Assembler, context: &Context<'_>, signal: i32, value: impl Into<Operand>) {
    const TO_PROCESS: i32 = 1;
    code.store(Stack, VALUE, value);
    code.call_kernel(context.kernel.thread_by_global_id);
    code.unless(R0, Equal, 0, |code| {
        code.set(R9, R0);
        // Where it cannot be sent at once, an interrupt sends it, and a core has room for only one such signal.
        let (again, sent) = (code.here(), code.label());
        code.go_if_overdue(sent);
        code.set(R1, R9);
        code.set(R2, signal);
        code.set(R3, TO_PROCESS);
        code.load(R4, Stack, VALUE);
        code.call_kernel(context.kernel.send_signal);
        code.apply(R0, ShiftLeft, 32);
        code.set_wide(R1, (i64::from(-libc::EBUSY) << 32).cast_unsigned());
        code.go_if(R0, Equal, R1, again);
        code.place(sent);
        code.set(R1, R9);
        code.call_kernel(context.kernel.release_thread);
    });
}

/// Runs `body` with `R0` pointing to something that the porter of the task in `R6` has [lent](super::lent), if that porter lives.
/// `body` must keep `R9`, and may not jump out.
pub fn with_lent(code: &mut Assembler, context: &Context<'_>, which: i16, body: impl FnOnce(&mut Assembler)) {
    let (release, done) = (code.label(), code.label());
    // The porter's id can be reused only once its task has been removed.
    require_open_task(code, context, done);
    code.load(R1, R6, record::PORTER);
    code.call_kernel(context.kernel.thread_by_global_id);
    code.go_if(R0, Equal, 0, done);
    code.set(R9, R0);
    code.set_map(R1, context.lent);
    code.set(R2, R9);
    code.set(R3, 0);
    code.set(R4, 0);
    code.call(helper::STORAGE_OF);
    code.go_if(R0, Equal, 0, release);
    code.load(R0, R0, which);
    code.unless(R0, Equal, 0, body);
    code.place(release);
    code.set(R1, R9);
    code.call_kernel(context.kernel.release_thread);
    code.place(done);
}

/// Kills the process of the thread at this address. It changes `R9`.
pub fn kill(code: &mut Assembler, context: &Context<'_>, thread: Register) {
    read(code, thread, context.kernel.global_id, 4);
    code.set(R1, R0);
    send(code, context, libc::SIGKILL, 0);
}

/// Posts the word in `R0` for the porter of the task in `R6`. It changes `R9`.
pub fn notify(code: &mut Assembler, context: &Context<'_>) {
    code.store(Stack, VALUE, R0);
    with_lent(code, context, lent::TALLY, |code| {
        code.set(R1, 1);
        code.atomic(R0, word::NOTICES, Atomic::FetchAdd, R1);
    });
    let closed = code.label();
    require_open_task(code, context, closed);
    code.set(R9, 1);
    code.atomic(R0, record::POSTED, Atomic::FetchAdd, R9);
    name_notice(code, context, R9);
    code.set_sum(R3, Stack, VALUE);
    code.set(R4, 0);
    code.call(helper::UPDATE);
    code.load(R1, R6, record::PORTER);
    send(code, context, NOTICE_SIGNAL, 0);
    code.place(closed);
}

fn name_notice(code: &mut Assembler, context: &Context<'_>, index: Register) {
    code.load(R1, R6, record::SECRET);
    code.apply(R1, Add, index);
    code.store(Stack, KEY, R1);
    code.set_map(R1, context.notices);
    code.set_sum(R2, Stack, KEY);
}

/// Deletes the notices that the porter in `R6` has not taken, given its task's record in `R0`. It changes `R9`.
pub fn drop_notices(code: &mut Assembler, context: &Context<'_>) {
    let done = code.label();
    code.load(R9, R0, record::POSTED);
    let next = code.here();
    code.go_if_overdue(done);
    code.apply(R9, Add, -1);
    name_notice(code, context, R9);
    code.call(helper::DELETE);
    code.go_if(R0, Equal, 0, next);
    code.place(done);
}

/// If the pager polls on another core, calls it through a mailbox, and goes to `answered` if it answers soon. It changes `R8`
/// and `R9`.
fn spin(code: &mut Assembler, context: &Context<'_>, answered: Label) {
    const NANOS_MAX: i32 = 100_000;
    with_lent(code, context, lent::TALLY, |code| {
        let (withdraw, done) = (code.label(), code.label());
        code.set(R8, R0);
        code.call(helper::OWN_CORE);
        code.load(R1, R8, word::POLLING_CORE);
        code.go_if(R0, Equal, R1, done);
        code.call(helper::NOW);
        code.load(R1, R8, word::POLLS_UNTIL);
        code.go_if(R0, AtLeast, R1, done);
        code.apply(R0, Add, NANOS_MAX);
        code.store(Stack, SCRATCH, R0);
        own_global_id(code);
        code.load(R1, Stack, SCRATCH);
        code.apply(R1, Or, 1);
        code.apply(R1, ShiftLeft, 32);
        code.apply(R1, Or, R0);
        code.store(Stack, VALUE, R1);
        code.store(R6, record::MAILED, R1);
        code.store(R6, record::ANSWERED, R1);
        code.apply(R0, And, i32::from(MAILBOX_COUNT) - 1);
        code.apply(R0, ShiftLeft, 3);
        code.apply(R8, Add, R0);
        code.set(R0, 0);
        code.atomic(R8, word::MAILBOXES, Atomic::CompareAndSwap, R1);
        code.go_if(R0, Unequal, 0, withdraw);
        let again = code.here();
        code.go_if_overdue(withdraw);
        code.load(R0, R6, record::ANSWERED);
        code.go_if(R0, Equal, 1, withdraw);
        code.call(helper::NOW);
        code.load(R1, Stack, SCRATCH);
        code.go_if(R0, Below, R1, again);
        code.place(withdraw);
        code.set(R1, 0);
        for (base, offset) in [(R8, word::MAILBOXES), (R6, record::ANSWERED)] {
            code.load(R0, Stack, VALUE);
            code.atomic(base, offset, Atomic::CompareAndSwap, R1);
        }
        code.place(done);
    });
    code.load(R0, R6, record::ANSWERED);
    code.go_if(R0, Unequal, 0, answered);
}

/// Makes the running thread ring its bell, and goes to `answered` if its porter has answered. Otherwise the thread is
/// killed before it runs again. It changes `R8` and `R9`.
pub fn wait(code: &mut Assembler, context: &Context<'_>, place: Place, answered: Label) {
    let unanswered = code.label();
    code.store(R6, record::PLACE, place as i32);
    code.store(R6, record::MAILED, 0);
    code.store(R6, record::ANSWERED, 0);
    if place != Place::Summoned {
        spin(code, context, answered);
    }
    // The holder's id can be reused only once the porter has ended.
    require_open_task(code, context, unanswered);
    own_global_id(code);
    code.apply(R0, ShiftLeft, bells::SHIFT);
    code.set_wide(R8, bells::ADDRESS as u64);
    code.apply(R8, Add, R0);
    code.load(R1, R6, record::HOLDER);
    code.call_kernel(context.kernel.thread_by_global_id);
    code.go_if(R0, Equal, 0, unanswered);
    code.set(R9, R0);
    code.set_sum(R1, Stack, SCRATCH);
    code.set(R2, 1);
    code.set(R3, R8);
    code.set(R4, R9);
    code.set(R5, 0);
    code.call(helper::READ_OTHER_PROCESS);
    code.set(R1, R9);
    code.call_kernel(context.kernel.release_thread);
    code.load(R0, R6, record::ANSWERED);
    code.go_if(R0, Unequal, 0, answered);
    code.place(unanswered);
    // This has no effect on a thread that another's exec is killing, so that exec goes on.
    code.set(R1, libc::SIGKILL);
    code.call(helper::SIGNAL_OWN_THREAD);
}

/// Makes the thread in `R7`, to which `reference` refers, begin a new wait before it next returns to user mode. The
/// program must end with [`wait_when_summoned`].
///
/// A piece of work is refused while it is queued or running. Only one runs at a time, so if both are refused, the other
/// has yet to begin its wait.
pub fn summon(code: &mut Assembler, context: &Context<'_>, reference: Register) {
    let done = code.label();
    for offset in [0, 1] {
        look_up(code, context, R7, offset, done);
        code.set(R1, reference);
        code.set(R2, R0);
        code.set_map(R3, context.table);
        code.set_callback(R4);
        code.call_kernel(context.kernel.queue_work);
        code.apply(R0, ShiftLeft, 32);
        if offset == 0 {
            code.go_if(R0, Equal, 0, done);
        }
    }
    code.place(done);
}

/// The task work that [`summon`] queues.
pub fn wait_when_summoned(code: &mut Assembler, context: &Context<'_>) {
    let done = code.label();
    code.begin_callback();
    find_own_record(code, context, done);
    code.load(R0, R6, record::ROLE);
    code.go_if(R0, Unequal, super::role::GATED, done);
    wait(code, context, Place::Summoned, done);
    code.place(done);
    code.give(0);
}
