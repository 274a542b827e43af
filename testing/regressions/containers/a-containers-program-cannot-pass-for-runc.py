#!/usr/bin/env python3
"""runc's own processes are not paged, and runc runs without the task's seccomp filter. A container's program must get neither
favour, even with the arguments of runc's child."""

import json
from pathlib import Path

from harness import eventually, expect
from regressions.containers.area import play

SCRIPT = "mkdir /dev/shm/made; held=$(seq 2000000); echo ready; sleep 600; :"


def scene(yard, _):
    (yard.root / "init").write_text(SCRIPT)
    bundle = yard.bundle("box", "sh", "init", local="4MiB")
    config = json.loads((bundle / "config.json").read_text())
    forbidden = {"names": ["mkdir", "mkdirat", "io_uring_setup", "userfaultfd"], "action": "SCMP_ACT_ERRNO"}
    config["linux"]["seccomp"] = {"defaultAction": "SCMP_ACT_ALLOW", "syscalls": [forbidden]}
    (bundle / "config.json").write_text(json.dumps(config))
    for words in ["run", "--bundle", bundle, "box"], ["exec", "box", "sh", "init"]:
        yard.runc(words[0], "--detach", "--pid-file", bundle / words[0], *words[1:])
        output, pid = yard.output, (bundle / words[0]).read_text()
        eventually(f"after {words[0]}, it is ready", lambda output=output: "ready" in output.read_text())
        expect(f"after {words[0]}, mkdir is refused", "Operation not permitted" in output.read_text(), True)
        kib = int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])
        expect(f"after {words[0]}, its {kib} KiB are near the cap", kib < 10_000, True)


play(scene)
