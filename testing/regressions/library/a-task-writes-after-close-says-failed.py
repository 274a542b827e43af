# id: library-4 at 0ef09670
# variants: MODE=minority
"""Once a call has returned `Failed`, every call on the task does, and the task is over.

A task of class `tainted` closes with status 1, and gets `Failed`. At once its port writes to a volume, and a new task is opened
under its name. In MODE=minority two controller replicas are down at the close. A successor then writes and flushes, and a
second later the failed task overwrites that. CONTROL=1 waits for the notice first, with a majority."""

import time

from clients import Client
from harness import CONTROL, MODE, Rack, main, until


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack("volume", "create", "v", "--size", "16MiB")
        client = Client(rack)
        if MODE and not CONTROL:
            client.must("open job class=tainted maps=v", "write job job.v 0 1", "open next maps=v")
            rack.kill("ctl1", "ctl2")
            if not client("close job 1").startswith("error Failed"):
                return False, "`close` did not claim that the task had failed"
            client.must("write next next.v 0 2", "flush next next.v")
            time.sleep(1)
            late = [client("write job job.v 0 3"), client("flush job job.v")]
            found = client("read next next.v 0")
            return found != "2", f"after `Failed`, a write and a flush gave {late}, and the successor's 2 is now {found}"
        wrong = []
        for nth in range(20):
            job = f"job{nth}"
            client.must(f"open {job} class=tainted maps=v", f"write {job} {job}.v 0 1")
            calls = [f"close {job} 1", f"write {job} {job}.v 0 2", f"map {job} again v", f"open {job}"]
            if CONTROL:
                client(calls[0])
                until("the notice", lambda job=job: "Failed" in client(f"event {job} 1000"))
            client.process.stdin.write("\n".join(calls) + "\n")
            closed, wrote, mapped, opened = [client.process.stdout.readline().strip() for _ in calls]
            if closed.startswith("error Failed"):
                answers = [("write", wrote, "error Failed"), ("map", mapped, "error Failed"), ("open", opened, "ok")]
                wrong += [(call, answer.replace(job, "job")[:60]) for call, answer, due in answers if not answer.startswith(due)]
        return wrong, f"after 20 closes that gave `Failed`: { {it: wrong.count(it) for it in wrong} }"


main(test)
