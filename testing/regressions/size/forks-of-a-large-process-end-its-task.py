"""Threads of a large process fork at the same time. The task goes on, as the program does natively.

The program has written one page in each 2 MiB of 128 GiB, so a fork takes about half a second, as it does with 50 GiB of
dense memory. 64 threads each call `_Fork` once, and each child runs /bin/true. No part fails, and nothing holds the pager.
CONTROL=1 calls `fork`, which glibc makes take turns. The test needs the gate.

Promise: a program gets its native answers, and is ended only by its fate or its quota (docs/compatibility.md, docs/run.md).
The known issues admit this end only if a debugger holds `run` for 10 s.

Cause (the task's last words name it; the rest is read): the pager lets one fork or `mremap` of an address space run at a time, and the
others wait at their entries. `Porter::end_round` (crates/host/gate/src/porter.rs:242) lets any call run that has waited for a fixed 10 s,
although the pager is answering, and `require_sole_reshaper` (crates/access/pager/src/trace/gate/overdue.rs:62) then ends the task. The wait
is the number of threads times a fork's length, which grows with the process.
"""
# id: size-4 at 27a980e6
# expected to fail: A task is ended with "its pager did not answer for 10s", though nothing failed.

import os

from harness import CONTROL, Rack, main


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        environment = rack.env | ({} if CONTROL else {"RAW": "1"})
        program = rack.build("forkers.c"), 65536, 512, os.environ.get("THREADS", "64"), 1
        done = rack.attempt("run", "--local", "512MiB", "--", *program, env=environment, timeout=110)
        return (done.returncode, done.stdout) != (0, "right\n"), f"status {done.returncode}: {done.stdout}{done.stderr.splitlines()[-1:]}"


main(test)
