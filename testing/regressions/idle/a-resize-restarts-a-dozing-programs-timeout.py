# id: idle-9 at 0ef09670
"""A small process waits in `epoll_wait` with a timeout of 20 s. After 15 s, when it dozes, its cap is lowered from 64 to 16 MiB, so that it must
be paged. Its timeout starts afresh. With CONTROL=1 it is traced, and so does not doze."""
import resource
import time

from harness import CONTROL, PagingRack, main, need

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack.env["FATEWIRE_GATE"] = "off" if CONTROL else "on"
        run = rack.run("64MiB", rack.build("timer.c"), options=["--name", "app"], stderr=None)
        time.sleep(15)
        rack("resize", "app", "--local", "16MiB")
        said = run.communicate(timeout=60)[0]
        need(run.returncode == 0, f"it ended with {run.returncode}")
    return int(said) > 23, f"a timeout of 20 s took {int(said)} s"


main(test)
