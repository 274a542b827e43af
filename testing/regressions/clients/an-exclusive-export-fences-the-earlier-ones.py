"""A client gives up on a paused export that has a write of it, and moves to one that it starts with `--exclusive`.

The old write must not land when the old export wakes. An export of another volume must live, and the new export must still take several
writers. MODE=blade pauses the old export's processor blade too. CONTROL=1 has no old write."""
# variants: MODE=blade

import signal

import nbd
from harness import CONTROL, MODE, Rack, expect, main, send, until
from harness.disks import connect


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        for name in "disk", "other":
            rack("volume", "create", name, "--size", "1MiB", "--tenant", "ann")
        rack("credentials", "--tenant", "ann", "--out", rack.path("ann.key"))
        ann = rack.env | {"FATEWIRE_CREDENTIALS": rack.path("ann.key")}
        old = connect(rack("export", "disk", "--name", "old", "--on", "r0-proc0", env=ann).strip())
        rack("export", "other", "--name", "bystander", "--on", "r0-proc1", env=ann)
        old.pwrite(b"first", 0)
        paused = [rack.task("old")["pid"], *([rack.pid("r0-proc0")] if MODE == "blade" else [])]
        try:
            for pid in paused:
                send(pid, signal.SIGSTOP)
            if not CONTROL:
                old.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"stale")), 0)
            uri = rack("export", "disk", "--name", "new", "--on", "r0-proc1", "--exclusive", env=ann).strip()
            expect("the tasks that run", sorted(it["name"] for it in rack.rows("tasks") if it["state"] == "running"), ["bystander", "new"])
            one, two = connect(uri), connect(uri)
            one.pwrite(b"newer", 0), two.pwrite(b"!", 5)
        finally:
            for pid in paused:
                send(pid, signal.SIGCONT)

        def has_ended():
            try:
                return old.poll(50) < 0 or not old.aio_in_flight()
            except nbd.Error:
                return True

        until("the end of the old write", lambda: CONTROL or has_ended())
        found = bytes(one.pread(6, 0))
        return found != b"newer!", f"the volume holds {found}"


main(test)
