"""After a cold start the rack waits for a storage blade, and starts nothing. A Redis still serves. `move` must be refused, or Redis must serve again.

MODE=drain drains a service that is not movable, whose memory would go too. CONTROL=1 starts the storage blade again first."""
# id: move-9 at 27a980e6
# variants: MODE=drain
# one way: a movable service is always traced

from harness import CONTROL, MODE, Rack, main, own_network, say, sh, until, wait
from moves.servers import CLASS, PORT, use_criu

FILE = f"""tenant = "default"
[service.cache]
command = ["redis-server", "--port", "{PORT}", "--save", ""]
local = "24MiB"
fate = "svc"
min_uptime = "0s"
"""


def serves():
    return sh("timeout", 2, "redis-cli", "-p", PORT, "ping", check=False).stdout == "PONG\n"


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec("[class.svc]\nrestart = true\n" if MODE == "drain" else CLASS)
        (rack.root / "file.toml").write_text(FILE)
        rack("apply", rack.root / "file.toml")
        until("Redis", serves)
        blade, parts = rack.task("cache")["processor"], ["ctl0", "ctl1", "ctl2", "r0-switch0", "r0-switch1"]
        rack.kill(*parts, "r0-disk1")
        rack.start(*parts, *["r0-disk1"] * CONTROL)
        until("the roll call", lambda: ("waits for r0-disk1" in rack.attempt("status").stdout) != CONTROL)
        until("Redis to serve after the cold start", serves)
        done = rack.attempt(*(["drain", blade] if MODE == "drain" else ["move", "cache"]), timeout=20)
        say(done.returncode, done.stdout.strip(), done.stderr.strip())
        is_up = wait(serves, 10)
        return not is_up, f"Redis {'serves' if is_up else 'is down'}, and `status` says {rack.attempt('status').stdout.splitlines()[0]!r}"


use_criu()
own_network()
main(test)
