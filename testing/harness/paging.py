"""A rack for scripts that only run programs under `fatewire run`."""

from collections.abc import Sequence
from typing import Any

from harness.processes import PIPED, Process
from harness.rack import Rack


class PagingRack(Rack):
    timeout = 120
    # The options of `up`: those that always hold, and those for which a script may give others.
    fixed_shape: tuple[object, ...] = "--blade-size", "4GiB"
    usual_shape: tuple[object, ...] = "--processors", 1, "--memory", 3, "--storage", 2

    def __init__(self, *shape: object) -> None:
        super().__init__(*self.fixed_shape, *(shape or self.usual_shape))
        # Starts the command line of each `run`.
        self.wrapper: list[object] = []

    def run(self, cap: str | None, *command: object, options: Sequence[object] = (), **more: Any) -> Process:
        """Starts a command with this much local memory, or natively if `cap` is None. `options` are those of `run`,
        and the others those of `subprocess.Popen`."""
        prefix = [*self.wrapper, self.binary, "run", "--local", cap, *options, "--"] if cap else []
        return self.launch(*prefix, *command, cwd=self.root, **(PIPED | more))

    def parts(self) -> dict[str, tuple[str, int]]:
        """The role and the process of each switch, processor blade and memory blade."""
        rows = [line.split() for line in self.fw("status", check=False).stdout.splitlines()]
        return {
            row[0]: (row[3], int(row[6]))
            for row in rows
            if len(row) > 6 and row[6].isdigit() and row[1] in ("processor", "memory", "switch")
        }

    def stop(self) -> None:
        for process in self.started:
            process.kill()
            process.wait()
        self.fw("down", check=False)
