"""A service's `before_stop` command fails. Neither a drain, nor a restart by `apply`, nor `stop` may then end it. The file
mends the command with no restart, and after that the command runs before each SIGTERM, also that of `down`.
CONTROL=1 starts with the mended command."""

from harness import CONTROL, eventually, expect, main
from tenant_files import FileRack, service

PROGRAM = "trap 'rm up; echo term >> story; exit' TERM; touch up; while :; do sleep 0.05; done"


def test():
    with FileRack(2) as rack:

        def write(status, release=1):
            hook = f"['sh', '-c', 'echo hook >> story; echo said-{status}; exit {status}']"
            more = f"ready = ['test', '-e', 'up']\nbefore_stop = {hook}\nenvironment = {{ RELEASE = '{release}' }}"
            rack.write(service("cache", PROGRAM, more=more))

        def step(*words):
            (rack.root / "story").write_text("")
            done = rack.show(*words)
            return done.returncode, "exited with status 3" in done.stderr, (rack.root / "story").read_text().split()

        write(0 if CONTROL else 3)
        rack("apply", rack.file)
        first = rack.task("cache")
        drain, apply, stop = ("drain", first["processor"]), ("apply", rack.file), ("stop", "--tenant", "web", "cache")
        write(3, release=2)
        for command in () if CONTROL else (drain, apply, stop):
            expect(f"a refused {command[0]}", step(*command), (1, True, ["hook"]))
            eventually("its output in the log", lambda: "said-3" in rack.attempt("logs", "--tenant", "web", "cache").stdout)
        write(0)
        expect("mending the command", (step(*apply), rack.ids()), ((0, False, []), {"cache": first["id"]}))
        expect("the drain", step(*drain), (0, False, ["hook", "term"]))
        write(0, release=2)
        expect("the restart", step(*apply), (0, False, ["hook", "term"]))
        expect("down", step("down"), (0, False, ["hook", "term"]))
        return False, "each stop came after a success of the command"


main(test)
