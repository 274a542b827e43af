"""A container with a limit of 96 MiB has a cap of 256. Its Redis holds about 60 MiB, which has been remote, and reads it all while a forked
child saves it. Each then has its own copy, which natively they would share, and nothing may be killed or ended for that."""

from harness import MIB, eventually, expect
from regressions.containers.area import REDIS, play


def scene(yard, _):
    def ask(*words):
        return yard.runc("exec", "box", "redis-cli", *words)

    yard.start("box", "sh", "-c", 'echo ready; exec "$@"', "-", *REDIS, "--dir", "/dev/shm", local="16MiB")
    yard.runc("update", f"--memory={96 * MIB}", "box")
    eventually("Redis answers", lambda: yard.call(yard.runtime, "exec", "box", "redis-cli", "ping") == (0, "PONG"))
    ask("debug", "populate", "60000", "key", "1000")
    digest = ask("debug", "digest")
    eventually("most of it is remote", lambda: yard.task("box")["remote_bytes"] > 40 * MIB)
    ask("config", "set", "rdb-key-save-delay", "1")
    yard.rack("resize", "box", "--local", "256MiB")
    ask("bgsave")
    expect("its data", ask("debug", "digest"), digest)
    eventually("the save has ended", lambda: "rdb_bgsave_in_progress:0" in ask("info", "persistence"))
    expect("whether the save succeeded", "rdb_last_bgsave_status:ok" in ask("info", "persistence"), True)
    expect("its state", yard.task("box")["state"], "running")


play(scene)
