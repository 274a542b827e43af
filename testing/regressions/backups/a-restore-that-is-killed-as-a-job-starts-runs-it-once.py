"""A restore is killed by the first thing that its job does. The repeated command must not start that job again.

strace slows the command's waits, so that it is still asking whether the job has started. CONTROL=1 kills nothing."""

from harness import CONTROL, Rack, main, until


def test():
    with Rack("--processors", 1, "--memory", 2) as rack:
        starts, victim, saved = rack.root / "starts", rack.root / "victim", rack.root / "saved"
        job = f"[ -e {victim} ] || exec sleep 600; {':' if CONTROL else f'kill -9 $(cat {victim})'}; echo >> {starts}"
        rack("run", "--local", "16MiB", "--detach", "--name", "job", "--", "sh", "-c", job)
        rack("backup", saved)
        rack("stop", "job")

        def restore(*prefix):
            rack.launch(*prefix, *rack.argv("restore", saved)).wait(60)
            until("the job's end", lambda: starts.exists() and all(it["state"] != "running" for it in rack.rows("tasks")))

        slowly = "strace", "-o", "/dev/null", "-e", "inject=nanosleep,clock_nanosleep:delay_exit=2s"
        restore(*slowly, "sh", "-c", f'echo $$ > {victim}; exec "$@"', "sh")
        if not CONTROL:
            victim.write_text("none")
            restore()
        count = len(starts.read_text())
        return count != 1, f"the job has run {count} times"


main(test)
