"""`volume choose` needs `--mix` to join an old disk's extent to another blade's current one, though the log lists that disk as a member.

CONTROL=1 leaves the blade's folder as it was, and the volume needs no choice.
"""
# id: recover-10 at 27a980e6

import shutil

from harness import CONTROL, MIB, PAGE, Rack, main, need, sh, until
from harness.disks import connect, read, write

PLACES = 0, 255 * MIB


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 4, "--pipelines", 2) as rack:
        rack("volume", "create", "v", "--size", "256MiB", "--spread")
        (restored, lost), others = (it["blades"] for it in rack.volume("v")["extents"])
        need(not {restored, lost} & set(others), "the extents share a blade")
        for byte in b"1", b"2", b"3":
            rack.up_again()
            disk = connect(rack.export("v")[0])
            need(all(write(disk, byte * PAGE, at, flush=True) for at in PLACES), "a write failed")
            rack("down")
            if byte == b"1":
                sh("cp", "-a", "--reflink=never", "--sparse=always", rack.folder(restored), rack.path("earlier"))
        shutil.rmtree(rack.folder(lost))
        if not CONTROL:
            shutil.rmtree(rack.folder(restored))
            shutil.move(rack.path("earlier"), rack.folder(restored))
        rack.up_again(check=False)
        until("a verdict", lambda: (it := rack.volume("v"))["state"] == "healthy" or "volume choose" in (it["cause"] or ""))
        choice = rack.attempt("volume", "choose", "v", restored)
        if "--mix" in choice.stderr:
            return False, choice.stderr.strip()
        disk = connect(rack.export("v")[0])
        found = [(read(disk, PAGE, at) or b"")[:1].decode() for at in PLACES]
        return found[0] != found[1], f"`choose` gave {choice.returncode} and said {choice.stdout.strip()!r}; the extents have the rounds {found}"


main(test)
