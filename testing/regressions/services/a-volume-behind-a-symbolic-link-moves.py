"""A service has a file open on a `--volume` whose path has a symbolic link. It must move. CONTROL=1 gives the real path."""
# one way: a movable service is always traced

from harness import CONTROL, Rack, main, own_network, until
from moves.servers import CLASS, use_criu

PROGRAM = "import os, signal; os.chdir('real/data'); kept = open('file', 'w'); print('ready'); signal.pause()"


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        (rack.root / "real/data").mkdir(parents=True)
        (rack.root / "link").symlink_to("real")
        rack.spec(CLASS)
        rack("volume", "create", "data", "--size", "64MiB")
        options = "--local", "16MiB", "--volume", f"data:{rack.root}/{'real' if CONTROL else 'link'}/data"
        rack("run", "--detach", "--name", "it", "--fate", "svc", *options, "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=rack.root)
        until("its first line", lambda: "ready" in rack("logs", "it"))
        done = rack.attempt("move", "it")
        return done.returncode, f"`move` said {done.stderr!r}"


use_criu()
own_network()
main(test)
