#!/usr/bin/env python3
# expected to fail: a subreaper gets a stray sigchld
# alone: the bug needs many cores
"""Repeats one scene of the project's own sandboxes.c, which makes CI fail now and then. With CONTROL=1 it runs natively."""

from concurrent.futures import ThreadPoolExecutor

from trial import *

fw("up", "--detach")
program = build(os.environ["FATEWIRE_SRC"] + "/crates/fatewire/tests/tenants/sandboxes.c")
argv = [FW, "run", "--local", "4MiB", "--"] * (not CONTROL) + [
    program,
    "a_subreaper_that_reads_signals_gets_one_for_each_child",
]
with ThreadPoolExecutor(4) as pool:
    wrong = sum(pool.map(lambda _: subprocess.run(argv, timeout=60, check=False).returncode != 0, range(300)))
verdict(wrong, f"{wrong} of 300 runs got a SIGCHLD too many")
