"""The tracer: the scenes of calls.c, and programs that outlast their task's declaration."""

import time

from harness import CONTROL, PagingRack, SetUpFailed, finish, main, pause


def play(rack, program, scene, trigger, cap="64MiB"):
    """Plays a scene of calls.c. The trigger "freeze" pauses both switches for 1 s, so that the lease runs out. Returns whether it went wrong."""
    process = rack.run(cap, program, scene, "wait" if trigger == "freeze" else trigger)
    if trigger == "freeze":
        while process.stdout.readline() not in ("ready\n", ""):
            pass
        time.sleep(0.6)
        pause([pid for role, pid in rack.parts().values() if role in ("active", "standby")], 1)
    status, output = finish(process, 60)
    print(
        f"{scene}, trigger {trigger}, {'under run' if cap else 'natively'}: status {status}:",
        output.replace("\n", "; "),
    )
    if status in (2, 123, 125):
        raise SetUpFailed(output)
    return status != 0


def scenes(names, triggers, sentence):
    """The test for some scenes of calls.c. Each must be right natively first."""

    def test():
        with PagingRack() as rack:
            program = rack.build("calls.c")
            if any(play(rack, program, name, "child", None) for name in names):
                raise SetUpFailed("a scene is wrong natively")
            wrong = [
                play(rack, program, name, trigger) for name in names for trigger in (["none"] if CONTROL else triggers)
            ]
            return any(wrong), f"{sum(wrong)} of {len(wrong)} runs: {sentence}"

    main(test)


def outlast_declaration(rack, task):
    """Pauses the processor blade until 3 s after the task has been declared dead. Returns a time after the declaration."""
    declared = []

    def await_declaration():
        for _ in range(100):
            if f"task {task} failed" in rack.fw("why", task, check=False).stdout:
                return declared.append(time.time())
            time.sleep(0.1)
        raise SetUpFailed("the task was not declared dead")

    pause([rack.parts()["r0-proc0"][1]], 3, await_declaration)
    return declared[0]


def late_lines(status, output, declared):
    late = [
        float(line) - declared for line in output.splitlines() if line[:1].isdigit() and float(line) > declared + 0.05
    ]
    return (
        bool(late),
        f"status {status}; {len(late)} lines were printed after the declaration, the last {max(late, default=0):.2f} s after it",
    )
