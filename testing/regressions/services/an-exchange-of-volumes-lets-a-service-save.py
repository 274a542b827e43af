"""Two services exchange volumes, so `apply` stops one first. That takes longer to save than its `stop_timeout`, and must not be killed.

CONTROL=1 lets it save at once."""

from harness import CONTROL, Rack, main, own_mounts

FILE = """tenant = "web"
volume = {{ one = {{ size = "32MiB" }}, two = {{ size = "32MiB" }} }}
[service.slow]
command = ["sh", "-c", "trap 'sleep {pause}; touch saved; exit' TERM; touch started; while :; do sleep 0.05; done"]
ready = ["test", "-e", "started"]
local = "16MiB"
fate = "hasty"
volumes = {{ {0} = "data" }}
[service.other]
command = ["sleep", "600"]
local = "16MiB"
volumes = {{ {1} = "data" }}
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        file, pause = rack.root / "web.toml", 0 if CONTROL else 3
        rack.spec('[class.hasty]\nstop_timeout = "2s"\n')
        file.write_text(FILE.format("one", "two", pause=pause))
        rack("apply", file)
        file.write_text(FILE.format("two", "one", pause=0))
        done, is_saved = rack.attempt("apply", file), (rack.root / "saved").exists()
        return done.returncode or not is_saved, f"`apply` gave {done.returncode} {done.stderr!r}, and the service has saved: {is_saved}"


own_mounts()
main(test)
