"""Sends a recorded history to the checkers of `testing/check`, through the hidden command `fatewire judge`.

The functions here build the JSON forms of the types in `testing/check/src/record.rs`.
"""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.driver import Json

NEVER = 2**64 - 1
VARIABLE = "FATEWIRE_JUDGE"  # Names the binary that judges. The scenarios' worker processes inherit it.


def locate(binary: str) -> None:
    """Chooses the binary that judges: `binary` if it can, or else a build in this checkout.

    The second case is for audits of older releases, which have no `judge` command.
    """
    target = Path(__file__).resolve().parents[2] / "target"
    for name in (os.environ.get(VARIABLE), binary, target / "release/fatewire", target / "debug/fatewire"):
        path = shutil.which(str(name)) if name else None
        if path and subprocess.run([path, "judge", "--help"], capture_output=True, check=False).returncode == 0:
            os.environ[VARIABLE] = os.path.abspath(path)
            return
    sys.exit(f"{binary} cannot judge a history; run `cargo build --release`, or name a newer build in {VARIABLE}")


def ask(kind: str, query: Json) -> Any:
    """Returns the answer to a `Query` of `testing/check/src/query.rs`."""
    command, text = [os.environ[VARIABLE], "judge"], json.dumps({kind: query})
    return json.loads(subprocess.run(command, input=text, stdout=subprocess.PIPE, text=True, check=True).stdout)


def at(time: int) -> Json:
    return {"start": time, "end": time}


def region(name: str, taintable: bool = False) -> Json:
    times: Json = {"healed": [], "emptied": [], "rollbacks": []}
    return {"name": name, "class": "tainted" if taintable else "mirrored", "durable": False} | times


def task(name: str, admitted: int = 0, regions: Iterable[int] = ()) -> Json:
    return {
        "name": name,
        "processor": "",
        "class": "mirrored",
        "mappings": [{"region": index, "attached": at(admitted), "detached": at(NEVER)} for index in regions],
        "unrecorded": False,
        "admitted": at(admitted),
        "closed": at(NEVER),
        "core_wait": 0,
    } | dict.fromkeys(["crashed", "noticed", "delivered"], NEVER)


def operation(task: int, region: int, page: int, write: bool, value: int, start: int, end: int) -> list[object]:
    """An `Op`, as the list of its fields, which keeps a long history small. Writing zero is a discard."""
    action = "Discard" if write and not value else {"Write" if write else "Read": value % 2**64}
    return [task, region, page, action, "Unanswered" if end == NEVER else "Done", start, start, end]


def death(time: int, tasks: Iterable[int], regions: Iterable[int] = ()) -> Json:
    unused: Json = {"parts": [], "copies": {}, "rolled_back": [], "unheard": []}
    return {"declared": at(time), "tasks": list(tasks), "regions": list(regions)} | unused


def record() -> Json:
    return {"tasks": [], "regions": [], "ops": [], "deaths": [], "outages": []}
