#!/usr/bin/python3
# id: manage-1
"""As keep-1, in a cluster that has once undone a forced recovery by restoring the controller's logs.

Host c, with ctl2 and a storage blade, is cut off, and the volume is written and flushed without it. The other two logs
are then lost, and the mirror's blade is restarted. The volume is `healthy` with the cut-off blade's old pages.
CONTROL=1 leaves out the first recovery, and restores the logs all the same.
"""

import json
import subprocess

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until, wait

OLD, NEW = (word * 512 * 64 for word in (b"old data", b"new data"))
SHARES = {
    "a": 'controllers = ["ctl0", "ctl1"]',
    "b": "racks.0 = { switches = 2, processors = 1, memory = 1, storage = 1 }",
    "c": 'controllers = ["ctl2"]\nracks.0 = { storage = 1 }',
}


def test():
    with Hosts(SHARES) as hosts:
        a, b, c = (hosts[name] for name in "abc")
        logs = [a.log_file("ctl0"), a.log_file("ctl1"), c.log_file("ctl2")]

        def volume():
            ended = b.attempt("volume", "list", "--json")
            return next(iter(json.loads(ended.stdout)), {}) if ended.returncode == 0 else {}

        def await_rack():
            b.accept_loss()
            until("the rack to serve", b.serving)
            until("the replicas", lambda: b.settled(3))

        def fill(*contents, meanwhile=lambda: None):
            until("a healthy volume", lambda: volume().get("state") == "healthy")
            handle = connect(b.export("v", "--name", "writer")[0])
            for nth, data in enumerate(contents):
                if not write(handle, data, seconds=30, flush=True):
                    raise SetUpFailed("a write failed")
                if nth == 0:
                    meanwhile()
            handle.shutdown()
            b.attempt("stop", "writer")

        def down():
            for host in b, c, a:
                host("down", "--force")

        def cut_off():
            until(
                "ctl2 to catch up",
                lambda: len({it["applied"] for it in b.replicas().values()}) == 1,
            )
            hosts.cut("c", "ab")

        await_rack()
        until(
            "both blades",
            lambda: b.attempt("volume", "create", "v", "--size", "8MiB").returncode == 0 or volume(),
        )
        fill(OLD), down()
        backup = [log.read_bytes() for log in logs]
        if not CONTROL:
            logs[0].unlink(), logs[1].unlink(), a.force_when_asked()
        hosts.up("a", "b", "c"), await_rack(), fill(OLD), down()
        for log, contents in zip(logs, backup):
            log.write_bytes(contents)
        hosts.up("a", "b", "c"), await_rack()

        # The first write of the cut reaches the cut-off blade once the cut has healed. The second is never sent to it.
        fill(OLD, OLD[:4096], NEW, meanwhile=cut_off)
        hosts.cut_power("a")
        logs[0].unlink(), logs[1].unlink(), a.force_when_asked()
        # A host without power does not send again what it had sent into the cut.
        subprocess.run([*a.prefix, "ss", "--kill", "--tcp"], capture_output=True, check=False)
        b.kill("b-r0-disk0")
        hosts.heal()
        hosts.up("a", "b", "c"), await_rack()
        wait(lambda: volume().get("state") == "healthy", 15)
        got = read(connect(b.export("v", "--name", "reader")[0]), len(NEW), seconds=10)
        if got is not None and got != NEW:
            return (
                True,
                f"the volume is {volume().get('state')}, and {got.count(OLD[:4096])} of 64 flushed pages are old",
            )
        return False, "the data came back" if got else "the read gave no data"


main(test)
