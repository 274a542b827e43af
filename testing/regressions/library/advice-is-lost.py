# id: library-8 at 0ef09670
# expected to fail: An idle task can miss the advice that its region is lost, if the switch dies with the blade or hundreds of earlier pieces are unread.
# variants: MODE=many
"""An idle task of class `independent` hears through `Events` that a region which it maps is lost.

The task's processor blade is paused for 0.4 s, which is no death. Meanwhile the active switch and the region's only blade
die, as with their host. In MODE=many only blades die: first that of 300 other regions, and then this one's. The task reads
its events afterwards, and is owed the last 256. CONTROL=1 kills only this region's blade."""

import signal
import time

from clients import Client
from harness import CONTROL, MODE, Rack, main, need


def test():
    with Rack("--processors", 1, "--memory", 3, "--pipelines", 2) as rack:
        others = [f"n{nth}" for nth in range(300 if MODE else 0)]
        for name, blade in [("board", "r0-mem0"), *((name, "r0-mem1") for name in others)]:
            rack("region", "create", name, "--size", "1MiB", "--fate", "unmirrored", "--on", blade)
        client, active = Client(rack), rack.part("active")["name"]
        client.must(f"open a class=independent maps={','.join(['board', *others])}", "write a a.board 0 5")
        if CONTROL:
            rack.kill("r0-mem0")
        elif MODE:
            rack.kill("r0-mem1")
            time.sleep(1)
            rack.kill("r0-mem0")
        else:
            rack.signal(signal.SIGSTOP, "r0-proc0")
            rack.kill(active, "r0-mem0")
            time.sleep(0.4)
            rack.signal(signal.SIGCONT, "r0-proc0")
        time.sleep(1)
        events = list(iter(lambda: client("event a 3000"), "None"))
        need(client("read a a.board 0").startswith("error Broken"), "the region is not lost, or the task has failed")
        return not any("region board" in it for it in events), f"the region is lost, and the last of the task's {len(events)} events is {events[-1:]}"


main(test)
