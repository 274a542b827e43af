#!/usr/bin/python3
# id: tools-11
"""A count of processors is lowered in the topology. `up` accepts that and leaves the part running. `down` then stops it after the switches.

A program on it that saves to a volume at SIGTERM cannot, and is killed. CONTROL=1 keeps the count.
"""

from harness import CONTROL, own_network, verdict
from regressions.operator.area import ROOT, Solo, page

own_network()
c, share = Solo(), "switches = 2, memory = 2, storage = 2, processors = "
c.describe(share=share + "2"), c(*c.up_argv)
c("volume", "create", "v", "--size", "1MiB")
(ROOT / "state").write_bytes(page("saved", 0))
save = f"trap 'dd if={ROOT}/state of={ROOT}/v bs=4096 conv=fsync; exit' TERM; while :; do sleep 0.1; done"
c("run", "--detach", "--local", "16MiB", "--on", "a-r0-proc1", "--map", f"v:{ROOT}/v", "--", "sh", "-c", save)
c.describe(share=share + ("2" if CONTROL else "1"))
if c.show(*c.up_argv).returncode:
    verdict(False, "up refused to drop a running part")
c.show("down", "--timeout", "5s")
c(*c.up_argv)
verdict((got := c.reads("v", 1)) != {"saved": 1}, f"the volume holds {got}")
