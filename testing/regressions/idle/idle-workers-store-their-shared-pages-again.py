# id: idle-1 at 0ef09670
"""A server fills a table of 48 MiB under a cap of 16 MiB, and forks six workers that only read it. Its tenant may have 160 MiB of remote
memory. The cap is raised, the workers read the table and idle for 12 s, and the cap is lowered again. The table is now stored once for
each worker, so the task is ended for its quota. With CONTROL=1 the workers do not idle."""
import os
import resource
import subprocess
import time

from harness import CONTROL, PagingRack, main, need, wait

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack("tenant", "set", "default", "--memory", os.environ.get("QUOTA", "160MiB"))
        run = rack.run("16MiB", rack.build("readers.c"), 48, 6, options=["--name", "server"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        mib = lambda field: (rack.task("server")[field] or 0) >> 20
        need(run.stdout.readline() == "ready\n", "the server did not start")
        rack("resize", "server", "--local", "512MiB")
        print(file=run.stdin, flush=True)
        need(run.stdout.readline() == "read\n", "the workers did not read")
        CONTROL or time.sleep(12)
        rack("resize", "server", "--local", "16MiB")
        wait(lambda: run.poll() is not None or mib("local_bytes") <= 20, 30, 0.5)
        remote = mib("remote_bytes")
        said = run.communicate(timeout=60)[1].strip()
    return run.returncode, f"status {run.returncode}, with {remote} MiB last seen remote for a table of 48 MiB: {said!r}"


main(test)
