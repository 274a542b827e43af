# id: links-7 at 0ef09670
"""A healthy mirrored region survives the loss of any one host (C1, P1), and a takeover kills no task (C16).

Hosts a and b each have a switch and a memory blade. Packets over 1,400 bytes from the active switch's host vanish for 35 s, as when
its MTU is larger than its port's. Nothing else happens, and no process is touched. With the default class, the outcome depends on when that begins,
so it begins just after one of the switch's trials of the processor blade, which come once a second. MODE=strict begins at any time, and has
a class with `silence = "500ms"`. CONTROL=1 drops ALL of that host's packets, which is the worse fault.
"""
# variants: MODE=strict

import random
import re
import time

from harness import CONTROL, MODE, PAGE, SpreadRack, main, need, read_proc, say, until, wait
from harness.disks import connect, read, write
from scene import Client, Program, deaths, whole

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1, memory = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1, memory = 1 }',
    "c": 'controllers = ["ctl2"]\nracks.0 = { processors = 1 }',
}


def test():
    with SpreadRack(SHARES, home="c") as rack:
        whole(rack, 8)
        if MODE == "strict":
            rack.spec('[class.mirrored]\nsilence = "500ms"\n')
        rack("region", "create", "r", "--size", "8MiB")
        uri, kept = rack.export("r", "--name", "user")[0], random.randbytes(PAGE)
        need(write(connect(uri), kept, 1000 * PAGE), "the first write")
        users = Client(uri, reads=False), Program(rack, "c", "p", rack.build("selfcheck.c"))
        until("work", lambda: all(it.rounds > 30 for it in users))
        blade = rack["c"].pid("c-r0-proc0")
        accepted = lambda: re.findall(r"^Tcp: .*", read_proc(blade, "net/snmp"), re.MULTILINE)[1].split()[6]
        for _ in range(5):
            whole(rack, 8)
            time.sleep(1 + random.random())
            host, before = rack.part("active")["host"], accepted()
            if MODE != "strict":
                wait(lambda before=before: accepted() != before, 2, 0.002)
                time.sleep(0.005)
            how, began = "drop" if CONTROL else "meta length gt 1400 drop", time.time()
            rules = f'iifname "to-{host}" meta protocol ip {how};'
            rack.nft("hub", f"table bridge x {{ chain f {{ type filter hook forward priority 0; {rules} }}; }}")
            say(f"the fault is on host {host}")
            time.sleep(7)
            is_race_lost = CONTROL or any("mem" in it["part"] for it in deaths(rack, began))
            time.sleep(28 * is_race_lost)
            rack.nft("hub", "flush ruleset")
            if is_race_lost:
                break
            time.sleep(3)
        time.sleep(3)
        say("in all:")
        failed = [task for it in deaths(rack, began) for task in it["tasks"]]
        state, done = rack.region("r")["state"], rack.attempt("export", "r", "--socket", rack.path("last"))
        found = done.returncode == 0 and read(connect(f"nbd+unix:///r?socket={rack.path('last')}"), PAGE, 1000 * PAGE, 20)
        say("program:", users[1])
        return found != kept or failed, f"the region is {state}, its page is {'kept' if found == kept else 'gone'}, and these tasks failed: {failed}"


main(test)
