# id: mounts-7 at 0ef09670
"""After a task has had its notice, no write that it begins is acknowledged, on its `--volume` as on its `--map`.

The task's class has `signal = "SIGTERM"`, and the default grace. Another task of its group crashes. Half a second after the
signal, the program writes to its volume and calls `fsync`.
CONTROL=1 gives it the volume with `--map`.
"""

import os
import sys

from harness import CONTROL, PIPED, finish, need, own_mounts
from regressions.storage.area import main_with_rack

PROGRAM = """
import os, signal, sys, time
def late(*_):
    time.sleep(0.5)
    try:
        file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        os.write(file, b"late")
        os.fsync(file)
        print("confirmed", flush=True)
    except OSError as error:
        print(error.strerror, flush=True)
    os._exit(0)
signal.signal(signal.SIGTERM, late)
print("up", flush=True)
time.sleep(60)
"""


def test(rack):
    os.chdir(rack.root)
    rack.up()
    rack.spec('version = 1\n[class.gentle]\nsignal = "SIGTERM"\n')
    rack("volume", "create", "v", "--size", "32MiB")
    run = "run", "--local", "64MiB"
    option, file = ("--map=v:file", "file") if CONTROL else ("--volume=v:folder", "folder/file")
    task = rack.launch(*rack.argv(*run, "--fate", "gentle", "--group", "g", option, "--", sys.executable, "-c", PROGRAM, file), **PIPED)
    need(task.stdout.readline() == "up\n", "the task did not start")
    rack.attempt(*run, "--group", "g", "--", "sh", "-c", "kill -9 $$")
    status, said = finish(task, 30)
    need(status == 123, f"the task did not fail: {said}")
    found = rack.attempt(*run, option, "--", "head", "-c", 4, file).stdout
    return "confirmed" in said, f"the failed task's write and fsync: {said.splitlines()[0]}; the volume's next user reads {found!r}"


own_mounts()
main_with_rack(test, 90)
