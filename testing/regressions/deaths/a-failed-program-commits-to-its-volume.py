# id: fate-2 at 0ef09670
# variants: MODE=mount
"""A job of the build farm's class (examples/build-farm.toml: SIGTERM, 2 s of grace) reads a region whose writer then crashes. After
the job has been declared dead and has had its signal, it writes what it read to its volume, and `fsync` succeeds. The next task reads it.

MODE=mount uses `volume mount` in place of `run --volume`. With CONTROL=1 the volume is a `--map` file, where the write is refused.
"""
import os
import time
from pathlib import Path

from agents import declared, program
from harness import CONTROL, MODE, Rack, main, need


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec((Path(os.environ["FATEWIRE_SRC"]) / "examples/build-farm.toml").read_text())
        rack("region", "create", "objects", "--size", "1MiB", "--fate", "build-output")
        rack("volume", "create", "releases", "--size", "32MiB")
        use, file = (["--map", "releases:disk"], "disk") if CONTROL else (["--volume", "releases:mnt"], "mnt/release")
        if MODE == "mount" and not CONTROL:
            rack("volume", "mount", "releases", rack.path("mnt"))
            use = []
        writer = program(rack, "--name", "writer", "--fate", "build-job", "--map", "objects:objects")
        job = program(rack, "--name", "job", "--fate", "build-job", "--map", "objects:objects", *use, words=["handles-sigterm"])
        need((writer("w objects 0 666"), job("r objects 0")) == ("666", "666"), "the job did not read the writer's page")
        writer.tell("c")
        job.line(10)
        time.sleep(0.5)
        sent, answers = time.time(), (job("w", file, 0, 666), job("f", file))
        status, death = job.process.wait(30), need(declared(rack, "job"), "the job did not fail")
        found = program(rack, *use)("r", file, 0)
    return answers[1] == "0" or found == "666", (
        f"{sent - death:.2f} s after its declaration the job's write and fsync gave {answers}; it exited with {status}, and the next task read {found!r}")


main(test)
