# id: upgrade-3 at 0ef09670
# variants: MODE=quota MODE=tiny
"""A file that the rack is bound to refuse must change nothing, and `--dry-run` must find the mistake.

The new version of a running service asks for `local = "32TiB"`, more than any processor blade has. With MODE=quota it asks
for more than its tenant's quota, and with MODE=tiny it gains a volume of "64" bytes. CONTROL=1 makes no mistake."""

from harness import CONTROL, MODE, main, need
from tenant_files import FileRack, service


def test():
    with FileRack() as rack:
        if MODE == "quota":
            rack("tenant", "set", "web", "--local", "100MiB")
        rack.write(service("a"))
        need(rack.show("apply", rack.file).returncode == 0, "the first apply")
        if MODE == "tiny":
            volume = f"[volume.data]\nsize = '{'64MiB' if CONTROL else '64'}'\n"
            rack.write(volume, service("a", more="volumes = { data = 'data' }"))
        else:
            rack.write(service("a", "exec sleep 2000", "32MiB" if CONTROL else "320MiB" if MODE else "32TiB"))
        checked, applied = (rack.show("apply", rack.file, *more).returncode for more in (["--dry-run"], []))
        tasks, health = sorted(rack.running()), rack("status").splitlines()[0]
        return "a" not in tasks, f"--dry-run gave {checked} and apply {applied}; now {tasks} run, and status says {health!r}"


main(test)
