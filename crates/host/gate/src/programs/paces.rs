//! Lets a thread pass the waits that its [`Pace`] makes needless.
//!
//! A small process *draws* pages from its task's [tally](crate::tally) when its writable private mappings reach a new height. The
//! record of its first thread keeps that account.

use fatewire_sys::bpf::assembler::Arithmetic::{Add, And, Multiply, Or, ShiftLeft, Subtract};
use fatewire_sys::bpf::assembler::Comparison::{Equal, SharesBits, SignedBelow, Unequal};
use fatewire_sys::bpf::assembler::Register::{R0, R1, R2, R3, R4, R5, R6, R7, R8, Stack};
use fatewire_sys::bpf::assembler::{Assembler, Atomic, Label, Register};

use super::arrivals::find_file;
use super::hooks::{ARGUMENTS, go_if_among, go_if_selected, own_registers, small};
use super::steps::{DRAFT, SPARE, helper, look_up, read, read_id, with_lent};
use super::{BORN, Context, lent, record};
use crate::tally::{SLOT_COUNT, word};
use crate::{Newcomer, Pace, calls};

/// Sets `R0` to the pages of the running thread's writable private mappings, apart from its first stack.
fn data_pages(code: &mut Assembler, context: &Context<'_>) {
    read(code, R7, context.kernel.space, 8);
    read(code, R0, context.kernel.data_pages, 8);
}

/// Turns the tally in `R0` into an address from which [`word::SLOTS`] leads to the slot of this newcomer. It changes `R1`.
fn find_slot(code: &mut Assembler, newcomer: Register) {
    code.set(R1, newcomer);
    code.apply(R1, And, i32::from(SLOT_COUNT) - 1);
    code.apply(R1, ShiftLeft, 3);
    code.apply(R0, Add, R1);
}

/// Goes to `set` unless this word of the tally is zero. It changes `R9`.
fn require_clear(code: &mut Assembler, context: &Context<'_>, offset: i16, set: Label) {
    code.store(Stack, SPARE, 1);
    with_lent(code, context, lent::TALLY, |code| {
        code.load(R0, R0, offset);
        code.store(Stack, SPARE, R0);
    });
    code.load(R0, Stack, SPARE);
    code.go_if(R0, Unequal, 0, set);
}

/// Goes to `done` if the call whose number is `R8` may begin without a wait. Otherwise it keeps `R8`. It changes `R9`.
pub fn pass_entry(code: &mut Assembler, context: &Context<'_>, done: Label) {
    let [paged, clone, exec, file, passes, is_followed, waits] = [(); 7].map(|()| code.label());
    code.load(R0, R6, record::PACE);
    code.go_if(R0, Equal, Pace::Strict as i32, waits);
    go_if_selected(code, calls::MAPPING_A_FILE, file);
    code.load(R0, R6, record::PACE);
    code.go_if(R0, Equal, Pace::Paged as i32, paged);
    go_if_selected(code, calls::FREE_IF_SMALL, passes);
    go_if_among(code, calls::CLONES, clone);
    go_if_among(code, calls::EXECS, exec);
    // The pager must find another thread to stand for a process whose first has ended.
    code.go_if(R8, Unequal, small(libc::SYS_exit), waits);
    read(code, R7, context.kernel.leader, 8);
    code.go_if(R0, Unequal, R7, done);
    code.go_to(waits);

    code.place(clone);
    require_plain_clone(code, waits);
    require_clear(code, context, word::HELD, waits);
    code.go_to(passes);

    code.place(exec);
    code.load(R0, R6, record::NEWCOMER);
    code.go_if(R0, Equal, 0, waits);
    // The pager must not borrow another thread meanwhile.
    read(code, R7, context.kernel.process, 8);
    read(code, R0, context.kernel.thread_count, 4);
    code.go_if(R0, Unequal, 1, waits);
    require_clear(code, context, word::EXECS_WAIT, waits);
    code.go_to(passes);

    // The file must be no device, since /dev/zero gives anonymous memory.
    code.place(file);
    own_registers(code);
    code.load(R8, R0, ARGUMENTS[4]);
    find_file(code, context);
    code.set(R8, small(libc::SYS_mmap));
    read(code, R0, context.kernel.inode, 8);
    code.store(Stack, SPARE, R0);
    read(code, R0, context.kernel.device, 4);
    code.go_if(R0, Unequal, 0, waits);
    code.load(R0, Stack, SPARE);
    read(code, R0, context.kernel.file_system, 8);
    read(code, R0, context.kernel.magic, 8);
    code.unless(R0, Unequal, small(libc::FUSE_SUPER_MAGIC), |code| {
        require_clear(code, context, word::FUSE_MAPPINGS_WAIT, waits);
    });
    code.load(R0, R6, record::PACE);
    code.go_if(R0, Equal, Pace::Small as i32, passes);
    go_if_selected(code, calls::FREE_FILE_IF_PAGED, done);
    code.go_to(is_followed);

    code.place(paged);
    go_if_selected(code, calls::FOLLOWED_IF_PAGED, is_followed);
    code.go_to(waits);

    code.place(is_followed);
    code.store(R6, record::FOLLOWED, 1);
    code.place(passes);
    code.set_sum(R0, R8, 1);
    code.store(R6, record::PASSED, R0);
    code.go_if(R8, Unequal, small(libc::SYS_mprotect), done);
    data_pages(code, context);
    code.store(R6, record::PAGES_BEFORE, R0);
    code.go_to(done);
    code.place(waits);
}

