"""Drains move services back and forth, while backups run. Each backup must have every service. CONTROL=1 moves none."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Rack, main

SERVICES = 6
SERVICE = '[service.s{}]\ncommand = ["sleep", "1000"]\nlocal = "16MiB"\nfate = "svc"\n'


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec("[class.svc]\nrestart = true\n")
        (rack.root / "web.toml").write_text('tenant = "web"\n' + "".join(map(SERVICE.format, range(SERVICES))))
        rack("apply", rack.root / "web.toml")
        counts, end = [], time.monotonic() + 10

        def back_up(folder):
            while time.monotonic() < end:
                counts.append(rack.json("backup", rack.root / folder)["services"])

        with ThreadPoolExecutor() as pool:
            backups = pool.map(back_up, ["one", "two"])
            for blade in [] if CONTROL else ["r0-proc0", "r0-proc1"] * 2:
                rack("drain", blade)
                rack("undrain", blade)
            list(backups)
        short = sum(count < SERVICES for count in counts)
        return short, f"{short} of {len(counts)} backups lack a service"


main(test)
