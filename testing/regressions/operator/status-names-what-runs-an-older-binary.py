"""Once the binary has been replaced, `status` names every part and task. After `restart --all` it names only the tasks from before."""

import shutil

from harness import FATEWIRE, Rack, expect, main


def test():
    rack = Rack("--processors", 1, "--memory", 3, "--storage", 0, "--controllers", 3, "--pipelines", 1)
    rack.binary = shutil.copy(shutil.which(FATEWIRE), rack.root / "fatewire")

    def older():
        found = rack.status()["older_binary"]
        return sorted(found["parts"]), [it["name"] for it in found["tasks"]]

    with rack:
        rack("run", "--detach", "--local", "16MiB", "--name", "old", "--", "sleep", 999)
        expect("before the upgrade", older(), ([], []))
        shutil.move(shutil.copy(rack.binary, rack.root / "new"), rack.binary)
        expect("with the new binary", older(), (sorted(it["name"] for it in rack.rows("parts")), ["old"]))
        rack("restart", "--all")
        rack("run", "--detach", "--local", "16MiB", "--name", "new", "--", "sleep", 999)
        expect("after the restart", older(), ([], ["old"]))
        return "started again: old of default" not in rack("status"), rack("status")


main(test)
