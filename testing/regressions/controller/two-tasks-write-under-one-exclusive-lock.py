# id: control-3 at 0ef09670
"""After the controller's log has gone back, no task gets a lock while its earlier holder can still write.

Task a holds `flock(LOCK_EX)` on a mapped volume, and writes. The logs go back to before that, and task b asks for the lock.
a's processor blade hears of the cold start a little late, as it is paused for 0.6 s. That is less than its `silence`.
This is a race, so it is played up to 18 times. MODE=plain pauses nothing.
MODE=cut pauses nothing, and the switches' host cannot reach the restored replicas for 5 s.
CONTROL=1 has the same faults, and the replicas keep their own logs.
"""
# variants: MODE=cut

import sys
import time

from harness import CONTROL, MODE, PIPED, Rack, SpreadRack, main, pause, say, until
from old_logs import REPLICAS, SMALL, copy_logs, put_logs_back

PROGRAM = r"""
import fcntl, os, sys, time
me = sys.argv[1]
log, file = os.open("record", os.O_WRONLY | os.O_APPEND), os.open(me, os.O_RDWR)
note = lambda text, at=0: os.write(log, f"{at or time.time()} {me} {text}\n".encode())
os.pread(file, 1, 0)
note("ready")
while not os.path.exists(f"go-{me}"):
    time.sleep(0.005)
fcntl.flock(file, fcntl.LOCK_EX)
note("locked")
while True:
    began = time.time()
    os.pwrite(file, me.encode(), 0)
    note("wrote", began)
    time.sleep(0.01 * (me == "b"))
    if me == "b" and os.pread(file, 1, 0) != b"b":
        note("overwritten")
"""
SHARES = {
    "c": 'controllers = ["ctl0", "ctl1", "ctl2"]',
    "s": "racks.0 = { switches = 2, memory = 2, storage = 2 }",
    "p": "racks.0 = { processors = 2 }",
}


def scene():
    with SpreadRack(SHARES) if MODE == "cut" else Rack(*SMALL) as rack:
        user, prefix = (rack["p"], "p-") if MODE == "cut" else (rack, "")
        rack("volume", "create", "data", "--size", "1MiB")
        (record := rack.root / "record").touch()
        times = lambda what: [float(line.split()[0]) for line in record.read_text().splitlines() if what in line]
        for number, me in enumerate("ab"):
            options = "--local", "64MiB", "--on", f"{prefix}r0-proc{number}", "--name", me, "--map", f"data:{me}"
            rack.launch(*user.argv("run", *options, "--", sys.executable, "-c", PROGRAM, me), cwd=rack.root, **PIPED)
        until("both tasks", lambda: len(times("ready")) == 2)
        time.sleep(1)
        pause([rack.pid(name) for name in REPLICAS], 0, lambda: (time.sleep(0.05), copy_logs(rack)))
        (rack.root / "go-a").touch()
        until("a's writes", lambda: times("a wrote"))
        rack.kill(*REPLICAS)
        (rack.root / "go-b").touch()
        if not CONTROL:
            put_logs_back(rack)
        start = lambda: rack.launch(*rack.argv("start", *REPLICAS), **PIPED)
        if MODE == "cut":
            rack.cut("s", "c")
            start()
            time.sleep(5)
            rack.heal()
        elif MODE == "plain":
            start()
        else:
            pause([rack.pid("r0-proc0")], 0.6, start)
        time.sleep(2)
        say(*[it["cause"] for it in rack.events() if it["tasks"]])
        if not times("b locked"):
            return False, "b did not get the lock"
        locked = times("b locked")[0]
        late, lost = [at - locked for at in times("a wrote") if at > locked], times("overwritten")
        return late or lost, (
            f"a began {len(late)} acknowledged writes after b had the exclusive lock, the last {max(late, default=0):.2f} s "
            f"after; b found {len(lost)} of its own overwritten"
        )


def test():
    for count in range(1, 2 if MODE == "cut" else 19):
        showed, sentence = scene()
        if showed:
            break
    return showed, f"in round {count}, {sentence}"


main(test)
