#!/usr/bin/python3
# id: lease-7
# variants: MODE=reset
"""The active switch can serve no page, and the standby could. Needs root.

By default its host's large packets to the blades are dropped, while the standby is cut off from an idle storage blade.
With MODE=ports those to the processor's host are dropped, with MODE=reset those to the blades are answered with resets,
and with MODE=thread its pipelines' threads are stopped. CONTROL=1 leaves out the fault.
"""

import ctypes
import os
import time
from pathlib import Path

import nbd
from harness import CONTROL, SetUpFailed, main
from harness.disks import connect
from regressions.history.area import Hosts, told

MODE = os.environ.get("MODE", "missed")
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


def stop_pipelines(pid):
    threads = [it for it in Path(f"/proc/{pid}/task").iterdir() if (it / "comm").read_text().startswith("lane")]
    if not threads or any(ctypes.CDLL(None).ptrace(PTRACE_SEIZE, int(it.name), 0, 0) for it in threads):
        raise SetUpFailed("cannot stop the pipelines")
    for thread in threads:
        ctypes.CDLL(None).ptrace(PTRACE_INTERRUPT, int(thread.name), 0, 0)


def scene():
    shares = {"a": "switches = 1", "b": "switches = 1", "c": "processors = 1", "d": "memory = 2", "e": "storage = 1"}
    with Hosts(shares, {"c": ["ctl0", "ctl1", "ctl2"]}, "c") as rack:
        rack("region", "create", "r", "--size", "1MiB")
        client = connect(rack.export("r", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        active, large = rack.part("active"), "meta length gt 1400"
        if MODE == "missed":
            rack.drop(rack.part("standby")["host"], "e")
        time.sleep(1)
        if CONTROL:
            pass
        elif MODE == "thread":
            stop_pipelines(active["pid"])
        elif MODE == "reset":
            rack.drop(active["host"], "d", f"meta l4proto tcp {large} reject with tcp reset")
        else:
            rack.drop(active["host"], "c" if MODE == "ports" else "d", f"{large} drop")
        page = nbd.Buffer.from_bytearray(bytearray(b"next" * 1024))
        request = client.aio_pread(page, 0) if MODE == "ports" else client.aio_pwrite(page, 0)
        deadline = time.monotonic() + 12
        while not (is_done := client.aio_command_completed(request)) and time.monotonic() < deadline:
            client.poll(100)
        return not is_done, f"answered within 12 s: {is_done}; declared: {told(rack, 'declared')}"


main(scene)
