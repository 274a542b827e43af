//! `create` and `run`, which stay as the container's pager until its last process has gone.

use super::address::Address;
use super::annotations::Annotations;
use super::line::Line;
use anyhow::{Context, bail};
use fatewire_pager::{Container, ContainerRequest, Ending, Exit};
use fatewire_sys::kernel::{self, LINK_CALLS, PAGER_CALLS};
use fatewire_wire::service::Program;
use rustix::termios::{OptionalActions, tcgetattr, tcsetattr};
use std::fs::File;
use std::io::{ErrorKind, PipeWriter, Read, Write};
use std::process::ExitCode;
use std::time::Duration;

/// How long a start waits for the container's last task to end.
const ENDING_WAIT: Duration = Duration::from_secs(20);

pub fn run(line: &Line, id: &str, address: &Address) -> anyhow::Result<ExitCode> {
    let annotations = Annotations::read(line.value(&["bundle", "b"]).unwrap_or_default().as_ref(), id)?;
    kernel::require(&[LINK_CALLS, PAGER_CALLS])?;
    // A manager restarts a container as soon as its init has ended, and its old task keeps the name until that is recorded.
    let await_ending = || {
        let pager = address.connect()?;
        pager.set_read_timeout(Some(ENDING_WAIT))?;
        ContainerRequest::AwaitEnding.send(pager)
    };
    loop {
        match await_ending().map_err(|error| (error.kind(), error)) {
            Ok(()) => bail!("container with id exists: {id}"),
            Err((ErrorKind::WouldBlock, _)) => bail!(
                "the rack has yet to record the last end of {id}, which takes a controller majority and a switch; see `fatewire status`"
            ),
            Err((ErrorKind::Interrupted, _)) => {}
            Err((ErrorKind::NotFound, _)) => break,
            Err((ErrorKind::ConnectionRefused, _)) => remove_remains(line, id, address),
            Err((ErrorKind::Other | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe, _)) => {}
            Err((_, error)) => return Err(error).context("cannot look for an earlier container of that id"),
        }
    }
    let mut caller = None;
    if line.verb() == "create" || line.has(&["detach", "d"]) {
        let (mut outcome, announcer) = std::io::pipe()?;
        if fatewire_sys::child::fork_lone_thread()?.is_some() {
            drop(announcer);
            // A pager that says nothing has failed, and has reported why.
            let mut status = [0];
            return Ok(outcome.read_exact(&mut status).map_or(ExitCode::FAILURE, |()| status[0].into()));
        }
        rustix::process::setsid()?;
        caller = Some(announcer);
    }
    let listener = address.listen().with_context(|| format!("cannot claim the id {id}"))?;
    let pid_file = line.value(&["pid-file"]).map_or(address.pid_file(), Into::into);
    let _ = std::fs::remove_file(&pid_file);
    let on_detach = caller.as_ref().map(|caller| anyhow::Ok(release(line, caller.try_clone()?))).transpose()?;
    let (thaw, stop_signal) = (thaw(line, id), annotations.stop_signal);
    let container = Container { listener: listener.try_clone()?, pid_file, on_detach, thaw, stop_signal };

    // A task's failure kills runc too, which in the foreground would have restored the terminal and deleted the container.
    let terminal = File::open("/dev/tty").ok().and_then(|terminal| Some((tcgetattr(&terminal).ok()?, terminal)));
    let ending = page(line, annotations, container);
    let has_failed = !matches!(ending, Ok(Ending::Exit(Exit::Code(0))) | Err(_));
    if has_failed && caller.is_none() && !line.has(&["keep"]) && has_made_container(line, address) {
        remove_remains(line, id, address);
    } else {
        address.clear();
    }
    if let Some((modes, terminal)) =
        terminal.filter(|_| fatewire_sys::proc::has_terminal(std::process::id().cast_signed()))
    {
        let _ = tcsetattr(terminal, OptionalActions::Now, &modes);
    }
    // The caller must not return before an error has been reported.
    std::mem::forget(caller);
    match ending? {
        Ending::Exit(Exit::NotExecuted(error)) => Err(error).context("cannot run runc"),
        Ending::Exit(exit) => Ok(exit.status().into()),
        Ending::Fate(_) => Ok(crate::run::ENDED_BY_FATE.into()),
    }
}

fn page(line: &Line, annotations: Annotations, container: Container) -> anyhow::Result<Ending> {
    let Annotations { global, cap, task, memory_on, .. } = annotations;
    let command = line.words(&["--pid-file".into(), container.pid_file.clone().into()]);
    let program = Program { command, cap: cap.cap()?, memory_on, ..Program::default() };
    crate::run::until_recorded(&global, &task, program, None, Some(container))
}

/// If runc has not, the id may be that of a container of another runtime's.
fn has_made_container(line: &Line, address: &Address) -> bool {
    line.value(&["pid-file"]).map_or(address.pid_file(), Into::into).exists()
}

/// Deletes a container whose processes have all been killed, if runc has not.
fn remove_remains(line: &Line, id: &str, address: &Address) {
    let _ = line.runc().args(["delete", id]).output();
    address.clear();
}

/// Makes the function that lets the waiting command exit with runc's status.
fn release(line: &Line, mut caller: PipeWriter) -> Box<dyn FnOnce(u8)> {
    // A container with a terminal does not share standard error, so its manager may wait for that to close.
    let null = line.value(&["console-socket"]).and_then(|_| File::create("/dev/null").ok());
    Box::new(move |status| {
        let _ = null.map(rustix::stdio::dup2_stderr);
        let _ = caller.write_all(&[status]);
    })
}

fn thaw(line: &Line, id: &str) -> Box<dyn Fn()> {
    let (line, id) = (line.clone(), id.to_owned());
    Box::new(move || {
        let mut resume = line.runc();
        resume.args(["resume", &id]);
        std::thread::spawn(move || resume.output());
    })
}
