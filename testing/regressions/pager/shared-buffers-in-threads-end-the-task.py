# id: cases-1 at 0ef09670
"""Threads that fill, discard and unmap shared buffers run as they do natively. CONTROL=1 keeps every buffer private."""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Rack, need, sh, verdict

with Rack() as rack:
    command = rack.build("shared_buffers.c"), "d" if CONTROL else "sd"
    need(sh(*command).returncode == 0, "the native run")
    with ThreadPoolExecutor(3) as pool:
        runs = pool.map(lambda _: rack.attempt("run", "--local", "4MiB", "--", *command), range(90))
        failed = [run.stderr for run in runs if run.returncode]
    verdict(bool(failed), f"{len(failed)} of 90 runs failed: {failed[:1]}")
