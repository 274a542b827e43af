"""The log goes back to before a volume was made, so `backup` rightly refuses the folder that has that volume. It must
still do so after a dozen runs of `down` and `up`. CONTROL=1 has only two."""

import shutil

from harness import CONTROL, Rack, main, need, sh


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1, "--controllers", 1) as rack:
        saved, old = rack.root / "saved", rack.root / "old"
        rack("down")
        sh("cp", "-a", rack.folder("ctl0"), old)
        rack.up_again()
        rack("volume", "create", "ledger", "--size", "8MiB")
        rack("backup", saved)
        rack("down")
        shutil.rmtree(rack.folder("ctl0"))
        old.rename(rack.folder("ctl0"))
        rack.up_and_accept()
        need(rack.attempt("backup", saved).returncode, "the first backup was to be refused")
        for starts in range(1, 3 if CONTROL else 13):
            rack("down")
            rack.up_again()
            if (backup := rack.attempt("backup", saved)).returncode == 0:
                return True, f"after {starts} cold starts: {backup.stdout.strip()}"
        return False, "every backup was refused"


main(test)
