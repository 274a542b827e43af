"""A backup writes nothing into a folder that others can read, if its mode cannot be changed. strace makes that call fail.

MODE=ignored makes it succeed with no effect, as some disks do. CONTROL=1 leaves the call alone."""
# variants: MODE=ignored

from harness import CONTROL, MODE
from regressions.storage.area import main_with_rack, sh
from regressions.storage.backups import write


def test(rack):
    chunks = rack.root / "saved/fatewire-chunks"
    rack.up()
    rack("volume", "create", "v", "--size", "16MiB")
    write(rack, 1)
    chunks.mkdir(parents=True)
    chunks.chmod(0o755)
    fault = "inject=fchmod:" + ("retval=0" if MODE == "ignored" else "error=EPERM")
    strace = [] if CONTROL else ["strace", "-o", "/dev/null", "-e", fault]
    done = sh(*strace, *rack.argv("backup", chunks.parent), env=rack.env, check=False)
    is_exposed = chunks.stat().st_mode & 0o077 and any(chunks.iterdir())
    is_explained = CONTROL or (done.returncode != 0 and "others could read" in done.stderr)
    return is_exposed or not is_explained, f"the backup gave {done.returncode}: {done.stderr!r}"


main_with_rack(test, 100)
