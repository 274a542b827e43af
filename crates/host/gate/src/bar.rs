//! Security hooks that keep a dead file system from answering out of its cache.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use fatewire_sys::bpf::assembler::Assembler;
use fatewire_sys::bpf::assembler::Comparison::{Equal, Unequal};
use fatewire_sys::bpf::assembler::Register::{R1, R2};
use fatewire_sys::bpf::{self, Trigger};

use crate::kernel::{Kernel, lacks};
use crate::programs::LICENCE;

/// Until it is dropped, every lookup, open, read and listing on one disk's file system fails with `EIO`.
#[derive(Debug)]
pub struct Bar {
    _links: [OwnedFd; 2],
}

impl Bar {
    /// Bars the disk that has this sequence number, which the kernel never reuses. It has no effect unless `bpf` is among the
    /// kernel's security modules.
    pub fn new(disk_sequence: u64) -> io::Result<Self> {
        let kernel = Kernel::get()?;
        let attach = |hook: Option<i32>, to_inode: &[i32]| {
            let mut code = Assembler::default();
            let other = code.label();
            for offset in [&[0], to_inode, &[kernel.file_system], &kernel.to_disk_sequence].concat() {
                code.load(R1, R1, offset.try_into().map_err(io::Error::other)?);
                code.go_if(R1, Equal, 0, other);
            }
            code.set_wide(R2, disk_sequence);
            code.go_if(R1, Unequal, R2, other);
            code.give(-libc::EIO);
            code.place(other);
            code.give(0);
            let hook = Trigger::Hook(hook.ok_or_else(|| lacks("security hooks for BPF"))?);
            bpf::attach_to_hook(bpf::load("fw_bar", hook, LICENCE, &code.finish(), None)?.as_fd())
        };
        Ok(Self { _links: [attach(kernel.may_use_inode, &[])?, attach(kernel.may_use_file, &[kernel.inode])?] })
    }
}
