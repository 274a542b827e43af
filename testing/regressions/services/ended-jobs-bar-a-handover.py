# id: upgrade-7 at 0ef09670
"""`restart --all` must keep a processor blade's one running task, however many jobs have come and gone there.

The blade may open 4,096 files, which is enough for 960 tasks. Four tenants each run 250 short jobs that map a volume, one
after another. Then one service starts. CONTROL=1 has the jobs map a region instead."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, main
from tenant_files import FileRack


def test():
    rack = FileRack(processors=1)
    rack.prefix = ["prlimit", "--nofile=4096:4096"]
    with rack:

        def work(tenant):
            rack("--tenant", tenant, "region" if CONTROL else "volume", "create", "data", "--size", "1MiB")
            for _ in range(250):
                rack("--tenant", tenant, "run", "--local", "16MiB", "--map", f"data:{rack.path(tenant)}", "--", "true")

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(work, "abcd"))
        rack("run", "--detach", "--name", "cache", "--local", "16MiB", "--", "sleep", "1000")
        time.sleep(10)
        before, done = rack.ids(), rack.show("restart", "--all")
        said = done.stderr.strip().splitlines()[-1]
        return done.returncode or rack.ids() != before, f"with only {list(before)} running, restart said {said!r}"


main(test)
