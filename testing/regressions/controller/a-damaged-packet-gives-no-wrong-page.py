#!/usr/bin/python3
"""A network that drops some large packets, and changes a byte in others past TCP's checksum, must cause no wrong page.

The switch passes reads on unopened, so damage before it is first noticed by the task. Each host's input is damaged in
turn under checked load, and the copies are compared at the end. CONTROL=1 damages nothing.
"""

import json
import re
import subprocess

from harness import CONTROL, SetUpFailed, main
from regressions.controller.area import Hosts, until

SHARES = {
    "a": "racks.0 = { processors = 1 }",
    "b": 'controllers = ["ctl0"]\nracks.0 = { switches = 1 }',
    "c": "racks.0 = { memory = 1 }",
    "d": "racks.0 = { memory = 1 }",
}
RULES = """table ip damage { chain i { type filter hook input priority 0;
    ip length > 4000 numgen inc mod 300 == 100 drop;
    ip length > 4000 numgen inc mod 200 == 0 meta l4proto tcp @th,16000,16 set 0x55aa counter;
}; }"""
DAMAGED_PACKETS = 5


def test():
    with Hosts(SHARES, head="pipelines = 1") as hosts:
        a = hosts["a"]
        until("every part", lambda: a.serving() and all(it["state"] == "live" for it in a.status()["parts"]))

        def damaged(host):
            listed = subprocess.check_output([*hosts[host].prefix, "nft", "list", "ruleset"], text=True)
            return int(re.search(r"counter packets (\d+)", listed)[1])

        argv = a.argv("bench", "pages", "--json", "--seconds=1h", "--size=8MiB", "--clients=2", "--depth=16")
        load = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        if "measuring" not in (line := load.stderr.readline()):
            raise SetUpFailed(line)
        for host in "" if CONTROL else "abc":
            hosts.nft(host, RULES)
            until("damaged packets", lambda host=host: damaged(host) >= DAMAGED_PACKETS, 120, 0.02)
            hosts.heal()
        ended = a.attempt("scrub")
        load.terminate()
        report = json.loads(load.communicate(timeout=60)[0])
        noticed = hosts["c"].log("c-r0-mem0").count("was altered")
        is_wrong = report["wrong"] + report["errors"] + ended.returncode > 0
        if not (is_wrong or noticed or CONTROL):
            raise SetUpFailed("the damage did not get past TCP")
        return is_wrong, f"{report['wrong']} wrong, {report['errors']} errors; a blade noticed {noticed}; {ended.stdout.strip()}"


main(test)
