"""A service reads a file of its host, to which another program appends, and whose mode changes in the pause. A move must keep its
memory and its place in the file. CONTROL=1 changes nothing.

MODE=replaced puts another file at that path in the pause. The program must never go on with that one."""
# variants: MODE=replaced
# one way: a movable service is always traced

from harness import CONTROL, MODE, Rack, eventually, main, own_network, scratch_folder, until
from moves.servers import CLASS, before_restore, use_criu

PROGRAM = """import os, time
kept = open('grown', 'rb', 0)
print('ready', kept.read(4))
while not os.path.exists('go'):
    time.sleep(0.01)
print('then', kept.read(4))
time.sleep(1000)"""


def test():
    folder = scratch_folder()
    (folder / "grown").write_text("one two ")
    (folder / "other").write_text("ONE TWO ")
    if not CONTROL:
        before_restore(f"cd {folder}; " + ("mv other grown" if MODE else "echo >> grown; chmod g+s,o= grown"))
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("run", "--detach", "--name", "reader", "--fate", "svc", "--local", "16MiB", "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=folder)
        until("its first line", lambda: "ready" in rack("logs", "reader"))
        if not CONTROL and not MODE:
            rack.launch("bash", "-c", "while echo >> grown; do sleep 0.005; done", cwd=folder)
        said = rack.attempt("move", "reader").stderr
        (folder / "go").touch()
        eventually("its second line", lambda: "then" in rack("logs", "reader"))
        log = rack("logs", "reader")
        has_gone_on = not said and "then b'two '" in log
        has_started_afresh = "empty memory" in said and "ready b'ONE '" in log
        return not (has_gone_on or (MODE and has_started_afresh)), f"`move` said {said!r}, and the program {log!r}"


use_criu()
own_network()
main(test)
