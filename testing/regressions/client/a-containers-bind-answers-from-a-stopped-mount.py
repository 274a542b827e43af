# variants: MODE=kill
"""A container has a bind of a `volume mount`, which is stopped and mounted again. The container then gets old listings, sizes and links.

Promise (docs/storage.md, `volume mount`): after `stop`, "open files and bind mounts then give I/O errors". After a mount's end "only mappings
and folders that were open" are answered, and while a process has one, new mounts of the volume are refused.

The container is a task of the rack. It has opened nothing on the mount yet, so it does not fail with it and `stop` is not refused. It has
no folder open there, so the next mount is not refused either. It then lists the folder, and gets what was there before, with status 0.

Cause (read, and borne out by the control): crates/access/files/src/tombstone.rs:21 replaces a dead file system only in the guard's
own mount namespace. crates/access/files/src/holders.rs:19 does not count a process whose namespace still has it mounted.

MODE=kill kills the mount. CONTROL=1 has the same bind in the host's namespace, where it gives an error."""
# id: client-10 at 27a980e6
# expected to fail: A container's bind of a `volume mount` gives old listings and links after `stop` and a new mount. Nothing is refused. Unlike K3, it is a task, with nothing open.
# loss: wrong answer

import json
import shutil
import signal
import subprocess
from pathlib import Path

from harness import CONTROL, FATEWIRE, MODE, Rack, main, need, own_mounts, send, sh, until

LOOK = "ls {0} && readlink {0}/current"


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        mnt, bind, bundle = rack.root / "mnt", rack.root / "bind", rack.root / "bundle"
        runtime = rack.root / "fatewire-runc", "--root", rack.root / "runc"
        runtime[0].symlink_to(Path(shutil.which(FATEWIRE)).resolve())

        def release(name):
            rack("volume", "mount", "data", mnt, "--name", "m")
            sh("sh", "-ec", f"rm -f v?; touch {name}; ln -sfn {name} current; ls -l; sync -f .", cwd=mnt)

        rack("volume", "create", "data", "--size", "32MiB")
        release("v1")
        (bundle / "rootfs/usr").mkdir(parents=True), bind.mkdir()
        for name in "bin", "lib", "lib64":
            (bundle / "rootfs" / name).symlink_to(f"usr/{name}")
        sh("runc", "spec", cwd=bundle)
        config = json.loads((bundle / "config.json").read_text())
        config["root"]["readonly"], config["linux"]["cgroupsPath"] = False, rack.root.name
        config["process"] |= {"terminal": False, "args": ["sleep", "600"]}
        for source, place, access in ("/usr", "/usr", "ro"), (mnt, "/data", "rw"):
            config["mounts"].append({"source": str(source), "destination": place, "type": "bind", "options": ["rbind", "rprivate", access]})
        (bundle / "config.json").write_text(json.dumps(config))
        if CONTROL:
            sh("mount", "--bind", mnt, bind)
        else:
            quiet = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
            need(rack.launch(*runtime, "run", "--detach", "--bundle", bundle, "box", **quiet).wait(30) == 0, "no container")

        try:
            if MODE:
                send(rack.task("m")["pid"], signal.SIGKILL)
            elif rack.attempt("stop", "m").returncode:
                return False, "`stop` was refused"
            until("the mount's end", lambda: rack.task("m")["state"] != "running")
            if rack.attempt("volume", "mount", "data", mnt, "--name", "m").returncode:
                return False, "the next mount was refused"
            rack("stop", "m")
            release("v2")
            look = ("sh", "-c", LOOK.format(bind)) if CONTROL else (*runtime, "exec", "box", "sh", "-c", LOOK.format("/data"))
            found = sh(*look, check=False)
            return "v1" in found.stdout, f"the volume has v2, and the bind gave {found.stdout.split()} {found.stderr.strip()[-40:]!r} with status {found.returncode}"
        finally:
            sh(*runtime, "delete", "--force", "box", check=False)
            rack.attempt("stop", "m")


own_mounts()
main(test)
