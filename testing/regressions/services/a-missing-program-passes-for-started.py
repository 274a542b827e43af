"""A program that cannot be executed makes `run --detach` fail as a shell would, also with a volume and a tenant's user. One that can
runs once. CONTROL=1 names root."""

from harness import CONTROL, Rack, expect, main, until


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack.root.chmod(0o755)
        rack("tenant", "user", "default", "root" if CONTROL else "nobody")
        for name, first, mode in ("foreign", "#!/missing", 0o755), ("private", "#!/bin/sh", 0o600), ("sound", "#!/bin/sh", 0o755):
            (rack.root / name).write_text(f"{first}\necho ran >> data/starts; wc -l data/starts; exec sleep 1000\n")
            (rack.root / name).chmod(mode)
        rack("volume", "create", "v", "--size", "32MiB")
        for name, status in ("missing", 127), ("foreign", 127), ("private", 126), ("sound", 0):
            done = rack.attempt("run", "--detach", "--name", name, "--local", "16MiB", "--volume", "v:data", "--", f"./{name}", cwd=rack.root)
            expect(f"the start of {name}, with {done.stderr!r}", (done.returncode, f"cannot run ./{name}" in done.stderr), (status, status != 0))
        expect("the starts", until("its output", lambda: rack("logs", "sound")).split()[0], "1")
        return False, "only the sound program started"


main(test)
