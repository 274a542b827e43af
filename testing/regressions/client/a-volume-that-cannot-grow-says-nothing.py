"""Under `run --volume`, a file system that is not grown after `volume resize` must say why. Here one page of the added room has been
written through an export, as a crash during a growth may also leave it.

CONTROL=1 uses `volume mount`."""
# id: client-5 at 27a980e6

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
