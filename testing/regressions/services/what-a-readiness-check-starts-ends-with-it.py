"""What a check of readiness leaves behind must not keep its service from restarting, nor outlive it.

The check starts a helper in a session of its own, as a client that spawns its agent does. The service then crashes. With MODE=hung
the check is still running at that moment. CONTROL=1 starts no helper."""
# variants: MODE=hung

import signal

from harness import CONTROL, MODE, Rack, has_exited, main, send, until, wait

FILE = """tenant = "web"
[service.pages]
command = ["sh", "-c", "echo $$ >> starts; exec sleep 600"]
local = "16MiB"
fate = "service"
ready = ["sh", "-c", "%s touch checked; %s"]
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 1) as rack:
        def pids(name):
            return [int(it) for it in (rack.root / name).read_text().split()]

        def left():
            return [pid for pid in pids("helpers") if not has_exited(pid)]

        rack.spec("[class.service]\nrestart = true\n")
        helper = "" if CONTROL else "setsid sleep 600 & echo $! >> helpers;"
        (rack.root / "web.toml").write_text(FILE % (helper, "[ $(wc -l < starts) = 2 ] || sleep 600" if MODE == "hung" else "true"))
        for name in "helpers", "starts":
            (rack.root / name).touch()
        try:
            rack.launch(*rack.argv("apply", rack.root / "web.toml"))
            until("the check", lambda: pids("starts") and (rack.root / "checked").exists())
            send(pids("starts")[0], signal.SIGKILL)
            if not wait(lambda: len(pids("starts")) > 1, 20):
                return True, "the service has not started again 20 s after its crash"
            rack("stop", "--tenant", "web", "pages")
            wait(lambda: not left(), 5)
            return left(), f"{len(left())} of the check's {len(pids('helpers'))} helpers outlive the service"
        finally:
            for pid in left():
                send(pid, signal.SIGKILL)


main(test)
