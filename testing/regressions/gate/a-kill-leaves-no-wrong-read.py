#!/usr/bin/env python3
# variants: VICTIMS=porter VICTIMS=bells VICTIMS=pager+guard+porter+bells VICTIMS=blade VICTIMS=blade+pager+guard+porter+bells
"""An untraced program checks every read, and forks, while VICTIMS are killed. It must read nothing wrong, and all of its
processes must end. If the porter is spared, it is stopped for a while first, so that the program outlives its pager."""

import contextlib
import os
import random
import signal
import time

from harness import children, finish, main, pause
from regressions.gate.area import EVERYTHING, GateRack, new_board, porter_of_only_task, wait_for

VICTIMS = os.environ.get("VICTIMS", "pager+guard").split("+")
ROUNDS = int(os.environ.get("ROUNDS", "3" if "blade" in VICTIMS else "9"))


def play(rack, program, letters, chance):
    board = new_board(rack)
    blade = rack.parts()["r0-proc0"][1]
    run = rack.run("4MiB", program, letters, 60)
    wait_for("paging", lambda: board[2] and board[1] > 2100 or run.poll() is not None)
    if run.poll() is not None:
        return f"it ended before any kill: {finish(run, 10)}"
    porter, bells = porter_of_only_task(blade)
    [guard] = children(run.pid, "fw-guard")
    ids = {"blade": blade, "pager": run.pid, "guard": guard, "porter": porter, "bells": bells}
    victims = [os.pidfd_open(ids[name]) for name in VICTIMS]
    time.sleep(chance.uniform(0, 0.05))

    def kill():
        for victim in chance.sample(victims, len(victims)):
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(victim, signal.SIGKILL)
            os.close(victim)

    if "pager" in VICTIMS and "porter" not in VICTIMS:
        pause([porter], 0.05, kill)
    else:
        kill()
    # The output ends only once every process of the program has gone.
    status, output = finish(run, 30)
    if "blade" in VICTIMS:
        wait_for(
            "a new blade",
            lambda: rack.fw("start", "r0-proc0", check=False) and not finish(rack.run("4MiB", "true"), 30)[0],
        )
    is_named = status == -signal.SIGKILL if "pager" in VICTIMS else status == 123 and "was ended: " in output
    return f"{board[0]} wrong reads, status {status}: {output}" if board[0] or not is_named else None


def test():
    chance = random.Random(int(os.environ.get("SEED", "1")))
    with GateRack() as rack:
        program = rack.build("stress.c")
        faults = [play(rack, program, ["F", EVERYTHING, "Fdr"][index % 3], chance) for index in range(ROUNDS)]
    faults = [fault for fault in faults if fault]
    return bool(faults), f"{len(faults)} of {ROUNDS} kills went wrong {faults[:3]}"


main(test)
