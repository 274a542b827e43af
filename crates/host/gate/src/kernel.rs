//! Finds the kernel's functions and fields that the programs use, in its type information.

use std::io;
use std::sync::OnceLock;

use btfparse::{ErrorKind, Offset, Readable, TypeInformation, TypeVariant};

/// The ids of functions, and the offsets of fields.
#[derive(Debug, Default)]
pub struct Kernel {
    pub thread_by_global_id: i32,
    pub thread_by_id: i32,
    pub release_thread: i32,
    pub send_signal: i32,
    pub queue_work: i32,
    /// One of those that it lacks. Only the gate needs them.
    missing: Option<&'static str>,

    // In `task_struct`.
    pub parent: i32,
    pub flags: i32,
    /// The lowest bit says that the thread can gain no privileges.
    pub atomic_flags: i32,
    pub job_control: i32,
    pub global_id: i32,
    pub ids: i32,
    pub own_pending: i32,
    pub leader: i32,
    pub process: i32,
    pub exit_word: i32,
    pub robust_list: i32,
    pub seccomp_mode: i32,
    pub space: i32,
    pub tracer: i32,
    pub trace_flags: i32,
    pub blocked: i32,
    /// The flags for the way back to user mode, and those for each call.
    pub work: i32,
    pub call_work: i32,
    /// The flag in `work` that ends an interruptible sleep.
    pub signal_flag: i32,

    /// In `mm_struct`, to which `space` points.
    pub data_pages: i32,

    /// In `signal_struct`, to which `process` points: the wait status with which it is ending.
    pub status: i32,
    pub thread_count: i32,

    // In `pid`, to which `ids` points.
    pub level: i32,
    pub numbers: i32,
    pub number_bytes: i32,

    /// The pointers that lead from a `task_struct` to its array of open files.
    pub to_files: [i32; 3],
    // In `file`.
    pub inode: i32,
    pub socket: i32,
    /// In `inode`.
    pub device: i32,
    pub inode_number: i32,
    /// In `inode`, and in its superblock.
    pub file_system: i32,
    pub magic: i32,
    /// In `socket`, and in its operations.
    pub operations: i32,
    pub family: i32,
}

struct Bytes(Vec<u8>);

impl Readable for Bytes {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> btfparse::Result<()> {
        let found = usize::try_from(offset).ok().and_then(|offset| self.0.get(offset..)?.get(..buffer.len()));
        buffer.copy_from_slice(found.ok_or_else(|| btfparse::Error::new(ErrorKind::EOF, "it is cut short"))?);
        Ok(())
    }
}

fn lacks(what: &str) -> io::Error {
    io::Error::other(format!("this kernel has no {what}"))
}

impl Kernel {
    pub fn get() -> io::Result<&'static Self> {
        static KNOWN: OnceLock<Kernel> = OnceLock::new();
        KNOWN.get().map_or_else(|| Self::read().map(|kernel| KNOWN.get_or_init(|| kernel)), Ok)
    }

    pub fn with_all_functions(&self) -> io::Result<&Self> {
        self.missing.map_or(Ok(self), |name| Err(lacks(name)))
    }

    fn read() -> io::Result<Self> {
        const PATH: &str = "/sys/kernel/btf/vmlinux";
        let unreadable = |why: &str| io::Error::other(format!("cannot read {PATH}: {why}"));
        let bytes = std::fs::read(PATH).map_err(|error| unreadable(&error.to_string()))?;
        let types = TypeInformation::new(&Bytes(bytes)).map_err(|error| unreadable(error.message()))?;

        let found = |what: &str, value: Option<u32>| value.map(u32::cast_signed).ok_or_else(|| lacks(what));
        let mut missing = None;
        let mut function = |name| {
            let id = types.id_of(name);
            missing = missing.or(id.is_none().then_some(name));
            id.unwrap_or(0).cast_signed()
        };
        // Other kinds of thing have the names of some structures.
        let structure = |name: &str| {
            let is_it = |it: &TypeVariant| matches!(it, TypeVariant::Struct(it) if it.name().as_deref() == Some(name));
            types.get().iter().find_map(|(id, it)| is_it(it).then_some(*id))
        };
        let size = |name| found(name, structure(name).and_then(|id| types.size_of(id).ok()?.try_into().ok()));
        let field = |name, path| match structure(name).map(|id| types.offset_of(id, path)) {
            Some(Ok((_, Offset::ByteOffset(offset)))) => Ok(offset.cast_signed()),
            _ => found(&format!("{name}.{path}"), None),
        };
        Ok(Self {
            thread_by_global_id: function("bpf_task_from_pid"),
            thread_by_id: function("bpf_task_from_vpid"),
            release_thread: function("bpf_task_release"),
            send_signal: function("bpf_send_signal_task"),
            queue_work: function("bpf_task_work_schedule_resume"),
            missing,
            parent: field("task_struct", "real_parent")?,
            flags: field("task_struct", "flags")?,
            atomic_flags: field("task_struct", "atomic_flags")?,
            job_control: field("task_struct", "jobctl")?,
            global_id: field("task_struct", "pid")?,
            ids: field("task_struct", "thread_pid")?,
            own_pending: field("task_struct", "pending.signal")?,
            leader: field("task_struct", "group_leader")?,
            process: field("task_struct", "signal")?,
            exit_word: field("task_struct", "clear_child_tid")?,
            robust_list: field("task_struct", "futex.robust_list").or_else(|_| field("task_struct", "robust_list"))?,
            seccomp_mode: field("task_struct", "seccomp.mode")?,
            space: field("task_struct", "mm")?,
            tracer: field("task_struct", "parent")?,
            trace_flags: field("task_struct", "ptrace")?,
            blocked: field("task_struct", "blocked")?,
            work: field("task_struct", "thread_info.flags")?,
            call_work: field("task_struct", "thread_info.syscall_work")?,
            // The type information has no macros, and `TIF_SIGPENDING` moved when x86 took the generic flags.
            signal_flag: if fatewire_sys::kernel::is_at_least((6, 18)) { 1 << 1 } else { 1 << 2 },
            data_pages: field("mm_struct", "data_vm")?,
            status: field("signal_struct", "group_exit_code")?,
            thread_count: field("signal_struct", "nr_threads")?,
            level: field("pid", "level")?,
            numbers: field("pid", "numbers")?,
            number_bytes: size("upid")?,
            to_files: [field("task_struct", "files")?, field("files_struct", "fdt")?, field("fdtable", "fd")?],
            inode: field("file", "f_inode")?,
            socket: field("file", "private_data")?,
            device: field("inode", "i_rdev")?,
            inode_number: field("inode", "i_ino")?,
            file_system: field("inode", "i_sb")?,
            magic: field("super_block", "s_magic")?,
            operations: field("socket", "ops")?,
            family: field("proto_ops", "family")?,
        })
    }
}
