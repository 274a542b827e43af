#!/usr/bin/python3
# id: controller-7
"""A replica's Raft id is its place in the topology, and `up` accepts a topology that changes the places.

Host a, with ctl0, is lost. The operator puts ctl0 on a new host z, runs `up` everywhere, and restarts the other replicas one
at a time so that they learn its address. Hosts are sorted by name, so every id shifts. The restarted follower then has the
leader's id, and leads too, in the same term. With CONTROL=1 the new host is called a2, which sorts where a did.
"""

import json
import threading
import time

from harness import CONTROL, main, say
from regressions.controller.area import Hosts, until

NEW = "a2" if CONTROL else "z"
SHARES = {
    "a": 'controllers = ["ctl0"]',
    "b": 'controllers = ["ctl1"]',
    "c": 'controllers = ["ctl2"]',
    "d": "racks.0 = { switches = 2, processors = 1, memory = 2, storage = 2 }",
}


def test():
    with Hosts(SHARES, later=[NEW]) as hosts:
        d, confirmed, done = hosts["d"], {}, threading.Event()
        until("the rack to serve", d.serving)
        d("drain", "ctl2")  # so that ctl1 leads next
        hosts.cut_power("a")
        until("two voters", lambda: d.replicas().get("ctl1", {}).get("without_vote") == "ctl0" and d.leader() == "ctl1")
        hosts.shares[NEW] = hosts.shares.pop("a")
        hosts.write_topology()
        for text, code in hosts.up("b", "c", "d", NEW):
            if code:
                return False, f"up refuses the change: {text}"

        def create(first):
            for n in range(first, 1 << 30, 4):
                if done.wait(0.01):
                    return
                ended = d.attempt("volume", "create", f"v{n}", "--size", "1MiB", "--json")
                if ended.returncode == 0:
                    confirmed[f"v{n}"] = [it["group"] for it in json.loads(ended.stdout).get("extents", [])]
                d.attempt("run", "--", "true", timeout=5)

        threads = [threading.Thread(target=create, args=[first], daemon=True) for first in range(4)]
        [thread.start() for thread in threads]
        leaders = 0
        for host, name in ("c", "ctl2"), ("b", "ctl1"):
            hosts[host].kill(name)
            hosts[host].begin_start(name)
            time.sleep(8)
            leaders = max(leaders, sum(it["leads"] for it in d.replicas().values()))
            say(f"restarted {name}; {len(confirmed)} volumes confirmed\n" + d.attempt("controller", "list").stdout)
        done.set()
        [thread.join() for thread in threads]
        missing, changed = set(), set()
        for _ in range(10):
            status = d.status()
            listed = {it["name"]: [extent["group"] for extent in it["extents"]] for it in status["volumes"]}
            if not status["stale"]:
                missing |= set(confirmed) - set(listed)
                changed |= {name for name, groups in confirmed.items() if groups and listed.get(name, groups) != groups}
        line = f"{leaders} leaders at once; of {len(confirmed)} confirmed volumes, {len(missing)} are missing and {len(changed)} have another mirror group"
        return bool(missing or changed or leaders > 1), line


main(test)
