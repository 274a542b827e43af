# id: backup-22 at 0ef09670
"""A service runs as its caller on its own host, and on another host only as its tenant's user.

Root on host b detaches a service of tenant ann, whose user is `nobody`. The cluster is saved and the service stopped. Host b's
processor blade is drained for maintenance, and the backup is restored from host a.
CONTROL=1 moves the service to host a by a death instead of a restore.
"""

from harness import CONTROL, SpreadRack, main, need, wait

SHARES = {
    "a": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, processors = 1, memory = 2, storage = 2 }',
    "b": "racks.0 = { processors = 1 }",
}


def test():
    def on_host_a():
        task = rack.task("web")
        return task and task["state"] == "running" and task["processor"] == "a-r0-proc0" and notes.read_text().split()

    with SpreadRack(SHARES) as rack:
        notes = rack.root / "uids"
        rack.root.chmod(0o755)
        notes.touch()
        notes.chmod(0o666)
        rack.spec("[class.service]\nrestart = true\n")
        rack("tenant", "user", "ann", "nobody")
        service = "--tenant", "ann", "--local", "16MiB", "--detach", "--name", "web", "--fate", "service", "--on", "b-r0-proc0"
        rack["b"]("run", *service, "--", "sh", "-c", f"id -u >> {notes}; exec sleep 1000", cwd="/")
        need(wait(notes.read_text, 10), "the service did not start")
        notes.write_text("")
        rack("backup", rack.path("saved"))

        rack("drain", "b-r0-proc0")
        if CONTROL:
            rack("declare-dead", "b-r0-proc0")
        else:
            rack("stop", "web", "--tenant", "ann")
            rack.attempt("restore", rack.path("saved"), timeout=30)
        uids = wait(on_host_a, 15)
        return uids == ["0"], f"on host a the service runs with the uid {uids}; its tenant's user has 65534"


main(test)
