"""A program with a `--volume` ends while the controller has no majority. Once it has one, the program must have ended cleanly,
as a moving service's source must. CONTROL=1 pauses one replica only."""

from harness import CONTROL, PIPED, Rack, finish, main, pause, until

PROGRAM = "echo kept > data/file; touch ready; until [ -e go ]; do sleep 0.05; done"


def test():
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 1) as rack:
        rack("volume", "create", "data", "--size", "64MiB")
        run = "run", "--local", "16MiB", "--volume", f"data:{rack.root}/data", "--"
        program = rack.launch(*rack.argv(*run, "sh", "-c", PROGRAM), cwd=rack.root, **PIPED)
        until("its file", (rack.root / "ready").exists)
        pause([rack.pid(it) for it in ("ctl0", "ctl1")[CONTROL:]], 5, (rack.root / "go").touch)
        status, said = finish(program, 60)
        return status != 0 or rack(*run, "cat", "data/file", cwd=rack.root) != "kept", f"it ended with {status}: {said!r}"


main(test)
