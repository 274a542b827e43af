"""A repeated restore leaves what an unfinished one has put in place, and says so. Once that is finished, or the operator has taken
its services over, the next restore replaces the volumes again. The folder then takes the new cluster's backups (O33, O36).

The cluster has lost its parts' folders, and the program of its one service is missing at first.
"""

import json
import os
import shutil

from harness import expect
from regressions.storage.area import main_with_rack
from regressions.storage.backups import reads, write


def test(rack):
    saved, program = rack.path("saved"), rack.path("server")
    service = "run", "--local", "16MiB", "--detach", "--name", "web", "--", program, "1000"

    def restore():
        report = json.loads(rack("restore", saved, "--json"))
        return [[it["name"] for it in report.get(key, [])] for key in ("skipped", "set_aside")]

    def fail_to_restore():
        os.rename(program, program + ".away")
        done = rack.attempt("restore", saved)
        os.rename(program + ".away", program)
        expect(f"the failure of {done.stderr}", (done.returncode, "have not started" in done.stderr), (1, True))
        return done.stderr

    shutil.copy(shutil.which("sleep"), program)
    rack.up()
    rack("volume", "create", "v", "--size", "1MiB")
    write(rack, 1)
    rack(*service)
    rack("backup", saved)
    rack("down")
    for part in (rack.dir / "parts").iterdir():
        shutil.rmtree(part)
    rack.up_again()
    rack("volume", "create", "v", "--size", "1MiB")
    expect("the backup of a blank volume of the same name", rack.attempt("backup", saved).returncode, 1)
    rack("volume", "delete", "v")

    fail_to_restore()
    expect("the volume is back", reads(rack, 1), True)
    write(rack, 2)
    expect("a failed repeat", ("is left as it is" in fail_to_restore(), reads(rack, 2)), (True, True))
    expect("the repeat that finishes", (restore(), reads(rack, 2)), ([["v"], []], True))
    expect("a restore after a finished one", (restore(), reads(rack, 1)), ([[], ["v@replaced-1"]], True))

    rack("stop", "web")
    fail_to_restore()
    rack(*service)
    write(rack, 3)
    rack("stop", "web")
    expect("a restore after a start by hand", (restore(), reads(rack, 1)), ([[], ["v@replaced-3"]], True))
    done = rack.attempt("backup", saved)
    return done.returncode, f"the restored cluster's backup says {(done.stdout + done.stderr).strip()}"


main_with_rack(test, 110)
