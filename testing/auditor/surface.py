"""Checks what scripts and tenants rely on: JSON fields, exit statuses, isolation and quotas."""

import json
import random
import signal
import sys
import time

from harness.driver import Json, send, wait_for

from .history import stamp
from .nbd import Disk
from .rack import EDGES, SIZE, AuditRack, Program
from .scorecard import Scorecard

# A field's type, or the set of its values.
Shape = dict[str, object]
NUMBER = int | float
REGION: Shape = {"name": str, "state": {"healthy", "degraded", "tainted", "lost", "unavailable"}, "blades": list}
STATUS: dict[str, Shape] = {
    "parts": {
        **dict.fromkeys(["name", "host", "data_dir"], str),
        **dict.fromkeys(["rack", "epoch"], int),
        "kind": {"processor", "memory", "storage", "switch", "controller"},
        "state": {"live", "suspect", "dead", "joining"},
        "role": {"active", "standby", "leader", "follower", None},
        "pid": int | None,
    },
    "tasks": {
        **dict.fromkeys(["name", "processor", "tenant", "class"], str),
        **dict.fromkeys(["local_bytes", "remote_bytes"], int),
        "state": {"running", "exited", "failed"},
        "pid": int | None,
        "blades": list,
        "cause": str | None,
    },
    "regions": REGION,
    "volumes": REGION,
}
DECLARED: Shape = {"unix_ns": int, "rack": int, "cause": str, "part": str | None, "epoch": int | None}
DECLARED |= {"tasks": list, "regions": list}
PAGES: Shape = {**dict.fromkeys(["ops_per_s", "p50_us", "p99_us", "p999_us"], NUMBER), "wrong": {0}, "errors": {0}}
FATE: Shape = {"tasks": int, "missed": {0}, "extra": {0}, "late_acks": {0}}
FATE |= dict.fromkeys(["declared_to_last_notice_ms", "kill_to_last_notice_ms", "kill_to_last_exit_ms"], NUMBER)
RUN = ["run", "--local", "8MiB"]


def misfits(row: Json, shape: Shape) -> list[str]:
    def fits(value: object, wanted: object) -> bool:
        return value in wanted if isinstance(wanted, set) else isinstance(value, wanted)  # type: ignore[arg-type]

    return [f"`{key}` in {row}" for key, wanted in shape.items() if key not in row or not fits(row[key], wanted)]


def statuses(rack: AuditRack, score: Scorecard) -> None:
    for wanted, args in [
        (7, [*RUN, "--", "sh", "-c", "exit 7"]),
        (-signal.SIGSEGV, [*RUN, "--", "sh", "-c", "kill -SEGV $$"]),
        (127, [*RUN, "--", "no-such-program"]),
        (126, [*RUN, "--", "/etc/passwd"]),
        (125, [*RUN, "--fate", "nonesuch", "--", "true"]),
        (125, [*RUN, "--on", "r0-mem0", "--", "true"]),
        (125, [*RUN, "--map", f"nonesuch:{rack.folder}/file", "--", "true"]),
        (125, ["run", "--local", "much", "--", "true"]),
        (2, ["region", "create", "bad", "--size", "much"]),
        (1, ["region", "create", "huge", "--size", "1TiB"]),
        (1, ["region", "create", "bad", "--size", "1MiB", "--on", "r0-disk0"]),
        (1, ["region", "create", "bad", "--size", "1MiB", "--rack", "9"]),
        (1, ["export", "nonesuch"]),
        *[(1, [verb, "nonesuch"]) for verb in ("stop", "why", "logs", "what-if", "start", "drain", "declare-dead")],
    ]:
        done = rack.call(*args)
        said = wanted in (7, -signal.SIGSEGV) or (done.stderr and "panicked" not in done.stderr)
        score.check("interface", done.returncode == wanted and said, f"{args} gave {done.returncode}: {done.stderr}")
    for line in [
        "volume create vol --size 1.5M",
        "export vol --name served",
        *["region list", "volume list", "tenant list", "controller list", "fate rules", "scrub", "what-if r0-mem0"],
        *["drain r0-mem3", "undrain r0-mem3", "restart r0-mem3", "declare-dead r0-mem3", "stop served"],
        *["region create reg --size 1MiB", "region reset reg", "up --detach", f"fate check {rack.folder}/fate.toml"],
    ]:
        done = rack.call("--json", *line.split())
        try:
            json.loads(done.stdout)
            score.check("interface", done.returncode == 0, f"{line}: {done.stderr}")
        except ValueError:
            score.check("interface", False, f"`{line} --json` printed {done.stdout!r} {done.stderr}")
    rack.heal()


