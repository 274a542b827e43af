"""An operator's commands: several cluster folders side by side in `ROOT`, and volumes whose pages carry a tag."""

import random
import signal
import subprocess
import tempfile
from functools import partial
from pathlib import Path

import harness
import nbd
from harness import FATEWIRE, PAGE, PIPED, Patience, SetUpFailed, need, on_exit, scratch_folder
from harness.disks import connect
from harness.processes import succeeded

ROOT = scratch_folder()

wait = Patience(step=0.1).wait
sh = partial(harness.sh, timeout=None)


class Cluster(harness.Cluster):
    """It is stopped when the script ends."""

    timeout = 100

    def __init__(self, name="cluster", binary=None, prefix=()):
        super().__init__(ROOT / name, prefix, binary or FATEWIRE)
        on_exit(self.stop, first=True)

    def fw(self, *words, check=True, **options):
        """The output goes through files, since a process that the command leaves behind would keep a pipe open."""
        options = {"timeout": self.timeout, "stdin": subprocess.DEVNULL} | options
        with tempfile.TemporaryFile("w+", dir=ROOT) as out, tempfile.TemporaryFile("w+", dir=ROOT) as err:
            done = subprocess.run(self.argv(*words), stdout=out, stderr=err, check=False, **options)
            out.seek(0), err.seek(0)
            done.stdout, done.stderr = out.read(), err.read()
        return succeeded(done) if check else done

    def show(self, *argv, **options):
        done = self.attempt(*argv, **options)
        print(
            f"$ fatewire {' '.join(map(str, argv))} -> {done.returncode}: {(done.stdout + done.stderr).strip()}",
            flush=True,
        )
        return done

    def spawn(self, *words):
        return subprocess.Popen(self.argv(*words), **PIPED)

    def pids(self):
        return super().pids() or self.pids_by_command_line()

    def kill(self, *parts):
        self.send(signal.SIGKILL, *parts)
        wait(lambda: not set(parts) & set(self.pids()), 10, 0.02)

    def kill_all(self):
        self.kill(*self.pids())

    def stop(self):
        self.binary = FATEWIRE
        super().stop()

    def healthy(self, seconds=30):
        return wait(
            lambda: all("healthy" in line for line in self.attempt("status").stdout.splitlines()[:1] or [""]),
            seconds,
            0.2,
        )

    def open(self, name, *more):
        """A client of a new export, and the export's name."""
        task = f"x{random.randrange(1 << 30)}"
        return connect(self("export", name, "--name", task, "--socket", ROOT / f"{task}.sock", *more)), task

    def fill(self, name, tag, pages=256, flush=True, *more):
        handle, task = self.open(name, *more)
        handle.pwrite(b"".join(page(tag, n) for n in range(pages)), 0)
        if flush:
            handle.flush()
        handle.shutdown()
        self("stop", task, *[word for n, word in enumerate(more) if "--tenant" in more[max(0, n - 1) : n + 1]])

    def reads(self, name, pages=256, *more):
        """What the pages hold, as {tag: count}, or the error as text."""
        try:
            handle, task = self.open(name, *more)
        except (SetUpFailed, nbd.Error) as error:
            return f"error: {error}"
        try:
            data, seen = handle.pread(pages * PAGE, 0), {}
            for n in range(pages):
                tag = tag_of(data[n * PAGE : (n + 1) * PAGE], n)
                seen[tag] = seen.get(tag, 0) + 1
            return seen
        except nbd.Error as error:
            return f"error: {error}"
        finally:
            del handle
            self.attempt("stop", task, *more, timeout=10)

    def panics(self):
        return [
            f"{log.name}: {line.strip()[:300]}"
            for log in (self.dir / "logs").glob("*.log")
            for line in open(log, errors="replace")
            if "panicked" in line
        ]


class Solo(Cluster):
    """One host with a topology file. Call own_network() first."""

    def describe(
        self, data_dir=None, head="", share="switches = 2, processors = 1, memory = 2, storage = 2", replicas=3
    ):
        self.file = ROOT / "topology.toml"
        lines = [
            "pipelines = 2",
            head,
            "[hosts.a]",
            'address = "127.0.0.1"',
            f"controllers = {[f'ctl{n}' for n in range(replicas)]}",
            f"racks.0 = {{ {share} }}",
        ]
        self.file.write_text("\n".join(lines + ([f'data_dir = "{data_dir}"'] if data_dir else [])))
        self("credentials", "--topology", self.file)
        self.up_argv = ("up", "--detach", "--topology", self.file, "--host", "a")


class Hosts(dict):
    """Hosts of one topology, each with its own folder and loopback address. Call own_network() first."""

    def __init__(self, shares, replicas, binary=None, head="pipelines = 2"):
        super().__init__({host: Cluster(host, binary) for host in shares})
        self.file, self.shares, self.replicas, self.head = ROOT / "topology.toml", shares, replicas, head
        self.write()

    def write(self):
        lines = [self.head]
        for n, (host, share) in enumerate(self.shares.items(), 1):
            lines += [
                f"[hosts.{host}]",
                f'address = "127.0.1.{n}"',
                f'ports = "{7000 + 100 * n}-{7099 + 100 * n}"',
                f"racks.0 = {{ {share} }}",
            ]
            lines += [f'controllers = ["{self.replicas[host]}"]'] if host in self.replicas else []
        self.file.write_text("\n".join(lines))
        next(iter(self.values()))("credentials", "--topology", self.file)

    def start(self, host, *more):
        return self[host].spawn("up", "--detach", "--topology", self.file, "--host", host, *more)

    def up(self, *hosts):
        for child in [self.start(host) for host in hosts or self]:
            need(child.wait(100) == 0, "up")


def page(tag, n):
    return f"<{tag}|{n}>".encode().ljust(64, b".") * 64


def tag_of(data, n):
    if data == bytes(PAGE):
        return "zeros"
    tag = bytes(data[1:64]).split(b"|")[0].decode(errors="replace")
    return tag if data == page(tag, n) else "garbage"


def tmpfs(name, size="512m"):
    """A file system of its own under ROOT."""
    path = ROOT / name
    path.mkdir()
    sh("mount", "-t", "tmpfs", "-o", f"size={size}", "none", path)
    return path


def memory_cgroup(mib):
    """A cgroup with this limit, beneath the script's own, which is removed at the end."""
    own = [line.split(":")[2] for line in Path("/proc/self/cgroup").read_text().splitlines() if ":memory:" in line]
    group = Path(f"/sys/fs/cgroup/memory{need(own, 'this needs the memory controller of cgroup v1')[0]}/{ROOT.name}")
    group.mkdir()
    on_exit(lambda: wait(lambda: not (group / "cgroup.procs").read_text(), 10) and group.rmdir())
    (group / "memory.limit_in_bytes").write_text(str(mib << 20))
    return group
