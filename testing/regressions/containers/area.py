"""Containers: a root file system, and the command lines of runc and Podman on it."""

import contextlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from harness import FATEWIRE, PagingRack, eventually, expect, main

REDIS = "redis-server", "--save", "", "--enable-debug-command", "yes", "--repl-diskless-sync-delay", "0"
FILL = "for i = 1, 2000 do redis.call('set', ARGV[1] .. ':' .. i, string.rep(redis.sha1hex(ARGV[1] .. i), 50)) end"


def write_wrapper(folder, cluster, **settings):
    """Returns the path of a runtime with these `FATEWIRE_` variables, since managers pass on none of the script's."""
    usual = {"dir": cluster, "gate": os.environ.get("FATEWIRE_GATE", ""), "permit": "fate group on memory-on"}
    variables = [f"FATEWIRE_{name.upper()}={shlex.quote(str(value))}" for name, value in (usual | settings).items()]
    link, wrapper = folder / "fatewire-runc", folder / "wrapped-runc"
    if not link.exists():
        link.symlink_to(Path(shutil.which(FATEWIRE)).resolve())
    wrapper.write_text(f'#!/bin/sh\n{" ".join(variables)} exec {link} "$@"\n')
    wrapper.chmod(0o755)
    return wrapper


class Yard:
    def __init__(self, rack):
        self.rack, self.folder = rack, rack.root
        self.root, self.runtime = self.folder / "root", write_wrapper(self.folder, rack.env["FATEWIRE_DIR"])
        self.count = 0
        for program in ("busybox", "redis-server", "redis-cli"):
            self.add(program)
        subprocess.run(["chroot", self.root, "/bin/busybox", "--install", "-s", "/bin"], check=True)
        rack.build("filler.c", "-static", name="root/bin/filler")

    def add(self, program):
        path = shutil.which(program)
        libraries = re.findall(
            r"/\S+", subprocess.run(["ldd", path], capture_output=True, text=True, check=False).stdout
        )
        for source, target in [(path, f"/bin/{program}"), *zip(libraries, libraries, strict=True)]:
            (self.root / target[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, self.root / target[1:])

    def cgroup(self, name):
        """A relative path, which runc puts beneath the test's own cgroup."""
        return f"{self.folder.name}-{name}"

    def annotations(self, **notes):
        notes = {"local": "32MiB"} | notes
        return {"fatewire." + name.replace("_", "-"): value for name, value in notes.items()}

    def options(self, **notes):
        return [f"--annotation={key}={value}" for key, value in self.annotations(**notes).items()]

    def bundle(self, name, *command, terminal=False, **notes):
        folder = self.folder / "bundles" / name
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        subprocess.run(["runc", "spec"], cwd=folder, check=True)
        config = json.loads((folder / "config.json").read_text())
        config["root"]["path"] = str(self.root)
        config["process"] |= {"terminal": terminal, "args": command}
        config["linux"]["cgroupsPath"] = self.cgroup(name)
        config["annotations"] = self.annotations(**notes)
        (folder / "config.json").write_text(json.dumps(config))
        return folder

    def call(self, *command):
        """Its status and its output so far. That goes to a file, since a container may keep it open."""
        self.count += 1
        self.output = self.folder / f"output{self.count}"
        command = [*self.rack.wrapper, *command]
        with self.output.open("a") as output:
            status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, timeout=120)
        return status, self.output.read_text().strip()

    def must(self, *command):
        status, output = self.call(*command)
        expect(f"{' '.join(map(str, command))} said {output!r}, and gave", status, 0)
        return output

    def runc(self, *words):
        return self.must(self.runtime, *words)

    def state(self, name):
        return json.loads(self.runc("state", name))

    def start(self, name, *command, **notes):
        """Returns the id of its init."""
        self.runc("create", "--bundle", self.bundle(name, *command, **notes), name)
        output, init = self.output, self.state(name)["pid"]
        self.runc("start", name)
        eventually(f"{name} is ready", lambda: "ready" in output.read_text())
        return init

    def task(self, name):
        return self.rack.task(name) or {}

    def await_end(self, name, state):
        eventually(f"{name} has ended", lambda: self.task(name)["state"] != "running")
        expect(f"the state of {name} ({self.task(name)['cause']})", self.task(name)["state"], state)


class Podman:
    def __init__(self, yard, afterwards):
        # Podman's own default for the limits needs CAP_SYS_RESOURCE.
        (yard.folder / "containers.conf").write_text(
            '[containers]\ndefault_ulimits = ["nofile=1024:1024", "nproc=4096:4096"]\n'
        )
        os.environ["CONTAINERS_CONF"] = str(yard.folder / "containers.conf")
        self.yard, self.command = yard, ["podman", f"--runtime={yard.runtime}", "--root=/run/images"]
        self.command += ["--storage-driver=vfs", "--cgroup-manager=cgroupfs", "--events-backend=file"]
        afterwards.callback(remove_cgroups, yard.cgroup("all"))
        afterwards.callback(yard.call, *self.command, "rm", "--all", "--force", "--time=0")

    def run(self, name, options, command):
        walls = "--network=host", "--cgroups=no-conmon", f"--cgroup-parent={self.yard.cgroup('all')}"
        return self.yard.call(
            *self.command, "run", f"--name={name}", *walls, *options, "--rootfs", self.yard.root, *command
        )

    def id(self, name):
        return self.yard.must(*self.command, "inspect", "--format={{.Id}}", name)

    def exec(self, name, *command):
        return self.yard.call(*self.command, "exec", name, *command)

    def do(self, verb, name):
        self.yard.must(*self.command, {"resume": "unpause"}.get(verb, verb), name)

    def is_running(self, name):
        return name in self.yard.must(*self.command, "ps", "--format={{.Names}}").split()

    def restart(self, name):
        self.do("start", name)


def play(scene):
    """Runs `scene` in a mount namespace with its own `/run`, where runc and its managers keep their state."""
    if not os.environ.get("HAS_OWN_RUN"):
        mounts = 'mount -t tmpfs run /run && mount -t tmpfs shm /dev/shm && HAS_OWN_RUN=1 exec "$@"'
        os.execvp(
            "unshare",
            ["unshare", "--mount", "--net", "sh", "-c", f"ip link set lo up && {mounts}", "sh", *sys.orig_argv],
        )

    def test():
        with PagingRack() as rack, contextlib.ExitStack() as afterwards:
            afterwards.callback(remove_containers)
            scene(Yard(rack), afterwards)
        return False, "all was as with runc"

    main(test)


def remove_cgroups(name):
    """Unlike `glob`, `walk` passes over other tests' cgroups that go meanwhile."""
    for folder, _, _ in os.walk("/sys/fs/cgroup"):
        if Path(folder).name == name:
            os.rmdir(folder)


def remove_containers():
    for state in list(Path("/run").glob("**/state.json")):
        subprocess.run(["runc", "--root", state.parents[1], "delete", "--force", state.parent.name], check=False)
