#!/usr/bin/env python3
"""One thread writes to a mapped file while another points its descriptor elsewhere and back, as a log's rotation does. Every write
must succeed. CONTROL=1 replaces nothing."""

from harness import PagingRack, finish, main, need

PROGRAM = """
import os, threading, time
file, other = os.open("file", os.O_RDWR), os.open("/dev/null", os.O_RDWR)
used = os.dup(file)
def rotate():
    while not os.environ.get("CONTROL"):
        for target in other, file:
            os.dup2(target, used)
            time.sleep(0.0002)
def write():
    try:
        for _ in range(2000):
            os.pwrite(used, b"abc", 5)
        print("right")
    except OSError as error:
        print(error)
threading.Thread(target=rotate, daemon=True).start()
threading.Thread(target=write).start()
"""


def test():
    with PagingRack() as rack:
        rack("region", "create", "data", "--size", "1MiB")
        status, said = finish(rack.run("16MiB", "/usr/bin/python3", "-c", PROGRAM, options=["--map", "data:file"]), 60)
    need(status == 0, f"it ended with {status}: {said}")
    return said != "right", f"the writer said: {said}"


main(test)
