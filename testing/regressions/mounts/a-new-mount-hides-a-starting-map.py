"""A task starts with a `--map` file in a folder, after a new mount has looked at that folder and before it covers it. The task must
write to its region, and not to a file on the volume. CONTROL=1 waits for the mount."""

import subprocess
from pathlib import Path

from harness import CONTROL, PIPED, Rack, expect, main, need, own_mounts, until


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        (folder := rack.root / "mnt").mkdir()
        rack("volume", "create", "data", "--size", "32MiB"), rack("region", "create", "board", "--size", "1MiB")
        calls = Path(rack.path("calls"))
        calls.touch()
        delay = "strace", "-DDf", "-o", calls, "-e", "trace=move_mount", "-e", "inject=move_mount:delay_enter=2000000:when=1"
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        mount = rack.launch(*delay, *rack.argv("volume", "mount", "data", folder), **quiet)
        until("the mount's last step", lambda: mount.poll() == 0 if CONTROL else "move_mount(" in calls.read_text())
        run = "run", "--local", "16MiB", "--map"
        script = f"read go; echo kept 1<> {folder}/board"
        task = rack.launch(*rack.argv(*run, f"board:{folder}/board", "--", "sh", "-c", script), **PIPED | {"stdin": subprocess.PIPE})
        need(mount.wait(30) == 0, "the volume was not mounted")
        said = task.communicate("\n", timeout=30)[0]
        expect(f"the status of the task, which said {said!r}", task.returncode, 0)
        expect("the region", rack(*run, "board:board", "--", "head", "-n", 1, "board", cwd=rack.root), "kept")
        return False, "the task waited for the mount"


own_mounts()
main(test)