/// Goes to `other` unless the call whose number is `R8` makes a child that can stay small, in the same pid namespace.
fn require_plain_clone(code: &mut Assembler, other: Label) {
    /// Where `clone_args` has the signal.
    const SIGNAL: i16 = 32;
    let plain = code.label();
    go_if_among(code, [libc::SYS_fork, libc::SYS_vfork], plain);
    own_registers(code);
    code.load(R3, R0, ARGUMENTS[0]);
    code.unless(R8, Equal, small(libc::SYS_clone), |code| {
        code.set_sum(R1, Stack, DRAFT);
        code.set(R2, i32::from(SIGNAL) + 8);
        code.call(helper::READ_USER);
        code.go_if(R0, Unequal, 0, other);
        code.load(R3, Stack, DRAFT);
        code.load(R0, Stack, DRAFT + SIGNAL);
        code.apply(R3, Or, R0);
    });
    code.go_if(R3, SharesBits, libc::CLONE_UNTRACED | libc::CLONE_NEWPID, other);
    code.go_if(R3, SharesBits, libc::CLONE_THREAD, plain);
    code.unless(R3, SharesBits, libc::CLONE_VFORK, |code| code.go_if(R3, SharesBits, libc::CLONE_VM, other));
    code.apply(R3, And, 0xFF);
    code.go_if(R3, Unequal, libc::SIGCHLD, other);
    code.place(plain);
}

/// Settles the account for the call that returns `R8`, and sets `FOLLOWED` if the pager must hear of it. It changes `R9`.
pub fn settle_call(code: &mut Assembler, context: &Context<'_>) {
    const CODE_SEGMENT: (i16, i32) = (136, 0x33);
    let [known, draws, done] = [(); 3].map(|()| code.label());
    code.store(Stack, DRAFT, R8);
    code.load(R0, R6, record::CALL);
    code.go_if(R0, Equal, 0, done);
    code.go_if(R8, Unequal, 0, draws);
    code.unless(R0, Equal, small(calls::EXECS[0]) + 1, |code| {
        code.go_if(R0, Unequal, small(calls::EXECS[1]) + 1, draws)
    });

    // The new program has a new account, and no longer shares a host's memory.
    repay(code, context);
    code.store(R6, record::HEIGHT, 0);
    code.load(R0, R6, record::PASSED);
    code.go_if(R0, Equal, 0, known);
    own_registers(code);
    code.load_half(R0, R0, CODE_SEGMENT.0);
    code.go_if(R0, Unequal, CODE_SEGMENT.1, known);
    code.load(R8, R6, record::ID);
    replace_newcomer(code, context, draws);
    code.place(known);
    code.store(R6, record::FOLLOWED, 1);
    data_pages(code, context);
    code.store(R6, record::HEIGHT, R0);

    code.place(draws);
    code.load(R0, R6, record::PASSED);
    code.go_if(R0, Equal, 0, done);
    code.load(R0, R6, record::PACE);
    code.unless(R0, Equal, Pace::Paged as i32, |code| draw(code, context, done));
    code.place(done);
    code.store(R6, record::CALL, 0);
    code.load(R8, Stack, DRAFT);
}

