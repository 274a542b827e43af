#!/usr/bin/python3
# id: controller-11
"""A restarted switch takes its first rows from a replica that lags, and grants leases to a switch that was deposed long ago.

Host a (the active switch, ctl0, a processor and a memory blade) is cut off. The standby on b takes over, a's task is declared
dead, and the region is overwritten. The link between a and b heals first, and b's switch crashes and is started again. The
majority is DELAY seconds (0.02) further from b than ctl0 is. With CONTROL=1 ctl0 is not running by then, so no replica lags.
"""

import json
import os
import time

import nbd
from harness import CONTROL, SetUpFailed, main, say
from harness.disks import answer, connect, read, write
from regressions.controller.area import Hosts, until

OLD, NEW, LATE = (word * 512 for word in (b"old-old-", b"new-new-", b"zombie!!"))
BLADES = "processors = 1, memory = 1, storage = 1"
SHARES = {
    "a": f'controllers = ["ctl0"]\nracks.0 = {{ switches = 1, {BLADES} }}',
    "b": "racks.0 = { switches = 1 }",
    "c": 'controllers = ["ctl1"]',
    "d": 'controllers = ["ctl2"]',
    "e": f"racks.0 = {{ {BLADES} }}",
}


def test():
    with Hosts(SHARES, slow="cd") as hosts:
        a, b, e = hosts["a"], hosts["b"], hosts["e"]
        until("the rack to serve", e.serving)
        e("drain", "b-r0-switch0")
        e("undrain", "b-r0-switch0")
        roles = lambda: {p["name"]: p["role"] for p in e.status()["parts"]}
        until("a to serve", lambda: (it := roles())["a-r0-switch0"] == "active" and it["b-r0-switch0"] == "standby")
        e("region", "create", "shared", "--size", "1MiB")
        e("region", "create", "single", "--size", "1MiB", "--fate", "unmirrored", "--on", "a-r0-mem0")
        left, single = map(connect, json.loads(a("export", "shared", "single", "--name", "left", "--json"))["uris"])
        right = connect(e.export("shared", "--name", "right")[0])
        if not (write(left, OLD * 64) and write(single, OLD)) or roles()["a-r0-switch0"] != "active":
            raise SetUpFailed("the first writes failed, or the switches swapped")
        hosts.cut("bcde", "a")  # a stops hearing first, so it cannot learn of the takeover
        until(
            "task left to be declared dead",
            lambda: any(t["name"] == "left" and t["state"] == "failed" for t in e.status()["tasks"]),
        )
        if not write(right, NEW * 64, seconds=20):
            raise SetUpFailed("the standby does not serve")
        say("task left was declared dead, and task right has overwritten the region")
        if CONTROL:
            a.kill("ctl0")
        # Only the link between a and b heals. One transaction changes a's rules, so no packet of the others slips in.
        drops = " ".join(f"ip saddr {hosts.address[host]} drop;" for host in "cde")
        hosts.nft("a", f"flush ruleset\ntable ip cut {{ chain i {{ type filter hook input priority 0; {drops} }}; }}")
        hosts.nft("b", "flush ruleset")
        time.sleep(3)
        if read(left, 4096, seconds=1):
            raise SetUpFailed("the old switch serves before the trigger")

        buffers = [nbd.Buffer(4096) for _ in range(8)]
        cookies = [left.aio_pread(buffer, 4096 * page) for page, buffer in enumerate(buffers)]
        late = nbd.Buffer.from_bytearray(bytearray(LATE))
        late_cookie = single.aio_pwrite(late, 0)
        hosts.delay.value = float(os.environ.get("DELAY", "0.02"))
        for _ in range(int(os.environ.get("RESTARTS", "1"))):
            b.kill("b-r0-switch0")
            b.begin_start("b-r0-switch0")
            time.sleep(0.5)
        time.sleep(4)
        acknowledged = answer(single, lambda: late_cookie, 0.5)
        reads = [
            bytes(buffer.to_bytearray()) if answer(left, lambda cookie=cookie: cookie, 0.2) else None
            for cookie, buffer in zip(cookies, buffers)
        ]
        say("the dead task's write:", acknowledged, " its reads:", [it and it[:8] for it in reads])
        if OLD in reads or acknowledged:
            return (
                True,
                f"a task that was declared dead read {reads.count(OLD)} of 8 stale pages, and its write was acknowledged: {bool(acknowledged)}",
            )
        return False, "the dead task got no answer"


main(test)
