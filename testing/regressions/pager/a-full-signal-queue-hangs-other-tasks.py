# id: pager-3 at 0ef09670
# alone: it queues thousands of signals, which count against all of root's processes
"""One task queues real-time signals to itself until the kernel refuses more, keeps them for 2 s, and ends. Another task makes
threads meanwhile. Both must end as they do natively. With CONTROL=1 the first task queues ten signals.

The limit is `ulimit -i`, against which all of root's processes count. This lowers it for its own processes, to spare the machine."""

import resource

from harness import PagingRack, main, need, until
from scene import RIGHT, WAY, end_of, start


def test():
    resource.setrlimit(resource.RLIMIT_SIGPENDING, (5000, 5000))
    with PagingRack() as rack:
        program = rack.build("scenes.c")
        for cap in None, "8MiB":
            bystander = start(rack, cap, program, "make-threads", WAY)
            until("the bystander's start", lambda bystander=bystander: "ready" in bystander.said())
            flood = end_of(start(rack, cap, program, "queue-signals", WAY), 15)
            end = end_of(bystander, 25)
            is_right = (flood, end) == (RIGHT, (0, "ready right"))
            need(cap or is_right, f"natively they give {flood} and {end}")
        health = rack.fw("status", check=False).stdout.splitlines()[0]
    return not is_right, f"the task with the signals: {flood}; the other task: {end}; {health}"


main(test)
