# variants: MODE=cold CONTROL=1
"""A drain either gets a service running on another host, or leaves it running where it is. CONTROL=1 gives the batch tenant no quota.

The pools have a size. On each other host a sleeping batch job has borrowed the pool, and its tenant's quota of remote memory keeps it from giving
that back, so the Redis could not get its floor there. MODE=cold drains a service that is not movable.

Promise: docs/apply.md, a service is stopped only once another processor blade has room for it.
"""
# id: use-8 at 27a980e6

import subprocess

from harness import CONTROL, MODE, SpreadRack, inside, main, need, say, sh, until, wait
from moves.servers import use_criu

JOB = "import os, time; data = [os.urandom(1 << 20) for _ in range(170)]; print('filled', flush=True); time.sleep(600)"


def test():
    use_criu()
    share = 'controllers = ["ctl%d"]\nracks.0 = { switches = %d, processors = 1, memory = 1, storage = 1 }'
    shares = {host: share % (number, number < 2) for number, host in enumerate("abc")}
    with SpreadRack(shares, 'pipelines = 2\nlocal_pool = "256MiB"') as rack:
        rack.spec(f"[class.svc]\nrestart = true\nmovable = {str(MODE != 'cold').lower()}\n")
        rack("tenant", "user", "web", "root")
        rack("tenant", "user", "batch", "nobody")
        if not CONTROL:
            rack("tenant", "set", "batch", "--memory", "48MiB")
        (rack.root / "web.toml").write_text("""tenant = "web"
            [service.cache]
            command = ["redis-server", "--port", "6400", "--protected-mode", "no", "--save", ""]
            local = "160MiB.."
            fate = "svc"
            """)
        rack("apply", rack.root / "web.toml")
        home = rack.task("cache")["processor"][0]
        for host in set("abc") - {home}:
            place = "--tenant", "batch", "--name", f"job-{host}", "--on", f"{host}-r0-proc0"
            rack("run", "--detach", *place, "--local", "16MiB..", "--", "/usr/bin/python3", "-c", JOB, cwd="/")
            until("the job", lambda host=host: "filled" in rack("logs", "--tenant", "batch", f"job-{host}"))

        def answers():
            ping = "timeout", "1", "redis-cli", "-p", "6400", "ping"
            return any("PONG" in sh(*inside(host, *ping), check=False).stdout for host in "abc")

        need(answers(), "Redis answers at first")
        drain = rack.launch(*rack.argv("drain", f"{home}-r0-proc0"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait(lambda: drain.poll() is not None, 15)
        is_up = wait(answers, 20, 0.5)
        say(rack("logs", "--tenant", "web", "cache").splitlines()[-1])
        health = rack("status").splitlines()[0]
        return not is_up, f"Redis answers: {is_up}; the drain's status is {drain.poll()}, and `status` says {health!r}"


main(test)
