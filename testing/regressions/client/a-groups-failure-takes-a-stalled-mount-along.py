"""A group of 40 tasks that use a `volume mount` fails while the mount stalls for 0.25 s. The mount then fails too, with its other users.

Promise (docs/promises.md, promise 7): exactly the tasks that the specification names go down. docs/storage.md lets a mount fail after its host
has stood still only if a user "may have run for a moment" after its declaration. Here every processor blade keeps its lease, and every
user is frozen before it is declared dead.

Cause (read, and borne out by the control): crates/access/mount/src/stalls.rs:38 takes `teardown` for the time of a task's notice. It is
the task's turn to exit, which crates/core/processor/src/fate.rs:87 puts off by up to three seconds when many fail together. From about
the 25th task on it lies after the lease.

CONTROL=1 has a group of three, with the same stall."""
# id: client-6 at 27a980e6
# expected to fail: A mount fails, with its other users, when a large group fails beside its short stall. Unlike K37, no processor blade dies.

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
