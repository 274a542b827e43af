# variants: MODE=kill MODE=inner
"""A container has a bind of a `volume mount`, on which it has opened nothing. The mount is stopped and mounted again. The container must
not get the old listings, sizes and links.

MODE=kill kills the mount. With MODE=inner the container has a mount of its own inside the bind, which must go on working. CONTROL=1 has
the same bind in the host's namespace."""
# id: client-10 at 27a980e6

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
        if MODE == "inner":
            config["mounts"].append({"source": "/usr", "destination": "/data/own/usr", "type": "bind", "options": ["rbind", "ro"]})
        (bundle / "config.json").write_text(json.dumps(config))
        if CONTROL:
            sh("mount", "--bind", mnt, bind)
        else:
            quiet = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
            need(rack.launch(*runtime, "run", "--detach", "--bundle", bundle, "box", **quiet).wait(30) == 0, "no container")

        try:
            if MODE == "kill":
                send(rack.task("m")["pid"], signal.SIGKILL)
            elif rack.attempt("stop", "m").returncode:
                return False, "`stop` was refused"
            until("the mount's end", lambda: rack.task("m")["state"] != "running")
            if rack.attempt("volume", "mount", "data", mnt, "--name", "m").returncode:
                return False, "the next mount was refused"
            rack("stop", "m")
            release("v2")
            look = ("sh", "-c", LOOK.format(bind)) if CONTROL else (*runtime, "exec", "box", "sh", "-c", LOOK.format("/data"))
            if MODE == "inner" and not CONTROL and sh(*runtime, "exec", "box", "ls", "/data/own/usr/bin", check=False).returncode:
                return True, "the container has lost its own mount"
            found = sh(*look, check=False)
            return "v1" in found.stdout, f"the volume has v2, and the bind gave {found.stdout.split()} {found.stderr.strip()[-40:]!r} with status {found.returncode}"
        finally:
            sh(*runtime, "delete", "--force", "box", check=False)
            rack.attempt("stop", "m")


own_mounts()
main(test)
