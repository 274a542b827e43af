#!/usr/bin/env python3
# id: fate-1
"""A task ends cleanly after another task of its --group has died, and its half-written output stays healthy.

    run --group g -- producer | run --group g --fate tainted --map out:out -- cat > out

The producer dies half-way. That closes the pipe, so the consumer sees the end of its input and exits with 0. The
consumer's end is a consequence of the death, so the two are not concurrent. The group rule says that the consumer fails
and that `out` is tainted.

HOW=crash     the producer's program dies of SIGSEGV
HOW=kill-run  the producer's `fatewire run` gets SIGKILL
HOW=processor the producer's processor blade gets SIGKILL
HOW=error     the producer exits with 1 under fails_on = "error"
The default tries all four. With CONTROL=1 the consumer lingers for 2 s after the end of its input.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import CONTROL, SetUpFailed, main
from regressions.fate.area import FateRack, kill, until

ROUNDS = int(os.environ.get("ROUNDS", "1" if CONTROL else "5"))


def once(rack, how, n):
    out, go = f"out-{how}-{n}", rack.path(f"go-{how}-{n}")
    rack.fw("region", "create", out, "--size", "1MiB", "--fate", "tainted")
    os.mkfifo(go)
    common = ["run", "--local", "16MiB", "--group", f"g-{how}-{n}", "--fate", "tainted"]
    die = "exit 1" if how == "error" else "kill -SEGV $$"
    producer = rack.spawn(
        *common,
        "--name",
        f"producer-{how}-{n}",
        "--on",
        "r0-proc0",
        "--",
        "sh",
        "-c",
        f"ulimit -c 0; echo first half; read x < {go}; {die}; echo second half",
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    consumer = rack.spawn(
        *common,
        "--name",
        f"consumer-{how}-{n}",
        "--on",
        "r0-proc1",
        "--map",
        f"{out}:{out}",
        "--",
        "sh",
        "-c",
        f"read line; echo $line > {out}; echo ready; read line" + ("; sleep 2" if CONTROL else "") + "; exit 0",
        stdin=producer.stdout,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    producer.stdout.close()
    if consumer.stdout.readline() != b"ready\n":
        raise SetUpFailed(consumer.stderr.read())
    predicted = rack.json("what-if", "--task", f"producer-{how}-{n}")
    if out not in predicted["regions"] or f"consumer-{how}-{n}" not in predicted["tasks"]:
        raise SetUpFailed(f"what-if says {predicted}")
    if how == "kill-run":
        producer.kill()
    elif how == "processor":
        kill(rack.part("r0-proc0")["pid"])
    else:
        Path(go).write_text("\n")
    status = consumer.wait(30)
    producer.wait(30)
    until("the producer's declaration", lambda: rack.task(f"producer-{how}-{n}")["state"] == "failed")
    time.sleep(0.2)
    state = rack.region(out)["state"]
    text = rack.fw(
        "run", "--local", "16MiB", "--on", "r0-proc1", "--map", f"{out}:{out}", "--", "head", "-n1", out, check=False
    ).stdout.strip()
    print(f"{how}: producer failed; consumer's run gave {status}; {out} is {state} and reads {text!r}", flush=True)
    if how == "processor":
        rack.heal()
    return state != "tainted"


def test():
    with FateRack() as rack:
        hows = [os.environ["HOW"]] if "HOW" in os.environ else ["crash", "error", "kill-run", "processor"]
        bad = {how: sum(once(rack, how, n) for n in range(ROUNDS)) for how in hows}
    return any(
        bad.values()
    ), f"half-written output stayed healthy after its writer's group failed in {bad} of {ROUNDS} each"


main(test)
