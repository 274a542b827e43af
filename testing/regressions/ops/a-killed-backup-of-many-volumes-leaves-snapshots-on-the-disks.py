"""A killed backup's snapshots must leave the disks, also if the tenant has more volumes than the rows keep tombstones.

CONTROL=1 has 3,000 volumes."""
# id: ops-9 at 27a980e6

from harness import CONTROL, PIPED, Rack, main, need, until, wait

SHAPE = "--processors", 2, "--memory", 2, "--storage", 3, "--pipelines", 2
VOLUMES = 3000 if CONTROL else 4500


def test():
    with Rack(*SHAPE) as rack:
        (file := rack.root / "t.toml").write_text('tenant = "t"\n' + "".join(f'[volume.v{n}]\nsize = "1MiB"\n' for n in range(VOLUMES)))
        rack("apply", file, timeout=100)
        has_snapshots = lambda: any(it["tenant"] == "fatewire.backup" for it in rack.rows("volumes"))
        backup = rack.launch(*rack.argv("backup", rack.root / "saved"), **PIPED)
        until("the snapshots", has_snapshots, 60, 0.3)
        need(backup.poll() is None, "a backup that is still at work")
        backup.kill()
        until("their deletion", lambda: not has_snapshots(), 30, 0.3)

        # A blade lists what it has when it joins.
        rack("down")
        rack.up_again()
        left = wait(lambda: sum(it["extents"] for it in rack.json("volume", "prune")["forgotten"]), 5, 0.5)
        return left, f"{left} copies of the backup's snapshots have stayed on the disks"


main(test)
