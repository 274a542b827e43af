# id: backup-25 at 0ef09670
"""After the controller's logs have gone back, a synced file has its data or gives an error.

A tenant's file grows a volume, and a large file is written and synced. Only the logs are then put back to before the growth; the
blades keep everything. The tenant applies its unchanged file.
CONTROL=1 takes the copy of the logs after the growth.
"""

from pathlib import Path

from harness import CONTROL
from regressions.storage.area import main_with_rack
from regressions.storage.backups import REPLICAS, back_up, put_back


def test(rack):
    def apply(size):
        Path(rack.path("tenant.toml")).write_text(f'tenant = "default"\n[volume.data]\nsize = "{size}"\n')
        return rack.attempt("apply", rack.path("tenant.toml"))

    def run(line):
        return rack.attempt("run", "--local", "16MiB", "--volume", "data:data", "--", "bash", "-o", "pipefail", "-c", line, cwd=rack.root)

    rack.up()
    apply("32MiB").check_returncode()
    run("true").check_returncode()
    if CONTROL:
        apply("96MiB").check_returncode()
    rack("down")
    back_up(rack, "early", REPLICAS)
    rack.up_again()
    apply("96MiB").check_returncode()
    run("head -c 60M /dev/zero | tr '\\0' x > data/file && sync data/file").check_returncode()
    rack("down")

    put_back(rack, "early", REPLICAS)
    rack.up_and_accept()
    said = apply("96MiB")
    read = run("tr -d x < data/file | wc -c")
    wrong = int(read.stdout) if read.returncode == 0 else 0
    return wrong, (
        f"apply says {(said.stderr or said.stdout).strip()!r}; reading the file exits with {read.returncode}, "
        f"and {wrong >> 20} of its 60 MiB are wrong; the volume is {rack.volume('data')['state']}"
    )


main_with_rack(test, 110)
