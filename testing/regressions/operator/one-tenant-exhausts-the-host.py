#!/usr/bin/python3
# variants: MODE=region MODE=racks MODE=local MODE=locked MODE=file
"""A program grows without end beside another tenant's mirrored regions and paged program. The cluster and its tenants
are in a memory cgroup of 1.5 GiB, beneath this script's own, which stands for the host. Blades have their default size.

With MODE=region the grower fills a sparse region of 1 TB, and keeps what it wrote. With MODE=racks, two programs grow
at once in two racks. The kernel kills both mirrors, and the bystander loses its data. CONTROL=1 leaves the growers out.

In the other modes the grower's local memory fills the host: under a cap that is larger than the host, in locked pages,
or in written pages of a private file mapping. The bystander's regions are then large, so that the kernel would choose a
blade first.
"""

import os
import subprocess
import sys

import nbd
from harness import CONTROL, MODE, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, memory_cgroup, wait

GROW = "import os\nkept = []\nwhile len(kept) < 4096: kept.append(os.urandom(1 << 20))"
LOCAL = MODE in ("local", "locked", "file")
if LOCAL:
    GROW = f"""import ctypes, mmap, os, tempfile
kept, file = [], tempfile.TemporaryFile(dir={str(ROOT)!r})
file.truncate(1 << 20)
assert {MODE != "locked"} or ctypes.CDLL(None).mlockall(2) == 0
while len(kept) < 4096:
    kept.append(mmap.mmap(file.fileno() if {MODE == "file"} else -1, 1 << 20, mmap.MAP_PRIVATE))
    kept[-1].write(os.urandom(1 << 20))
"""
STEADY = """import os, sys, zlib
kept = [bytearray(1 << 20) for _ in range(24)]
def rewrite():
    for it in kept:
        it[:] = os.urandom(len(it))
    return [zlib.crc32(it) for it in kept]
sums = rewrite()
print("ready", flush=True)
for line in sys.stdin:
    assert [zlib.crc32(it) for it in kept] == sums
    sums = rewrite()
    print("right", flush=True)
"""

host = memory_cgroup(1536)
c = Cluster(prefix=["sh", "-c", f'echo $$ > {host}/cgroup.procs && exec "$@"', "sh"])
racks = 2 if MODE == "racks" else 1
c.up("--racks", racks, "--processors", 1, "--memory", 4, "--storage", 0, "--pipelines", 2)
pids, quiet = c.pids(), ("--tenant", "quiet", "--rack", 0)
for name in "ab":
    c("region", "create", name, "--size", "1GiB", *quiet)
    c.fill(name, name, 4096, True, *quiet)
argv = c.argv("run", "--local", "16MiB", *quiet, "--", sys.executable, "-c", STEADY)
steady = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
on_exit(steady.kill)
need(steady.stdout.readline() == "ready\n", "the bystander did not start")

problems = []
if LOCAL:
    c("region", "create", "large", "--size", "1GiB", *quiet)
    handle, chunk = c.open("large", *quiet)[0], os.urandom(4 << 20)
    for n in range(128):
        handle.pwrite(chunk, n * len(chunk))
if MODE == "region" and not CONTROL:
    c("region", "create", "vast", "--size", "1TB")
    handle, chunk = c.open("vast")[0], os.urandom(4 << 20)
    try:
        for n in range(1024):
            handle.pwrite(chunk, n * len(chunk))
        problems.append("the grower was never refused")
    except nbd.Error as error:
        problems += [f"the grower got {error}"] if error.errno != "ENOSPC" else []
    if not wait(lambda: "short of memory" in c.attempt("status").stdout.partition("\n")[0], 5):
        problems.append("`status` does not say that memory is short")
elif not CONTROL:
    run = ("run", "--local", "4GiB" if MODE == "local" else "32MiB", "--tenant", "greedy")
    for grower in [c.spawn(*run, "--rack", rack, "--", sys.executable, "-c", GROW) for rack in range(racks)]:
        said = grower.communicate(timeout=200)[0]
        problems += [] if "is short of memory" in said else [f"a grower ended with {grower.returncode}: {said[-300:]}"]

if steady.communicate("check\ncheck\n", timeout=100)[0] != "right\nright\n":
    problems.append(f"the bystander ended with {steady.returncode}")
if c.pids().items() >= pids.items():
    problems += [f"region {it} has {seen}" for it in "ab" if (seen := c.reads(it, 4096, *quiet)) != {it: 4096}]
    c.fill("a", "more", 4096 + 256, True, *quiet)
    problems += ["the copies differ"] if c.attempt("scrub").returncode else []
else:
    problems.append(f"{sorted(pids.keys() - c.pids().keys())} were killed")
verdict(problems, "; ".join(problems) or "only the growers were refused")
