//! Where a container's pager listens: on a socket beside runc's own record of the container.

use anyhow::{Context, ensure};
use fatewire_pager::ContainerRequest;
use std::fs::{DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

/// The longest id that fits in a socket's address.
const ID_BYTES_MAX: usize = 80;

pub struct Address {
    root: PathBuf,
    /// The folder is reached through this, since its path may be too long for a socket's address.
    folder: File,
    id: String,
}

impl Address {
    pub fn open(root: &Path, id: &str) -> anyhow::Result<Self> {
        ensure!(id.len() <= ID_BYTES_MAX && !id.contains('/'), "an id has no slash, and at most {ID_BYTES_MAX} bytes");
        let folder = DirBuilder::new().recursive(true).mode(0o700).create(root).and_then(|()| File::open(root));
        let folder = folder.with_context(|| format!("cannot open {}", root.display()))?;
        Ok(Self { root: std::path::absolute(root)?, folder, id: id.into() })
    }

    /// No id can have an at sign, and runc takes only folders for containers.
    fn socket(&self) -> String {
        format!("/proc/self/fd/{}/{}@pager", self.folder.as_raw_fd(), self.id)
    }

    /// The pid file of a container whose manager has asked for none.
    pub fn pid_file(&self) -> PathBuf {
        self.root.join(format!("{}@pid", self.id))
    }

    pub fn listen(&self) -> io::Result<UnixListener> {
        let listener = UnixListener::bind(self.socket())?;
        listener.set_nonblocking(true)?;
        Ok(listener)
    }

    pub fn connect(&self) -> io::Result<UnixStream> {
        UnixStream::connect(self.socket())
    }

    pub fn tell(&self, request: ContainerRequest) -> io::Result<()> {
        request.send(self.connect()?)
    }

    /// Says that init is about to get `signal`. It does not wait, since a pager whose container has ended never answers.
    pub fn announce(&self, signal: i32) {
        let request = ContainerRequest::Signal(signal, std::os::unix::process::parent_id().cast_signed());
        let _ = self.connect().and_then(|pager| request.post(&pager));
    }

    /// Removes those of the pager's files that exist.
    pub fn clear(&self) {
        let _ = std::fs::remove_file(self.pid_file());
        let _ = std::fs::remove_file(self.socket());
    }
}
