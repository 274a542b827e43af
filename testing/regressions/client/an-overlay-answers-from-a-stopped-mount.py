# variants: MODE=mapped
"""An overlay has its lower layer on a `volume mount`, as a container's root has if its images are kept there. The mount is stopped,
mounted again and changed. A new task that lists the overlay must not get what was there before.

With MODE=mapped this script maps a file through the overlay. CONTROL=1 has a bind mount in the overlay's place."""

import mmap

from harness import CONTROL, MODE, Rack, main, own_mounts, sh

LOOK = "sh", "-c", "ls view && readlink view/current"


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        mnt, view, empty = (rack.root / name for name in ("mnt", "view", "empty"))

        def release(name):
            steps = f"rm -f v?; touch {name}; ln -sfn {name} current; printf {name} 1<> text; sync -f ."
            sh("sh", "-ec", steps, cwd=mnt)

        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", mnt, "--name", "m")
        release("v1")
        view.mkdir(), empty.mkdir()
        sh("mount", *(["--bind", mnt] if CONTROL else ["-t", "overlay", "-o", f"lowerdir={mnt}:{empty}", "overlay"]), view)
        sh(*LOOK, cwd=rack.root)
        if MODE:
            with (view / "text").open() as file:
                page = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
            page[:]

        if rack.attempt("stop", "m").returncode:
            return False, "`stop` was refused"
        if rack.attempt("volume", "mount", "data", mnt, "--name", "m").returncode:
            return False, "the next mount was refused"
        release("v2")
        if MODE:
            return page[:] != b"v2", f"the file has v2, and its mapping {page[:]}"
        found = rack.attempt("run", "--local", "32MiB", "--", *LOOK, cwd=rack.root)
        return "v1" in found.stdout, f"the volume has v2, and a task got {found.stdout.split()} with status {found.returncode}"


own_mounts()
main(test)