/// Draws what the running thread's process has grown by, or else owes that. It changes `R8` and `R9`.
fn draw(code: &mut Assembler, context: &Context<'_>, done: Label) {
    let (orphaned, fits) = (code.label(), code.label());
    code.set(R8, R6);
    read(code, R7, context.kernel.leader, 8);
    code.unless(R0, Equal, R7, |code| {
        look_up(code, context, R0, 0, orphaned);
        code.set(R8, R0);
    });
    code.place(orphaned);
    data_pages(code, context);
    code.load(R1, R6, record::PASSED);
    code.unless(R1, Unequal, small(libc::SYS_mprotect) + 1, |code| {
        // Pages that are no longer writable are still there, so they leave no room for others.
        code.load(R2, R6, record::PAGES_BEFORE);
        code.unless(R2, SignedBelow, R0, |code| {
            code.apply(R0, Subtract, R2);
            code.atomic(R8, record::HEIGHT, Atomic::FetchAdd, R0);
            code.go_to(done);
        });
    });
    code.load(R1, R8, record::HEIGHT);
    code.unless(R1, SignedBelow, R0, |code| code.go_to(done));
    code.store(Stack, SPARE, R0);
    code.set(R1, R0);
    code.atomic(R8, record::HEIGHT, Atomic::Swap, R1);
    code.apply(R0, Subtract, R1);
    code.store(R6, record::OWED, R0);
    with_lent(code, context, lent::TALLY, |code| {
        code.load(R5, R6, record::OWED);
        code.set(R1, R5);
        code.atomic(R0, word::DRAWN, Atomic::FetchAdd, R1);
        code.apply(R1, Add, R5);
        code.load(R2, R0, word::LIMIT);
        code.load(R3, R0, word::TINY);
        code.load(R4, Stack, SPARE);
        code.unless(R3, SignedBelow, R4, |code| code.load(R2, R0, word::LIMIT_IF_TINY));
        code.unless(R2, SignedBelow, R1, |code| {
            code.atomic(R8, record::DRAWN, Atomic::FetchAdd, R5);
            code.store(R6, record::OWED, 0);
            code.go_to(fits);
        });
        code.apply(R5, Multiply, -1);
        code.atomic(R0, word::DRAWN, Atomic::FetchAdd, R5);
        code.store(R6, record::FOLLOWED, 1);
        code.place(fits);
    });
}

/// Gives back what the record in `R6` has drawn. It changes `R9`.
pub fn repay(code: &mut Assembler, context: &Context<'_>) {
    code.load(R0, R6, record::DRAWN);
    code.unless(R0, Equal, 0, |code| {
        with_lent(code, context, lent::TALLY, |code| {
            code.set(R1, 0);
            code.atomic(R6, record::DRAWN, Atomic::Swap, R1);
            code.apply(R1, Multiply, -1);
            code.atomic(R0, word::DRAWN, Atomic::FetchAdd, R1);
        });
    });
}

/// If the running thread is still in the tally, puts `R8` in its place and goes to `replaced`. It changes `R9`.
pub fn replace_newcomer(code: &mut Assembler, context: &Context<'_>, replaced: Label) {
    let known = code.label();
    code.load(R0, R6, record::NEWCOMER);
    code.go_if(R0, Equal, 0, known);
    code.store(Stack, SPARE, 0);
    with_lent(code, context, lent::TALLY, |code| {
        code.set(R3, R0);
        code.load(R2, R6, record::NEWCOMER);
        find_slot(code, R2);
        code.set(R1, R0);
        code.set(R0, R2);
        code.atomic(R1, word::SLOTS, Atomic::CompareAndSwap, R8);
        code.store(Stack, SPARE, R0);
        code.set(R1, 1);
        code.unless(R8, Equal, 0, |code| code.atomic(R3, word::BIRTHS, Atomic::FetchAdd, R1));
    });
    code.load(R0, R6, record::NEWCOMER);
    code.store(R6, record::NEWCOMER, R8);
    code.load(R1, Stack, SPARE);
    code.go_if(R0, Equal, R1, replaced);
    code.store(R6, record::NEWCOMER, 0);
    code.place(known);
}

