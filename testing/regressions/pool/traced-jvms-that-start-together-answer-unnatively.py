"""Sixteen JVMs of the benchmark's `steady` crowd start together in a pool, traced as in every container. They must answer as they do
natively. CONTROL=1 runs the same crowds without Fatewire.

The promise (docs/compatibility.md): a program gets its native answers. This is K62, and shows that K12 gives its very symptom: status 0, and
a line on stdout before the right sums. A wrong sum is reported apart.

The cause, by reading and not proven: a new JVM creates its file in /tmp/hsperfdata_USER and then locks it without waiting, while each other
new JVM locks and closes every file there to find stale ones. Natively those steps are microseconds apart. A traced JVM stops at `close` and
`openat`, with the lock held, until its pager gets a core.
"""
# id: pool-2 at 27a980e6
# expected to fail: Of traced JVMs that start together, one or two in 100 print a warning about their `hsperfdata` file on stdout. `-XX:+PerfDisableSharedMem` avoids it.
# loss: wrong answer
# race: it needs two JVMs in the same few instructions

import getpass
import os
import subprocess
import time
from pathlib import Path

from harness import CONTROL, main, need, own_mounts, sh
from pooled import pooled_rack

SOURCE = Path(os.environ["FATEWIRE_SRC"], "testing/tenancy/programs/Records.java")


def test():
    own_mounts()
    folder = Path(f"/tmp/hsperfdata_{getpass.getuser()}")
    folder.mkdir(exist_ok=True)
    sh("mount", "-t", "tmpfs", "-o", "size=64M,mode=755", "none", folder)
    with pooled_rack("2000MiB") as rack:
        rack.env["FATEWIRE_GATE"] = "off"
        sh("javac", "-d", rack.root, SOURCE)
        command = "java", "-Xmx232m", "-XX:ActiveProcessorCount=4", "-cp", rack.root, "Records", 400, 1
        native, odd, count, deadline = sh(*command).stdout, [], 0, time.monotonic() + 60

        def is_frequent():
            """Natively the race is lost about once in 2,000 starts."""
            return len(odd) >= 3 and len(odd) * 200 > count

        while not is_frequent() and time.monotonic() < deadline:
            for run in [rack.run(None if CONTROL else "40MiB..", *command, stderr=subprocess.DEVNULL) for _ in range(16)]:
                output, count = run.communicate(timeout=60)[0], count + 1
                need(run.returncode == 0, f"a JVM ended with {run.returncode}")
                if not output.endswith(native):
                    return True, f"a JVM gave wrong sums: {output!r}"
                odd += [output] * (output != native)
        return is_frequent(), f"{len(odd)} of {count} JVMs exited with 0 and another output than the native one: {odd[:1]}"


main(test)
