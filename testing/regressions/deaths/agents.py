"""Tasks that obey one line at a time: programs under `run` (agent.c), and library tasks (`library-puppet`)."""
import os
import select
import subprocess
from pathlib import Path

from harness import FATEWIRE, need


class Agent:
    def __init__(self, rack, *argv, must_start=True):
        self.process = rack.launch(*argv, cwd=rack.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(rack.root / "stderr", "a"), bufsize=0)  # noqa: SIM115
        self.first = self.line(30)
        need(self.first == "ready" or not must_start, f"{argv} did not start: {self.first} {(rack.root / 'stderr').read_text()[-300:]}")

    def line(self, seconds):
        """The next line, "" once the program has ended, or None after `seconds`."""
        if select.select([self.process.stdout], [], [], seconds)[0]:
            return self.process.stdout.readline().decode().strip()

    def tell(self, *words):
        try:
            self.process.stdin.write(" ".join(map(str, words)).encode() + b"\n")
        except BrokenPipeError:
            pass

    def __call__(self, *words, seconds=10):
        self.tell(*words)
        return self.line(seconds)


def program(rack, *options, words=(), **more):
    binary = rack.path("agent") if os.path.exists(rack.path("agent")) else rack.build("agent.c")
    return Agent(rack, *rack.argv("run", "--local", "16MiB", *options, "--", binary, *words), **more)


def library(rack, name, fate, group, *regions, on="-", **more):
    return Agent(rack, Path(FATEWIRE).with_name("library-puppet"), rack.dir, name, on, fate, group, *regions, **more)


def declared(rack, task):
    """When `task` was declared dead, in seconds of the wall clock, or None."""
    return next((it["unix_ns"] / 1e9 for it in rack.events() if it["event"] == "declared" and task in it["tasks"]), None)
