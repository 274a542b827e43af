"""A group of 40 tasks that use a `volume mount` fails while the mount stalls for 0.25 s. Every processor blade keeps its lease, so the mount
and its other user must live, however late the group's tasks get their turns to exit.

CONTROL=1 has a group of three, with the same stall."""
# id: client-6 at 27a980e6

import signal
import time

from harness import CONTROL, PIPED, Rack, main, need, own_mounts, pause, send, sh


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:

        def start(name, *options):
            run = "run", "--local", "16MiB", "--name", name, *options, "--", "sh", "-c", "cat mnt/file; exec sleep 600"
            return rack.launch(*rack.argv(*run), cwd=rack.root, **PIPED)

        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"), "--name", "m")
        (rack.root / "mnt/file").write_text("up\n")
        tasks = [start("other"), *(start(f"job{it}", "--group", "jobs") for it in range(3 if CONTROL else 40))]
        need(all(it.stdout.readline() == "up\n" for it in tasks), "a task did not start")
        mount, job = rack.task("m")["pid"], rack.task("job0")["pid"]
        pause([mount], 0.25, lambda: send(job, signal.SIGKILL))
        time.sleep(4)
        mount, other = rack.task("m"), rack.task("other")
        tasks[0].terminate(), tasks[0].wait()
        rack.attempt("stop", "m"), sh("umount", rack.path("mnt"), check=False)
        return other["state"] != "running", f"the mount is {mount['state']} ({mount['cause']}), and its other user {other['state']}"


own_mounts()
main(test)
