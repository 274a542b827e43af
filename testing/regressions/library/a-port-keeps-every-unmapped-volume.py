# id: library-5 at 0ef09670
"""A task may map and unmap for as long as it lives: its limits count only the mappings that it has.

One task maps a volume, reads a page through its port, and unmaps it, 2,000 times. The script counts the process's memory areas,
of which Linux allows 65,530. MODE=whole goes on for 70,000 rounds, or until a call fails, and may take over two minutes.
CONTROL=1 maps a region instead."""

from pathlib import Path

from clients import Client
from harness import CONTROL, MODE, Rack, main


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1, "--controllers", 1) as rack:
        rack("region" if CONTROL else "volume", "create", "v", "--size", "16MiB")
        client = Client(rack)
        client.must("open server")

        def areas():
            return Path(f"/proc/{client.process.pid}/maps").read_text().count("\n")

        before = areas()
        for rounds in range(1, 70_001 if MODE else 2_001):
            client.process.stdin.write("map server m v\nread server m 0\nunmap server m\n")
            answers = [client.process.stdout.readline().strip() for _ in range(3)]
            if not answers[0].startswith("ok") or answers[1:] != ["0", "ok"]:
                return True, f"round {rounds} gave {answers}, with no other mapping and {areas()} memory areas"
        return areas() > before + 1100, f"after {rounds} rounds and with nothing mapped, {before} memory areas have become {areas()}"


main(test)
