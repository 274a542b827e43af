"""A volume that `volume resize` has grown must still give its data, also when its extents no longer fit in one packet.

Here it grows to 128 TiB at once, on blades of that size. In MODE=steps a spread one grows to a few GiB in small steps. CONTROL=1 grows
it a tenth as much."""
# alone: the controller's replicas need whole cores to keep their leader through commands of this size
# variants: MODE=steps

from harness import CONTROL, MIB, MODE, Rack, main, say
from harness.disks import connect

SHARE = 10 if CONTROL else 1
SIZES = [(64 + 32 * nth) * MIB for nth in range(1, 340 // SHARE)] if MODE else [(128 << 40) // SHARE]
SHAPE = ("--pipelines", 32) if MODE else ("--blade-size", "256TiB")


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, *SHAPE) as rack:
        rack("volume", "create", "v", "--size", "64MiB", *(["--spread"] if MODE else []))
        disk = connect(rack.export("v", "--name", "writer")[0])
        disk.pwrite(b"kept", 0)
        del disk
        rack("stop", "writer")
        for size in SIZES:
            if rack.attempt("volume", "resize", "v", "--size", size).returncode:
                break
        volume = rack.volume("v")
        say(volume["state"], volume["bytes"], "bytes in", len(volume["extents"]), "extents")
        done = rack.attempt("run", "--local", "16MiB", "--map", "v:file", "--", "head", "-c4", "file", cwd=rack.root)
        if done.returncode and not MODE:
            say("backup:", rack.attempt("backup", rack.root / "saved").stderr.strip())
        return done.stdout != "kept", f"reading it gave {done.returncode}: {(done.stdout + done.stderr).strip()}"


main(test)
