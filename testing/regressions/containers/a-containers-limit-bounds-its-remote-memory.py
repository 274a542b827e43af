"""A container with a cap of 16 MiB holds about 60. It runs on under a limit of 128 MiB, and is ended when its manager lowers that to 40."""

from harness import MIB, eventually, expect
from regressions.containers.area import play


def scene(yard, _):
    holds = "held=$(seq 8000000); echo ready; while :; do sleep 0.1; done"
    yard.start("box", "sh", "-c", holds, local="16MiB")
    yard.runc("update", f"--memory={128 * MIB}", "box")
    eventually("most of it is remote", lambda: yard.task("box")["remote_bytes"] > 40 * MIB)
    yard.runc("exec", "box", "sleep", "1.5")
    expect("its state within its limit", yard.task("box")["state"], "running")
    yard.runc("update", f"--memory={40 * MIB}", "box")
    yard.await_end("box", "failed")
    expect("whether its cause is the limit", "passed its limit of 40.0 MiB" in yard.task("box")["cause"], True)


play(scene)