def isolation(rack: AuditRack, score: Scorecard) -> None:
    ann, bob = rack.folder / "ann.key", rack.folder / "bob.key"
    for key in (ann, bob):
        rack.must("credentials", "--tenant", key.stem, "--out", str(key))
        for name in ("same", f"{key.stem}-secret"):
            rack.must("region", "create", name, "--size", SIZE, "--fate", "tainted", key=key)
    disks = {}
    for key in (ann, bob):
        uri = rack.must("export", "same", "--name", f"{key.stem}-task", "--group", "team", "--fate", "tainted", key=key)
        disks[key] = Disk(uri.strip())
    rack.must(*RUN, "--detach", "--name", "ann-service", "--", "sh", "-c", "echo ann-secret; sleep 600", key=ann)
    for page in EDGES:
        disks[ann].write(page, stamp("same", page, 1))
        score.check("tenants", disks[bob].try_read(page) == stamp("", 0, 0), "two tenants share a name's pages")
    disks[bob].write(0, stamp("same", 0, 2))
    for line in [
        *[f"region {verb} ann-secret" for verb in ("reset", "delete", "untaint")],
        *["export ann-secret", "stop ann-task", "logs ann-service", "what-if --task ann-task"],
        *["export ann-secret --tenant ann", "stop ann-task --tenant ann", "logs ann-service --tenant ann"],
        *["region reset same --tenant ann", "region create gift --size 1MiB --tenant ann"],
        *["declare-dead r0-mem0", "drain r0-mem0", "tenant set bob --memory 1TiB", "tenant user bob root"],
        *[f"fate apply {rack.folder}/fate.toml", f"run --local 8MiB --map ann-secret:{rack.folder}/file -- true"],
    ]:
        score.check("tenants", rack.call(*line.split(), key=bob).returncode, f"bob may `{line}`")
    send(rack.rows("tasks")["bob-task"]["pid"], signal.SIGKILL)
    score.check("tenants", wait_for(lambda: "bob-task" in rack.deaths()), "a crash was not declared")
    score.check("tenants", disks[ann].try_read(0) == stamp("same", 0, 1), "a domain crossed to another tenant")
    for line in ["status", "region list", "events", "what-if r0-mem0 r0-mem1 r0-mem2 r0-mem3", "tenant list"]:
        for form in ([], ["--json"]):
            shown = rack.call(*line.split(), *form, key=bob).stdout
            score.check("tenants", "ann-" not in shown, f"`{line}` shows bob what is ann's")
    rack.must("stop", "ann-task", key=ann)
    rack.must("region", "delete", "same", key=ann)
    rack.must("region", "create", "reused", "--size", SIZE, key=bob)
    fresh = Disk(rack.must("export", "reused", key=bob).strip())
    score.check("tenants", all(fresh.try_read(page) == stamp("", 0, 0) for page in EDGES), "a freed page was shown")


def quotas(rack: AuditRack, score: Scorecard) -> None:
    rack.must("tenant", "set", "small", "--memory", "64MiB", "--storage", "8MiB", "--tasks", "1", "--regions", "3")
    for allowed, line in [
        (False, "region create a --size 65MiB"),
        (True, "region create a --size 64MiB"),
        (False, "region create b --size 4096"),
        (False, "volume create c --size 9MiB"),
        (True, "volume create c --size 8MiB"),
        (True, "export c --name one"),
        (False, "export c --name two"),
        (True, "stop one"),
        (True, "region delete a"),
    ]:
        done = rack.call(*line.split(), "--tenant", "small")
        score.check("tenants", done.returncode == 0 if allowed else "quota" in done.stderr, f"{line}: {done}")
    neighbour = Program(rack, "neighbour")
    neighbour.progresses()
    greedy = rack.call(*RUN, "--tenant", "small", "--", sys.executable, "-c", "b'1' * 200_000_000")
    score.check("tenants", greedy.returncode == 123 and "quota" in greedy.stderr, f"over its quota: {greedy}")
    again = ["region", "create", "a", "--size", "64MiB", "--tenant", "small"]
    score.check("tenants", wait_for(lambda: rack.call(*again).returncode == 0, 10), "a dead task kept its quota")
    row = rack.rows("tasks")["neighbour"]
    capped = row["remote_bytes"] > 0 and row["local_bytes"] > 0
    score.check("interface", capped, f"a paged program's bytes are not in status: {row}")
    neighbour.judge(score, rack.deaths())


def mapped_files(rack: AuditRack, score: Scorecard) -> None:
    """Taint passes from one unmodified program to another through a file, and a clean exit passes none."""
    rack.must("region", "create", "board", "--size", "1MiB", "--fate", "tainted")
    board = rack.folder / "board"
    mapping = ["--map", f"board:{board}"]
    rack.call(*RUN, *mapping, "--", "sh", "-c", f"echo first > {board}; exit 1")
    reader = Program(rack, "reader", *mapping, command=["sh", "-c", f"head -n 1 {board}; cat"])
    idler = Program(rack, "idler", *mapping, command=["sh", "-c", "echo ready; cat"])
    score.check("3", wait_for(lambda: reader.out.read_text() == "first\n"), "a mapped file lost a write")
    wait_for(idler.out.read_text)
    began = time.time_ns()
    rack.call(*RUN, *mapping, "--name", "writer", "--", "sh", "-c", f"echo second > {board}; kill -KILL $$")
    wait_for(lambda: reader.process.poll() is not None, 10)
    declared = rack.deaths(began)
    score.check("7", set(declared) == {"writer", "reader"}, f"taint through a file ended {declared}")
    reader.judge(score, declared)
    idler.judge(score, declared)


def play(rack: AuditRack, score: Scorecard, _draw: random.Random, _seconds: float) -> None:
    # `bench fate` runs first, since it refuses to kill a blade that other tasks use.
    fate = json.loads(rack.must("bench", "fate", "--tasks", "20", "--json"))
    rack.must("up", "--detach")
    rack.heal()
    for part in (statuses, isolation, quotas, mapped_files):
        part(rack, score)
    rack.kill("r0-proc2")
    status = rack.status()
    rack.heal()
    rows = [(row, shape) for table, shape in STATUS.items() for row in status[table]]
    rows += [(event, DECLARED) for event in rack.events("declared")]
    rows.append((json.loads(rack.must("bench", "pages", "--seconds", "1", "--size", "8MiB", "--json")), PAGES))
    for row, shape in [*rows, (fate, FATE)]:
        score.tally("interface", len(shape), misfits(row, shape))
