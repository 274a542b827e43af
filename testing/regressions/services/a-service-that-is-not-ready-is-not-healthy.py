"""A service stops passing its check, as if it had hung. `ready_every` was added to its file with no restart, and the rack must
not be called healthy until the check passes again. With MODE=never it has never passed. CONTROL=1 lets it always pass."""
# variants: MODE=never

from harness import CONTROL, MODE, eventually, expect, main
from tenant_files import FileRack, service

CHECK = "ready = ['test', '-e', 'well']\n"


def test():
    with FileRack(1) as rack:
        well, is_never = rack.root / "well", MODE == "never" and not CONTROL

        def health():
            unready = [it["name"] for it in rack.status()["racks"][0]["services_unready"]]
            return unready, "rack 0: healthy" in rack.attempt("status").stdout

        if not is_never:
            well.touch()
        rack.write(service("cache", more=CHECK + f"ready_timeout = '{1 if is_never else 60}s'"))
        expect("the first apply", rack.show("apply", rack.file).returncode, int(is_never))
        if not is_never:
            before = rack.ids()
            rack.write(service("cache", more=CHECK + "ready_timeout = '2m'\nready_every = '100ms'"))
            expect("new terms", (rack.show("apply", rack.file).stdout.strip(), rack.ids()), ("update service cache", before))
        if not CONTROL:
            well.unlink(missing_ok=True)
            eventually("the service is named", lambda: health() == (["cache"], False))
        well.touch()
        eventually("the rack is healthy", lambda: health() == ([], True))
        return False, "the rack's health followed the check"


main(test)
