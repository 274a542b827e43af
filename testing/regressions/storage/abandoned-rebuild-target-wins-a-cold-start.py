#!/usr/bin/python3
# id: ledger-1
"""After `down` and `up`, the target of an interrupted move replaces both members, and flushed writes are gone.

As a move ends, the active switch is cut off from the volume's two blades, with a write in flight. The switch, the
move's target and the writer then die, as with their host. The standby goes on with the members, and another task
writes and flushes. The target comes back only with the next cold start. The latency and the patient class only widen
the moment. CONTROL=1 lets the cut begin before the move's last step.
"""

import os
import signal
import subprocess
import time

import nbd
from harness import CONTROL, FATEWIRE, PAGE, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack, pages

MEMBERS, TARGET = "r0-disk0,r0-disk1", "r0-disk2"


def interrupt_a_move(rack, active, doomed):
    rack.fw("fabric", "--part", TARGET, "--latency", "500ms")
    quiet = {"env": rack.env, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    rack.helpers.append(
        subprocess.Popen([FATEWIRE, "volume", "move", "v", "--from", "r0-disk0", "--to", TARGET], **quiet)
    )
    sign = "rebuilding_on" if CONTROL else "rebuilt_pages"
    if not rack.wait(lambda: rack.volume("v")["extents"][0][sign], 10, 0.005):
        raise SetUpFailed("the move made no progress")
    cut = subprocess.Popen([FATEWIRE, "inject", "-", "--json"], stdin=subprocess.PIPE, **quiet)
    rack.helpers.append(cut)
    cut.stdin.write(f"0s cut {active} to {MEMBERS} for 30s\n".encode())
    cut.stdin.close()
    cut.stdout.readline()
    doomed.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(pages(16, 16, 2))), 16 * PAGE)
    time.sleep(1.2)
    return cut


def test(rack):
    rack.up(storage=3, processors=2)
    rack.spec('[class.mirrored]\nheartbeat = "3s"\nsilence = "10s"\n')
    rack.fw("volume", "create", "v", "--size", "128KiB", "--on", MEMBERS)
    rack.healthy("v")
    doomed = rack.open("v", more=("--on", "r0-proc0"))
    writer = next(task["pid"] for task in rack.status()["tasks"] if task["name"] == rack.last_export)
    fill(doomed, 0, 32, 1)
    doomed.flush()
    active = rack.active_switch()

    for _ in range(5):
        cut = interrupt_a_move(rack, active, doomed)
        if TARGET not in rack.volume("v")["blades"]:
            break
        # The cut came too late.
        cut.terminate()
        cut.wait()
        rack.fw("fabric", "--clear")
        rack.healthy("v")
        rack.fw("volume", "move", "v", "--from", TARGET, "--to", "r0-disk0")
        fill(doomed, 0, 32, 1)
    else:
        raise SetUpFailed("every move ended before its cut")
    os.kill(writer, signal.SIGSTOP)
    rack.kill(active, TARGET)
    os.kill(writer, signal.SIGKILL)
    if not rack.wait(lambda: rack.part(TARGET)["state"] == "dead" and rack.volume("v")["state"] == "healthy"):
        raise SetUpFailed(f"the rack did not go on: {rack.volume('v')}")
    cut.terminate()
    cut.wait()
    rack.fw("fabric", "--clear")
    say("after the takeover:", rack.volume("v")["blades"])

    survivor = rack.open("v", more=("--on", "r0-proc1"))
    fill(survivor, 0, 8, 3)
    survivor.flush()
    before = bytes(survivor.pread(32 * PAGE, 0))
    survivor.shutdown()

    rack.fw("down")
    # A plain `up` does the same, if the target joins before the last member.
    rack.start(*(name for name in rack.names() if name != "r0-disk1"))
    rack.start("r0-disk1")
    rack.healthy("v")
    handle = rack.open("v")
    failed, wrong = check(handle, 0, 8, 3)
    appeared = sum(bytes(handle.pread(PAGE, n * PAGE)) != before[n * PAGE : (n + 1) * PAGE] for n in range(16, 32))
    return bool(wrong or failed or appeared), (
        f"the volume is healthy on {rack.volume('v')['blades']}; of 8 flushed pages, {len(wrong)} are old and "
        f"{len(failed)} failed; {appeared} pages of a dead task's unanswered write appeared"
    )


main_with_rack(test)
