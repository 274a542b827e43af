"""Under `run --volume`, a file system that is not grown after `volume resize` stays small in silence, and its program gets ENOSPC.

Promise (docs/snapshots.md, "Growth"): a file system grows at its next mount. If the added room holds data, the mount "leaves them alone,
and gives the command that discards them".

Here one page of the added room has been written through an export, as a crash during a growth may also leave it. The same silence
follows when `resize2fs` fails, which version 1.47.0 does for a nearly empty file system that is to grow over 1,024 times, as from
64 MiB to 100 GiB.

Cause (read, and borne out by the control): crates/access/mount/src/daemon.rs:105 prints the reason on the mount's stderr, which
crates/access/mount/src/declared.rs:151 has sent to /dev/null.

CONTROL=1 uses `volume mount`, which prints it."""
# id: client-5 at 27a980e6
# expected to fail: Under `run --volume`, a file system that cannot grow stays small in silence.

from harness import CONTROL, MIB, Rack, main, own_mounts, sh
from harness.disks import connect


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        run = "run", "--local", "32MiB", "--volume", f"data:{rack.path('mnt')}", "--"
        size = "df", "--output=size", "--block-size=1M", rack.path("mnt")
        rack("volume", "create", "data", "--size", "64MiB")
        rack(*run, "true")
        rack("volume", "resize", "data", "--size", "1GiB")
        disk = connect(rack.export("data", "--name", "raw")[0])
        disk.pwrite(b"left over", 500 * MIB), disk.shutdown()
        rack("stop", "raw")
        if CONTROL:
            said, found = rack.fw("volume", "mount", "data", rack.path("mnt"), "--name", "m").stderr, sh(*size).stdout
            rack("stop", "m")
        else:
            done = rack.fw(*run, *size)
            said, found = done.stderr, done.stdout
        megabytes = int(found.split()[-1])
        return megabytes < 900 and not said, f"the file system has {megabytes} MiB of 1024, and the command said {said.strip()[:90]!r}"


own_mounts()
main(test)
