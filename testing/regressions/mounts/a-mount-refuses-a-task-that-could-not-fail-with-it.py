"""No rack can fail a task with another rack's mount, or with another tenant's that holds its mapped file. Such a task is refused, and
told why. One that depends on nothing may use any mount."""

from harness import Rack, expect, main, own_mounts


def test():
    with Rack("--racks", 2, "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        folder = rack.root / "mnt"
        rack("--rack", 0, "volume", "create", "data", "--size", "32MiB")
        rack("--rack", 0, "volume", "mount", "data", folder)
        rack("--rack", 0, "--tenant", "other", "region", "create", "board", "--size", "1MiB")
        (folder / "file").write_text("old")
        run, write = ("run", "--local", "16MiB"), ("--", "sh", "-c", f"echo new > {folder}/file")
        for what, options, place, cause in [
            ("another rack's program", ["--rack", 1], rack.root, "start it with --rack 0"),
            ("another rack's service", ["--rack", 1, "--detach"], folder, "start it with --rack 0"),
            ("another tenant's map", ["--rack", 0, "--tenant", "other", "--map", f"board:{folder}/board"], rack.root, "not its tenant's"),
        ]:
            done = rack.attempt(*run, *options, *write, cwd=place)
            expect(f"the refusal of {what}, in {done.stderr!r}", (done.returncode != 0, cause in done.stderr), (True, True))
            expect(f"the file after {what}", (folder / "file").read_text(), "old")
        rack(*run, "--rack", 1, "--fate", "independent", *write)
        expect("the file after an independent task", (folder / "file").read_text(), "new\n")
        return False, "each was refused"


own_mounts()
main(test)
