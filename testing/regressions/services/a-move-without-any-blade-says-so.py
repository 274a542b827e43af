"""Both processor blades are killed in the pause of a move. `move` must end with
the cause. The service starts again once a blade is back. CONTROL=1 kills none."""
# one way: a movable service is always traced

import subprocess

from harness import CONTROL, Rack, eventually, finish, main, own_network, scratch_folder, until
from moves.servers import CLASS, before_restore, use_criu

PROGRAM = "import signal; print('ready'); signal.pause()"


def test():
    folder = scratch_folder()
    before_restore(f"cd {folder}; touch paused; until [ -e go ]; do sleep 0.01; done")
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "16MiB", "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=folder)
        until("its first line", lambda: "ready" in rack("logs", "it"))
        source = rack.task("it")["processor"]
        move = rack.launch(*rack.argv("move", "it"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        until("the pause", (folder / "paused").exists)
        if CONTROL:
            (folder / "go").touch()
            return finish(move, 30)[0] != 0, "it did not move"
        rack.kill(source)
        eventually("its death", lambda: rack.part(source)["state"], "dead")
        rack.kill(*{"r0-proc0", "r0-proc1"} - {source})
        status, said = finish(move, 30)
        rack.start(source)
        eventually("its restart", lambda: (rack.task("it") or {}).get("state"), "running")
        return status != 1 or "every processor blade is dead" not in said, f"`move` ended with {status}: {said!r}"


use_criu()
own_network()
main(test)
