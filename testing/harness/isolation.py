"""Folders, namespaces and cgroups of the script's own."""

import contextlib
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from harness.processes import sh
from harness.settings import KEEP, KEEP_LOGS
from harness.verdicts import SetUpFailed, clean_up, on_exit


def scratch_folder() -> Path:
    """A new folder that every user can enter, and that goes when the script ends."""
    folder = Path(tempfile.mkdtemp(prefix="fw-")).resolve()
    folder.chmod(0o755)
    on_exit(lambda: remove(folder))
    return folder


def remove(folder: Path) -> None:
    unmount_beneath(folder)
    if KEEP:
        print("kept", folder)
        return
    for logs in [*folder.glob("*/logs"), *folder.glob("*/*/logs")] if KEEP_LOGS else []:
        with contextlib.suppress(OSError):
            logs.rename(Path(tempfile.mkdtemp(prefix=f"{folder.name}-{logs.parent.name}-")) / "logs")
    shutil.rmtree(folder, ignore_errors=True)


def unmount_beneath(folder: Path) -> None:
    points = [line.split()[4].replace(r"\040", " ") for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    for point in reversed(points):
        if point.startswith(f"{folder}/"):
            sh("umount", "--lazy", point, check=False, timeout=None)


def own_mounts() -> None:
    """Starts the script again in a mount namespace of its own."""
    _start_again_in("mount")


def own_network() -> None:
    """Starts the script again in a network namespace of its own, where a topology's fixed ports are free."""
    _start_again_in("net")
    sh("ip", "link", "set", "lo", "up")


def _start_again_in(kind: str) -> None:
    mark = f"HAS_OWN_{kind.upper()}"
    if mark not in os.environ:
        clean_up()
        os.execvpe("unshare", ["unshare", f"--{kind}", sys.executable, *sys.orig_argv[1:]], os.environ | {mark: "1"})


@contextlib.contextmanager
def cgroup(controller: str | None = None) -> Iterator[Path]:
    """A new cgroup in the first version's hierarchy of `controller`, if there is one, and otherwise in the unified one."""
    lines = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    own = {name: path for _, names, path in lines for name in names.split(",")}
    kind = ["--types=cgroup", f"--options={controller}"] if controller in own else ["--types=cgroup2"]
    mount = sh("findmnt", *kind, "--first-only", "-no", "TARGET", check=False)
    if mount.returncode:
        raise SetUpFailed("no such hierarchy of cgroups is mounted")
    folder = Path(tempfile.mkdtemp(dir=mount.stdout.strip() + own[controller if controller in own else ""]))
    try:
        yield folder
    finally:
        for file, thawed in [("cgroup.freeze", "0"), ("freezer.state", "THAWED")]:
            if (folder / file).exists():
                (folder / file).write_text(thawed)
        for _ in range(500):
            with contextlib.suppress(OSError):
                for inner, _, _ in os.walk(folder, topdown=False):
                    os.rmdir(inner)
                break
            time.sleep(0.02)
