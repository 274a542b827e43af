#!/usr/bin/env python3
# id: trace-16
"""`run` inherits a descriptor whose number is above `ulimit -n`, and exits with 125. Its program must get that descriptor,
and a reader must see the end of the file once the program has closed it. With CONTROL=1 the limit is higher."""

import sys

from harness import CONTROL, PagingRack, main

LIMIT = 1000 if CONTROL else 500
PROGRAM = "import os, time; os.write(700, b'whole'); os.close(700); time.sleep(60)"


def test():
    with PagingRack() as rack:
        rack.wrapper = ["bash", "-c", f'exec 700>&1 >/dev/null 2>errors; ulimit -n {LIMIT}; exec "$@"', "bash"]
        job = rack.run("24MiB", sys.executable, "-B", "-c", PROGRAM)
        output = job.stdout.read()
        with open(rack.path("errors")) as errors:
            return output != "whole" or job.poll() is not None, f"it wrote {output!r} {errors.read().strip()}"


main(test)
