#!/usr/bin/env python3
"""A JVM plans for the whole host, unless `--memory` shows it a limit. An automatic cap must not take that limit for real.
CONTROL=1 does nothing."""

import json
import re

from harness import PagingRack, SetUpFailed, main

GROWS = "import os, time; data = bytearray(b'1') * (48 << 20); time.sleep(0.3); print(os.environ['GOMEMLIMIT'])"


def test():
    with PagingRack() as rack:
        flags = rack.fw(
            "run", "--local", "64MiB", "--memory", "1GiB", "java", "-XX:+PrintFlagsFinal", "-version", check=False
        )
        auto = rack.fw(
            "run", "--local", "auto", "--memory", "10MiB", "--summary", "--json", "python3", "-c", GROWS, check=False
        )
    if flags.returncode or auto.returncode:
        raise SetUpFailed(flags.stderr + auto.stderr)
    heap = int(re.search(r" MaxHeapSize += (\d+)", flags.stdout)[1]) >> 20
    cap = json.loads(auto.stderr.splitlines()[-1])["local_limit_bytes"] >> 20
    found = f"a heap of {heap} MiB, a cap of {cap} MiB, and {int(auto.stdout)} bytes for Go"
    return heap != 256 or cap < 16 or int(auto.stdout) != 9 << 20, found


main(test)
