#!/usr/bin/python3
# id: late-6
"""Host a's only processor blade has crashed, and its other parts serve. `down` on b, which the rack can spare, is refused.

It says that the tasks on c need b's parts. CONTROL=1 kills no blade.
"""


from harness import CONTROL, need, own_mounts, own_network, verdict
from regressions.operator.area import Hosts, wait

own_mounts()
own_network()
share = "processors = 1, memory = 1, storage = 1"
hosts = Hosts(
    {"a": f"switches = 1, {share}", "b": f"switches = 1, {share}", "c": share}, {"a": "ctl0", "b": "ctl1", "c": "ctl2"}
)
hosts.up()
c = hosts["c"]
need(c.healthy(), "the rack is not healthy")
c("run", "--detach", "--local", "16MiB", "--on", "c-r0-proc0", "--", "sleep", 1000)
if not CONTROL:
    hosts["a"].kill("a-r0-proc0")
    need(wait(lambda: c.named("parts", "a-r0-proc0")["state"] == "dead"), "the blade was not declared dead")
down = hosts["b"].attempt("down")
verdict(down.returncode != 0, f"down exited with {down.returncode}: {(down.stdout + down.stderr).strip()!r}")
