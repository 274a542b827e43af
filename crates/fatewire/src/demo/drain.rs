//! The demo's last act, in which a warm Redis leaves a drained processor blade under load.

use super::{Demo, TaskSpec, task};
use anyhow::{Context, ensure};
use fatewire_checkpoint::Criu;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

const REDIS: TaskSpec = TaskSpec { name: "redis", class: "movable", group: None, description: "" };
const CLASS: &str = "[class.movable]\nrestart = true\nmovable = true\n";
const KEYS: usize = 1 << 14;

/// A connection to Redis.
struct Client(BufReader<UnixStream>);

fn value(key: usize) -> String {
    format!("{key:08}").repeat(500)
}

impl Client {
    fn connect(socket: &Path) -> io::Result<Self> {
        UnixStream::connect(socket).map(BufReader::new).map(Self)
    }

    /// Returns the last line of the answer.
    fn ask(&mut self, command: &str) -> io::Result<String> {
        self.0.get_mut().write_all(format!("{command}\r\n").as_bytes())?;
        let mut lines = (&mut self.0).lines();
        let mut next = || lines.next().unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into()));
        next().and_then(|line| if line.starts_with('$') && line != "$-1" { next() } else { Ok(line) })
    }
}

impl Demo<'_> {
    /// Returns whether this host has what it takes. The memory blades in `killed` are started again.
    pub(super) fn drain_a_cache(&self, killed: &[String]) -> anyhow::Result<bool> {
        let has_redis = || Command::new("redis-server").arg("--version").output().is_ok();
        if !rustix::process::geteuid().is_root() || Criu::of_this_process().check().is_err() || !has_redis() {
            self.say("\n6. With root, Redis and CRIU 4.2, a warm cache would now leave a drained processor blade.")?;
            return Ok(false);
        }
        self.say("\n6. Start those blades again, and a Redis whose class has `movable = true`.")?;
        let folder = self.config.folder.root();
        let (class, socket) = (folder.join("movable.toml"), folder.join("redis.sock"));
        std::fs::write(&class, CLASS)?;
        killed.iter().try_for_each(|blade| self.run(&["start", blade]).map(drop))?;
        self.run(&["fate", "apply", &class.to_string_lossy()])?;
        let run = ["run", "--detach", "--name", REDIS.name, "--fate", REDIS.class, "--local", task::LOCAL, "--"];
        let server = ["redis-server", "--port", "0", "--save", "", "--dir", "/", "--unixsocket"];
        self.run(&[&run[..], &server, &[&socket.to_string_lossy()]].concat())?;
        let mut client = self.until("Redis does not answer", || Ok(Client::connect(&socket).ok()))?;
        (0..KEYS).try_for_each(|key| client.ask(&format!("set {key} {}", value(key))).map(drop))?;
        let blade = self.wait("Redis is not listed", |status| Some(task(status, REDIS).ok()?.processor.clone()))?;

        self.say(&format!("\n7. It holds {KEYS} values. Drain {blade} while a client reads them."))?;
        let (reads, longest) = std::thread::scope(|scope| {
            let drain = scope.spawn(|| self.show(&["drain", &blade]));
            let (mut reads, mut longest, mut left) = (0, Duration::ZERO, KEYS);
            while left > 0 {
                let (began, key) = (Instant::now(), reads % KEYS);
                let found = self.until("Redis does not answer", || {
                    let answer = client.ask(&format!("get {key}")).ok();
                    if let (None, Ok(new)) = (&answer, Client::connect(&socket)) {
                        client = new;
                    }
                    Ok(answer)
                })?;
                ensure!(found == value(key), "Redis has lost the value of {key}");
                (reads, longest, left) =
                    (reads + 1, longest.max(began.elapsed()), left - usize::from(drain.is_finished()));
            }
            drain.join().ok().context("the drain has panicked")?.map(|()| (reads, longest))
        })?;
        self.say(&format!("   All {reads} reads were right, and the longest took {longest:.0?}."))?;
        Ok(true)
    }
}
