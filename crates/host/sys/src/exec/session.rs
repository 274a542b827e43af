//! Starts a process in a session of its own, without a fork.
//!
//! `Command` would fork for that, which write-protects all of a part's memory. Its heartbeats and its
//! [watchdog](crate::watchdog) then take page faults, and on a busy host wait seconds behind ordinary threads.

use crate::raw::check;
use fatewire_wire::service::Account;
use rustix::process::{DumpableBehavior, Pid, WaitOptions, dumpable_behavior, set_dumpable_behavior, waitpid};
use std::ffi::{CString, c_char, c_int, c_void};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};

const STACK_WORDS: usize = 4096;

/// The children that share this process's memory, and what that allowed before the first of them. A child's change of user makes
/// the memory undumpable, which keeps that user out of it.
static SHARERS: Mutex<(usize, DumpableBehavior)> = Mutex::new((0, DumpableBehavior::NotDumpable));

/// How a process starts. Its working folder is `/`.
pub struct Session {
    /// Its standard input. Neither this nor `output` may be a standard descriptor.
    pub input: OwnedFd,
    /// Its standard output and error.
    pub output: OwnedFd,
    /// The descriptors that it has under their present numbers.
    pub kept: Vec<OwnedFd>,
    /// The user that it becomes for good. Only root can name one.
    pub account: Option<Account>,
    /// Its mask for new files.
    pub umask: u32,
}

/// All that the child reads, and where it leaves its error.
struct Orders<'a> {
    session: &'a Session,
    program: CString,
    argv: Vec<*const c_char>,
    envp: Vec<*const c_char>,
    mask: libc::sigset_t,
    errno: AtomicI32,
}

impl Session {
    /// Executes the program and arguments of `command` as `arg0`, with only the variables that it sets. Returns the child's id.
    pub fn start(&self, command: &Command, arg0: &str) -> io::Result<Pid> {
        let words = [arg0.as_bytes()].into_iter().chain(command.get_args().map(OsStrExt::as_bytes));
        let words = words.map(CString::new).collect::<Result<Vec<_>, _>>()?;
        let variables = command.get_envs().filter_map(|(name, it)| Some([name.as_bytes(), it?.as_bytes()].join(&b'=')));
        let variables = variables.map(CString::new).collect::<Result<Vec<_>, _>>()?;
        let list = |all: &[CString]| all.iter().map(|it| it.as_ptr()).chain([std::ptr::null()]).collect();
        let program = CString::new(command.get_program().as_bytes())?;
        // SAFETY: zeros are a valid set of signals.
        let [mask, mut all]: [libc::sigset_t; 2] = unsafe { std::mem::zeroed() };
        let (argv, envp, mut stack) = (list(&words), list(&variables), vec![0_u128; STACK_WORDS]);
        let mut orders = Orders { session: self, program, argv, envp, mask, errno: AtomicI32::new(0) };

        let sharers = || SHARERS.lock().unwrap_or_else(PoisonError::into_inner);
        let mut before = sharers();
        *before = (before.0 + 1, if before.0 == 0 { dumpable_behavior()? } else { before.1 });
        drop(before);
        // SAFETY: this thread waits until the child has executed or exited, so the orders and the stack outlive their use. The
        // child writes to nothing else but this thread's `errno`, and no handler runs in it.
        let child = unsafe {
            libc::sigfillset(&raw mut all);
            libc::pthread_sigmask(libc::SIG_SETMASK, &raw const all, &raw mut orders.mask);
            let (top, flags) = (stack.as_mut_ptr_range().end, libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD);
            let id = libc::clone(begin, top.cast(), flags, (&raw mut orders).cast());
            let child = check(id).map(|_| Pid::from_raw_unchecked(id));
            libc::pthread_sigmask(libc::SIG_SETMASK, &raw const orders.mask, std::ptr::null_mut());
            child
        };
        let mut after = sharers();
        after.0 -= 1;
        if after.0 == 0 {
            // It otherwise stays as the kernel has made it, which is stricter.
            let _ = set_dumpable_behavior(after.1);
        }
        drop(after);
        match (child?, orders.errno.load(SeqCst)) {
            (child, 0) => Ok(child),
            (child, errno) => {
                rustix::io::retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()))?;
                Err(io::Error::from_raw_os_error(errno))
            }
        }
    }
}

/// The child's life. It shares its parent's memory, so it only makes system calls.
extern "C" fn begin(orders: *mut c_void) -> c_int {
    // SAFETY: the parent has passed its orders, whose lists end in a null. The C library's own calls for a change of user would
    // signal the parent's threads, so those are raw.
    unsafe {
        let Orders { session, program, argv, envp, mask, errno } = &*orders.cast::<Orders<'_>>();
        for signal in 1..=libc::SIGRTMAX() {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &raw mut action);
            // Rust's runtime ignores SIGPIPE.
            if action.sa_sigaction != libc::SIG_IGN || signal == libc::SIGPIPE {
                libc::signal(signal, libc::SIG_DFL);
            }
        }
        libc::umask(session.umask & 0o777);
        let becomes = |Account { uid, gid, groups }: &Account| {
            libc::syscall(libc::SYS_setgroups, groups.len(), groups.as_ptr()) == 0
                && libc::syscall(libc::SYS_setgid, *gid) == 0
                && libc::syscall(libc::SYS_setuid, *uid) == 0
        };
        let standard = [&session.input, &session.output, &session.output];
        let is_ready = (0..).zip(standard).all(|(number, it)| libc::dup2(it.as_raw_fd(), number) == number)
            && session.kept.iter().all(|it| libc::fcntl(it.as_raw_fd(), libc::F_SETFD, 0) == 0)
            && libc::chdir(c"/".as_ptr()) == 0
            && libc::setsid() > 0
            && session.account.iter().all(becomes);
        if is_ready {
            libc::sigprocmask(libc::SIG_SETMASK, mask, std::ptr::null_mut());
            libc::execve(program.as_ptr(), argv.as_ptr(), envp.as_ptr());
        }
        errno.store(*libc::__errno_location(), SeqCst);
        libc::_exit(127)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs::File;

    #[test]
    fn a_child_has_what_it_was_given_and_a_failed_start_is_an_error() {
        let ((reader, writer), null) = (io::pipe().unwrap(), || OwnedFd::from(File::open("/dev/null").unwrap()));
        let session = Session { input: null(), output: writer.into(), kept: vec![null()], account: None, umask: 0o27 };
        let script =
            format!("echo $0 $WORD $PWD $(umask); test -e /proc/self/fd/{} && echo kept", session.kept[0].as_raw_fd());
        let child = session.start(Command::new("/bin/sh").args(["-c", &script]).env("WORD", "given"), "named").unwrap();
        assert_eq!(session.start(&Command::new("/missing"), "it").unwrap_err().kind(), io::ErrorKind::NotFound);
        drop(session);
        assert_eq!(io::read_to_string(reader).unwrap(), "named given / 0027\nkept\n");
        waitpid(Some(child), WaitOptions::empty()).unwrap();
    }
}
