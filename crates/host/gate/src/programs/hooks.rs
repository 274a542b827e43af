//! The programs that run at tracepoints, for every thread of the machine. Each gives up on a stranger at once.

use std::collections::BTreeMap;

use fatewire_sys::bpf::assembler::Arithmetic::{Add, And, Or, ShiftLeft, ShiftRight};
use fatewire_sys::bpf::assembler::Comparison::{AtLeast, Below, Equal, SharesBits, SignedBelow, Unequal};
use fatewire_sys::bpf::assembler::Register::{R0, R1, R2, R3, R4, R6, R7, R8, R9, Stack};
use fatewire_sys::bpf::assembler::{Assembler, Atomic, Label};

use super::arrivals::{find_file, require_arrival};
use super::paces::{draft_child, enrol_child, pass_entry, repay, replace_newcomer, settle_call};
use super::signals::{find_wait_after_kill, note_failure, report_new_core_limit};
use super::steps::{DRAFT, draft_copy, drop_notices, notify, wait, wait_when_summoned};
use super::steps::{SPARE, add, delete, find_own_record, helper, kill, read, read_id, require_open_task};
use super::{Context, ENDED, HAS_LIST, LIST_BITS, RENAMED, record, role};
use crate::Place;
use crate::calls::{self, Row, Test, argument};

/// Where `pt_regs` has each argument of a call, and its number.
pub const ARGUMENTS: [i16; 6] = [112, 104, 96, 56, 72, 64];
pub const NUMBER: i16 = 120;

pub fn own_registers(code: &mut Assembler) {
    code.call(helper::OWN_THREAD);
    code.set(R1, R0);
    code.call(helper::REGISTERS_OF);
}

pub fn small(number: i64) -> i32 {
    i32::try_from(number).expect("call numbers are small")
}

pub fn near(offset: i32) -> i16 {
    i16::try_from(offset).expect("a thread's structure is small")
}

/// Goes to `found` if `R8` is one of `numbers`. It changes `R0` and `R1`.
pub fn go_if_among(code: &mut Assembler, numbers: impl IntoIterator<Item = i64>, found: Label) {
    let (mut words, none) = (BTreeMap::<i64, u64>::new(), code.label());
    numbers.into_iter().for_each(|number| *words.entry(number / 64).or_default() |= 1 << (number % 64));
    for (index, bits) in words {
        code.unless(R8, AtLeast, small(64 * (index + 1)), |code| {
            code.go_if(R8, Below, small(64 * index), none);
            code.set_sum(R1, R8, -small(64 * index));
            code.set_wide(R0, bits);
            code.apply(R0, ShiftRight, R1);
            code.go_if(R0, SharesBits, 1, found);
            code.go_to(none);
        });
    }
    code.place(none);
}

/// Goes to `found` if one of `rows` selects the running thread's call, whose number is `R8`. `R0` then has its registers.
pub fn go_if_selected(code: &mut Assembler, rows: &[Row], found: Label) {
    for rows in rows.chunk_by(|a, b| a.0 == b.0) {
        code.unless(R8, Unequal, small(rows[0].0), |code| {
            own_registers(code);
            for (_, tests) in rows {
                let next = code.label();
                for test in *tests {
                    let (Test::Is(offset, mask, value) | Test::IsNot(offset, mask, value)) = *test;
                    let index = offset - argument(0);
                    code.load(R1, R0, ARGUMENTS[index as usize / 8]);
                    code.apply(R1, ShiftRight, 8 * (index % 8).cast_signed());
                    code.set_wide(R2, mask.cast_unsigned().into());
                    code.apply(R1, And, R2);
                    code.set_wide(R2, value.cast_unsigned().into());
                    code.go_if(R1, if let Test::Is(..) = test { Unequal } else { Equal }, R2, next);
                }
                code.go_to(found);
                code.place(next);
            }
        });
    }
}

/// The numbers of the calls that the gate may act on at their entry.
fn of_interest() -> impl Iterator<Item = i64> {
    [&calls::all(), calls::ON_PATHS, calls::ON_PAGE_MAPS].concat().into_iter().map(|(number, _)| number)
}

/// Goes to `stranger` if the running thread has neither a seccomp filter nor `no_new_privs`, which spares most a look-up.
fn require_confined(code: &mut Assembler, context: &Context<'_>, stranger: Label) {
    code.call(helper::OWN_THREAD);
    code.load(R1, R0, near(context.kernel.atomic_flags));
    code.load_half(R0, R0, near(context.kernel.seccomp_mode));
    code.unless(R1, SharesBits, 1, |code| code.go_if(R0, Equal, 0, stranger));
}

