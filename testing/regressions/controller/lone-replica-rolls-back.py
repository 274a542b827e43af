#!/usr/bin/python3
# id: controller-4
"""One flipped bit in a lone replica's last record makes it forget a confirmed command, where it should refuse to start.

A region is confirmed, the replica is killed, and one bit of that record is flipped. With CONTROL=1 no bit is flipped.
"""

import time

from harness import CONTROL, SetUpFailed, main, say
from regressions.controller.area import OneHost

NAME = b"the-last-region"


def test():
    with OneHost("--controllers", 1, "--processors", 1, "--memory", 2, "--storage", 2) as c:
        time.sleep(0.5)
        c("region", "create", NAME.decode(), "--size", "1MiB")
        c.kill("ctl0")
        data = bytearray(c.log_file("ctl0").read_bytes())
        if data.count(NAME) != 1:
            raise SetUpFailed(f"the record is in the file {data.count(NAME)} times")
        data[data.index(NAME)] ^= 0 if CONTROL else 1
        c.log_file("ctl0").write_bytes(data)
        ended = c.attempt("start", "ctl0")
        say("start exits", ended.returncode, ended.stdout.strip(), ended.stderr)
        if "ctl0" not in c.pids():
            if "controller replace" in ended.stderr + c.log("ctl0"):
                return True, "the replica advises `controller replace`, which needs another replica"
            return False, "the replica refuses to start"
        time.sleep(1)
        names = [it["name"] for it in c.status()["regions"]]
        say("regions:", names, "; warnings in its log:", [l for l in c.log("ctl0").splitlines() if '"INFO"' not in l])
        if NAME.decode() not in names:
            return True, "the replica started without a word, and the confirmed region is gone"
        return False, "the region is there"


main(test)
