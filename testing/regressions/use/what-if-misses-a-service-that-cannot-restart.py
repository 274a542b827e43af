# variants: MODE=three MODE=drained
"""After the loss of a host, a service either starts again or was called `stranded` by `what-if`. CONTROL=1 has two replicas and no drain.

The rack is that of docs/first-rack.md, and the service's class has `replicas = 3`, so its next start would lack a memory blade.
With MODE=drained the class has the usual two replicas, and another host has been drained for maintenance, though it still runs.

Promise: docs/operations.md, `what-if` lists as `stranded` the "services among those tasks that could not restart".
"""
# id: use-4 at 27a980e6

from harness import CONTROL, MODE, SpreadRack, main, need, say, wait


def test():
    share = 'controllers = ["ctl%d"]\nracks.0 = { switches = %d, processors = 1, memory = 1, storage = 1 }'
    with SpreadRack({host: share % (number, number < 2) for number, host in enumerate("abc")}) as rack:
        rack.spec(f"[class.svc]\nrestart = true\nreplicas = {2 if CONTROL or MODE == 'drained' else 3}\n")
        rack("tenant", "user", "default", "root")
        rack("run", "--detach", "--name", "web", "--fate", "svc", "--on", "c-r0-proc0", "--local", "16MiB", "--", "sleep", 1000, cwd="/")
        if MODE == "drained" and not CONTROL:
            rack("drain", "a")
        forecast = rack.json("what-if", "c")
        need(forecast["tasks"], "what-if does not name the service at all")
        rack.cut_power("c")

        def runs_elsewhere():
            return any(it["state"] == "running" and it["processor"] != "c-r0-proc0" for it in rack.rows("tasks"))

        runs = wait(runs_elsewhere, 20)
        say(rack.attempt("logs", "web").stdout[-200:])
        return not runs and not forecast["stranded"], f"what-if stranded {forecast['stranded']}, and 20 s after the loss the service runs: {runs}"


main(test)
