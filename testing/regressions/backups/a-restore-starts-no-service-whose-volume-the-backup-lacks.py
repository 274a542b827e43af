"""A first backup cannot save a service's `log`, and saves its `tables`. A restore must not start that service on the restored `tables`
and the rack's present `log`, which are of different moments. It must start the others.

With MODE=later an earlier backup has `log` but not `tables`, which is then saved only as `tables@later`. CONTROL=1 damages nothing."""
# variants: MODE=later

from harness import CONTROL, MODE, expect
from regressions.storage.area import main_with_rack
from regressions.storage.backups import write


def test(rack):
    saved = rack.root / "saved"
    rack.up()
    for name, version in ("log", 1), ("tables", 2):
        rack("volume", "create", name, "--size", "16MiB")
        write(rack, version, name)
        if MODE == "later" and name == "log":
            rack("backup", saved)
    rack("down")
    for disk in [] if CONTROL else ["r0-disk0", "r0-disk1"]:
        rack.flip_page(disk, 0, 1)
    rack.up_again()
    for name, options in ("db", ["--map", "log:log", "--map", "tables:tables"]), ("web", []):
        rack("run", "--local", "16MiB", "--detach", "--name", name, *options, "--", "sleep", 600, cwd=rack.root)
    expect("the backup's status", rack.attempt("backup", saved).returncode, 0 if CONTROL else 1)
    rack("stop", "db"), rack("stop", "web")
    done = rack.attempt("restore", saved)
    running = sorted(it["name"] for it in rack.rows("tasks") if it["state"] == "running")
    cause = f"lacks its volume {'tables' if MODE == 'later' else 'log'}"
    is_right = running == ["db", "web"] if CONTROL else running == ["web"] and cause in done.stderr
    return not is_right, f"{running} run, and the restore gave {done.returncode}: {done.stderr!r}"


main_with_rack(test, 100)
