"""While no controller replica has caught up, commands give that as their reason, and do not deny what exists (P10, C31).

All three replicas are killed, as by a power cut, and two are started again. They wait for the third. CONTROL=1 starts that too.
"""

from harness import CONTROL, Rack, main, say, until

COMMANDS = "region move r --pipeline 0", "volume move v --pipeline 0", "what-if r0-mem0", "logs service", "scrub"


def test():
    with Rack("--storage", 2) as rack:
        rack("region", "create", "r", "--size", "8MiB")
        rack("volume", "create", "v", "--size", "8MiB")
        rack("run", "--detach", "--name", "service", "--local", "16MiB", "--", "sleep", "100")
        rack.kill("ctl0", "ctl1", "ctl2")
        rack.attempt("start", "ctl0", "ctl1", *["ctl2"] * CONTROL, timeout=20 if CONTROL else 2)
        if CONTROL:
            until("service", lambda: not (status := rack.status())["stale"] and status["racks"][0]["serving"])
        else:
            until("the wait for ctl2", lambda: "cannot catch up without ctl2" in rack.attempt("status").stdout)
        wrong = []
        for command in COMMANDS:
            done = rack.attempt(*command.split(), timeout=15)
            say(command, "->", done.returncode, done.stderr.strip())
            if done.returncode and "majority" not in done.stderr:
                wrong.append(command)
        rack.attempt("start", "ctl2")
        return wrong, f"these commands gave a false reason: {wrong}"


main(test)
