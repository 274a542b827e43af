"""A volume that grew while its mirror was away can go on from that mirror with `--mix`, after the other blade's disk is lost.

No blade has the new extent, so it starts empty. CONTROL=1 leaves the resize out.
"""
# id: recover-11 at 27a980e6

import shutil

from harness import CONTROL, Rack, main, on_exit, unmount_beneath, until, wait


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        on_exit(lambda: unmount_beneath(rack.root))
        folder = rack.root / "mnt"

        def store(name):
            rack("volume", "mount", "v", folder, "--name", "mount")
            (folder / name).write_text("kept")
            rack("stop", "mount")

        rack("volume", "create", "v", "--size", "64MiB")
        store("early")
        rack.kill("r0-disk1")
        store("late")
        if not CONTROL and rack.attempt("volume", "resize", "v", "--size", "128MiB").returncode:
            return False, "the resize was refused"
        rack.kill("r0-disk0")
        shutil.rmtree(rack.folder("r0-disk0"))
        rack.start("r0-disk0", "r0-disk1", check=False)
        until("the advice", lambda: "volume choose" in (rack.volume("v")["cause"] or ""))
        choices = [("r0-disk1",), ("r0-disk1", "--mix"), ("r0-disk0", "--mix")]
        is_chosen = any(rack.attempt("volume", "choose", "v", *words, timeout=20).returncode == 0 for words in choices)
        wait(lambda: rack.volume("v")["state"] != "unavailable", 5)
        mount = rack.attempt("volume", "mount", "v", folder, "--name", "again", timeout=20)
        volume = rack.volume("v")
        return not (folder / "early").exists(), f"some choice succeeded: {is_chosen}; the mount gave {mount.returncode}; the volume is {volume['state']}: {volume['cause']}"


main(test)
