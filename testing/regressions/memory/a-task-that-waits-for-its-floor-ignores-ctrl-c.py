"""A borrower's remote quota is full, so a new task waits for its floor. It then gets SIGINT. CONTROL=1 ends the borrower first."""

import signal

from harness import CONTROL, main, wait
from holder import await_waiting, hold, pooled_rack, start


def test():
    with pooled_rack("--local-pool", "100MiB") as rack:
        rack("tenant", "set", "default", "--memory", "16MiB")
        borrower = hold(rack, "borrower", "10MiB..", 50)
        cache = start(rack, "cache", "80MiB", "--tenant", "bob")
        await_waiting(cache)
        if CONTROL:
            borrower.kill()
        cache.send_signal(signal.SIGINT)
        has_ended = wait(lambda: cache.poll() is not None, 5)
        return not has_ended, f"5 s after SIGINT, the task has {'ended' if has_ended else 'not ended'}"


main(test)
