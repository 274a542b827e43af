"""A service's working folder is replaced once the source of its move is gone. It must never go on in the other folder.
CONTROL=1 replaces nothing."""
# one way: a movable service is always traced

from harness import CONTROL, Rack, eventually, main, own_network, scratch_folder, until
from moves.servers import CLASS, before_restore, use_criu

PROGRAM = """import os, time
print('ready', open('name').read())
while not os.path.exists('../go'):
    time.sleep(0.01)
print('then', open('name').read())
time.sleep(1000)"""


def test():
    folder = scratch_folder()
    for name in "app", "other":
        (folder / name).mkdir()
        (folder / name / "name").write_text(name)
    if not CONTROL:
        before_restore(f"cd {folder}; [ -e old ] || {{ mv app old; mv other app; }}")
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        program = "/usr/bin/python3", "-uc", PROGRAM
        rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "16MiB", "--", *program, cwd=folder / "app")
        until("its first line", lambda: "ready" in rack("logs", "it"))
        said = rack.attempt("move", "it").stderr
        (folder / "go").touch()
        eventually("its second line", lambda: "then" in rack("logs", "it"))
        log = rack("logs", "it")
        return "then other" in log and "ready other" not in log, f"`move` said {said!r}, and the program {log!r}"


use_criu()
own_network()
main(test)
