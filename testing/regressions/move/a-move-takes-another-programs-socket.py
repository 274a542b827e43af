"""Each of two hosts has a Redis on the same Unix socket path, in a folder of its own. One is moved to the other's host.
That must be refused, as it is for a taken port, or the resident's clients must still reach the resident.

MODE=mode has no resident. The moved Redis has a file open that has the same contents on the other host, but another mode. survey.rs:234 compares only
the contents, CRIU's restore refuses the mode, and Redis starts again empty.
CONTROL=1 gives the resident another path, or the file the same mode."""
# id: move-13 at 27a980e6
# variants: MODE=mode
# one way: a movable service is always traced

import os

from harness import CONTROL, MODE, inside, main, say, sh, until
from moves.hosts import PROCESSORS, MovingRack
from moves.servers import CLASS


class Hosts(MovingRack):
    """On each host the folder `own` is that host's own."""

    def __getitem__(self, host):
        for name in "own", f"own-{host}":
            (self.root / name).mkdir(exist_ok=True)
        bind = f'mount --bind {self.root}/own-{host} {self.root}/own && exec "$@"'
        return self.host_type(self.root / host, inside(host, "unshare", "--mount", "sh", "-c", bind, "-"))


def test():
    with Hosts() as rack:
        rack.spec(CLASS)
        rack("tenant", "user", "default", "root")

        def ask(host, path, *words):
            return until("Redis", lambda: sh("redis-cli", "-s", rack.root / f"own-{host}" / path, *words, check=False).stdout).strip()

        for host, mode in ("p", 0o644), ("q", 0o664 if MODE and not CONTROL else 0o644):
            (rack.root / f"own-{host}/settings").write_text("alike")
            (rack.root / f"own-{host}/settings").chmod(mode)
        paths = {"mover": "redis.sock"} | ({} if MODE else {"resident": "other.sock" if CONTROL else "redis.sock"})
        for (name, path), blade in zip(paths.items(), PROCESSORS):
            line = f"exec redis-server --port 0 --save '' --unixsocket {rack.root}/own/{path} 9< own/settings"
            options = "--name", name, "--fate", "svc", "--local", "24MiB", "--on", blade
            rack("run", "--detach", *options, "--", "sh", "-c", line, cwd=rack.root, env={"PATH": os.environ["PATH"]})
            ask(blade[0], path, "set", "owner", name)
        moved = rack.attempt("move", "mover")
        say(moved.returncode, moved.stdout.strip(), moved.stderr.strip(), [it for it in rack("logs", "mover").splitlines() if "fatewire:" in it])
        wanted = "mover" if MODE else "resident"
        found = ask(rack.task(wanted)["processor"][0], paths[wanted], "get", "owner")
        return found != wanted, f"a client of the {wanted} reads {found!r}"


main(test)
