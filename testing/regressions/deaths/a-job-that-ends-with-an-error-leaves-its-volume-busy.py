#!/usr/bin/env python3
"""A job with `fails_on = "error"` writes to its `--volume` on a slow fabric, and exits with 1. After an exit, `run` returns only once
the cache is written, so the next job can mount the volume. CONTROL=1 exits with 0."""

from harness import CONTROL, PagingRack, finish, main, need, own_mounts


def test():
    with PagingRack() as rack:
        rack.spec('[class.job]\nfails_on = "error"\n')
        rack("volume", "create", "v", "--size", "256MiB")

        def job(script):
            return finish(rack.run("64MiB", "sh", "-c", script, options=["--fate", "job", "--volume", "v:data"]), 50)

        need(job("true")[0] == 0, "the volume was not formatted")
        rack("fabric", "--bandwidth", "4MiB/s")
        status, output = job(f"head -c 48M /dev/urandom > data/file; exit {int(not CONTROL)}")
        need(status == (not CONTROL), f"the first job gave {status}: {output}")
        status, output = job("stat -c %s data/file")
    return status != 0 or str(48 << 20) not in output, f"the next job gave {status}: {output}"


own_mounts()
main(test)
