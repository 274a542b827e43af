//! Picks the few calls that may have brought a descriptor whose reads the pager must know of: an `open` of a device that
//! could be a server's, and a receive with control data on a Unix socket.

use std::mem::offset_of;

use fatewire_sys::bpf::assembler::Arithmetic::{Add, And, ShiftLeft, ShiftRight};
use fatewire_sys::bpf::assembler::Comparison::{AtLeast, Equal, SignedBelow, Unequal};
use fatewire_sys::bpf::assembler::Register::{R0, R1, R2, R3, R7, R8, R9, Stack};
use fatewire_sys::bpf::assembler::{Assembler, Label};

use super::Context;
use super::hooks::{ARGUMENTS, NUMBER, own_registers, small};
use super::steps::{SPARE, helper, read};
use crate::calls::OPENS;

const MINOR_BITS: i32 = 20;
/// The major number of FUSE, CUSE and `vhost-scsi`, and the first of those that the kernel hands out, as to `ublk`.
const MISCELLANEOUS: i32 = 10;
const FIRST_DYNAMIC: i32 = 234;

/// Goes to `none` unless the call that returns `R8` is one of those. It changes `R8` and `R9`.
pub fn require_arrival(code: &mut Assembler, context: &Context<'_>, none: Label) {
    let (opened, received, found) = (code.label(), code.label(), code.label());
    code.go_if(R8, SignedBelow, 0, none);
    own_registers(code);
    code.load(R1, R0, NUMBER);
    OPENS.into_iter().for_each(|number| code.go_if(R1, Equal, small(number), opened));
    code.load(R8, R0, ARGUMENTS[0]);
    code.go_if(R1, Equal, small(libc::SYS_recvmmsg), received);
    code.go_if(R1, Unequal, small(libc::SYS_recvmsg), none);

    code.load(R9, R0, ARGUMENTS[1]);
    code.set_sum(R1, Stack, SPARE);
    code.set(R2, 8);
    code.set_sum(R3, R9, i32::try_from(offset_of!(libc::msghdr, msg_controllen)).expect("it is small"));
    code.call(helper::READ_USER);
    code.go_if(R0, Unequal, 0, received);
    code.load(R0, Stack, SPARE);
    code.go_if(R0, Equal, 0, none);
    code.place(received);
    find_file(code, context);
    // Another thread may have closed the socket.
    code.go_if(R0, Equal, 0, found);
    read(code, R0, context.kernel.socket, 8);
    read(code, R0, context.kernel.operations, 8);
    read(code, R0, context.kernel.family, 4);
    code.go_if(R0, AtLeast, libc::AF_UNIX + 1, none);
    code.go_to(found);

    code.place(opened);
    find_file(code, context);
    read(code, R0, context.kernel.inode, 8);
    read(code, R0, context.kernel.device, 4);
    code.apply(R0, ShiftRight, MINOR_BITS);
    code.go_if(R0, AtLeast, FIRST_DYNAMIC, found);
    code.go_if(R0, Unequal, MISCELLANEOUS, none);
    code.place(found);
}

/// Sets `R0` to the running thread's file whose descriptor is `R8`.
pub fn find_file(code: &mut Assembler, context: &Context<'_>) {
    code.set(R0, R7);
    context.kernel.to_files.into_iter().for_each(|offset| read(code, R0, offset, 8));
    pick_file(code);
}

/// Sets `R0` to the file whose descriptor is `R8`, from the array in `R0`.
pub fn pick_file(code: &mut Assembler) {
    code.apply(R8, And, i32::MAX);
    code.apply(R8, ShiftLeft, 3);
    code.apply(R0, Add, R8);
    read(code, R0, 0, 8);
}
