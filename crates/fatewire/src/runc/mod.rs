//! `fatewire-runc`, an OCI runtime that leaves a container to runc and makes it a task.
//!
//! `create` and `run` become the pager, with runc as their program. Every other command tells that pager what it must know,
//! and then becomes runc.

mod address;
mod annotations;
mod features;
mod line;
mod start;

use self::address::Address;
use self::line::Line;
use anyhow::{Context, bail};
use fatewire_pager::ContainerRequest;
use std::io::{ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::ExitCode;

/// Whether this process was started under the runtime's name.
pub fn is_called() -> bool {
    std::env::args_os().next().is_some_and(|name| Path::new(&name).ends_with("fatewire-runc"))
}

pub fn main() -> ExitCode {
    let mut line = Line::default();
    line.read(&Vec::from_iter(std::env::args_os().skip(1))).and_then(|()| carry_out(&line)).unwrap_or_else(|error| {
        report(&line, &format!("{error:#}"));
        ExitCode::FAILURE
    })
}

fn carry_out(line: &Line) -> anyhow::Result<ExitCode> {
    match line.verb() {
        // Podman asks for their help, to learn whether a runtime has them.
        "checkpoint" | "restore" => bail!("a container whose memory is paged cannot have a checkpoint"),
        "features" => return features::print(line),
        _ => {}
    }
    if let Some(id) = line.operand(1).filter(|_| !line.has(&["help", "h"])) {
        let address = || Address::open(line.value(&["root"]).unwrap_or("/run/runc".as_ref()).as_ref(), id);
        // Where there is no pager to tell, runc has the right error.
        match line.verb() {
            "create" | "run" => return start::run(line, id, &address()?),
            "exec" => match address()?.tell(ContainerRequest::Join) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                joined => joined.with_context(|| format!("cannot exec in the container {id}"))?,
            },
            "kill" if let Some(signal) = signal_number(line.operand(2).unwrap_or("TERM")) => {
                address()?.announce(signal);
            }
            "delete" => address().iter().for_each(|it| it.announce(signal_hook::consts::SIGKILL)),
            "pause" => drop(address()?.tell(ContainerRequest::Pause)),
            _ => {}
        }
    }
    Err(line.unchanged().exec()).context("cannot run runc")
}

fn signal_number(word: &str) -> Option<i32> {
    let name = format!("SIG{}", word.to_uppercase().trim_start_matches("SIG"));
    word.parse().ok().or_else(|| (1..32).find(|number| signal_hook::low_level::signal_name(*number) == Some(&name)))
}

/// Prints an error, and adds it to runc's log, where containerd looks for it.
fn report(line: &Line, text: &str) {
    crate::cli::complain(text);
    let time = humantime::format_rfc3339_seconds(std::time::SystemTime::now()).to_string();
    let entry = if line.value(&["log-format"]).is_some_and(|format| format == "json") {
        serde_json::json!({"level": "error", "msg": text, "time": time}).to_string()
    } else {
        format!("time={time:?} level=error msg={text:?}")
    };
    if let Some(Ok(mut log)) =
        line.value(&["log"]).map(|it| std::fs::File::options().append(true).create(true).open(it))
    {
        let _ = writeln!(log, "{entry}");
    }
}
