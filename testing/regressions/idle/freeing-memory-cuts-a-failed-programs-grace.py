# id: idle-6 at 0ef09670
"""A program's class gives it SIGTERM and 5 s of grace, and its group mate crashes. It unmaps its cache, which touches no page, and is killed
before it has had half a second to save its work. With CONTROL=1 it keeps the cache."""
import resource
import subprocess

from harness import CONTROL, PagingRack, main, need

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack.spec('version = 1\n[class.soft]\nsignal = "SIGTERM"\ngrace = "5s"\n')
        command = rack.build("saver.c", "-Wl,-z,now"), *["keep"] * bool(CONTROL)
        run = rack.run("16MiB", *command, options=["--fate", "soft", "--group", "pair"], stderr=subprocess.DEVNULL)
        need(run.stdout.readline() == "ready\n", "the program did not start")
        rack.attempt("run", "--local", "8MiB", "--group", "pair", "--", "sh", "-c", "kill -KILL $$")
        said = run.communicate(timeout=30)[0]
        need(run.returncode == 123, f"it ended with {run.returncode}")
    return said != "saved\n", f"after SIGTERM it said {said!r}"


main(test)
