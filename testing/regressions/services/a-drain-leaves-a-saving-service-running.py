"""A service takes longer to save at SIGTERM than its `stop_timeout`. A drain must halt, say why, and let it finish.

MODE=apply restarts it for a changed file instead. MODE=stop then gives up on it with `fatewire stop`, which must kill it.
CONTROL=1 lets it save at once."""
# variants: MODE=apply MODE=stop

from harness import CONTROL, MODE, Rack, expect, main, until

FILE = """tenant = "web"
[service.cache]
command = ["sh", "-c", "trap 'until [ -e go ]; do sleep 0.05; done; echo >> saved; exit' TERM; echo >> starts; while :; do sleep 0.05; done"]
ready = ["test", "-e", "starts"]
environment = { PATH = "/usr/bin:/bin", VERSION = "%d" }
local = "16MiB"
fate = "svc"
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        file, go, saved, starts = (rack.root / name for name in ("web.toml", "go", "saved", "starts"))
        rack.spec(f'[class.svc]\nrestart = true\nstop_timeout = "{30 if CONTROL else 1}s"\n')
        file.write_text(FILE % 1)
        rack("apply", file)
        first = rack.task("cache")
        file.write_text(FILE % 2)
        command = ("apply", file) if MODE == "apply" else ("drain", first["processor"])
        if CONTROL:
            go.touch()
        done = rack.attempt(*command)
        if not CONTROL:
            expect(f"the command's answer to {done.stderr!r}", (done.returncode, "is left running" in done.stderr), (1, True))
            expect("the task", [rack.task("cache")[key] for key in ("id", "state")], [first["id"], "running"])
        if MODE == "stop" and not CONTROL:
            stop = rack.attempt("stop", "--tenant", "web", "cache", "--timeout", "0s")
            return "was killed" not in stop.stderr, f"stop said {stop.stderr!r}"
        go.touch()
        until("the next start", lambda: len(starts.read_text()) == 2)
        is_saved = saved.exists()
        rack(*command)
        return not is_saved, f"the service has saved: {is_saved}"


main(test)