/// Waits at the entry to each of the [`calls`] that the thread's pace does not let pass.
pub fn call_begins(code: &mut Assembler, context: &Context<'_>) {
    let [may_matter, changes, rows, at_entry, on_path, watched, done] = [(); 7].map(|()| code.label());
    code.load_half(R8, R1, 8);
    go_if_among(code, of_interest(), may_matter);
    code.give(0);

    code.place(may_matter);
    require_confined(code, context, done);
    find_own_record(code, context, done);
    code.load(R0, R6, record::ROLE);
    code.go_if(R0, Unequal, role::GATED, done);
    go_if_among(code, calls::changes(), changes);
    code.go_to(rows);
    code.place(changes);
    code.set_sum(R0, R8, 1);
    code.atomic(R6, record::CALL, Atomic::Swap, R0);
    pass_entry(code, context, done);
    code.place(rows);
    go_if_selected(code, &calls::all(), watched);
    go_if_among(code, calls::ON_PATHS.iter().map(|(number, _)| *number), on_path);
    go_if_selected(code, calls::ON_PAGE_MAPS, at_entry);
    code.go_to(done);

    code.place(at_entry);
    code.load(R8, R0, ARGUMENTS[0]);
    find_file(code, context);
    let kernel = context.kernel;
    [kernel.inode, kernel.file_system, kernel.magic].into_iter().for_each(|offset| read(code, R0, offset, 8));
    code.go_if(R0, Equal, small(libc::PROC_SUPER_MAGIC), watched);
    code.go_to(done);

    code.place(on_path);
    code.load(R0, R6, record::WATCHES_PATHS);
    code.go_if(R0, Equal, 0, done);
    code.place(watched);
    wait(code, context, Place::Entry, done);
    // The call cannot be skipped, so the pager must hear that it has run.
    own_registers(code);
    code.load(R0, R0, NUMBER);
    code.apply(R0, Add, 1);
    code.store(R6, record::UNSEEN_CALL, R0);
    code.place(done);
    code.give(0);
}

/// Waits when a call returns, if the pager has asked for that, if the thread is new, or if the result is `ENOSYS`. That is
/// what an untraced thread gets from a seccomp filter that asks for a tracer. It also waits after some [arrivals](super::arrivals).
pub fn call_ends(code: &mut Assembler, context: &Context<'_>) {
    /// The numbers with which an exec returns into an i386 program, and at least into an x32 one.
    const FOREIGN_EXECS: (i64, i32) = (11, 0x4000_0000);
    let [may_matter, waits, done, stranger] = [(); 4].map(|()| code.label());
    code.load(R9, R1, 8);
    code.go_if(R9, Equal, -libc::ENOSYS, may_matter);
    own_registers(code);
    code.load(R8, R0, NUMBER);
    let only_here = [libc::SYS_wait4, libc::SYS_waitid, FOREIGN_EXECS.0].into_iter().chain(calls::RECEIVES);
    go_if_among(code, of_interest().chain(only_here), may_matter);
    code.go_if(R8, SignedBelow, FOREIGN_EXECS.1, stranger);

    code.place(may_matter);
    code.set(R8, R9);
    report_new_core_limit(code, context);
    require_confined(code, context, stranger);
    find_own_record(code, context, stranger);
    settle_call(code, context);
    code.load(R1, R6, record::FOLLOWED);
    code.store(R6, record::FOLLOWED, 0);
    code.load(R0, R6, record::ROLE);
    code.go_if(R0, Unequal, role::GATED, done);
    code.unless(R1, Unequal, 0, |code| {
        find_wait_after_kill(code, context, waits);
        code.unless(R8, Equal, -libc::ENOSYS, |code| require_arrival(code, context, done));
    });
    code.place(waits);
    report_new_id(code, context);
    wait(code, context, Place::Exit, done);
    code.place(done);
    code.store(R6, record::PASSED, 0);
    code.store(R6, record::OWED, 0);
    code.place(stranger);
    code.give(0);
    wait_when_summoned(code, context);
}

/// Reports that the running member has taken the id of its process's first thread, if it has. Such an exec is always followed.
/// It changes `R9`.
fn report_new_id(code: &mut Assembler, context: &Context<'_>) {
    read_id(code, context, R7);
    code.load(R1, R6, record::ID);
    code.unless(R0, Equal, R1, |code| {
        code.store(R6, record::ID, R0);
        code.apply(R0, ShiftLeft, 32);
        code.apply(R0, Or, R1);
        code.set_wide(R1, RENAMED);
        code.apply(R0, Or, R1);
        notify(code, context);
    });
}

