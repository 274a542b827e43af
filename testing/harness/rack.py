"""A throwaway cluster on one host, in a scratch folder that also holds the script's programs and files."""

import os
import random
import signal
import socket
import subprocess
from pathlib import Path
from typing import Any, Self

from harness.cluster import Cluster
from harness.isolation import remove, scratch_folder
from harness.processes import Done, Process, sh
from harness.settings import HERE
from harness.verdicts import need, on_exit


class Rack(Cluster):
    """`with` starts it, with `shape` as the options of `up`. It ends with the block, or else with the script.

    Its commands, and any process that is given `env`, find it through FATEWIRE_DIR.
    """

    # What `stop` sends to the processes in `started`.
    last_signal = signal.SIGKILL

    def __init__(self, *shape: object, name: str = "rack") -> None:
        self.shape, self.root, self.is_closed = shape, scratch_folder(), False
        super().__init__(self.root / name)
        self.env = dict(os.environ, FATEWIRE_DIR=str(self.dir))
        self.started: list[Process] = []
        on_exit(self.close, first=True)

    def __enter__(self) -> Self:
        self.up(*self.shape)
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def argv(self, *words: object) -> list[str]:
        return list(map(str, [*self.prefix, self.binary, *words]))

    def fw(self, *words: object, **options: Any) -> Done:
        return super().fw(*words, **{"env": self.env, **options})

    def path(self, name: str) -> str:
        return str(self.root / name)

    def build(self, source: str, *flags: str, name: str | None = None) -> str:
        """Compiles a C program from the script's folder, and returns its path."""
        program = self.path(name or (HERE / source).stem)
        sh("gcc", "-O2", "-pthread", HERE / source, "-o", program, *flags, timeout=None)
        return program

    def launch(self, *words: object, **options: Any) -> Process:
        """Starts any program, which ends with the rack. The options are those of `subprocess.Popen`."""
        options.setdefault("env", self.env)
        process = subprocess.Popen(list(map(str, words)), **options)
        self.started.append(process)
        return process

    def spec(self, text: str, check: bool = True) -> Done:
        """Applies a fate specification."""
        (self.root / "fate.toml").write_text(text)
        return self.fw("fate", "apply", self.root / "fate.toml", check=check)

    def inject(self, steps: str) -> Process:
        """Starts to play faults, and returns once the first has begun."""
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        player = self.launch(*self.argv("inject", "-", "--json"), text=True, **pipes)
        assert player.stdin and player.stdout
        player.stdin.write(steps)
        player.stdin.close()
        need(player.stdout.readline(), "inject did not start")
        return player

    def use_folder(self, folder: str) -> None:
        """Has the rack start in another folder, as on a disk that the script has made."""
        self.dir, self.env["FATEWIRE_DIR"] = Path(folder), folder

    def use_topology(self, host: str, share: str, ports: int, head: str = "") -> None:
        """Has the rack start from a topology file, so that its parts keep their ports when they restart."""
        first, file = free_ports(ports), self.root / "topology.toml"
        lines = ["pipelines = 2", f'ports = "{first}-{first + ports - 1}"', head, f"[hosts.{host}]"]
        lines += ['address = "127.0.0.1"', 'controllers = ["ctl0", "ctl1", "ctl2"]', f"racks.0 = {{ {share} }}"]
        file.write_text("\n".join(lines) + "\n")
        self("credentials", "--topology", file)
        self.shape = "--topology", file, "--host", host

    def stop(self) -> None:
        for process in self.started:
            process.send_signal(self.last_signal)
        super().stop()

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.stop()
            remove(self.root)


def free_ports(count: int) -> int:
    """The first of this many free ports in a row."""
    while True:
        first = random.randrange(10000, 19000)
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            pass
