# id: library-11 at 0ef09670
"""Dropping a failed task's handles waits for at most a second.

The program runs in a time namespace whose monotonic clock is 20 s behind the host's, as a container's may be. Its processor
blade is declared dead. CONTROL=1 has no offset. An `open` that refuses such a process is fine."""

from clients import Client
from harness import CONTROL, Rack, main, until


def test():
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 2) as rack:
        client = Client(rack, ["unshare", "--time", "--fork", "--kill-child", "--monotonic", 0 if CONTROL else -20])
        if client("open a").startswith("error Refused"):
            return False, "the task was refused"
        rack("declare-dead", "r0-proc0")
        until("the notice", lambda: "Failed" in client("event a 1000"))
        answer = client("forget a", 5)
        return answer != "ok", f"5 s after its handles were dropped: {answer}"


main(test)
