#!/usr/bin/python3
"""Snapshots are taken while a writer goes round a volume's extents. Each must be one moment, refuse writes, and stay as it
is through a clone's writes, the deletion of its volume, a rebuild, and the crash of every part.
"""

import threading

import nbd
from harness import PAGE
from harness.disks import connect
from regressions.storage.area import fill, main_with_rack

STRIDE, EXTENTS = 16384, 4


def versions(handle):
    return [int(handle.pread(PAGE, extent * STRIDE * PAGE)[15:25]) for extent in range(EXTENTS)]


def read(rack, names):
    found = [versions(connect(uri)) for uri in rack.export(*names)]
    rack.fw("stop", rack.last_export)
    return found


def test(rack):
    rack.up("--blade-size", "8GiB", storage=3, pipelines=EXTENTS)
    rack.fw("volume", "create", "v", "--size", STRIDE * EXTENTS * PAGE, "--spread")
    handle, writer_task, rounds, is_over = rack.open("v"), rack.last_export, [], threading.Event()

    def write():
        while not is_over.is_set():
            for extent in range(EXTENTS):
                fill(handle, extent * STRIDE, 1, len(rounds) + 1)
            rounds.append(None)

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    rack.wait(lambda: rounds)
    names, bounds = [f"v@{number}" for number in range(10)], []
    for name in names:
        before = len(rounds)
        rack.fw("volume", "snapshot", name)
        bounds.append((before, len(rounds) + 1))
    is_over.set()
    writer.join()
    moments = read(rack, names)
    for found, (least, most) in zip(moments, bounds, strict=True):
        if found != sorted(found, reverse=True) or found[0] > min(found[-1] + 1, most) or found[-1] < least:
            return True, f"a snapshot between rounds {least} and {most} has {found}"

    snapshot = rack.open("v@0")
    snapshot.set_strict_mode(0)
    try:
        fill(snapshot, 0, 1)
        return True, "an export wrote to a snapshot"
    except nbd.Error as error:
        assert snapshot.is_read_only() and error.errno == "EPERM", error
    rack.fw("stop", rack.last_export)
    program = f"head -c 4 {rack.root}/file && ! echo x | dd of={rack.root}/file conv=notrunc"
    assert rack.fw("run", "--local", "16MiB", "--map", f"v@0:{rack.root}/file", "--", "sh", "-c", program).stdout == "PAGE"
    assert "mount a clone" in rack.fw("volume", "mount", "v@0", rack.path("folder"), check=False).stderr
    assert "already exists" in rack.fw("volume", "snapshot", "v@0", check=False).stderr
    assert "NAME@SNAP" in rack.fw("volume", "snapshot", "v", check=False).stderr

    rack.fw("volume", "clone", "v@0", "clone")
    rack.fw("tenant", "set", "default", "--storage", 12 * STRIDE * EXTENTS * PAGE)
    assert "quota" in rack.fw("volume", "snapshot", "v@more", check=False).stderr
    fill(rack.open("clone"), 0, 1, 0)
    rack.fw("stop", rack.last_export)
    rack.fw("stop", writer_task)
    rack.fw("volume", "delete", "v")
    rack.fw("drain", "r0-disk0")
    rack.kill(*rack.names())
    rack.up_again()
    later = read(rack, [*names, "clone"])
    return later != [*moments, [0, *moments[0][1:]]] or rack.scrub()[0], f"they had {moments}, and have {later}"


main_with_rack(test)
