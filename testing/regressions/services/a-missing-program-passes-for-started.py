# expected to fail: `run --detach --volume` succeeds for a program that does not exist, if its tenant's user is not root. `logs` has the error.
"""A program that cannot be executed makes `run --detach` fail, also with a volume and a tenant's user. CONTROL=1 names root."""

from harness import CONTROL, Rack, main


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack.root.chmod(0o755)
        rack("tenant", "user", "default", "root" if CONTROL else "nobody")
        rack("volume", "create", "v", "--size", "32MiB")
        done = rack.attempt("run", "--detach", "--local", "16MiB", "--volume", "v:data", "--", "./missing", cwd=rack.root)
        return "cannot run" not in done.stderr, f"`run` gave {done.returncode}: {done.stdout}{done.stderr}".strip()


main(test)
