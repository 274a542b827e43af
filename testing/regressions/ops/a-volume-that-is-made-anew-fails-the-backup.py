"""A volume that is deleted and made again during a backup must be saved, or just left out.

Each of four jobs deletes its scratch volume and creates it again, over and over. CONTROL=1 gives each new volume a new name."""
# id: ops-12 at 27a980e6

import itertools
import threading
import time

from harness import CONTROL, Rack, main

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as rack:
        is_over = threading.Event()

        def work(job):
            for nth in itertools.takewhile(lambda _: not is_over.is_set(), range(10_000)):
                name = f"scratch{job}-{nth if CONTROL else 0}"
                rack("volume", "create", name, "--size", "8MiB")
                time.sleep(0.1)
                rack("volume", "delete", name)

        rack("volume", "create", "db", "--size", "8MiB")
        jobs = [threading.Thread(target=work, args=(job,), daemon=True) for job in range(4)]
        for job in jobs:
            job.start()
        deadline, count, failed = time.monotonic() + 45, 0, None
        while time.monotonic() < deadline and not failed:
            count += 1
            backup = rack.attempt("backup", rack.root / "saved")
            failed = backup.stderr.splitlines()[:2] if backup.returncode else None
        is_over.set()
        for job in jobs:
            job.join()
        return failed, f"backup {count} says {failed}" if failed else f"{count} backups were complete"


main(test)
