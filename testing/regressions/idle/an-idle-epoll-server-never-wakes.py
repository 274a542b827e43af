# id: idle-4 at 0ef09670
"""A server with 32 MiB under a cap of 8 MiB waits in `epoll_wait`, and its array of events is remote. Its first request comes after 12 s.
It never answers, and `run` then ignores even SIGKILL. It is the same with FATEWIRE_GATE=off. With CONTROL=1 the request comes at once."""
import os
import resource
import select
import signal
import subprocess
import time

from harness import CONTROL, PagingRack, main, need, read_proc, wait

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        run = rack.run("8MiB", rack.build("poller.c"), options=["--name", "server"], stdin=subprocess.PIPE, stderr=None)
        need(run.stdout.readline() == "ready\n", "the server did not start")
        program = os.pidfd_open(rack.task("server")["pid"])
        CONTROL or time.sleep(float(os.environ.get("IDLE", "12")))
        print("hello", file=run.stdin, flush=True)
        if select.select([run.stdout], [], [], 20)[0]:
            return (answer := run.stdout.readline()) != "hello\n", f"it answered {answer!r}"
        health, place = rack("status").splitlines()[0], read_proc(run.pid, "wchan")
        run.kill()
        has_ended = wait(lambda: run.poll() is not None, 3)
        has_ended or signal.pidfd_send_signal(program, signal.SIGKILL)
    return True, f"no answer in 20 s, with `run` in {place}; status says {health!r}; SIGKILL {'ended' if has_ended else 'did not end'} `run`"


main(test)
