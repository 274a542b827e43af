"""`backup` must give up a volume that does not serve after 45 s, and save the rest, while its tenant makes and deletes clones.

CONTROL=1 deletes no clone."""
# id: ops-8 at 27a980e6

import time

from harness import CONTROL, PIPED, Rack, main

SHAPE = "--processors", 2, "--memory", 2, "--storage", 3, "--pipelines", 1
SECONDS = 100


def test():
    with Rack(*SHAPE) as rack:
        rack.spec("[class.single]\nreplicas = 1\n")
        create = "volume", "create", "--size", "8MiB", "--tenant"
        rack(*create, "ci", "base", "--on", "r0-disk0,r0-disk1")
        rack(*create, "ci", "scratch", "--fate", "single", "--on", "r0-disk2")
        rack(*create, "shop", "orders", "--on", "r0-disk0,r0-disk1")
        rack("volume", "clone", "base", "job0", "--tenant", "ci")
        rack.kill("r0-disk2")

        backup, began = rack.launch(*rack.argv("backup", rack.root / "saved"), **PIPED), time.monotonic()
        for job in range(SECONDS // 10):
            time.sleep(10)
            if backup.poll() is not None:
                return False, f"backup ended within {time.monotonic() - began:.0f} s: {backup.stdout.read().splitlines()[-2]}"
            rack("volume", "clone", "base", f"job{job + 1}", "--tenant", "ci")
            if not CONTROL:
                rack("volume", "delete", f"job{job}", "--tenant", "ci")
        return True, f"after {SECONDS} s backup still waits, and has a manifest: {(rack.root / 'saved/manifest').exists()}"


main(test)
