#!/usr/bin/python3
# id: upkeep-6
# variants: MODE=three MODE=death
"""A rack accepts volumes and then a drain, though the only blade that could take the copies lacks the room. The drain
never ends, under `healthy`. So `restart` and `remove` of that blade fail after a minute.

The rack has one smaller blade, or with MODE=three equal ones and a volume with three copies. With MODE=death the blade
dies, and the room that was to be kept for its rebuild is not there. CONTROL=1 makes the first volume smaller."""

from harness import CONTROL, MODE, need, verdict
from regressions.operator.area import ROOT, Cluster, wait

c = Cluster()
c.up("--processors", 1, "--memory", 0, "--storage", 4 if MODE == "three" else 2, "--blade-size", "1GiB")
if MODE == "three":
    (ROOT / "spec.toml").write_text("version = 1\n[class.three]\nreplicas = 3\n")
    c("fate", "apply", ROOT / "spec.toml")
    volumes = [(400, "three", "012"), (350, "mirrored", "31"), (350, "mirrored", "32")]
else:
    c.up("--storage", 3, "--blade-size", "256MiB")
    volumes = [(500, "mirrored", "01")]
for n, (mib, fate, blades) in enumerate(volumes):
    size, on = f"{100 if CONTROL and n == 0 else mib}MiB", ",".join(f"r0-disk{it}" for it in blades)
    if c.show("volume", "create", f"v{n}", "--size", size, "--fate", fate, "--on", on).returncode:
        verdict(False, "the rack refused a volume")
if MODE == "death":
    c.kill("r0-disk0")
    need(wait(lambda: c.named("parts", "r0-disk0")["state"] == "dead"), "the blade is not dead")
    # A volume waits five seconds for its blade to return.
    need(wait(lambda: " rebuilding " in c("events")), "no rebuild began")
elif c.show("drain", "r0-disk0", "--no-wait").returncode:
    verdict(False, "the drain was refused")


def is_idle():
    return not c.status()["racks"][0]["rebuilding_groups"]


def held():
    return c.named("parts", "r0-disk0")["placed_bytes"] >> 20


need(wait(lambda: not held() or (is_idle() and not wait(lambda: not is_idle(), 3)), 60), "the rebuilds do not end")
verdict(held() > 0, f"{held()} MiB stay on the blade; {c('status').splitlines()[0]}")
