#!/usr/bin/python3
# id: admin-13b
# variants: SWITCHES=1
"""A snapshot of a running topology is started on another machine, under a topology with that machine's address.

The snapshot has the original's secret, and its log names the addresses of the original's running parts. The operator
does what `up` asks. The original must go on serving. CONTROL=1 does not start the snapshot.
"""

import json
import os
import subprocess
import time

from harness import CONTROL, SetUpFailed, main, say
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until

DATA = b"the data" * 512
SWITCHES = int(os.environ.get("SWITCHES", "2"))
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
        said = "" if CONTROL else spare.attempt(*up).stderr
        say("up:", said)
        if "declare-dead" in said:
            for number in range(SWITCHES):
                spare.attempt("declare-dead", f"a-r0-switch{number}")
            say("up again:", spare.attempt(*up))
        time.sleep(3)
        got = read(handle, len(DATA))
        state = a.status()["tasks"][0]["state"]
        line = f"the original's task is {state}, and its read {'works' if got else 'fails'}"
        return (state, got) != ("running", DATA), line


main(test)
