"""A paged Redis moves twice under checked load, and then saves in a fork. It must keep every write, its connections and its log.

MODE=volume gives it an append-only file on a volume. MODE=drain moves it by draining. MODE=limits gives it limits.
CONTROL=1 leaves it where it is."""
# variants: MODE=volume MODE=drain MODE=limits
# one way: a movable service is always traced

from harness import CONTROL, MIB, MODE, Rack, eventually, expect, main, own_network, read_proc, say
from moves.client import Client
from moves.servers import CLASS, Connection, Redis, use_criu
from regressions.memory.limited import setting


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        redis, options, more = Redis(12_000), [], []
        if MODE == "volume":
            rack("volume", "create", "data", "--size", "512MiB")
            options, more = ["--volume", f"data:{rack.root}/data"], ["--dir", rack.root / "data", "--appendonly", "yes"]
        if MODE == "limits":
            options = ["--memory-max", "256MiB", "--cpu-weight", 200]
        rack("run", "--detach", "--name", "cache", "--fate", "svc", "--local", "24MiB", *options, "--", *redis.command(rack.root), *more)
        client, lasting = Client(redis), Connection("127.0.0.1")
        redis_id = lambda: redis.ask(lasting, ("info", "server"))[0].partition(b"run_id:")[2][:40]
        first = redis_id()
        for _ in range(0 if CONTROL else 2):
            source = rack.task("cache")["processor"]
            if MODE == "drain":
                say(rack.fw("drain", source).stderr)
                rack("undrain", source)
            else:
                say(rack.json("move", "cache"))
            task = rack.task("cache")
            expect("the heir", (task["processor"] != source, read_proc(task["pid"], "comm")), (True, "redis-server\n"))
            client.check_all()
            if MODE == "limits":
                expect("its limits", [setting(task["pid"], it) for it in ("memory", "cpu")], [256 * MIB, 200])
        client.close()
        redis.ask(Connection("127.0.0.1"), ("bgsave", "schedule"))
        eventually("the fork's report in the log", lambda: "saving terminated with success" in rack("logs", "cache"))
        eventually("the cap", lambda: rack.task("cache")["local_limit_bytes"], 24 << 20)
        expect("the process, and its cold starts", (redis_id(), client.cold), (first, 0))
        return client.wrong, f"{client.answers} answers, and wrong ones: {client.wrong[:3]}"


use_criu()
own_network()
main(test)
