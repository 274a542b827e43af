#!/usr/bin/python3
# id: operator-17
# variants: MODE=region MODE=program MODE=wiped
"""A volume is flushed, and later drained to other blades while one replica is down. The other two replicas are lost, and
`controller replace --force` goes on from the third. The old volume then shows as healthy, and reads as zeros.

MODE=region does the same with a region, read through an export that runs throughout. MODE=program does it with the memory
of a program under `run`. With MODE=wiped both lost replicas start with empty folders before the --force.
CONTROL=1 leaves the drain out. It holds if the pages are right, or there are errors, or the program is ended with a cause.
"""

import os
import shutil
import subprocess
import time

import nbd
from harness import CONTROL, PAGE, need, verdict
from regressions.operator.area import ROOT, Cluster, tag_of, wait

c, mode = Cluster(), os.environ.get("MODE", "volume")
c.up("--processors", 1, "--memory", 4, "--storage", 4, "--pipelines", 2)
blades = ["r0-mem0", "r0-mem1"] if mode in ("region", "program") else ["r0-disk0", "r0-disk1"]
if mode == "program":
    (ROOT / "hold.c").write_text(r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
    size_t pages = 16384, wrong = 0;
    volatile char *data = malloc(pages * 4096);
    for (size_t n = 0; n < pages * 4096; n++) data[n] = 1 + n / 4096 % 250;
    printf("filled\n"), fflush(stdout);
    while (access(argv[1], F_OK)) usleep(50000);
    for (size_t n = 0; n < pages; n++) wrong += data[n * 4096 + 2048] != (char)(1 + n % 250);
    printf("wrong pages: %zu of %zu\n", wrong, pages);
}""")
    subprocess.run(["cc", "-O1", "-o", ROOT / "hold", ROOT / "hold.c"], check=True)
    c(
        "run",
        "--detach",
        "--local",
        "16MiB",
        "--name",
        "p",
        "--memory-on",
        ",".join(blades),
        "--",
        ROOT / "hold",
        ROOT / "go",
    )
    need(wait(lambda: "filled" in c("logs", "p")), "the program to fill its memory")
else:
    (
        c("region" if mode == "region" else "volume", "create", "a", "--size", "16MiB", "--on", ",".join(blades)),
        c.fill("a", "flushed"),
    )
    handle, task = c.open("a")
time.sleep(2)
c.kill("ctl2"), time.sleep(1)
for blade in [] if CONTROL else blades:
    c("drain", blade)
time.sleep(3)
c.kill("ctl0", "ctl1")
c("start", "ctl2", "--no-wait"), time.sleep(1)
if mode == "wiped":
    shutil.rmtree(c.dir / "parts/ctl0"), shutil.rmtree(c.dir / "parts/ctl1"), c.force_when_asked()
    c("start", "ctl0", "ctl1")
else:
    for name in ("ctl0", "ctl1"):
        print(c("controller", "replace", name, "--force")[:40])
c.accept_loss()
c.healthy(15)
print(c("status").split("\n")[0])
scrub = c.show("scrub")
if mode == "program":
    (ROOT / "go").touch()
    wait(lambda: c.named("tasks", "p")["state"] != "running", 40)
    task, said = c.named("tasks", "p"), c("logs", "p").split("\n")[-1]
    crashed = "killed by signal" in (task["cause"] or "")
    verdict(
        crashed or said.startswith("wrong") and not said.startswith("wrong pages: 0 "),
        f"the program is {task['state']} ({task['exit_status']}, {task['cause']}), and printed: {said}",
    )
try:
    data = handle.pread(256 * PAGE, 0)
    got = {tag_of(data[n * PAGE :][:PAGE], n) for n in range(256)}
except nbd.Error:
    got = None
verdict(
    got and got != {"flushed"},
    f"a task that ran throughout reads {got or 'an error'}; scrub exits with {scrub.returncode}",
)
