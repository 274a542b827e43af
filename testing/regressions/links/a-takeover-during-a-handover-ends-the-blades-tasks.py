# id: links-4 at 0ef09670
"""A handover of up to 5 s is not silence (C13, O14), and a takeover kills no task (C16).

`restart` hands a processor blade over. Its new program is paused for PAUSE seconds (2) before it has made any link, as on a busy host,
and the active switch is killed meanwhile. CONTROL=1 pauses it, and spares the switch. ROUNDS repeats it all.
"""

import os
import signal
import time

from harness import CONTROL, PIPED, SpreadRack, main, need, read_proc, say, until
from scene import SHARES, Client, Program, deaths, whole

PAUSE, ROUNDS = float(os.environ.get("PAUSE", "2")), int(os.environ.get("ROUNDS", "1"))


def catch(rack, blade):
    """Starts `restart`, and returns it if the blade could be stopped between its `exec` and its first new thread."""
    stack = lambda: read_proc(blade, "stat").rsplit(")", 1)[1].split()[25]
    old, restart = stack(), rack.launch(*rack.argv("restart", "d-r0-proc0"), **PIPED)
    until("the new program", lambda: stack() != old, 15, 0)
    os.kill(blade, signal.SIGSTOP)
    time.sleep(0.01)
    if len(os.listdir(f"/proc/{blade}/task")) == 1 and restart.poll() is None:
        return restart
    os.kill(blade, signal.SIGCONT)
    need(restart.wait(60) == 0, "an undisturbed restart")


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 10)
        rack("region", "create", "r", "--size", "8MiB")
        users = Client(rack.export("r", "--name", "user")[0]), Program(rack, "d", "p", rack.build("selfcheck.c"))
        until("work", lambda: all(it.rounds > 30 for it in users))
        for _ in range(ROUNDS):
            whole(rack, 10)
            time.sleep(0.5)
            active, blade = rack.part("active"), rack["d"].pid("d-r0-proc0")
            restart, began = until("a handover in its gap", lambda blade=blade: catch(rack, blade), 40), time.time()
            if not CONTROL:
                os.kill(active["pid"], signal.SIGKILL)
            time.sleep(PAUSE)
            os.kill(blade, signal.SIGCONT)
            time.sleep(1.5)
            rack[active["host"]].start(active["name"], check=False)
            say("restart:", restart.communicate(timeout=70)[0].strip(), restart.returncode)
            if failed := [task for it in deaths(rack, began) for task in it["tasks"]]:
                break
        return failed or users[0].wrong or users[1].process.poll(), f"a handover of {PAUSE} s failed these tasks: {failed}"


main(test)
