# variants: MODE=sparse MODE=shared MODE=writers MODE=alike
"""Under `--memory-max 96MiB`, four forked workers read a table of 60 MiB that has been remote, and must not be ended. Nor must a program
that writes 60 MiB to every third page of private memory (MODE=sparse) or of shared memory (MODE=shared). The cap is as large as the limit.
Workers that each write to their copy must be ended, even if they write the same (MODE=writers, MODE=alike)."""

import subprocess
import sys

from harness import MIB, MODE, finish, main, need, until
from pooled import pooled_rack

PROGRAM = """
import mmap, os, sys, time, zlib
mode = sys.argv[1]
step = 4096 * (3 if mode in ("sparse", "shared") else 1)
table = mmap.mmap(-1, 60 * 256 * step, flags=mmap.MAP_SHARED if mode == "shared" else mmap.MAP_PRIVATE)
for offset in range(0, len(table), step):
    table[offset:offset + 8] = os.urandom(8)
expected = [zlib.crc32(table[at:at + 8]) for at in range(0, len(table), step)]
input("filled\\n")
for worker in range(4 * (step == 4096)):
    if not os.fork():
        assert [zlib.crc32(table[at:at + 8]) for at in range(0, len(table), step)] == expected
        if mode in ("writers", "alike"):
            table[8::step] = bytes([1 + worker * (mode == "writers")]) * len(expected)
            time.sleep(20)
        time.sleep(1)
        os._exit(0)
time.sleep(1)
print(sum(os.wait()[1] for _ in range(4 * (step == 4096))))
"""


def test():
    with pooled_rack("1000MiB") as rack:
        options = ["--memory-max", "96MiB", "--name", "app"]
        run = rack.run("96MiB", sys.executable, "-c", PROGRAM, MODE or "readers", options=options, stdin=subprocess.PIPE)
        if "filled\n" not in run.stdout:
            return True, f"it was ended as it filled its table: {rack.task('app')['cause']}"
        rack("resize", "app", "--local", "16MiB")
        until("its table to leave", lambda: rack.task("app")["remote_bytes"] > 40 * MIB)
        if MODE not in ("writers", "alike"):
            rack("resize", "app", "--local", "96MiB")
        need(run.poll() is None, "it has ended")
        print(file=run.stdin, flush=True)
        status, said = finish(run, 60)
        is_right = status == 123 and "passed its limit" in said if MODE in ("writers", "alike") else (status, said) == (0, "0")
        return not is_right, f"it gave {status}, and said {said!r}"


main(test)
