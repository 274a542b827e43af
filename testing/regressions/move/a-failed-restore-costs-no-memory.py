"""A service with a volume is moved, and CRIU fails to restore it. `move` must say so, and the same program must go on where it
was, with its connection and its files. It can move afterwards.

MODE=drain drains its blade instead, which must still take it back, and then try again. CONTROL=1 lets CRIU work."""
# variants: MODE=drain
# one way: a movable service is always traced

from harness import CONTROL, MODE, Rack, expect, main, own_network, scratch_folder, sh, until
from moves.servers import CLASS, PORT, Connection, Redis, before_restore, use_criu


def test():
    (once := scratch_folder() / "once").touch()
    if not CONTROL:
        before_restore(f"! rm {once} 2> /dev/null || exit 1")
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("volume", "create", "data", "--size", "32MiB")
        options = "--name", "it", "--fate", "svc", "--local", "24MiB", "--on", "r0-proc0", "--volume", f"data:{rack.root}/data"
        rack("run", "--detach", *options, "--", *Redis(0).command(rack.root / "data"), "--logfile", "log", cwd=rack.root)
        until("a write", lambda: sh("redis-cli", "-p", PORT, "set", "a", "b", check=False).stdout == "OK\n")
        client, found = Connection("127.0.0.1"), []
        if not MODE and not CONTROL:
            said = rack.attempt("move", "it")
            expect(said.stderr, (said.returncode, "CRIU failed" in said.stderr, rack.task("it")["processor"]), (1, True, "r0-proc0"))
            found += Redis.ask(client, ("get", "a"))
        rack("drain", "r0-proc0") if MODE else rack("move", "it")
        found += Redis.ask(client, ("get", "a"))
        expect("its place", (rack.task("it")["processor"], once.exists()), ("r0-proc1", bool(CONTROL)))
        return set(found) != {b"b"}, f"its key held {found}"


use_criu()
own_network()
main(test)