/// Completes the [`DRAFT`] of a child that is made with the flags in `R9`.
pub fn draft_child(code: &mut Assembler, context: &Context<'_>) {
    use Register::R9;
    let (shares, done) = (code.label(), code.label());
    data_pages(code, context);
    code.store(Stack, DRAFT + record::HEIGHT, R0);
    code.store(Stack, DRAFT + record::DRAWN, 0);
    code.store(Stack, DRAFT + record::NEWCOMER, 0);
    code.store(Stack, DRAFT + record::PACE, Pace::Strict as i32);
    code.load(R0, R6, record::PASSED);
    code.go_if(R0, Equal, 0, done);
    code.store(Stack, DRAFT + record::PACE, Pace::Small as i32);
    code.load(R0, Stack, DRAFT + record::ID);
    code.store(Stack, DRAFT + record::NEWCOMER, R0);
    code.go_if(R9, SharesBits, libc::CLONE_VM, shares);
    // It draws its copy on its way out of the call.
    code.store(Stack, DRAFT + record::HEIGHT, 0);
    code.go_to(done);

    code.place(shares);
    code.store(Stack, DRAFT + record::CALL, 0);
    read(code, R7, context.kernel.leader, 8);
    read_id(code, context, R0);
    code.apply(R0, ShiftLeft, 32);
    code.load(R1, Stack, DRAFT + record::ID);
    code.apply(R0, Or, R1);
    code.apply(R9, And, libc::CLONE_THREAD);
    code.set_wide(R1, Newcomer::IS_THREAD);
    code.unless(R9, Equal, 0, |code| code.apply(R0, Or, R1));
    code.store(Stack, DRAFT + record::NEWCOMER, R0);
    code.place(done);
}

/// Puts the child in `R8` in the tally and goes to `done`, if it is a newcomer. If its slot is taken, this goes to `report`
/// with the word for the porter in `R0`. The child waits at its birth in that case, and during a hold. It changes `R9`.
pub fn enrol_child(code: &mut Assembler, context: &Context<'_>, report: Label, done: Label) {
    let known = code.label();
    code.load(R0, Stack, DRAFT + record::NEWCOMER);
    code.go_if(R0, Equal, 0, known);
    code.store(Stack, SPARE, -1);
    with_lent(code, context, lent::TALLY, |code| {
        code.set(R3, R0);
        code.load(R2, Stack, DRAFT + record::NEWCOMER);
        find_slot(code, R2);
        code.set(R1, R0);
        code.set(R0, 0);
        code.atomic(R1, word::SLOTS, Atomic::CompareAndSwap, R2);
        code.unless(R0, Unequal, 0, |code| {
            code.set(R1, 1);
            code.atomic(R3, word::BIRTHS, Atomic::FetchAdd, R1);
            code.load_half(R0, R3, word::HELD);
            code.store(Stack, SPARE, R0);
        });
    });
    // The rest of a `vfork` can take any time, and changes nothing.
    code.store(R6, record::CALL, 0);
    code.load(R0, Stack, DRAFT + record::NEWCOMER);
    code.set_wide(R1, BORN);
    code.apply(R0, Or, R1);
    code.load(R1, Stack, SPARE);
    code.go_if(R1, Equal, -1, report);
    code.go_if(R1, Unequal, 0, done);
    look_up(code, context, R8, 0, done);
    code.store(R0, record::FOLLOWED, 0);
    code.go_to(done);
    code.place(known);
    code.store(R6, record::CALL, 0);
}
