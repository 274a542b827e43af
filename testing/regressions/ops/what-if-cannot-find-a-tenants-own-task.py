"""`what-if --task` must find a tenant's task under that tenant's credentials. CONTROL=1 also gives `--tenant`."""
# id: ops-16 at 27a980e6

from harness import CONTROL, Rack, main

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as rack:
        rack("credentials", "--tenant", "ann", "--out", key := rack.root / "ann.key")
        env = rack.env | {"FATEWIRE_CREDENTIALS": str(key)}
        rack("run", "--detach", "--name", "web", "--local", "16MiB", "--", "sleep", 600, env=env)
        done = rack.attempt("what-if", "--task", "web", *(("--tenant", "ann") if CONTROL else ()), env=env)
        return done.returncode, f"what-if exited with {done.returncode}: {(done.stdout + done.stderr).splitlines()[0]}"


main(test)
