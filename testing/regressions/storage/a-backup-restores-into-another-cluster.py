#!/usr/bin/python3
"""A running cluster is backed up, and restored into a new one with another shape and secret. That must have its classes,
quotas, volumes, snapshots and services, with their environments and with what a mount had only cached.
"""

import json
import shutil
from pathlib import Path

from harness import PAGE
from harness.disks import connect
from regressions.storage.area import check, fill, main_with_rack


def write(rack, first, count, version):
    handle = rack.open("v", more=["--tenant", "ann"])
    fill(handle, first, count, version)
    return handle


def test(rack):
    folder, files, answer = rack.path("backup"), rack.path("files"), rack.root / "answer"
    rack.up()
    rack.spec("[class.kept]\nreplicas = 2\nrestart = true\n")
    rack.fw("volume", "create", "v", "--size", "1GiB", "--tenant", "ann", "--fate", "kept")
    rack.fw("volume", "create", "files", "--size", "32MiB")
    write(rack, 0, 3000, 1)
    rack.fw("volume", "snapshot", "v@old", "--tenant", "ann")
    handle = write(rack, 200_000, 5, 2)
    rack.fw("tenant", "set", "ann", "--storage", "2GiB", "--tasks", "2")
    program = f"echo $SECRET >> {files}/log; cp {files}/log {answer}.new; mv {answer}.new {answer}; exec sleep 600"
    rack.env["SECRET"] = "hunter2"
    rack.fw("run", "--detach", "--name", "service", "--local", "16MiB", "--volume", f"files:{files}", "--", "sh", "-c", program)
    del rack.env["SECRET"]
    assert rack.wait(answer.exists)

    first = json.loads(rack.fw("backup", folder, "--json").stdout)["written_bytes"]
    fill(handle, 200_001, 1, 3)
    second = json.loads(rack.fw("backup", folder, "--json").stdout)["written_bytes"]
    assert first > 3000 * PAGE > 2 * second > 0, (first, second)
    assert b"hunter2" not in Path(folder + "/manifest").read_bytes()
    assert len(rack.status()["volumes"]) == 3
    assert "operator" in rack.fw("backup", folder, "--tenant", "ann", check=False).stderr
    assert "is not a backup" in rack.fw("backup", rack.root, check=False).stderr
    assert "is in use" in rack.fw("restore", folder, check=False).stderr
    rack.fw("down")
    shutil.rmtree(rack.dir)
    answer.unlink()

    rack.up("--blade-size", "8GiB", storage=3, pipelines=3)
    rack.fw("restore", folder)
    volume, snapshot = map(connect, rack.export("v", "v@old", more=["--tenant", "ann"]))
    bad = [check(volume, 0, 3000, 1), check(volume, 200_001, 1, 3), check(volume, 200_002, 3, 2), check(snapshot, 0, 3000, 1)]
    assert snapshot.is_read_only() and not volume.is_read_only() and not any(snapshot.pread(PAGE, 200_000 * PAGE))
    assert "quota" in rack.fw("volume", "create", "more", "--size", "1MiB", "--tenant", "ann", check=False).stderr
    assert rack.volume("v")["class"] == "kept" and len(rack.status()["volumes"]) == 3
    log = rack.wait(answer.exists) and answer.read_text()
    return any(map(any, bad)) or log != "hunter2\n" * 2, f"{bad=}, {log=}"


main_with_rack(test)