/// Makes a member's child a member, before it can run.
pub fn thread_begins(code: &mut Assembler, context: &Context<'_>) {
    /// The flag of a thread that the kernel starts for its own work, and that never enters user mode.
    const WORKER: i32 = 0x4000;
    let [lost, report, done] = [(); 3].map(|()| code.label());
    code.load(R8, R1, 0);
    code.load(R9, R1, 8);
    find_own_record(code, context, done);
    code.load(R0, R6, record::ROLE);
    code.go_if(R0, Equal, role::PORTER, done);
    read(code, R8, context.kernel.flags, 4);
    code.go_if(R0, SharesBits, WORKER, done);

    draft_copy(code);
    code.unless(R9, SharesBits, libc::CLONE_THREAD, |code| code.store(Stack, DRAFT + record::IS_FIRST, 0));
    code.store(Stack, DRAFT + record::FOLLOWED, 1);
    code.store(Stack, DRAFT + record::UNSEEN_CALL, 0);
    read_id(code, context, R8);
    code.store(Stack, DRAFT + record::ID, R0);
    draft_child(code, context);
    add(code, context, R8, 0, lost);
    add(code, context, R8, 1, lost);
    // An ending porter removes its task and then kills the members. In this order, one of us sees the other.
    require_open_task(code, context, lost);
    code.set(R1, 1);
    code.atomic(R0, record::MEMBERS, Atomic::FetchAdd, R1);
    code.load(R0, Stack, DRAFT + record::ROLE);
    code.go_if(R0, Unequal, role::GATED, done);
    enrol_child(code, context, report, done);
    code.load(R0, Stack, DRAFT + record::ID);
    code.apply(R0, ShiftLeft, 32);
    code.load(R1, R6, record::ID);
    code.apply(R0, Or, R1);
    code.place(report);
    notify(code, context);
    code.go_to(done);

    code.place(lost);
    kill(code, context, R8);
    kill(code, context, R7);
    code.place(done);
    code.give(0);
}

/// Reports the robust list of the thread in `R7`, unless that is seen to be empty. It changes `R8` and `R9`.
fn report_robust_list(code: &mut Assembler, context: &Context<'_>) {
    let done = code.label();
    read(code, R7, context.kernel.robust_list, 8);
    code.go_if(R0, Equal, 0, done);
    code.set(R8, R0);
    // The head has the first link, an offset and a mutex that is being locked. A failed read gives zeros.
    code.set_sum(R1, Stack, DRAFT);
    code.set(R2, 24);
    code.set(R3, R8);
    code.call(helper::READ_USER);
    code.load(R0, Stack, DRAFT);
    code.load(R1, Stack, DRAFT + 16);
    code.unless(R0, Unequal, R8, |code| code.go_if(R1, Equal, 0, done));
    for half in 0..2_u8 {
        code.set(R0, R8);
        code.apply(R0, ShiftRight, i32::from(half * LIST_BITS));
        code.apply(R0, And, (1 << LIST_BITS) - 1);
        code.apply(R0, ShiftLeft, 32);
        code.load(R1, R6, record::ID);
        code.apply(R0, Or, R1);
        code.set_wide(R1, HAS_LIST | u64::from(half) << (32 + LIST_BITS));
        code.apply(R0, Or, R1);
        notify(code, context);
    }
    code.place(done);
}

/// Reports a member's end to its porter. At a porter's end, kills every member of its task.
pub fn thread_ends(code: &mut Assembler, context: &Context<'_>) {
    let (forget, done) = (code.label(), code.label());
    find_own_record(code, context, done);
    repay(code, context);
    code.load(R0, R6, record::ROLE);
    code.go_if(R0, Equal, role::LENT, forget);
    code.unless(R0, Unequal, role::PORTER, |code| {
        code.load(R8, R6, record::SECRET);
        require_open_task(code, context, done);
        drop_notices(code, context);
        require_open_task(code, context, done);
        code.set(R9, i32::MIN);
        code.atomic(R0, record::MEMBERS, Atomic::FetchAdd, R9);
        delete(code, context, R8, 0);
        delete(code, context, R7, 0);
        // A walk through the table takes milliseconds.
        code.go_if(R9, Equal, 0, done);
        code.store(Stack, SPARE, R8);
        code.set_map(R1, context.table);
        code.set_callback(R2);
        code.set_sum(R3, Stack, SPARE);
        code.set(R4, 0);
        code.call(helper::FOR_EACH);
        code.go_to(done);
    });
    note_failure(code, context);
    code.set(R8, 0);
    replace_newcomer(code, context, forget);
    // The porter's id can be reused only once its task has been removed.
    require_open_task(code, context, forget);
    report_robust_list(code, context);
    code.load(R0, R6, record::UNSEEN_CALL);
    code.apply(R0, ShiftLeft, 32);
    code.load(R1, R6, record::ID);
    code.apply(R0, Or, R1);
    code.set_wide(R1, ENDED);
    code.apply(R0, Or, R1);
    notify(code, context);
    code.place(forget);
    let closed = code.label();
    require_open_task(code, context, closed);
    code.set(R1, -1);
    code.atomic(R0, record::MEMBERS, Atomic::FetchAdd, R1);
    code.place(closed);
    delete(code, context, R7, 1);
    delete(code, context, R7, 0);
    code.place(done);
    code.give(0);

    // This gets a key in `R2`, its record in `R3`, and the task's secret through `R4`.
    let next = code.label();
    code.begin_callback();
    code.load(R7, R2, 0);
    code.go_if(R7, SharesBits, 1, next);
    code.load(R0, R3, record::SECRET);
    code.load(R1, R4, 0);
    code.go_if(R0, Unequal, R1, next);
    kill(code, context, R7);
    code.place(next);
    code.give(0);
}
