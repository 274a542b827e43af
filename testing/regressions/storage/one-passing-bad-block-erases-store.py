#!/usr/bin/python3
# id: storage-K13b
"""The block that holds a lone copy's root cannot be read during one start, while the rest of the disk can. The blade
takes the store for lost and replaces it. CONTROL=1 has no bad block."""


from harness import CONTROL, PAGE
from regressions.storage.area import check, fill, main_with_rack


def test(rack):
    rack.up(storage=1, disks=rack.fault_disk)
    rack.fw("volume", "create", "v", "--size", "16MiB", "--fate", "unmirrored")
    disk = rack.open("v")
    fill(disk, 0, 1024)
    disk.flush()
    rack.fw("down")
    rack.up_again()
    rack.healthy("v")
    rack.fw("down")
    # A start writes the root last, and a twinned block has two equal halves.
    data = (rack.folder("r0-disk0") / "pages").read_bytes()
    blocks = (data[at : at + PAGE] for at in range(0, len(data), PAGE))
    root = max(n for n, block in enumerate(blocks) if any(block) and block[: PAGE // 2] == block[PAGE // 2 :])
    for bad in (-1 if CONTROL else root, -1):
        rack.fw("down", check=False)
        rack.tell("r0-disk0", f"bad {bad}")
        rack.up_again(check=False)
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 5):
        return True, f"the disk works again, and the volume is {rack.volume('v')['state']}"
    failed, wrong = check(rack.open("v"), 0, 1024)
    return bool(failed or wrong), f"unreadable: {len(failed)}; wrong: {len(wrong)}"


main_with_rack(test)
