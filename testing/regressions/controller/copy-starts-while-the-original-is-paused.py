#!/usr/bin/python3
# id: recover-6
# variants: MODE=cut
"""As admin-13b, but the original's replica is paused while the snapshot starts, so it does not answer.

With MODE=cut the original's host is cut off instead, until the snapshot runs.
The original must go on serving afterwards. CONTROL=1 does not start the snapshot.
"""

import json
import os
import shlex
import signal
import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until

DATA = b"the data" * 512
SWITCHES = 2
SHARE = f'controllers = ["ctl0"]\nracks.0 = {{ switches = {SWITCHES}, processors = 1, memory = 2, storage = 2 }}'


def test():
    with Hosts({"a": SHARE}, later=["spare"]) as hosts:
        a, spare = hosts["a"], hosts["spare"]
        until("the rack to serve", a.serving)
        a("volume", "create", "v", "--size", "1MiB")
        subprocess.run(["cp", "-a", a.dir, spare.dir], check=False)
        # The original's folder is not on the spare machine.
        description = json.loads((spare.dir / "cluster.json").read_text())
        description["home"]["path"] += "-elsewhere"
        (spare.dir / "cluster.json").write_text(json.dumps(description))
        handle = connect(a.export("v", "--name", "bystander")[0])
        if not write(handle, DATA, seconds=30, flush=True):
            raise SetUpFailed("the first write failed")

        hosts.write_topology(a="spare")
        up = ("up", "--detach", "--wait", "5s", "--topology", hosts.root / "topology.toml", "--host", "a")
        replica = a.pids()["ctl0"]
        is_cut = os.environ.get("MODE") == "cut"
        hosts.cut(["a"], ["spare"]) if is_cut else os.kill(replica, signal.SIGSTOP)
        # Another machine would not see the original's processes. The snapshot's own end with their namespace.
        steps = [up, *(("declare-dead", f"a-r0-switch{number}") for number in range(SWITCHES)), up]
        script = "; ".join(shlex.join(spare.argv(*step)) for step in steps)
        if is_cut:
            heal = (shlex.join([*hosts[name].prefix, "nft", "flush", "ruleset"]) for name in ("a", "spare"))
            script = "; ".join([shlex.join(spare.argv(*up)), *heal, script, "sleep 2"])
        if not CONTROL:
            subprocess.run(["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script], check=False)
        os.kill(replica, signal.SIGCONT)
        time.sleep(3)
        got = read(handle, len(DATA))
        state = a.status()["tasks"][0]["state"]
        line = f"the original's task is {state}, and its read {'works' if got else 'fails'}"
        return (state, got) != ("running", DATA), line


main(test)
