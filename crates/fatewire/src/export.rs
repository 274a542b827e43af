//! `fatewire export`.

use crate::background;
use crate::cli::{self, Global, TaskArgs};
use crate::operate::Session;
use anyhow::Context;
use fatewire_client::{Attachment, Task, TaskKind};
use fatewire_config::Config;
use fatewire_nbd::{Catalog, Export};
use fatewire_wire::RackId;
use fatewire_wire::command::Command;
use fatewire_wire::view::PartKind;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use rustix::fs::{Mode, OFlags, Stat, fstat, lstat};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::process::ExitCode;

/// What a URI must escape in a name or a path.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// Serve regions and volumes over NBD, and print a URI for each
///
/// One task maps them all, and stays in the background until `fatewire stop`. If it fails, so do its clients'
/// pending requests, and their connections close.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qemu-img convert -n -O raw disk.img \"$(fatewire export disk)\"
  fatewire export --name cache --fate process left right
  fatewire export --listen 127.0.0.1:10809 disk")]
pub struct Args {
    /// The regions and volumes
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    #[command(flatten)]
    task: TaskArgs,
    /// The Unix socket to make, for this user alone [default: a new one in the temporary folder]
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    /// Serve over TCP, unencrypted; each URI then holds a random key, and whoever has it has the data
    #[arg(long, value_name = "ADDRESS:PORT", conflicts_with = "socket")]
    listen: Option<SocketAddr>,
    /// First fail the earlier exports of these regions and volumes, so that none of their writes can land later
    #[arg(long)]
    exclusive: bool,
}

/// Where clients connect.
enum Endpoint {
    /// The socket's path, and its file, which is kept open so that no other can get its inode number.
    Unix(PathBuf, OwnedFd),
    Tcp(SocketAddr),
}

impl Drop for Endpoint {
    /// Removes the socket's file, unless another has taken its path.
    fn drop(&mut self) {
        let identity = |file: Stat| (file.st_dev, file.st_ino);
        if let Self::Unix(path, file) = &*self
            && fstat(file).is_ok_and(|own| lstat(path).map(identity) == Ok(identity(own)))
        {
            let _ = std::fs::remove_file(path);
        }
    }
}

impl Endpoint {
    fn open(args: &Args) -> anyhow::Result<(Self, OwnedFd)> {
        if let Some(address) = args.listen {
            let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
            return Ok((Self::Tcp(listener.local_addr()?), listener.into()));
        }
        let usual = || std::env::temp_dir().join(format!("fatewire-{:016x}.nbd", rand::random::<u64>()));
        let path = std::path::absolute(args.socket.clone().unwrap_or_else(usual))?;
        // A socket file gets its mode from the umask, so this makes it private from the start. The process creates no
        // other file, so the mask need not be restored.
        rustix::process::umask(0o177.into());
        let listener = UnixListener::bind(&path);
        let listener =
            listener.with_context(|| format!("name another socket with --socket, as {path:?} cannot be made"))?;
        let file = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        Ok((Self::Unix(path, file), listener.into()))
    }

    fn uri(&self, name: &str) -> String {
        let name = percent_encode(name.as_bytes(), ESCAPED);
        match self {
            Self::Unix(path, _) => {
                format!("nbd+unix:///{name}?socket={}", percent_encode(path.as_os_str().as_bytes(), ESCAPED))
            }
            Self::Tcp(address) => format!("nbd://{address}/{name}"),
        }
    }
}

/// The core of the one pipeline that serves a mapping, if there is only one and this host has a switch of the rack.
fn home_core(config: &Config, rack: RackId, attachment: &Attachment) -> Option<usize> {
    let pipeline = attachment.extents.first()?.pipeline;
    let near = config.local().any(|part| part.kind == PartKind::Switch && part.rack == rack);
    (near && attachment.extents.iter().all(|extent| extent.pipeline == pipeline))
        .then(|| config.lane_core(rack, pipeline))
}

fn fence_earlier_exports(global: &Global, task: &Task) -> anyhow::Result<()> {
    let mut session = Session::open(global)?;
    let command = Command::FenceExports { tenant: session.tenant(), task: task.admission().task };
    session.commit_patiently(task.rack(), &command).map(drop)
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<ExitCode> {
    background::detach(|caller| {
        fatewire_net::raise_descriptor_limit();
        let (interrupt, trigger) = UnixStream::pair()?;
        for signal in [SIGINT, SIGTERM] {
            signal_hook::low_level::pipe::register(signal, trigger.try_clone()?)?;
        }
        let config = global.config()?;
        let (place, listener) = Endpoint::open(&args)?;
        let task = Task::open_in(&config, &args.task.options(global, TaskKind::Export, args.names.clone()))?;
        let (tenant, _) = config.tenant(global.tenant.as_deref())?;
        let refuse_held = |name: &String| fatewire_mount::refuse_held(&config.folder, task.rack(), (&tenant, name));
        args.names.iter().try_for_each(refuse_held).inspect_err(|_| drop(task.close(0)))?;
        if args.exclusive {
            fence_earlier_exports(global, &task).inspect_err(|_| drop(task.close(0)))?;
        }

        let secret = args.listen.is_some();
        let exports = args.names.iter().zip(task.maps()).map(|(source, attachment)| {
            let name = if secret { format!("{source}-{:032x}", rand::random::<u128>()) } else { source.clone() };
            Export::new(name, source, attachment, home_core(&config, task.rack(), attachment))
        });
        let catalog = Catalog { exports: exports.collect(), secret };
        let uris: Vec<_> = catalog.exports.iter().map(|export| place.uri(&export.name)).collect();
        let result = serde_json::json!({ "task": task.name(), "processor": task.processor(), "uris": uris });
        if args.task.name.is_none() && !global.json {
            cli::complain(&format!("serving until `fatewire stop {}`", task.name()));
        }
        // If the URIs cannot be delivered, the task is closed. Just exiting would count as a crash, and fail the other
        // tasks of its group.
        let announced = global.print(&result, || uris.join("\n")).and_then(|()| caller.release());
        announced.inspect_err(|_| drop(task.close(1)))?;
        Ok(fatewire_nbd::serve(&task, &catalog, listener, interrupt)?)
    })
}
