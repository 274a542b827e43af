//! The demo's last act, in which a warm Redis leaves a drained processor blade.

use super::{Demo, TaskSpec, task};
use anyhow::ensure;
use fatewire_checkpoint::Criu;
use fatewire_control_state::status::TaskHealth;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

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
    /// Returns whether Redis has moved. The memory blades in `killed` are started again.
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

        // A move is refused while another process has a Unix connection to the program.
        drop(client);
        self.say(&format!("\n7. It holds {KEYS} values. Drain {blade}, on which it runs."))?;
        self.show(&["drain", &blade])?;
        let home = self.wait("Redis is not listed", |status| {
            let mut running = status.tasks.iter().filter(|it| it.state == TaskHealth::Running);
            running.find(|it| it.name == REDIS.name).map(|it| it.processor.clone())
        })?;
        let mut client = self.until("Redis does not answer", || Ok(Client::connect(&socket).ok()))?;
        for key in 0..KEYS {
            ensure!(client.ask(&format!("get {key}"))? == value(key), "Redis has lost the value of {key}");
        }
        ensure!(home != blade, "Redis has not left {blade}");
        self.say(&format!("   It runs on {home}, and all {KEYS} values are right."))?;
        Ok(true)
    }
}
