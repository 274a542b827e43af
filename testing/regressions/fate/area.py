"""Fate domains: a rack with a specification, and the times of its declarations."""

import signal
import subprocess
from pathlib import Path

from harness import Patience, Rack, read_proc, send

PATIENCE = Patience(seconds=20, step=0.02)
wait, until = PATIENCE.wait, PATIENCE.until


class FateRack(Rack):
    def __init__(self, spec=None, processors=2, memory=3, storage=2, extra=(), tables=None):
        counts = "--processors", processors, "--memory", memory, "--storage", storage
        super().__init__(*counts, "--pipelines", 2, "--blade-size", "8GiB", *extra)
        self.env["TMPDIR"] = str(self.root)
        for name in ("FATEWIRE_CREDENTIALS", "FATEWIRE_TENANT"):
            self.env.pop(name, None)
        # `strays` are tasks' processes that the rack may have lost track of.
        self.first_spec, self.strays = spec, []
        if tables:
            share = f"switches = 2, processors = {processors}, memory = {memory}, storage = {storage}"
            self.use_topology("h", share, ports=61, head=f'blade_size = "8GiB"\ntables = {{ {tables} }}')

    def __enter__(self):
        super().__enter__()
        if self.first_spec:
            self.spec(self.first_spec)
        return self

    def fw(self, *words, **options):
        return super().fw(*words, **{"cwd": self.root, **options})

    def spawn(self, *words, **options):
        return self.launch(*self.argv(*words), cwd=self.root, **{"stdin": subprocess.DEVNULL, **options})

    def role(self, role):
        """Waits for a running part with this role."""
        return until(role, lambda: next((it for it in self.rows("parts") if it["role"] == role and it["pid"]), None))

    def heal(self):
        """Starts every part that has exited, and waits until all are live and every group is whole."""

        def whole():
            status = self.status()
            for part in status["parts"]:
                if part["state"] != "live" or not part["pid"] or not alive(part["pid"]):
                    self.fw("start", part["name"], check=False)
                    return False
            rack = status["racks"][0]
            return (
                not status["stale"]
                and rack["serving"]
                and not rack["degraded_groups"]
                and not rack["rebuilding_groups"]
            )

        until("a whole rack", whole, 60, 0.1)

    def stop(self):
        for pid in self.strays:
            if str(self.root) in read_proc(pid, "environ") + read_proc(pid, "cmdline"):
                kill(pid)
        super().stop()


def kill(pid, number=signal.SIGKILL):
    send(pid, number)


def alive(pid):
    """Whether its first thread runs."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] not in "ZX"
    except OSError:
        return False


def declared(rack, task):
    """The wall clock time of the declaration that failed `task`, or None."""
    return next(
        (event["unix_ns"] for event in rack.events() if event["event"] == "declared" and task in event["tasks"]), None
    )


def ticks_after(path, when):
    return [int(word) for word in Path(path).read_text().split() if int(word) > when]
