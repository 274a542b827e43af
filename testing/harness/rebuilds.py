"""Times the rebuild of one memory blade from a chosen number of others. It needs fio."""

import contextlib
import json
import subprocess
import time

from harness.driver import Json, Rack, wait_for

REGIONS = 16


def fio(uris: list[str], *words: str) -> None:
    """Writes or checks random bytes that carry their own checksums."""
    jobs = [f"--{option}" for uri in uris for option in ("name=region", f"uri={uri}")]
    common = ["--ioengine=nbd", "--rw=write", "--bs=256k", "--iodepth=4", "--verify=crc32c", "--verify_state_save=0"]
    subprocess.run(["fio", *common, *words, *jobs], check=True, stdout=subprocess.DEVNULL)


def lose(rack: Rack, blade: str) -> float:
    """Declares a blade dead, and returns the seconds of the rebuild. It is drained, so that it stays out when it rejoins."""
    began = time.time_ns()
    rack.must("declare-dead", blade)
    rack.must("drain", "--no-wait", blade)
    assert wait_for(lambda: rack.events("rebuilt", began), 1200), "the rebuild did not end"
    [first, *_], [*_, last] = rack.events("rebuilding", began), rack.events("rebuilt", began)
    return float(last["unix_ns"] - first["unix_ns"]) / 1e9


def measure(rack: Rack, sources: int, mib: int, rate: int) -> Json:
    """The first memory blade has `mib` of data, whose mirrors are on the next `sources`. Tenants make `rate` requests a second."""
    victim, *others = (name for name, part in rack.rows("parts").items() if part["kind"] == "memory")
    assert sources < len(others), "the rack needs a memory blade for each source, and two more"
    with contextlib.ExitStack() as stack:
        names = [f"rebuilt{number}" for number in range(REGIONS)]
        for number, name in enumerate(names):
            rack.must("region", "create", name, f"--size={mib // REGIONS}MiB", f"--on={victim},{others[number % sources]}")
            stack.callback(rack.must, "region", "delete", name)
        uris = rack.must("export", "--name=rebuilt", *names).split()
        stack.callback(rack.must, "stop", "rebuilt")
        fio(uris, "--do_verify=0")
        argv = [*rack.command, "bench", "pages", "--json", "--size=64MiB", "--clients=4", f"--rate={rate}", "--seconds=1h"]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
            assert load.stderr
            load.stderr.readline()
            try:
                seconds = lose(rack, victim)
            finally:
                load.terminate()
            tenants = json.loads(load.communicate()[0])
        stack.callback(rack.must, "undrain", victim)
        assert tenants["wrong"] == tenants["errors"] == 0, tenants
        extents = [extent for name, row in rack.rows("regions").items() if name in names for extent in row["extents"]]
        rack.must("scrub")
        fio(uris, "--verify_only")
    targets = len({extent["blades"][-1] for extent in extents})
    return {"sources": sources, "targets": targets, "GiB/s": round(mib / 1024 / seconds, 2), "p99_us": tenants["p99_us"]}
