#!/usr/bin/env python3
# id: tracer-6
# variants: SCENE=abort SCENE=computed SCENE=ignoring
"""Core dumps that silently have zeros for remote pages: under `fatewire debug`, or with SCENE=abort (K11) when the limit
is below the remote size. SCENE=filter is tracer-6b, and SCENE=thread is trace-10.
With SCENE=computed the filter computes its kill. With SCENE=ignoring no stop is possible, and `run` must say so."""

import glob
import os
import struct
from pathlib import Path

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

MARK = struct.pack("<Q", 0x214547415045484D + 0x700000000000000)


def dump(rack, program, cap, scene, limit):
    """How many of the 8,192 marked pages are in the dump, and how many read as zeros in it."""
    process = rack.run(cap, program, scene, limit)
    if scene == "debug":
        pid = process.stdout.readline().strip()
        rack.fw(
            "debug",
            pid,
            "--",
            "-batch",
            "-ex",
            "set var go = 1",
            "-ex",
            "continue",
            "-ex",
            "continue",
            timeout=60,
            check=False,
        )
    _, output = finish(process, 60)
    cores = glob.glob(rack.path("core")) + glob.glob(rack.path("core.*"))
    if not cores and not cap:
        raise SetUpFailed("no core was dumped in the working folder")
    if not cores:
        print(f"{scene}, limit {limit} MiB, under run: no core was dumped")
        return True
    data = Path(cores[0]).read_bytes()
    for core in cores:
        os.remove(core)
    start, count = struct.unpack_from("<Q", data, 32)[0], struct.unpack_from("<H", data, 56)[0]
    headers = [struct.unpack_from("<IIQQQQ", data, start + 56 * index) for index in range(count)]
    _, _, offset, _, _, size = max(headers, key=lambda header: header[5])
    pages = [data[at : at + 8] for at in range(offset, min(offset + size, len(data)), 4096)]
    found, zeros = pages.count(MARK), pages.count(bytes(8))
    print(
        f"{scene}, limit {limit} MiB, {'under run' if cap else 'natively'}: {found} pages right, {zeros} zeros, {len(data) >> 10} KiB long"
    )
    if scene == "ignoring":
        return zeros > 64 and "a core dump has zeros" not in output
    return zeros > 64 or not found


def test():
    with PagingRack() as rack:
        program = rack.build("cores.c", "-g")
        chosen = os.environ.get("SCENE", "debug")
        cases = [(chosen, 16 if chosen == "abort" else 1024)]
        if dump(rack, program, None, "abort", cases[0][1]):
            raise SetUpFailed("the native dump has zeros")
        wrong = [
            scene
            for scene, limit in ([("abort", 1024)] if CONTROL else cases)
            if dump(rack, program, "8MiB", scene, limit)
        ]
        return bool(wrong), "dumps that are missing, or have zeros in place of data: " + (", ".join(wrong) or "none")


main(test)
