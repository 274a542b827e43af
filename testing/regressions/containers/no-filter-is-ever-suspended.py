#!/usr/bin/env python3
"""Neither the seccomp filter of whoever calls `exec`, nor that of a container that has the host's root, may be out of force.
A program in such a container must also be paged, even with the arguments of runc's child."""

import json
import os
import sys
from pathlib import Path

from harness import eventually, expect
from regressions.containers.area import play

# Runs its arguments with `setns` forbidden.
CONFINED = """
import ctypes, os, struct, sys
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 308), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""


def scene(yard, _):
    forbidden = {"names": ["kill"], "action": "SCMP_ACT_ERRNO"}
    # As a privileged container may, its init enters the mount namespace of this script.
    enter = "nsenter", f"--mount=/proc/{os.getpid()}/ns/mnt", "sh", "-c", "echo ready; exec sleep 600"
    bundle = yard.bundle("box", *enter, local="4MiB")
    config = json.loads((bundle / "config.json").read_text())
    config["linux"]["seccomp"] = {"defaultAction": "SCMP_ACT_ALLOW", "syscalls": [forbidden]}
    config["linux"]["namespaces"].remove({"type": "pid"})
    for capabilities in config["process"]["capabilities"].values():
        capabilities += ["CAP_SYS_ADMIN", "CAP_SYS_CHROOT", "CAP_SYS_PTRACE"]
    (bundle / "config.json").write_text(json.dumps(config))
    yard.runc("run", "--detach", "--bundle", bundle, "box")
    eventually("init is ready", lambda: yard.output.read_text().strip(), "ready")

    _, said = yard.call(sys.executable, "-c", CONFINED, yard.runtime, "exec", "box", "echo", "entered")
    found = {"the caller's filter holds": "entered" not in said and "setns" in said}

    (yard.folder / "init").write_text("kill -0 $$; held=$(seq 2000000); echo ready; sleep 600; :")
    yard.runc("exec", "--detach", "--pid-file", bundle / "pid", "--cwd", yard.folder, "box", "sh", "init")
    eventually("the program is ready", lambda: "ready" in yard.output.read_text())
    status = Path(f"/proc/{(bundle / 'pid').read_text()}/status").read_text()
    found["the container's filter holds"] = "Operation not permitted" in yard.output.read_text()
    found["the cap holds"] = int(status.split("RssAnon:")[1].split()[0]) < 10_000
    expect("these are untrue", [claim for claim, is_true in found.items() if not is_true], [])


play(scene)
