#!/usr/bin/python3
# id: admin-13
"""The folder of an idle, running cluster is copied, as by a snapshot. `up` in the copy starts "a separate cluster".

The copy's switch reaches the original's parts, which then refuse their own switch. The original's tasks fail, and its
volume answers no request until it is restarted. CONTROL=1 makes the copy after `down`.
"""

import subprocess

import nbd
from harness import CONTROL, PAGE, verdict
from regressions.operator.area import Cluster, tag_of, wait

original, copy = Cluster("original"), Cluster("copy")
original.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
original("volume", "create", "v", "--size", "4MiB")
original.fill("v", "old")
if CONTROL:
    original("down")
subprocess.run(["cp", "-a", original.dir, copy.dir], check=False)
original.up()
original.fill("v", "new")
bystander = original.open("v")[1]

copy.show("up", "--detach", "--wait", "15s")
wait(lambda: original.named("tasks", bystander)["state"] != "running", 3)
task = original.named("tasks", bystander)
handle, buffer = original.open("v")[0], nbd.Buffer(PAGE)
request = handle.aio_pread(buffer, 0)
answered = wait(lambda: handle.poll(100) is not None and handle.aio_command_completed(request), 10, 0)
got = tag_of(buffer.to_bytearray(), 0) if answered else "no answer"
verdict((task["state"], got) != ("running", "new"), f"the original's task is {task['state']}, and a read gets {got}")
